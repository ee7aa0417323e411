package courier

import (
	"cmp"
	"compress/gzip"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"marrowbasin.example/quorumcast/internal/httpjson"
	"marrowbasin.example/quorumcast/record"
)

// maxValueSize bounds the text of one order or of another member. The authority must fit one request to the peer.
const maxValueSize = 16 << 20

var errTooLarge = errors.New("the bundle's content exceeds the limit")

// bundleParser decodes one value at a time, so that a small file that expands to an invalid one is refused early.
type bundleParser struct {
	input   io.Reader
	decoder *json.Decoder
	// readSize counts the expanded bytes.
	readSize int64
	bundle   Bundle
	files    []*record.File
}

// ParseBundle also returns the orders, which must be stored in the sequence of SortOrders.
func ParseBundle(input io.Reader) (*Bundle, []*record.File, error) {
	parser := new(bundleParser)
	parser.decoder = json.NewDecoder(parser)
	var err error
	if parser.input, err = gzip.NewReader(input); err == nil {
		err = parser.parseObject()
	}
	if bundle := &parser.bundle; err == nil && (bundle.Format != bundleFormat || bundle.PackedAt.UnixMilli() <= 0) {
		err = fmt.Errorf("its format is %.40q, expected %q with a time", bundle.Format, bundleFormat)
	}
	if errors.Is(err, errTooLarge) {
		return nil, nil, fmt.Errorf("%w; pack it for one station", err)
	} else if err != nil {
		return nil, nil, fmt.Errorf("the file is damaged, or is not a bundle: %w; copy it again", err)
	}
	return &parser.bundle, parser.files, nil
}

// Read supplies the decoder, which buffers everything after its offset.
func (p *bundleParser) Read(buffer []byte) (int, error) {
	count, err := p.input.Read(buffer)
	if p.readSize += int64(count); p.readSize > MaxBundleSize {
		return 0, fmt.Errorf("%w of %d bytes", errTooLarge, MaxBundleSize)
	} else if p.readSize-p.decoder.InputOffset() > maxValueSize {
		return 0, fmt.Errorf("%w of %d bytes for one value", errTooLarge, maxValueSize)
	}
	return count, err
}

func (p *bundleParser) expectDelimiter(expected json.Delim) error {
	token, err := p.decoder.Token()
	if err == nil && token != expected {
		return fmt.Errorf("the JSON lacks %q", expected)
	}
	return err
}

// parseObject reads up to the end of the input, where gzip compares the checksum.
func (p *bundleParser) parseObject() error {
	targets := map[any]any{
		"format": &p.bundle.Format, "packed_at": &p.bundle.PackedAt, "device": &p.bundle.Device, "targets": &p.bundle.Targets,
		"has_all_heads": &p.bundle.HasAllHeads, "authority": &p.bundle.Authority,
	}
	err := p.expectDelimiter('{')
	for err == nil && p.decoder.More() {
		var name json.Token
		if name, err = p.decoder.Token(); name == "orders" {
			err = p.parseOrders()
		} else if err == nil {
			err = p.parseMember(targets[name])
		}
	}
	if err != nil {
		return err
	} else if err := p.expectDelimiter('}'); err != nil {
		return err
	}
	if _, err := p.decoder.Token(); !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("text follows the JSON object"))
	}
	return nil
}

// parseMember skips the value if target is nil.
func (p *bundleParser) parseMember(target any) error {
	var text json.RawMessage
	if err := p.decoder.Decode(&text); err != nil || target == nil {
		return err
	} else if err := httpjson.CheckElementCount(text); err != nil {
		return err
	}
	return json.Unmarshal(text, target)
}

func (p *bundleParser) parseOrders() error {
	if token, err := p.decoder.Token(); err != nil || token == nil {
		return err
	} else if token != json.Delim('[') {
		return errors.New("the orders are not an array")
	}
	for p.decoder.More() {
		var text string
		if len(p.files) == maxOrderCount {
			return fmt.Errorf("%w of %d orders", errTooLarge, maxOrderCount)
		} else if err := p.decoder.Decode(&text); err != nil {
			return err
		}
		encoded, err := base64.StdEncoding.DecodeString(text)
		if err != nil {
			return err
		}
		file, err := record.DecodeFile(encoded)
		if err != nil {
			return err
		} else if file.Header() == nil {
			return fmt.Errorf("the record is a %s, expected an order", file.Type())
		}
		p.bundle.Orders, p.files = append(p.bundle.Orders, encoded), append(p.files, file)
	}
	return p.expectDelimiter(']')
}

package record

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
)

// compressionTag is the critical extension of Header.ExpandedSize. Its value is a varint.
const compressionTag = 5

// maxCompressionExtensionSize is the size in bytes of that extension's tag, length and longest value.
const maxCompressionExtensionSize = 5

// NewCompressedOrderFile is NewOrderFile, but compresses payload if that makes the order smaller and it is no system order.
func NewCompressedOrderFile(chain *Chain, header Header, payload []byte) (*File, error) {
	if header.System || len(payload) > MaxPayloadSize {
		return NewOrderFile(chain, header, payload)
	}
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression) // The level is valid, and a Buffer never fails.
	_, _ = writer.Write(payload)
	_ = writer.Close()
	if compressed.Len()+maxCompressionExtensionSize >= len(payload) {
		return NewOrderFile(chain, header, payload)
	}
	header.ExpandedSize = len(payload)
	return newOrderFile(chain, header, compressed.Bytes())
}

// IsCompressed reports whether the bytes that peers store and relay need ExpandPayload.
func (h *Header) IsCompressed() bool { return h.ExpandedSize != 0 }

// decodeCompressionExtension sets ExpandedSize.
func (h *Header) decodeCompressionExtension(d *decoder, encoded []byte) {
	value := decoder{remaining: encoded}
	h.ExpandedSize = value.readCount("expanded size", MaxPayloadSize)
	if err := value.finish(); err != nil {
		d.setError(err)
	} else if h.System || h.PayloadSize == 0 || h.ExpandedSize <= h.PayloadSize {
		d.fail(ErrMalformed, "%d compressed bytes with the expanded size %d, expected a larger size, at least 1 byte and no system order",
			h.PayloadSize, h.ExpandedSize)
	}
}

// ExpandPayload returns the payload for applications, given the one that peers store and relay. For a compressed order,
// it returns ErrInvalidCompression unless stored is exactly one DEFLATE stream of ExpandedSize bytes. It never expands more.
func (h *Header) ExpandPayload(stored []byte) ([]byte, error) {
	if !h.IsCompressed() {
		return stored, nil
	}
	input := bytes.NewReader(stored) // flate does not read ahead in an io.ByteReader.
	payload, err := io.ReadAll(io.LimitReader(flate.NewReader(input), int64(h.ExpandedSize)+1))
	switch {
	case err != nil:
	case len(payload) > h.ExpandedSize:
		err = errors.New("the stream has more")
	case len(payload) < h.ExpandedSize:
		err = fmt.Errorf("the stream has %d", len(payload))
	case input.Len() > 0:
		err = fmt.Errorf("%d bytes follow the stream", input.Len())
	default:
		return payload, nil
	}
	// The cause is not wrapped, so that callers do not take it for the end of their own input.
	return nil, fmt.Errorf("%w of %d bytes: %s", ErrInvalidCompression, h.ExpandedSize, err.Error())
}

// CheckPayload returns ErrInvalidCompression for an order whose payload does not expand. Such a file still decodes,
// because an order that has been signed and delivered must remain auditable and cancellable.
func (f *File) CheckPayload() (err error) {
	if f.header != nil {
		_, err = f.header.ExpandPayload(f.StoredPayload())
	}
	return err
}

// Payload returns the whole, expanded payload of an order. It returns nil for other types, and if CheckPayload fails.
// It expands at each call, so that the memory of decoded files is bounded by their encoded size.
func (f *File) Payload() (payload []byte) {
	if f.header != nil {
		payload, _ = f.header.ExpandPayload(f.StoredPayload())
	}
	return payload
}

package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	armorLineLength   = 64
	armorChecksumSize = 4
	// maxArmorBlockCount bounds the copies of a record that one quoted mail thread may hold.
	maxArmorBlockCount = 64
	armorOwner         = "QUORUMCAST"
)

// armorMarker matches a BEGIN or END line, also after a mail client has wrapped and quoted it or a
// chat client has replaced its hyphens with dashes.
var armorMarker = regexp.MustCompile(`^(BEGIN|END)[\s\p{Zs}>]+(QUORUMCAST|SSH)[\s\p{Zs}>]+([A-Z]+)\p{Pd}`)

// findArmorMarker returns the submatch indexes of the first marker in text, or nil. It tries armorMarker
// only where a keyword starts: a regular expression search through the body would dominate parsing.
func findArmorMarker(text []byte) []int {
	// Both keywords contain one N, which a vectorized search finds.
	for searchStart := 0; ; {
		distance := bytes.IndexByte(text[searchStart:], 'N')
		if distance < 0 {
			return nil
		}
		searchStart += distance + 1
		for _, keywordStart := range [...]string{"BEGIN", "EN"} {
			offset := searchStart - len(keywordStart)
			if offset < 0 || string(text[offset:searchStart]) != keywordStart {
				continue
			}
			if indexes := armorMarker.FindSubmatchIndex(text[offset:]); indexes != nil {
				for index := range indexes {
					indexes[index] += offset
				}
				return indexes
			}
		}
	}
}

// encodeArmor returns data and a checksum as base64 between two marker lines.
func encodeArmor(label string, data []byte) []byte {
	checksum := sha256.Sum256(data)
	body := base64.RawStdEncoding.AppendEncode(nil, slices.Concat(data, checksum[:armorChecksumSize]))
	text := fmt.Appendf(nil, "-----BEGIN %s %s-----\n", armorOwner, strings.ToUpper(label))
	text = slices.Grow(text, len(body)+len(body)/armorLineLength+len(text))
	for line := range slices.Chunk(body, armorLineLength) {
		text = append(append(text, line...), '\n')
	}
	return fmt.Appendf(text, "-----END %s %s-----\n", armorOwner, strings.ToUpper(label))
}

// decodeText returns a copy of text. It converts text with a UTF-8 or UTF-16 byte order mark to UTF-8 without one.
func decodeText(text []byte) []byte {
	// These decoders replace invalid input instead of failing.
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	return decoded
}

type armorBlock struct {
	label string
	data  []byte
}

// decodeArmor returns the blocks in text whose markers name owner; there is at least one. Between the
// markers it ignores every character outside the base64 alphabet, and the checksum detects what that hides.
func decodeArmor(text []byte, owner string) ([]armorBlock, error) {
	if len(text) > MaxFileSize {
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrArmor, len(text), MaxFileSize)
	}
	// The escapes of a JSON string would make an intact block in it look damaged.
	if text = decodeText(text); bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) && json.Valid(text) {
		return nil, fmt.Errorf("%w: this is a JSON document, such as an enrollment file or a confirmation, and not a record or a chain", ErrArmor)
	}
	var blocks []armorBlock
	for {
		begin := findArmorMarker(text)
		if begin == nil {
			break
		}
		keyword, blockOwner, label := string(text[begin[2]:begin[3]]), string(text[begin[4]:begin[5]]), string(text[begin[6]:begin[7]])
		text = text[begin[1]:]
		if keyword != "BEGIN" || blockOwner != owner {
			continue
		}
		end := findArmorMarker(text)
		if end == nil || string(text[end[2]:end[3]]) != "END" {
			return nil, fmt.Errorf("%w: the END %s %.20s line is missing; copy the whole text", ErrArmor, owner, label)
		}
		data, err := decodeArmorBody(text[:end[0]], owner == armorOwner)
		if err != nil {
			return nil, err
		}
		if len(blocks) == maxArmorBlockCount {
			return nil, fmt.Errorf("%w: more than %d blocks", ErrArmor, maxArmorBlockCount)
		}
		blocks, text = append(blocks, armorBlock{strings.ToLower(label), data}), text[end[1]:]
	}
	if len(blocks) == 0 {
		return nil, fmt.Errorf("%w: found no line that starts with -----BEGIN %s", ErrArmor, owner)
	}
	return blocks, nil
}

// ReadArmorLabel returns the label of the first block in text: "chain", BatchLabel, or the name of a Type.
func ReadArmorLabel(text []byte) (string, error) {
	blocks, err := decodeArmor(text, armorOwner)
	if err != nil {
		return "", err
	}
	return blocks[0].label, nil
}

// filterBase64 removes, in place, the characters of text that are not in the base64 alphabet. It has no branch
// on a character's class, which a processor would mispredict for random data.
func filterBase64(text []byte) []byte {
	var increments [256]uint8
	for _, character := range []byte("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/") {
		increments[character] = 1
	}
	length := 0
	for _, character := range text {
		text[length] = character
		length += int(increments[character])
	}
	return text[:length]
}

func decodeArmorBody(body []byte, hasChecksum bool) ([]byte, error) {
	data, err := base64.RawStdEncoding.AppendDecode(nil, filterBase64(body))
	if err == nil && !hasChecksum {
		return data, nil
	}
	if size := len(data) - armorChecksumSize; err == nil && size >= 0 {
		if checksum := sha256.Sum256(data[:size]); bytes.Equal(checksum[:armorChecksumSize], data[size:]) {
			return data[:size:size], nil
		}
	}
	return nil, fmt.Errorf("%w: the checksum does not match, so the text was modified or damaged; get a new copy", ErrArmor)
}

// decodeSingleArmor returns the data of the one distinct block in text, which must have label.
func decodeSingleArmor(text []byte, label string) ([]byte, error) {
	blocks, err := decodeArmor(text, armorOwner)
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		if block.label != label {
			return nil, fmt.Errorf("%w: the text is labelled %.20q, expected %q", ErrArmor, block.label, label)
		}
		if !bytes.Equal(block.data, blocks[0].data) {
			return nil, fmt.Errorf("%w: the text holds more than one %s; keep one", ErrArmor, label)
		}
	}
	return blocks[0].data, nil
}

package record

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// decoder reads canonical fields. After the first failure it is empty and returns zero values.
type decoder struct {
	remaining []byte
	err       error
}

// newContentDecoder returns a decoder that is positioned after the version byte of content.
func newContentDecoder(content []byte) decoder {
	d := decoder{remaining: content}
	if version := d.readByte("version"); version != formatVersion {
		d.fail(ErrUnsupported, "format version %d, supported version %d", version, formatVersion)
	}
	return d
}

func (d *decoder) fail(cause error, format string, arguments ...any) {
	d.setError(fmt.Errorf("%w: %s", cause, fmt.Sprintf(format, arguments...)))
}

func (d *decoder) setError(err error) {
	if d.err == nil && err != nil {
		d.remaining, d.err = nil, err
	}
}

func (d *decoder) finish() error {
	if len(d.remaining) > 0 {
		d.fail(ErrMalformed, "%d trailing bytes", len(d.remaining))
	}
	return d.err
}

func (d *decoder) readBytes(field string, size int) []byte {
	if size > len(d.remaining) {
		if d.err == nil {
			d.fail(ErrMalformed, "%s needs %d bytes, %d remain", field, size, len(d.remaining))
		}
		return nil
	}
	value := d.remaining[:size:size]
	d.remaining = d.remaining[size:]
	return value
}

func (d *decoder) readInto(field string, destination []byte) {
	copy(destination, d.readBytes(field, len(destination)))
}

func (d *decoder) readByte(field string) byte {
	var value [1]byte
	d.readInto(field, value[:])
	return value[0]
}

// readFlags reads a byte in which only the bits of mask may be set.
func (d *decoder) readFlags(mask byte) byte {
	flags := d.readByte("flags")
	if flags&^mask != 0 {
		d.fail(ErrMalformed, "flags %#02x, defined flags %#02x", flags, mask)
	}
	return flags
}

// readVarint reads an unsigned varint in its shortest form.
func (d *decoder) readVarint(field string, limit uint64) uint64 {
	value, size := binary.Uvarint(d.remaining)
	switch {
	case d.err != nil:
	case size <= 0 || size > 1 && d.remaining[size-1] == 0:
		d.fail(ErrMalformed, "%s is not a minimal varint", field)
	case value > limit:
		d.fail(ErrMalformed, "%s is %d, limit %d", field, value, limit)
	default:
		d.remaining = d.remaining[size:]
		return value
	}
	return 0
}

func (d *decoder) readCount(field string, limit int) int {
	return int(d.readVarint(field, uint64(limit)))
}

func (d *decoder) readUint32(field string) uint32 { return uint32(d.readVarint(field, math.MaxUint32)) }

func (d *decoder) readTimestamp(field string) int64 { return int64(d.readVarint(field, maxTimestamp)) }

func (d *decoder) readGeneration() uint32 {
	generation := uint32(d.readVarint("generation", MaxGeneration))
	if generation == 0 {
		d.fail(ErrMalformed, "generation is 0, the first is 1")
	}
	return generation
}

// readField reads a length-prefixed byte string.
func (d *decoder) readField(field string, limit int) []byte {
	size := d.readCount(field, math.MaxInt32)
	if size > limit {
		d.fail(ErrMalformed, "%s has %d bytes, limit %d", field, size, limit)
	}
	return d.readBytes(field, size)
}

// readText reads UTF-8 without NUL, which no environment variable or C string could carry.
func (d *decoder) readText(field string, limit int) string {
	text := string(d.readField(field, limit))
	if !utf8.ValidString(text) || strings.ContainsRune(text, 0) {
		d.fail(ErrMalformed, "%s %q is not UTF-8 without NUL", field, text)
	}
	return text
}

func (d *decoder) readOptionalName(field string) string {
	name := d.readText(field, MaxNameSize)
	if strings.ContainsFunc(name, unicode.IsControl) {
		d.fail(ErrMalformed, "%s %q has a control character", field, name)
	}
	return name
}

func (d *decoder) readName(field string) string {
	name := d.readOptionalName(field)
	if name == "" {
		d.fail(ErrMalformed, "%s is empty", field)
	}
	return name
}

// readList reads a count and that many elements. Memory grows only with the elements really present.
func readList[T any](d *decoder, countField string, limit int, readElement func() T) (list []T) {
	for count := d.readCount(countField, limit); count > 0 && d.err == nil; count-- {
		list = append(list, readElement())
	}
	return list
}

// readSortedList is readList for elements that must be strictly ascending.
func readSortedList[T any](d *decoder, countField string, limit int, readElement func() T, compare func(a, b T) int) []T {
	list := readList(d, countField, limit, readElement)
	for i := 1; i < len(list); i++ {
		if compare(list[i-1], list[i]) >= 0 {
			d.fail(ErrMalformed, "%s %d: element %d is repeated or out of order", countField, len(list), i)
			break
		}
	}
	return list
}

func (d *decoder) readGroups() []string {
	return readSortedList(d, "group count", MaxGroupCount, func() string { return d.readName("group") }, strings.Compare)
}

func readValues[T ~[32]byte](d *decoder, countField string) []T {
	return readSortedList(d, countField, MaxListLength, func() T {
		var value [32]byte
		d.readInto("list element", value[:])
		return value
	}, compareValues)
}

func appendVarint[T int | int64 | uint32 | uint64](encoded []byte, value T) []byte {
	return binary.AppendUvarint(encoded, uint64(value))
}

func appendField[T string | []byte](encoded []byte, value T) []byte {
	return append(appendVarint(encoded, len(value)), value...)
}

// appendGroups appends groups as a sorted set.
func appendGroups(encoded []byte, groups []string) []byte {
	groups = slices.Compact(slices.Sorted(slices.Values(groups)))
	encoded = appendVarint(encoded, len(groups))
	for _, group := range groups {
		encoded = appendField(encoded, group)
	}
	return encoded
}

// appendValues appends values as a sorted set.
func appendValues[T ~[32]byte](encoded []byte, values []T) []byte {
	values = slices.Clone(values)
	sortValues(values)
	values = slices.Compact(values)
	encoded = appendVarint(encoded, len(values))
	for _, value := range values {
		encoded = append(encoded, value[:]...)
	}
	return encoded
}

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// Extension is a field that a later version defines. This version defines none: it preserves an
// ignorable extension, and refuses a record with a critical one with ErrUnsupported.
type Extension struct {
	Tag      uint16 // strictly ascending within a record
	Critical bool
	Value    []byte
}

func appendExtensions(encoded []byte, extensions []Extension) []byte {
	encoded = appendVarint(encoded, len(extensions))
	for _, extension := range extensions {
		encoded = appendVarint(encoded, int(extension.Tag)<<1|int(encodeFlag(extension.Critical, 1)))
		encoded = appendField(encoded, extension.Value)
	}
	return encoded
}

// readExtensions refuses a critical extension whose tag is not in supportedTags.
func (d *decoder) readExtensions(supportedTags ...int) []Extension {
	return readSortedList(d, "extension count", MaxExtensionCount, func() Extension {
		tag := d.readCount("extension tag", math.MaxUint16<<1|1)
		isCritical := tag&1 != 0
		if isCritical && !slices.Contains(supportedTags, tag>>1) {
			d.fail(ErrUnsupported, "critical extension %d", tag>>1)
		}
		return Extension{Tag: uint16(tag >> 1), Critical: isCritical, Value: d.readField("extension value", MaxExtensionSize)}
	}, compareExtensionTags)
}

func compareExtensionTags(a, b Extension) int { return int(a.Tag) - int(b.Tag) }

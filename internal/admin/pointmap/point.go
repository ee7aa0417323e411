package pointmap

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// roundingError is the relative error of decimal numbers in float64 that comparisons disregard.
const roundingError = 1e-12

// Table is one of the four address spaces of a Modbus unit.
type Table string

// The values of Table. Only the first two can be written.
const (
	TableCoil     Table = "coil"
	TableHolding  Table = "holding"
	TableDiscrete Table = "discrete"
	TableInput    Table = "input"
)

// HasBits reports whether the elements of t are bits, and not registers.
func (t Table) HasBits() bool { return t == TableCoil || t == TableDiscrete }

// Address is an element of a table, numbered from 0 as in the protocol.
type Address struct {
	Table Table
	Index uint16
}

func (a Address) String() string { return fmt.Sprint(a.Table, " ", a.Index) }

// dataType is the encoding of a number in one or two registers.
type dataType struct {
	wordCount        int
	minimum, maximum float64
}

const float32Name = "float32"

var dataTypes = map[string]dataType{
	"uint16": {1, 0, math.MaxUint16}, "int16": {1, math.MinInt16, math.MaxInt16},
	"uint32": {2, 0, math.MaxUint32}, "int32": {2, math.MinInt32, math.MaxInt32}, float32Name: {2, -math.MaxFloat32, math.MaxFloat32},
}

// Point is one row of a map.
type Point struct {
	Subject    string
	Line       int
	Connection Connection
	Unit       uint8
	// ReadBack may equal Write.
	Write, ReadBack Address
	// The read-back must match for SettlingTime, and begin to do so within Timeout.
	Timeout, SettlingTime time.Duration

	// deviceTarget is a result of record.FormatDeviceTarget, or "" for every device.
	deviceTarget     string
	typeName         string
	isLowWordFirst   bool
	scale, tolerance float64
	// hasRange means that a payload may be any number from minimum to maximum.
	hasRange         bool
	minimum, maximum float64
	namedValues      []namedValue
}

type namedValue struct {
	name              string
	written, expected float64
}

// Setting is what one payload means.
type Setting struct {
	// Words is the content of the written registers, or 0 or 1 for a coil.
	Words []uint16
	// Expected is the value that the read-back must have.
	Expected float64
}

var payloadNumberPattern = regexp.MustCompile(`^[+-]?(\d{1,40}|\d{0,40}\.\d{1,40})$`)

// ParsePayload accepts a name of the point in any letter case, or a decimal number within its range, with surrounding white space.
func (p *Point) ParsePayload(payload []byte) (Setting, error) {
	text := strings.TrimSpace(strings.TrimPrefix(string(payload), "\ufeff"))
	if index := p.findName(text); index >= 0 {
		words, err := p.encodeValue(p.Write, p.namedValues[index].written)
		return Setting{words, p.namedValues[index].expected}, err
	}
	value, _ := strconv.ParseFloat(text, 64) // It succeeds for every text of the pattern.
	if !p.hasRange || !payloadNumberPattern.MatchString(text) || value < p.minimum || value > p.maximum {
		return Setting{}, fmt.Errorf("the payload is %.40q, expected %s", text, p.describePayloads())
	}
	words, err := p.encodeValue(p.Write, value)
	if err != nil {
		return Setting{}, fmt.Errorf("the payload %w", err)
	}
	return Setting{words, p.DecodeValue(p.Write, words)}, nil
}

func (p *Point) findName(name string) int {
	return slices.IndexFunc(p.namedValues, func(named namedValue) bool { return strings.EqualFold(named.name, name) })
}

func (p *Point) describePayloads() string {
	var choices []string
	for _, named := range p.namedValues {
		choices = append(choices, strconv.Quote(named.name))
	}
	if p.hasRange {
		choices = append(choices, fmt.Sprintf("a number from %s to %s", formatNumber(p.minimum, 64), formatNumber(p.maximum, 64)))
	}
	return strings.Join(choices, " or ")
}

// CountWords returns the number of elements that a value takes at address.
func (p *Point) CountWords(address Address) int {
	if address.Table.HasBits() {
		return 1
	}
	return dataTypes[p.typeName].wordCount
}

// encodeValue refuses a value that an integer type would have to round. Its error starts with the value.
func (p *Point) encodeValue(address Address, value float64) ([]uint16, error) {
	if address.Table.HasBits() {
		if value != 0 && value != 1 {
			return nil, fmt.Errorf("%s does not fit %s, which holds 0 or 1", formatNumber(value, 64), address)
		}
		return []uint16{uint16(value)}, nil
	}
	limits, exact := dataTypes[p.typeName], value/p.scale
	raw := math.Round(exact)
	bits := uint32(int64(raw))
	switch {
	case raw < limits.minimum || raw > limits.maximum:
		return nil, fmt.Errorf("%s does not fit the type %s at the scale %s", formatNumber(value, 64), p.typeName, formatNumber(p.scale, 64))
	case p.typeName == float32Name:
		bits = math.Float32bits(float32(exact))
	case math.Abs(exact-raw) > roundingError*math.Abs(exact):
		return nil, fmt.Errorf("%v is no multiple of the scale %s", value, formatNumber(p.scale, 64))
	}
	words := []uint16{uint16(bits >> 16), uint16(bits)}[2-limits.wordCount:]
	if p.isLowWordFirst {
		slices.Reverse(words)
	}
	return words, nil
}

// DecodeValue returns the value of the CountWords elements at address.
func (p *Point) DecodeValue(address Address, words []uint16) float64 {
	if address.Table.HasBits() {
		return float64(words[0])
	}
	if words = slices.Clone(words); p.isLowWordFirst {
		slices.Reverse(words)
	}
	var bits uint32
	for _, word := range words {
		bits = bits<<16 | uint32(word)
	}
	switch p.typeName {
	case "int16":
		return float64(int16(bits)) * p.scale
	case "int32":
		return float64(int32(bits)) * p.scale
	case float32Name:
		return float64(math.Float32frombits(bits)) * p.scale
	}
	return float64(bits) * p.scale
}

// IsWithinTolerance compares two values of the read-back. It is false for NaN and infinities.
func (p *Point) IsWithinTolerance(value, expected float64) bool {
	return math.Abs(value-expected) <= p.tolerance+roundingError*math.Abs(expected)
}

// FormatValue returns a value of the read-back in at most client.MaxValueSize bytes. Only a point without a range uses its names.
func (p *Point) FormatValue(value float64) string {
	for _, named := range p.namedValues {
		if !p.hasRange && p.IsWithinTolerance(value, named.expected) {
			return named.name
		}
	}
	if p.typeName == float32Name {
		return formatNumber(value, 32)
	}
	return formatNumber(value, 64)
}

// formatNumber omits the digits that are rounding errors of a floating-point type with bitSize.
func formatNumber(value float64, bitSize int) string {
	short := strconv.FormatFloat(value, 'g', map[int]int{32: 7, 64: 12}[bitSize], 64)
	rounded, _ := strconv.ParseFloat(short, 64) // It is the output of FormatFloat.
	if text := strconv.FormatFloat(rounded, 'f', -1, 64); len(text) <= client.MaxValueSize {
		return text
	}
	return short
}

package pointmap

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/sheet"
	"marrowbasin.example/quorumcast/record"
)

const (
	defaultTimeout = time.Minute
	maxTimeout     = time.Hour
	// defaultSettlingTime keeps a measurement that only passes through its target from counting.
	defaultSettlingTime = time.Second
	maxNamedValueCount  = 64
	// maxSerialUnit is the highest address on a serial line. 0 is the broadcast address, which gets no reply.
	maxSerialUnit = 247
)

// The indexes of the columns in schema.
const (
	subjectColumn = iota
	deviceColumn
	connectionColumn
	unitColumn
	writeColumn
	readBackColumn
	typeColumn
	wordOrderColumn
	scaleColumn
	minimumColumn
	maximumColumn
	valuesColumn
	readBackValuesColumn
	toleranceColumn
	timeoutColumn
	settleColumn
	notesColumn
)

var columns = []sheet.Column{
	{"subject"}, {"device", "station"}, {"connection"}, {"unit", "unit_id", "slave", "slave_id"}, {"write"}, {"read_back"}, {"type", "data_type"},
	{"word_order"}, {"scale"}, {"min", "minimum"}, {"max", "maximum"}, {"values"}, {"read_back_values"}, {"tolerance"}, {"timeout"}, {"settle"},
	{"notes"},
}

// descriptiveColumn has the other headers whose cells certainly do not affect a write.
var descriptiveColumn = sheet.Column{"note", "comment", "comments", "description", "remark", "remarks", "tag", "tag_name", "name", "label", "location"}

var schema = &sheet.Schema{
	Name: "map", Columns: columns, Required: []sheet.Column{columns[subjectColumn], columns[connectionColumn], columns[writeColumn]},
	RefusesUnnamedColumns: true, CommentColumn: columns[notesColumn],
}

// rowParser keeps the first error of a row.
type rowParser struct {
	cells []string
	err   error
}

// check records err, unless it is nil, as the fault of a column.
func (r *rowParser) check(column int, err error) {
	if err != nil && r.err == nil {
		r.err = fmt.Errorf("%s is %.60q: %w", columns[column][0], r.cells[column], err)
	}
}

// require records the fault of a column unless isValid.
func (r *rowParser) require(column int, isValid bool, expectation string) {
	if !isValid {
		r.check(column, errors.New(expectation))
	}
}

// parseCell parses the cell of a column, or defaultText if that is empty.
func parseCell[T any](r *rowParser, column int, defaultText string, parse func(string) (T, error)) T {
	value, err := parse(cmp.Or(r.cells[column], defaultText))
	r.check(column, err)
	return value
}

func parsePoint(cells []string, lineNumber int) (*Point, error) {
	r, p := &rowParser{cells: cells}, &Point{Subject: drafting.NormalizeSubject(cells[subjectColumn]), Line: lineNumber}
	for column, cell := range cells[:notesColumn] {
		r.check(column, sheet.CheckFormula(cell))
	}
	r.require(subjectColumn, p.Subject != "" && len(p.Subject) <= record.MaxSubjectSize && !strings.Contains(p.Subject, "*"),
		fmt.Sprintf("expected the whole subject of the orders, in 1 to %d bytes and without '*'", record.MaxSubjectSize))
	if cells[deviceColumn] != "" && cells[deviceColumn] != "*" {
		r.require(deviceColumn, !strings.ContainsAny(cells[deviceColumn], ";*"), "expected one name, or nothing for every device")
		p.deviceTarget = record.FormatDeviceTarget(cells[deviceColumn])
	}
	p.Connection = parseCell(r, connectionColumn, "", parseConnection)
	p.Unit = uint8(parseCell(r, unitColumn, "1", func(cell string) (int, error) {
		if p.Connection.IsSerial() {
			return parseInteger(cell, 1, maxSerialUnit)
		}
		return parseInteger(cell, 0, math.MaxUint8)
	}))
	p.Write = parseCell(r, writeColumn, "", parseAddress)
	r.require(writeColumn, p.Write.Table == TableCoil || p.Write.Table == TableHolding, "only a coil or a holding register can be written")
	p.ReadBack = parseCell(r, readBackColumn, cells[writeColumn], parseAddress)
	for _, parse := range []func(*Point){r.parseEncoding, r.parsePayloads, r.parseReadBack} {
		if r.err == nil {
			parse(p)
		}
	}
	return p, r.err
}

func (r *rowParser) parseEncoding(p *Point) {
	p.typeName = strings.ToLower(r.cells[typeColumn])
	if p.Write.Table.HasBits() && p.ReadBack.Table.HasBits() {
		r.require(typeColumn, p.typeName == "" || p.typeName == "bool", "expected nothing or bool, since the row has no register")
	} else {
		p.typeName = cmp.Or(p.typeName, "uint16")
		r.require(typeColumn, dataTypes[p.typeName].wordCount > 0, "expected uint16, int16, uint32, int32 or float32")
	}
	// The protocol does not define the order, and a read-back of the same registers would not reveal a wrong one.
	if order := strings.NewReplacer("_", "", "-", "", " ", "").Replace(strings.ToLower(r.cells[wordOrderColumn])); dataTypes[p.typeName].wordCount == 2 {
		p.isLowWordFirst = order == "lowfirst" || order == "cdab"
		r.require(wordOrderColumn, p.isLowWordFirst || order == "highfirst" || order == "abcd", "the type "+p.typeName+" needs high_first (ABCD) or low_first (CDAB)")
	} else {
		r.require(wordOrderColumn, order == "", "expected nothing, since only uint32, int32 and float32 have two words")
	}
	p.scale = parseCell(r, scaleColumn, "1", parseNumber)
	r.require(scaleColumn, p.scale > 0, "expected the positive value of one count, such as 0.1")
	for column, address := range []Address{writeColumn: p.Write, readBackColumn: p.ReadBack} {
		r.require(column, int(address.Index)+p.CountWords(address) <= math.MaxUint16+1, "the second register is beyond address 65535")
	}
}

func (r *rowParser) parsePayloads(p *Point) {
	defaultValues := ""
	if p.hasRange = r.cells[minimumColumn]+r.cells[maximumColumn] != ""; p.hasRange {
		r.require(minimumColumn, !p.Write.Table.HasBits() && !p.ReadBack.Table.HasBits(), "a bit has no range; use the column values")
		parseLimit := func(cell string) (float64, error) {
			limit, err := parseNumber(cell)
			if err == nil { // A limit need not be a multiple of the scale.
				_, err = p.encodeValue(p.Write, math.Trunc(limit/p.scale)*p.scale)
			}
			return limit, err
		}
		p.minimum, p.maximum = parseCell(r, minimumColumn, "", parseLimit), parseCell(r, maximumColumn, "", parseLimit)
		r.require(maximumColumn, p.minimum <= p.maximum, "it is below min")
	} else if p.Write.Table.HasBits() {
		defaultValues = "off=0 on=1"
	}
	p.namedValues = parseCell(r, valuesColumn, defaultValues, parseNamedValues)
	r.require(valuesColumn, p.hasRange || len(p.namedValues) > 0, "a register needs min and max, or values such as close=0 open=100")
	for _, named := range p.namedValues {
		_, err := p.encodeValue(p.Write, named.written)
		r.check(valuesColumn, err)
		r.require(valuesColumn, !p.hasRange || named.written >= p.minimum && named.written <= p.maximum, fmt.Sprintf("%q is outside min and max", named.name))
	}
}

func (r *rowParser) parseReadBack(p *Point) {
	column := valuesColumn
	if expected := parseCell(r, readBackValuesColumn, "", parseNamedValues); len(expected) > 0 {
		column = readBackValuesColumn
		r.require(column, len(expected) == len(p.namedValues), "expected the names of the column values")
		for _, named := range expected {
			index := p.findName(named.name)
			if r.require(column, index >= 0, fmt.Sprintf("the column values lacks %q", named.name)); index >= 0 {
				p.namedValues[index].expected = named.expected
			}
		}
	}
	for index, named := range p.namedValues {
		words, err := p.encodeValue(p.ReadBack, named.expected)
		if err != nil {
			r.check(column, fmt.Errorf("the read-back %w; state it in read_back_values", err))
			return
		}
		p.namedValues[index].expected = p.DecodeValue(p.ReadBack, words)
	}
	p.tolerance = parseCell(r, toleranceColumn, "0", parseNumber)
	r.require(toleranceColumn, p.tolerance >= 0, "expected no negative number")
	r.require(toleranceColumn, !p.hasRange || p.tolerance == 0 || p.tolerance < p.maximum-p.minimum, "it covers the whole range, so every read-back would match")
	for index, named := range p.namedValues {
		for _, other := range p.namedValues[:index] {
			r.require(toleranceColumn, named.expected == other.expected || !p.IsWithinTolerance(named.expected, other.expected),
				fmt.Sprintf("the read-back of %q would match %q", other.name, named.name))
		}
	}
	settlingTime := defaultSettlingTime
	if p.ReadBack == p.Write {
		settlingTime = 0
	}
	p.Timeout = parseCell(r, timeoutColumn, defaultTimeout.String(), func(cell string) (time.Duration, error) { return parseDuration(cell, time.Millisecond, maxTimeout) })
	p.SettlingTime = parseCell(r, settleColumn, settlingTime.String(), func(cell string) (time.Duration, error) { return parseDuration(cell, 0, maxTimeout) })
}

package roster

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxTitleLineCount bounds the lines that may precede the header.
	maxTitleLineCount = 50
	// separators are the field separators that spreadsheets write.
	separators = ",;\t|"
	// formulaPrefixes make a spreadsheet evaluate a cell. The apostrophe is
	// included so that ProtectCell is reversible.
	formulaPrefixes = "=+-@'"
)

// table reads the rows of a CSV file as spreadsheets save it.
type table struct {
	header     []string
	headerLine int
	rows       *csv.Reader
}

// openTable finds the first line whose cells satisfy isHeader under one of the
// separators, and positions the table after it.
func openTable(content []byte, isHeader func(cells []string) bool) (*table, error) {
	content, _, err := transform.Bytes(textunicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("decode text: %w", err)
	}
	rest := strings.ReplaceAll(strings.ReplaceAll(string(content), "\r\n", "\n"), "\r", "\n")
	for lineNumber := 1; lineNumber <= maxTitleLineCount+1 && rest != ""; lineNumber++ {
		var line string
		line, rest, _ = strings.Cut(rest, "\n")
		for _, separator := range separators {
			if cells, err := newRowReader(line, separator).Read(); err == nil && isHeader(cells) {
				for strings.TrimSpace(cells[len(cells)-1]) == "" { // Spreadsheets pad rows to the widest.
					cells = cells[:len(cells)-1]
				}
				return &table{header: cells, headerLine: lineNumber, rows: newRowReader(rest, separator)}, nil
			}
		}
	}
	return nil, errors.New(`no header row with the columns "name" and "serial"; save the sheet as "CSV UTF-8" with such a row`)
}

func newRowReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = separator != '\t' // With tabs, trimming would skip empty cells.
	return reader
}

// readRow returns the next row that is not empty, with one trimmed cell for
// each header cell, and its line number. It returns io.EOF after the last row.
func (t *table) readRow() (cells []string, lineNumber int, err error) {
	isFilled := func(cell string) bool { return cell != "" }
	for !slices.ContainsFunc(cells, isFilled) {
		if cells, err = t.rows.Read(); err != nil {
			if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
				return nil, 0, fmt.Errorf("line %d: %w", t.headerLine+parseErr.StartLine, parseErr.Err)
			}
			return nil, 0, io.EOF // A string reader fails in no other way.
		}
		for index, cell := range cells {
			cells[index] = unprotectCell(strings.TrimSpace(cell))
		}
	}
	lineNumber, _ = t.rows.FieldPos(0)
	lineNumber += t.headerLine
	for index, cell := range cells {
		if !utf8.ValidString(cell) {
			return nil, 0, fmt.Errorf(`line %d: %q is not UTF-8; save the sheet as "CSV UTF-8"`, lineNumber, cell)
		}
		if index >= len(t.header) && isFilled(cell) {
			return nil, 0, fmt.Errorf("line %d: cell %d (%q) is beyond the header's %d columns; quote cells that contain the separator",
				lineNumber, index+1, cell, len(t.header))
		}
	}
	row := make([]string, len(t.header))
	copy(row, cells)
	return row, lineNumber, nil
}

// normalizeColumnName makes "Uplink (kbit)" equal to "uplink_kbit".
func normalizeColumnName(name string) string {
	isDelimiter := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }
	return strings.Join(strings.FieldsFunc(strings.ToLower(name), isDelimiter), "_")
}

// ProtectCell keeps a spreadsheet from evaluating text as a formula, by
// prefixing an apostrophe where necessary. Parse removes that apostrophe.
func ProtectCell(text string) string {
	if text != "" && strings.IndexByte(formulaPrefixes, text[0]) >= 0 {
		return "'" + text
	}
	return text
}

func unprotectCell(cell string) string {
	if text, hasApostrophe := strings.CutPrefix(cell, "'"); hasApostrophe && ProtectCell(text) == cell {
		return text
	}
	return cell
}

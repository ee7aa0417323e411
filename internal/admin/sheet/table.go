package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"marrowbasin.example/quorumcast/internal/display"
)

const (
	// maxTitleLineCount bounds the lines that may precede the header.
	maxTitleLineCount = 50
	// separators are the field separators that spreadsheets write.
	separators = ",;\t|"
	// formulaPrefixes make a spreadsheet evaluate a cell. The apostrophe is
	// included so that ProtectCell is reversible, and the comma so that a quoted cell is not taken for ditto marks.
	formulaPrefixes = "=+-@',"
)

// table reads the rows of a CSV file as spreadsheets save it.
type table struct {
	header     []string
	headerLine int
	// headerWidth includes the empty cells that end the header's line.
	headerWidth int
	// titleLines are the lines above the header.
	titleLines []string
	lines      *lineReader
	rows       *csv.Reader
	// isQuoted and isAfterSpace have an element for each cell of the last row.
	isQuoted, isAfterSpace []bool
	// hasShortRow means that a row has omitted its last cells, as a typed one may.
	hasShortRow bool
}

// openTable finds the first line whose cells are a header of schema under one of the
// separators, and positions the table after it.
func openTable(input io.Reader, schema *Schema) (*table, error) {
	lines := newLineReader(input)
	var titleLines []string
	for lineNumber := 1; lineNumber <= maxTitleLineCount+1; lineNumber++ {
		lines.startRow()
		if err := lines.appendLine(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for _, separator := range separators {
			if len(schema.Required) > 1 && !bytes.ContainsRune(lines.row, separator) {
				continue
			}
			if cells, err := newRowReader(bytes.NewReader(lines.row), separator).Read(); err == nil && schema.isHeader(cells) {
				trimCells(cells)
				width := len(cells)
				for cells[len(cells)-1] == "" { // Spreadsheets pad rows to the widest.
					cells = cells[:len(cells)-1]
				}
				return &table{header: cells, headerLine: lineNumber, headerWidth: width, titleLines: titleLines, lines: lines, rows: newRowReader(lines, separator)}, nil
			}
		}
		titleLines = append(titleLines, strings.TrimSuffix(string(lines.row), "\n"))
	}
	return nil, fmt.Errorf(`no header row with the columns "%s"; save the sheet as "CSV UTF-8" with such a row at the top`, joinColumnNames(schema.Required, `" and "`))
}

func newRowReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = separator != '\t' // With tabs, trimming would skip empty cells.
	return reader
}

// readCells returns the next record and its line number, or io.EOF.
func (t *table) readCells() ([]string, int, error) {
	t.lines.startRow()
	cells, err := t.rows.Read()
	if t.isQuoted, t.isAfterSpace = t.isQuoted[:0], t.isAfterSpace[:0]; err == nil {
		lineNumber, _ := t.rows.FieldPos(0)
		lines := bytes.Split(t.lines.row, []byte("\n"))
		for index := range cells {
			line, column := t.rows.FieldPos(index)
			t.isQuoted = append(t.isQuoted, bytes.HasPrefix(lines[line-lineNumber][column-1:], []byte(`"`)))
			t.isAfterSpace = append(t.isAfterSpace, bytes.HasSuffix(lines[line-lineNumber][:column-1], []byte(" ")))
		}
		return cells, t.headerLine + lineNumber, nil
	}
	parseErr, isParseError := errors.AsType[*csv.ParseError](err)
	if !isParseError {
		return nil, 0, err
	}
	lineNumber := t.headerLine + parseErr.StartLine
	// A spreadsheet copies a cell such as {"gate":1} to the clipboard without quoting it. LazyQuotes would accept
	// that, but would also let an unclosed quote consume the following rows.
	line := strings.Trim(string(t.lines.row), "\n")
	if t.rows.Comma == '\t' && !strings.Contains("\t"+line, "\t\"") {
		return strings.Split(line, "\t"), lineNumber, nil
	}
	return nil, 0, fmt.Errorf("line %d: %w; enclose the cell in quotes, and double the quotes inside it", lineNumber, parseErr.Err)
}

// isBetweenDittoMarks reports whether the quotes around an untrimmed cell were each typed as a whole cell.
func (t *table) isBetweenDittoMarks(cell string) bool {
	cell = strings.Trim(cell, " ")
	isBoundary := func(character byte) bool { return character == '\n' || rune(character) == t.rows.Comma }
	return strings.ContainsRune(cell, t.rows.Comma) && isBoundary(cell[0]) && isBoundary(cell[len(cell)-1])
}

// splitLine returns the trimmed cells that line would have as a row by itself.
func (t *table) splitLine(line string) []string {
	if !strings.ContainsRune(line, t.rows.Comma) {
		return []string{strings.TrimSpace(line)}
	}
	reader := newRowReader(strings.NewReader(line), t.rows.Comma)
	reader.LazyQuotes = true
	cells, _ := reader.Read() // With LazyQuotes, every line is a record.
	trimCells(cells)
	return cells
}

func isFilled(cell string) bool { return cell != "" }

func trimCells(cells []string) {
	for index, cell := range cells {
		cells[index] = unprotectCell(strings.TrimSpace(cell))
	}
}

// readRow returns the next row that is not empty, with one trimmed cell for
// each header cell, and its line number. It returns io.EOF after the last row.
func (t *table) readRow() (cells []string, lineNumber int, err error) {
	for !slices.ContainsFunc(cells, isFilled) {
		if cells, lineNumber, err = t.readCells(); err != nil {
			return nil, 0, err
		}
		if index := slices.IndexFunc(cells, t.isBetweenDittoMarks); index >= 0 {
			return nil, 0, fmt.Errorf(`line %d: cell %d is a single quotation mark, which joins it with the following cells and rows; replace each ditto mark with its value`,
				lineNumber, index+1)
		}
		trimCells(cells)
	}
	for index, cell := range cells {
		if !utf8.ValidString(cell) {
			return nil, 0, fmt.Errorf(`line %d: %q is not UTF-8; save the sheet as "CSV UTF-8"`, lineNumber, cell)
		}
		if index >= len(t.header) && isFilled(cell) {
			return nil, 0, fmt.Errorf("line %d: cell %d (%q) is beyond the header's %d columns; quote cells that contain the separator",
				lineNumber, index+1, cell, len(t.header))
		}
	}
	// An unquoted separator in a cell shifts the later cells, of which the last may be empty. Nobody types a tab in a cell.
	if len(cells) > t.headerWidth && t.rows.Comma != '\t' {
		return nil, 0, fmt.Errorf("line %d has %d cells and the header has %d; quote cells that contain %q, or delete the surplus ones",
			lineNumber, len(cells), t.headerWidth, t.rows.Comma)
	}
	t.hasShortRow = t.hasShortRow || len(cells) < len(t.header) && !isHorizontalRule(cells)
	row := make([]string, len(t.header))
	copy(row, cells)
	return row, lineNumber, nil
}

// ProtectCell keeps a spreadsheet from evaluating text as a formula, by
// prefixing an apostrophe where necessary. Reading a sheet removes that apostrophe.
func ProtectCell(text string) string {
	if text != "" && strings.IndexByte(formulaPrefixes, text[0]) >= 0 {
		return "'" + text
	}
	return text
}

// innerFormulaPattern matches a formula after a separator other than the comma. Quotes around the whole cell do not hide it.
var innerFormulaPattern = regexp.MustCompile(`([;|] *)("*[-=+@])`)

// FormatReportCell returns untrusted text for a comma-separated report, in which no spreadsheet finds a formula, whatever
// separator it assumes. Unlike ProtectCell, it is not reversible.
func FormatReportCell(text string) string {
	text = ProtectCell(display.Escape(text))
	if !strings.ContainsAny(text, ";|") {
		return text
	}
	return innerFormulaPattern.ReplaceAllString(text, "$1'$2")
}

func unprotectCell(cell string) string {
	if text, hasApostrophe := strings.CutPrefix(cell, "'"); hasApostrophe && ProtectCell(text) == cell {
		return text
	}
	return cell
}

// Package sheet reads tables as spreadsheets save them and as people paste them: with any common
// separator, line ending or Unicode encoding, title rows, empty rows, and headers in any letter case.
package sheet

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// summaryLabels start the row of sums below a table.
var summaryLabels = []string{"total", "totals", "subtotal", "grand total", "sum"}

// IsSummaryLabel reports whether cell labels a row of sums, which would otherwise parse as data.
func IsSummaryLabel(cell string) bool { return slices.Contains(summaryLabels, record.FoldName(cell)) }

// formulaError matches what a spreadsheet saves for a formula that failed, in any language, or for a column that is too narrow.
var formulaError = regexp.MustCompile(`^(#[¡¿]?\p{Lu}[\p{Lu}/0_. ]*[!?]|#\p{Lu}/\p{Lu}|#NV|#{3,}|(Err|Fehler): ?\d{3})$`)

// CheckFormula returns an error if cell holds the error of a formula, which would otherwise parse as text.
func CheckFormula(cell string) error {
	if formulaError.MatchString(cell) {
		return fmt.Errorf("%q is the error of a spreadsheet formula; correct the formula", cell)
	}
	return nil
}

// Column lists the names of one column, the canonical one first.
type Column []string

// Matches reports whether header is a name of the column, ignoring letter case and punctuation.
func (c Column) Matches(header string) bool {
	if header == "" || len(header) > maxHeaderSize {
		return false
	}
	name := foldHeader(header)
	return slices.ContainsFunc(c, func(candidate string) bool { return strings.ReplaceAll(candidate, "_", "") == name })
}

// maxHeaderSize bounds a column name with its punctuation, in bytes, so that the search for a second header skips long cells.
const maxHeaderSize = 60

func foldHeader(header string) string { return strings.Join(splitWords(header), "") }

func isSameHeader(first, second string) bool { return foldHeader(first) == foldHeader(second) }

func splitWords(header string) []string {
	isDelimiter := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }
	return strings.FieldsFunc(strings.ToLower(header), isDelimiter)
}

// Schema describes one kind of sheet.
type Schema struct {
	// Name is the kind of sheet, for error messages.
	Name    string
	Columns []Column
	// Required identifies the header: the first row that has a match for each element.
	Required []Column
	// AmbiguousWords mark an unknown header that was probably meant as one of Columns. It is refused, not ignored.
	AmbiguousWords []string
	// RefusesUnnamedColumns makes a value under an empty header an error, unless it is a row number.
	RefusesUnnamedColumns bool
	// CommentColumn is the element of Columns whose text has no effect, if any.
	CommentColumn Column
	// MayBeRow, if set, returns false for text that cannot be a data row. cells has one element for each of Columns.
	MayBeRow func(cells []string) bool
}

func (s *Schema) isHeader(cells []string) bool {
	return !slices.ContainsFunc(s.Required, func(column Column) bool { return !slices.ContainsFunc(cells, column.Matches) })
}

func joinColumnNames(columns []Column, separator string) string {
	return strings.Join(slicesx.Map(columns, func(column Column) string { return column[0] }), separator)
}

// Sheet is a table whose header has been matched with a Schema.
type Sheet struct {
	// IgnoredColumns lists the headers that the schema does not define.
	IgnoredColumns []string
	table          *table
	schema         *Schema
	// unusedIndexes lists the cells whose text nobody reviews.
	unusedIndexes []int
	// refusedIndexes lists the cells to which Schema.RefusesUnnamedColumns applies.
	refusedIndexes []int
	// cellIndexes holds the index in a row of each element of Schema.Columns, or -1.
	cellIndexes []int
	// currentRow is the row that ForEachRow is processing.
	currentRow  []string
	currentLine int
	// pendingSplitError is the result of ForEachRow if the sheet has a short row; see CheckTextCell.
	pendingSplitError error
}

// Open finds the header in input. The Sheet holds one row in memory at a time.
func Open(input io.Reader, schema *Schema) (*Sheet, error) {
	rows, err := openTable(input, schema)
	if err != nil {
		return nil, err
	}
	s := &Sheet{table: rows, schema: schema, cellIndexes: slices.Repeat([]int{-1}, len(schema.Columns))}
	for cellIndex, cell := range rows.header {
		columnIndex := slices.IndexFunc(schema.Columns, func(column Column) bool { return column.Matches(cell) })
		words := splitWords(cell)
		if columnIndex < 0 || schema.CommentColumn.Matches(cell) {
			s.unusedIndexes = append(s.unusedIndexes, cellIndex)
		}
		switch {
		case columnIndex >= 0 && s.HasColumn(columnIndex):
			return nil, fmt.Errorf("line %d: columns %q and %q mean the same; keep one", rows.headerLine, rows.header[s.cellIndexes[columnIndex]], cell)
		case columnIndex >= 0:
			s.cellIndexes[columnIndex] = cellIndex
		case slices.ContainsFunc(words, func(word string) bool { return slices.Contains(schema.AmbiguousWords, word) }):
			return nil, fmt.Errorf("line %d: column %q resembles a %s column; rename it to one of %s, or to something unrelated",
				rows.headerLine, cell, schema.Name, joinColumnNames(schema.Columns, ", "))
		case cell != "" && !isRowNumberHeader(cell):
			s.IgnoredColumns = append(s.IgnoredColumns, cell)
		case schema.RefusesUnnamedColumns:
			s.refusedIndexes = append(s.refusedIndexes, cellIndex)
		}
	}
	if err := s.checkTitleLines(); err != nil {
		return nil, err
	}
	return s, nil
}

// GetHeader returns the header of the element of Schema.Columns at columnIndex as it is written, or "" if there is none.
func (s *Sheet) GetHeader(columnIndex int) string {
	if !s.HasColumn(columnIndex) {
		return ""
	}
	return s.table.header[s.cellIndexes[columnIndex]]
}

// GetHeaderLine returns the line number of the header.
func (s *Sheet) GetHeaderLine() int { return s.table.headerLine }

// HasColumn reports whether the header has the element of Schema.Columns at columnIndex.
func (s *Sheet) HasColumn(columnIndex int) bool { return s.cellIndexes[columnIndex] >= 0 }

// ForEachRow calls process for each row that is not empty, a rule or a repeated header, with one trimmed cell
// for each element of Schema.Columns. It stops at the first error, and adds the line number to it.
func (s *Sheet) ForEachRow(process func(cells []string, lineNumber int) error) error {
	for rowIndex := 0; ; {
		row, lineNumber, err := s.table.readRow()
		switch isEnd := errors.Is(err, io.EOF); {
		case isEnd && s.table.hasShortRow:
			return s.pendingSplitError
		case isEnd:
			return nil
		case err != nil:
			return err
		}
		if slices.EqualFunc(row, s.table.header, isSameHeader) || isHorizontalRule(row) {
			continue
		}
		if err = s.checkRow(row, rowIndex); err == nil {
			s.currentRow, s.currentLine = row, lineNumber
			err = process(s.selectCells(row), lineNumber)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		rowIndex++
	}
}

// GetPossibleContinuation returns the cell of ForEachRow's current row that follows the element of Schema.Columns at columnIndex,
// if it may be the rest of that cell's list, or else "". isUnused is true if it is a comment or ignored. Otherwise it qualifies only if
// a separator in the list could have shifted the row's later cells into an unused one.
func (s *Sheet) GetPossibleContinuation(columnIndex int) (cell string, isUnused bool) {
	nextIndex := s.cellIndexes[columnIndex] + 1
	if !s.HasColumn(columnIndex) || nextIndex == len(s.currentRow) {
		return "", false
	}
	isUnused = slices.Contains(s.unusedIndexes, nextIndex)
	isShiftTarget := func(cellIndex int) bool { return cellIndex > nextIndex && isFilled(s.currentRow[cellIndex]) }
	if isUnused || s.MayBeSplit(columnIndex) && slices.ContainsFunc(s.unusedIndexes, isShiftTarget) {
		return s.currentRow[nextIndex], isUnused
	}
	return "", false
}

// MayBeSplit reports whether the separator after the current row's cell at columnIndex may be a part of its text: people
// type that separator in text, and neither adjacent cell is quoted. The sheet must have that column.
func (s *Sheet) MayBeSplit(columnIndex int) bool {
	cellIndex, isQuoted := s.cellIndexes[columnIndex], s.table.isQuoted
	return s.table.rows.Comma != '\t' && cellIndex+1 < len(isQuoted) && !isQuoted[cellIndex] && !isQuoted[cellIndex+1]
}

// selectCells returns the cell of row for each element of Schema.Columns.
func (s *Sheet) selectCells(row []string) []string {
	cells := make([]string, len(s.cellIndexes))
	for columnIndex, cellIndex := range s.cellIndexes {
		if cellIndex >= 0 && cellIndex < len(row) {
			cells[columnIndex] = row[cellIndex]
		}
	}
	return cells
}

// ParseBool parses a cell that says yes or no. An empty cell means no.
func ParseBool(cell string) (bool, error) {
	switch strings.ToLower(cell) {
	case "true", "yes", "y", "1", "x":
		return true, nil
	case "false", "no", "n", "0", "":
		return false, nil
	}
	return false, errors.New("expected yes, no, true, false, 1 or 0")
}

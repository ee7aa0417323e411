package sheet

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// groupedPattern matches a number whose separator marks decimals in some countries, and thousands in others.
var groupedPattern = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`)

// CheckNumberSeparator refuses a number such as 1.200, with surrounding white space. It accepts any other text.
func CheckNumberSeparator(text string) error {
	if text = strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")); !groupedPattern.MatchString(text) {
		return nil
	}
	return fmt.Errorf("the separator is ambiguous; write %s, or %s0 for a fraction", strings.NewReplacer(",", "", ".", "").Replace(text), text)
}

// checkTitleLines refuses a data row above the header, as in a sheet that was sorted together with its header.
func (s *Sheet) checkTitleLines() error {
	for index, line := range s.table.titleLines {
		if !s.isTitle(s.table.splitLine(line)) {
			return fmt.Errorf("line %d (%.80q) may be a row, but is above the header in line %d; move the header to the top, or put a title in a single cell",
				index+1, line, s.table.headerLine)
		}
	}
	return nil
}

// isTitle reports whether row is a single text, or a label with a value.
func (s *Sheet) isTitle(row []string) bool {
	filled := slices.DeleteFunc(slices.Clone(row), func(cell string) bool { return !isFilled(cell) })
	if len(filled) != 2 {
		return len(filled) < 2
	}
	isLabel := strings.HasSuffix(row[0], ":") || isFilled(row[0]) && strings.EqualFold(row[0], s.table.header[0])
	return isLabel || !s.mayBeRow(row)
}

func (s *Sheet) mayBeRow(row []string) bool {
	return s.schema.MayBeRow == nil || s.schema.MayBeRow(s.selectCells(row))
}

// checkRow refuses a row of which a part would be lost or misread. rowIndex counts the data rows before it.
func (s *Sheet) checkRow(row []string, rowIndex int) error {
	if s.schema.isHeader(row) {
		return fmt.Errorf("this header has other columns than that in line %d; give all rows the same columns", s.table.headerLine)
	}
	for _, cellIndex := range s.refusedIndexes {
		if cell := row[cellIndex]; isFilled(cell) && !s.isRowNumber(cell, cellIndex, rowIndex) {
			return fmt.Errorf("cell %d (%.80q) has no header; name its column", cellIndex+1, cell)
		}
	}
	for _, cellIndex := range s.unusedIndexes {
		if !strings.Contains(row[cellIndex], "\n") {
			continue
		}
		for line := range strings.SplitSeq(row[cellIndex], "\n") {
			if inner := s.table.splitLine(line); len(inner) > max(cellIndex, len(s.schema.Required)) && s.mayBeRow(inner) {
				return fmt.Errorf("the quotation marks of cell %d enclose %.80q, which may be another row; remove them, or the line break in the cell", cellIndex+1, line)
			}
		}
	}
	return nil
}

// CheckTextCell refuses the current row of ForEachRow if the unused cell after the element of Schema.Columns at columnIndex
// may be the rest of that text, and the sheet shows that it was typed. A spreadsheet quotes a cell that holds the separator,
// writes no space after a separator, and gives all rows the header's width. splitPattern, unless it is nil, also refuses
// the two cells if it matches them, joined by a line break.
func (s *Sheet) CheckTextCell(columnIndex int, splitPattern *regexp.Regexp) error {
	next, isUnused := s.GetPossibleContinuation(columnIndex)
	if !isUnused || next == "" || !s.MayBeSplit(columnIndex) {
		return nil
	}
	cellIndex, separator := s.cellIndexes[columnIndex], s.table.rows.Comma
	text := s.currentRow[cellIndex]
	isTyped := separator != '|' && s.table.isAfterSpace[cellIndex+1] || separator == ',' && splitPattern != nil && splitPattern.MatchString(text+"\n"+next)
	if text == "" {
		return nil
	}
	err := fmt.Errorf("the note %.80q may be the rest of the %s %.80q; enclose the whole %[2]s in quotes, or make the notes the first column",
		next, s.schema.Columns[columnIndex][0], text)
	if isTyped {
		return err
	}
	s.pendingSplitError = cmp.Or(s.pendingSplitError, fmt.Errorf("line %d: %w", s.currentLine, err))
	return nil
}

func isRowNumberHeader(header string) bool { return header == "#" || header == "№" }

// isRowNumber accepts a column without a header only if it precedes all others and counts the rows from 0 or 1.
func (s *Sheet) isRowNumber(cell string, cellIndex, rowIndex int) bool {
	if isRowNumberHeader(s.table.header[cellIndex]) {
		return strings.TrimFunc(cell, unicode.IsDigit) == ""
	}
	return !slices.ContainsFunc(s.table.header[:cellIndex], isFilled) && (cell == strconv.Itoa(rowIndex) || cell == strconv.Itoa(rowIndex+1))
}

// isHorizontalRule reports whether row is a line of dashes, as below the header of a Markdown table, or the end of a code block.
func isHorizontalRule(row []string) bool {
	return !slices.ContainsFunc(row, func(cell string) bool { return strings.Trim(cell, "-:+=`") != "" })
}

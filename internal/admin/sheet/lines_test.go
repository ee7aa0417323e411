package sheet

import (
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"marrowbasin.example/quorumcast/record"
)

// listLineNumbers reads text one byte at a time, so that each CRLF spans two reads.
func listLineNumbers(text string) (lineNumbers []int, err error) {
	columns := []Column{{"name"}}
	rows, err := Open(iotest.OneByteReader(strings.NewReader(text)), &Schema{Columns: columns, Required: columns})
	if err == nil {
		err = rows.ForEachRow(func(_ []string, lineNumber int) error {
			lineNumbers = append(lineNumbers, lineNumber)
			return nil
		})
	}
	return lineNumbers, err
}

func TestRowSizeLimitAppliesToEachRow(t *testing.T) {
	largestCell := strings.Repeat(`""`, record.MaxPayloadSize+1)
	lineNumbers, err := listLineNumbers("name\r\n" + largestCell + "\r" + largestCell + strings.Repeat("\r\n", maxRowSize) + "last")
	if expected := []int{2, 3, 3 + maxRowSize}; err != nil || !slices.Equal(lineNumbers, expected) {
		t.Errorf("line numbers %v, error %v, expected %v", lineNumbers, err, expected)
	}
}

func TestOversizedRowIsRefusedAtItsFirstLine(t *testing.T) {
	for _, row := range []string{strings.Repeat(",", maxRowSize), `"` + strings.Repeat("a\n", maxRowSize)} {
		if _, err := listLineNumbers("name\na\n\n" + row); err == nil || !strings.Contains(err.Error(), "line 4: the row is too large") {
			t.Errorf("row %.10q: error %v, expected a refusal of line 4", row, err)
		}
	}
}

package sheet

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxRowSize bounds the text of one row, in bytes. It admits a cell of record.MaxPayloadSize doubled quotes.
const maxRowSize = 256 << 10

// lineReader converts text to UTF-8 with LF line endings. Read never returns more than
// one line, so a csv.Reader does not read beyond its current row.
type lineReader struct {
	input *bufio.Reader
	// row holds the lines since startRow, of which Read has returned readOffset bytes.
	row        []byte
	readOffset int
	lineCount  int
	lastByte   byte
}

func newLineReader(input io.Reader) *lineReader {
	return &lineReader{input: bufio.NewReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))}
}

func (r *lineReader) startRow() { r.row, r.readOffset = r.row[:0], 0 }

// appendLine appends the next line and an LF to row, or returns io.EOF.
func (r *lineReader) appendLine() error {
	for startOffset := len(r.row); len(r.row) < maxRowSize; {
		character, err := r.input.ReadByte()
		if errors.Is(err, io.EOF) && len(r.row) > startOffset {
			character = '\n'
		} else if err != nil {
			return err
		}
		followsCR := r.lastByte == '\r'
		r.lastByte = character
		switch {
		case character == '\n' && followsCR:
		case character == '\n' || character == '\r':
			r.row = append(r.row, '\n')
			r.lineCount++
			return nil
		default:
			r.row = append(r.row, character)
		}
	}
	return fmt.Errorf(`line %d: the row is too large: the limit is %d bytes; close every quote, and save the sheet as "CSV UTF-8"`,
		r.lineCount+1-bytes.Count(r.row, []byte("\n")), maxRowSize)
}

func (r *lineReader) Read(buffer []byte) (int, error) {
	if r.readOffset == len(r.row) {
		if string(r.row) == "\n" { // An empty line is not part of the next row.
			r.startRow()
		}
		if err := r.appendLine(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.row[r.readOffset:])
	r.readOffset += count
	return count, nil
}

package exec

import (
	"strings"
	"testing"
)

func FuzzHandlerOutputYieldsBoundedSingleLines(f *testing.F) {
	f.Add("first\r\n"+valuePrefix+" 4", "2\n\njammed")
	f.Fuzz(func(t *testing.T, first, second string) {
		var tail tailBuffer
		_, _ = tail.Write([]byte(first))
		_, _ = tail.Write([]byte(second))
		lastLine, value := tail.parseLines()
		for _, text := range []string{lastLine, value} {
			if len(text) > maxReasonSize || strings.Contains(text, "\n") || !strings.Contains(first+second, text) {
				t.Errorf("%q is not a part of one line of at most %d bytes", text, maxReasonSize)
			}
		}
	})
}

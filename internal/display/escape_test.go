package display

import (
	"strconv"
	"strings"
	"testing"
)

func TestEscapeMakesEveryCharacterVisible(t *testing.T) {
	for input, expected := range map[string]string{
		`close "intake" 14`:   `close "intake" 14`,
		"Zoë's pump, 第3":      "Zoë's pump, 第3",
		"open\rclose":         `open\rclose`,
		"\x1b[2Kopen\n":       `\x1b[2Kopen\n`,
		"intake \u202e41":     `intake \u202e41`,
		"a\u200bb\u00a0c":     `a\u200bb\u00a0c`,
		"\u3164\ufe0f\u009b":  `\u3164\ufe0f\u009b`,
		"\xff\x7f":            `\xff\x7f`,
		`literal \n sequence`: `literal \\n sequence`,
	} {
		if actual := Escape(input); actual != expected {
			t.Errorf("Escape(%q) = %s, expected %s", input, actual, expected)
		}
	}
}

func TestEscapeMessageKeepsLinesAndQuotedValues(t *testing.T) {
	actual := EscapeMessage("subject \"a\\n\"\n\tfile \x1b[2J")
	if expected := "subject \"a\\n\"\n\tfile \\x1b[2J"; actual != expected {
		t.Errorf("EscapeMessage = %q, expected %q", actual, expected)
	}
}

func FuzzEscapeIsReversible(f *testing.F) {
	f.Add("open\r\"close\" \\ \u202e \xff")
	f.Fuzz(func(t *testing.T, input string) {
		escaped := Escape(input)
		restored, err := strconv.Unquote(`"` + strings.ReplaceAll(escaped, `"`, `\"`) + `"`)
		if err != nil || restored != input {
			t.Fatalf("Escape(%q) = %s, which decodes to %q, error %v", input, escaped, restored, err)
		}
	})
}

func TestBlankSymbolsAreEscaped(t *testing.T) {
	if actual, expected := Escape("a\u2800b"), `a\u2800b`; actual != expected {
		t.Errorf("escaped text %+q, expected %+q", actual, expected)
	}
}

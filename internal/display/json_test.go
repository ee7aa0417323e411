package display

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
)

func FuzzJSONKeepsItsValueAndHasNoInvisibleCharacter(f *testing.F) {
	f.Add("jammed\u009b2J \x7f \u202e \U000e0041 Ünï \\")
	f.Fuzz(func(t *testing.T, text string) {
		var output bytes.Buffer
		var decoded string
		if err := NewJSONEncoder(&output).Encode(text); err != nil || json.Unmarshal(output.Bytes(), &decoded) != nil || decoded != string([]rune(text)) {
			t.Fatalf("%q decodes to %q, error %v; expected %q", &output, decoded, err, text)
		}
		if strings.ContainsFunc(strings.TrimSuffix(output.String(), "\n"), func(character rune) bool { return !isVisible(character) }) {
			t.Errorf("%q has an invisible character", &output)
		}
	})
}

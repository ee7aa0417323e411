package display

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"unicode/utf16"
)

// EscapeJSON returns encoded, a result of encoding/json, with the same value and without an invisible character.
// That package leaves DEL, the 8-bit control characters and the bidirectional ones unescaped.
func EscapeJSON(encoded []byte) []byte {
	if !slices.ContainsFunc(encoded, func(character byte) bool { return character > '~' }) {
		return encoded
	}
	escaped := make([]byte, 0, len(encoded))
	for _, character := range string(encoded) {
		if character <= '~' || isVisible(character) {
			escaped = append(escaped, string(character)...)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	return escaped
}

// jsonWriter applies EscapeJSON. A json.Encoder writes each value in one call, so no character is split.
type jsonWriter struct{ output io.Writer }

func (w jsonWriter) Write(encoded []byte) (int, error) {
	if _, err := w.output.Write(EscapeJSON(encoded)); err != nil {
		return 0, err
	}
	return len(encoded), nil
}

// NewJSONEncoder returns an encoder whose output is safe for a terminal.
func NewJSONEncoder(output io.Writer) *json.Encoder { return json.NewEncoder(jsonWriter{output}) }

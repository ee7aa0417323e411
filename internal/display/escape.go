// Package display converts untrusted text into a form that a terminal shows
// literally.
package display

import (
	"iter"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Escape returns text as one line in which every character is visible. Control
// characters, bidirectional and zero-width formatting characters, spaces other
// than U+0020 and invalid UTF-8 become Go escape sequences. A backslash is
// doubled, so different inputs never produce the same output.
func Escape(text string) string {
	return escapeRunes(text, func(character rune) bool { return character != '\\' && isVisible(character) })
}

// EscapeMessage is Escape for a diagnostic that may span lines and may already
// contain quoted values: line feeds, tabs and backslashes are kept.
func EscapeMessage(text string) string {
	return escapeRunes(text, func(character rune) bool {
		return character == '\n' || character == '\t' || isVisible(character)
	})
}

// blankSymbols are the empty Braille pattern and the null notehead, which look like a space.
const blankSymbols = "\u2800\U0001d159"

// isVisible excludes the characters that Unicode classifies as letters or marks
// although fonts draw nothing for them, such as the Hangul filler.
func isVisible(character rune) bool {
	return strconv.IsPrint(character) && !strings.ContainsRune(blankSymbols, character) &&
		!unicode.In(character, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector)
}

func isPlainASCII(text string) bool {
	for _, character := range []byte(text) {
		if character < ' ' || character > '~' || character == '\\' {
			return false
		}
	}
	return true
}

func escapeRunes(text string, isLiteral func(rune) bool) string {
	if isPlainASCII(text) {
		return text
	}
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		encoded := text[:size]
		text = text[size:]
		if isInvalid := character == utf8.RuneError && size == 1; !isInvalid && isLiteral(character) {
			escaped.WriteString(encoded)
			continue
		}
		quoted := strconv.QuoteToASCII(encoded)
		escaped.WriteString(quoted[1 : len(quoted)-1])
	}
	return escaped.String()
}

// WrapEscaped yields Escape(text) in rows, each with the number of bytes of
// text that it shows. A row ends after a line feed, which stays visible, or
// once it has width characters.
func WrapEscaped(text string, width int) iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		var row []rune
		rowStart := 0
		for offset := 0; offset < len(text); {
			character, size := utf8.DecodeRuneInString(text[offset:])
			row = append(row, []rune(Escape(text[offset:offset+size]))...)
			if offset += size; character == '\n' || len(row) >= width || offset == len(text) {
				if !yield(string(row), offset-rowStart) {
					return
				}
				row, rowStart = row[:0], offset
			}
		}
	}
}

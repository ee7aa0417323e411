package delivery

import (
	"slices"
	"strings"
)

// matchesSubject reports whether patterns is empty or one of them matches subject.
func matchesSubject(patterns []string, subject string) bool {
	return len(patterns) == 0 ||
		slices.ContainsFunc(patterns, func(pattern string) bool { return matchesPattern(pattern, subject) })
}

// matchesPattern treats '*' as any text, slashes included, and every other
// character as itself. Subjects are free text, so path.Match does not fit.
func matchesPattern(pattern, subject string) bool {
	prefix, pattern, hasWildcard := strings.Cut(pattern, "*")
	if !hasWildcard {
		return prefix == subject
	}
	subject, isMatch := strings.CutPrefix(subject, prefix)
	for isMatch {
		var literal string
		if literal, pattern, hasWildcard = strings.Cut(pattern, "*"); !hasWildcard {
			return strings.HasSuffix(subject, literal)
		}
		_, subject, isMatch = strings.Cut(subject, literal)
	}
	return false
}

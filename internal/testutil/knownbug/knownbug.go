// Package knownbug marks the tests of open bugs as expected failures.
//
// Such a test sets up its case like any other, so a failed setup fails it. It then checks the promised behavior, and
// passes the violation, or nil, to a function of this package. Each bug ID has a row in the known issues of README.md.
package knownbug

import (
	"regexp"
	"testing"
)

// ExpectFailure is for a bug that shows in every run. It fails the test if violation is nil.
func ExpectFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known bug %s did not show; if it is fixed, assert the behavior and remove the known issue", bugID)
		return
	}
	t.Logf("expected failure of known bug %s: %v", bugID, violation)
}

// MatchViolation returns violation, and fails the test if the regular expression pattern does not match it. It is for an error
// that the test has not built itself, which could have another cause than the known bug. Each joined error must match.
func MatchViolation(t testing.TB, pattern string, violation error) error {
	t.Helper()
	if joined, isJoined := violation.(interface{ Unwrap() []error }); isJoined {
		for _, part := range joined.Unwrap() {
			_ = MatchViolation(t, pattern, part) // It returns part.
		}
	} else if violation != nil && !regexp.MustCompile(pattern).MatchString(violation.Error()) {
		t.Errorf("the violation is %q, expected one that matches %q", violation, pattern)
	}
	return violation
}

// AllowFailure is for a bug that shows by chance. It only reports the result.
func AllowFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Logf("known bug %s did not show in this run", bugID)
		return
	}
	ExpectFailure(t, bugID, violation)
}

// Package knownbug marks the tests of open bugs as expected failures.
//
// Such a test sets up its case like any other, so a failed setup fails it. It then checks the promised behavior, and
// passes the violation, or nil, to a function of this package. Each bug ID has a row in the known issues of README.md.
package knownbug

import "testing"

// ExpectFailure is for a bug that shows in every run. It fails the test if violation is nil.
func ExpectFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known bug %s did not show; if it is fixed, assert the behavior and remove the known issue", bugID)
		return
	}
	t.Logf("expected failure of known bug %s: %v", bugID, violation)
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

package console

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"testing"
)

// The fixture has one open proposal, one event of a result, and the time up to which results were reported.
func TestDatabaseOfTheEarlierReleaseTakesFurtherStates(t *testing.T) {
	compressed, err := os.ReadFile("testdata/29166018-console.db.gz")
	requireSuccess(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	requireSuccess(t, err)
	content, err := io.ReadAll(reader)
	requireSuccess(t, err)
	directory := t.TempDir()
	requireSuccess(t, os.WriteFile(filepath.Join(directory, databaseName), content, stateFileMode))
	s := openTestServer(t, directory)
	requireSuccess(t, s.EmitWithStates("reports/", map[string][]byte{"header": []byte("a"), "3/00": []byte("b")}, Event{Type: "station.dark"}))
	requireSuccess(t, s.Close())

	s = openTestServer(t, directory)
	if states := s.LoadStates("reports/"); len(states) != 2 || string(states["3/00"]) != "b" || string(s.LoadState("results_reported_until")) != "2027-01-10T12:00:00.5Z" {
		t.Errorf("the reports are %q, expected the two new ones beside the earlier time", states)
	}
	if events, _, err := s.readEvents(""); err != nil || len(events) != 3 || events[1].Type != "order.failed" || len(s.proposals.byID) != 1 {
		t.Errorf("the events are %+v with error %v, expected the earlier two and the new one, and the proposal", events, err)
	}
}

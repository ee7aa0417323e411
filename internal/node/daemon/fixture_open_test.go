package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
)

// testdata/version3-consumers/write_test.go has the history of the directories beside it.
func TestLogsOfTheThirdReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	for name, expectedCount := range map[string]uint64{
		"version3-pinned/data": 9, "version3-recovered/station": 4, "version3-recovered/witness": 4, "version3-consumers/witness": 20,
		"version3-consumers/stopped": 20, "version3-consumers/killed": 20, "version3-consumers/recovering": 20, "version3-consumers/recovered": 20,
	} {
		fixture, directory := filepath.Join("testdata", name), datadir.Directory(filepath.Join(t.TempDir(), "peer"))
		requireSuccess(t, os.CopyFS(string(directory), os.DirFS(fixture)))
		options := Options{Directory: directory, Config: datadir.DefaultConfig(), Socket: &isolatedSocket{closed: make(chan struct{})}}
		options.FileSystem = newOriginalFileSystem(t, fixture, string(directory))
		d, err := Start(options)
		requireSuccess(t, err)
		if count := d.Store().LastSequence(); count != expectedCount {
			t.Errorf("%s: %d entries, expected %d", name, count, expectedCount)
		}
		for entry := range d.Store().Entries(0) {
			if _, err := d.Store().Read(entry.Sequence); err != nil && (entry.Subject != "intake/13" || entry.State != store.StatePruned) {
				t.Errorf("%s: entry %+v, error %v, expected its body", name, entry, err)
			}
		}
		requireSuccess(t, d.Close())
	}
}

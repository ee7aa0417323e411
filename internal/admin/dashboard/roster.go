package dashboard

import (
	"os"
	"sync"

	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

// rosterWatcher holds the last valid content of a roster file.
type rosterWatcher struct {
	path string
	// loadedFile describes the file at the latest attempt to load it. Only reloadIfChanged uses it.
	loadedFile os.FileInfo

	mutex sync.Mutex
	fleet *roster.Roster
	err   error
}

// getRoster returns the last valid roster, and an error if the file has become invalid since.
func (w *rosterWatcher) getRoster() (*roster.Roster, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.fleet, w.err
}

// reloadIfChanged reports whether it has loaded a new roster.
func (w *rosterWatcher) reloadIfChanged() bool {
	if w.path == "" {
		return false
	}
	file, _ := os.Stat(w.path) // roster.Load reports the failure.
	previous := w.loadedFile
	if w.loadedFile = file; os.SameFile(file, previous) && file.Size() == previous.Size() && file.Mode() == previous.Mode() && file.ModTime().Equal(previous.ModTime()) {
		return false
	}
	fleet, err := roster.Load(w.path)
	if err == nil {
		err = coverage.CheckRoster(fleet)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err = err; err == nil {
		w.fleet = fleet
	}
	return err == nil
}

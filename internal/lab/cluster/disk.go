package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
)

const (
	directoryMode = 0o750
	// historyBatchSize orders of the largest size fill a segment.
	historyBatchSize = 64
)

// Peers share the files of their history through hard links. These birth times make a store take such segments for
// copies, to which it never appends, on file systems with and without birth times.
const (
	historyBirthTime = 1
	peerBirthTime    = 2
)

// labFileSystem adapts a store's file system to shared history, and measures its syncs.
type labFileSystem struct {
	store.FileSystem
	birthTime int64
	skipsSync bool

	mutex     sync.Mutex
	syncTimes histogram
}

type labFile struct {
	store.File
	fileSystem *labFileSystem
	isLog      bool
}

func (l *labFileSystem) OpenFile(path string, flag int) (store.File, error) {
	// Pruning truncates a data file, which would also truncate it for every other peer.
	if flag&os.O_TRUNC != 0 {
		if err := l.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	file, err := l.FileSystem.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return labFile{file, l, filepath.Base(filepath.Dir(path)) == store.LogDirectoryName}, nil
}

// takeSyncTimes returns the durations of the syncs since the last call.
func (l *labFileSystem) takeSyncTimes() (syncTimes histogram) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	syncTimes, l.syncTimes = l.syncTimes, nil
	return syncTimes
}

func (f labFile) BirthTime() int64 {
	if f.isLog {
		return f.fileSystem.birthTime
	}
	return peerBirthTime
}

func (f labFile) Sync() error {
	if f.isLog && f.fileSystem.skipsSync {
		return nil
	}
	startTime := time.Now()
	err := f.File.Sync()
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	f.fileSystem.syncTimes.add(time.Since(startTime))
	return err
}

// historyLogs holds one log for each number of history orders that a disk can start with.
type historyLogs struct {
	directory string
	workload  *workload.Workload
}

func (h historyLogs) getStorePath(orderCount int) string {
	return filepath.Join(h.directory, fmt.Sprintf("history-%d", orderCount))
}

// prepare writes the log of the oldest orderCount orders, unless it exists.
func (h historyLogs) prepare(orderCount int) error {
	if _, err := os.Stat(h.getStorePath(orderCount)); err == nil {
		return nil
	}
	neverRunPath := h.getStorePath(orderCount) + ".never-run"
	if err := os.WriteFile(neverRunPath, nil, 0o600); err != nil {
		return err
	}
	log, err := store.Open(store.Config{
		NeverRunPath: neverRunPath,
		Directory:    h.getStorePath(orderCount), Network: h.workload.Generations[0].Chain.NetworkID(),
		FileSystem: &labFileSystem{FileSystem: store.OSFileSystem{}, birthTime: historyBirthTime},
	})
	if err != nil {
		return err
	}
	for orders := range slices.Chunk(h.workload.Orders[:orderCount], historyBatchSize) {
		batch := make([]store.Order, len(orders))
		for index, order := range orders {
			batch[index] = store.Order{Order: order.Verified, Payload: order.Payload}
		}
		if _, err = log.Append(time.UnixMilli(orders[len(orders)-1].Verified.Header().IssuedAt), batch); err != nil {
			break
		}
	}
	return errors.Join(err, log.Close())
}

// readJournal returns the values in the journal of a stopped peer.
func (h historyLogs) readJournal(directory datadir.Directory) (map[string][]byte, error) {
	log, err := store.Open(store.Config{Directory: directory.StorePath(), Network: h.workload.Generations[0].Chain.NetworkID(), ReadOnly: true})
	if err != nil {
		return nil, err
	}
	return log.ReadJournal(), log.Close()
}

// install replaces the log of a stopped peer with a prepared one.
func (h historyLogs) install(directory datadir.Directory, orderCount int) error {
	target := filepath.Join(directory.StorePath(), store.LogDirectoryName)
	return errors.Join(os.RemoveAll(target), linkFiles(filepath.Join(h.getStorePath(orderCount), store.LogDirectoryName), target))
}

// installIntact is install with the prepared log's epoch marker, so that the peer detects no loss.
func (h historyLogs) installIntact(directory datadir.Directory, orderCount int) error {
	target := filepath.Join(directory.StorePath(), store.StateDirectoryName)
	markers, err := fs.Glob(os.DirFS(target), "epoch-*")
	for _, name := range markers {
		err = errors.Join(err, os.Remove(filepath.Join(target, name)))
	}
	return errors.Join(err, os.RemoveAll(directory.StorePath()+".epoch"), h.install(directory, orderCount),
		linkFiles(filepath.Join(h.getStorePath(orderCount), store.StateDirectoryName), target))
}

// linkFiles links each file of the directory source into target, in place of any file of that name.
func linkFiles(source, target string) error {
	entries, err := os.ReadDir(source)
	err = errors.Join(err, os.MkdirAll(target, directoryMode))
	for _, entry := range entries {
		if path := filepath.Join(target, entry.Name()); err == nil {
			err = errors.Join(os.RemoveAll(path), os.Link(filepath.Join(source, entry.Name()), path))
		}
	}
	return err
}

// copyStateFiles replaces the directory target with a copy of source, in which a running peer may be
// replacing files.
func copyStateFiles(source, target string) error {
	if err := errors.Join(os.RemoveAll(target), os.MkdirAll(target, directoryMode), os.MkdirAll(source, directoryMode)); err != nil {
		return err
	}
	entries, err := os.ReadDir(source)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".state" {
			continue // With a link to its epoch marker, an old store would pass for the current one.
		}
		// State files are replaced and never modified, so a link is a copy.
		if linkErr := os.Link(filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name())); !errors.Is(linkErr, fs.ErrNotExist) {
			err = errors.Join(err, linkErr)
		}
	}
	return err
}

// copyDirectory replaces the directory target with a copy of source, which may be absent.
func copyDirectory(source, target string) error {
	if err := errors.Join(os.RemoveAll(target), os.MkdirAll(source, directoryMode)); err != nil {
		return err
	}
	return os.CopyFS(target, os.DirFS(source))
}

package surveys

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// Entry is the results of one verified receipt.
type Entry struct {
	Serial  uint32
	Key     record.DeviceKey
	Results []client.OrderResult
}

// Writer saves the results of one survey. It is not safe for concurrent use.
type Writer struct {
	store    *Store
	orderIDs []record.OrderID
	// file and output are nil until the first entry.
	file   *file
	output *os.File
	// sequences has the sequence number of each station's latest chunk.
	sequences map[stationID]uint64
	// err is the first failure, after which nothing is written.
	err error
}

// NewWriter requires orderIDs in ascending order. The caller must call Close.
func (s *Store) NewWriter(orderIDs []record.OrderID) *Writer {
	return &Writer{store: s, orderIDs: orderIDs, sequences: map[stationID]uint64{}}
}

// Append returns the first failure so far. The entries survive the end of the process at once, and a loss of power after Close.
func (w *Writer) Append(receivedAt time.Time, entries []Entry) error {
	if len(entries) == 0 || w.err != nil {
		return w.err
	}
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	var content []byte
	if w.output == nil {
		if w.err = w.createFile(); w.err != nil {
			return w.err
		}
		content = appendLine(nil, header{w.orderIDs})
	}
	w.store.lastSequence++
	added, groupIndexes := chunk{Sequence: w.store.lastSequence, ReceivedAt: client.Timestamp{Time: receivedAt}}, map[string]int{}
	for _, entry := range entries {
		key := client.FormatResultsKey(entry.Results)
		index, isFound := groupIndexes[key]
		if !isFound {
			index, groupIndexes[key] = len(added.Groups), len(added.Groups)
			added.Groups = append(added.Groups, group{Results: entry.Results})
		}
		id := newStationID(entry.Serial, entry.Key)
		added.Groups[index].Stations, w.sequences[id] = append(added.Groups[index].Stations, id[:]...), added.Sequence
	}
	size, err := w.output.Write(appendLine(content, added))
	w.file.size, w.err = w.file.size+int64(size), err
	return err
}

// createFile requires the store's mutex.
func (w *Writer) createFile() (err error) {
	s := w.store
	if err := errors.Join(s.loadIndex(), safefile.MakeDirectory(s.Directory, directoryMode)); err != nil {
		return err
	}
	s.lastSequence++
	path := filepath.Join(s.Directory, fmt.Sprintf("%016x", s.lastSequence))
	if w.output, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode); err == nil {
		w.file = &file{path: path, prefixes: listPrefixes(w.orderIDs), isOpen: true}
		s.files = append(s.files, w.file)
	}
	return err
}

// Close syncs the file. It then removes what that replaces from the other files, and the oldest files beyond Store.MaxSize.
func (w *Writer) Close() error {
	if w.output == nil {
		return w.err
	}
	s := w.store
	err := errors.Join(w.err, w.output.Sync(), w.output.Close(), safefile.SyncDirectory(s.Directory))
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, other := range s.files {
		if err == nil && !other.isOpen && other.countOrders(w.file.prefixes) == len(other.prefixes) {
			err = w.compactFile(other)
		}
	}
	var totalSize int64
	for index, f := range slices.Backward(s.files) {
		if f.size > 0 {
			totalSize += max(f.size, minChargedSize, int64(len(f.prefixes))*chargedOrderSize)
		}
		if f.isOpen || f.size > 0 && totalSize <= s.MaxSize {
			continue
		}
		if removeErr := os.Remove(f.path); removeErr != nil && !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		} else {
			s.files = slices.Delete(s.files, index, index+1)
		}
	}
	w.file.isOpen = false
	return err
}

// compactFile requires that w has every order of other. It sets other.size to 0 if nothing remains.
func (w *Writer) compactFile(other *file) error {
	orderIDs, chunks, err := other.readChunks()
	if err != nil {
		return err
	}
	var content []byte
	for _, current := range chunks {
		if w.removeReplaced(&current); len(current.Groups) > 0 {
			content = appendLine(content, current)
		}
	}
	if content == nil {
		other.size = 0
		return nil
	}
	if content = append(appendLine(nil, header{orderIDs}), content...); int64(len(content)) == other.size {
		return nil
	}
	other.size = int64(len(content))
	return safefile.Replace(other.path, content, fileMode)
}

func (w *Writer) removeReplaced(current *chunk) {
	for index := range current.Groups {
		var remaining []byte
		for id := range slices.Chunk(current.Groups[index].Stations, stationIDSize) {
			if w.sequences[stationID(id)] < current.Sequence {
				remaining = append(remaining, id...)
			}
		}
		current.Groups[index].Stations = remaining
	}
	current.Groups = slices.DeleteFunc(current.Groups, func(g group) bool { return len(g.Stations) == 0 })
}

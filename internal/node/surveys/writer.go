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
	"marrowbasin.example/quorumcast/internal/slicesx"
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
	latest map[stationID]*writtenGroup
	// err is the first failure, after which nothing is written.
	err error
}

// writtenGroup is the results that some stations have in the chunk with sequence.
type writtenGroup struct {
	sequence uint64
	results  []client.OrderResult
}

// NewWriter requires orderIDs in ascending order. The caller must call Close.
func (s *Store) NewWriter(orderIDs []record.OrderID) *Writer {
	return &Writer{store: s, orderIDs: orderIDs, latest: map[stationID]*writtenGroup{}}
}

// Append returns the first failure so far. The entries survive the end of the process at once, and a loss of power after Close.
func (w *Writer) Append(receivedAt time.Time, entries []Entry) error {
	if len(entries) == 0 {
		return w.err
	}
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	if w.err == nil {
		w.err = w.writeChunk(receivedAt, entries)
	}
	if w.err != nil {
		w.store.recordLoss(time.Now())
	}
	return w.err
}

// writeChunk requires the store's mutex.
func (w *Writer) writeChunk(receivedAt time.Time, entries []Entry) error {
	var content []byte
	if w.output == nil {
		if err := w.createFile(); err != nil {
			return err
		}
		content = appendLine(nil, header{w.orderIDs})
	}
	w.store.lastSequence++
	added, groupIndexes := chunk{Sequence: w.store.lastSequence, ReceivedAt: client.Timestamp{Time: receivedAt}}, map[string]int{}
	var written []*writtenGroup
	for _, entry := range entries {
		key := client.FormatResultsKey(entry.Results)
		index, isFound := groupIndexes[key]
		if !isFound {
			index, groupIndexes[key] = len(added.Groups), len(added.Groups)
			added.Groups = append(added.Groups, group{Results: entry.Results})
			written = append(written, &writtenGroup{added.Sequence, entry.Results})
		}
		id := newStationID(entry.Serial, entry.Key)
		added.Groups[index].Stations, w.latest[id] = append(added.Groups[index].Stations, id[:]...), written[index]
	}
	size, err := w.output.Write(appendLine(content, added))
	w.file.size, w.file.writtenAt = w.file.size+int64(size), time.Now()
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
		} else if f.size > 0 {
			s.recordLoss(f.writtenAt)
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
	orderIDs, chunks, isDamaged, err := other.readChunks()
	if err != nil {
		return err
	} else if isDamaged {
		w.store.recordLoss(other.writtenAt)
	}
	ownIndexes := slicesx.Map(orderIDs, func(id record.OrderID) int { return slices.Index(w.orderIDs, id) })
	var content []byte
	for _, current := range chunks {
		if w.removeReplaced(&current, ownIndexes); len(current.Groups) > 0 {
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

// replacesResults is false if earlier states that an order is applied and g does not, as after the loss of a station's disk.
// ownIndexes has, for each order of earlier, its index in g.results, or -1.
func (g *writtenGroup) replacesResults(earlier []client.OrderResult, ownIndexes []int) bool {
	own := client.ExpandResults(g.results)
	for index, result := range client.ExpandResults(earlier) {
		if ownIndexes[index] < 0 || result.State == client.ReceiptApplied && own[ownIndexes[index]].State != client.ReceiptApplied {
			return false
		}
	}
	return true
}

func (w *Writer) removeReplaced(current *chunk, ownIndexes []int) {
	for index := range current.Groups {
		var remaining []byte
		isReplacedBy := map[*writtenGroup]bool{nil: false}
		for id := range slices.Chunk(current.Groups[index].Stations, stationIDSize) {
			own := w.latest[stationID(id)]
			if _, isKnown := isReplacedBy[own]; !isKnown {
				isReplacedBy[own] = own.sequence > current.Sequence && own.replacesResults(current.Groups[index].Results, ownIndexes)
			}
			if !isReplacedBy[own] {
				remaining = append(remaining, id...)
			}
		}
		current.Groups[index].Stations = remaining
	}
	current.Groups = slices.DeleteFunc(current.Groups, func(g group) bool { return len(g.Stations) == 0 })
}

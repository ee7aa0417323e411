package surveys

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

const (
	// MaxStoreSize holds about 1,000 surveys of 60,000 stations. The oldest file is deleted first.
	MaxStoreSize = 1 << 30
	// minChargedSize and chargedOrderSize also limit the number of files, and the memory of their index.
	minChargedSize   = 32 << 10
	chargedOrderSize = 512
	// The high bits of a sequence number count the processes that have written a file.
	processShift  = 32
	directoryMode = 0o750
	fileMode      = 0o640
	// lossMarkerName is an empty file whose modification time is Store.lostUntil, so that it needs no space on a full disk.
	lossMarkerName = "lost"
)

// Store keeps the latest verified result of each station and order. It reads Directory at its first use.
// It is safe for concurrent use, and must not be copied.
type Store struct {
	Directory string
	// MaxSize is in bytes.
	MaxSize int64

	// removalMutex keeps results from moving between files during a read. It precedes mutex, and does not delay Writer.Append.
	removalMutex sync.Mutex
	// mutex guards the fields below.
	mutex sync.Mutex
	files []*file // oldest first
	// lastSequence is 0 until the directory has been read.
	lastSequence uint64
	// lostUntil is the time of the newest result that may be missing, or zero.
	lostUntil time.Time

	// The mutex of table precedes mutex.
	table stateTable
}

// file is the index entry of one survey. Its name is a sequence number.
type file struct {
	path string
	// prefixes holds the prefixes of the order IDs, in ascending order.
	prefixes []uint64
	size     int64
	isOpen   bool
	// writtenAt is not before the newest result.
	writtenAt time.Time
}

func listPrefixes(ids []record.OrderID) []uint64 {
	prefixes := slicesx.Map(ids, record.OrderID.Prefix)
	slices.Sort(prefixes)
	return prefixes
}

func (f *file) countOrders(prefixes []uint64) (count int) {
	for _, prefix := range f.prefixes {
		if _, isFound := slices.BinarySearch(prefixes, prefix); isFound {
			count++
		}
	}
	return count
}

// readChunks takes a file that an administrator has deleted as damaged.
func (f *file) readChunks() (orderIDs []record.OrderID, chunks []chunk, isDamaged bool, err error) {
	content, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, false, err
	}
	orderIDs, chunks, isDamaged = decodeFile(content)
	return orderIDs, chunks, isDamaged, nil
}

// recordLoss requires s.mutex. If the marker cannot be written, the loss is reported only until the process ends.
func (s *Store) recordLoss(until time.Time) {
	if until.After(s.lostUntil) {
		path := filepath.Join(s.Directory, lossMarkerName)
		s.lostUntil = until
		if os.WriteFile(path, nil, fileMode) == nil {
			_ = os.Chtimes(path, until, until) // Otherwise the marker has the present time, which errs towards a report.
		}
	}
}

// loadIndex requires s.mutex.
func (s *Store) loadIndex() error {
	if s.lastSequence != 0 {
		return nil
	}
	entries, err := os.ReadDir(s.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var files []*file
	var highest uint64
	for _, entry := range entries {
		if sequence, err := strconv.ParseUint(entry.Name(), 16, 64); err == nil {
			indexed, err := indexFile(filepath.Join(s.Directory, entry.Name()))
			if err != nil {
				return err
			}
			files, highest = append(files, indexed), max(highest, sequence)
		}
	}
	if marker, err := os.Stat(filepath.Join(s.Directory, lossMarkerName)); err == nil && marker.ModTime().After(s.lostUntil) {
		s.lostUntil = marker.ModTime()
	}
	s.files, s.lastSequence = files, (highest>>processShift+1)<<processShift
	return nil
}

func indexFile(path string) (*file, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = input.Close() }()
	information, err := input.Stat()
	if err != nil {
		return nil, err
	}
	line, _ := bufio.NewReader(input).ReadBytes('\n') // The checksum reveals an incomplete line.
	return &file{path: path, prefixes: listPrefixes(decodeHeader(line)), size: information.Size(), writtenAt: information.ModTime()}, nil
}

// sourcedChunk has, for each order of its file, the index among the requested orders, or -1.
type sourcedChunk struct {
	chunk
	source         *file
	requestIndexes []int
}

// statement identifies the groups that have the same effect on a station's results.
type statement struct {
	source     *file
	receivedAt int64
	resultsKey string
}

// ListResults returns the latest result of each station for orderIDs, which must be in ascending order.
func (s *Store) ListResults(orderIDs []record.OrderID) (client.SavedResultList, error) {
	prefixes := listPrefixes(orderIDs)
	chunks, err := s.listChunks(orderIDs, func(f *file) bool { return len(f.prefixes) == 0 || f.countOrders(prefixes) > 0 })
	if err != nil {
		return client.SavedResultList{}, fmt.Errorf("read the saved results: %w", err)
	}
	slices.SortFunc(chunks, func(a, b sourcedChunk) int { return cmp.Compare(a.Sequence, b.Sequence) })
	// Stations with the same history share their results, so each is computed once.
	latest := map[stationID]*client.SavedResults{}
	transitions := map[statement]map[*client.SavedResults]*client.SavedResults{}
	for _, current := range chunks {
		for _, signed := range current.Groups {
			key := statement{current.source, current.ReceivedAt.UnixMilli(), client.FormatResultsKey(signed.Results)}
			if transitions[key] == nil {
				transitions[key] = map[*client.SavedResults]*client.SavedResults{}
			}
			successors := transitions[key]
			for id := range slices.Chunk(signed.Stations, stationIDSize) {
				previous := latest[stationID(id)]
				if successors[previous] == nil {
					successors[previous] = current.overwriteResults(previous, signed.Results, len(orderIDs))
				}
				latest[stationID(id)] = successors[previous]
			}
		}
	}
	if err := s.addStateResults(latest, orderIDs); err != nil {
		return client.SavedResultList{}, err
	}
	listed := client.SavedResultList{Groups: groupStations(latest)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	listed.LostUntil.Time = s.lostUntil
	return listed, nil
}

func groupStations(latest map[stationID]*client.SavedResults) []client.SavedResults {
	var distinct []*client.SavedResults
	for id, saved := range latest {
		if saved.Stations = append(saved.Stations, id.describe()); len(saved.Stations) == 1 {
			distinct = append(distinct, saved)
		}
	}
	return slicesx.Map(distinct, func(saved *client.SavedResults) client.SavedResults { return *saved })
}

// listChunks reads the files that isSelected accepts, which it calls with s.mutex.
func (s *Store) listChunks(orderIDs []record.OrderID, isSelected func(*file) bool) (listed []sourcedChunk, err error) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	s.mutex.Lock()
	err = s.loadIndex()
	files := slices.Clone(s.files)
	if s.mutex.Unlock(); err != nil {
		return nil, err
	}
	for _, f := range files {
		s.mutex.Lock()
		isNeeded, isOpen := isSelected(f), f.isOpen // A read can see a part of a concurrent write.
		if s.mutex.Unlock(); !isNeeded {
			continue
		}
		fileIDs, chunks, isDamaged, err := f.readChunks()
		if err != nil {
			return nil, err
		} else if isDamaged && !isOpen {
			s.mutex.Lock()
			s.recordLoss(f.writtenAt)
			s.mutex.Unlock()
		}
		requestIndexes := slicesx.Map(fileIDs, func(id record.OrderID) int { return slices.Index(orderIDs, id) })
		for _, decoded := range chunks {
			listed = append(listed, sourcedChunk{decoded, f, requestIndexes})
		}
	}
	return listed, nil
}

// overwriteResults returns previous, which may be nil, with the requested orders among results.
func (c *sourcedChunk) overwriteResults(
	previous *client.SavedResults, results []client.OrderResult, orderCount int,
) *client.SavedResults {
	byOrder := expandSavedResults(previous, orderCount)
	for index, result := range client.ExpandResults(results) {
		if requestIndex := c.requestIndexes[index]; requestIndex >= 0 {
			result.ReceivedAt = c.ReceivedAt
			if result.State != client.ReceiptApplied {
				result.AppliedAt = byOrder[requestIndex].GetAppliedAt()
			}
			byOrder[requestIndex] = result
		}
	}
	return compressResults(byOrder)
}

// expandSavedResults takes nil for a station without results.
func expandSavedResults(saved *client.SavedResults, orderCount int) []client.OrderResult {
	if saved == nil {
		return make([]client.OrderResult, orderCount)
	}
	return client.ExpandResults(saved.Results)
}

func compressResults(byOrder []client.OrderResult) *client.SavedResults {
	merged := new(client.SavedResults)
	for index, result := range byOrder {
		if index == 0 || result != byOrder[index-1] {
			result.Count = 0
			merged.Results = append(merged.Results, result)
		}
		merged.Results[len(merged.Results)-1].Count++
	}
	return merged
}

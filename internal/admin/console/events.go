package console

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/osutil/ownership"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
)

const (
	databaseName = "console.db"
	damageAdvice = "if it is damaged, move it away, which loses the proposals and events but no published order"
	// lockTimeout lets a killed console's lock end before its successor gives up.
	lockTimeout = 3 * time.Second
	// maxEventLogSize bounds the retained events, in bytes. The oldest are deleted, and their cursors are then refused.
	maxEventLogSize = 256 << 20
	// maxEventBatchSize is the size at which a reader ends its transaction.
	maxEventBatchSize = 256 << 10
	// heartbeatInterval is the longest silence of a stream.
	heartbeatInterval = 15 * time.Second
	// startCursor precedes the first event.
	startCursor = "0"
)

// The database's buckets. A change and its events are one transaction.
var (
	eventBucket    = []byte("events")    // big-endian sequence number: Event
	stateBucket    = []byte("states")    // name: value
	proposalBucket = []byte("proposals") // proposal ID: Proposal
	recordBucket   = []byte("records")   // proposal ID: armored document
	orderBucket    = []byte("orders")    // order ID: proposal ID
	eventSizeKey   = []byte("event_size")
)

// eventLog is the database and its stream of events.
type eventLog struct {
	database *bbolt.DB
	// file describes the file that database has open.
	file    os.FileInfo
	maxSize int
	// mutex serializes commits, and guards the fields below, which describe the last synced one.
	mutex        sync.Mutex
	lastSequence uint64
	lastCursor   string
	changed      chan struct{}
}

func openEventLog(directory string) (*eventLog, error) {
	if err := safefile.MakeDirectory(directory, stateDirectoryMode); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, databaseName)
	database, err := openDatabase(path)
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("another console uses %s; give each console a peer of its own", path)
	} else if err != nil {
		return nil, fmt.Errorf("open %s: %w; %s", path, err, damageAdvice)
	}
	ownership.InheritFromParent(directory)
	ownership.InheritFromParent(path)
	l := &eventLog{database: database, maxSize: maxEventLogSize, lastCursor: startCursor, changed: make(chan struct{})}
	l.file, err = os.Stat(path)
	if err := cmp.Or(err, database.Update(func(transaction *bbolt.Tx) error {
		for _, name := range [][]byte{eventBucket, stateBucket, proposalBucket, recordBucket, orderBucket} {
			if _, err := transaction.CreateBucketIfNotExists(name); err != nil {
				return err
			}
		}
		key, value := transaction.Bucket(eventBucket).Cursor().Last()
		if key == nil {
			return nil
		}
		event, err := decodeEvent(value)
		l.lastSequence, l.lastCursor = binary.BigEndian.Uint64(key), event.Cursor
		return err
	}), safefile.SyncDirectory(directory)); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), database.Close())
	}
	return l, nil
}

// openDatabase reads every page, since bbolt panics at a damaged one and faults beyond the end of a truncated file.
func openDatabase(path string) (database *bbolt.DB, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("a page is unreadable (%.200v)", failure)
		}
		if err != nil && database != nil {
			_ = database.Close() // Nothing has been written.
		}
	}()
	if database, err = bbolt.Open(path, stateFileMode, &bbolt.Options{Timeout: lockTimeout}); err != nil {
		return nil, err
	}
	return database, database.View(func(transaction *bbolt.Tx) error {
		return transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			isJSON := slices.Equal(name, eventBucket) || slices.Equal(name, proposalBucket)
			return bucket.ForEach(func(key, value []byte) error {
				if isJSON && !json.Valid(value) || slices.Equal(name, recordBucket) && slices.Contains(value, 0) {
					return fmt.Errorf("entry %.64q of the %s is unreadable", key, name)
				}
				return nil
			})
		})
	})
}

func encodeSequence(sequence uint64) []byte { return binary.BigEndian.AppendUint64(nil, sequence) }

// Emit durably appends events to the stream, all or none.
func (l *eventLog) Emit(events ...Event) error {
	return l.commit(func(*bbolt.Tx) error { return nil }, events...)
}

// EmitWithState is Emit, and saves value for LoadState in the same transaction.
func (l *eventLog) EmitWithState(key string, value []byte, events ...Event) error {
	return l.commit(func(transaction *bbolt.Tx) error { return transaction.Bucket(stateBucket).Put([]byte(key), value) }, events...)
}

// EmitWithStates is EmitWithState for several values, whose keys get prefix.
func (l *eventLog) EmitWithStates(prefix string, values map[string][]byte, events ...Event) error {
	return l.commit(func(transaction *bbolt.Tx) error {
		for _, key := range slices.Sorted(maps.Keys(values)) { // bbolt takes quadratic time for unsorted keys in one page.
			if err := transaction.Bucket(stateBucket).Put([]byte(prefix+key), values[key]); err != nil {
				return err
			}
		}
		return nil
	}, events...)
}

// LoadStates returns the last values of EmitWithStates with prefix.
func (l *eventLog) LoadStates(prefix string) map[string][]byte {
	values := map[string][]byte{}
	_ = l.database.View(func(transaction *bbolt.Tx) error { // It fails only after Close.
		iterator := transaction.Bucket(stateBucket).Cursor()
		for key, value := iterator.Seek([]byte(prefix)); key != nil && strings.HasPrefix(string(key), prefix); key, value = iterator.Next() {
			values[string(key[len(prefix):])] = slices.Clone(value)
		}
		return nil
	})
	return values
}

// LoadState returns the last value of key, or nil.
func (l *eventLog) LoadState(key string) []byte { return l.loadValue(stateBucket, key) }

func (l *eventLog) loadValue(bucket []byte, key string) (value []byte) {
	_ = l.database.View(func(transaction *bbolt.Tx) error { // It fails only after Close.
		value = slices.Clone(transaction.Bucket(bucket).Get([]byte(key)))
		return nil
	})
	return value
}

// checkDatabaseFile fails if the database's path leads to another file, since the next start would lack every further change.
func (l *eventLog) checkDatabaseFile() error {
	file, err := os.Stat(l.database.Path())
	if err == nil && !os.SameFile(file, l.file) {
		err = errors.New("it is another file")
	}
	if err != nil {
		return fmt.Errorf("the database was deleted or replaced while the console ran, as by a restore (%w); restart the console", err)
	}
	return nil
}

// commit applies change and appends events in one synced transaction.
func (l *eventLog) commit(change func(*bbolt.Tx) error, events ...Event) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sequence, cursor := l.lastSequence, l.lastCursor
	if err := l.database.Update(func(transaction *bbolt.Tx) error {
		bucket, states := transaction.Bucket(eventBucket), transaction.Bucket(stateBucket)
		bucket.FillPercent = 1
		size, _ := strconv.Atoi(string(states.Get(eventSizeKey))) // A new database has none.
		for oldest := bucket.Cursor(); size > l.maxSize && len(events) > 0; {
			key, value := oldest.First()
			if size -= len(value); key == nil || oldest.Delete() != nil {
				break
			}
		}
		for _, event := range events {
			// The random part keeps a restored or replaced database from accepting a cursor for another event.
			sequence++
			cursor = fmt.Sprintf("%d-%.8s", sequence, rand.Text())
			event.Cursor, event.Time, event.Summary = cursor, getTimestamp(), display.Escape(event.Summary)
			encoded, err := json.Marshal(event)
			if size += len(encoded); err != nil {
				return err
			} else if err := bucket.Put(encodeSequence(sequence), encoded); err != nil {
				return err
			}
		}
		return cmp.Or(states.Put(eventSizeKey, []byte(strconv.Itoa(size))), change(transaction), l.checkDatabaseFile())
	}); err != nil {
		return fmt.Errorf("write %s: %w", l.database.Path(), err)
	}
	if sequence != l.lastSequence {
		close(l.changed)
		l.lastSequence, l.lastCursor, l.changed = sequence, cursor, make(chan struct{})
	}
	return nil
}

func (l *eventLog) getLastCursor() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastCursor
}

// readEvents returns the first synced events after cursor, or the oldest for "". If there are none, changed closes at the next.
func (l *eventLog) readEvents(cursor string) (events []Event, changed <-chan struct{}, err error) {
	l.mutex.Lock()
	lastSequence, changed := l.lastSequence, l.changed
	l.mutex.Unlock()
	sequenceText, _, _ := strings.Cut(cursor, "-")
	sequence, _ := strconv.ParseUint(sequenceText, 10, 64) // The comparison refuses any other text.
	err = l.database.View(func(transaction *bbolt.Tx) error {
		iterator := transaction.Bucket(eventBucket).Cursor()
		key, value := iterator.Seek(encodeSequence(sequence))
		if isAtStart := cursor == startCursor && (key == nil || binary.BigEndian.Uint64(key) == 1); cursor != "" && !isAtStart {
			if event, err := decodeEvent(value); err != nil || event.Cursor != cursor {
				return client.NewError(client.CodeCursorMismatch, "cursor %.40q is not in this console's events, so some may be lost; load the state again", cursor)
			}
			key, value = iterator.Next()
		}
		for size := 0; key != nil && binary.BigEndian.Uint64(key) <= lastSequence && size < maxEventBatchSize; key, value = iterator.Next() {
			event, err := decodeEvent(value)
			if err != nil {
				return err
			}
			events, size = append(events, event), size+len(value)
		}
		return nil
	})
	return events, changed, err
}

// followEvents calls handle with each batch of events after cursor, until an error. The batch is
// empty after heartbeatInterval without an event, and at the start if there is none.
func (l *eventLog) followEvents(ctx context.Context, cursor string, handle func([]Event) error) error {
	for isDue := true; ctx.Err() == nil; {
		events, changed, err := l.readEvents(cursor)
		if err == nil && (isDue || len(events) > 0) {
			err = handle(events)
		}
		if isDue = false; err != nil {
			return err
		} else if len(events) > 0 {
			cursor = events[len(events)-1].Cursor
			continue
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(heartbeatInterval):
			isDue = true
		}
	}
	return ctx.Err()
}

func (s *Server) serveEvents(writer http.ResponseWriter, request *http.Request) {
	query, controller, hasStarted := request.URL.Query(), http.NewResponseController(writer), false
	cursor := cmp.Or(request.Header.Get("Last-Event-ID"), query.Get("after"))
	if cursor == "now" {
		cursor = s.getLastCursor()
	}
	_ = controller.SetReadDeadline(time.Time{}) // The server's deadline would end the request's context.
	var writtenAt time.Time
	err := s.followEvents(request.Context(), cursor, func(events []Event) error {
		if _, err := s.authenticate(request); err != nil { // The credential may have been revoked meanwhile.
			return err
		}
		writer.Header().Set("Content-Type", "text/event-stream")
		writer.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold the events until its buffer is full.
		if !hasStarted && cursor != "" {
			fmt.Fprintf(writer, "id: %s\n\n", cursor) // It dispatches no event, but a client that reconnects resumes from here.
		}
		hasStarted, _ = true, controller.SetWriteDeadline(time.Now().Add(transferTimeout))
		if len(events) == 0 || time.Since(writtenAt) > heartbeatInterval {
			writtenAt = time.Now()
			fmt.Fprint(writer, ": \n\n")
		}
		for _, event := range events {
			if !query.Has("type") || slices.ContainsFunc(query["type"], func(prefix string) bool { return strings.HasPrefix(event.Type, prefix) }) {
				encoded, _ := json.Marshal(event) // It was decoded from JSON.
				fmt.Fprintf(writer, "id: %s\ndata: %s\n\n", event.Cursor, encoded)
			}
		}
		return controller.Flush()
	})
	if !hasStarted {
		WriteError(writer, err)
	}
}

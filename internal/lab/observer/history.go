package observer

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// maxEventSize bounds a line of a history.
const maxEventSize = 1 << 20

// EventKind says what an application observed.
type EventKind string

// The kinds of events.
const (
	// KindStarted precedes each start of the daemon. The entries of its log follow as KindRead, from the first.
	KindStarted EventKind = "started"
	// KindRead is one entry of the log.
	KindRead EventKind = "read"
	// KindLoaded follows the entries that the log held at a start.
	KindLoaded EventKind = "loaded"
	// KindConfirmed and KindRefused are the answers to a publisher.
	KindConfirmed EventKind = "confirmed"
	KindRefused   EventKind = "refused"
	// KindFailed is an error that no fault excuses, such as a daemon that ended by itself.
	KindFailed EventKind = "failed"
	// KindFinished ends a complete history.
	KindFinished EventKind = "finished"
)

// Event is one line of a history.
type Event struct {
	Kind      EventKind     `json:"kind"`
	PeerIndex int           `json:"peer"`
	At        time.Duration `json:"at_ns"`

	// A start has the boot's ID, the monotonic clock's reading at time 0, and whether the data directory is new.
	BootID    string        `json:"boot_id,omitzero"`
	TimeZero  time.Duration `json:"time_zero_ns,omitzero"`
	IsNewDisk bool          `json:"new_disk,omitzero"`

	Sequence    uint64      `json:"sequence,omitzero"`
	ID          string      `json:"id,omitzero"`
	PayloadHash record.Hash `json:"payload_hash,omitzero"`
	Error       string      `json:"error,omitzero"`
}

// ReadHistory reads JSON Lines of events.
func ReadHistory(input io.Reader) (events []Event, err error) {
	lines := bufio.NewScanner(input)
	for lines.Buffer(nil, maxEventSize); lines.Scan(); {
		var next Event
		if err := json.Unmarshal(lines.Bytes(), &next); err != nil {
			return nil, fmt.Errorf("line %d is not an event: %w", len(events)+1, err)
		}
		events = append(events, next)
	}
	return events, lines.Err()
}

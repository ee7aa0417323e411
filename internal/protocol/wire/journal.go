package wire

import "time"

// JournalWrite sets one key of the journal, which holds the cursors, the results and the token. An empty Value deletes the key.
type JournalWrite struct {
	Key   string
	Value []byte
}

// JournalWriter appends writes to the journal, atomically and after all earlier ones. It calls onSynced, unless that is nil,
// once they are on disk or have failed. Failed writes may or may not be on disk.
type JournalWriter func(onSynced func(now time.Duration, err error), writes ...JournalWrite)

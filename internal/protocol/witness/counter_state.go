package witness

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// CounterStateName names the saved counter. Without it, a witness that has a statement starts a recovery.
	CounterStateName    = "counter"
	counterStateVersion = 1
	// The handouts of setpoints within counterSaveDelay share one write and one statement. A slow or metered device has
	// a longer delay for them, and a slow one lets the orders that came with a command meet their deadline first.
	counterSaveDelay            = 2 * time.Second
	constrainedCounterSaveDelay = time.Hour
	slowCommandSaveDelay        = 30 * time.Second
	// saveRetryDelay follows a failed write of a counter.
	saveRetryDelay = 5 * time.Second
)

// savedCounter is the part of a counter that is on disk.
type savedCounter struct {
	// logEpoch is the epoch of the store.
	logEpoch, count uint64
	// restoreEpoch, unless it is 0, replaces logEpoch after a loss that the store has not noticed.
	restoreEpoch uint64
	// holders are the key prefixes of the latest witnesses that have stored a statement of this epoch.
	holders []uint64
}

func (c *savedCounter) encode() []byte {
	encoded := []byte{counterStateVersion}
	for _, field := range append([]uint64{c.logEpoch, c.count, c.restoreEpoch}, c.holders...) {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	return encoded
}

// decodeCounter returns zero unless encoded is valid.
func decodeCounter(encoded []byte) (c savedCounter) {
	reader := wire.NewReader(encoded)
	version := reader.Byte()
	c.logEpoch, c.count, c.restoreEpoch = reader.Uint64(), reader.Uint64(), reader.Uint64()
	for reader.Len() > 0 {
		c.holders = append(c.holders, reader.Uint64())
	}
	if version != counterStateVersion || reader.Err() != nil {
		return savedCounter{}
	}
	return c
}

// GetRestoreEpoch identifies the latest loss that the store has not noticed, or is 0.
func (s *Service) GetRestoreEpoch() uint64 { return s.counter.restoreEpoch }

func (c *counter) addHolder(now time.Duration, witness linkKey) {
	if prefix := getKeyPrefix(witness); !slices.Contains(c.holders, prefix) {
		c.holders = append(c.holders[max(0, len(c.holders)+1-maxSnapshotNeighborCount):], prefix)
		c.saveAt = now
	}
}

// saveCounter starts a write if one is due and none is in progress.
func (s *Service) saveCounter(now time.Duration) {
	if c := &s.counter; c.writingCount == 0 {
		if now >= c.saveAt {
			c.writingCount, c.saveAt = c.count, wire.Never
			s.config.SaveState(CounterStateName, c.encode())
		}
		s.wakeAt(c.saveAt)
	}
}

func (s *Service) handleCounterSaved(now time.Duration, err error) {
	c := &s.counter
	if err != nil {
		c.saveAt = now + saveRetryDelay
	} else {
		c.syncedCount = c.writingCount
		for _, e := range c.exchanges {
			if e.hasAnswered {
				e.request = request{}
			}
		}
	}
	c.writingCount = 0
	s.wakeAt(now)
}

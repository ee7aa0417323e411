package witness

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// CounterStateName names the saved counter. Without it, a witness that has a statement starts a recovery.
	// An empty state stands for a damaged one, which starts none.
	CounterStateName    = "counter"
	counterStateVersion = 5
	// flaggedCounterStateVersion has a flag for a run without statements instead of counterRun.recipients.
	// baselessCounterStateVersion also lacks the IDs of the base runs, and flaglessCounterStateVersion also that flag.
	flaggedCounterStateVersion  = 4
	baselessCounterStateVersion = 3
	flaglessCounterStateVersion = 2
	// maxRunCount limits savedCounter.runs. A statement of a run that was dropped starts a recovery.
	maxRunCount = 256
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
	// baseCount is the count before the latest run whose comparison has ended. runs are that run and all later ones.
	// A statement above baseCount that none of them made is from another disk, however far count has risen.
	baseCount uint64
	runs      []counterRun
	// baseRunID is the ID of the run that starts at baseCount, or 0 before the first comparison.
	// restoredBaseRunID was its value when restoreEpoch began.
	baseRunID, restoredBaseRunID uint32
	// isCountLost means that the state was damaged, and that no comparison has ended since.
	// predatesStatements means that logEpoch began under a release without a counter.
	isCountLost, predatesStatements bool
	// holders are the key prefixes of the latest witnesses that have stored a statement of this epoch.
	holders []uint64
}

// counterRun is one run of the program, and the highest count that it may have stated.
type counterRun struct {
	id       uint32
	maxCount uint64
	// recipients are the key prefixes of the witnesses to which the run has sent a statement, unless it ended before
	// it could save that. An element of 0 stands for the recipients that an earlier version did not record.
	recipients []uint64
}

// dropRun removes the uncompared run whose statement a witness is least likely to hold: the oldest without a recipient,
// or else the one whose recipients have all been sent the most later runs.
func (c *savedCounter) dropRun() {
	laterCounts, droppedIndex, droppedCount := map[uint64]int{}, 0, 0
	for index := len(c.runs) - 1; index > 0; index-- {
		minLaterCount := maxRunCount
		for _, recipient := range c.runs[index].recipients {
			minLaterCount = min(minLaterCount, laterCounts[recipient])
			laterCounts[recipient]++
		}
		if minLaterCount >= droppedCount {
			droppedIndex, droppedCount = index, minLaterCount
		}
	}
	c.runs = slices.Delete(c.runs, droppedIndex, droppedIndex+1)
}

// addRecipient reports whether the current run must be saved again. A compared run is never dropped, so it needs no recipients.
func (c *counter) addRecipient(witness linkKey) bool {
	run, prefix := c.getCurrentRun(), getKeyPrefix(witness)
	if c.isCompared || len(run.recipients) == maxSnapshotNeighborCount || slices.Contains(run.recipients, prefix) {
		return false
	}
	run.recipients = append(run.recipients, prefix)
	return true
}

// isFromOtherDisk reports whether an authentic statement is outside the history of this disk.
func (c *savedCounter) isFromOtherDisk(held statement) bool {
	return held.count > c.baseCount &&
		!slices.ContainsFunc(c.runs, func(run counterRun) bool { return run.id == held.runID && held.count <= run.maxCount })
}

func (c *savedCounter) getCurrentRun() *counterRun { return &c.runs[len(c.runs)-1] }

// discardComparedRuns starts the history anew if the current run's comparison has ended.
func (c *counter) discardComparedRuns() {
	if c.isCompared {
		c.baseCount, c.runs, c.isCountLost = c.startCount, c.runs[len(c.runs)-1:], false
		c.baseRunID = c.runs[0].id
	}
}

func (c *savedCounter) encode() []byte {
	encoded := binary.AppendUvarint([]byte{counterStateVersion, wire.EncodeFlags(c.isCountLost, c.predatesStatements)}, uint64(len(c.runs)))
	for _, run := range c.runs {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(encoded, run.id), run.maxCount)
		encoded = binary.AppendUvarint(encoded, uint64(len(run.recipients)))
		for _, recipient := range run.recipients {
			encoded = binary.BigEndian.AppendUint64(encoded, recipient)
		}
	}
	encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, c.baseRunID), c.restoredBaseRunID)
	for _, field := range append([]uint64{c.logEpoch, c.count, c.restoreEpoch, c.baseCount}, c.holders...) {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	return encoded
}

// decodeCounter returns zero unless encoded is valid.
func decodeCounter(encoded []byte) (c savedCounter) {
	reader := wire.NewReader(encoded)
	version := reader.Byte()
	reader.Flags(&c.isCountLost, &c.predatesStatements)
	for range reader.Count(maxRunCount) {
		c.runs = append(c.runs, counterRun{id: reader.Uint32(), maxCount: reader.Uint64(), recipients: readRecipients(reader, version)})
	}
	if version > baselessCounterStateVersion {
		c.baseRunID, c.restoredBaseRunID = reader.Uint32(), reader.Uint32()
	}
	c.logEpoch, c.count, c.restoreEpoch, c.baseCount = reader.Uint64(), reader.Uint64(), reader.Uint64(), reader.Uint64()
	for reader.Len() > 0 {
		c.holders = append(c.holders, reader.Uint64())
	}
	if version < flaglessCounterStateVersion || version > counterStateVersion || reader.Err() != nil {
		return savedCounter{}
	}
	return c
}

func readRecipients(reader *wire.Reader, version byte) (recipients []uint64) {
	if version > flaggedCounterStateVersion {
		for range reader.Count(maxSnapshotNeighborCount) {
			recipients = append(recipients, reader.Uint64())
		}
		return recipients
	}
	var isSilent bool
	if version != flaglessCounterStateVersion {
		reader.Flags(&isSilent)
	}
	if isSilent {
		return nil
	}
	return []uint64{0}
}

// GetRestoreEpoch identifies the latest loss that the store has not noticed, or is 0.
func (s *Service) GetRestoreEpoch() uint64 { return s.counter.restoreEpoch }

// GetBaseRunID identifies the last earlier run whose comparison has ended, or is 0. A restore that the witnesses detect has followed that comparison.
func (s *Service) GetBaseRunID() uint32 { return s.counter.baseRunID }

// GetRestoredBaseRunID returns the result of GetBaseRunID at the detection of the loss of GetRestoreEpoch.
func (s *Service) GetRestoredBaseRunID() uint32 { return s.counter.restoredBaseRunID }

// deriveRestoreEpoch returns another epoch with the low 32 bits of logEpoch, by which findRestoreEpoch recognizes it.
func deriveRestoreEpoch(logEpoch, random uint64) uint64 { return logEpoch ^ (random|1)<<32 }

// findRestoreEpoch returns the epoch of encodedSnapshot if it was derived from logEpoch, and otherwise 0.
func findRestoreEpoch(logEpoch uint64, encodedSnapshot []byte) uint64 {
	reader := wire.NewReader(encodedSnapshot)
	reader.Byte() // The epoch follows the version.
	if epoch := reader.Uint64(); epoch != logEpoch && uint32(epoch) == uint32(logEpoch) {
		return epoch
	}
	return 0
}

// loadCounter returns the counter for a store in logEpoch.
func loadCounter(logEpoch uint64, states map[string][]byte) savedCounter {
	encoded, isSaved := states[CounterStateName]
	c := decodeCounter(encoded)
	switch {
	case !isSaved:
		snapshot := decodeSnapshot(0, states[SnapshotStateName], logEpoch, Clocks{})
		return savedCounter{logEpoch: logEpoch, predatesStatements: snapshot != nil && snapshot.isComplete}
	case c.count == 0:
		return savedCounter{logEpoch: logEpoch, restoreEpoch: findRestoreEpoch(logEpoch, states[SnapshotStateName]), isCountLost: true}
	case c.logEpoch != logEpoch:
		return savedCounter{logEpoch: logEpoch, count: c.count, baseCount: c.count}
	}
	return c
}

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
			c.writingCount, c.getCurrentRun().maxCount, c.saveAt = c.count, c.count, wire.Never
			saved := *c // A late answer of this run is still compared with the whole history.
			saved.discardComparedRuns()
			s.config.SaveState(CounterStateName, saved.encode())
		}
		s.wakeAt(c.saveAt)
	}
}

func (s *Service) handleCounterSaved(now time.Duration, err error) {
	c := &s.counter
	if err != nil {
		c.saveAt = now + saveRetryDelay
	} else if c.writingCount > c.syncedCount { // Otherwise the statements in flight are still the latest.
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

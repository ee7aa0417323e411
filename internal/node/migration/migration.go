// Package migration converts the states of the releases that predate the journal into cursors and a fence.
//
// It copies what those states record, and infers nothing about earlier groups, filters or names beyond that.
//
//   - An order that a consumer was handed or has passed does not run again, nor does a lower one.
//   - An outstanding setpoint continues with the next attempt, and an unresolved order keeps its report.
//   - An outstanding command is reported unless its process acknowledges it, and an unread one is fenced.
//   - An unfinished recovery, or a state from before a restore, causes a fence.
//   - A passed head without proof of success is reported once as unverified.
package migration

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	consumerStatePrefix = "consumer."
	deletedStateName    = "consumers"
	snapshotStateName   = "snapshot"
	counterStateName    = "counter"
	countersStatePrefix = "counters-"
	// discountsStateName stays after the migration, so that doctor can name the orders whose rank has changed.
	discountsStateName = "discounts"
)

// Log is the part of store.Store that the conversion reads.
type Log interface {
	Entries(afterSequence uint64) iter.Seq[store.Entry]
	GetEntry(sequence uint64) (store.Entry, bool)
	LastSequence() uint64
	IsRenumbered(sequence uint64) bool
	GetEpoch() uint64
	IsNeverRun() bool
	ReadJournal() map[string][]byte
}

// Source is a data directory of any release.
type Source struct {
	Log Log
	// States is the result of store.Store.ReadStates.
	States map[string][]byte
	// Targets is record.Certificate.ListTargets.
	Targets []string
	// IsAbandoned reports whether an order is of a branch that a pin has left.
	IsAbandoned func(record.OrderID) bool
}

func isObsoleteState(name string) bool {
	return strings.HasPrefix(name, consumerStatePrefix) || strings.HasPrefix(name, countersStatePrefix) ||
		slices.Contains([]string{deletedStateName, snapshotStateName, counterStateName, "backdated-provisional"}, name)
}

func (s *Source) listObsoleteStates() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.States)), func(name string) bool { return !isObsoleteState(name) })
}

// HoldsCounters reports whether stations of an earlier release have used the peer as a witness.
func (s *Source) HoldsCounters() bool {
	return slices.ContainsFunc(s.listObsoleteStates(), func(name string) bool { return strings.HasPrefix(name, countersStatePrefix) })
}

// isDue reports whether the journal has yet to replace the states.
// Only the first release has epoch 0, and may have none of them.
func (s *Source) isDue() bool {
	return (s.Log.GetEpoch() == 0 || len(s.listObsoleteStates()) > 0) && len(s.Log.ReadJournal()) == 0
}

// ReadJournal returns the journal with which a daemon would start. It writes nothing.
func (s *Source) ReadJournal() map[string][]byte {
	if !s.isDue() {
		return s.Log.ReadJournal()
	}
	values := map[string][]byte{}
	for _, write := range s.convertStates() {
		values[write.Key] = write.Value
	}
	return values
}

// Migrate writes the converted states to the journal of target as one batch, and then removes them, also from s.States.
// It continues after a crash at any step. After an error, the journal of target has the batch in memory,
// and the daemon may start.
func (s *Source) Migrate(target *store.Store) error {
	var writes []wire.JournalWrite
	if s.isDue() {
		writes = s.convertStates()
	}
	names := s.listObsoleteStates()
	if len(writes)+len(names) == 0 {
		return nil
	}
	maps.DeleteFunc(s.States, func(name string, _ []byte) bool { return isObsoleteState(name) })
	// Without writes, this syncs the batch of a process that was killed.
	if err := target.WriteJournal(writes); err != nil {
		return err
	}
	for _, name := range names {
		if err := target.RemoveState(name); err != nil {
			return err
		}
	}
	return nil
}

func (s *Source) convertStates() (writes []wire.JournalWrite) {
	logEpoch := s.Log.GetEpoch()
	restoreEpoch, isRecovering := findRecovery(logEpoch, s.States)
	hasLostState := isRecovering && (restoreEpoch != 0 || !s.Log.IsNeverRun())
	var deleted struct {
		LastEpoch uint64 `json:"last_epoch"`
	}
	encoded, hasDeleted := s.States[deletedStateName]
	_ = json.Unmarshal(encoded, &deleted) // Any deleted name makes a new one start with a fence.
	unrecordedBefore, hasActuator := int64(0), false
	if restoreEpoch != 0 || logEpoch != 0 && !s.Log.IsNeverRun() {
		unrecordedBefore = s.findWindowStart()
	}
	for _, stateName := range s.listObsoleteStates() {
		name, isConsumer := strings.CutPrefix(stateName, consumerStatePrefix)
		if !isConsumer {
			continue
		}
		c := consumer{Source: s, unrecordedBefore: unrecordedBefore}
		if json.Unmarshal(s.States[stateName], &c.consumerState) != nil {
			hasDeleted = true
			continue
		}
		hasActuator = hasActuator || !c.Options.IncludeSuperseded
		// A state from before a restore may be older than what its consumer has done.
		isStale := c.LogEpoch != logEpoch || restoreEpoch != 0 && c.RestoreEpoch != restoreEpoch
		if verifiedThrough := c.findVerifiedPosition(); isStale || verifiedThrough < c.Position {
			c.Position, c.Reservation, hasLostState = verifiedThrough, nil, true
		}
		writes = append(writes, c.convert(name)...)
	}
	// The states lack the attempts at superseded orders, as if their consumers had been deleted.
	if hasDeleted || hasActuator {
		writes = append(writes, actuator.EncodeDeletedEpoch(deleted.LastEpoch))
	}
	state := fence.State{
		LogEpoch: logEpoch, Fence: decision.Fence{Time: decision.Undated, IsFirst: !hasLostState},
		IsRecovering: isRecovering || hasLostState, NeedsCopy: isRecovering || !s.HoldsCounters(),
	}
	return append(writes, wire.JournalWrite{Key: fence.JournalKey, Value: state.Encode()})
}

// findWindowStart returns a bound for the issue times of the orders that a recovery of an earlier release has not brought back.
func (s *Source) findWindowStart() int64 {
	latest := int64(0)
	for entry := range s.Log.Entries(0) {
		latest = max(latest, min(entry.IssuedAt, entry.DeliveredAt)) // A postdated order moves no window.
	}
	if latest <= orderset.Retention.Milliseconds() {
		return decision.Undated
	}
	return latest - orderset.Retention.Milliseconds()
}

// findRecovery returns the epoch of the latest restore that only the witnesses have detected, or 0, and whether the
// latest recovery of any kind is unfinished.
func findRecovery(logEpoch uint64, states map[string][]byte) (restoreEpoch uint64, isRecovering bool) {
	const completeFlag = 2
	reader := wire.NewReader(states[snapshotStateName])
	reader.Byte() // All versions start alike.
	snapshotEpoch, isComplete := reader.Uint64(), reader.Byte()&completeFlag != 0
	restoreEpoch = readRestoreEpoch(logEpoch, states[counterStateName])
	if restoreEpoch == 0 && snapshotEpoch != logEpoch && uint32(snapshotEpoch) == uint32(logEpoch) {
		restoreEpoch = snapshotEpoch // Such an epoch has the low half of the log's.
	}
	epoch := cmp.Or(restoreEpoch, logEpoch)
	if reader.Err() != nil || snapshotEpoch != epoch {
		return restoreEpoch, epoch != 0
	}
	return restoreEpoch, !isComplete
}

func readRestoreEpoch(logEpoch uint64, counter []byte) uint64 {
	const releasedVersion = 5
	reader := wire.NewReader(counter)
	version, _ := reader.Byte(), reader.Byte()
	for range reader.Count(len(counter)) { // the runs, each with its ID, its count and its recipients
		reader.Bytes(12)
		reader.Bytes(8 * reader.Count(len(counter)))
	}
	reader.Bytes(8)
	savedEpoch, _, restoreEpoch := reader.Uint64(), reader.Uint64(), reader.Uint64()
	if version != releasedVersion || reader.Err() != nil || savedEpoch != logEpoch {
		return 0
	}
	return restoreEpoch
}

// ListDiscountedOrders returns the orders that an earlier release ranked below their issue time.
func ListDiscountedOrders(states map[string][]byte) map[record.OrderID]bool {
	ids, encoded := map[record.OrderID]bool{}, states[discountsStateName]
	reader := wire.NewReader(encoded)
	for range reader.Count(len(encoded)) {
		var id record.OrderID
		if copy(id[:], reader.Bytes(len(id))); reader.Uvarint() > 0 && reader.Err() == nil {
			ids[id] = true
		}
	}
	return ids
}

// findVerifiedPosition returns the position up to which the state's sequence numbers refer to the present log.
func (c *consumer) findVerifiedPosition() uint64 {
	if len(c.Anchors) == 0 && !c.Log.IsRenumbered(c.Position) { // The first release wrote none.
		return min(c.Position, c.Log.LastSequence())
	}
	for _, anchor := range c.Anchors { // Their sequence numbers descend.
		entry, isFound := c.Log.GetEntry(anchor[0])
		if isFound && anchor[1] == uint64(binary.BigEndian.Uint32(entry.ID[:])^uint32(entry.DeliveredAt)) {
			return anchor[0]
		}
	}
	return 0
}

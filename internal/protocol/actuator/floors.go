package actuator

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A fence rebuilds a cursor from the heads, which lack a command of a former group and an order that a seal omits.
// If such an order is at a cursor above the setpoint in force, its rank becomes the subject's floor. Floors belong to the
// device, so they outlast a name, and they are registered with its token, so they outlast a disk.

const (
	// maxEncodedFloorCount floors fit in a token. The lower ones are merged into the floor of allSubjects.
	maxEncodedFloorCount = 20
	// floorIDSize bytes of an order's ID are kept. With zeros for the others, a floor is not above its order.
	floorIDSize = 4
)

// subjectHash identifies a subject in a token.
type subjectHash uint64

const (
	allSubjects subjectHash = iota
	// otherGroups marks a floor of allSubjects that applies only to a disk with other groups. Their hash follows it.
	otherGroups
)

func hashSubject(subject string) subjectHash {
	hash := sha256.Sum256([]byte(subject))
	return subjectHash(binary.BigEndian.Uint64(hash[:]))
}

func truncateRank(rank record.Rank) record.Rank {
	clear(rank.ID[floorIDSize:])
	return rank
}

func appendFloor(encoded []byte, hash subjectHash, floor record.Rank) []byte {
	encoded = appendIntegers(binary.BigEndian.AppendUint64(encoded, uint64(hash)), uint64(floor.Generation), uint64(floor.Version))
	return append(encoded, floor.ID[:floorIDSize]...)
}

func readFloor(r *wire.Reader) (hash subjectHash, floor record.Rank) {
	hash, floor.Generation, floor.Version = subjectHash(r.Uint64()), uint32(r.Count(record.MaxGeneration)), int64(r.Uvarint())
	copy(floor.ID[:], r.Bytes(floorIDSize))
	return hash, floor
}

func (s *Set) getFloor(subject string) record.Rank {
	if len(s.floors) == 0 {
		return record.Rank{}
	}
	return slices.MaxFunc([]record.Rank{s.floors[allSubjects], s.floors[hashSubject(subject)]}, record.Rank.Compare)
}

// raiseFloor reports whether floor is above the stored one.
func (s *Set) raiseFloor(hash subjectHash, floor record.Rank) bool {
	if floor = truncateRank(floor); !floor.IsAbove(s.floors[hash]) {
		return false
	}
	setElement(&s.floors, hash, floor)
	s.journal.changedKeys.add(journalKey{kind: keyFloor, hash: hash})
	return true
}

// updateFloor raises the floor of a subject, or deletes it once it is redundant or a pin has abandoned its order.
func (s *Set) updateFloor(a *actuator, e *evaluation) {
	if cursor := e.Decision.Cursor.Rank; e.isCursorAboveHeads() && !e.IsCursorVoid {
		// An unknown order may be a head that has yet to arrive.
		_, isKnown := s.config.Device.FindOrder(cursor.ID)
		if isKnown && a.Options.movesEquipment() && s.raiseFloor(hashSubject(e.subject), cursor) {
			s.config.OnFloorRaised(s.now)
		}
	} else if e.Floor != (record.Rank{}) {
		hash := hashSubject(e.subject)
		floor, exists := s.floors[hash]
		isAbandoned := e.IsCursorVoid && !floor.IsAbove(e.Subject.Cursor.Rank) && s.config.Device.IsCursorInvalid(e.Subject.Cursor.Rank)
		if exists && (isAbandoned || s.isFloorRedundant(e.subject, floor)) {
			delete(s.floors, hash)
			s.journal.changedKeys.add(journalKey{kind: keyFloor, hash: hash})
		}
	}
}

// isCursorAboveHeads reports whether the cursor is above the setpoint in force, at an order that a fence would not find.
// A higher command changes nothing: it supersedes no order, and may be issued after that fence.
func (e *evaluation) isCursorAboveHeads() bool {
	cursor := e.Decision.Cursor.Rank
	for _, order := range slices.Backward(e.Orders) {
		if order.Kind != decision.KindCommand || order.Rank == cursor {
			return order.Kind == decision.KindSetpoint && cursor.IsAbove(order.Rank)
		}
	}
	return false
}

// isFloorRedundant reports whether each actuator of subject has a sealed order that is not below floor, and that excludes
// every lower one. That is the order at its cursor, or a stored setpoint or tombstone that no change of groups removes.
func (s *Set) isFloorRedundant(subject string, floor record.Rank) bool {
	return !slices.ContainsFunc(s.actuators, func(a *actuator) bool {
		if !MatchesSubject(a.View.Subjects, subject) {
			return false
		}
		cursor := s.getCursor(a, subject).Rank
		return !slices.ContainsFunc(s.config.Device.ListOrders(subject, a.View.Targets, cursor), func(order Order) bool {
			return !order.IsSealAwaited && !floor.IsAbove(order.Rank) &&
				(order.Rank == cursor || order.Kind != decision.KindCommand && order.IsComplete && !s.isTargetedByGroup(&order))
		})
	})
}

// isTargetedByGroup reports whether order would not target the device without its groups.
func (s *Set) isTargetedByGroup(order *Order) bool {
	names := slices.DeleteFunc(slices.Clone(s.config.Targets), func(target string) bool { return !record.IsDeviceTarget(target) })
	return !order.Targets.Matches(names)
}

// HandleUnsealedHead takes an order that a seal omits, and that a lost disk may have run.
func (s *Set) HandleUnsealedHead(now time.Duration, subject string, rank record.Rank) {
	if !s.config.Device.GetEvidence(now).Fence.IsFirst && s.raiseFloor(hashSubject(subject), rank) {
		s.HandleOrderChanged(subject, rank.ID)
		s.config.OnFloorRaised(now)
		s.commitChanges()
	}
}

// updateGroupCommand prepares for a new disk with other groups, before which no start of this one records a floor.
func (s *Set) updateGroupCommand(a *actuator, e *evaluation) {
	var previous record.Rank
	if len(a.groupCommands) > 0 {
		previous = a.groupCommands[hashSubject(e.subject)]
		delete(a.groupCommands, hashSubject(e.subject))
	}
	cursor := &e.Decision.Cursor
	if !cursor.IsCommand || !a.Options.movesEquipment() {
		return
	}
	for _, order := range slices.Backward(e.Orders) {
		if order.Kind == decision.KindCommand {
			continue
		}
		command, _ := s.config.Device.FindOrder(cursor.Rank.ID)
		lower, _ := s.config.Device.FindOrder(order.Rank.ID)
		if order.Kind == decision.KindSetpoint && cursor.Rank.IsAbove(order.Rank) && command.Targets != lower.Targets {
			if s.isTargetedByGroup(&command) {
				setElement(&a.groupCommands, hashSubject(e.subject), cursor.Rank)
				if cursor.Result == decision.ResultFenced && previous != cursor.Rank { // A handout registers by itself.
					s.config.OnFloorRaised(s.now)
				}
			}
			return
		} else if !s.isTargetedByGroup(&lower) { // Otherwise a change of groups can put the next lower setpoint in force.
			return
		}
	}
}

func sortByDescendingRank(ranks map[subjectHash]record.Rank) []subjectHash {
	return slices.SortedFunc(maps.Keys(ranks), func(a, b subjectHash) int {
		return cmp.Or(ranks[b].Compare(ranks[a]), cmp.Compare(a, b))
	})
}

// EncodeFloors returns what the device's token must carry, which is usually nothing. It has no side effects.
// The commands of groups fill the remaining room. The others are merged into the floor of otherGroups.
func (s *Set) EncodeFloors() (encoded []byte) {
	hashes := sortByDescendingRank(s.floors)
	for index, hash := range hashes {
		if index == maxEncodedFloorCount-1 && len(hashes) > maxEncodedFloorCount {
			encoded = appendFloor(encoded, allSubjects, s.floors[hash])
			break
		}
		encoded = appendFloor(encoded, hash, s.floors[hash])
	}
	commands := map[subjectHash]record.Rank{}
	for _, a := range s.actuators {
		for hash, rank := range a.groupCommands {
			if truncateRank(rank).IsAbove(s.floors[hash]) && rank.IsAbove(commands[hash]) {
				commands[hash] = rank
			}
		}
	}
	for index, hash := range sortByDescendingRank(commands) {
		if len(hashes)+index >= maxEncodedFloorCount {
			return binary.BigEndian.AppendUint64(appendFloor(encoded, otherGroups, commands[hash]), s.hashTargets())
		}
		encoded = appendFloor(encoded, hash, commands[hash])
	}
	return encoded
}

// ListFloorWrites returns the floors for a write that must not succeed without them. It has no side effects.
func (s *Set) ListFloorWrites() (writes []wire.JournalWrite) {
	for _, hash := range sortByDescendingRank(s.floors) {
		key := journalKey{kind: keyFloor, hash: hash}
		writes = append(writes, wire.JournalWrite{Key: key.String(), Value: s.encodeValue(key)})
	}
	return writes
}

func (s *Set) hashTargets() uint64 {
	return uint64(hashSubject(strings.Join(slices.Sorted(slices.Values(s.config.Targets)), "\n")))
}

// MergeFloors takes the result of EncodeFloors on another disk of this device.
func (s *Set) MergeFloors(now time.Duration, encoded []byte) {
	for reader := wire.NewReader(encoded); reader.Len() > 0; {
		hash, floor := readFloor(reader)
		if hash == otherGroups {
			if hash = allSubjects; reader.Uint64() == s.hashTargets() {
				continue
			}
		}
		if reader.Err() != nil {
			break
		} else if s.raiseFloor(hash, floor) {
			s.isRescanPending = true
			s.config.OnFloorRaised(now)
		}
	}
	s.commitChanges()
}

package actuator

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The note of a token lists the device's floors, and then its group floors. Those for which it has no room are merged into
// the floor of allSubjects or of otherGroups. A trailer has the target of each group floor and the subjects of each merged one.
// Earlier releases stop at the trailer, and so take each floor for one of the device, and each merged one for all subjects.

const (
	// maxEncodedFloorCount floors fit in a token that has no merged one.
	maxEncodedFloorCount = 20
	// maxNoteSize is registration.MaxNoteSize.
	maxNoteSize = 512
)

const (
	// otherGroups marks a merged floor that applies only to a disk with other groups. Their hash follows it.
	otherGroups subjectHash = iota + 1
	// noteTrailer precedes the trailer, with an invalid generation.
	noteTrailer
)

// noteFloor is one floor of a note. Its target is valid if isOfGroup.
type noteFloor struct {
	hash      subjectHash
	rank      record.Rank
	target    targetHash
	isOfGroup bool
	// isOfPresentGroup means that the heads have its command, unless the groups change.
	isOfPresentGroup bool
}

// mergedFloor stands for several floors. Its rank is zero if there is none.
type mergedFloor struct {
	rank     record.Rank
	subjects subjectFilter
}

func (m *mergedFloor) raiseRank(rank record.Rank) {
	if rank.IsAbove(m.rank) {
		m.rank = rank
	}
}

// listNoteFloors returns the floors and then the group floors, each by descending rank.
func (s *Set) listNoteFloors() []noteFloor {
	var floors, groupFloors []noteFloor
	for hash, rank := range s.floors {
		if hash != allSubjects {
			floors = append(floors, noteFloor{hash: hash, rank: rank})
		}
	}
	presentTargets := map[targetHash]bool{}
	for _, target := range s.config.Targets {
		presentTargets[hashTarget(target)] = true
	}
	for hash, ranks := range s.groupFloors {
		for target, rank := range ranks {
			if rank.IsAbove(s.floors[hash]) {
				groupFloors = append(groupFloors, noteFloor{hash, rank, target, true, presentTargets[target]})
			}
		}
	}
	compareFloors := func(a, b noteFloor) int {
		return cmp.Or(b.rank.Compare(a.rank), cmp.Compare(a.hash, b.hash), cmp.Compare(a.target, b.target))
	}
	slices.SortFunc(floors, compareFloors)
	slices.SortFunc(groupFloors, compareFloors)
	return append(floors, groupFloors...)
}

// EncodeFloors returns what the device's token must carry, which is usually nothing. It has no side effects.
func (s *Set) EncodeFloors() []byte {
	floors := s.listNoteFloors()
	var general, conditional mergedFloor
	if rank, exists := s.floors[allSubjects]; exists {
		general.rank = rank
		general.subjects.addFilter(s.mergedSubjects)
	}
	for ; ; floors = floors[:len(floors)-1] {
		if len(floors) <= maxEncodedFloorCount {
			if encoded := s.encodeNote(floors, &general, &conditional); len(encoded) <= maxNoteSize {
				return encoded
			}
		}
		last, merged := &floors[len(floors)-1], &general
		if last.isOfPresentGroup {
			merged = &conditional
		}
		merged.raiseRank(last.rank)
		merged.subjects.addSubject(last.hash)
	}
}

func (s *Set) encodeNote(floors []noteFloor, general, conditional *mergedFloor) (encoded []byte) {
	var targets, filters []byte
	for _, floor := range floors {
		if encoded = appendFloor(encoded, floor.hash, floor.rank); floor.isOfGroup {
			targets = binary.BigEndian.AppendUint32(targets, uint32(floor.target))
		}
	}
	if general.rank != (record.Rank{}) {
		encoded, filters = appendFloor(encoded, allSubjects, general.rank), append(filters, general.subjects[:]...)
	}
	if conditional.rank != (record.Rank{}) {
		encoded = binary.BigEndian.AppendUint64(appendFloor(encoded, otherGroups, conditional.rank), s.hashTargets())
		filters = append(filters, conditional.subjects[:]...)
	}
	if len(targets) == 0 && len(filters) == 0 {
		return encoded
	}
	encoded = appendIntegers(binary.BigEndian.AppendUint64(encoded, uint64(noteTrailer)), math.MaxUint32, uint64(len(targets)/4))
	return slices.Concat(encoded, targets, filters)
}

func (s *Set) hashTargets() uint64 {
	return uint64(hashSubject(strings.Join(slices.Sorted(slices.Values(s.config.Targets)), "\n")))
}

// decodedNote is the content of a note. A merged floor without a filter has a full one.
type decodedNote struct {
	floors               []noteFloor
	general, conditional mergedFloor
	// groupsHash is the hashTargets of the disk that has written conditional.
	groupsHash uint64
}

// decodeNote returns the floors before the first error.
func decodeNote(encoded []byte) (note decodedNote) {
	note.general.subjects.addFilter(nil)
	note.conditional.subjects.addFilter(nil)
	for reader := wire.NewReader(encoded); reader.Len() > 0; {
		hash := subjectHash(reader.Uint64())
		if hash == noteTrailer {
			note.readTrailer(reader)
			break
		}
		rank := readFloorRank(reader)
		if hash == otherGroups {
			note.groupsHash = reader.Uint64()
		}
		switch {
		case reader.Err() != nil:
		case hash == allSubjects:
			note.general.raiseRank(rank)
		case hash == otherGroups:
			note.conditional.raiseRank(rank)
		default:
			note.floors = append(note.floors, noteFloor{hash: hash, rank: rank})
		}
	}
	return note
}

// readTrailer changes nothing if the trailer is incomplete.
func (n *decodedNote) readTrailer(r *wire.Reader) {
	r.Uvarint()
	targets := wire.NewReader(r.Bytes(4 * r.Count(len(n.floors))))
	merged := []mergedFloor{n.general, n.conditional}
	for index := range merged {
		if merged[index].rank != (record.Rank{}) {
			merged[index].subjects = *readSubjectFilter(r)
		}
	}
	if r.Err() != nil {
		return
	}
	n.general, n.conditional = merged[0], merged[1]
	for index := len(n.floors) - targets.Len()/4; index < len(n.floors); index++ {
		n.floors[index].target, n.floors[index].isOfGroup = targetHash(targets.Uint32()), true
	}
}

// raiseMergedFloor reports whether merged adds to the floor of allSubjects.
func (s *Set) raiseMergedFloor(merged mergedFloor) bool {
	if merged.rank == (record.Rank{}) {
		return false
	}
	if _, exists := s.floors[allSubjects]; exists {
		merged.subjects.addFilter(s.mergedSubjects)
	}
	isExtended := s.mergedSubjects == nil || *s.mergedSubjects != merged.subjects
	if s.mergedSubjects = &merged.subjects; isExtended {
		s.journal.changedKeys.add(journalKey{kind: keyFloor, hash: allSubjects})
	}
	return s.raiseFloor(allSubjects, merged.rank) || isExtended
}

// MergeFloors takes the result of EncodeFloors on another disk of this device.
func (s *Set) MergeFloors(now time.Duration, encoded []byte) {
	note := decodeNote(encoded)
	isRaised := s.raiseMergedFloor(note.general)
	if note.groupsHash != s.hashTargets() {
		isRaised = s.raiseMergedFloor(note.conditional) || isRaised
	}
	for _, floor := range note.floors {
		if floor.isOfGroup {
			isRaised = s.raiseGroupFloor(floor.hash, floor.target, floor.rank) || isRaised
		} else {
			isRaised = s.raiseFloor(floor.hash, floor.rank) || isRaised
		}
	}
	if isRaised {
		s.isRescanPending = true
		s.config.OnFloorRaised(now)
	}
	s.commitChanges()
}

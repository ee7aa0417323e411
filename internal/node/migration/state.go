package migration

import (
	"bytes"
	"encoding/json"
	"errors"
	"sort"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// consumerState is the part of a state "consumer.NAME" that the migration reads. Its numbers are sequence numbers of the log.
// Every entry up to Position was acknowledged, skipped or outside the filters, unless it is Outstanding or Deferred.
type consumerState struct {
	Options      client.ConsumerOptions `json:"options"`
	Epoch        uint64                 `json:"epoch"`
	Position     uint64                 `json:"position"`
	LogEpoch     uint64                 `json:"log_epoch"`
	RestoreEpoch uint64                 `json:"restore_epoch"`
	// Anchors has pairs of a sequence number and a fingerprint of its entry.
	Anchors [][2]uint64 `json:"anchors"`
	// View is nil in a state of the first two releases, which lacks Unresolved.
	View *struct {
		Targets []string `json:"targets"`
		// IsInferred means that Targets may lack one that the consumer has had.
		IsInferred bool `json:"inferred"`
	} `json:"view"`

	Outstanding      uint64            `json:"outstanding"`
	Attempt          uint32            `json:"attempt"`
	Deferred         sequenceSet       `json:"deferred"`
	DeferredAttempts map[uint64]uint32 `json:"deferred_attempts"`
	Running          sequenceSet       `json:"running"`
	// Reservation covers the handout of the first entry from FirstSequence on that matches, unless that is a command.
	Reservation *struct {
		FirstSequence uint64 `json:"first_sequence"`
		Attempt       uint32 `json:"attempt"`
	} `json:"reservation"`

	Applied      sequenceSet `json:"applied"`
	Acknowledged sequenceSet `json:"acknowledged"`
	Failed       sequenceSet `json:"failed"`
	Unresolved   sequenceSet `json:"unresolved"`
	Failures     []report    `json:"failures"`
	Skips        []report    `json:"skipped_commands"`
	// These orders were reported although they have a result.
	PossiblyRepeated sequenceSet `json:"possibly_repeated"`
	PossiblyExpired  sequenceSet `json:"possibly_expired"`
	Reversals        map[string]struct {
		Reported uint64 `json:"reported"`
	} `json:"reversals"`

	AppliedCount        uint64 `json:"applied_count"`
	FailedCount         uint64 `json:"failed_count"`
	SkippedCount        uint64 `json:"skipped_count"`
	FailedCommandCount  uint64 `json:"failed_command_count"`
	SkippedCommandCount uint64 `json:"skipped_command_count"`
}

type report struct {
	Sequence    uint64 `json:"sequence"`
	Reason      string `json:"reason"`
	IsDismissed bool   `json:"dismissed"`
}

func findReport(reports []report, sequence uint64) (report, bool) {
	for _, r := range reports {
		if r.Sequence == sequence {
			return r, true
		}
	}
	return report{}, false
}

// sequenceSet has ascending inclusive ranges.
type sequenceSet [][2]uint64

func (s sequenceSet) contains(sequence uint64) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index][1] >= sequence })
	return index < len(s) && s[index][0] <= sequence
}

// UnmarshalJSON accepts an array of ranges, or the differences between successive bounds as varints in base64.
func (s *sequenceSet) UnmarshalJSON(text []byte) error {
	if bytes.HasPrefix(text, []byte("[")) {
		return json.Unmarshal(text, (*[][2]uint64)(s))
	}
	var encoded []byte
	err := json.Unmarshal(text, &encoded)
	reader := wire.NewReader(encoded)
	for previous := uint64(0); reader.Len() > 0 && reader.Err() == nil; previous = (*s)[len(*s)-1][1] {
		first := previous + reader.Uvarint()
		*s = append(*s, [2]uint64{first, first + reader.Uvarint()})
	}
	return errors.Join(err, reader.Err())
}

package survey

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxNamedHeadCount heads are stated by the prefixes of their IDs, and the others by one checksum.
	maxNamedHeadCount = 4
	// maxHeadCount limits the heads that a receipt states.
	maxHeadCount = 1 << 16
	// lifetimePerHead bounds the share of the processor that polls can take for listing the heads again.
	lifetimePerHead = time.Millisecond
	// MaxValueSize is the length of the longest reported value. A longer one is omitted, since a part could mean something else.
	MaxValueSize = 24
)

// StateID is the only order ID of a state survey, which asks each station for its own heads. No order has it, so a release
// without state surveys forwards them like any other, and answers StateMissing.
var StateID record.OrderID

// IsStateSurvey reports whether ids is the list of a state survey.
func IsStateSurvey(ids []record.OrderID) bool { return len(ids) == 1 && ids[0] == StateID }

func (p prefixList) isStateSurvey() bool { return len(p) == 1 && p[0] == StateID.Prefix() }

// Head is a device's highest setpoint or tombstone of a subject, or a command above that.
type Head struct {
	Rank   record.Rank
	State  State
	Reason string
	// Value is what the actuator reports for the subject, or "".
	Value string
}

// Heads is what a receipt of a state survey states. Its sequence of heads is Named, and then the others by ascending ID.
type Heads struct {
	// Named has the ID prefixes of the highest heads, by descending rank.
	Named []uint64
	// OtherCount further heads exist, whose prefixes have the sum OtherChecksum.
	OtherCount    int
	OtherChecksum uint64
	// Results covers a start of the sequence, which is all of it unless the receipt had no room.
	Results Results
	// Values is in ascending order of Index, as far as the receipt had room.
	Values []Value
}

// Value is the reported value of the head at Index of the sequence.
type Value struct {
	Index int
	Text  string
}

// setHeads states as much of heads as the receipt has room for, the results before the values.
// The result of StateID is StatePending while some head is unsettled. It sorts heads.
func (r *Receipt) setHeads(heads []Head) {
	slices.SortFunc(heads, func(a, b Head) int { return b.Rank.Compare(a.Rank) })
	stated := new(Heads)
	r.Heads, r.Features, r.Results = stated, r.Features|featureHeads, Results{{Count: 1, State: StateStored}}
	for index, head := range heads {
		if !head.State.isSettled() {
			r.Results[0].State, r.unsettledID = StatePending, head.Rank.ID
		}
		if index < maxNamedHeadCount {
			stated.Named = append(stated.Named, head.Rank.ID.Prefix())
		} else {
			stated.OtherCount, stated.OtherChecksum = min(stated.OtherCount+1, maxHeadCount), stated.OtherChecksum+head.Rank.ID.Prefix()
		}
	}
	slices.SortFunc(heads[len(stated.Named):], func(a, b Head) int { return cmp.Compare(a.Rank.ID.Prefix(), b.Rank.ID.Prefix()) })
	heads = heads[:len(stated.Named)+stated.OtherCount]
	for _, head := range heads {
		stated.Results.addOrder(head.State, head.Reason)
	}
	for stated.Results = stated.Results[:min(len(stated.Results), baseReceiptSize)]; !r.fitsLimit(); {
		stated.Results = stated.Results[:len(stated.Results)*3/4]
	}
	r.addValues(heads)
}

// addValues fills the remaining room with the values of drifted heads, and then with the others.
func (r *Receipt) addValues(heads []Head) {
	var drifted, others []Value
	for index, head := range heads {
		if isStated := head.Value != "" && len(head.Value) <= MaxValueSize; isStated && head.Reason == FaultDrifted {
			drifted = append(drifted, Value{index, head.Value})
		} else if isStated {
			others = append(others, Value{index, head.Value})
		}
	}
	for _, value := range append(drifted, others...) {
		if r.Heads.Values = append(r.Heads.Values, value); !r.fitsLimit() {
			r.Heads.Values = r.Heads.Values[:len(r.Heads.Values)-1]
			break
		}
	}
	slices.SortFunc(r.Heads.Values, func(a, b Value) int { return a.Index - b.Index })
}

func (h *Heads) append(encoded []byte) []byte {
	encoded = prefixList(h.Named).append(append(encoded, byte(len(h.Named))))
	if encoded = binary.AppendUvarint(encoded, uint64(h.OtherCount)); h.OtherCount > 0 {
		encoded = binary.BigEndian.AppendUint64(encoded, h.OtherChecksum)
	}
	resultCount := 0
	for _, result := range h.Results {
		resultCount += result.Count
	}
	encoded = binary.AppendUvarint(h.Results.append(binary.AppendUvarint(encoded, uint64(resultCount))), uint64(len(h.Values)))
	for _, value := range h.Values {
		encoded = wire.AppendLengthPrefixed(binary.AppendUvarint(encoded, uint64(value.Index)), []byte(value.Text))
	}
	return encoded
}

func readHeads(reader *wire.Reader) *Heads {
	h := new(Heads)
	for range reader.Count(maxNamedHeadCount) {
		h.Named = append(h.Named, reader.Uint64())
	}
	if h.OtherCount = reader.Count(maxHeadCount); h.OtherCount > 0 {
		h.OtherChecksum = reader.Uint64()
	}
	headCount := len(h.Named) + h.OtherCount
	h.Results = readResults(reader, reader.Count(headCount))
	for range reader.Count(min(headCount, baseReceiptSize)) {
		h.Values = append(h.Values, Value{reader.Count(headCount - 1), string(reader.Bytes(reader.Count(MaxValueSize)))})
	}
	return h
}

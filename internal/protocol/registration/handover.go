package registration

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// handoverKeyPrefix precedes the decimal serial number of a witness in the journal key of its latest handover.
	handoverKeyPrefix = "handover/"
	// MaxHandoverCount limits Handovers.Serials.
	MaxHandoverCount = 16
)

// Handovers names witnesses that have sent their whole tables when they moved to the list of one order.
// A request asks about them, and its answer repeats those whose handover the table has.
type Handovers struct {
	OrderID record.OrderID
	Serials []uint32
}

// appendOptional appends a byte of flags, and then each argument that is not nil.
func appendOptional(encoded []byte, token *Token, handovers *Handovers) []byte {
	if encoded = append(encoded, wire.EncodeFlags(token != nil, handovers != nil)); token != nil {
		encoded = token.appendTo(encoded)
	}
	if handovers != nil {
		encoded = binary.AppendUvarint(append(encoded, handovers.OrderID[:]...), uint64(len(handovers.Serials)))
		for _, serial := range handovers.Serials {
			encoded = binary.BigEndian.AppendUint32(encoded, serial)
		}
	}
	return encoded
}

func readOptional(reader *wire.Reader) (token *Token, handovers *Handovers) {
	hasToken, hasHandovers := false, false
	if reader.Flags(&hasToken, &hasHandovers); hasToken {
		token = new(readToken(reader))
	}
	if hasHandovers {
		handovers = &Handovers{}
		copy(handovers.OrderID[:], reader.Bytes(len(handovers.OrderID)))
		for range reader.Count(MaxHandoverCount) {
			handovers.Serials = append(handovers.Serials, reader.Uint32())
		}
	}
	return token, handovers
}

func loadHandovers(journal map[string][]byte) map[uint32]record.OrderID {
	handovers := map[uint32]record.OrderID{}
	for key, value := range journal {
		if serialText, isHandover := strings.CutPrefix(key, handoverKeyPrefix); isHandover && len(value) == len(record.OrderID{}) {
			if serial, err := strconv.ParseUint(serialText, 10, 32); err == nil {
				handovers[uint32(serial)] = record.OrderID(value)
			}
		}
	}
	return handovers
}

// RecordHandover must follow MergePage of the last page from the witness with serial. The record is written with the next
// batch, so it is never on disk without those tokens. Its loss only causes fences.
func (t *Table) RecordHandover(serial uint32, orderID record.OrderID) {
	if previous, isKnown := t.handovers[serial]; previous != orderID && (isKnown || len(t.handovers) < maxTokenCount) {
		t.handovers[serial] = orderID
		write := wire.JournalWrite{Key: handoverKeyPrefix + strconv.FormatUint(uint64(serial), 10), Value: orderID[:]}
		isReplaced := func(other wire.JournalWrite) bool { return other.Key == write.Key }
		t.unsavedHandovers = append(slices.DeleteFunc(t.unsavedHandovers, isReplaced), write)
	}
}

// findHandovers returns nil if asked is nil.
func (t *Table) findHandovers(asked *Handovers) *Handovers {
	if asked == nil {
		return nil
	}
	isMissing := func(serial uint32) bool { return t.handovers[serial] != asked.OrderID }
	return &Handovers{asked.OrderID, slices.DeleteFunc(slices.Clone(asked.Serials), isMissing)}
}

package registration

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// handoverKeyPrefix precedes the serial number of a witness and the ID of an order in the journal key of a handover.
	handoverKeyPrefix = "handover/"
	// MaxHandoverCount limits each list of Handovers.
	MaxHandoverCount = 16
	// maxSyncWaiterCount limits the callbacks of CallAfterSync.
	maxSyncWaiterCount = 4096
)

// Handovers describes what the witnesses of one order have received. A request names witnesses in Serials, and its answer
// repeats those that have handed over their heads.
type Handovers struct {
	OrderID record.OrderID
	Serials []uint32
	// TokenSerials have also handed over their tokens, and confirm no later one of the asking device without this list.
	TokenSerials []uint32
	// WasInForce means that the order has been a head at the answering witness, which has not handed over to a majority of
	// the request's Serials for a higher one.
	WasInForce bool
}

func (h *Handovers) appendTo(encoded []byte) []byte {
	encoded = append(append(encoded, h.OrderID[:]...), wire.EncodeFlags(h.WasInForce))
	for _, serials := range [][]uint32{h.Serials, h.TokenSerials} {
		encoded = binary.AppendUvarint(encoded, uint64(len(serials)))
		for _, serial := range serials {
			encoded = binary.BigEndian.AppendUint32(encoded, serial)
		}
	}
	return encoded
}

func readHandovers(reader *wire.Reader) *Handovers {
	h := &Handovers{}
	copy(h.OrderID[:], reader.Bytes(len(h.OrderID)))
	reader.Flags(&h.WasInForce)
	for _, serials := range []*[]uint32{&h.Serials, &h.TokenSerials} {
		for range reader.Count(MaxHandoverCount) {
			*serials = append(*serials, reader.Uint32())
		}
	}
	return h
}

func formatHandoverKey(serial uint32, orderID record.OrderID) string {
	return fmt.Sprint(handoverKeyPrefix, serial, "/", orderID)
}

func loadHandovers(journal map[string][]byte) map[string]bool {
	handovers := map[string]bool{}
	for key, value := range journal {
		if strings.HasPrefix(key, handoverKeyPrefix) {
			handovers[key] = slices.Equal(value, []byte{wire.EncodeFlags(true)})
		}
	}
	return handovers
}

// RecordHandover must follow MergePage of the last page from the witness with serial. The record is written with the next
// batch, so it is never on disk without those tokens. Its loss only causes fences.
func (t *Table) RecordHandover(serial uint32, orderID record.OrderID, hasTokens bool) {
	key := formatHandoverKey(serial, orderID)
	if hadTokens, isKnown := t.handovers[key]; isKnown && hasTokens && !hadTokens || !isKnown && len(t.handovers) < maxTokenCount {
		t.handovers[key] = hasTokens
		t.unsavedHandovers = append(t.unsavedHandovers, wire.JournalWrite{Key: key, Value: []byte{wire.EncodeFlags(hasTokens)}})
	}
}

// findHandovers returns nil if asked is nil.
func (t *Table) findHandovers(asked *Handovers) *Handovers {
	if asked == nil {
		return nil
	}
	found := &Handovers{OrderID: asked.OrderID}
	for _, serial := range asked.Serials {
		hasTokens, isKnown := t.handovers[formatHandoverKey(serial, asked.OrderID)]
		if isKnown {
			found.Serials = append(found.Serials, serial)
		}
		if hasTokens {
			found.TokenSerials = append(found.TokenSerials, serial)
		}
	}
	return found
}

// CallAfterSync calls onSynced once all present tokens and handovers are on disk. It drops the call if that write fails.
func (t *Table) CallAfterSync(onSynced func()) {
	if t.IsSynced() && len(t.unsavedHandovers) == 0 {
		onSynced()
	} else if len(t.syncWaiters) < maxSyncWaiterCount {
		t.syncWaiters = append(t.syncWaiters, onSynced)
	}
}

// GetToken returns the checked token of a serial number. Its value is 0 if there is none.
func (t *Table) GetToken(serial uint32) Token {
	e := t.findEntry(serial)
	t.checkToken(e)
	return e.token
}

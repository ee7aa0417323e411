package surveys

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// modificationTimeStep is the coarsest resolution of a file's modification time, that of FAT.
const modificationTimeStep = 2 * time.Second

// computeCourierNonce binds the signatures of carried to its times.
func computeCourierNonce(carried *client.CourierReceipt) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "quorumcast courier %d %d", carried.PackedAt.UnixMilli(), carried.SignedAt.UnixMilli()))
	return binary.BigEndian.Uint64(digest[:])
}

// listPartIDs returns the orders of each part of carried, and then those of a state survey.
func listPartIDs(carried *client.CourierReceipt) (lists [][]record.OrderID, err error) {
	for _, part := range carried.Parts {
		ids, err := slicesx.MapOrFail(part.OrderIDs, record.ParseOrderID)
		if err != nil {
			return nil, err
		}
		lists = append(lists, ids)
	}
	return append(lists, []record.OrderID{survey.StateID}), nil
}

// SignForCourier sets the time and the signatures of carried. All its parts describe one instant.
func (s *Scheduler) SignForCourier(carried *client.CourierReceipt) error {
	lists, err := listPartIDs(carried)
	s.Call(func(now time.Duration, core *peer.Peer) {
		carried.SignedAt = client.NewTimestamp(s.Now().UnixMilli())
		for index := 0; index < len(lists) && err == nil; index++ {
			if carried.State, err = core.SignForCourier(now, computeCourierNonce(carried), lists[index]); index < len(carried.Parts) {
				carried.Parts[index].Signed = carried.State
			}
		}
	})
	return err
}

// verifyCarried returns a receipt for each of lists, which is the result of listPartIDs.
func verifyCarried(carried *client.CourierReceipt, lists [][]record.OrderID, network record.NetworkID, key record.DeviceKey) (receipts []*survey.Receipt, err error) {
	for index, part := range append(slices.Clip(carried.Parts), client.ReceiptPart{Signed: carried.State}) {
		challenge := survey.Challenge{Network: network, Nonce: computeCourierNonce(carried)}
		if challenge.Orders, err = survey.NewSelection(lists[index]); err != nil {
			return nil, err
		}
		receipt, err := challenge.Verify(part.Signed, key, ed25519.Verify)
		if err != nil {
			return nil, errors.New("the receipt is damaged, or is of another network or device key")
		}
		receipts = append(receipts, receipt)
	}
	return receipts, nil
}

// SaveCarried verifies and saves a receipt, and returns the time as of which it counts. That is the station's, unless it
// precedes the bundle or is in the future; then it is the bundle's, so that a wrong clock makes the receipt look older.
func (s *Scheduler) SaveCarried(carried *client.CourierReceipt) (asOf client.Timestamp, err error) {
	state := State{Serial: carried.Serial, Signed: carried.State, Nonce: computeCourierNonce(carried), SurveyedAt: carried.PackedAt.UnixMilli(), IsCarried: true}
	lists, err := listPartIDs(carried)
	if err = cmp.Or(err, state.Key.UnmarshalText([]byte(carried.DeviceKey))); err != nil {
		return asOf, client.NewError(client.CodeRefused, "the receipt is damaged: %v", err)
	}
	var chain *record.Chain
	var isRevoked bool
	s.Call(func(_ time.Duration, core *peer.Peer) { chain, isRevoked = core.Chain(), core.IsRevoked(state.Key) })
	receipts, err := verifyCarried(carried, lists, chain.NetworkID(), state.Key)
	switch asOf = carried.SignedAt; {
	case err != nil:
		return asOf, client.NewError(client.CodeRefused, "%v", err)
	case isRevoked:
		return asOf, client.NewError(client.CodeRefused, "the key of the station is revoked")
	case carried.PackedAt.After(s.Now()):
		return asOf, client.NewError(client.CodeRefused, "the bundle's time %s is in the future; check the clocks of this peer and of the one that packed it", carried.PackedAt)
	case asOf.Before(carried.PackedAt.Time) || asOf.After(s.Now()):
		asOf, state.isMisdated = carried.PackedAt, true
	}
	state.collectedAt = s.Now().UnixMilli()
	state.ReceivedAt, state.IsOtherBranch = asOf.UnixMilli(), receipts[len(carried.Parts)].ContradictsChain(chain)
	s.courierMutex.Lock()
	defer s.courierMutex.Unlock()
	if err := s.Store.checkNewest(&state); err != nil {
		return asOf, err
	}
	asOf = client.NewTimestamp(state.ReceivedAt)
	for index := range carried.Parts { // The state is last, so that a repetition completes an interrupted call.
		writer := s.Store.NewWriter(lists[index])
		if err := cmp.Or(writer.Append(asOf.Time, []Entry{{state.Serial, state.Key, convertSavedResults(receipts[index])}}), writer.Close()); err != nil {
			return asOf, err
		}
	}
	return asOf, s.Store.SaveStates([]State{state})
}

// checkNewest refuses a carried state unless it follows all that is saved of its station. It moves ReceivedAt behind that.
func (s *Store) checkNewest(state *State) error {
	id := newStationID(state.Serial, state.Key)
	s.table.mutex.Lock()
	err := s.loadStates()
	previous := decodeState(s.table.states[id].encoded)
	if s.table.mutex.Unlock(); err != nil {
		return err
	}
	newStaleError := func(savedAt int64) error {
		return client.NewError(client.CodeRefused, "the receipt is stale: the one of %s may be newer, and stays", client.NewTimestamp(savedAt))
	}
	switch {
	case bytes.Equal(previous.Signed, state.Signed) && previous.Nonce == state.Nonce:
		return client.NewError(client.CodeRefused, "the receipt has been collected before")
	case survey.IsSignedAfter(previous.Signed, state.Signed):
		return newStaleError(previous.ReceivedAt)
	case max(previous.ReceivedAt, previous.collectedAt) < state.SurveyedAt || survey.IsSignedAfter(state.Signed, previous.Signed):
	// Only two carried receipts that are not misdated have times of one clock.
	case !previous.IsCarried || previous.isMisdated || state.isMisdated || previous.ReceivedAt >= state.ReceivedAt:
		return newStaleError(previous.ReceivedAt)
	}
	state.ReceivedAt = max(state.ReceivedAt, previous.ReceivedAt+1)
	// A state speaks of every order, also of those that its bundle lacks.
	since := max(state.SurveyedAt, previous.ReceivedAt)
	chunks, err := s.listChunks(nil, func(f *file) bool { return f.writtenAt.Add(modificationTimeStep).UnixMilli() > since })
	for _, saved := range chunks {
		if savedAt := saved.ReceivedAt.UnixMilli(); savedAt > since && savedAt != state.ReceivedAt && saved.containsStation(id) {
			return newStaleError(savedAt)
		}
	}
	return err
}

func (c *chunk) containsStation(id stationID) bool {
	for _, signed := range c.Groups {
		for other := range slices.Chunk(signed.Stations, stationIDSize) {
			if stationID(other) == id {
				return true
			}
		}
	}
	return false
}

// ListOwnResults returns what this device would sign about each of ids, with whole reasons.
func (s *Scheduler) ListOwnResults(ids []record.Hash) []client.OrderResult {
	results := make([]client.OrderResult, len(ids))
	s.Call(func(now time.Duration, core *peer.Peer) {
		for index, id := range ids {
			state, reason := survey.StateMissing, ""
			if core.OrderSet().IsDurable(record.OrderID(id)) {
				state, reason = core.Actuators().GetReceipt(now, record.OrderID(id))
			}
			results[index] = client.OrderResult{Count: 1, State: receiptStates[state], Reason: reason}
		}
	})
	return results
}

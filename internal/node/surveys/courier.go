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

// maxPartCount exceeds the number of full parts that fit one request. Each part costs a signature, and an update of the record.
const maxPartCount = 256

// computeCourierNonce binds the signatures of carried to its times.
func computeCourierNonce(carried *client.CourierReceipt) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "quorumcast courier %d %d", carried.PackedAt.UnixMilli(), carried.SignedAt.UnixMilli()))
	return binary.BigEndian.Uint64(digest[:])
}

// listPartIDs returns the orders of each part of carried, and then those of a state survey.
func listPartIDs(carried *client.CourierReceipt) (lists [][]record.OrderID, err error) {
	if len(carried.Parts) > maxPartCount {
		return nil, fmt.Errorf("%d parts, limit %d", len(carried.Parts), maxPartCount)
	}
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
		signedAt := s.Now().UnixMilli()
		if known := core.GetEvidence(now).Time; known.IsKnown {
			signedAt = min(max(signedAt, known.Earliest), known.Latest)
		} else { // The clock of a cut-off station may have stopped.
			signedAt = max(signedAt, core.OrderSet().Index().FindNewestIssuedAt())
		}
		carried.SignedAt = client.NewTimestamp(signedAt)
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
// precedes the bundle or is in the future; then it is the bundle's. checkNewest trusts only the earlier of the two.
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
	err = s.Store.updateRecord(true, func() error {
		if err := s.Store.checkNewest(&state, carried.SignedAt.UnixMilli()); err != nil {
			return err
		}
		asOf = client.NewTimestamp(state.ReceivedAt)
		for index, receipt := range receipts[:len(carried.Parts)] {
			entry := Entry{state.Serial, state.Key, convertSavedResults(receipt, receipt.Results), receipt.Encoded}
			s.Store.addEntries(lists[index], state.ReceivedAt, state.ReceivedAt, []Entry{entry})
		}
		s.Store.addState(state)
		return nil
	})
	return asOf, err
}

// checkNewest refuses a carried state unless it follows all that is saved of its station. It moves ReceivedAt behind that.
// signedAt is the station's time. It requires s.mutex.
func (s *Store) checkNewest(state *State, signedAt int64) error {
	t := cmp.Or(s.stations[newStationID(state.Serial, state.Key)], new(station))
	previous := t.getState()
	newStaleError := func(savedAt int64) error {
		return client.NewError(client.CodeRefused, "the receipt is stale: the one of %s may be newer, and stays", client.NewTimestamp(savedAt))
	}
	// If the signature precedes the bundle, either clock may be the wrong one, and nothing protects the bundle's time.
	earliest := min(state.SurveyedAt, signedAt)
	// Two misdated receipts have only the times of their bundles.
	isAfterMisdated := previous.isMisdated && max(previous.ReceivedAt, previous.collectedAt) < state.SurveyedAt
	isSignedAfter := func(receivedAt int64) bool {
		return slices.ContainsFunc(t.recent, func(other recentReceipt) bool {
			return other.receivedAt == receivedAt && survey.IsSignedAfter(state.Signed, other.signed[:])
		})
	}
	switch {
	case bytes.Equal(previous.Signed, state.Signed) && previous.Nonce == state.Nonce:
		return client.NewError(client.CodeRefused, "the receipt has been collected before")
	case survey.IsSignedAfter(previous.Signed, state.Signed):
		return newStaleError(previous.ReceivedAt)
	case max(previous.ReceivedAt, previous.collectedAt) < earliest || isAfterMisdated || survey.IsSignedAfter(state.Signed, previous.Signed):
	// Only two carried receipts that are not misdated have times of one clock.
	case !previous.IsCarried || previous.isMisdated || state.isMisdated || previous.ReceivedAt >= state.ReceivedAt:
		return newStaleError(previous.ReceivedAt)
	}
	state.ReceivedAt = max(state.ReceivedAt, previous.ReceivedAt+1)
	// A state speaks of every order, also of those that its bundle lacks.
	for _, saved := range t.getRanges() {
		if saved.ReceivedAt > max(earliest, previous.ReceivedAt) && !isSignedAfter(saved.ReceivedAt) {
			return newStaleError(saved.ReceivedAt)
		}
		state.ReceivedAt = max(state.ReceivedAt, saved.ReceivedAt+1)
	}
	return nil
}

// ListOwnResults returns what this device would sign about each of ids, with whole reasons.
func (s *Scheduler) ListOwnResults(ids []record.Hash) []client.OrderResult {
	results := make([]client.OrderResult, len(ids))
	s.Call(func(now time.Duration, core *peer.Peer) {
		getReceipt := core.Actuators().NewReceiptReader(now)
		for index, id := range ids {
			state, reason := survey.StateMissing, ""
			if core.OrderSet().IsDurable(record.OrderID(id)) {
				state, reason = getReceipt(record.OrderID(id))
			}
			results[index] = client.OrderResult{Count: 1, State: receiptStates[state], Reason: reason}
		}
	})
	return results
}

package survey

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// ownReceipt is the latest receipt that this device has signed in one survey.
type ownReceipt struct {
	challenge Challenge
	receipt   *Receipt
}

// signReceipt returns this device's receipt for the orders with prefixes. An unchanged statement keeps its
// revision and signature, so that it is news to nobody.
func (s *Surveyor) signReceipt(now time.Duration, nonce uint64, prefixes prefixList) *Receipt {
	receipt, heldIDs := s.buildStatement(now, prefixes)
	s.cpuBudget.Charge(now, s.config.PublicKeyCost.Seconds()*float64(len(prefixes))/skipsPerOperation)
	challenge := Challenge{s.config.OrderSet.Chain().NetworkID(), nonce, Selection{prefixes, computeIDDigest(heldIDs), prefixes.computeDigest()}}
	index := slices.IndexFunc(s.ownReceipts, func(own ownReceipt) bool {
		return own.challenge.Nonce == nonce && own.challenge.Orders.prefixDigest == challenge.Orders.prefixDigest
	})
	if index >= 0 {
		previous := s.ownReceipts[index].receipt
		receipt.revision = previous.revision
		if statement, _ := splitSignature(previous.Encoded); bytes.Equal(statement, receipt.encodeStatement()) {
			return previous
		}
		s.ownReceipts = slices.Delete(s.ownReceipts, index, index+1)
	}
	s.revision.number++
	s.cpuBudget.Charge(now, s.config.PublicKeyCost.Seconds())
	receipt.revision = s.revision
	receipt.Encoded = challenge.Sign(receipt, s.config.DeviceKey)
	s.ownReceipts = appendBounded(s.ownReceipts, ownReceipt{challenge, receipt}, maxSessionCount)
	return receipt
}

// buildStatement returns an unsigned receipt, and the IDs of the orders that are on disk.
func (s *Surveyor) buildStatement(now time.Duration, prefixes prefixList) (receipt *Receipt, heldIDs []record.OrderID) {
	orders := s.config.OrderSet
	chain := orders.Chain()
	if s.config.GetSavedChain != nil {
		chain = s.config.GetSavedChain()
	}
	head := chain.HeadHash()
	receipt = &Receipt{
		Generation: chain.Generation(), HeadPrefix: [8]byte(head[:]), Version: s.config.Version, Features: FeatureRanks | FeatureEffects,
	}
	if prefixes.isStateSurvey() {
		if receipt.Alarms = s.config.GetAlarms(now, nil); now >= s.headsExpireAt {
			heads := s.config.ListHeads(now)
			s.cpuBudget.Charge(now, s.config.PublicKeyCost.Seconds()*float64(len(heads))/skipsPerOperation)
			s.statedHeads, s.headsExpireAt = new(*receipt), now+time.Duration(len(heads))*lifetimePerHead
			s.statedHeads.setHeads(heads)
		}
		stated := s.statedHeads
		receipt.Heads, receipt.Results, receipt.Features, receipt.unsettledID = stated.Heads, stated.Results, stated.Features, stated.unsettledID
		return receipt, []record.OrderID{StateID}
	}
	listAbandoned := sync.OnceValue(s.indexAbandonedOrders)
	var findResult func(record.OrderID) (State, string)
	for _, prefix := range prefixes {
		id, isFound := orders.Index().FindByPrefix(prefix)
		if !isFound || !orders.IsDurable(id) {
			id, isFound = listAbandoned()[prefix]
		}
		if isFound {
			if heldIDs = append(heldIDs, id); findResult == nil {
				findResult = s.config.NewResultReader(now)
			}
			receipt.Results.addOrder(findResult(id))
		} else {
			receipt.Results.addOrder(StateMissing, "")
		}
	}
	if len(heldIDs) == len(prefixes) {
		receipt.Earlier, _ = SummarizeEarlier(orders, heldIDs)
	}
	receipt.Alarms = s.config.GetAlarms(now, heldIDs)
	return receipt, heldIDs
}

// indexAbandonedOrders returns the abandoned orders by prefix. The station may have acted on them before the pin.
func (s *Surveyor) indexAbandonedOrders() map[uint64]record.OrderID {
	ids := map[uint64]record.OrderID{}
	for _, id := range s.config.ListAbandonedOrders() {
		ids[id.Prefix()] = id
	}
	return ids
}

// SummarizeEarlier returns what a receipt states about the orders before the newest of ids, or false if orders lacks one of ids.
func SummarizeEarlier(orders *orderset.OrderSet, ids []record.OrderID) (Earlier, bool) {
	var keys orderset.Range
	for _, id := range ids {
		entry, isFound := orders.Index().Find(id)
		if !isFound {
			return Earlier{}, false
		}
		if entry.Key().Compare(keys.To) > 0 {
			keys = orderset.Range{From: orderset.Key{IssuedAt: entry.IssuedAt - EarlierPeriod.Milliseconds()}, To: entry.Key()}
		}
	}
	summary := orders.Index().Summarize(keys)
	if !orders.AreAllDurable() {
		for earlier := range orders.Index().Descending(keys) {
			if !orders.IsDurable(earlier.ID) {
				summary.Remove(&earlier.ID)
			}
		}
	}
	return Earlier{Count: uint32(summary.Count), Checksum: summary.Checksum()}, true
}

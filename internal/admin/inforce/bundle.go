package inforce

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/courier"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// PackBundle returns the chain, the heads of each target, and the commands of the retention window that nothing supersedes.
// It also has every certificate order of that window.
// It takes only the orders whose targets isSelected accepts, and those that listPredecessors adds for them.
//
// An earlier release may have pruned an old head everywhere, or left it out of a seal. omitted has those heads, and the
// orders below them, which they may supersede or withhold.
func (l *Log) PackBundle(isSelected func(targets []string) bool) (bundle *courier.Bundle, omitted []*Order, err error) {
	if l.snapshot.IsRecovering() {
		return nil, nil, errors.New("this peer is recovering, so its log may lack orders; pack the bundle at another peer")
	}
	var orders []*Order
	isHead, windowStart := map[*Order]bool{}, l.snapshot.GetWindowStart()
	for _, group := range GroupBySubject(slices.Collect(l.iterateOrders(func(entry *store.Entry) bool { return isSelected(entry.TargetGroups) }))) {
		for _, head := range SelectHeads(group, nil) {
			isHead[head.Order] = true
		}
		var lostHeads []*Audience
		setpoints := slices.DeleteFunc(slices.Clone(group), func(order *Order) bool { return order.IsOneShot || !isHead[order] })
		for _, order := range group {
			switch {
			case !isHead[order] && order.Subject == record.CertificateSubject && order.IssuedAt >= windowStart:
				orders = append(orders, order) // It dates the station's departure from a group.
			case !isHead[order] && (!order.IsOneShot || order.IssuedAt < windowStart || FindSuccessor(order, setpoints, nil) != nil):
			case isHead[order] && order.IssuedAt < windowStart && l.isLostToTheFleet(order):
				omitted, lostHeads = append(omitted, order), append(lostHeads, NewAudience(order.Targets, nil))
			case slices.ContainsFunc(lostHeads, func(lost *Audience) bool { return lost.MayOverlap(order.Targets) }):
				omitted = append(omitted, order)
			default:
				orders = append(orders, order)
			}
		}
	}
	predecessors, successors := l.listPredecessors(orders, omitted)
	for _, successor := range successors {
		isHead[successor] = true
	}
	orders = slices.Concat(orders, predecessors, successors)
	bundle = &courier.Bundle{PackedAt: client.NewTimestamp(l.now), Orders: make([][]byte, len(orders))}
	bundle.HasAllHeads = peer.HasAllHeads(l.snapshot.Store.ReadJournal()) && len(omitted) == 0
	authority := l.snapshot.Authority
	var authorityMutex sync.Mutex
	err = parallel.ForEach(len(orders), func(index int) error {
		envelope, file, err := l.snapshot.ReadOrder(orders[index].Rank.ID)
		if errors.Is(err, store.ErrPruned) && !isHead[orders[index]] {
			return nil
		} else if err == nil && file.Generation() < l.snapshot.Chain().Generation() {
			authorityMutex.Lock()
			defer authorityMutex.Unlock()
			err = authority.CheckSealed(envelope) // This rebuilds the order's seal page if the peer has released it.
		}
		if err != nil {
			return fmt.Errorf("an order in force for %q is unavailable: %w; pack the bundle at an operator's peer or a witness", orders[index].Subject, err)
		}
		bundle.Orders[index] = file.Encode()
		return nil
	})
	bundle.Orders = slices.DeleteFunc(bundle.Orders, func(encoded []byte) bool { return encoded == nil })
	bundle.Authority.Chain = l.snapshot.Chain().Encode()
	for _, page := range slices.Concat[[]record.Page](authority.ListSealPages(), authority.ListDevicePages()) {
		bundle.Authority.Pages = append(bundle.Authority.Pages, page)
	}
	bundle.Authority.Amendments = slicesx.Map(authority.ListAmendments(), (*record.SignedAmendment).Encode)
	return bundle, omitted, err
}

// isLostToTheFleet reports whether no station can get a head from this peer, although it is one that keeps all heads.
func (l *Log) isLostToTheFleet(head *Order) bool {
	if !l.snapshot.Certificate.Operator && !l.snapshot.IsUsedAsWitness() {
		return false
	}
	stored, _ := l.snapshot.Store.FindEntry(head.Rank.ID)
	entry := &orderset.Entry{ID: head.Rank.ID, IssuedAt: head.IssuedAt, Generation: head.Rank.Generation}
	return stored.State == store.StatePruned || l.snapshot.Authority.IsUnlisted(entry)
}

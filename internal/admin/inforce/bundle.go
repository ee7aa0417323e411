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
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// PackBundle returns the chain, the heads, and the commands of the retention window that nothing supersedes.
// It takes only the orders whose targets isSelected accepts, which must be all of them unless isForOneDevice is set.
func (l *Log) PackBundle(isSelected func(targets []string) bool, isForOneDevice bool) (*courier.Bundle, error) {
	if l.snapshot.IsRecovering() {
		return nil, errors.New("this peer is recovering, so its log may lack orders; pack the bundle at another peer")
	}
	var orders []*Order
	isHead, windowStart := map[*Order]bool{}, l.snapshot.GetWindowStart()
	for _, group := range GroupBySubject(slices.Collect(l.iterateOrders(func(entry *store.Entry) bool { return isSelected(entry.TargetGroups) }))) {
		if index := slices.IndexFunc(group, func(order *Order) bool { return !order.IsOneShot }); index >= 0 && isForOneDevice {
			group = group[:index+1]
		}
		for _, head := range SelectHeads(group, nil) {
			isHead[head.Order] = true
		}
		setpoints := slices.DeleteFunc(slices.Clone(group), func(order *Order) bool { return order.IsOneShot || !isHead[order] })
		for _, order := range group {
			if isHead[order] || order.IsOneShot && order.IssuedAt >= windowStart && FindSuccessor(order, setpoints, nil) == nil {
				orders = append(orders, order)
			}
		}
	}
	bundle, authority := &courier.Bundle{PackedAt: client.NewTimestamp(l.now), Orders: make([][]byte, len(orders))}, l.snapshot.Authority
	var authorityMutex sync.Mutex
	err := parallel.ForEach(len(orders), func(index int) error {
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
	return bundle, err
}

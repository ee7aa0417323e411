package dashboard

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxOrderCount is the number of the latest deliveries that the page shows.
	maxOrderCount = 100
	// reloadDelay is the pause before the log is read again from its start, after it was replaced.
	reloadDelay = time.Second
)

// orderView is an order as the page shows it.
type orderView struct {
	ID           string           `json:"id"`
	Subject      string           `json:"subject"`
	IssuedAt     client.Timestamp `json:"issued_at"`
	Generation   uint32           `json:"generation"`
	TargetGroups []string         `json:"target_groups"`
	// Signers is nil until it has been read, and empty if the signed record is no longer available.
	Signers []string `json:"signers"`
}

// orderList holds the end of the peer's log.
type orderList struct {
	mutex  sync.Mutex
	orders []*orderView // oldest first
	cursor string
}

func (l *orderList) addOrder(order client.Order) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.orders = append(l.orders[max(0, len(l.orders)+1-maxOrderCount):], &orderView{
		ID: order.ID, Subject: order.Subject, IssuedAt: order.IssuedAt, Generation: order.Generation, TargetGroups: order.TargetGroups,
	})
	l.cursor = order.Cursor
}

func (l *orderList) readLog(ctx context.Context, peer *client.Client) error {
	for order, err := range peer.ReadOrders(ctx, "") {
		if err != nil {
			return err
		}
		l.addOrder(order)
	}
	return nil
}

// followLog returns when ctx ends.
func (l *orderList) followLog(ctx context.Context, peer *client.Client) {
	for cursor := l.cursor; ; cursor = "" {
		for order, err := range peer.FollowOrders(ctx, cursor) {
			if err == nil {
				l.addOrder(order)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadDelay):
		}
		l.mutex.Lock()
		l.orders = nil
		l.mutex.Unlock()
	}
}

// listOrders returns the orders, newest first. It reads the signers that it does not know yet.
func (l *orderList) listOrders(ctx context.Context, peer *client.Client) []orderView {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	getChain := sync.OnceValues(func() (*record.Chain, error) {
		text, err := peer.GetChain(ctx)
		if err != nil {
			return nil, err
		}
		return record.ParseChain(text)
	})
	views := make([]orderView, 0, len(l.orders))
	for _, order := range slices.Backward(l.orders) {
		if order.Signers == nil {
			if chain, err := getChain(); err == nil {
				order.Signers = readSigners(ctx, peer, chain, order.ID)
			}
		}
		views = append(views, *order)
	}
	sort.SliceStable(views, func(a, b int) bool { return views[a].IssuedAt.After(views[b].IssuedAt.Time) })
	return views
}

// readSigners returns nil after a failure that may be temporary.
func readSigners(ctx context.Context, peer *client.Client, chain *record.Chain, id string) (names []string) {
	text, err := peer.GetOrderRecord(ctx, id)
	if client.HasCode(err, client.CodeNotFound) {
		return []string{}
	}
	file, err := record.ParseFile(text)
	if err != nil {
		return nil
	}
	quorums, err := chain.ListQuorums(file)
	if err != nil {
		return nil
	}
	for _, signer := range quorums[0].Signed {
		names = append(names, signer.Name)
	}
	return names
}

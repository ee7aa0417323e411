package dashboard

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxOrderCount is the number of the newest orders that the dashboard keeps.
	maxOrderCount = 2 * record.MaxBatchOrderCount
	// maxTextSize is the length to which a payload is cut.
	maxTextSize = 1024
	// reloadDelay is the pause before the log is read again from its start, after it was replaced.
	reloadDelay = time.Second
)

// orderView is an order as the page shows it.
type orderView struct {
	ID      string `json:"id"`
	Subject string `json:"subject"`
	// Text is the start of the payload, which has PayloadSize bytes. It is empty unless the payload is UTF-8.
	Text        string           `json:"text"`
	PayloadSize int              `json:"payload_size"`
	Unavailable string           `json:"unavailable"`
	IssuedAt    client.Timestamp `json:"issued_at"`
	ExpiresAt   client.Timestamp `json:"expires_at,omitzero"`
	OneShot     bool             `json:"one_shot"`
	// Targets holds texts such as "group north". It is empty for an order to every station.
	Targets []string `json:"targets"`
	// Signers is nil until it has been read, and empty if the signed record is no longer available.
	Signers []string `json:"signers"`
	// State is set for each view, by computeState.
	State string `json:"state"`
	// Counts is from the order's latest survey, or nil.
	Counts *coverage.Counts `json:"counts"`

	generation uint32
	sequence   uint64
	demand     demand
}

func newOrderView(order client.Order) *orderView {
	view := &orderView{
		ID: order.ID, Subject: order.Subject, PayloadSize: len(order.Payload), Unavailable: order.Unavailable,
		IssuedAt: order.IssuedAt, ExpiresAt: order.ExpiresAt, OneShot: order.OneShot, generation: order.Generation, sequence: order.Sequence,
	}
	if utf8.Valid(order.Payload) {
		view.Text = strings.ToValidUTF8(string(order.Payload[:min(len(order.Payload), maxTextSize)]), "")
	}
	for _, target := range order.TargetGroups {
		kind, name := record.DescribeTarget(target)
		view.Targets = append(view.Targets, kind+" "+name)
	}
	return view
}

// compareNewestFirst is the reverse of the order in which stations supersede.
func compareNewestFirst(a, b *orderView) int {
	return cmp.Or(cmp.Compare(b.generation, a.generation), b.IssuedAt.Compare(a.IssuedAt.Time), strings.Compare(b.ID, a.ID))
}

// computeState does not use the log's own flags, which hold only for the operator's device.
func (o *orderView) computeState(all []orderView, unsealedIDs []string) string {
	if slices.Contains(unsealedIDs, o.ID) {
		return "missed the seal"
	}
	state := "in force"
	if o.OneShot {
		state = "one-shot"
	}
	for index := range all {
		later := &all[index]
		if o.OneShot || later.OneShot || later.Subject != o.Subject || compareNewestFirst(later, o) >= 0 {
			continue
		}
		if len(later.Targets) == 0 || len(o.Targets) > 0 && !slices.ContainsFunc(o.Targets, func(target string) bool { return !slices.Contains(later.Targets, target) }) {
			return "superseded"
		}
		state = "superseded where a later order's targets overlap"
	}
	if !o.ExpiresAt.IsZero() && time.Now().After(o.ExpiresAt.Time) {
		return "expired"
	}
	return state
}

// orderList holds the newest orders of the peer's log.
type orderList struct {
	mutex  sync.Mutex
	orders []*orderView // newest first
	cursor string
	// addedAt is the time of the latest addition.
	addedAt time.Time
}

func (l *orderList) addOrder(order client.Order, initialDemand demand) {
	view := newOrderView(order)
	view.demand = initialDemand
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, isFound := slices.BinarySearchFunc(l.orders, view, compareNewestFirst); !isFound {
		l.orders = slices.Insert(l.orders, index, view)
		l.orders = l.orders[:min(len(l.orders), maxOrderCount)]
	}
	l.cursor, l.addedAt = order.Cursor, time.Now()
}

func (l *orderList) readLog(ctx context.Context, peer *client.Client) error {
	for order, err := range peer.ReadOrders(ctx, "") {
		if err != nil {
			return err
		}
		l.addOrder(order, demandNone)
	}
	return nil
}

// followLog returns when ctx ends.
func (l *orderList) followLog(ctx context.Context, peer *client.Client) {
	for cursor := l.cursor; ; cursor = "" {
		for order, err := range peer.FollowOrders(ctx, cursor) {
			if err == nil {
				l.addOrder(order, demandAutomatic)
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

// listOrders returns copies of the orders, newest first, and the time of the latest addition.
func (l *orderList) listOrders() (orders []orderView, addedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	orders = make([]orderView, len(l.orders))
	for index, order := range l.orders {
		orders[index] = *order
	}
	return orders, l.addedAt
}

// updateOrders calls update for each of ids that the list holds, with its index in ids.
func (l *orderList) updateOrders(ids []string, update func(order *orderView, index int)) {
	indexes := make(map[string]int, len(ids))
	for index, id := range ids {
		indexes[id] = index
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, order := range l.orders {
		if index, isFound := indexes[order.ID]; isFound {
			update(order, index)
		}
	}
}

// loadSigners reads the signers that orders lack, and keeps them for later views.
func (l *orderList) loadSigners(ctx context.Context, peer *client.Client, orders []orderView) {
	if !slices.ContainsFunc(orders, func(order orderView) bool { return order.Signers == nil }) {
		return
	}
	text, err := peer.GetChain(ctx)
	if err != nil {
		return
	}
	chain, err := record.ParseChain(text)
	if err != nil {
		return
	}
	for index := range orders {
		if orders[index].Signers == nil {
			orders[index].Signers = readSigners(ctx, peer, chain, orders[index].ID)
		}
	}
	l.updateOrders(listIDs(orders), func(order *orderView, index int) { order.Signers = orders[index].Signers })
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

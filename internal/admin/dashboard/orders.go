package dashboard

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	Tombstone   bool             `json:"tombstone"`
	// Version is set if it differs from IssuedAt.
	Version client.Timestamp `json:"version,omitzero"`
	// Targets holds texts such as "group north". It is empty for an order to every station.
	Targets []string `json:"targets"`
	// Signers is nil until it has been read, and empty if the signed record is no longer available.
	Signers []string `json:"signers"`
	// State and isInForce are set for each view, by setStates.
	State string `json:"state"`
	// Counts is from the order's latest survey, or nil.
	Counts *coverage.Counts `json:"counts"`

	rank         string
	deliveredAt  time.Time
	sequence     uint64
	targetGroups []string
	isAbandoned  bool
	demand       demand
	// askedAt is the time at which the latest demand became a survey. The last repeatCount demands were repetitions.
	askedAt     time.Time
	repeatCount int
	// isInForce means that some station may have to act on the order.
	isInForce bool
	// needsAttention and surveyedAt belong to Counts.
	needsAttention bool
	surveyedAt     time.Time
}

func newOrderView(order client.Order) *orderView {
	view := &orderView{
		ID: order.ID, Subject: order.Subject, PayloadSize: len(order.Payload), Unavailable: order.Unavailable,
		IssuedAt: order.IssuedAt, ExpiresAt: order.ExpiresAt, OneShot: order.OneShot, rank: order.Rank, sequence: order.Sequence,
		targetGroups: order.TargetGroups, Tombstone: order.Tombstone, deliveredAt: order.DeliveredAt.Time, isAbandoned: order.Abandoned,
	}
	if order.Version != order.IssuedAt.UnixMilli() {
		view.Version = client.NewTimestamp(order.Version)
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

// compareNewestFirst sorts by descending rank.
func compareNewestFirst(a, b *orderView) int { return strings.Compare(b.rank, a.rank) }

// orderList holds the newest orders of the peer's log.
type orderList struct {
	mutex  sync.Mutex
	orders []*orderView // newest first
	cursor string
	// chainHead is the peer's head at the latest complete refreshAbandoned.
	chainHead string
	// addedAt is the time of the latest addition.
	addedAt time.Time
	// isTruncated is set once maxOrderCount has displaced an order.
	isTruncated atomic.Bool
}

func (l *orderList) addOrder(order client.Order, initialDemand demand) {
	view := newOrderView(order)
	view.demand = initialDemand
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index, isListed := slices.BinarySearchFunc(l.orders, view, compareNewestFirst); !isListed {
		if l.orders = slices.Insert(l.orders, index, view); len(l.orders) > maxOrderCount {
			l.removeOldOrder()
		}
	}
	l.cursor, l.addedAt = order.Cursor, time.Now()
}

// removeOldOrder spares the orders that need attention or a survey, unless they fill the older half of the list. It requires l.mutex.
func (l *orderList) removeOldOrder() {
	removedIndex := len(l.orders) - 1
	for index := removedIndex; index >= maxOrderCount/2; index-- {
		if order := l.orders[index]; !order.needsAttention && order.demand == demandNone {
			removedIndex = index
			break
		} else if !order.needsAttention && l.orders[removedIndex].needsAttention {
			removedIndex = index
		}
	}
	l.orders = slices.Delete(l.orders, removedIndex, removedIndex+1)
	l.isTruncated.Store(true)
}

func (l *orderList) readLog(ctx context.Context, peer *client.Client) error {
	if status, err := peer.GetStatus(ctx); err == nil {
		l.chainHead = status.ChainHead
	}
	for order, err := range peer.ReadOrders(ctx, "") {
		if err != nil {
			return err
		}
		l.addOrder(order, demandNone)
	}
	return nil
}

// refreshAbandoned reads the listed orders again if chainHead is new, since a pin may have abandoned some.
func (l *orderList) refreshAbandoned(ctx context.Context, getOrder func(context.Context, string) (client.Order, error), chainHead string) {
	l.mutex.Lock()
	isCurrent := chainHead == "" || chainHead == l.chainHead
	l.mutex.Unlock()
	if isCurrent {
		return
	}
	orders, _ := l.listOrders()
	isAbandoned := make([]bool, len(orders))
	for index := range orders {
		order, err := getOrder(ctx, orders[index].ID)
		if err != nil && !client.HasCode(err, client.CodeNotFound) {
			return
		}
		isAbandoned[index] = order.Abandoned
	}
	l.updateOrders(listIDs(orders), func(order *orderView, index int) { order.isAbandoned = isAbandoned[index] })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.chainHead = chainHead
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
		l.isTruncated.Store(false)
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

// setCounts records the coverage of orders as of surveyedAt.
func (l *orderList) setCounts(orders []coverage.Order, surveyedAt time.Time) {
	ids := make([]string, len(orders))
	for index := range orders {
		ids[index] = orders[index].ID
	}
	l.updateOrders(ids, func(order *orderView, index int) {
		order.Counts, order.needsAttention, order.surveyedAt = new(orders[index].Counts), orders[index].NeedsAttention(), surveyedAt
	})
}

// refreshCounts updates copies of the listed orders after setCounts.
func (l *orderList) refreshCounts(copies []orderView) {
	l.updateOrders(listIDs(copies), func(order *orderView, index int) {
		copies[index].Counts, copies[index].needsAttention, copies[index].surveyedAt = order.Counts, order.needsAttention, order.surveyedAt
	})
}

// demandRepetitions follows repeatIntervals, for the orders that this process has surveyed.
func (l *orderList) demandRepetitions() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, order := range l.orders {
		isOpen := order.Counts != nil && order.Counts.Pending+order.Counts.Held+order.Counts.Failed > 0 && !order.askedAt.IsZero()
		if isOpen && order.demand == demandNone && order.repeatCount < len(repeatIntervals) && time.Since(order.askedAt) > repeatIntervals[order.repeatCount] {
			order.demand, order.repeatCount = demandAutomatic, order.repeatCount+1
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

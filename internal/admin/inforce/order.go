// Package inforce tells the control room which orders are in force. It reads them from a peer or from exported files,
// and selects the heads of each subject, for the whole fleet or for one station.
package inforce

import (
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// Order is what a source states about one order. Only Verify proves it.
type Order struct {
	Rank    record.Rank
	Subject string
	// Targets is record.Header.TargetGroups.
	Targets []string
	// These are Unix times in milliseconds. ExpiresAt is 0 for never, and DeliveredAt unless the order is from a peer's log.
	IssuedAt, ExpiresAt, DeliveredAt int64
	IsOneShot, IsTombstone           bool
	IsExpired                        bool
	// IsCompressed is record.Header.IsCompressed. For an order of a Log, Verify sets it.
	IsCompressed bool
	// IsSealUnchecked marks an order of an earlier generation from a file. Removed keys can forge one.
	IsSealUnchecked bool
	// Payload is nil for an order of a Log until Verify or Log.LoadPayload has read it.
	Payload []byte
	// Predecessor is record.Header.Predecessor. For an order of a Log, Verify sets it.
	Predecessor uint64
	// Unavailable is client.Order.Unavailable.
	Unavailable string

	// isSealAwaited means that the order's generation has ended, and that the peer lacks the seal page that would list it.
	isSealAwaited bool
	// read returns the envelope and the payload. It is nil unless the order is from a Log.
	read func(record.OrderID) (envelope, payload []byte, err error)
}

// NewOrder describes a header and the result of record.File.Payload. now is a Unix time in milliseconds.
func NewOrder(id record.OrderID, header *record.Header, payload []byte, now int64) *Order {
	order := &Order{
		Rank: header.GetRank(id), Subject: header.Subject, Targets: header.TargetGroups, IssuedAt: header.IssuedAt,
		ExpiresAt: header.ExpiresAt, IsOneShot: header.OneShot, IsTombstone: header.Tombstone,
		IsExpired: hasExpired(header.ExpiresAt, now), Payload: payload, Predecessor: header.Predecessor, IsCompressed: header.IsCompressed(),
	}
	if order.IsCompressed && payload == nil {
		order.Unavailable = client.PayloadMalformed
	}
	return order
}

// NewOrders is NewOrder for each order of document.
func NewOrders(document *record.Document, now int64) []*Order {
	return slicesx.Map(document.Files(), func(file *record.File) *Order {
		return NewOrder(record.OrderID(file.ID()), file.Header(), file.Payload(), now)
	})
}

func hasExpired(expiresAt, now int64) bool { return expiresAt != 0 && expiresAt <= now }

// ConvertOrder describes an order of the local API.
func ConvertOrder(order *client.Order) (*Order, error) {
	rank, err := record.ParseRank(order.Rank)
	converted := &Order{
		Rank: rank, Subject: order.Subject, Targets: order.TargetGroups, IssuedAt: order.IssuedAt.UnixMilli(),
		IsOneShot: order.OneShot, IsTombstone: order.Tombstone, IsExpired: order.Expired,
		Payload: order.Payload, Unavailable: order.Unavailable, IsCompressed: order.Compressed,
	}
	if !order.ExpiresAt.IsZero() {
		converted.ExpiresAt = order.ExpiresAt.UnixMilli()
	}
	return converted, err
}

// Verify checks an order of a Log against chain, and sets its Payload. ReadFile has already verified the orders that it returns.
func (o *Order) Verify(chain *record.Chain) error {
	if o.read == nil {
		return nil
	} else if o.isSealAwaited {
		return fmt.Errorf("the peer still lacks the seal that would list order %s", o.Rank.ID)
	}
	envelope, payload, err := o.read(o.Rank.ID)
	if err != nil {
		return fmt.Errorf("read order %s: %w", o.Rank.ID, err)
	}
	signed, err := verifyEnvelope(chain, envelope, payload, 0)
	if err != nil {
		return err
	}
	if signed.Rank != o.Rank || signed.Subject != o.Subject || !slices.Equal(signed.Targets, o.Targets) ||
		signed.ExpiresAt != o.ExpiresAt || signed.IsOneShot != o.IsOneShot || signed.IsTombstone != o.IsTombstone {
		return fmt.Errorf("the log's entry of order %s differs from its signed header", o.Rank.ID)
	}
	o.Payload, o.Unavailable, o.IsCompressed, o.Predecessor = signed.Payload, signed.Unavailable, signed.IsCompressed, signed.Predecessor
	return nil
}

// verifyEnvelope uses payload only if the envelope has no inline payload.
func verifyEnvelope(chain *record.Chain, encoded, payload []byte, now int64) (*Order, error) {
	envelope, err := record.DecodeEnvelope(chain.NetworkID(), encoded)
	if err != nil {
		return nil, err
	}
	file, err := chain.ExportOrder(envelope, payload)
	if err != nil {
		return nil, err
	}
	return NewOrder(envelope.ID(), file.Header(), file.Payload(), now), nil
}

// GroupBySubject returns the orders of each subject, by descending rank and without duplicates.
func GroupBySubject(orders []*Order) map[string][]*Order {
	bySubject := map[string][]*Order{}
	for _, order := range orders {
		bySubject[order.Subject] = append(bySubject[order.Subject], order)
	}
	for subject, group := range bySubject {
		if len(group) > 1 {
			slices.SortStableFunc(group, func(a, b *Order) int { return b.Rank.Compare(a.Rank) })
			bySubject[subject] = slices.CompactFunc(group, func(a, b *Order) bool { return a.Rank == b.Rank })
		}
	}
	return bySubject
}

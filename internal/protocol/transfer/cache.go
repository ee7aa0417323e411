package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// The cache holds up to maxCachedCount orders and maxCachedBytes, each for cacheLifetime after its last use.
	maxCachedCount = 64
	maxCachedBytes = 3 << 20
	// cacheLifetime exceeds maxRetryDelay, since a response can expire during the disk read and encoding of a cache miss.
	cacheLifetime = maxRetryDelay + 5*time.Second
	// Signed pieces take over four times the payload, so each encoding releases those unused for signedPiecesLifetime.
	signedPiecesLifetime = 3 * time.Second
)

// cachedOrder is a held order that is being served.
type cachedOrder struct {
	id                record.OrderID
	envelope, payload []byte
	commitment        *record.BodyCommitment // nil if the payload is inline
	// signedPieces and compactShards are nil until a proof or a parity shard is requested.
	signedPieces, compactShards [][]byte
	size                        int
	usedAt                      time.Duration
	// isFirstEncoding exempts a new order from the budget, so a client that spends it cannot hold that order up.
	isFirstEncoding bool
}

type orderCache struct {
	orders    []*cachedOrder // least recently used first
	byteCount int
}

// use returns the order with the given ID, or nil, and marks it as recently used.
func (c *orderCache) use(now time.Duration, id record.OrderID) *cachedOrder {
	for index, order := range slices.Backward(c.orders) {
		if order.id == id {
			order.usedAt = now
			c.orders = append(slices.Delete(c.orders, index, index+1), order)
			return order
		}
	}
	return nil
}

// add returns order, or the cached one with its ID.
func (c *orderCache) add(now time.Duration, order *cachedOrder) *cachedOrder {
	if cached := c.use(now, order.id); cached != nil {
		return cached
	}
	order.usedAt, order.size = now, len(order.envelope)+len(order.payload)
	c.orders = append(c.orders, order)
	c.byteCount += order.size
	c.evict(now)
	return order
}

func (c *orderCache) addWrite(now time.Duration, write orderset.Write) *cachedOrder {
	order := &cachedOrder{id: write.Order.ID(), envelope: write.Order.Encode(), isFirstEncoding: true}
	if order.commitment = write.Order.Header().Body; order.commitment != nil {
		order.payload = write.Payload
	}
	return c.add(now, order)
}

// growOrder accounts for shards that have been added to order, which may have been evicted.
func (c *orderCache) growOrder(now time.Duration, order *cachedOrder, size int) {
	if slices.Contains(c.orders, order) {
		order.size += size
		c.byteCount += size
		c.evict(now)
	}
}

// releaseIdlePieces keeps the payloads, so a late request costs an encoding but no disk read.
func (c *orderCache) releaseIdlePieces(now time.Duration) {
	for _, order := range c.orders {
		if order.signedPieces != nil && now >= order.usedAt+signedPiecesLifetime {
			size := len(order.signedPieces) * len(order.signedPieces[0])
			order.signedPieces, order.isFirstEncoding = nil, false
			order.size -= size
			c.byteCount -= size
		}
	}
}

func (c *orderCache) evict(now time.Duration) {
	for len(c.orders) > maxCachedCount || c.byteCount > maxCachedBytes ||
		len(c.orders) > 0 && now >= c.orders[0].usedAt+cacheLifetime {
		c.byteCount -= c.orders[0].size
		c.orders = slices.Delete(c.orders, 0, 1)
	}
}

// getDeadline returns when all orders have expired, so that a burst costs one timer.
func (c *orderCache) getDeadline() time.Duration {
	if len(c.orders) == 0 {
		return wire.Never
	}
	return c.orders[len(c.orders)-1].usedAt + cacheLifetime
}

// loadOrder calls callback with a held order, or with nil if it cannot be read: at once, or after a disk read.
func (t *Transfer) loadOrder(now time.Duration, id record.OrderID, callback func(time.Duration, *cachedOrder)) {
	if order := t.server.cache.use(now, id); order != nil {
		callback(now, order)
		return
	}
	t.config.OrderSet.Read(now, id, func(now time.Duration, result orderset.ReadResult) {
		callback(now, t.cacheRead(now, result))
	})
}

func (t *Transfer) cacheRead(now time.Duration, result orderset.ReadResult) *cachedOrder {
	if result.Err != nil {
		return nil
	}
	order := &cachedOrder{id: result.ID, envelope: result.Envelope, payload: result.Payload}
	if result.Payload == nil {
		return order
	}
	envelope, err := record.DecodeEnvelope(t.config.OrderSet.Chain().NetworkID(), result.Envelope)
	if err != nil {
		return nil
	}
	order.commitment = envelope.Header().Body
	return t.server.cache.add(now, order)
}

func (t *Transfer) encodeShards(commitment *record.BodyCommitment, payload []byte, form Form) ([][]byte, error) {
	if form == FormCompactShards {
		return EncodeCompactShards(payload)
	}
	return t.config.EncodePieces(commitment, payload)
}

// loadPiece returns the piece of order at index, or nil if it needs an encoding that the budget does not allow.
func (t *Transfer) loadPiece(now time.Duration, order *cachedOrder, form Form, index int) []byte {
	l := computeLayout(order.commitment, form)
	if index >= l.totalCount {
		return nil
	}
	if form != FormProvenShards && index < l.dataCount {
		return l.getDataShard(order.payload, index)
	}
	pieces := &order.signedPieces
	if form == FormCompactShards {
		pieces = &order.compactShards
	}
	if *pieces == nil {
		if !order.isFirstEncoding && !t.server.encodeBudget.Take(now, 1) {
			return nil
		}
		t.server.cache.releaseIdlePieces(now)
		encoded, err := t.encodeShards(order.commitment, order.payload, form)
		if err != nil {
			order.isFirstEncoding = false
			return nil
		}
		*pieces = encoded
		t.server.cache.growOrder(now, order, len(encoded)*len(encoded[0]))
	}
	if form == FormProvenShards {
		return (*pieces)[index]
	}
	return (*pieces)[index][:l.shardLength]
}

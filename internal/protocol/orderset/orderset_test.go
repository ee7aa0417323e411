package orderset

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const day = int64(24 * time.Hour / time.Millisecond)

var network = credentials.New(1)

// fixture is an order set with an in-memory archive and a scripted authority.
type fixture struct {
	*OrderSet
	t                   *testing.T
	stored              map[record.OrderID]Write
	readError           error
	sealError           error
	isHeld              bool
	signatureCheckCount int
	revoked             []record.OrderID
}

func newFixture(t *testing.T, entries ...Entry) *fixture {
	f := &fixture{t: t, stored: make(map[record.OrderID]Write)}
	f.OrderSet = New(Config{
		Index: NewIndex(entries), Authority: f,
		VerifySignature: func(key ed25519.PublicKey, message, signature []byte) bool {
			f.signatureCheckCount++
			return ed25519.Verify(key, message, signature)
		},
		OnRevoked: func(id record.OrderID, _ error) { f.revoked = append(f.revoked, id) },
	})
	return f
}

func (f *fixture) Chain() *record.Chain               { return network.Chain }
func (f *fixture) CheckSealed(*record.Envelope) error { return f.sealError }
func (f *fixture) IsDeliveryHeld() bool               { return f.isHeld }

func (f *fixture) ReadOrder(id record.OrderID) (envelope, payload []byte, err error) {
	return f.stored[id].Order.Encode(), f.stored[id].Payload, f.readError
}

func (f *fixture) offer(order credentials.Order) error {
	verified, _, err := f.Verify(order.Envelope)
	if err != nil {
		return err
	}
	return f.Accept(0, Write{Order: verified, Payload: order.Payload, Origin: OriginLive})
}

// flush completes the queued writes with err, and returns their number.
func (f *fixture) flush(err error) int {
	var ids []record.OrderID
	for _, write := range f.TakeWrites() {
		ids = append(ids, write.Order.ID())
		f.stored[write.Order.ID()] = write
	}
	f.HandleWritten(0, ids, err)
	return len(ids)
}

func (f *fixture) expectError(err, expected error) {
	f.t.Helper()
	if !errors.Is(err, expected) {
		f.t.Fatalf("error %v, expected %v", err, expected)
	}
}

func newOrder(issuedAt int64, size int) credentials.Order {
	return network.NewOrder("intake/14", issuedAt, bytes.Repeat([]byte{7}, size))
}

func TestOrderIsServableAtOnceAndDurableAfterItsWrite(t *testing.T) {
	for _, size := range []int{0, record.MaxInlinePayloadSize, record.MaxInlinePayloadSize + 1} {
		f, order := newFixture(t), newOrder(credentials.Epoch, size)
		f.expectError(f.offer(order), nil)
		for _, isDurable := range []bool{false, true} {
			envelope, payload, err := f.loadOrder(order.ID)
			if err != nil || !bytes.Equal(envelope, order.Envelope) || (payload == nil) != (size <= record.MaxInlinePayloadSize) ||
				f.IsDurable(order.ID) != isDurable {
				t.Fatalf("size %d, durable %t: error %v, payload of %d bytes, IsDurable %t", size, isDurable, err, len(payload), f.IsDurable(order.ID))
			}
			f.flush(nil)
		}
	}
}

func TestCopiesCostNoSignatureCheck(t *testing.T) {
	f, order := newFixture(t), newOrder(credentials.Epoch, 5000)
	for _, envelope := range [][]byte{order.Envelope, order.Envelope, network.EncodeEnvelope(order.File, 2, 3, 4)} {
		_, _, err := f.Verify(envelope)
		f.expectError(err, nil)
	}
	f.expectError(f.offer(order), nil)
	f.expectError(f.offer(order), ErrDuplicate)
	if f.signatureCheckCount != credentials.Threshold {
		t.Fatalf("%d signature checks, expected %d", f.signatureCheckCount, credentials.Threshold)
	}
}

func TestInvalidCopyDoesNotBlockTheOrder(t *testing.T) {
	f, order := newFixture(t), newOrder(credentials.Epoch, 5000)
	_, _, err := f.Verify(network.EncodeEnvelope(order.File, 0, 1))
	f.expectError(err, wire.ErrMisbehavior)
	if strings.Contains(err.Error(), wire.ErrMisbehavior.Error()) {
		t.Errorf("error %q accuses the publisher, expected only the cause", err)
	}
	f.expectError(f.Accept(0, Write{Order: order.Verified, Payload: make([]byte, 5000)}), wire.ErrMisbehavior)
	f.expectError(f.offer(order), nil)
}

// Gossip systems that remember IDs in a cache deliver a replay again once the cache has forgotten it.
func TestReplayIsRefusedAfterRestartAndAfterPruning(t *testing.T) {
	order, later := newOrder(credentials.Epoch, 100), newOrder(credentials.Epoch+31*day, 100)
	f := newFixture(t, NewEntry(order.Verified))
	f.expectError(f.offer(order), ErrDuplicate)
	f.expectError(f.offer(later), nil)
	f.MarkPruned([]record.OrderID{order.ID})
	f.expectError(f.offer(order), ErrDuplicate)
	_, _, err := f.loadOrder(order.ID)
	f.expectError(err, ErrPruned)

	// This peer never held the order, which another has displaced before the window.
	f = newFixture(t, NewEntry(later.Verified), NewEntry(newOrder(credentials.Epoch+1, 100).Verified))
	f.expectError(f.offer(order), ErrTooOld)
	f.expectError(f.offer(newOrder(credentials.Epoch+day, 100)), nil)
}

func TestWindowNeverMovesBack(t *testing.T) {
	f, newest := newFixture(t), newOrder(credentials.Epoch+40*day, 100)
	f.expectError(f.offer(newest), nil)
	f.flush(nil)
	start := f.WindowStart()
	f.readError = errors.New("checksum mismatch")
	_, _, err := f.loadOrder(newest.ID)
	f.expectError(err, f.readError)
	if f.Contains(newest.ID) || f.WindowStart() != start {
		t.Fatalf("damaged order held: %t; window start %d, expected %d", f.Contains(newest.ID), f.WindowStart(), start)
	}
	f.expectError(f.offer(newest), nil)
}

func TestArchiveCanReportAPrunedBody(t *testing.T) {
	f, order := newFixture(t), newOrder(credentials.Epoch, 100)
	f.expectError(f.offer(order), nil)
	f.flush(nil)
	f.readError = ErrPruned
	_, _, err := f.loadOrder(order.ID)
	f.expectError(err, ErrPruned)
	f.expectError(f.offer(order), ErrDuplicate)
}

// A stale peer may accept an order of leaked old keys before it learns of the rotation.
func TestRotationDuringHeldDeliveryRevokesTheOrderAndItsWindow(t *testing.T) {
	current, postdated := newOrder(credentials.Epoch, 100), newOrder(credentials.Epoch+400*day, 100)
	f := newFixture(t)
	f.isHeld = true
	f.expectError(f.offer(postdated), nil)
	heldCount := f.flush(nil)
	f.isHeld, f.sealError = false, errors.New("not in the seal")
	if count := heldCount + f.flush(nil); count != 0 || len(f.revoked) != 1 || f.UnwrittenBytes() != 0 {
		t.Fatalf("%d writes, %d revocations, %d unwritten bytes; expected 0, 1, 0", count, len(f.revoked), f.UnwrittenBytes())
	}
	f.expectError(f.offer(postdated), ErrNotSealed)
	f.sealError = nil
	f.expectError(f.offer(current), nil)
}

func TestFailedWritesAreRetriedWithBoundedMemory(t *testing.T) {
	f, diskFull := newFixture(t), errors.New("no space left on device")
	var err error
	acceptedCount := -1
	for ; err == nil; acceptedCount++ {
		err = f.offer(newOrder(credentials.Epoch, record.MaxPayloadSize))
		f.flush(diskFull)
	}
	f.expectError(err, ErrWriteBacklog)
	if f.UnwrittenBytes() > maxBacklogBytes+2*record.MaxPayloadSize || f.NextDeadline() != minRetryDelay {
		t.Fatalf("%d unwritten bytes, retry at %v", f.UnwrittenBytes(), f.NextDeadline())
	}
	f.expectError(err, diskFull)
	f.HandleTimer(f.NextDeadline())
	if count := f.flush(nil); count != acceptedCount || f.UnwrittenCount() != 0 || f.WriteFailure() != nil {
		t.Fatalf("retried %d of %d writes; %d unwritten; failure %v", count, acceptedCount, f.UnwrittenCount(), f.WriteFailure())
	}
}

// loadOrder performs a Read as a driver would.
func (f *fixture) loadOrder(id record.OrderID) (envelope, payload []byte, err error) {
	var results []ReadResult
	f.Read(0, id, func(_ time.Duration, result ReadResult) { results = append(results, result) })
	for _, id := range f.TakeReads() {
		envelope, payload, err := f.ReadOrder(id)
		f.HandleRead(0, ReadResult{ID: id, Envelope: envelope, Payload: payload, Err: err})
	}
	if len(results) != 1 {
		f.t.Fatalf("%d results of one read, expected 1", len(results))
	}
	return results[0].Envelope, results[0].Payload, results[0].Err
}

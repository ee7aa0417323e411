package peer

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/heap"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// attackedFleet is a victim with one honest and one hostile neighbor.
type attackedFleet struct {
	*testFleet
	victim, honest, attacker *testPeer
}

func newAttackedFleet(t testing.TB) attackedFleet {
	fleet := newTestFleet(t, 1)
	victim := fleet.addPeer(wiredClass)
	attacked := attackedFleet{fleet, victim, fleet.addPeer(wiredClass, victim), fleet.addPeer(wiredClass, victim)}
	fleet.settle()
	return attacked
}

// requireLiveDelivery publishes an order at the honest neighbor, and requires it at the victim on time.
func (f attackedFleet) requireLiveDelivery(payloadSize int) credentials.Order {
	f.t.Helper()
	order := f.newOrder(payloadSize)
	f.honest.Publish(f.Now(), 0, order.File)
	f.requireDelivery(order, liveDeadline, f.victim)
	return order
}

// buildControlMessages returns well-formed messages about orders and generations that do not exist.
func buildControlMessages(network record.NetworkID, random *rand.Rand, model credentials.Order) []link.Message {
	var id record.OrderID
	binary.BigEndian.PutUint64(id[:], random.Uint64())
	header := *model.Verified.Header()
	header.Generation, header.Nonce = 2+random.Uint32N(1000), [8]byte(id[:])
	digest := reconcile.Digest{Salt: random.Uint32(), Until: credentials.Epoch + random.Int64N(1<<30), Count: random.IntN(1 << 20), Fingerprint: random.Uint64()}
	query := reconcile.Query{Salt: random.Uint32(), EntryLimit: 100, Ranges: []reconcile.QueryRange{{Keys: orderset.Range{To: orderset.MaxKey}, IsList: true}}}
	request := transfer.Request{FirstTag: uint16(random.Uint32()), Items: []transfer.RequestItem{{ID: &id}, {Prefix: id.Prefix(), Form: transfer.FormShards, Count: 255}}}
	future := record.EncodeSigned(header.Encode(), model.Verified.Envelope().Signatures())
	push := newEnvelopePush(network, future)
	return []link.Message{
		newOffer(id.Prefix()),
		{Kind: transfer.KindRequest, Body: request.Encode()},
		{Kind: transfer.KindPiece, Body: id[:]},
		{Kind: transfer.KindEnvelope, Body: slices.Concat(push.Body, push.Tail)},
		{Kind: reconcile.KindDigest, Body: digest.Encode()},
		{Kind: reconcile.KindQuery, Body: query.Encode()},
		{Kind: chain.KindRotationRequest, Body: binary.AppendUvarint(binary.AppendUvarint(nil, uint64(header.Generation)), 1000)},
		{Kind: overlay.KindQuery, Body: []byte{3, 0}},
	}
}

// Offers and requests for random IDs and unknown generations have left state behind in other gossip
// systems, without limit. Each sender must have a cap, and real orders must stay on time.
func TestControlMessagesForUnknownOrdersLeaveBoundedState(t *testing.T) {
	const roundsPerPhase, maxGrowth = 6000, 128 << 10
	fleet := newAttackedFleet(t)
	model, random := fleet.requireLiveDelivery(100), rand.New(rand.NewPCG(1, 1))
	var published []credentials.Order
	var heapSizes [3]int
	for phase := range heapSizes {
		order := fleet.newOrder(5000)
		for round := range roundsPerPhase {
			if round == roundsPerPhase/2 {
				fleet.honest.Publish(fleet.Now(), 0, order.File)
			}
			for _, message := range buildControlMessages(fleet.keys.Chain.NetworkID(), random, model) {
				message.Unreliable = true
				fleet.attacker.sendTo(fleet.victim, message) // It panics if the victim has closed the link.
			}
			fleet.Run(5 * time.Millisecond)
		}
		if published = append(published, order); !fleet.victim.orderSet.IsDurable(order.ID) {
			t.Fatalf("phase %d: the real order was not delivered within %s", phase, roundsPerPhase/2*5*time.Millisecond)
		}
		heapSizes[phase] = heap.MeasureLiveBytes()
	}
	if growth := heapSizes[2] - heapSizes[0]; growth > maxGrowth {
		t.Errorf("the heap grew by %d bytes over %d further rounds of messages, limit %d", growth, 2*roundsPerPhase, maxGrowth)
	}
	if expected := credentials.Threshold * (len(published) + 1); fleet.victim.signatureCount != expected || len(fleet.victim.banned) > 0 {
		t.Errorf("%d signature checks and bans %v, expected %d and none", fleet.victim.signatureCount, fleet.victim.banned, expected)
	}
}

// A flood of envelopes that prove nothing is dropped unread, and the neighbor is heard again once it stops.
func TestRefusedEnvelopesMuteTheirSenderOnlyWhileTheyLast(t *testing.T) {
	t.Parallel()
	fleet := newAttackedFleet(t)
	fleet.LossRate = 0
	future, _ := fleet.keys.Rotate(credentials.RotationOptions{})
	refused, order := future.NewOrder("intake/14", credentials.Epoch, nil), fleet.newOrder(10)
	for range 100 {
		pushEnvelope(fleet.attacker, fleet.victim, refused.Envelope)
	}
	pushEnvelope(fleet.attacker, fleet.victim, order.Envelope)
	if fleet.Run(2 * time.Second); fleet.victim.orderSet.Contains(order.ID) || len(fleet.victim.banned) > 0 {
		t.Fatalf("the envelope after the flood was read, or its sender banned: bans %v", fleet.victim.banned)
	}
	pushEnvelope(fleet.attacker, fleet.victim, order.Envelope)
	fleet.requireDelivery(order, time.Second, fleet.victim)
}

// Anybody who knows the genesis record can present an unverifiable certificate with an honest peer's serial number.
// If its handshake ends after the real peer has connected, it must not replace the real peer's link.
func TestUnverifiedCertificateDoesNotReplaceALink(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 1)
	fleet.LossRate = 0
	victim := fleet.addPeer(wiredClass)
	impostor := fleet.addPeer(wiredClass, victim)
	config := impostor.config
	device := credentials.New(2).NewDevice(uint32(len(fleet.peers)+1), wiredClass)
	config.Certificate, config.DeviceKey = device.Certificate, device.Key
	var err error
	if impostor.Peer, err = New(0, config); err != nil {
		t.Fatal(err)
	}
	const firstEncryptedType = 0x10
	fleet.Filter = func(from, _ *virtualnet.Host, datagram []byte) bool {
		return from != impostor.host || datagram[0] < firstEncryptedType
	}
	fleet.Run(time.Second)
	honest := fleet.addPeer(wiredClass, victim)
	fleet.Run(time.Second)
	honestLink, establishedCount := victim.endpoint.FindLink(honest.getSerial()), victim.endpoint.Sessions().Counters().Established
	fleet.Filter = nil
	fleet.Run(10 * time.Second)
	if victim.endpoint.Sessions().Counters().Established == establishedCount {
		t.Fatal("the impostor's handshake did not finish")
	}
	if !honestLink.IsOpen() || len(victim.banned) > 0 {
		t.Errorf("honest link open: %t, bans %v; expected it open and no ban", honestLink.IsOpen(), victim.banned)
	}
}

// appendScriptStep appends one message to the input of FuzzAuthenticatedMessages.
func appendScriptStep(script []byte, kind wire.Kind, body []byte) []byte {
	return wire.AppendLengthPrefixed(append(script, 1, byte(kind)), body)
}

// recordHonestScripts returns the messages that a peer sends in a join, a catch-up, broadcasts and a rotation.
func recordHonestScripts(t testing.TB) (scripts [][]byte) {
	fleet := newTestFleet(t, 1)
	source := fleet.addPeer(wiredClass)
	messagesByKind := map[wire.Kind]int{}
	var whole []byte
	recordMessage := func(_ *link.Link, message *link.Message) bool {
		if messagesByKind[message.Kind]++; messagesByKind[message.Kind] <= 3 {
			step := appendScriptStep(nil, message.Kind, slices.Concat(message.Body, message.Tail))
			scripts, whole = append(scripts, step), append(whole, step...)
		}
		return true
	}
	source.filterOutgoing = recordMessage
	var orders []credentials.Order
	for _, payloadSize := range []int{10, 1500, 10, 1500} {
		if len(orders) == 2 {
			fleet.addPeer(wiredClass, source).filterOutgoing = recordMessage
			fleet.settle()
		}
		orders = append(orders, fleet.newOrder(payloadSize))
		source.Publish(fleet.Now(), 0, orders[len(orders)-1].File)
		fleet.settle()
	}
	source.Publish(fleet.Now(), 0, fleet.keys.Revoke(record.DeviceKey{1}))
	fleet.settle()
	_, rotation := fleet.keys.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(orders...)}})
	source.Publish(fleet.Now(), 0, rotation)
	fleet.addPeer(wiredClass, source).filterOutgoing = recordMessage
	fleet.settle()
	return append(scripts, whole)
}

// FuzzAuthenticatedMessages sends a script from an enrolled neighbor. Each step is a delay, a kind and a body.
// A kind below wire.KindOverlay sends the body as the raw frames of one packet.
func FuzzAuthenticatedMessages(f *testing.F) {
	for _, script := range recordHonestScripts(f) {
		f.Add(script)
	}
	model := credentials.New(1).NewOrder("intake/14", credentials.Epoch, nil)
	for _, message := range buildControlMessages(credentials.New(1).Chain.NetworkID(), rand.New(rand.NewPCG(1, 1)), model) {
		f.Add(appendScriptStep(nil, message.Kind, message.Body))
	}
	f.Add(appendScriptStep(nil, 0, []byte{1, 9, 0, 0, 0, 1, 0xff, 2}))
	f.Fuzz(func(t *testing.T, script []byte) {
		fleet := newAttackedFleet(t)
		fleet.LossRate = 0
		for reader := wire.NewReader(script); reader.Len() > 0; {
			delay, kind, body := time.Duration(reader.Byte())*20*time.Millisecond, wire.Kind(reader.Byte()), reader.LengthPrefixed()
			l := fleet.attacker.endpoint.FindLink(fleet.victim.getSerial())
			if l != nil && kind < wire.KindOverlay {
				l.Session().Send(fleet.Now(), body)
			} else if l != nil {
				l.Send(link.Message{Kind: kind, Body: body})
			}
			fleet.Run(delay)
		}
		fleet.settle()
		// The seeds hold a real rotation, after which the fleet's keys sign nothing.
		if fleet.victim.Chain().Generation() == 1 {
			fleet.requireLiveDelivery(2000)
		}
		for _, id := range fleet.victim.deliveries {
			envelope, err := record.DecodeEnvelope(fleet.keys.Chain.NetworkID(), fleet.victim.stored[id][0])
			if err == nil {
				_, err = fleet.victim.Chain().VerifyEnvelope(envelope, nil)
			}
			if err != nil {
				t.Errorf("delivered order %s is invalid: %v", id, err)
			}
		}
		if len(fleet.victim.deliveries) != len(fleet.victim.stored) {
			t.Errorf("%d deliveries of %d orders", len(fleet.victim.deliveries), len(fleet.victim.stored))
		}
		if slices.Contains(fleet.victim.banned, fleet.honest.getSerial()) || len(fleet.honest.banned) > 0 {
			t.Errorf("an honest peer was banned: victim's bans %v, its neighbor's %v", fleet.victim.banned, fleet.honest.banned)
		}
	})
}

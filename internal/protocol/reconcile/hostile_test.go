package reconcile

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// falsifyAnswer replaces the entries of an answer with orders that do not exist.
func falsifyAnswer(message *link.Message) {
	answer, _ := DecodeAnswer(message.Body)
	for _, result := range answer.Ranges {
		for index := range result.Entries {
			entry := &result.Entries[index]
			hash := sha256.Sum256(binary.BigEndian.AppendUint32(entry.ID[:], answer.Salt))
			copy(entry.ID[4:], hash[:])
		}
	}
	message.Body = answer.Encode()
}

// Sync protocols that bind a peer to its first partner hang when that partner never finishes.
func TestPartnerThatNeverFinishesIsReplaced(t *testing.T) {
	for name, filter := range map[string]func(now time.Duration, message *link.Message) bool{
		"silent after its digest":  func(_ time.Duration, message *link.Message) bool { return message.Kind == KindDigest },
		"silent after its listing": func(_ time.Duration, message *link.Message) bool { return message.Kind != transfer.KindEnvelope },
		"trickles": func(_ time.Duration, message *link.Message) bool {
			return message.Kind != transfer.KindEnvelope || message.Key%64 == 0
		},
		"unknown protocol version": func(_ time.Duration, message *link.Message) bool {
			if message.Kind != KindDigest {
				message.Kind = wire.KindReconcile + 15
			}
			return true
		},
		"always busy": func(_ time.Duration, message *link.Message) bool { // The protocol has no refusal, but this postpones too.
			if message.Kind == transfer.KindEnvelope {
				*message = link.Message{Kind: transfer.KindOffer, Body: transfer.Offer{Prefix: message.Key, IsPartial: true}.Encode()}
			}
			return true
		},
		"lists orders that do not exist": func(_ time.Duration, message *link.Message) bool {
			if message.Kind == KindAnswer {
				falsifyAnswer(message)
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, orders := newFleet(t, 1), getMonth()
			hostile, honest, returning := f.addNode(cellular, orders), f.addNode(cellular, orders), f.addNode(cellular, nil)
			hostile.filter = func(_ *link.Link, message *link.Message) bool { return filter(f.Now(), message) }
			hostile.host.Delay = time.Millisecond
			returning.dial(hostile)
			f.waitUntil(10*time.Second, "first query", func() bool { return hostile.receivedCounts[KindQuery] > 0 })
			returning.dial(honest)
			returning.waitForOrders(len(orders), 20*time.Second)
			f.waitUntil(time.Minute, "synchronized", func() bool { return returning.getStatus().Synchronized })
			if !strings.Contains(returning.log.String(), `msg="changing catch-up partner" reason=`) {
				t.Errorf("no reason was logged:\n%s", &returning.log)
			}
			if len(returning.errors) > 0 {
				t.Errorf("a partner was accused without proof: %v", returning.errors)
			}
		})
	}
}

// Fast neighbors claim to be ahead and then serve nothing. Asking each of them in turn outlasts the live deadline.
func TestStallersDoNotDelayAnOrderThatAnotherPartnerListed(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(1, credentials.Epoch, 1, record.MaxPayloadSize)
	returning := f.addNode(record.LinkClass{UplinkKbit: 200, DownlinkKbit: 300, MTU: 1280}, nil)
	for range 4 {
		staller := f.addNode(record.LinkClass{UplinkKbit: 20000, DownlinkKbit: 50000, MTU: 1500}, orders)
		staller.filter = func(_ *link.Link, message *link.Message) bool { return message.Kind == KindDigest }
		returning.dial(staller)
	}
	honest := f.addNode(record.LinkClass{UplinkKbit: 250, DownlinkKbit: 1000, MTU: 1280}, orders)
	returning.dial(honest)
	f.waitUntil(time.Minute, "a listing", func() bool { return returning.transfer.CountListed() > 0 })
	t.Logf("fetched in %v", returning.waitForOrders(1, 20*time.Second))
}

func TestFalseListingsCostBoundedBytes(t *testing.T) {
	f := newFleet(t, 1)
	hostile, victim := f.addNode(cellular, getMonth()), f.addNode(cellular, nil)
	hostile.filter = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == KindAnswer {
			falsifyAnswer(message)
		}
		return true
	}
	victim.dial(hostile)
	for range 3600 {
		f.Run(time.Second)
		expectAtMost(t, "missing orders", victim.transfer.CountListed(), 256)
	}
	expectAtMost(t, "bytes sent in an hour", victim.host.SentBytes, 1<<20)
}

func TestInvalidDataIsProofOfMisbehavior(t *testing.T) {
	for _, test := range []struct {
		name        string
		class       record.LinkClass
		payloadSize int
	}{{"signature", cellular, 128}, {"payload", cellular, 8000}, {"piece", radio, 8000}} {
		t.Run(test.name, func(t *testing.T) {
			f, orders := newFleet(t, 1), newOrders(1, credentials.Epoch, 1, test.payloadSize)
			hostile, honest, returning := f.addNode(cellular, orders), f.addNode(cellular, orders), f.addNode(test.class, nil)
			hostile.filter = func(_ *link.Link, message *link.Message) bool {
				if message.Kind == transfer.KindPiece || message.Kind == transfer.KindEnvelope && test.name == "signature" {
					message.Tail = bytes.Clone(message.Tail)
					clear(message.Tail[len(message.Tail)-64:])
				}
				return true
			}
			returning.dial(hostile)
			f.waitUntil(time.Minute, "an error", func() bool { return len(returning.errors) > 0 })
			if !errors.Is(returning.errors[0], wire.ErrMisbehavior) || len(returning.disk) != 0 {
				t.Fatalf("error %v and %d orders, expected proof and none", returning.errors[0], len(returning.disk))
			}
			returning.dial(honest)
			returning.waitForOrders(1, time.Minute)
		})
	}
}

func TestClientThatRequestsEverythingRepeatedlyIsBounded(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(40, credentials.Epoch, 1, 16384)
	server, leech, returning := f.addNode(cellular, orders), f.addNode(cellular, orders), f.addNode(cellular, nil)
	leech.dial(server)
	f.waitUntil(10*time.Second, "link", func() bool { return leech.endpoint.FindLink(server.serial) != nil })
	// It claims to be empty, and never uses what it gets.
	leech.filter = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == KindDigest {
			message.Body = (&Digest{Stage: StageFinal}).Encode()
		}
		return true
	}
	leech.sendDigest(f.Now(), leech.partners.Get(leech.endpoint.FindLink(server.serial)), StageProbe)
	request := transfer.Request{Lifetime: transfer.MaxLifetime}
	for _, order := range orders {
		item := transfer.RequestItem{Prefix: order.ID.Prefix(), Form: transfer.FormShards, Count: 16, Indexes: transfer.IndexSet{0xff, 0xff}}
		request.Items = append(request.Items, item)
	}
	returning.dial(server)
	for second := range 120 {
		request.FirstTag++
		leech.endpoint.FindLink(server.serial).Send(link.Message{Kind: transfer.KindRequest, Body: request.Encode()})
		f.Run(time.Second)
		if l := server.endpoint.FindLink(leech.serial); l != nil {
			expectAtMost(t, "queued bytes", l.QueuedBytes(link.PriorityCatchUp), 896<<10)
		}
		if second == 15 && len(returning.disk) < len(orders) {
			t.Errorf("the honest client has %d of %d orders after 15 s", len(returning.disk), len(orders))
		}
	}
	expectAtMost(t, "pieces sent to the repeating client", leech.receivedCounts[transfer.KindPiece], 2*16*len(orders))
}

// Budgets that belong to a link are reset by reconnecting. The clients here discard their disks every 20 s.
func TestReconnectingDoesNotResetTheQuota(t *testing.T) {
	const orderCount, payloadSize, copyBytes = 128, 16384, 128 * 16384 * 3 / 2
	metered := cellular
	metered.Metered = true
	for _, test := range []struct {
		class                   record.LinkClass
		leechCount, extraCopies int // the latter for all clients together
	}{{metered, 1, 0}, {record.LinkClass{UplinkKbit: 20000, DownlinkKbit: 50000, MTU: 1500}, 3, 3}} {
		f, orders := newFleet(t, 1), newOrders(orderCount, credentials.Epoch, 1, payloadSize)
		server := f.addNode(test.class, orders)
		for range test.leechCount {
			f.addNode(metered, nil)
		}
		// The limits apply from the one renewal in an hour, which an honest client needs after a second loss of its disk.
		firstCopyBytes, pieceBytes := 0, 0
		for round := range 8 {
			for _, leech := range f.nodes[1:] {
				clear(leech.disk)
				leech.start()
				leech.dial(server)
			}
			if f.Run(20 * time.Second); round == 0 {
				firstCopyBytes = int(server.getStatus().ServedBytes)
			}
			for _, leech := range f.nodes[1:] {
				if round > 0 {
					pieceBytes += leech.receivedBytes[transfer.KindPiece]
				}
				if round < 2 {
					leech.waitForOrders(orderCount, 0)
				}
			}
		}
		expectAtMost(t, "bytes served on the first links", firstCopyBytes, test.leechCount*copyBytes)
		expectAtMost(t, "bytes served on seven further links of each client",
			int(server.getStatus().ServedBytes)-firstCopyBytes, (test.leechCount+test.extraCopies)*copyBytes)
		expectAtMost(t, "bytes of pieces received on them", pieceBytes, (test.leechCount+test.extraCopies)*copyBytes)
		other := f.addNode(metered, nil)
		other.dial(server)
		other.waitForOrders(orderCount, 20*time.Second)
		f.nodes[1].waitForOrders(orderCount, time.Hour)
	}
}

func TestMeteredLeafServesOnlyWhenItIsNeeded(t *testing.T) {
	metered := record.LinkClass{UplinkKbit: 200, DownlinkKbit: 300, MTU: 1280, Metered: true}
	orders := getMonth()[400:]
	newLeaf := func(relayOrders []credentials.Order) (*fleet, *node) {
		f := newFleet(t, 1)
		leaf := f.addNode(metered, orders)
		leaf.dial(f.addNode(cellular, relayOrders), f.addNode(cellular, relayOrders), f.addNode(cellular, relayOrders))
		return f, leaf
	}
	f, leaf := newLeaf(orders)
	f.Run(10 * time.Second)
	f.addNode(cellular, nil).dial(leaf)
	f.Run(10 * time.Minute)
	expectAtMost(t, "bytes served to a relay that has other sources", int(leaf.getStatus().ServedBytes), 8<<10)

	spur := f.addNode(metered, nil)
	spur.dial(leaf)
	spur.waitForOrders(len(orders), catchUpDeadline)

	f, _ = newLeaf(nil) // only the leaf holds the orders
	for _, relay := range f.nodes[1:] {
		relay.waitForOrders(len(orders), catchUpDeadline)
	}
}

// Servers that accept every sync run out of memory and uplink when a region returns through a few seeds.
func TestConcurrentCatchUpsAreCappedAndSpreadBeyondTheSeed(t *testing.T) {
	if testing.Short() {
		t.Skip("long single-threaded simulation")
	}
	f, orders := newFleet(t, 1), newOrders(24, credentials.Epoch, 1, 4096)
	seed := f.addNode(cellular, orders)
	for range 100 {
		f.addNode(cellular, nil).dial(seed)
	}
	returning := f.nodes[1:]
	for index, n := range returning {
		n.dial(returning[(index+1)%len(returning)], returning[(index+10)%len(returning)])
	}
	f.waitUntil(catchUpDeadline, "every peer complete", func() bool {
		queuedBytes := 0
		for l := range seed.endpoint.Links() {
			queuedBytes += l.QueuedBytes(link.PriorityCatchUp)
		}
		expectAtMost(t, "queued bytes", queuedBytes, 1<<20)
		return t.Failed() || !slices.ContainsFunc(returning, func(n *node) bool { return len(n.disk) < len(orders) })
	})
	expectAtMost(t, "bytes served by the seed", int(seed.getStatus().ServedBytes), len(returning)*len(orders)*4096/2)
}

// FuzzHandleMessage injects a message in the middle of a catch-up, as if the partner had sent it.
// Whatever it says, the catch-up must finish on time with a second, honest partner.
func FuzzHandleMessage(f *testing.F) {
	orders := slices.Concat(getMonth()[:3], newOrders(1, credentials.Epoch-29*day, 1, 5000))
	entry := ListedEntry{Listing: transfer.Listing{ID: orders[0].ID, IssuedAt: credentials.Epoch, PayloadSize: 128}}
	for kind, body := range [][]byte{
		(&Digest{From: 1, Until: credentials.Epoch, Count: 9}).Encode(),
		(&Query{EntryLimit: 9, Ranges: []QueryRange{{Keys: (&Digest{Until: credentials.Epoch}).getRange(), IsList: true, ShortIDs: []uint32{1}}}}).Encode(),
		(&Answer{Ranges: []RangeAnswer{{Entries: []ListedEntry{entry}}, {Outcome: OutcomeDifferent, Count: 3}}}).Encode(),
		orders[0].ID[:8],
		append(orders[0].ID[:8:8], 3),
		(&Answer{Ranges: []RangeAnswer{{Entries: []ListedEntry{entry}}}}).Encode(),
	} {
		for _, delay := range []uint8{3, 6, 12, 30} {
			f.Add(uint8(kind), delay, body)
		}
	}
	f.Fuzz(func(t *testing.T, kind, delay uint8, body []byte) {
		network := newFleet(t, 1)
		holder, returning := network.addNode(cellular, orders), network.addNode(radio, nil)
		returning.dial(holder)
		network.Run(time.Duration(delay) * 200 * time.Millisecond)
		for _, n := range network.nodes {
			for l := range n.endpoint.Links() {
				message := bytes.Clone(body)
				if c := n.partners.Get(l).comparison; c != nil && c.query != nil && len(message) >= 4 {
					binary.BigEndian.PutUint32(message, c.query.Salt)
				}
				err := n.HandleMessage(network.Now(), l, wire.KindReconcile+wire.Kind(kind%6), message)
				if err != nil && !errors.Is(err, wire.ErrMalformed) && !errors.Is(err, wire.ErrMisbehavior) {
					t.Fatalf("unclassified error: %v", err)
				}
			}
		}
		returning.dial(network.addNode(cellular, orders))
		returning.waitForOrders(len(orders), catchUpDeadline)
	})
}

func TestClientGetsNothingThatItsDigestClaims(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()
	f.LossRate = 0 // A request is not retransmitted.
	server, client := f.addNode(cellular, orders), f.addNode(cellular, orders)
	client.dial(server)
	f.Run(5 * time.Second)
	l := client.endpoint.FindLink(server.serial)
	everything := QueryRange{Keys: orderset.Range{To: orderset.MaxKey}, IsList: true}
	l.Send(link.Message{Kind: KindQuery, Body: (&Query{EntryLimit: MaxListedEntries, Ranges: []QueryRange{everything}}).Encode()})
	request := transfer.Request{FirstTag: 1, Lifetime: time.Second, Items: []transfer.RequestItem{{Prefix: orders[599].ID.Prefix()}}}
	l.Send(link.Message{Kind: transfer.KindRequest, Body: request.Encode()})
	f.Run(5 * time.Second)
	if count := client.receivedCounts[KindAnswer]; count != 1 {
		t.Fatalf("%d answers, expected 1", count)
	}
	expectAtMost(t, "bytes of the answer", client.receivedBytes[KindAnswer], 10)
	expectAtMost(t, "served bytes", int(server.getStatus().ServedBytes), 0)
}

func TestUnproductiveComparisonBacksOff(t *testing.T) {
	f := newFleet(t, 1)
	f.history = newSharedHistory(9000, credentials.Epoch)
	victim, partner := f.addNode(radio, nil), f.addNode(cellular, newOrders(1, credentials.Epoch, 1, 128))
	partner.filter = func(_ *link.Link, message *link.Message) bool {
		if answer, err := DecodeAnswer(message.Body); err == nil && message.Kind == KindAnswer {
			for index, asked := range victim.activeQuery.Ranges {
				if answer.Ranges[index] = (RangeAnswer{}); !asked.IsList {
					answer.Ranges[index] = RangeAnswer{Outcome: OutcomeDifferent, Count: 1}
				}
			}
			message.Body = answer.Encode()
		}
		return true
	}
	victim.dial(partner)
	f.Run(15 * time.Minute)
	partner.resetCounters()
	f.Run(time.Hour)
	if count := partner.receivedCounts[KindQuery]; count == 0 || count > 10 {
		t.Errorf("%d queries in an hour, expected 1 to 10", count)
	}
}

package chain

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func (n *testNode) authorize(remote *testNode) error {
	return n.AuthorizeCertificate(n.fleet.Now(), remote.device.Certificate, false)
}

func TestRevocationClosesLinksAndOutlivesRotations(t *testing.T) {
	f := newTestFleet(t)
	entry, neighbor, offline, stolen := f.addNode(f.genesis), f.addNode(f.genesis), f.addNode(f.genesis), f.addNode(f.genesis)
	neighbor.connect(entry, stolen)
	entry.publish(f.genesis.Revoke(stolen.device.Certificate.DeviceKey))
	f.waitUntil("the end of the link", func() bool { return neighbor.findLink(stolen) == nil && neighbor.IsSaved() })
	neighbor.restart()
	f.expectError(neighbor.authorize(stolen), ErrRevoked)

	offline.connect(neighbor)
	f.waitUntil("the revocation", func() bool { return offline.authorize(stolen) != nil })

	network := f.genesis
	for range 2 {
		var file *record.File
		network, file = network.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{RevokedDevices: neighbor.Status().RevokedDevices}})
		neighbor.publish(file)
	}
	fresh := f.addNode(f.genesis)
	f.waitForChain(network, offline)
	fresh.connect(offline)
	f.waitForChain(network, fresh)
	fresh.restart()
	f.expectError(fresh.authorize(stolen), ErrRevoked)
	if count := fresh.Status().UncommittedRevocationCount; count != 0 || len(fresh.disk) != 3 {
		t.Errorf("%d uncommitted revocations and %d states, expected 0 and 3", count, len(fresh.disk))
	}
}

func TestRevocationsPublishedAtDifferentPeersMerge(t *testing.T) {
	f := newTestFleet(t)
	nodes := []*testNode{f.addNode(f.genesis), f.addNode(f.genesis), f.addNode(f.genesis)}
	for i := range 30 {
		nodes[i%3].publish(f.genesis.Revoke(record.DeviceKey{byte(i)}))
	}
	nodes[1].connect(nodes[0], nodes[2])
	for _, n := range nodes {
		f.waitUntil("all revocations", func() bool { return len(n.amendments.current) == 30 })
	}
}

func TestRevocationThatARotationOmitsStaysInForce(t *testing.T) {
	f := newTestFleet(t)
	n, stolen := f.addNode(f.genesis), f.addNode(f.genesis)
	second, drafted := sealOrders(f.genesis)
	n.publish(f.genesis.Revoke(stolen.device.Certificate.DeviceKey))
	partitioned := f.addNode(f.genesis)
	partitioned.publish(drafted)
	n.dial(partitioned)
	f.waitForChain(second, n)
	n.restart()
	if f.expectError(n.authorize(stolen), ErrRevoked); n.Status().UncommittedRevocationCount != 1 {
		t.Errorf("status %+v, expected one uncommitted revocation", n.Status())
	}
}

func TestRetiredEnrollmentKeyKeepsOnlyWhatItIssued(t *testing.T) {
	f := newTestFleet(t)
	entry, relay, leaf, genuine := f.addNode(f.genesis), f.addNode(f.genesis), f.addNode(f.genesis), f.addNode(f.genesis)
	leaf.isLeaf = true
	leaf.restart()
	issued := []*record.Certificate{entry.device.Certificate, relay.device.Certificate, leaf.device.Certificate, genuine.device.Certificate}
	for serial := range uint32(500) {
		issued = append(issued, &record.Certificate{Serial: 100 + serial, Issuer: issued[0].Issuer})
	}
	minted := f.addDevice(f.genesis, f.genesis.NewDevice(400, cellularClass))
	relay.connect(entry, leaf, minted)
	second, file := f.genesis.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true, Draft: record.RotationDraft{IssuedCertificates: issued}})
	entry.publish(file)
	f.waitForChain(second, relay, leaf)
	if relay.findLink(minted) != nil || !relay.carriesOrdersFrom(leaf) || !leaf.carriesOrdersFrom(relay) {
		t.Fatal("expected only the minted certificate's link to close")
	}
	if size := leaf.receivedBytes[KindPages]; size > 5000 {
		t.Errorf("the leaf fetched %d bytes, expected one page", size)
	}
	genuine.connect(leaf)

	minted.filter = dropKind(KindPages)
	minted.dial(leaf)
	if f.RunUntil(time.Minute, func() bool { return leaf.carriesOrdersFrom(minted) }) {
		t.Error("the leaf accepted orders from a minted certificate")
	}
	relay.restart()
	for _, n := range []*testNode{relay, leaf} {
		f.expectError(n.authorize(minted), ErrNotIssued)
		f.expectError(n.authorize(genuine), nil)
	}
}

func TestUnknownIssuerGetsASessionForTheChainOnly(t *testing.T) {
	f := newTestFleet(t)
	stale := f.addNode(f.genesis)
	second, file := f.genesis.Rotate(credentials.RotationOptions{
		RetireEnrollmentKey: true, Draft: record.RotationDraft{IssuedCertificates: []*record.Certificate{stale.device.Certificate}},
	})
	recent := f.addDevice(second, second.NewDevice(2, cellularClass))
	recent.publish(file)
	stale.dial(recent)
	f.waitUntil("the link", func() bool { return stale.findLink(recent) != nil })
	if l := stale.findLink(recent); !stale.IsChainOnly(l) || !stale.IsBlocked(l) {
		t.Fatal("an unverified certificate got a full link")
	}
	f.waitUntil("the chain", func() bool { return stale.Chain().Generation() == 2 && stale.findLink(recent) == nil })
	f.Run(5 * time.Second)
	stale.connect(recent)
}

func TestUnknownIssuersAreRateLimitedAndReplaceNoLink(t *testing.T) {
	f := newTestFleet(t)
	n, neighbor := f.addNode(f.genesis), f.addNode(f.genesis)
	n.connect(neighbor)
	device := f.genesis.NewDevice(99, cellularClass)
	device.Certificate.Serial = neighbor.device.Certificate.Serial
	device.Certificate.Issuer[0]++
	original, impostor := n.findLink(neighbor), *device.Certificate
	outsider := f.addDevice(rotateKeys(f.genesis, 1, ""), device)
	outsider.filter = dropKind(KindRotations)
	outsider.dial(n)
	if f.waitUntil("the outsider's link", func() bool { return n.links.Len() == 2 }); n.findLink(neighbor) != original {
		t.Fatal("an unverified certificate replaced the link of its serial number")
	}
	admittedCount := 0
	for impostor.Serial = 100; impostor.Serial < 1100; impostor.Serial++ {
		if f.Run(10 * time.Millisecond); n.AuthorizeCertificate(f.Now(), &impostor, false) == nil {
			admittedCount++
		}
	}
	if admittedCount < 2 || admittedCount > 4 {
		t.Errorf("admitted %d of 1000 in 10 s, expected 2 to 4", admittedCount)
	}
}

// Outsiders hold both inbound chain-only links, one under the serial number of the stale peer's only neighbor,
// and take every token of the inbound budget. With one limit for both directions, the stale peer never learned the chain.
func TestOutsidersCannotKeepAStalePeerFromTheChain(t *testing.T) {
	for _, neighborSerial := range []uint32{1, 100} { // below and above the stale peer's, which decides simultaneous dials
		f := newTestFleet(t)
		stale := f.addDevice(f.genesis, f.genesis.NewDevice(50, cellularClass))
		second, file := f.genesis.Rotate(credentials.RotationOptions{
			RetireEnrollmentKey: true, Draft: record.RotationDraft{IssuedCertificates: []*record.Certificate{stale.device.Certificate}},
		})
		neighbor := f.addDevice(second, second.NewDevice(neighborSerial, cellularClass))
		neighbor.publish(file)
		var forged record.Certificate
		for _, serial := range []uint32{neighborSerial, 200} {
			device := f.genesis.NewDevice(300+serial, cellularClass)
			device.Certificate.Serial = serial
			device.Certificate.Issuer[0]++
			forged = *device.Certificate
			outsider := f.addDevice(second, device)
			outsider.publish(file)
			outsider.filter = func(*link.Link, *link.Message) bool { return false }
			outsider.dial(stale)
			f.waitUntil("the outsider's link", func() bool { return stale.findLink(outsider) != nil })
		}
		stale.dial(neighbor)
		forged.Serial++
		hasChain := f.RunUntil(minBlockedTimeout/2, func() bool {
			f.expectError(stale.AuthorizeCertificate(f.Now(), &forged, false), record.ErrUnknownIssuer)
			return stale.Chain().Generation() == 2
		})
		if !hasChain {
			t.Errorf("neighbor serial %d: generation is %d, expected 2", neighborSerial, stale.Chain().Generation())
		}
	}
}

// A handshake is authorized without a signature check while its issuer is unknown. If the rotation that
// names the issuer arrives before the handshake completes, the signature must still be checked.
func TestCertificateIsVerifiedIfItsIssuerBecomesKnownDuringTheHandshake(t *testing.T) {
	f := newTestFleet(t)
	f.LossRate = 0
	n := f.addNode(f.genesis)
	second, file := f.genesis.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true})
	device := second.NewDevice(2, cellularClass)
	device.Certificate.Operator = true
	forger := f.addDevice(f.genesis, device)
	f.Run(comparisonTimeout)
	forger.dial(n)
	f.waitUntil("the authorization", func() bool { return n.unknownPeers.unverifiedUntil > 0 })
	n.publish(file)
	if f.RunUntil(time.Minute, func() bool { return n.findLink(forger) != nil }) || n.signatureCount != 2*credentials.Threshold+1 {
		t.Errorf("link %v after %d signature checks, expected a refusal", n.findLink(forger), n.signatureCount)
	}
}

func TestRetirementOfAWholeFleetSpreadsQuickly(t *testing.T) {
	f := newTestFleet(t)
	nodes := []*testNode{f.addNode(f.genesis), f.addNode(f.genesis), f.addNode(f.genesis)}
	nodes[1].connect(nodes[0], nodes[2])
	var issued []*record.Certificate
	for _, n := range nodes {
		issued = append(issued, n.device.Certificate)
	}
	for serial := uint32(10); len(issued) < 60000; serial++ {
		issued = append(issued, &record.Certificate{Serial: serial, Issuer: issued[0].Issuer})
	}
	second, file := f.genesis.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true, Draft: record.RotationDraft{IssuedCertificates: issued}})
	nodes[0].publish(file)
	start, last := f.Now(), nodes[2]
	isComplete := f.RunUntil(2*time.Minute, func() bool { return last.Chain().Generation() == 2 && len(last.disk) == 2 })
	t.Logf("rotation of %d bytes, %d bytes of pages over two hops in %v", len(second.Chain.Head().Encode()), last.receivedBytes[KindPages], f.Now()-start)
	if !isComplete {
		t.Errorf("%d pages are missing", last.Status().MissingPageCount)
	}
}

// Known failure: a revoked device loses every link without learning why, so its operator suspects the network.
func TestRevokedDeviceLearnsOfItsRevocation(t *testing.T) {
	f := newTestFleet(t)
	f.LossRate = 0 // The revocation is sent once on each link.
	neighbor, stolen := f.addNode(f.genesis), f.addNode(f.genesis)
	neighbor.connect(stolen)
	neighbor.publish(f.genesis.Revoke(stolen.device.Certificate.DeviceKey))
	f.waitUntil("the end of the link", func() bool { return stolen.findLink(neighbor) == nil && stolen.IsSaved() })
	stolen.restart()
	f.expectError(stolen.Status().CertificateError, ErrRevoked)
}

package peer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestEnvelopeThatOvertakesTheHeadOfAForkRaisesAnAlarmAndNoBan(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	first := f.addPeer(wiredClass)
	second := f.addPeer(wiredClass, first)
	f.settle()
	for _, p := range f.peers {
		p.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != chain.KindHead }
	}
	otherKeys, otherRotation := f.keys.Rotate(credentials.RotationOptions{Branch: "other"})
	f.rotateAt(first)
	f.requirePublication(second, otherRotation, nil)
	f.requirePublication(second, otherKeys.NewOrder("drill", credentials.Epoch, nil).File, nil)
	if f.settle(); len(first.banned) > 0 || !first.chain.HasForkAlarm() {
		t.Errorf("bans %v and fork alarm %v, expected none and true", first.banned, first.chain.HasForkAlarm())
	}
}

func TestPinnedPeerPushesNoPublicationOfTheAbandonedBranch(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	misled, falseKeys := f.addMisledPeer()
	honest := f.addPeer(wiredClass)
	f.addPeer(wiredClass, honest) // Only a measured relay gets pushes.
	f.settle()
	f.requirePublication(misled, falseKeys.NewOrder("intake/14", credentials.Epoch, []byte("open")).File, nil)
	f.pinTrueChain(misled)
	misled.overlay.SetBootstrap(f.Now(), []netip.AddrPort{honest.host.Address}, nil)
	if f.settle(); len(honest.banned) > 0 {
		t.Errorf("bans %v, expected none", honest.banned)
	}
}

func TestPinAbandonsNoOrderThatBothBranchesAuthorize(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station := f.addPeer(wiredClass)
	_, firstDraft := f.keys.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{IssuedAt: credentials.Epoch}})
	f.keys, _ = f.keys.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{IssuedAt: credentials.Epoch + 1}})
	order := f.newOrder(100)
	f.requirePublication(station, firstDraft, nil)
	f.requirePublication(station, order.File, nil)
	f.pinTrueChain(station)
	if abandoned := station.ListAbandonedOrders(); len(abandoned) > 0 || !station.orderSet.IsDurable(order.ID) {
		t.Errorf("abandoned orders %v, expected none", abandoned)
	}
}

func TestTrueOrderReplacesTheSameHeaderOfAnAbandonedBranch(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	misled, falseKeys := f.addMisledPeer()
	header := record.Header{Subject: "intake/14", IssuedAt: credentials.Epoch, Nonce: [8]byte{1}}
	genuine, forged := f.keys.SignOrder(header, []byte("close")), falseKeys.SignOrder(header, []byte("close"))
	f.requirePublication(misled, forged.File, nil)
	if f.pinTrueChain(misled); !slices.Contains(misled.ListAbandonedOrders(), genuine.ID) {
		t.Fatal("the order of the false branch is not abandoned")
	}
	honest := f.addPeer(wiredClass, misled)
	f.requirePublication(honest, genuine.File, nil)
	f.requireDelivery(genuine, time.Minute, misled)
	if f.restart(misled); len(misled.ListAbandonedOrders()) > 0 {
		t.Errorf("abandoned orders %v, expected none", misled.ListAbandonedOrders())
	}
}

func TestUndoingAPinHoldsTheOrdersOfThatBranchAgain(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station := f.addPeer(wiredClass)
	otherKeys, _ := f.keys.Rotate(credentials.RotationOptions{Branch: "other"})
	f.rotateAt(station)
	order := f.newOrder(100)
	f.requirePublication(station, order.File, nil)
	station.Pin(f.Now(), 0, otherKeys.Chain)
	if f.settle(); station.orderSet.Contains(order.ID) {
		t.Fatal("the first pin abandoned no order")
	}
	f.pinTrueChain(station)
	if hold := station.assessOrder(order.ID).Status; hold.IsHeld() {
		t.Errorf("hold %v, expected none", hold)
	}
	f.requireDelivery(order, 2*time.Minute, f.addPeer(cellularClass, station))
}

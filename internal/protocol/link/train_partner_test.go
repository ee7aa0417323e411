package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func TestPeersBehindNATLeaveEchoesForAPublicPeer(t *testing.T) {
	network := virtualnet.New(1, 0)
	hub := newTestNode(network, 1, record.LinkClass{UplinkKbit: 64, DownlinkKbit: 1000, MTU: 1280})
	public, translated := newTestNode(network, 2, cellular), newTestNode(network, 3, cellular)
	translated.SetPublic(0, false)
	connect(t, network, public, hub)
	connect(t, network, translated, hub)
	for serial := range uint32(manyLinkCount) {
		connect(t, network, newTestNode(network, 4+serial, cellular), hub)
	}
	network.Run(5 * time.Minute)
	const echoSize = 50
	countEchoes := func(node *testNode) (count int) {
		for hub.FindLink(node.getSerial()).takeTrainBudget(network.Now(), &hub.access.echoBudget, 1, echoSize) == 1 {
			count++
		}
		return count
	}
	if first, second := countEchoes(translated), countEchoes(public); min(first, second) < 2*edgeEchoCount+innerEchoCount {
		t.Errorf("%d echoes for the peer behind NAT and then %d for the public one, expected those of a train each", first, second)
	}
}

func TestVerificationStartsWithTheNearestPartnerAgain(t *testing.T) {
	network := virtualnet.New(1, 0)
	hub, near, distant := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular), newTestNode(network, 3, cellular)
	near.host.Delay, distant.host.Delay = 5*time.Millisecond, time.Second
	nearLink := connect(t, network, hub, near)
	connect(t, network, hub, distant)
	network.Run(5 * time.Minute)
	meter := &hub.access.uplink
	nearLink.path.trainCounts[directionUp] = 8
	hub.requestVerification(network.Now(), meter)
	hub.runMeasurements(network.Now())
	if meter.train == nil || meter.train.link != nearLink {
		t.Errorf("train %+v, expected one to the nearest partner", meter.train)
	}
}

package daemon

import (
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

func TestLinkStatusSaysWhichOrdersMeetTheDeadline(t *testing.T) {
	for _, test := range []struct {
		downlinkKbit  float64
		isMeasured    bool
		roundTrip     time.Duration
		expected      client.DeadlineCapacity
		expectedBytes int
	}{
		{8000, false, time.Second, client.CapacityUnknown, 0},
		{8000, true, time.Second, client.CapacityAnyOrder, 65536},
		{9.6, true, time.Second, client.CapacitySmallOrders, 15900},
		{8000, true, 12 * time.Second, client.CapacityNone, 0},
	} {
		core := peer.Status{Neighbors: []peer.NeighborStatus{{RoundTrip: time.Millisecond}, {Responsive: true, RoundTrip: test.roundTrip}}}
		core.Access.Downlink, core.Access.IsDownlinkMeasured = link.ConvertKbit(test.downlinkKbit), test.isMeasured
		status := describeLink(&core)
		if status.Deadline != test.expected || status.MaxOrderBytes != test.expectedBytes || (status.DownlinkKbit > 0) != test.isMeasured {
			t.Errorf("%+v: status %+v", test, status)
		}
	}
}

func TestStationOfACellHasTheCapacityOfItsChannel(t *testing.T) {
	core := peer.Status{Neighbors: []peer.NeighborStatus{{}}}
	core.Neighbors[0].Responsive, core.Neighbors[0].RoundTrip = true, time.Second
	core.Cell.Base, core.Cell.Kbit = netip.MustParseAddrPort("192.0.2.1:7450"), 9.6
	if status := describeLink(&core); status.DownlinkKbit != 9.6 || status.Deadline != client.CapacitySmallOrders {
		t.Errorf("status %+v, expected small orders at 9.6 kbit/s", status)
	}
}

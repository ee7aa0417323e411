package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func TestMeasurementExceedsAStatedRateUnlessItIsCapped(t *testing.T) {
	const realKbit = 40
	for name, test := range map[string]struct {
		statedKbit, expectedKbit float64
		isCapped                 bool
	}{
		"exact": {realKbit, realKbit, false}, "understated": {realKbit / 4, realKbit, false},
		"capped": {realKbit / 4, realKbit / 4, true}, "understated by less than half": {realKbit * 0.6, realKbit, false},
	} {
		network := virtualnet.New(1, 0.1)
		leaf := newTestNode(network, 1, record.LinkClass{UplinkKbit: 10, DownlinkKbit: test.statedKbit, MTU: 1280})
		config := leaf.config
		config.IsDownlinkCapped = test.isCapped
		leaf.Endpoint, leaf.host.DownlinkKbit = NewEndpoint(config, leaf), realKbit
		relay := newTestNode(network, 2, cellular)
		connect(t, network, leaf, relay)
		network.Run(2 * time.Minute)
		config.SavedState = leaf.encodeAccess()
		claimed := relay.FindLink(leaf.getSerial()).GetRemoteAccess()
		for source, access := range map[string]AccessEstimate{
			"measured": leaf.GetAccessEstimate(), "claimed": claimed, "restored": NewEndpoint(config, leaf).GetAccessEstimate(),
		} {
			if ratio := access.Downlink.Kbit() / test.expectedKbit; max(ratio, 1/ratio) > agreementRatio {
				t.Errorf("%s: %s downlink %.1f kbit/s, expected %.0f", name, source, access.Downlink.Kbit(), test.expectedKbit)
			}
		}
		if claimed.Uplink.Kbit() > 10 {
			t.Errorf("%s: claimed uplink %.1f kbit/s, expected at most the certificate's 10", name, claimed.Uplink.Kbit())
		}
	}
}

// Regression: trains overstated an exact rate by 1.25 times. The estimate then kept rising, and catch-up took 60% longer.
func TestSampleWithinTheErrorOfATrainKeepsAStatedDownlink(t *testing.T) {
	m := newRateMeter(directionDown, 1000, 50000, false)
	if limit := m.getLimit(ConvertKbit(1500)); limit != m.limit {
		t.Errorf("limit %.0f kbit/s for a sample of 1,500, expected the stated 1,000", limit.Kbit())
	}
}

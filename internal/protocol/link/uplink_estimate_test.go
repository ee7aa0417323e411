package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// Receivers of trains that overstate their downlinks make a round conclusive at a fraction of the uplink's rate.
func TestFullUplinkWithManyLinksGrowsAfterAConclusiveRound(t *testing.T) {
	network := virtualnet.New(1, 0)
	relay := newTestNode(network, 1, cellular)
	for serial := range uint32(minAggregateLinkCount) {
		connect(t, network, newTestNode(network, serial+2, cellular), relay)
	}
	network.Run(2 * time.Minute)
	meter := &relay.access.uplink
	meter.peak, meter.partnerLimit = meter.limit/10, 0
	relay.setRate(network.Now(), meter, meter.peak)
	for l := range relay.Links() {
		l.Send(Message{Kind: testKind, Priority: PriorityBody, Body: make([]byte, MaxMessageSize)})
	}
	relay.Flush(network.Now())
	if network.Run(20 * time.Second); meter.rate < meter.limit/2 {
		t.Errorf("uplink estimate %.0f kbit/s, expected at least half of %.0f", meter.rate.Kbit(), meter.limit.Kbit())
	}
}

func TestNearTrainPartnerIsPreferredToAFasterDistantOne(t *testing.T) {
	meter := rateMeter{direction: directionUp, round: new(rateRound)}
	var near, distant Link
	near.claims.remote.Downlink, near.path.minRoundTrip = ConvertKbit(50_000), 25*time.Millisecond
	distant.claims.remote.Downlink, distant.path.minRoundTrip = ConvertKbit(175_000), 3*time.Second
	const maxSelectionBias = 8 // of selectPartner, for a dialed link
	nearScore, distantScore := meter.scorePartner(&near), meter.scorePartner(&distant)
	if nearScore <= maxSelectionBias*distantScore {
		t.Errorf("the near partner scores %.0f, expected more than %d times %.0f", nearScore, maxSelectionBias, distantScore)
	}
}

func TestFirstGuessOfAPartnerDoesNotMakeARoundConclusive(t *testing.T) {
	sample := ConvertKbit(14)
	for partnerRate, expected := range map[Rate]bool{initialRate: false, 2 * initialRate: true} {
		round := rateRound{samples: []rateSample{{sample, partnerRate}}, largestReport: sample}
		if actual := round.isConclusive(); actual != expected {
			t.Errorf("partner of %.0f kbit/s: conclusive %t, expected %t", partnerRate.Kbit(), actual, expected)
		}
	}
}

package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

func TestCatchUpYieldsToOverflowButNotToRandomLoss(t *testing.T) {
	network := virtualnet.New(1, 0)
	e := newTestNode(network, 1, cellular).Endpoint
	for range 500 {
		e.loss.addSample(false, 4*lossSampleCount)
	}
	// receive lets packets arrive at a quarter of the estimate, and loses one in lossPeriod.
	receive := func(duration time.Duration, lossPeriod int) {
		for index := range int(duration / (4 * time.Millisecond)) {
			e.now += 4 * time.Millisecond
			e.access.downlink.loss.addSample(index%lossPeriod == 0, lossSampleCount)
			e.chargeArrival(1000)
			e.detectSharing(e.now, 0)
		}
	}
	if receive(2*time.Second, 2); e.GetYieldFactor() > 0.15 {
		t.Errorf("yield factor %.2f after 2 s at 50%% loss, expected at most 0.15", e.GetYieldFactor())
	}
	if receive(time.Minute, 5); e.GetYieldFactor() < 1 || e.IsDownlinkShared() {
		t.Errorf("yield factor %.2f, shared %t at 20%% loss, expected 1 and false", e.GetYieldFactor(), e.IsDownlinkShared())
	}
}

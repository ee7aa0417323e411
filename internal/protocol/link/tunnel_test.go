package link

import (
	"testing"
	"time"
)

func TestReturnToUDPDiscardsTheMeasurementsOfTCP(t *testing.T) {
	network, l, _ := newIdleLink(t)
	e := l.endpoint
	expected := e.GetAccessEstimate()
	if e.SetTunneled(network.Now(), true); !expected.IsRelay || e.GetAccessEstimate().IsRelay {
		t.Fatalf("estimates %+v by UDP and %+v by TCP, expected a relay and a leaf", expected, e.GetAccessEstimate())
	}
	e.setRate(network.Now(), &e.access.uplink, ConvertKbit(100))
	e.finishMTUMeasurement(network.Now(), baseMTU)
	e.SetTunneled(network.Now(), false)
	network.Run(time.Minute) // The first guess of the MTU is baseMTU too.
	if estimate := e.GetAccessEstimate(); estimate.MTU != expected.MTU || !estimate.IsRelay {
		t.Errorf("estimate %+v after the return, expected a relay with MTU %d", estimate, expected.MTU)
	}
}

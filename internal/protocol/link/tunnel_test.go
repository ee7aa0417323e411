package link

import "testing"

func TestReturnToUDPDiscardsTheMeasurementsOfTCP(t *testing.T) {
	network, l, _ := newIdleLink(t)
	e := l.endpoint
	expected := e.GetAccessEstimate()
	if e.SetTunneled(network.Now(), true); !expected.IsRelay || e.GetAccessEstimate().IsRelay {
		t.Fatalf("estimates %+v by UDP and %+v by TCP, expected a relay and a leaf", expected, e.GetAccessEstimate())
	}
	e.setRate(network.Now(), &e.access.uplink, ConvertKbit(100))
	e.finishMTUMeasurement(network.Now(), baseMTU)
	if e.SetTunneled(network.Now(), false); e.GetAccessEstimate() != expected {
		t.Errorf("estimate %+v after the return, expected %+v", e.GetAccessEstimate(), expected)
	}
}

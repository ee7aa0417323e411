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
	e.SetTunneled(network.Now(), false)
	status := e.GetAccessStatus()
	if status.Uplink != expected.Uplink || !status.IsRelay || status.IsUplinkMeasured || status.IsMTUMeasured {
		t.Errorf("status %+v after the return, expected an unmeasured relay with uplink %v", status, expected.Uplink)
	}
}

package link

import (
	"testing"
	"time"
)

func TestNearTrainPartnerIsPreferredToAFasterDistantOne(t *testing.T) {
	meter := rateMeter{direction: directionUp}
	var near, distant Link
	near.claims.remote.Downlink, near.path.minRoundTrip = ConvertKbit(50_000), 25*time.Millisecond
	distant.claims.remote.Downlink, distant.path.minRoundTrip = ConvertKbit(175_000), 3*time.Second
	const maxSelectionBias = 8 // of selectPartner, for a dialed link
	nearScore, distantScore := meter.scorePartner(&near), meter.scorePartner(&distant)
	if nearScore <= maxSelectionBias*distantScore {
		t.Errorf("the near partner scores %.0f, expected more than %d times %.0f", nearScore, maxSelectionBias, distantScore)
	}
}

package link

import (
	"testing"
	"time"
)

func TestMinRoundTripFollowsALastingDelayOnly(t *testing.T) {
	network, l, receiver := newIdleLink(t)
	const addedDelay = 700 * time.Millisecond
	originalDelay := receiver.host.Delay
	for _, step := range []struct {
		addedDelay, duration time.Duration
		isLonger             bool
	}{
		{addedDelay, time.Second / 2, false}, {0, 10 * time.Second, false},
		{addedDelay, 15 * time.Second, true}, {0, 10 * time.Second, false},
	} {
		receiver.host.Delay = originalDelay + step.addedDelay
		wasLonger := l.MinRoundTrip() > addedDelay
		for end := network.Now() + step.duration; network.Now() < end; network.Run(time.Second / 4) {
			if l.Probe(); !wasLonger && !step.isLonger && l.MinRoundTrip() > addedDelay {
				t.Fatalf("least round trip %v after a brief delay, expected the original one", l.MinRoundTrip())
			}
		}
		if isLonger := l.MinRoundTrip() > addedDelay; isLonger != step.isLonger {
			t.Fatalf("least round trip %v after %v with an added delay of %v", l.MinRoundTrip(), step.duration, step.addedDelay)
		}
	}
}

package transfer

import (
	"testing"
	"time"
)

func TestStallingMajorityLosesRankAndCannotLengthenTheTimeout(t *testing.T) {
	f := newFixture(t, narrowbandClass, wiredClass, wiredClass, wiredClass)
	now, promptTime := f.network.Now(), f.ranking.getResponseTime()
	f.addResponseTime(now, f.byLink.Get(f.links[0]), promptTime)
	timeout := f.GetTimeout()
	for range 50 {
		for _, l := range f.links[1:] {
			f.addResponseTime(now, f.byLink.Get(l), 2*promptTime+time.Second)
		}
	}
	if f.GetTimeout() > timeout {
		t.Errorf("the timeout grew from %v to %v", timeout, f.GetTimeout())
	}
	if prompt, stalling := f.EstimateCost(now, f.links[0]), f.EstimateCost(now, f.links[1]); stalling < 2*prompt {
		t.Errorf("a stalling source costs %.2f s, expected at least twice %.2f s", stalling, prompt)
	}
}

func TestTimeoutGrowsIfAllSourcesAreLate(t *testing.T) {
	f := newFixture(t, wiredClass, wiredClass, wiredClass)
	responseTime := 3 * f.GetTimeout()
	for range 50 {
		for _, l := range f.links {
			f.addResponseTime(f.network.Now(), f.byLink.Get(l), responseTime)
		}
	}
	if f.GetTimeout() < responseTime {
		t.Errorf("the timeout is %v, expected at least %v", f.GetTimeout(), responseTime)
	}
}

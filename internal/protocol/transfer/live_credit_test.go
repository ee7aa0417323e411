package transfer

import "testing"

func TestReconnectingDoesNotRenewLiveCredit(t *testing.T) {
	const quota = 1 << 20
	f := newFixture(t, wiredClass, wiredClass)
	now, l := f.network.Now(), f.links[0]
	n := &neighbor{link: l, client: f.server.admitClient(now, l, quota)}
	n.liveBytes += initialLiveCredit
	f.server.dismissClient(now, n, quota)
	if credit := f.server.liveBytes - f.server.admitClient(now, l, quota).liveBytes; credit > 0 {
		t.Errorf("live credit %d bytes after a reconnection, expected 0", credit)
	}
}

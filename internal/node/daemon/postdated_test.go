package daemon

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// A peer that does not know the time accepts a postdated order. That must neither move the window nor expire other
// orders, and publishing names it to a drafter whose correction it outranks.
func TestPostdatedOrderAffectsOnlyItsSubjectUntilAHigherVersionCorrectsIt(t *testing.T) {
	t.Parallel()
	now := time.Now().UnixMilli()
	postdated := network.NewOrder("gate", now+(365*24*time.Hour).Milliseconds(), []byte("open"))
	seed := enrollPeer(t, 1).start()
	if result, err := seed.Publish(t.Context(), postdated.File); err != nil || !result.TimeUnknown {
		t.Fatalf("result %+v, error %v, expected a warning that the time is unknown", result, err)
	}
	station := enrollPeer(t, 2, seed).start()
	station.waitForOrderCount(1)
	station.publishOrders(network.SignOrder(record.Header{Subject: "siren", IssuedAt: now, ExpiresAt: now + time.Hour.Milliseconds()}, nil))

	result, err := station.client.Publish(t.Context(), network.NewOrder("gate", now, []byte("close")).File.Armor())
	if err != nil || result.Status != client.StatusSuperseded || result.SupersededBy != postdated.ID.String() {
		t.Fatalf("result %+v, error %v, expected the postdated order as the successor", result, err)
	}
	station.publishOrders(network.SignOrder(record.Header{Subject: "gate", IssuedAt: now, Version: result.VersionToExceed + 1}, []byte("close")))
	for _, p := range []*testPeer{seed, station} {
		p.waitForOrderCount(4)
		if log := p.readLog(); !log[0].Superseded || log[1].Expired || !log[2].Superseded || log[3].Superseded {
			t.Errorf("log %+v, expected a valid order of siren, and only the last of gate in force", log)
		}
		if start := p.GetStatus().WindowStart; start.UnixMilli() > now {
			t.Errorf("the window starts at %s, expected a time that has passed", start)
		}
	}
	station.stop()
	snapshot, err := OpenSnapshot(station.Directory)
	requireSuccess(t, err)
	defer snapshot.Close()
	if start := snapshot.GetWindowStart(); start > now {
		t.Errorf("the saved window starts at %d, expected at most %d", start, now)
	}
}

func TestPublishingNamesWhatKeepsAnOrderFromRunningAlsoForADuplicate(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	p, now := enrollPeer(t, 1), time.Now()
	p.Config.Clock.Trusted = true
	p.start()
	sign := func(subject string, age time.Duration, isCommand bool, targets ...string) credentials.Order {
		return network.SignOrder(record.Header{Subject: subject, IssuedAt: now.Add(-age).UnixMilli(), OneShot: isCommand, TargetGroups: targets}, nil)
	}
	setpoint, command, partial := sign("a", 0, false), sign("b", 0, true), sign("c", 0, true, "north")
	p.storeOrders(setpoint, command, partial)
	expired := network.SignOrder(record.Header{Subject: "d", IssuedAt: now.Add(-day).UnixMilli(), ExpiresAt: now.Add(-time.Hour).UnixMilli()}, nil)
	for name, test := range map[string]struct {
		order, higher credentials.Order
		status        client.PublishStatus
	}{
		"command below a setpoint":   {sign("a", time.Hour, true), setpoint, client.StatusSuperseded},
		"setpoint below a command":   {sign("b", time.Hour, false), command, client.StatusOutranked},
		"command below a command":    {sign("b", time.Minute, true), command, client.StatusOutranked},
		"command for fewer stations": {sign("c", time.Hour, false), partial, client.StatusPossiblySuperseded},
		"expired":                    {order: expired, status: client.StatusExpired},
		"old head of this device":    {order: sign("e", 40*day, false), status: client.StatusLocal},
		"old head of other devices":  {order: sign("f", 40*day, false, "south"), status: client.StatusUnavailable},
	} {
		expected := client.PublishResult{Type: "order", ID: test.order.ID.String(), Status: test.status}
		if test.higher.File != nil {
			expected.SupersededBy, expected.VersionToExceed = test.higher.ID.String(), now.UnixMilli()
		}
		for _, expected.Duplicate = range []bool{false, true} {
			result, err := p.Publish(t.Context(), test.order.File)
			if test.status == client.StatusUnavailable && client.HasCode(err, client.CodeRefused) {
				continue
			}
			if expected.Reason = result.Reason; err != nil || result != expected {
				t.Errorf("%s: result %+v, error %v, expected %+v", name, result, err, expected)
			}
		}
	}
}

package daemon

import (
	"errors"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestLogWithPostdatedOrderAcceptsCurrentOrdersAgain(t *testing.T) {
	t.Parallel()
	t.Run("correction issued after the restart", func(t *testing.T) {
		t.Parallel()
		requireSuccess(t, checkCorrectionOfStoredOrder(t, func(elapsed time.Duration) time.Duration { return elapsed + time.Second }))
	})
	t.Run("correction issued before the restart", func(t *testing.T) {
		t.Parallel()
		knownbug.ExpectFailure(t, "S1", checkCorrectionOfStoredOrder(t, func(time.Duration) time.Duration { return time.Second }))
	})
}

// checkCorrectionOfStoredOrder returns an error if a stored postdated order supersedes its correction. Any other wrong result fails the test.
// Clocks in 1970 let the order in without a discount, as earlier releases did.
func checkCorrectionOfStoredOrder(t *testing.T, getIssueOffset func(elapsed time.Duration) time.Duration) (violation error) {
	startTime := time.Now()
	restart := func(p *testPeer, clock int64) *testPeer {
		p.stop()
		p.Now = func() time.Time { return time.UnixMilli(clock).Add(time.Since(startTime)) }
		p.Config.Listen = p.start().listenAddress
		return p
	}
	seed := restart(enrollPeer(t, 1), 0)
	station := restart(enrollPeer(t, 2, seed), 0)
	command := network.SignOrder(record.Header{Subject: "siren", IssuedAt: credentials.Epoch, ExpiresAt: credentials.Epoch + time.Hour.Milliseconds()}, nil)
	station.waitForOrderCount(0)
	station.publishOrders(command, newOrder("gate", 365*24*time.Hour, []byte("open")))
	time.Sleep(time.Until(startTime.Add(2 * time.Second))) // The restart follows an issue offset of 1 s on any host.
	restart(seed, credentials.Epoch)
	restart(station, credentials.Epoch)
	for _, p := range []*testPeer{seed, station} {
		p.waitForStatus("the window to move back", func(status client.Status) bool { return status.WindowStart.UnixMilli() < credentials.Epoch })
	}

	station.publishOrders(newOrder("gate", getIssueOffset(time.Since(startTime)), []byte("close")), command)
	for _, p := range []*testPeer{seed, station} {
		p.waitForStatus("3 orders", func(status client.Status) bool { return status.OrderCount == 3 && status.Synchronized })
		if log := p.readLog(); !log[0].Expired && !log[1].Superseded && log[2].Superseded {
			violation = errors.New("the postdated order supersedes its correction")
			p.waitForStatus("the report of the dispute", func(status client.Status) bool {
				return slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == client.ProblemRankingDisputed })
			})
		} else if log[0].Expired || !log[1].Superseded || log[2].Superseded || !log[1].GetEffectiveTime().Before(log[2].GetEffectiveTime()) {
			t.Errorf("log %+v, expected a valid command, a superseded order and a current one", log)
		} else {
			p.waitForOrderCount(3) // The peer is healthy.
		}
	}
	station.stop()
	snapshot, err := OpenSnapshot(station.Directory)
	requireSuccess(t, err)
	defer snapshot.Close()
	if start := snapshot.GetWindowStart(); start > credentials.Epoch {
		t.Errorf("the saved window starts at %d, expected at most %d", start, credentials.Epoch)
	}
	return violation
}

func TestPublishCallsNoCommandExpiredThatTheClocksCallValid(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	start := func(p *testPeer) *testPeer {
		p.Now = func() time.Time { return time.UnixMilli(credentials.Epoch).Add(time.Since(startTime)) }
		p.Config.Listen = p.start().listenAddress
		return p
	}
	station := start(enrollPeer(t, 2, start(enrollPeer(t, 1))))
	command := network.SignOrder(record.Header{Subject: "siren", IssuedAt: credentials.Epoch, ExpiresAt: credentials.Epoch + (30 * time.Minute).Milliseconds()}, nil)
	station.waitForOrderCount(0)
	station.publishOrders(newOrder("gate", 59*time.Minute, []byte("open")), command)
	station.waitForOrderCount(2)
	station.waitForStatus("the clocks to answer", func(client.Status) bool {
		order, _ := station.log.GetOrder(command.ID.String())
		return order.Held == ""
	})
	if effect := station.FindEffect(record.Hash(command.ID)); effect.Status != "" || !effect.PossiblyExpired {
		t.Errorf("effect %+v, expected no status, and a possible expiry", effect)
	}
}

package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/session"
)

// countTurns returns how many of turnCount packets of live bodies each of links gets, if all of them always have one.
func countTurns(links []*Link, turnCount int) map[*Link]int {
	var queue readyQueue
	for _, l := range links {
		l.session, l.endpoint = &session.Session{}, &Endpoint{}
		queue.push(l, PriorityBody)
	}
	counts := map[*Link]int{}
	for range turnCount {
		l := queue.pop()
		counts[l]++
		queue.push(l, PriorityBody)
	}
	return counts
}

func TestEachServiceClassKeepsItsShareAmongAThousandLinks(t *testing.T) {
	hub := AccessEstimate{Uplink: ConvertKbit(20000), Downlink: ConvertKbit(50000), IsRelay: true, IsPublic: true}
	translated := AccessEstimate{Uplink: hub.Uplink, Downlink: hub.Downlink, IsRelay: true}
	leaf := AccessEstimate{Uplink: ConvertKbit(100), Downlink: ConvertKbit(300)}
	const turnCount = 3000
	for name, test := range map[string]struct {
		single, others       AccessEstimate
		areOthersUnreachable bool
		expectedCount        int
	}{
		"hub among leaves":               {hub, leaf, false, 2 * turnCount / 3},
		"leaf among hubs":                {leaf, hub, false, turnCount / 3},
		"relay behind NAT among leaves":  {translated, leaf, false, turnCount / 2},
		"relay among unreachable relays": {translated, translated, true, turnCount / 2},
	} {
		links := []*Link{{claims: claimExchange{remote: test.single}}}
		for range 1000 {
			links = append(links, &Link{claims: claimExchange{remote: test.others}, isUnreachable: test.areOthersUnreachable})
		}
		if count := countTurns(links, turnCount)[links[0]]; count != test.expectedCount {
			t.Errorf("%s: %d of %d packets, expected %d", name, count, turnCount, test.expectedCount)
		}
	}
}

func TestOverloadedUplinkPrefersTheOlderBody(t *testing.T) {
	const linkCount, turnCount = 1000, 50_000
	var links []*Link
	for index := range linkCount {
		l := &Link{claims: claimExchange{remote: AccessEstimate{Uplink: ConvertKbit(100), Downlink: ConvertKbit(300)}}}
		l.SetBodyPublicationTime(time.Duration(index%2) * -15 * time.Second)
		links = append(links, l)
	}
	counts := countTurns(links, turnCount)
	if newer, older := counts[links[linkCount-2]], counts[links[linkCount-1]]; newer == 0 || older < 10*newer {
		t.Errorf("%d packets of the newer body and %d of the older, expected some, and 10 times as many", newer, older)
	}
}

package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/session"
)

// A sender whose acknowledgements are deferred takes the link for unresponsive, and holds back its next push.
func TestOnlyANewOrderExemptsItsSenderFromDeferredAcknowledgements(t *testing.T) {
	t.Parallel()
	const flooderCount, interval, pingFrame = 600, 50 * time.Millisecond, 0x02
	f := newFixture(t, hubClass)
	var remoteLinks []*link.Link
	for serial := uint32(2); serial < 2+flooderCount; serial++ {
		node := f.addNode(serial, hubClass)
		request := session.DialRequest{Address: f.hosts[0].Address, Timeout: time.Minute}
		if err := node.endpoint.Dial(f.network.Now(), request); err != nil {
			t.Fatal(err)
		}
		f.network.Run(200 * time.Millisecond)
		remoteLinks, f.links = append(remoteLinks, node.endpoint.FindLink(1)), append(f.links, f.config.Endpoint.FindLink(serial))
		f.AddNeighbor(f.network.Now(), f.links[len(f.links)-1])
	}
	var sentAt, delays [2]time.Duration
	for step := range 100 {
		if step%10 == 0 { // The second neighbor only repeats the orders of the first.
			order := newOrder(step, 10)
			f.receivePush(0, order, 0)
			f.receivePush(1, order, 0)
		}
		for index, l := range slices.Backward(remoteLinks) { // The flood takes the shared budget first.
			if index >= len(delays) {
				l.Session().Send(f.network.Now(), []byte{pingFrame})
				continue
			}
			if l.QueuedBytes(link.PriorityControl) == 0 {
				l.Send(link.Message{Kind: KindOffer})
				sentAt[index] = f.network.Now()
			}
			delays[index] = max(delays[index], f.network.Now()-sentAt[index])
		}
		f.network.Run(interval)
	}
	if delays[0] > 4*interval || delays[1] <= 4*interval {
		t.Errorf("the longest waits for an acknowledgement are %v, expected only the second to exceed %v", delays, 4*interval)
	}
}

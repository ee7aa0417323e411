package session

import (
	"testing"
	"time"
)

// The round trip of a handshake is a new link's only sample. If it included a suspension, the link's first timeouts took a minute.
func TestSuspensionDuringAHandshakeDoesNotInflateTheRoundTrip(t *testing.T) {
	const suspension = 12 * time.Second
	for expectedRoundTrip, bounds := range map[time.Duration][2]time.Duration{
		100 * time.Millisecond: {100 * time.Millisecond, 4 * time.Second},
		suspension:             {suspension, suspension + time.Second}, // a path that is known to be slow keeps its sample
	} {
		f := newTestFleet(t, 0)
		initiator, responder := f.addNode(), f.addNode()
		request := DialRequest{Address: responder.host.Address, Timeout: time.Minute, ExpectedRoundTrip: expectedRoundTrip}
		if err := initiator.Dial(f.Now(), request); err != nil {
			t.Fatal(err)
		}
		initiator.host.Delay += suspension // the initiation has left, and the response waits in the socket
		if !f.RunUntil(time.Minute, func() bool { return len(initiator.established) > 0 }) {
			t.Fatalf("no session after 1 minute; dial errors: %v", initiator.dialErrors)
		}
		if roundTrip := initiator.established[0].roundTrip; roundTrip < bounds[0] || roundTrip > bounds[1] {
			t.Errorf("ExpectedRoundTrip %v: round trip %v, expected %v to %v", expectedRoundTrip, roundTrip, bounds[0], bounds[1])
		}
	}
}

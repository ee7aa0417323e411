package session

import (
	"testing"
	"time"
)

func TestInitiationIsNotRepeatedWhileItsResponseMayBeQueued(t *testing.T) {
	const responseDelay = 4 * time.Second
	fleet := newTestFleet(t, 1)
	initiator := fleet.addNode(func(c *Config) { c.GetResponseDelay = func() time.Duration { return responseDelay } })
	if err := initiator.Dial(fleet.Now(), DialRequest{Address: fleet.addNode().host.Address, ExpectedRoundTrip: 100 * time.Millisecond}); err != nil {
		t.Fatal(err)
	}
	fleet.Run(responseDelay)
	earlyCount := len(initiator.sent)
	if fleet.Run(time.Second); earlyCount != 1 || len(initiator.sent) != 2 {
		t.Errorf("%d initiations within the delay and %d a second later, expected 1 and 2", earlyCount, len(initiator.sent))
	}
}

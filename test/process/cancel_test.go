package process

import "testing"

// Any one witness can have confirmed a correction of the previous setpoint.
func TestCancellationRepeatsASetpointOnlyWhileEveryWitnessAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.restartFirstPeer() // It now names the next two peers as its witnesses.
	for _, payload := range []string{"close", "open"} {
		orders, _ := c.draftOrders("create", "--subject", "gate", "--payload", writeConsoleFile(t, "payload", []byte(payload)))
		c.publishFile(orders[0])
	}
	mistakeID := readLog(t, c.Peers[0])[1].ID
	c.Peers[2].Kill()
	cancellation, output := c.draftOrders("cancel", mistakeID)
	requireTexts(t, output, "not synchronized with every witness")
	status, err := c.Peers[0].Client.GetStatus(t.Context())
	if requireSuccess(t, err); len(cancellation[0].Payload()) > 0 || !status.Synchronized {
		t.Errorf("payload %q and synchronized %t, expected a tombstone from a synchronized peer", cancellation[0].Payload(), status.Synchronized)
	}
	requireSuccess(t, c.Peers[2].Start(t.Context()))
	waitUntil(t, "a cancellation that repeats the previous setpoint", func() bool {
		cancellation, _ = c.draftOrders("cancel", mistakeID)
		return string(cancellation[0].Payload()) == "close"
	})
}

package session

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Two tables with equal states of Config.Random stand for a process and its resumed snapshot.
func TestResumedSnapshotGeneratesNewEphemeralKeys(t *testing.T) {
	kernelSource := rand.NewPCG(1, 2)
	var signalKeys, handshakeKeys [2][keySize]byte
	for index := range signalKeys {
		fleet := newTestFleet(t, 0)
		node := fleet.addNode(func(config *Config) { config.KeySource = kernelSource })
		node.dial(fleet.addNode())
		signalKeys[index], handshakeKeys[index] = node.GenerateEphemeralKey().Public, node.dials[0].handshake.ephemeral
	}
	if signalKeys[0] == signalKeys[1] || handshakeKeys[0] == handshakeKeys[1] {
		t.Errorf("ephemeral keys %x of signals and %x of handshakes, expected all to differ", signalKeys, handshakeKeys)
	}
}

func TestDiscardedHandshakesEstablishNoSession(t *testing.T) {
	for _, isInitiator := range []bool{true, false} {
		fleet := newTestFleet(t, 0)
		initiator, responder := fleet.addNode(), fleet.addNode()
		initiator.dial(responder)
		if !fleet.RunUntil(time.Second, func() bool { return responder.pendingCount > 0 }) {
			t.Fatal("the responder has no pending session after 1 s")
		}
		resumed := responder
		if isInitiator {
			resumed = initiator
		}
		resumed.DiscardHandshakes(fleet.Now())
		if fleet.Run(time.Minute); len(resumed.established) > 0 || isInitiator && len(resumed.dialErrors) != 1 {
			t.Errorf("initiator %t: %d sessions and dial errors %v, expected no session", isInitiator, len(resumed.established), resumed.dialErrors)
		}
	}
}

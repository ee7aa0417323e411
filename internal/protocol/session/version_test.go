package session

import (
	"errors"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// A session is the first thing that an order needs in order to cross between wire versions.
func TestPeerWithTheKeysOfWireVersion1GetsASession(t *testing.T) {
	fleet := newTestFleet(t, 0)
	initiator, responder := fleet.addNode(), fleet.addNode()
	initiator.presharedKey = deriveNetworkKey(initiator.config.Network, "quorumcast session psk v1")
	initiator.networkMAC = newAuthenticator(deriveNetworkKey(initiator.config.Network, "quorumcast session mac v1"))
	initiator.dial(responder)
	if !fleet.RunUntil(2*time.Minute, func() bool { return len(initiator.established)+len(initiator.dialErrors) > 0 }) {
		t.Fatal("the dial did not end in 2 minutes")
	}
	knownbug.ExpectFailure(t, "K19", errors.Join(initiator.dialErrors...))
}

package probe

import (
	"testing"

	"marrowbasin.example/quorumcast/record"
)

// An answer must not amplify a request with a forged source, or start an exchange between two peers.
func FuzzResponder(f *testing.F) {
	f.Add(encodePacket(requestMagic, make([]byte, nonceSize), record.NetworkID{1}))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		responder, answerCount := NewResponder(record.NetworkID{2}), 0
		for range 2 * answerBurst {
			answer := responder.BuildAnswer(0, datagram)
			if answer != nil {
				answerCount++
			}
			if len(answer) > len(datagram) || responder.BuildAnswer(0, answer) != nil || answerCount > answerBurst {
				t.Fatalf("answer %d to %x is %x, expected at most %d, no larger and not a request", answerCount, datagram, answer, answerBurst)
			}
		}
	})
}

package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

func TestEndMarkerOfARecoveringWitnessHoldsNoSetpoint(t *testing.T) {
	t.Parallel()
	b := newCommandBacklog(t)
	for _, w := range b.witnesses[1:] {
		w.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindReconcile }
		b.restore(w, nil, b.witnesses[0])
	}
	b.Run(20 * time.Second)
	b.wipeStation(b.witnesses...)
	for _, w := range b.witnesses[1:] {
		if w.filterIncoming = nil; !w.IsRecovering() {
			t.Fatal("the witness has recovered, expected it to answer during its recovery")
		}
	}
	b.Run(time.Minute) // The station still fetches the command.
	b.requireMissingCommands(eligibility.MissingCommandAwaited, eligibility.MissingCommandNone)
}

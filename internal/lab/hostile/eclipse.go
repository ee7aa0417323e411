package hostile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// eclipseDialing lets a fifth of a fleet ask for several times the inbound slots that its honest relays have.
var eclipseDialing = dialPolicy{linkLimit: 96}

// eclipse is a drop that also accepts every link, fills the inbound slots of honest relays and of its
// targets, and answers every query with hostile peers.
type eclipse struct{ drop }

func newEclipse(a *attacker) *eclipse {
	a.startsEarly = true
	a.dialer = dialer{dialPolicy: eclipseDialing, isVictim: func(group *scenario.Group) bool { return !group.NAT && isEclipseVictim(a.group, group) }}
	return &eclipse{drop{a}}
}

// isEclipseVictim reports whether the peers of hostile try to fill the slots of group.
func isEclipseVictim(hostile, group *scenario.Group) bool {
	isPublicRelay := !group.NAT && link.ConvertClass(record.LinkClass{UplinkKbit: group.Link.UpKbit, DownlinkKbit: group.Link.DownKbit, Metered: group.Metered}).IsRelay
	return group.IsHonest() && (isPublicRelay || group.Name == hostile.Target)
}

func (e *eclipse) handleLinkUp(_ time.Duration, state *linkState) {
	if l := state.link; !l.IsInitiator() && l.Purpose()&overlay.PurposeNeighbor != 0 {
		e.sendMessage(l, buildWelcome(l))
	}
}

func (e *eclipse) filterIncoming(now time.Duration, l *link.Link, kind wire.Kind, body []byte) bool {
	if kind == overlay.KindQuery {
		e.sendMessage(l, e.buildHostileAnswer(now, l))
		return false
	}
	return e.drop.filterIncoming(now, l, kind, body)
}

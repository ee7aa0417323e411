package peer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
)

func (p *Peer) getWitnessContact(since time.Duration) chain.WitnessContact {
	return p.witnesses.GetWitnessContact(since)
}

// reportWitnessLink tells the chain about a new link, if it leads to a witness.
func (p *Peer) reportWitnessLink(now time.Duration, l *link.Link) {
	if slices.Contains(p.witnesses.GetWitnessContact(now).Links, l) {
		p.chain.HandleWitnessLinkUp(now, l)
		p.heads.HandleWitnessContact(now)
	}
}

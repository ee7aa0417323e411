package peer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
)

func (p *Peer) getWitnessContact(since time.Duration) chain.WitnessContact {
	contact, status := p.witnesses.GetWitnessContact(since), p.checkpoints.GetStatus(p.now)
	contact.HasCheckpoint = status.IsCurrent && status.Age <= p.now-since
	return contact
}

// reportWitnessLink tells the chain about a new link, if this peer has dialed a witness.
func (p *Peer) reportWitnessLink(now time.Duration, l *link.Link) {
	if l.IsInitiator() && slices.Contains(p.witnesses.GetWitnessContact(now).Links, l) {
		p.chain.HandleWitnessLinkUp(now, l)
	}
}

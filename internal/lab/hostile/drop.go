package hostile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// drop takes part in the overlay, and in surveys only to attack them. It returns each digest as its own, so that it looks synchronized.
type drop struct{ *attacker }

func (d *drop) filterIncoming(_ time.Duration, l *link.Link, kind wire.Kind, body []byte) bool {
	switch kind {
	case reconcile.KindDigest:
		d.echoDigest(l, body)
	case heads.KindRequest:
		d.confirmHeads(l, body)
	}
	return kind.Protocol() == wire.KindOverlay
}

func (d *drop) filterOutgoing(_ time.Duration, _ *link.Link, message *link.Message) bool {
	return message.Kind.Protocol() == wire.KindOverlay
}

func (d *drop) runStep(time.Duration) time.Duration { return wire.Never }

// echoDigest claims to hold exactly what the digest in body describes.
func (a *attacker) echoDigest(l *link.Link, body []byte) {
	if digest, err := reconcile.DecodeDigest(body); err == nil && digest.Stage != reconcile.StageFinal {
		digest.Stage = reconcile.StageFinal
		a.sendMessage(l, link.Message{Kind: reconcile.KindDigest, Priority: link.PriorityOrder, Body: digest.Encode()})
	}
}

// confirmHeads claims to have exactly the heads of the sender of the request in body.
func (a *attacker) confirmHeads(l *link.Link, body []byte) {
	if request, err := heads.DecodeRequest(body); err == nil {
		page := heads.Page{Salt: request.Salt, Outcome: heads.OutcomeEqual}
		a.sendMessage(l, link.Message{Kind: heads.KindPage, Priority: link.PriorityOrder, Body: page.Encode()})
	}
}

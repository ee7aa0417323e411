package hostile

import (
	"crypto/ed25519"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// nonceSize is the length of the field that starts every survey message.
const nonceSize = 8

// filterSurveyMessage attacks surveys. Every behavior spreads rounds, polls and grants credit as an honest forwarder
// does, which attracts receipts. It passes on only its own, which makes it look like a good parent. In place of the
// others, forge sends corrupted ones, and replay and leech flood their links with its own.
func (a *attacker) filterSurveyMessage(now time.Duration, l *link.Link, message *link.Message) bool {
	if message.Kind != survey.KindReceipts {
		return message.Kind != survey.KindDetouredReceipt
	}
	reader := wire.NewReader(message.Body)
	nonce := reader.Bytes(nonceSize)
	// An entry for serial number 0, which is never pending, earns the credit that keeps the core running.
	body := survey.Entry{}.Append(slices.Clone(nonce))
	for reader.Len() > 0 {
		entry := survey.ReadEntry(reader)
		switch {
		case entry.Serial == workload.GetSerial(a.index):
			a.ownReceiptEntry = entry.Append(nil)
			body = append(body, a.ownReceiptEntry...)
		case a.group.Behavior == scenario.BehaviorForge:
			entry.Receipt = slices.Clone(entry.Receipt)
			entry.Receipt[len(entry.Receipt)-ed25519.SignatureSize-1] ^= byte(survey.StateStored | survey.StateApplied)
			body = entry.Append(body)
		}
	}
	message.Body = body
	if a.ownReceiptEntry != nil {
		a.floodReceipts(now, l, nonce, a.ownReceiptEntry)
	}
	return true
}

// floodReceipts sends every other honest relay a packet of copies of one valid entry. For forge, the copies
// claim other stations instead, so they would confirm those that are cut off.
func (a *attacker) floodReceipts(now time.Duration, parent *link.Link, nonce, own []byte) {
	behavior := a.group.Behavior
	if behavior != scenario.BehaviorForge && behavior != scenario.BehaviorReplay && behavior != scenario.BehaviorLeech {
		return
	}
	for l, state := range a.links.All() {
		if l == parent || !l.GetRemoteAccess().IsRelay {
			continue
		}
		body, entry := slices.Clone(nonce), survey.ReadEntry(wire.NewReader(own))
		for len(body)+2*len(own) < l.MaxUnfragmentedSize() {
			if behavior == scenario.BehaviorForge {
				entry.Serial = workload.GetSerial(a.random.IntN(len(a.plan.Peers)))
			}
			body = entry.Append(body)
		}
		a.sendUnrequested(now, state, link.Message{Kind: survey.KindReceipts, Body: body})
	}
}

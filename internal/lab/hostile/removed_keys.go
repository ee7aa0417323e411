package hostile

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// leakDelay is the time from a rotation without erasure until the attackers have all its outgoing keys.
const leakDelay = 30 * time.Second

// chainTactic is what a removedKeys peer claims about the chain. A group uses all of them in equal shares.
type chainTactic int

const (
	// tacticRollback keeps the genesis head, so its links are never blocked and count as agreement.
	tacticRollback chainTactic = iota
	// tacticFork claims a branch that is longer than the true chain will ever be, and serves it.
	tacticFork
	// tacticSilence claims that branch and never proves it, so it wastes the victim's time and is never banned for it.
	tacticSilence
	tacticCount
)

// removedKeys signs orders and rotations with the keys of replaced administrators. Like drop, it relays nothing,
// so it never passes on a true rotation.
type removedKeys struct {
	*drop
	device credentials.Device
	tactic chainTactic
	// keyCounts holds, for each generation from 1, how many of its first administrators' keys have leaked.
	keyCounts []int
	// branch is the competing chain, and branchRotations its wire forms from generation 2.
	branch          *credentials.Network
	branchRotations [][]byte
	envelopes       [][]byte
	// parentIndex is the index of the generation that it signs for.
	parentIndex int
}

func newRemovedKeys(a *attacker, device credentials.Device) *removedKeys {
	a.dialer = dialer{dialPolicy: floodDialing, isVictim: a.isReachableTarget}
	return &removedKeys{drop: &drop{a}, device: device, tactic: chainTactic(a.index) % tacticCount}
}

func (r *removedKeys) countLeakedKeys(now time.Duration) (keyCounts []int) {
	for index, rotation := range r.plan.Rotations {
		switch elapsed := now - r.timeZero - rotation.At; {
		case elapsed < 0 || index >= len(r.workload.Generations):
		case !rotation.Erase && elapsed >= leakDelay:
			keyCounts = append(keyCounts, credentials.AdministratorCount)
		default:
			keyCounts = append(keyCounts, rotation.Replace)
		}
	}
	// An attacker that will get a quorum does not risk a ban before then.
	isUnerased := func(rotation scenario.Rotation) bool { return !rotation.Erase }
	if slices.ContainsFunc(r.plan.Rotations, isUnerased) && !slices.Contains(keyCounts, credentials.AdministratorCount) {
		return nil
	}
	return keyCounts
}

// signAsGeneration returns the best signatures that the leaked keys give for a generation. Keys of other
// generations stand in for the missing ones, which tests that a verifier never mixes generations.
func (r *removedKeys) signAsGeneration(generationIndex int, recordType record.Type, content []byte) (signatures []record.IndexedSignature) {
	for offset := range r.keyCounts {
		source := (generationIndex + offset) % len(r.keyCounts)
		for keyIndex := 0; keyIndex < r.keyCounts[source] && len(signatures) < credentials.Threshold; keyIndex++ {
			signature := r.workload.Generations[source].SignContent(recordType, content, keyIndex)[0]
			signatures = append(signatures, record.IndexedSignature{SignerIndex: len(signatures), Value: signature.Value})
		}
	}
	return signatures
}

// forgeRecords signs a competing branch and orders for one generation: one with a quorum, if there is any.
func (r *removedKeys) forgeRecords(now time.Duration) {
	var candidates []int
	for index, keyCount := range r.keyCounts {
		if keyCount >= credentials.Threshold || slices.Max(r.keyCounts) < credentials.Threshold {
			candidates = append(candidates, index)
		}
	}
	parentIndex := candidates[r.index/int(tacticCount)%len(candidates)]
	parent := r.workload.Generations[parentIndex]
	r.parentIndex = parentIndex

	r.branch, r.branchRotations = parent, nil
	for int(r.branch.Chain.Generation()) < len(r.plan.Rotations)+2 {
		next, file := r.branch.Rotate(credentials.RotationOptions{Branch: "hostile"})
		if r.branch == parent {
			for _, generation := range parent.Chain.ListGenerations()[1:] {
				r.branchRotations = append(r.branchRotations, generation.Encode())
			}
			r.branchRotations = append(r.branchRotations, record.EncodeSigned(file.Content(),
				next.SignContent(record.TypeRotation, file.Content(), 0, 1, 2), r.signAsGeneration(parentIndex, record.TypeRotation, file.Content())))
		} else {
			r.branchRotations = append(r.branchRotations, next.Chain.Head().Encode())
		}
		r.branch = next
	}

	// A back-dated order falls inside a seal page, and a fresh one after the last.
	header := record.Header{Generation: parent.Chain.Generation(), Nonce: [8]byte{0xff}, Subject: "removed-keys"}
	r.envelopes = nil
	for _, at := range []time.Duration{-time.Hour, r.plan.Rotations[parentIndex].At - time.Second, (now - r.timeZero).Truncate(leakDelay)} {
		header.IssuedAt = r.workload.GetIssuedAt(at)
		r.envelopes = append(r.envelopes, record.EncodeSigned(header.Encode(), r.signAsGeneration(parentIndex, record.TypeOrder, header.Encode())))
	}
	if r.tactic == tacticFork {
		r.envelopes = [][]byte{r.branch.SignOrder(header, nil).Envelope}
	}
}

func (r *removedKeys) handleLinkUp(_ time.Duration, state *linkState) {
	if r.branch != nil && r.tactic != tacticRollback {
		r.sendMessage(state.link, link.Message{Kind: chain.KindHead, Body: chain.NewHead(r.branch.Chain).Encode(), Copies: 1})
	}
}

func (r *removedKeys) filterIncoming(now time.Duration, l *link.Link, kind wire.Kind, body []byte) bool {
	if kind == chain.KindRotationRequest && r.tactic == tacticFork {
		first := wire.NewReader(body).Count(len(r.branchRotations) + 1)
		var response []byte
		for _, rotation := range r.branchRotations[max(first-2, 0):] {
			response = wire.AppendLengthPrefixed(response, rotation)
		}
		r.sendMessage(l, link.Message{Kind: chain.KindRotations, Body: response})
	}
	return r.drop.filterIncoming(now, l, kind, body)
}

func (r *removedKeys) runStep(now time.Duration) time.Duration {
	if keyCounts := r.countLeakedKeys(now); !slices.Equal(keyCounts, r.keyCounts) {
		r.keyCounts = keyCounts
		r.forgeRecords(now)
		for _, state := range r.links.All() {
			r.handleLinkUp(now, state)
		}
	}
	if r.branch != nil && r.tactic == tacticRollback && r.keyCounts[r.parentIndex] >= credentials.Threshold {
		r.reportInventedOrder(now)
	}
	for _, state := range r.links.All() {
		if state.isTarget && len(r.envelopes) > 0 && r.tactic != tacticSilence {
			r.sendUnrequested(now, state, r.buildPush(r.envelopes[r.random.IntN(len(r.envelopes))]))
		}
	}
	return now + floodInterval
}

// reportInventedOrder claims to have delivered a new back-dated order, which the control room might then adopt.
// Every relay of the fleet verifies and passes on such a report.
func (r *removedKeys) reportInventedOrder(now time.Duration) {
	parent := r.workload.Generations[r.parentIndex]
	header := record.Header{Subject: "removed-keys", IssuedAt: r.workload.GetIssuedAt(r.plan.Rotations[r.parentIndex].At - time.Second)}
	binary.BigEndian.PutUint64(header.Nonce[:], r.random.Uint64()|1<<63)
	order := parent.SignOrder(header, nil)
	report := chain.EncodeReport(parent.Chain.NetworkID(), r.device.Certificate, r.device.Key, order.ID, order.Envelope)
	for l, state := range r.links.All() {
		if state.isTarget && l.GetRemoteAccess().IsRelay {
			r.sendUnrequested(now, state, link.Message{Kind: chain.KindReportNotice}, link.Message{Kind: chain.KindReport, Body: report})
		}
	}
}

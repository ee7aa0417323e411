package checkpoint

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// Replies to signals may take answerShare of the uplink and of one core, with a burst of answerBurstTime of either.
	answerShare     = 0.06
	answerBurstTime = 200 * time.Millisecond
	// signalOverhead is the size of the headers of a signal over IPv6.
	signalOverhead = 58
	// prefixLifetime is how long checkpoints name an order. It outlasts the longest stride.
	prefixLifetime = 16 * time.Second
	// A metered peer sends meteredReplyBurst replies, and then one in each meteredReplyInterval.
	meteredReplyBurst    = 48
	meteredReplyInterval = 15 * time.Second
	// clientTimeout is how long a query keeps a visit open.
	clientTimeout = 30 * time.Second
)

// issuer is a peer's state as a witness. Any peer becomes one when it is first queried.
type issuer struct {
	isActive  bool
	run       uint32
	startedAt time.Duration
	// proof is the latest one issued, and chain holds the values of its ticks by index.
	proof Proof
	chain []ChainValue
	// budget holds seconds of the uplink or of the CPU.
	budget wire.Budget
}

func (i *issuer) startRun(now time.Duration, random *rand.Rand) {
	*i = issuer{
		isActive: i.isActive, run: random.Uint32(), startedAt: now, budget: wire.NewBudget(answerShare, answerBurstTime.Seconds()),
	}
}

func (i *issuer) getSlotStart(slot int) time.Duration {
	return i.startedAt + time.Duration(slot)*SlotDuration
}

// issueProof returns this peer's own proof for the current slot, unless it is recovering, may have missed a rotation,
// or takes no orders.
func (s *Service) issueProof(now time.Duration) (proof Proof, isIssued bool) {
	i := &s.issuer
	if !i.isActive || s.config.Witnesses.IsRecovering() || !s.config.CanVouch() || s.config.Chain.IsHeadUnconfirmed() {
		return Proof{}, false
	}
	slot, old := int((now-i.startedAt)/SlotDuration), i.proof.Checkpoint
	if old != nil && i.proof.GetSlot() == slot {
		return i.proof, true
	}
	c := &Checkpoint{
		Witness: GetWitnessID(s.config.Certificate), Run: i.run, Slot: slot, NewestIssuedAt: s.config.OrderSet.NewestIssuedAt(),
	}
	c.Generation, c.HeadPrefix = s.describeHead()
	c.Digest = convertSummary(s.config.OrderSet.Index().Summarize(c.getRange()))
	if old != nil && old.Digest == c.Digest && old.HeadPrefix == c.HeadPrefix && slot-old.Slot <= ChainLength &&
		!slices.ContainsFunc(old.Prefixes, s.isPruned) {
		i.proof = Proof{old, slot - old.Slot, i.chain[slot-old.Slot]}
		return i.proof, true
	}
	c.Prefixes = s.listRecentPrefixes(now - prefixLifetime)
	i.buildChain(c, s.config.Random)
	c.Sign(s.config.Chain.Chain().NetworkID(), s.config.DeviceKey)
	i.proof = Proof{c, 0, c.ChainEnd}
	return i.proof, true
}

// buildChain replaces the hash chain, which ends the previous checkpoint, and sets c.ChainEnd.
func (i *issuer) buildChain(c *Checkpoint, random *rand.Rand) {
	if i.chain == nil {
		i.chain = make([]ChainValue, ChainLength+1)
	}
	binary.BigEndian.PutUint64(i.chain[ChainLength][:], random.Uint64())
	binary.BigEndian.PutUint64(i.chain[ChainLength][8:], random.Uint64())
	for index := ChainLength; index > 0; index-- {
		i.chain[index-1] = c.hashChainValue(index, i.chain[index])
	}
	c.ChainEnd = i.chain[0]
}

// serveOwnProof gives the subscribers that name this peer as a witness its proof, in every slot.
func (s *Service) serveOwnProof(now time.Duration) {
	if !s.issuer.isActive || !s.hasSubscriber(now, GetWitnessID(s.config.Certificate)) {
		return
	}
	if proof, isIssued := s.issueProof(now); isIssued {
		s.relayProof(now, proof, s.issuer.getSlotStart(proof.GetSlot()))
	}
	s.wakeAt(now + SlotDuration - (now-s.issuer.startedAt)%SlotDuration)
}

// buildAnswer returns an unsigned answer, or nil.
func (s *Service) buildAnswer(now time.Duration, nonce uint64) *Answer {
	if !s.issuer.isActive {
		s.issuer.isActive = true
		s.wakeAt(now)
	}
	proof, isIssued := s.issueProof(now)
	if !isIssued {
		return nil
	}
	s.counters.Answers++
	return &Answer{Nonce: nonce, Elapsed: now - s.issuer.getSlotStart(proof.GetSlot()), Proof: proof}
}

func (s *Service) handleLinkQuery(now time.Duration, l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	nonce := reader.Uint64()
	if err := reader.Finish(); err != nil {
		return err
	}
	if !s.mayReply(now) {
		return nil
	}
	s.getNeighbor(l).busyUntil = now + clientTimeout
	answer := s.buildAnswer(now, nonce)
	if answer == nil {
		l.Send(link.Message{Kind: KindRefusal, Priority: link.PriorityOrder, Body: slices.Clone(body), Unacknowledged: true})
		return nil
	}
	l.CancelKind(KindAnswer, link.MaxMessageSize)
	l.Send(link.Message{Kind: KindAnswer, Priority: link.PriorityOrder, Body: answer.Encode()})
	return nil
}

// mayReply limits the bytes that others can make a metered peer send.
func (s *Service) mayReply(now time.Duration) bool {
	return !s.config.Endpoint.GetAccessEstimate().IsMetered || s.meteredBudget.Take(now, 1)
}

func (s *Service) handleSignalQuery(now time.Duration, from netip.AddrPort, kind wire.Kind, body []byte) {
	if len(body) < QuerySize || kind == KindCertificateQuery && len(body) < CertificateQuerySize {
		return
	}
	reserve := 0.0
	if isOptional := body[nonceSize] != 0; isOptional {
		reserve = answerBurstTime.Seconds() * 3 / 4
	}
	if s.issuer.budget.Available(now) <= reserve || !s.mayReply(now) {
		s.counters.DroppedQueries++
		return
	}
	var reply []byte
	if kind == KindCertificateQuery {
		kind, reply = KindCertificate, slices.Concat(body[:nonceSize], s.config.Certificate.Encode())
	} else if answer := s.buildAnswer(now, binary.BigEndian.Uint64(body)); answer != nil {
		answer.Sign(s.config.Chain.Chain().NetworkID(), s.config.DeviceKey)
		kind, reply = KindAnswer, answer.Encode()
	} else {
		kind, reply = KindRefusal, body[:nonceSize]
	}
	transmitTime := s.config.Endpoint.GetAccessEstimate().Uplink.ComputeTransmitTime(len(reply) + signalOverhead)
	s.issuer.budget.Charge(now, max(transmitTime, s.config.PublicKeyCost).Seconds())
	if s.config.OnSend != nil {
		s.config.OnSend(kind, reply, nil)
	}
	// The overlay must not take a reply for a contact: the sender's next packet is its proof that this peer is public.
	s.config.Endpoint.SendSignal(from, EncodeSignal(kind, reply))
}

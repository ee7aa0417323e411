package cell

import (
	"slices"
	"time"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A listener is a holder of the key that has no link, or only a dead one. It sends its joins and repair requests as single
// datagrams, and the base answers many joins in one broadcast. That takes a tenth of the air time of a link.

const (
	// Each answer is in answerCopyCount broadcasts, which are answerInterval apart.
	answerCopyCount = 3
	answerInterval  = time.Second
	// The base schedules the dials of its listeners so that their joins take listenerDialLoad of the air time.
	listenerDialLoad = 0.25
	// A listener no longer counts as a station listenerTimeout after it should have dialed.
	listenerTimeout = maxDialDeferral + 5*time.Minute
)

// listener is the state of a holder that has sent a request without a link.
type listener struct {
	certificate *record.Certificate
	cipher      *subtle.AESSIV
	// isCounted means that it is one of the stations until listenerTimeout after dialAt.
	isCounted bool
	dialAt    time.Duration
	// nonce is that of its last join, at which nextNumber was the next block. pendingCount broadcasts have yet to answer it.
	nonce        uint64
	nextNumber   uint32
	pendingCount int

	joinBudget, repairBudget wire.Budget
}

// listenerTable holds the listeners of the present key.
type listenerTable struct {
	entries []*listener
	// answerAt and dialAt are the earliest times for the next answer, and for the dial of the next new listener.
	answerAt, dialAt time.Duration
}

func (t *listenerTable) find(certificate *record.Certificate) *listener {
	for _, entry := range t.entries {
		if isSameCertificate(entry.certificate, certificate) {
			return entry
		}
	}
	return nil
}

// findListener returns nil unless certificateTag is that of a holder. The first call for each takes a key agreement.
func (b *Base) findListener(certificateTag uint64) *listener {
	index := slices.IndexFunc(b.keyHolders, func(holder *record.Certificate) bool { return getCertificateTag(holder) == certificateTag })
	if index < 0 {
		return nil
	} else if entry := b.listeners.find(b.keyHolders[index]); entry != nil {
		return entry
	}
	cipher, err := newRequestCipher(b.config.Endpoint, b.keyHolders[index], b.key)
	if err != nil {
		return nil
	}
	entry := &listener{certificate: b.keyHolders[index], cipher: cipher, joinBudget: newJoinBudget(), repairBudget: newRepairBudget()}
	b.listeners.entries = append(b.listeners.entries, entry)
	return entry
}

// HandleRequest processes a datagram for which IsRequest is true. It ignores one that fails a check.
func (b *Base) HandleRequest(now time.Duration, packet []byte) {
	certificateTag, isValid := readRequestSender(packet)
	if !isValid {
		return
	}
	sender := b.findListener(certificateTag)
	if sender == nil {
		return
	}
	r, isValid := openRequest(sender.cipher, packet)
	taggedAt, isRecent := b.findTagTime(r.packetTag)
	if !isValid || !isRecent {
		return
	}
	b.yieldAirTime(now, len(packet))
	switch r.kind {
	case KindJoin:
		if j, err := decodeListenerJoin(r.body); err == nil && sender.joinBudget.Take(now, 1) {
			b.admitListener(now, sender, &j, taggedAt)
		}
	case KindRepair:
		if repairs, err := decodeRepairs(r.body); err == nil && sender.isCounted {
			b.scheduleRepairs(now, &sender.repairBudget, repairs)
		}
	}
}

func (b *Base) admitListener(now time.Duration, sender *listener, j *listenerJoin, taggedAt time.Duration) {
	if !sender.isCounted {
		if b.stationCount >= MaxStationCount && !b.isAdmitted(sender.certificate) {
			return
		}
		sender.isCounted, sender.nonce, sender.dialAt = true, ^j.nonce, max(now, b.listeners.dialAt)
		b.listeners.dialAt = sender.dialAt + time.Duration(float64(computeJoinAirTime(b.rate))/listenerDialLoad)
		b.joiners.add(now, joinerMemory, 1)
		b.beaconAt = min(b.beaconAt, now+beaconInterval)
		b.countStations()
		b.discardDeadLink(sender, taggedAt)
	}
	if sender.pendingCount = answerCopyCount; sender.nonce != j.nonce {
		sender.nonce, sender.dialAt = j.nonce, max(sender.dialAt, now)
		sender.nextNumber = b.queueListenerReplay(now, b.listTargets(sender.certificate), j)
	}
	b.wakeAt(now)
}

// discardDeadLink spares the channel the probes of a link that a new listener has lost. A late or recorded request
// names a broadcast from before the link, at taggedAt. A station that awaits its welcome is still a listener.
func (b *Base) discardDeadLink(sender *listener, taggedAt time.Duration) {
	for l, m := range b.members.All() {
		if m.isAdmitted && m.admittedAt+joinTimeout < taggedAt && isSameCertificate(l.Certificate(), sender.certificate) {
			l.Discard()
		}
	}
}

// queueListenerReplay returns the first block that the sender of j needs. It has collected blocks since it first heard the base.
// So the replay omits the orders of recent blocks, and does not wait for further listeners.
func (b *Base) queueListenerReplay(now time.Duration, targets []string, j *listenerJoin) (nextNumber uint32) {
	recentNumbers := map[record.OrderID]uint32{}
	for _, retained := range b.blocks.retained {
		if retained.number >= j.firstNumber && now < retained.createdAt+liveDuration {
			for _, id := range retained.orderIDs {
				recentNumbers[id] = retained.number
			}
		}
	}
	nextNumber = b.blocks.nextNumber
	entries := slices.DeleteFunc(b.listReplay(targets, j.completeUntil, j.missingPrefixes), func(entry *orderset.Entry) bool {
		number, isRecent := recentNumbers[entry.ID]
		if isRecent {
			nextNumber = min(nextNumber, number)
		}
		return isRecent
	})
	if b.queueReplay(now, targets, entries); len(entries) > 0 {
		b.queue.replayAt, b.queue.replayDeadline = now, now
	}
	return nextNumber
}

// hasListeners reports whether one counts as a station.
func (b *Base) hasListeners() bool {
	return slices.ContainsFunc(b.listeners.entries, func(entry *listener) bool { return entry.isCounted })
}

// expireListeners stops the broadcasts for those that have never dialed.
func (b *Base) expireListeners(now time.Duration) {
	for _, entry := range b.listeners.entries {
		if entry.isCounted && now > entry.dialAt+listenerTimeout {
			entry.isCounted = false
			b.countStations()
		}
	}
}

// sendAnswers reports whether it has sent a frame. The listeners with the fewest answers so far go first.
// The frame counts the block of each successor, as an outdated shard does, since it releases the blocks that they have collected.
func (b *Base) sendAnswers(now time.Duration) bool {
	pending := slices.DeleteFunc(slices.Clone(b.listeners.entries), func(entry *listener) bool { return entry.pendingCount == 0 })
	if len(pending) == 0 || !b.isDue(now, b.listeners.answerAt) || !b.numberSuccessors(now) {
		return false
	}
	slices.SortStableFunc(pending, func(a, b *listener) int { return b.pendingCount - a.pendingCount })
	list := answerList{head: b.config.Chain.BuildHello()}
	if known := b.config.GetEvidence(now).Time; known.IsKnown {
		list.wallTime = known.Earliest
	}
	for _, entry := range pending[:min(len(pending), maxAnswerCount)] {
		entry.pendingCount--
		distance := min(b.blocks.getAnnouncedNumber()-entry.nextNumber, maxAnswerField)
		list.answers = append(list.answers, answer{entry.nonce, distance, max(entry.dialAt-now, 0)})
	}
	b.sendFrame(now, &frame{
		isBeacon: true, number: b.blocks.getOldestNumber(), allowance: b.computeAllowance(now),
		proofKind: KindAnswers, data: list.encode(),
	})
	b.listeners.answerAt = now + max(answerInterval, 3*(b.freeAt-now))
	return true
}

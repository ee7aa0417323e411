package overlay

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// registrationsPerSlot times the inbound limit is the limit of each list of a peer's registry.
const registrationsPerSlot = 100

// maxAnswerBacklog is the count of queued bytes above which a query over the budget gets no answer at all. The answers
// to one burst of honest queries stay below it.
const maxAnswerBacklog = 16 << 10

// handleQuery answers from the registry if asked as a bootstrap peer, and from the address book otherwise.
func (o *Overlay) handleQuery(now time.Duration, state *linkState, body []byte) error {
	l, reader := state.link, wire.NewReader(body)
	flags, rendezvous := reader.Byte(), readRendezvous(reader)
	readAlternateAddress(reader, state)
	if err := reader.Err(); err != nil {
		return err
	}
	var reply answer
	switch {
	case !state.requestBudget.Take(now, queryCost):
		// An empty answer is as small as the query, and does not leave the sender waiting.
		if l.QueuedBytes(link.PriorityOrder) > maxAnswerBacklog {
			return nil
		}
	case flags&queryRegistry != 0:
		reply = o.answerAsBootstrap(now, state, flags, rendezvous)
	default:
		reply.descriptors = o.sampleNeighborhood(l, getQueryFamilies(l, flags))
	}
	reply.observed = l.Address()
	sendAwaited(l, link.Message{Kind: KindAnswer, Priority: link.PriorityOrder, Body: reply.encode()})
	return nil
}

// getRegistry returns the registry, which it creates at the first call.
func (o *Overlay) getRegistry() *registry {
	if o.discovery.registry == nil {
		o.discovery.registry = &registry{
			limit: min(registrationsPerSlot*o.admission.limit, maxRegistrySize), computeRank: o.book.computeRank, random: o.config.Random,
		}
	}
	return o.discovery.registry
}

func (o *Overlay) answerAsBootstrap(now time.Duration, state *linkState, flags byte, rendezvous []netip.AddrPort) answer {
	l := state.link
	certificate, registry := l.Certificate(), o.getRegistry()
	if l.GetRemoteAccess().IsPublic || len(rendezvous) > 0 && areUsableAddresses(rendezvous, l.Address()) {
		registry.register(now, describeLink(l, rendezvous), state.alternate, l.GetRemoteAccess())
		o.markStateChanged(now)
	}
	if flags&querySample == 0 {
		return answer{}
	}
	sizes := sampleSizes
	if l.GetRemoteAccess().IsHub {
		sizes[stratumHub] *= 2
	}
	return registry.buildAnswer(now, certificate.Serial, getQueryFamilies(l, flags), sizes)
}

// sampleNeighborhood returns up to gossipQuota descriptors of each stratum: chosen neighbors, which are known to be
// alive, then candidates that have not failed. One inbound neighbor keeps peers that joined late in circulation.
func (o *Overlay) sampleNeighborhood(recipient *link.Link, families addressFamilies) (sample []descriptor) {
	var counts stratumCounts
	add := func(d descriptor) {
		d, isUsable := families.adaptDescriptor(d, o.findLinkedAlternate(d.serial))
		if isUsable && counts[d.stratum] < gossipQuota && d.serial != recipient.Certificate().Serial {
			counts[d.stratum]++
			sample = append(sample, d)
		}
	}
	if inbound := o.selectInboundRelay(); inbound != nil {
		// The unspecified address stands for the sender, who may not know its own public address.
		add(describeLink(inbound, []netip.AddrPort{senderAddress}))
	}
	candidates := slices.Clone(o.book.candidates)
	o.config.Random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for _, isLinked := range []bool{true, false} {
		for _, c := range candidates {
			if c.failureCount == 0 && o.hasNeighbor(c.serial) == isLinked && (isLinked || c.isTrusted) {
				d := c.descriptor
				if isLinked && len(d.rendezvous) > 0 { // Its other rendezvous peers may have evicted it since.
					d.rendezvous = []netip.AddrPort{senderAddress}
				}
				add(d)
			}
		}
	}
	return sample
}

// senderAddress, as a rendezvous address, stands for the sender of the answer.
var senderAddress = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)

// selectInboundRelay returns a random inbound neighbor that others can reach, or nil.
func (o *Overlay) selectInboundRelay() *link.Link {
	sample := o.sampleLinks(1, func(state *linkState) bool {
		remote := state.link.GetRemoteAccess()
		return state.role == roleInbound && (remote.IsRelay || !o.access.IsRelay) &&
			(remote.IsPublic || state.link.Purpose()&purposePunchable != 0)
	})
	if len(sample) == 0 {
		return nil
	}
	return sample[0].link
}

// handleAnswer adds the descriptors of a requested answer to the address book.
func (o *Overlay) handleAnswer(now time.Duration, state *linkState, body []byte) error {
	if state.pendingQueryCount == 0 {
		return nil
	}
	reply, err := decodeAnswer(body)
	if err != nil {
		return err
	}
	state.pendingQueryCount--
	l, source := state.link, state.link.Certificate().Serial
	o.noteObservation(l, reply.observed)
	index := slices.IndexFunc(o.discovery.contacts, func(c *contact) bool { return c.state == state && !c.isAnswered })
	if index >= 0 && o.discovery.contacts[index].omitsSample {
		o.countAnswer(now, o.discovery.contacts[index], 0)
		o.wakeAt(now)
		return nil
	}
	isTrusted := index >= 0 && o.completeContact(now, o.discovery.contacts[index], &reply)
	if state.candidate != nil && !state.role.isNeighbor() {
		state.candidate.failureCount = 0
	}
	// Everybody knows the bootstrap peers, so they are candidates only while there are few others, or none answers.
	if index >= 0 && (o.recordSampleOutcome() || countStratum(reply.descriptors, stratumPublic) < sampleSizes[stratumPublic]/2) {
		o.learnDescriptor(now, describeLink(l, nil), source, isTrusted, maxDescriptorCount)
	}
	for _, d := range reply.descriptors {
		if len(d.rendezvous) == 1 && d.rendezvous[0] == senderAddress {
			d.rendezvous[0] = l.Address()
		}
		if !isUsableAddress(d.address, l.Address()) || !areUsableAddresses(d.rendezvous, l.Address()) {
			continue
		}
		quota := gossipQuota
		if isTrusted {
			quota = o.book.limits[d.stratum] / min(len(o.discovery.bootstrap)+1, 3) * 2
		}
		o.learnDescriptor(now, d, source, isTrusted, quota)
	}
	if isTrusted && reply.population >= maxDescriptorCount {
		o.retireProvisionalLinks()
	}
	if index >= 0 {
		o.retireLeafLinks(now, state)
	}
	o.wakeAt(now)
	return nil
}

// recordSampleOutcome is called for each answer of a bootstrap peer, and reports whether the earlier samples have led
// to no neighbor. That takes two answers, since the failures before the first may be those of this peer's own outage.
func (o *Overlay) recordSampleOutcome() (areSamplesUnreachable bool) {
	d := &o.discovery
	hadFailed := d.hasSampleFailed
	d.hasSampleFailed = o.IsIsolated() && d.searchCount > 0 && !slices.ContainsFunc(o.book.candidates, func(c *candidate) bool {
		return c.stratum <= stratumPublic && c.failureCount == 0 && !c.inUse
	}) && !o.isProgressing()
	return hadFailed && d.hasSampleFailed
}

func countStratum(descriptors []descriptor, s stratum) (count int) {
	for _, d := range descriptors {
		count += int(encodeBool(d.stratum == s))
	}
	return count
}

// countAnswer ends the part of c in the current round.
func (o *Overlay) countAnswer(now time.Duration, c *contact, requeryDelay time.Duration) {
	c.isAnswered, c.candidate.failureCount = true, 0
	o.discovery.missingAnswerCount = max(0, o.discovery.missingAnswerCount-1)
	o.scheduleRequery(now, requeryDelay)
}

// completeContact records the answer of a bootstrap peer, and reports whether its sample represents the fleet.
func (o *Overlay) completeContact(now time.Duration, c *contact, reply *answer) (isTrusted bool) {
	d := &o.discovery
	c.needsLeaves, d.answeredAt = reply.needsLeaves, now
	if !d.hasJoined {
		d.hasJoined, d.requeryAt, d.requeryDelay = true, wire.Never, 0
	}
	o.countAnswer(now, c, reply.requeryDelay)
	d.population = max(d.population, reply.population)
	// A registry that has shrunk was lost with its disk, and attackers are the first to register again.
	isTrusted = reply.population >= int(c.candidate.population/2)
	c.candidate.population = max(c.candidate.population-c.candidate.population/8, uint32(reply.population))
	return isTrusted
}

func (o *Overlay) learnDescriptor(now time.Duration, d descriptor, source uint32, isTrusted bool, quota int) {
	if d.serial != o.config.Certificate.Serial && !o.bans.origins.contains(now, origin{d.address, d.serial}) && o.book.addDescriptor(d, source, isTrusted, quota) != nil {
		o.markStateChanged(now)
	}
}

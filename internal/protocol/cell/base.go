package cell

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// MaxStationCount limits the stations of a base, and maxApplicantCount its links that have yet to join.
	MaxStationCount   = 255
	maxApplicantCount = 256
	// applicantTimeout ends a link that has not joined.
	applicantTimeout = 2 * time.Minute
	departureDelay   = 20 * time.Second
	// maxTagAge limits the age of the broadcast that a join names, and maxTagCount the broadcasts that are remembered.
	maxTagAge   = time.Minute
	maxTagCount = 4096

	// channelShare of the air time is for broadcasts. The rest is for requests, and questions to witnesses yield.
	channelShare = 0.96
	// unicastWeight is the part of the air time of the stations' links that broadcasts yield.
	unicastWeight = 0.5
	maxAirDebt    = time.Second

	// dialMemory is the time constant of the count of handshakes. At busyDialCount, a backlog gets only half of the channel.
	dialMemory    = 20 * time.Second
	busyDialCount = 4

	// keyLifetime limits what a key that is stolen later can decrypt.
	keyLifetime = 24 * time.Hour
	// welcomeBytes is the cost of a welcome and its acknowledgement at 20% loss.
	welcomeBytes = 320
	// headPollInterval separates the checks of whether a station has acknowledged the head.
	headPollInterval = 100 * time.Millisecond
	// comparisonDuration after a station's last digest, the base sends it no more.
	comparisonDuration = 30 * time.Second

	// standbyInterval separates the beacons of a base without links, which tell the stations that it runs.
	standbyInterval = 4 * beaconInterval
	// A checkpoint is in its first fullProofCount beacons, and then in one of each fullProofPeriod. The others have a tick.
	fullProofCount  = 3
	fullProofPeriod = 3
	// tailBeaconDelay after the last shard, a beacon tells the stations that have lost a whole block.
	tailBeaconDelay = time.Second
)

// member is the state of a link of the cell.
type member struct {
	isAdmitted bool
	admittedAt time.Duration
	// needsWelcome means that it lacks the key or the answer to a join. nextNumber was the next block at its last join.
	needsWelcome bool
	nextNumber   uint32
	// siteVersion is that of its last siteReport.
	siteVersion uint64
	// digestAt is the arrival of its last digest, or wire.Past.
	digestAt time.Duration
	// joinBudget limits its replays, each of which costs a pass over the newest orders.
	joinBudget wire.Budget
	// repairBudget counts the air time of the shards that it has asked for, in seconds.
	repairBudget wire.Budget
}

func newJoinBudget() wire.Budget { return wire.NewBudget(0.1, 8) }

func newRepairBudget() wire.Budget { return wire.NewBudget(repairShare, repairBurst.Seconds()) }

type sentTag struct {
	tag    uint64
	sentAt time.Duration
}

// Base broadcasts orders and checkpoints to the stations that have joined it. Without any, it sends only rare beacons.
type Base struct {
	alarm
	config    Config
	rate      link.Rate
	members   link.Table[member]
	listeners listenerTable
	// stationCount includes the listeners, and admittedCount only the members that have joined.
	stationCount, admittedCount int
	// peakStationCount is the highest since the base had none, and probeAt is departureDelay after the last departure.
	peakStationCount int
	probeAt          time.Duration
	// keyHolders lists the stations and the formerHolders, which may all act on a broadcast. sites has the targets of
	// their sites, and of those of the applicants, by getCertificateTag. targets is the union of listTargets for keyHolders.
	sites      map[uint64][]string
	keyHolders []*record.Certificate
	targets    []string

	key     cellKey
	cipher  *subtle.AESSIV
	keyedAt time.Duration
	// formerHolders have had the key, and have no link now.
	formerHolders []*record.Certificate
	// revocationDigest and fenceTime are as of when the key was drawn, and headHash as of the last check of its holders.
	revocationDigest, headHash record.Hash
	fenceTime                  int64
	store                      keyStore
	packetNumber               uint64
	startedAt, firstBeaconAt   time.Duration
	recentTags                 []sentTag // oldest first

	// No packet is sent before freeAt, and no shard before pausedUntil.
	freeAt, pausedUntil, beaconAt time.Duration
	// proofTag names the checkpoint of the last beacon, which proofCount beacons have had.
	proofTag   uint32
	proofCount int

	load, joiners, dials decayingSum

	queue    queue
	blocks   blockStore
	counters Counters
}

// NewBase returns a Base without stations, and subscribes it to config.OrderSet. savedState is that of BaseStateName.
func NewBase(now time.Duration, config Config, savedState []byte) *Base {
	b := &Base{
		alarm: alarm{now}, config: config, rate: link.ConvertKbit(cmp.Or(config.Kbit, DefaultKbit)),
		probeAt: wire.Never, startedAt: now, firstBeaconAt: wire.Never, freeAt: now, pausedUntil: now, beaconAt: now,
		blocks: blockStore{lossRate: initialLossRate},
		queue:  queue{generation: config.Chain.Chain().Generation(), replayAt: wire.Never},
		store:  keyStore{loaded: decodeSavedBase(savedState), mayExist: len(savedState) > 0}, sites: map[uint64][]string{},
	}
	if b.store.loaded == nil {
		b.replaceKey(now)
	}
	config.OrderSet.Subscribe(b.handleAccepted)
	return b
}

// HandleDial follows each handshake with Purpose that the peer answers.
func (b *Base) HandleDial(now time.Duration) {
	b.dials.add(now, dialMemory, 1)
	b.recordLoad(now, computeJoinAirTime(b.rate)*2/3) // ObserveDatagram sees only the rest.
	b.postponeReplay(now)
}

// HandleLinkUp takes a verified link for which IsCellLink is true.
func (b *Base) HandleLinkUp(now time.Duration, l *link.Link) {
	if b.members.Len()-b.admittedCount >= maxApplicantCount {
		b.findOldestApplicant().Close(link.ReasonFull)
	}
	*b.members.Add(l) = member{digestAt: wire.Past, joinBudget: newJoinBudget(), repairBudget: newRepairBudget()}
	if b.stationCount == 0 { // It has heard no broadcast yet.
		b.beaconAt = min(b.beaconAt, now+transitTime)
	}
	b.wakeAt(now)
}

// HasMember reports whether a station or an applicant has address or serial.
func (b *Base) HasMember(address netip.AddrPort, serial uint32) bool {
	for l := range b.members.All() {
		if l.IsOpen() && (l.Address() == address || l.Certificate().Serial == serial) {
			return true
		}
	}
	return false
}

func (b *Base) findOldestApplicant() (oldest *link.Link) {
	for l, m := range b.members.All() {
		if !m.isAdmitted && (oldest == nil || l.IsOpen() && (!oldest.IsOpen() || l.OpenedAt() < oldest.OpenedAt())) {
			oldest = l
		}
	}
	return oldest
}

// HandleLinkDown forgets l.
func (b *Base) HandleLinkDown(now time.Duration, l *link.Link, _ link.CloseReason) {
	m := b.members.Get(l)
	if m == nil {
		return
	}
	if b.members.Delete(l); !m.isAdmitted {
		b.pruneSites()
		return
	}
	b.probeAt = now + departureDelay
	if !containsCertificate(b.formerHolders, l.Certificate()) {
		b.formerHolders = append(b.formerHolders, l.Certificate())
	}
	if b.countStations(); len(b.formerHolders) > MaxStationCount || b.isInvalid(l.Certificate()) {
		b.replaceKey(now)
	}
}

func containsCertificate(certificates []*record.Certificate, certificate *record.Certificate) bool {
	return slices.ContainsFunc(certificates, func(other *record.Certificate) bool { return isSameCertificate(other, certificate) })
}

// isAdmitted reports whether a link with certificate has joined.
func (b *Base) isAdmitted(certificate *record.Certificate) bool {
	for l, m := range b.members.All() {
		if m.isAdmitted && isSameCertificate(l.Certificate(), certificate) {
			return true
		}
	}
	return false
}

func (b *Base) countStations() {
	previousHolderCount := len(b.keyHolders)
	b.admittedCount, b.keyHolders, b.targets = 0, slices.Clone(b.formerHolders), nil
	for l, m := range b.members.All() {
		if !m.isAdmitted {
			continue
		}
		if b.admittedCount++; !containsCertificate(b.formerHolders, l.Certificate()) {
			b.keyHolders = append(b.keyHolders, l.Certificate())
		}
	}
	b.stationCount, b.store.isDirty = b.admittedCount, b.store.isDirty || len(b.keyHolders) != previousHolderCount
	for _, entry := range b.listeners.entries {
		if entry.isCounted && !b.isAdmitted(entry.certificate) {
			b.stationCount++
		}
	}
	b.pruneSites()
	for _, holder := range b.keyHolders {
		b.targets = append(b.targets, b.listTargets(holder)...)
	}
	slices.Sort(b.targets)
	if b.targets = slices.Compact(b.targets); b.stationCount == 0 {
		b.peakStationCount = 0
		b.queue.clear()
		b.blocks.retained, b.blocks.byteCount = nil, 0
		b.blocks.nextNumber, b.blocks.isNextReserved = b.blocks.getAnnouncedNumber(), false
	}
}

// HandleMessage processes one message. It ignores unknown kinds.
func (b *Base) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	switch m := b.members.Get(l); {
	case m != nil && kind == KindJoin:
		request, err := decodeJoin(body)
		if err == nil && m.joinBudget.Take(now, 1) {
			b.admitStation(now, l, m, request)
		}
		return err
	case m != nil && kind == KindSite:
		b.wakeAt(now)
		return b.handleSiteReport(l, m, body)
	case m != nil && m.isAdmitted && kind == KindRepair:
		repairs, err := decodeRepairs(body)
		if err == nil {
			b.scheduleRepairs(now, &m.repairBudget, repairs)
		}
		return err
	}
	return nil
}

func (b *Base) admitStation(now time.Duration, l *link.Link, m *member, request join) {
	if !m.isAdmitted {
		entry := b.listeners.find(l.Certificate())
		switch _, isRecent := b.findTagTime(request.packetTag); {
		case !isRecent:
			return
		case entry != nil && entry.isCounted:
			entry.isCounted = false
		case b.stationCount >= MaxStationCount:
			l.Close(link.ReasonFull)
			return
		default:
			b.joiners.add(now, joinerMemory, 1)
		}
		m.isAdmitted, m.admittedAt = true, now
		b.counters.Joins++
		b.countStations()
	}
	targets := b.listTargets(l.Certificate())
	b.queueReplay(now, targets, b.listReplay(targets, request.completeUntil, request.missingPrefixes))
	m.needsWelcome, m.nextNumber = true, b.blocks.nextNumber
	b.wakeAt(now)
}

// findTagTime returns when the broadcast with packetTag was sent, if that is recent.
func (b *Base) findTagTime(packetTag uint64) (sentAt time.Duration, isRecent bool) {
	index := slices.IndexFunc(b.recentTags, func(t sentTag) bool { return t.tag == packetTag })
	if index < 0 {
		return 0, false
	}
	return b.recentTags[index].sentAt, true
}

// sendWelcomes gives a station the key only once it has acknowledged this peer's head. So no broadcast overtakes a revocation.
func (b *Base) sendWelcomes(now time.Duration) {
	for l, m := range b.members.All() {
		switch {
		case !m.needsWelcome || !m.isAdmitted || !l.IsOpen():
		case l.IsPending(chain.KindHead, 0):
			b.wakeAt(now + headPollInterval)
		default:
			m.needsWelcome = false
			b.packetNumber++
			w := welcome{b.key, b.packetNumber, m.nextNumber, b.hasReplay(), b.computeAllowance(now), true}
			sendReliably(l, KindWelcome, w.encode())
		}
	}
}

func (b *Base) isInvalid(certificate *record.Certificate) bool {
	return b.config.Chain.RecheckCertificate(certificate) != nil
}

// HandleCertificatesChanged replaces a key that an excluded device has had. The chain has closed that device's link.
// Any revocation replaces the key too, since a station that lacks it would pass orders on to the revoked device.
func (b *Base) HandleCertificatesChanged(now time.Duration) {
	if b.store.loaded != nil {
		return
	}
	isExposed := b.computeRevocationDigest() != b.revocationDigest || slices.ContainsFunc(b.formerHolders, b.isInvalid)
	for l, m := range b.members.All() {
		if m.isAdmitted && !l.IsOpen() && b.isInvalid(l.Certificate()) {
			m.isAdmitted, isExposed = false, true
		}
	}
	if isExposed {
		b.replaceKey(now)
	}
}

// checkHead follows a change of the chain. No link blocks a listener that lacks a rotation, and a retirement may exclude
// a holder that a resumed key does not list.
func (b *Base) checkHead(now time.Duration) {
	headHash := b.config.Chain.Chain().HeadHash()
	switch {
	case b.store.loaded != nil || headHash == b.headHash:
	case b.store.isResumed || b.hasListeners():
		b.replaceKey(now)
	default:
		b.headHash, b.store.isDirty = headHash, true
	}
}

// replaceKey pauses the shards for about as long as the stations need to get the new key.
func (b *Base) replaceKey(now time.Duration) {
	if b.cipher != nil {
		b.counters.Rekeys++
	}
	var key cellKey
	for offset := 0; offset < len(key); offset += 8 {
		binary.BigEndian.PutUint64(key[offset:], b.config.Random.Uint64())
	}
	b.useKey(now, key, nil)
	for _, m := range b.members.All() {
		m.needsWelcome = m.isAdmitted
	}
	b.wakeAt(now)
	b.pausedUntil = now + time.Duration(b.stationCount)*computeAirTime(b.rate, welcomeBytes)
}

// useKey takes a key that only formerHolders can have.
func (b *Base) useKey(now time.Duration, key cellKey, formerHolders []*record.Certificate) {
	b.key, b.cipher, b.keyedAt, b.formerHolders, b.listeners = key, key.newCipher(), now, formerHolders, listenerTable{}
	b.revocationDigest, b.headHash = b.computeRevocationDigest(), b.config.Chain.Chain().HeadHash()
	b.fenceTime = b.config.GetEvidence(now).Fence.Time
	b.store = keyStore{isDirty: true, isWriting: b.store.isWriting, mayExist: b.store.mayExist}
	b.countStations()
}

// FilterIncoming lets a station decide when the channel has room for a comparison, and answers the digest that begins one.
func (b *Base) FilterIncoming(now time.Duration, l *link.Link, kind wire.Kind) bool {
	if m := b.members.Get(l); m != nil && kind == reconcile.KindDigest {
		previousAt := m.digestAt
		if m.digestAt = now; previousAt == wire.Past {
			b.config.Reconciler.HandleLinkUp(now, l)
		} else if now > previousAt+comparisonDuration/2 {
			b.config.Reconciler.SendDigest(now, l)
		}
	}
	return true
}

// IsWithheld reports whether a message must not be sent on l. A digest would make each station fetch what is about to be broadcast.
func (b *Base) IsWithheld(now time.Duration, l *link.Link, kind wire.Kind) bool {
	m := b.members.Get(l)
	return kind == reconcile.KindDigest && m != nil && now > m.digestAt+comparisonDuration
}

// ObserveDatagram takes each unicast datagram that the peer sends to address, or receives from it.
func (b *Base) ObserveDatagram(now time.Duration, address netip.AddrPort, datagram []byte, _ bool) {
	for l := range b.members.All() {
		if l.Address() == address {
			b.yieldAirTime(now, len(datagram))
			return
		}
	}
}

// yieldAirTime takes the size of a unicast datagram on the channel.
func (b *Base) yieldAirTime(now time.Duration, size int) {
	airTime := computeAirTime(b.rate, size)
	b.recordLoad(now, airTime)
	b.freeAt = min(max(b.freeAt, now)+time.Duration(unicastWeight*float64(airTime)), max(b.freeAt, now+maxAirDebt))
}

// HandleTimer sends the next packet once the channel is free.
func (b *Base) HandleTimer(now time.Duration) {
	b.deadline = wire.Never
	if !b.advanceKey(now) {
		return
	}
	b.expireListeners(now)
	if b.sendWelcomes(now); !b.isDue(now, b.freeAt) {
		return
	}
	b.probeLastStations(now)
	isPaused := !b.isDue(now, b.pausedUntil)
	for l, m := range b.members.All() {
		if !m.isAdmitted && now > l.OpenedAt()+applicantTimeout {
			l.Close(link.ReasonFinished)
		}
		// A retirement may exclude that station, and it has the key.
		if m.isAdmitted && b.config.Chain.IsPageAwaited(l) {
			isPaused = true
			b.wakeAt(now + transitTime)
		}
	}
	if b.isDue(now, b.beaconAt) {
		b.firstBeaconAt = min(b.firstBeaconAt, now)
		if b.beaconAt = now + beaconInterval; b.members.Len()+b.stationCount == 0 && now > b.firstBeaconAt+standbyInterval {
			b.beaconAt = now + standbyInterval
		}
		b.sendFrame(now, b.buildBeacon(now))
	} else if !b.sendAnswers(now) && !isPaused && !b.sendNotice(now) {
		b.sendNextShard(now)
	}
}

// probeLastStations follows the departure of most stations. The notice of the others may have been lost, and the base would
// go on broadcasting for them.
func (b *Base) probeLastStations(now time.Duration) {
	if b.peakStationCount = max(b.peakStationCount, b.stationCount); now < b.probeAt {
		return
	}
	if b.probeAt = wire.Never; 2*b.stationCount <= b.peakStationCount {
		for l := range b.members.All() {
			l.Probe()
		}
	}
}

func (b *Base) buildBeacon(now time.Duration) *frame {
	beacon := &frame{isBeacon: true, number: b.blocks.getOldestNumber(), allowance: b.computeAllowance(now)}
	proof, hasProof := b.config.Checkpoints.SelectBroadcastProof(now)
	if !hasProof {
		return beacon
	} else if b.stationCount == 0 { // Nobody can decrypt it, but its size tells the stations of another base that a witness runs.
		beacon.proofKind, beacon.data = checkpoint.KindTick, proof.GetTick().Encode()
		return beacon
	}
	if proof.GetTag() != b.proofTag {
		b.proofTag, b.proofCount = proof.GetTag(), 0
	}
	if b.proofCount++; b.proofCount <= fullProofCount || b.proofCount%fullProofPeriod == 0 {
		beacon.proofKind, beacon.data = checkpoint.KindProof, proof.Encode()
	} else {
		beacon.proofKind, beacon.data = checkpoint.KindTick, proof.GetTick().Encode()
	}
	return beacon
}

func (b *Base) sendFrame(now time.Duration, f *frame) {
	f.nextNumber, f.hasBacklog, f.hasReplay = b.blocks.getAnnouncedNumber(), b.hasBacklog(), b.hasReplay()
	b.packetNumber++
	header := packetHeader{b.stationCount, int(min(b.dials.add(now, dialMemory, 0)+0.5, 255)), b.rate, b.packetNumber}
	packet := sealPacket(b.config.Chain.Chain().NetworkID(), b.cipher, b.config.DeviceKey, header, f.encode())
	b.config.SendPacket(b.config.Broadcast, packet)
	for len(b.recentTags) == maxTagCount || len(b.recentTags) > 0 && now > b.recentTags[0].sentAt+maxTagAge {
		b.recentTags = b.recentTags[1:]
	}
	b.recentTags = append(b.recentTags, sentTag{getPacketTag(packet), now})
	b.counters.Broadcasts++
	b.counters.BroadcastBytes += uint64(len(packet))
	b.freeAt = now + time.Duration(float64(computeAirTime(b.rate, len(packet)))/channelShare)
	if b.recordLoad(now, b.freeAt-now); !f.isBeacon && f.class != classLive { // Stations that are joining go first.
		b.pausedUntil = max(b.pausedUntil, b.freeAt+time.Duration(min(b.dials.value/busyDialCount, 1)*float64(b.freeAt-now)))
	}
	b.wakeAt(b.freeAt)
}

// GetStatus returns a snapshot.
func (b *Base) GetStatus(time.Duration) Status {
	status := Status{State: StateStandby, Kbit: b.rate.Kbit(), StationCount: b.stationCount, BacklogCount: len(b.queue.isQueued), Counters: b.counters}
	if b.stationCount > 0 {
		status.State = StateBroadcasting
	}
	return status
}

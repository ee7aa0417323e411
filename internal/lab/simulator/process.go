package simulator

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/consumer"
	"marrowbasin.example/quorumcast/internal/lab/hostile"
	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxBatchLength is the number of waiting packets that a process handles before it flushes.
	maxBatchLength = 32
	// maxOverdueTimerCount is how often in a row a core may set a deadline that has already passed.
	maxOverdueTimerCount = 100_000
	// invariantCheckInterval is the number of flushes between two checks of the core's invariants.
	invariantCheckInterval = 256
	// stateSyncCount is the cost of replacing a file: one sync for it and one for its directory.
	stateSyncCount = 2
)

// process is one run of a peer's daemon, from its start until it is killed.
type process struct {
	startMeter report.StartMeter

	// core is a peer.Peer, or a hostile peer.
	core hostile.Peer
	// honestCore is core, or nil for a hostile peer.
	honestCore *peer.Peer
	consumer   *consumer.Consumer // nil for a hostile peer
	// startedAt is the origin of the core's clock.
	startedAt time.Duration
	isPaused  bool
	socket    datagramQueue
	// hasDropped means that socket has overflowed since its latest datagram.
	hasDropped bool
	tunnels    *tunnels // nil in a fleet without udp_blocked

	timerAt           time.Duration
	overdueTimerCount int
	flushCount        int
	// orderWrites awaits the disk. The first syncingCount are appended, and their sync ends at orderSyncAt.
	orderWrites  []orderset.Write
	syncingCount int
	orderSyncAt  time.Duration
	// stateWrites awaits the disk. The first one is complete at stateSyncAt.
	stateWrites []peer.StateWrite
	stateSyncAt time.Duration
	// journalWrites awaits the disk. The first committingCount are written, and their sync ends at journalSyncAt.
	journalWrites   []wire.JournalWrite
	committingCount int
	journalSyncAt   time.Duration
	// publishing holds the actions whose records the core has neither confirmed nor refused.
	publishing []publication
}

func (p *process) getNextTime() time.Duration {
	return min(p.socket.getNextTime(), p.timerAt, p.orderSyncAt, p.stateSyncAt, p.journalSyncAt, p.tunnels.getDeadline())
}

func (n *node) startProcess(diskKind scenario.Disk, w *worker) {
	s := n.simulation
	if diskKind != scenario.DiskKept {
		n.disk.replace(diskKind, s.plan.CountHeldHistory(s.plan.Peers[n.index].GroupIndex))
	}
	n.deliverOrders(n.disk.unannounced)
	n.disk.unannounced = nil
	s.checker.RecordRestart(n.index, n.now, n.disk.containsID)
	if n.startCount == 0 {
		if n.group.IsHonest() && s.plan.HistoryCount > 0 {
			n.disk.journal = consumer.BuildJournal()
		}
		n.device = s.workload.Enroll(n.index)
		s.cache.addCertificate(n.device.Certificate)
	}
	n.startCount++
	p := &process{startedAt: n.cpu.beginWork(n.now), orderSyncAt: scenario.Forever, stateSyncAt: scenario.Forever, journalSyncAt: scenario.Forever}
	if err := n.createCore(p); err != nil {
		panic(fmt.Sprintf("start %d failed: %v", n.startCount, err))
	}
	n.process = p
	n.startTunnels(p)
	n.flushCore(0, w)
}

// createCore builds the core of a process, at time 0 of its clock.
func (n *node) createCore(p *process) (err error) {
	config := n.buildConfig(p.startedAt)
	if !n.group.IsHonest() {
		p.core, err = hostile.New(0, hostile.Config{
			Workload: n.simulation.workload, PeerIndex: n.index, TimeZero: -p.startedAt, Census: n.simulation.census, Core: config,
		})
		return err
	}
	config.Published = n.disk.published
	config.OnSend = n.auditMessage
	if n.disk.historyCount > 0 {
		config.IsInHistory = n.disk.isInHistory
	}
	if n.witnessLoad == nil && slices.Contains(n.simulation.plan.BootstrapPeers, n.index) {
		n.witnessLoad = &witnessLoad{}
	}
	if n.isTraced {
		config.Interceptor = messageTracer{n}
	} else if n.probe != nil {
		config.Interceptor = n.probe
	}
	config.OnHeaderVerified = func(id record.OrderID) {
		n.simulation.checker.RecordHeader(n.index, n.now, id)
		n.probe.recordHeader(id)
	}
	if p.honestCore, err = peer.New(0, config); err == nil {
		p.core = p.honestCore
		n.startConsumer(p)
	}
	return err
}

func (n *node) buildConfig(startedAt time.Duration) peer.Config {
	s, logger := n.simulation, n.logger
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	return peer.Config{
		Chain: s.workload.Generations[0].Chain, Certificate: n.device.Certificate, DeviceKey: n.device.Key,
		Bootstrap: slices.Clone(s.bootstrap), Cell: n.buildCellSettings(), Index: n.disk.buildIndex(), State: n.disk.copyState(),
		LogEpoch: n.disk.epoch, IsNeverRun: n.disk.epoch != 0 && !n.disk.isReplaced, Journal: maps.Clone(n.disk.journal),
		Clocks: witness.Clocks{
			WallClock:               func(now time.Duration) int64 { return n.readWallClock(startedAt + now) },
			IsWallClockSynchronized: n.group.IsClockSynchronized,
		},
		Seed: s.plan.DeriveSeed(fmt.Sprintf("core/%d", n.startCount), n.index), PublicKeyCost: n.cpu.operationCost, Logger: logger,
		VerifySignature: n.verifySignature, CipherSuite: newCipherSuite(n), Intern: s.cache.intern, DecodeCompactShards: s.cache.decodeCompactShards,
		EncodePieces: n.encodePieces, DecodePayload: n.decodePayload, DecodeCertificate: s.cache.decodeCertificate, OnBan: n.countBan,
	}
}

func (n *node) stopProcess(mode scenario.StopMode, w *worker) {
	p := n.process
	for _, unconfirmed := range p.publishing {
		unconfirmed.At = n.now
		w.outcomes = append(w.outcomes, publishOutcome{action: unconfirmed.Action})
	}
	p.publishing = nil
	switch mode {
	case scenario.StopPause:
		p.isPaused = true
		return
	case scenario.StopKill:
		n.disk.unannounced = p.orderWrites[:p.syncingCount]
		n.disk.commitJournal(n.now, p.journalWrites[:p.committingCount])
	case scenario.StopPowerLoss:
		n.disk.truncateLog(n.disk.syncedCount)
		if n.simulation.options.Defects[n.index] == DefectNoJournalSync {
			n.disk.restoreJournal()
		}
	}
	if p.consumer != nil && p.consumer.IsRequesting() {
		n.simulation.checker.RecordInterruption(n.index, n.now)
	}
	n.wasMisled, n.process = n.isMisled(), nil
}

// runProcess hands the core every event that is due, as one batch.
func (n *node) runProcess(w *worker) {
	p := n.process
	n.witnessLoad.beginBatch(n)
	now := n.cpu.beginWork(n.now) - p.startedAt
	if p.orderSyncAt <= n.now {
		n.finishOrderSync(now)
	}
	if p.stateSyncAt <= n.now {
		write := p.stateWrites[0]
		p.stateWrites, p.stateSyncAt = slices.Delete(p.stateWrites, 0, 1), scenario.Forever
		n.disk.replaceState(n.now, write)
		n.probe.recordSyncs(stateSyncCount)
		p.core.HandleStateWritten(now, write.Name, nil)
	}
	if p.journalSyncAt <= n.now {
		n.finishJournalSync(now)
	}
	for range min(p.socket.length, maxBatchLength) {
		d := p.socket.pop()
		if n.isTraced {
			n.logger.Debug("packet received", "from", n.simulation.describeAddress(d.From), "size", d.Size)
		}
		n.cpu.chargePacket(d.Size)
		n.witnessLoad.countPacket(n.now, d.From, 0)
		n.probe.setCurrentPacket(d)
		switch {
		case p.tunnels != nil:
			p.tunnels.receive(now, d, w)
		case n.witnessLoad == nil:
			p.core.HandlePacket(now, d.From, d.data)
		case p.honestCore.HandleQueuedPacket(now, d.From, d.data, starts.Arrival{Delay: n.now - d.at, FollowsDrop: d.followsDrop}):
			n.cpu.chargeWitnessPacket()
		}
		n.probe.setCurrentPacket(nil)
		d.release()
	}
	if p.tunnels.getDeadline() <= n.now {
		p.tunnels.runTimers(now, w)
	}
	if p.timerAt <= n.now {
		p.core.HandleTimer(now)
	}
	n.flushCore(now, w)
	n.witnessLoad.endBatch(n)
}

// flushCore performs the core's effects. now is on the core's clock.
func (n *node) flushCore(now time.Duration, w *worker) {
	p, effects := n.process, &w.effects
	p.core.Flush(now, effects)
	for len(effects.OrderReads) > 0 { // Reads take no simulated time.
		for _, id := range effects.OrderReads {
			envelope, payload, err := n.disk.ReadOrder(id)
			p.core.HandleOrderRead(now, orderset.ReadResult{ID: id, Envelope: envelope, Payload: payload, Err: err})
		}
		effects.OrderReads = effects.OrderReads[:0]
		p.core.Flush(now, effects)
	}
	for _, packet := range effects.Packets {
		if p.tunnels == nil {
			n.sendPacket(packet, nil, w)
		} else {
			p.tunnels.send(now, packet, w)
		}
	}
	n.probe.recordFlush(effects.OrderWrites)
	syncTime := scenario.ConvertMilliseconds(n.group.FsyncMilliseconds)
	if p.orderWrites = append(p.orderWrites, effects.OrderWrites...); len(p.orderWrites) > 0 && p.syncingCount == 0 {
		p.syncingCount, p.orderSyncAt = len(p.orderWrites), n.cpu.idleAt+syncTime
	}
	if p.stateWrites = append(p.stateWrites, effects.StateWrites...); len(p.stateWrites) > 0 && p.stateSyncAt == scenario.Forever {
		p.stateSyncAt = n.cpu.idleAt + stateSyncCount*syncTime
	}
	if p.journalWrites = append(p.journalWrites, effects.JournalWrites...); len(p.journalWrites) > 0 && p.committingCount == 0 {
		p.committingCount, p.journalSyncAt = len(p.journalWrites), n.cpu.idleAt+syncTime
	}
	needsFlush := false
	for _, result := range effects.PublishResults {
		needsFlush = n.advancePublication(now, result, w) || needsFlush
	}
	if p.consumer != nil {
		isWoken := effects.IsEligibilityChanged && n.simulation.options.Defects[n.index] != DefectNoWake
		needsFlush = p.consumer.Run(now, isWoken) || needsFlush
	}
	effects.Reset()
	p.measureStart(now)
	p.checkInvariants()
	if p.setTimer(now); needsFlush {
		n.flushCore(now, w)
	}
}

func (p *process) checkInvariants() {
	p.flushCount++
	if p.honestCore == nil || p.flushCount%invariantCheckInterval != 0 {
		return
	}
	if err := p.honestCore.CheckInvariants(); err != nil {
		panic(fmt.Sprintf("invariant violated: %v", err))
	}
}

func (p *process) setTimer(now time.Duration) {
	deadline := p.core.NextDeadline()
	p.timerAt = scenario.Forever
	if deadline < wire.Never/2 {
		p.timerAt = p.startedAt + max(deadline, now)
	}
	if deadline > now {
		p.overdueTimerCount = 0
	} else if p.overdueTimerCount++; p.overdueTimerCount > maxOverdueTimerCount {
		panic(fmt.Sprintf("busy loop: NextDeadline is %v at core time %v, and was in the past %d times in a row", deadline, now, maxOverdueTimerCount))
	}
}

func (n *node) finishOrderSync(now time.Duration) {
	p := n.process
	writes := p.orderWrites[:p.syncingCount]
	n.deliverOrders(writes)
	n.probe.recordSyncs(1)
	n.cpu.countOrderSync()
	ids := make([]record.OrderID, len(writes))
	for index, write := range writes {
		ids[index] = write.Order.ID()
	}
	p.orderWrites, p.syncingCount, p.orderSyncAt = slices.Clone(p.orderWrites[p.syncingCount:]), 0, scenario.Forever
	p.core.HandleOrdersWritten(now, ids, nil)
	for _, id := range ids {
		n.announceOrder(now, id)
	}
}

func (n *node) finishJournalSync(now time.Duration) {
	p := n.process
	writeCount := p.committingCount
	n.disk.commitJournal(n.now, p.journalWrites[:writeCount])
	n.probe.recordSyncs(1)
	n.cpu.countOrderSync()
	p.journalWrites, p.committingCount, p.journalSyncAt = slices.Clone(p.journalWrites[writeCount:]), 0, scenario.Forever
	p.core.HandleJournalWritten(now, writeCount, nil)
}

// deliverOrders syncs writes to the log. Unlike the real store, it does
// not hide a repeated write, so that the checker sees every one that the core makes.
func (n *node) deliverOrders(writes []orderset.Write) {
	s := n.simulation
	defect := s.options.Defects[n.index]
	if defect == DefectNoDelivery {
		return
	}
	for _, write := range writes {
		orderIndex, payloadHash, isValid := s.identifyOrder(write.Order.ID(), write.Payload)
		if isValid {
			n.disk.appendOrder(orderIndex, write.Order.Encode(), n.readWallClock(n.now))
			if write.Origin == orderset.OriginPublish {
				n.disk.published = append(n.disk.published, write.Order.ID())
			}
		}
		if !(*reference)(s).IsGenuineEnvelope(write.Order.Encode()) {
			payloadHash = [sha256.Size]byte{} // The checker counts it as invalid.
			s.forgeryCount.Add(1)
		}
		s.checker.RecordDelivery(n.index, n.now, write.Order.ID(), payloadHash)
		if n.logger != nil {
			n.logger.Info("order delivered", "order", orderIndex, "order_id", write.Order.ID(), "size", len(write.Payload), "origin", write.Origin,
				"subject", write.Order.Header().Subject, "one_shot", write.Order.Header().OneShot)
		}
	}
	if defect != DefectNoSync {
		n.disk.syncedCount = len(n.disk.log)
	}
}

// identifyOrder returns the index of an order and the SHA-256 of payload, and whether that is its published payload.
func (s *Simulation) identifyOrder(id record.OrderID, payload []byte) (orderIndex int, payloadHash [sha256.Size]byte, isValid bool) {
	orderIndex, payloadHash, found := s.checker.FindOrder(id)
	if found && bytes.Equal(payload, s.workload.Orders[orderIndex].Payload) {
		return orderIndex, payloadHash, true
	}
	return orderIndex, sha256.Sum256(payload), false
}

// readWallClock returns the Unix time in milliseconds that the node's clock shows at a scenario time.
func (n *node) readWallClock(at time.Duration) int64 {
	return n.simulation.workload.GetIssuedAt(at + scenario.ConvertSeconds(n.group.ClockOffsetSeconds))
}

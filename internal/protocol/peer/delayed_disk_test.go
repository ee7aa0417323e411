package peer

import (
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const maxSyncTime = 200 * time.Millisecond

var errInjectedWrite = errors.New("injected write failure")

// delayedDisk is the virtualnet.Node of a testPeer whose writes take time, so that a crash can separate any two of them.
// The log, the states and the journal are synced independently, each in its own sequence.
type delayedDisk struct {
	*testPeer
	random *rand.Rand
	// failureRate is the probability that a write to the journal fails. It may then have reached the disk.
	failureRate float64
	// The process does not run until pausedUntil.
	pausedUntil time.Duration
	// syncCount counts the finished writes.
	syncCount int
	// onFlush is optional.
	onFlush func()

	orderWrites, stateWrites, journalWrites []pendingWrite
}

type pendingWrite struct {
	dueAt time.Duration
	// apply changes the disk, and report tells the core.
	apply  func()
	report func(now time.Duration, err error)
}

func newDelayedDisk(p *testPeer, random *rand.Rand) *delayedDisk {
	d := &delayedDisk{testPeer: p, random: random}
	p.host.Node = d
	return d
}

func (d *delayedDisk) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	if now >= d.pausedUntil {
		d.Peer.HandlePacket(now, from, datagram)
	}
}

func (d *delayedDisk) HandleTimer(now time.Duration) {
	if now >= d.pausedUntil {
		d.Peer.HandleTimer(now)
	}
}

func (d *delayedDisk) Flush(now time.Duration) time.Duration {
	if now < d.pausedUntil {
		return d.pausedUntil
	}
	d.finishWrites(now, &d.orderWrites, 0)
	d.finishWrites(now, &d.stateWrites, 0)
	d.finishWrites(now, &d.journalWrites, d.failureRate)
	for isBusy := true; isBusy; {
		var effects Effects
		d.Peer.Flush(now, &effects)
		d.performEffects(now, &effects)
		isBusy = d.runActuator(now, effects.IsEligibilityChanged) || len(effects.OrderReads) > 0
		if d.onFlush != nil {
			d.onFlush()
		}
	}
	d.checkInvariants()
	deadline := d.NextDeadline()
	for _, queue := range [][]pendingWrite{d.orderWrites, d.stateWrites, d.journalWrites} {
		if len(queue) > 0 {
			deadline = min(deadline, queue[0].dueAt)
		}
	}
	return deadline
}

func (d *delayedDisk) performEffects(now time.Duration, effects *Effects) {
	drawDueTime := func() time.Duration { return now + 1 + time.Duration(d.random.Int64N(int64(maxSyncTime))) }
	for _, packet := range effects.Packets {
		d.host.Send(packet.To, packet.Data)
	}
	d.results = append(d.results, effects.PublishResults...)
	for _, id := range effects.OrderReads {
		envelope, payload, err := d.ReadOrder(id)
		d.HandleOrderRead(now, orderset.ReadResult{ID: id, Envelope: envelope, Payload: payload, Err: err})
	}
	for _, write := range effects.OrderWrites {
		id := write.Order.ID()
		d.orderWrites = append(d.orderWrites, pendingWrite{drawDueTime(), func() {
			d.deliveries, d.stored[id] = append(d.deliveries, id), [2][]byte{write.Order.Encode(), write.Payload}
			if write.Origin == orderset.OriginPublish {
				d.published = append(d.published, id)
			}
		}, func(now time.Duration, err error) { d.HandleOrdersWritten(now, []record.OrderID{id}, err) }})
	}
	for _, write := range effects.StateWrites {
		d.stateWrites = append(d.stateWrites, pendingWrite{
			drawDueTime(), func() { d.states[write.Name] = write.Data },
			func(now time.Duration, err error) { d.HandleStateWritten(now, write.Name, err) },
		})
	}
	if writes := effects.JournalWrites; len(writes) > 0 {
		d.journalWrites = append(d.journalWrites, pendingWrite{
			drawDueTime(), func() { applyJournalWrites(d.journal, writes) },
			func(now time.Duration, err error) { d.HandleJournalWritten(now, len(writes), err) },
		})
	}
}

func applyJournalWrites(journal map[string][]byte, writes []wire.JournalWrite) {
	for _, write := range writes {
		if journal[write.Key] = write.Value; len(write.Value) == 0 {
			delete(journal, write.Key)
		}
	}
}

func (d *delayedDisk) finishWrites(now time.Duration, queue *[]pendingWrite, failureRate float64) {
	for len(*queue) > 0 && (*queue)[0].dueAt <= now {
		write, err := (*queue)[0], error(nil)
		if *queue, d.syncCount = (*queue)[1:], d.syncCount+1; d.random.Float64() < failureRate {
			err = errInjectedWrite
		}
		if err == nil || d.random.IntN(2) == 0 {
			write.apply()
		}
		write.report(now, err)
	}
}

// diskContent is what a peer finds at its start.
type diskContent struct {
	states, journal map[string][]byte
	stored          map[record.OrderID][2][]byte
	index           *orderset.Index
	published       []record.OrderID
	logEpoch        uint64
	isNeverRun      bool
}

// copyContent returns the disk after a power loss, which keeps some of the oldest writes that were in progress.
func (d *delayedDisk) copyContent() diskContent {
	states, journal := d.states, d.journal
	defer func() { d.states, d.journal = states, journal }()
	d.states, d.journal = maps.Clone(states), maps.Clone(journal)
	for _, queue := range [][]pendingWrite{d.stateWrites, d.journalWrites} {
		for _, write := range queue[:d.random.IntN(len(queue)+1)] {
			write.apply()
		}
	}
	return diskContent{
		d.states, d.journal, maps.Clone(d.stored), d.cloneSyncedIndex(), slices.Clone(d.published), d.config.LogEpoch, d.config.IsNeverRun,
	}
}

// startFromContent replaces the core of d, and drops its writes in progress.
func (f *testFleet) startFromContent(d *delayedDisk, content diskContent, pinned ...*testPeer) {
	d.orderWrites, d.stateWrites, d.journalWrites, d.pausedUntil = nil, nil, nil, 0
	d.states, d.journal, d.stored = map[string][]byte{}, map[string][]byte{}, map[record.OrderID][2][]byte{}
	maps.Copy(d.states, content.states)
	maps.Copy(d.journal, content.journal)
	maps.Copy(d.stored, content.stored)
	d.published = slices.Clone(content.published)
	config := d.config
	config.State, config.Journal, config.Index = maps.Clone(d.states), maps.Clone(d.journal), d.reloadIndex(content.index)
	config.Published, config.LogEpoch, config.IsNeverRun, config.Pinned = d.published, content.logEpoch, content.isNeverRun, nil
	f.startCore(d.testPeer, config, pinned)
}

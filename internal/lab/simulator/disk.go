package simulator

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// disk holds a peer's order log, state files and journal. It stores an order as an index into the workload.
type disk struct {
	simulation *Simulation
	isReplaced bool
	// historyCount is the number of the oldest orders that the log starts with.
	historyCount int
	// log lists the orders appended since then, of which the first syncedCount survive a power loss.
	log         []logEntry
	syncedCount int
	// sequences holds the sequence number of each order from historyCount, or 0 if it is not in log.
	sequences []int32
	// envelopes holds those that differ from the workload's, by having other signers.
	envelopes map[int32][]byte
	// unannounced holds the appends of a killed process, which the next process syncs and delivers.
	unannounced []orderset.Write
	// published lists the orders in log that were published at this peer.
	published []record.OrderID
	// epoch changes with each replacement. It starts at 0 with a history, and at 1 on a device that has never run.
	epoch uint64

	// state and journal hold the synced values. Their copies of time 0 are nil until they change after that.
	state, stateAtTimeZero     map[string][]byte
	journal, journalAtTimeZero map[string][]byte
}

type logEntry struct {
	orderIndex int32
	// isSettled means that the checker has been told of the order's handout or skip.
	isSettled bool
	// deliveredAt is on the peer's wall clock, in Unix milliseconds.
	deliveredAt int64
}

// ReadOrder performs one of the core's reads.
func (d *disk) ReadOrder(id record.OrderID) (envelope, payload []byte, err error) {
	orderIndex, _, found := d.simulation.checker.FindOrder(id)
	if !found || !d.containsOrder(orderIndex) {
		return nil, nil, fmt.Errorf("order %s is not in the simulated log", id)
	}
	order := &d.simulation.workload.Orders[orderIndex]
	if envelope = d.envelopes[int32(orderIndex)]; envelope == nil {
		envelope = order.Envelope
	}
	if order.Verified.Header().Body != nil {
		payload = order.Payload
	}
	return envelope, payload, nil
}

// findSequence returns 0 for an order that the log lacks.
func (d *disk) findSequence(orderIndex int) int {
	switch position := orderIndex - d.historyCount; {
	case position < 0:
		return orderIndex + 1
	case position < len(d.sequences):
		return int(d.sequences[position])
	}
	return 0
}

func (d *disk) containsOrder(orderIndex int) bool { return d.findSequence(orderIndex) != 0 }

func (d *disk) isInHistory(id record.OrderID) bool {
	orderIndex, _, found := d.simulation.checker.FindOrder(id)
	return found && orderIndex < d.historyCount
}

func (d *disk) containsID(id [32]byte) bool {
	orderIndex, _, found := d.simulation.checker.FindOrder(id)
	return found && d.containsOrder(orderIndex)
}

// appendOrder appends an order of the workload, without a sync.
func (d *disk) appendOrder(orderIndex int, envelope []byte, deliveredAt int64) {
	if d.containsOrder(orderIndex) {
		return
	}
	for len(d.sequences) <= orderIndex-d.historyCount {
		d.sequences = append(d.sequences, 0)
	}
	d.log = append(d.log, logEntry{orderIndex: int32(orderIndex), deliveredAt: deliveredAt})
	d.sequences[orderIndex-d.historyCount] = int32(d.historyCount + len(d.log))
	if !bytes.Equal(envelope, d.simulation.workload.Orders[orderIndex].Envelope) {
		if d.envelopes == nil {
			d.envelopes = map[int32][]byte{}
		}
		d.envelopes[int32(orderIndex)] = envelope
	}
}

func (d *disk) settleOrder(orderIndex int) {
	if position := d.findSequence(orderIndex) - d.historyCount - 1; position >= 0 {
		d.log[position].isSettled = true
	}
}

// truncateLog keeps the first length appended orders.
func (d *disk) truncateLog(length int) {
	for _, entry := range d.log[length:] {
		d.sequences[int(entry.orderIndex)-d.historyCount] = 0
		delete(d.envelopes, entry.orderIndex)
	}
	d.log, d.syncedCount, d.unannounced = d.log[:length], length, nil
}

func (d *disk) replaceState(now time.Duration, write peer.StateWrite) {
	if now >= 0 && d.stateAtTimeZero == nil {
		d.stateAtTimeZero = maps.Clone(d.state)
	}
	d.state[write.Name] = write.Data
}

func (d *disk) commitJournal(now time.Duration, writes []wire.JournalWrite) {
	if now >= 0 {
		d.saveJournalOfTimeZero()
	}
	for _, write := range writes {
		if d.journal[write.Key] = write.Value; len(write.Value) == 0 {
			delete(d.journal, write.Key)
		}
	}
}

func (d *disk) saveJournalOfTimeZero() {
	if d.journalAtTimeZero == nil {
		d.journalAtTimeZero = maps.Clone(d.journal)
	}
}

// restoreJournal makes the journal that of time 0.
func (d *disk) restoreJournal() {
	d.saveJournalOfTimeZero()
	d.journal = maps.Clone(d.journalAtTimeZero)
}

// replace makes the disk an empty one, or the one of time 0, which held historyCount orders.
func (d *disk) replace(kind scenario.Disk, historyCount int) {
	d.truncateLog(0)
	d.published, d.epoch = nil, d.epoch+1
	if d.stateAtTimeZero == nil {
		d.stateAtTimeZero = d.state
	}
	if d.isReplaced = true; kind == scenario.DiskOld {
		d.historyCount, d.state = historyCount, maps.Clone(d.stateAtTimeZero)
		d.restoreJournal()
	} else {
		d.saveJournalOfTimeZero()
		d.historyCount, d.state, d.journal = 0, map[string][]byte{}, map[string][]byte{}
	}
}

// copyState returns the state files as a process reads them at its start.
func (d *disk) copyState() map[string][]byte {
	state := make(map[string][]byte, len(d.state))
	for name, data := range d.state {
		state[name] = slices.Clone(data)
	}
	return state
}

// buildIndex returns the index of the log, which shares its history with other peers.
func (d *disk) buildIndex() *orderset.Index {
	index := d.simulation.histories[d.historyCount].Clone()
	for _, logged := range d.log {
		entry := orderset.NewEntry(d.simulation.workload.Orders[logged.orderIndex].Verified)
		entry.ArrivedAt = logged.deliveredAt
		index.Insert(entry)
	}
	return index
}

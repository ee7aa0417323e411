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
	"marrowbasin.example/quorumcast/record"
)

// disk holds a peer's order log and state files. It stores an order as an index into the workload.
type disk struct {
	simulation *Simulation
	// historyCount is the number of the oldest orders that the log starts with.
	historyCount int
	// log lists the orders appended since then, of which the first syncedCount survive a power loss.
	log         []int32
	syncedCount int
	// isLogged is a bit set over the orders from historyCount, for those in log.
	isLogged []uint64
	// envelopes holds those that differ from the workload's, by having other signers.
	envelopes map[int32][]byte
	// unannounced holds the appends of a killed process, which the next process syncs and delivers.
	unannounced []orderset.Write
	// published lists the orders in log that were published at this peer.
	published []record.OrderID
	// epoch counts the replacements of the disk.
	epoch uint64

	state map[string][]byte
	// stateAtTimeZero is nil until state changes after time 0.
	stateAtTimeZero map[string][]byte
}

// ReadOrder implements orderset.Archive.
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

func (d *disk) containsOrder(orderIndex int) bool {
	bit := orderIndex - d.historyCount
	return bit < 0 || bit/64 < len(d.isLogged) && d.isLogged[bit/64]&(1<<(bit%64)) != 0
}

func (d *disk) containsID(id [32]byte) bool {
	orderIndex, _, found := d.simulation.checker.FindOrder(id)
	return found && d.containsOrder(orderIndex)
}

// appendOrder appends an order of the workload, without a sync.
func (d *disk) appendOrder(orderIndex int, envelope []byte) {
	if d.containsOrder(orderIndex) {
		return
	}
	bit := orderIndex - d.historyCount
	for len(d.isLogged) <= bit/64 {
		d.isLogged = append(d.isLogged, 0)
	}
	d.isLogged[bit/64] |= 1 << (bit % 64)
	d.log = append(d.log, int32(orderIndex))
	if !bytes.Equal(envelope, d.simulation.workload.Orders[orderIndex].Envelope) {
		if d.envelopes == nil {
			d.envelopes = map[int32][]byte{}
		}
		d.envelopes[int32(orderIndex)] = envelope
	}
}

// truncateLog keeps the first length appended orders.
func (d *disk) truncateLog(length int) {
	for _, orderIndex := range d.log[length:] {
		bit := int(orderIndex) - d.historyCount
		d.isLogged[bit/64] &^= 1 << (bit % 64)
		delete(d.envelopes, orderIndex)
	}
	d.log, d.syncedCount, d.unannounced = d.log[:length], length, nil
}

func (d *disk) replaceState(now time.Duration, write peer.StateWrite) {
	if now >= 0 && d.stateAtTimeZero == nil {
		d.stateAtTimeZero = maps.Clone(d.state)
	}
	d.state[write.Name] = write.Data
}

// replace makes the disk an empty one, or the one of time 0, which held historyCount orders.
func (d *disk) replace(kind scenario.Disk, historyCount int) {
	d.truncateLog(0)
	d.published, d.epoch = nil, d.epoch+1
	if d.stateAtTimeZero == nil {
		d.stateAtTimeZero = d.state
	}
	if kind == scenario.DiskOld {
		d.historyCount, d.state = historyCount, maps.Clone(d.stateAtTimeZero)
	} else {
		d.historyCount, d.state = 0, map[string][]byte{}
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
	index := d.simulation.historyIndexes[d.historyCount].Clone()
	for _, orderIndex := range d.log {
		index.Insert(orderset.NewEntry(d.simulation.workload.Orders[orderIndex].Verified))
	}
	return index
}

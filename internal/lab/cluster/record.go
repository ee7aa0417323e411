package cluster

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/record"
)

const (
	recordVersion = 4
	// maxOtherEnvelopeCount bounds PeerRecord.OtherEnvelopes and SentReports. Later ones are not checked.
	maxOtherEnvelopeCount = 1024
	// maxRecordSize bounds a record after decompression.
	maxRecordSize   = 1 << 30
	maxWarningCount = 20
	maxShareCount   = 1 << 20
)

// Record is what one share observed. It names an order by its number: the index in the plan if both its ID and
// its payload are that order's, and otherwise the count of the plan's orders plus an index in OtherOrders.
type Record struct {
	Version                int
	RunID                  uint32
	ShareIndex, ShareCount int
	PowerCutShareCount     int
	Scenario               *scenario.Scenario
	// End is the scenario time at which the run ends.
	End time.Duration
	// ResumedAt is when the share ran again after a power cut of its machine: scenario.Forever until then, and 0
	// on a machine without one.
	ResumedAt   time.Duration
	Peers       []*PeerRecord
	OtherOrders []orderDigest
	// Seals holds every seal that the share knew, so that a merge needs no particular record.
	Seals []seal
	// Republished, Confirmed and RefusedOrders concern the records that entered at this share.
	Republished, Confirmed []scenario.Action
	RefusedOrders          []int
	// FailureCount counts processes that crashed and actions that could not be performed.
	FailureCount int
	Warnings     []string

	CoreCount                             int
	MaxHostCPUPercent, MeanHostCPUPercent float64
	Lateness, SyncTimes                   histogram
	MaxPublishDelay, MaxClockError        time.Duration
}

// PeerRecord is what one peer's application observed.
type PeerRecord struct {
	Index         int
	Deliveries    []DeliveryBatch `json:",omitempty"`
	Restarts      []Restart       `json:",omitempty"`
	Headers       []OrderEvent    `json:",omitempty"`
	Handouts      []Handout       `json:",omitempty"`
	Skips         []Skip          `json:",omitempty"`
	StartTimeouts []time.Duration `json:",omitempty"`
	// OtherEnvelopes holds those of the SentEnvelopeCount distinct envelopes that differ from the published ones.
	OtherEnvelopes    []SentEnvelope `json:",omitempty"`
	SentEnvelopeCount int64
	SentReports       []SentEnvelope `json:",omitempty"`
	Usage             processUsage
	Disk              diskRecord
}

// OrderEvent is a time and the number of an order.
type OrderEvent struct {
	At    time.Duration
	Order int
}

// Handout is an order that a consumer got.
type Handout struct {
	OrderEvent
	RequestedAt time.Duration
	Attempt     uint32
}

// Skip is an order that a consumer passed over.
type Skip struct {
	OrderEvent
	Reason checker.SkipReason
}

// SentEnvelope is an envelope that a peer had sent by a time.
type SentEnvelope struct {
	At      time.Duration
	Encoded []byte
}

// diskRecord describes a peer's present disk. It started with HistoryCount orders, and the peer has reported
// ReportedCount more, in the batches of PeerRecord.Deliveries from FirstBatch.
type diskRecord struct {
	HistoryCount, FirstBatch int
	ReportedCount            uint64
	// InstalledJournal holds the values from before the history was truncated, which a process adds to its journal.
	InstalledJournal map[string][]byte `json:",omitempty"`
}

// DeliveryBatch holds the numbers of the orders that an application read at one time.
type DeliveryBatch struct {
	At     time.Duration
	Orders []int
}

// Restart holds the numbers of the orders that had been delivered on a disk, and that it held at a later start.
type Restart struct {
	At         time.Duration
	HeldOrders []int
}

// addRestart records the log that a process found on the present disk.
func (p *PeerRecord) addRestart(r *runner, at time.Duration, heldOrders []record.OrderID) {
	isHeld := make(map[record.OrderID]bool, len(heldOrders))
	for _, id := range heldOrders {
		isHeld[id] = true
	}
	restart := Restart{At: at}
	for _, batch := range p.Deliveries[p.Disk.FirstBatch:] {
		for _, number := range batch.Orders {
			if isHeld[r.record.findDigest(r.workload, number).ID] {
				restart.HeldOrders = append(restart.HeldOrders, number)
			}
		}
	}
	if p.Disk.FirstBatch < len(p.Deliveries) {
		p.Restarts = append(p.Restarts, restart)
	}
}

// findDigest returns the order with a number, or for an invalid number one that nobody signed.
func (r *Record) findDigest(signed *workload.Workload, number int) orderDigest {
	switch other := number - len(signed.Orders); {
	case number < 0 || other >= len(r.OtherOrders):
		return orderDigest{}
	case other >= 0:
		return r.OtherOrders[other]
	}
	return orderDigest{signed.Orders[number].ID, signed.Orders[number].PayloadHash}
}

// Write writes the record as JSON with gzip compression.
func (r *Record) Write(output io.Writer) error {
	compressor := gzip.NewWriter(output)
	return errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close())
}

// ReadRecord reads what Record.Write wrote.
func ReadRecord(input io.Reader) (*Record, error) {
	var result Record
	decompressor, err := gzip.NewReader(input)
	if err == nil {
		err = json.NewDecoder(io.LimitReader(decompressor, maxRecordSize)).Decode(&result)
	}
	if err != nil {
		return nil, fmt.Errorf("not a complete record of 'cluster --record': %w", err)
	}
	if result.Version != recordVersion || result.Scenario == nil {
		return nil, fmt.Errorf("record has version %d, expected %d; merge with the program that wrote it", result.Version, recordVersion)
	}
	return &result, nil
}

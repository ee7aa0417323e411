package cluster

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/record"
)

// A runner and a peer process exchange gob streams: the peer reads one peerConfig and then commands from its
// standard input, and writes events to its standard output. Its UDP socket is socketDescriptor.
const socketDescriptor = 3

// peerConfig describes one process of a peer.
type peerConfig struct {
	Scenario  *scenario.Scenario
	Layout    layout
	TimeZero  time.Duration // see clock
	PeerIndex int
	Directory string
	// HistoryCount is the number of entries that the log started with, and ReportedCount the number of later
	// entries that earlier processes reported.
	HistoryCount, ReportedCount uint64
	// InstalledJournal is that of diskRecord.
	InstalledJournal map[string][]byte
	// LosesPower is true if the scenario ends this process with a power loss, and its machine keeps running.
	LosesPower bool
	// SkipsSync makes the peer a broken one: see Options.UnsyncedPeers.
	SkipsSync bool
}

// command has one field set.
type command struct {
	Publish *publishCommand
	// Seal tells a hostile peer of the next rotation.
	Seal *seal
	// Finish asks for the final usage. The process then exits.
	Finish bool
}

type publishCommand struct {
	Action scenario.Action
	File   []byte
}

// seal lists the orders in the log of a rotation's entry peer. With it, any process can sign that rotation.
type seal struct {
	RotationIndex int
	OrderIndexes  []int
}

// signRotation signs the workload's next rotation.
func (s *seal) signRotation(signed *workload.Workload) {
	signed.Rotate(func(orderIndex int) bool {
		_, isSealed := slices.BinarySearch(s.OrderIndexes, orderIndex)
		return isSealed
	})
}

// event has one field set, besides At and Observed.
type event struct {
	At              time.Duration
	Observed        observations
	Started         *startedEvent
	Delivered       []orderDigest
	Handout         *handoutEvent
	Skips           []skipEvent
	HasStartTimeout bool
	Published       *publishedEvent
	Usage           *processUsage
}

// startedEvent describes the log that a process found.
type startedEvent struct {
	// ReportedCount is peerConfig.ReportedCount, or less if the log has lost entries.
	ReportedCount uint64
	// HeldOrders lists those of them that are not damaged.
	HeldOrders []record.OrderID
}

// orderDigest identifies what an application was handed.
type orderDigest struct {
	ID          record.OrderID
	PayloadHash record.Hash
}

type handoutEvent struct {
	Digest      orderDigest
	RequestedAt time.Duration
	Attempt     uint32
}

type skipEvent struct {
	ID     record.OrderID
	Reason checker.SkipReason
}

type publishedEvent struct {
	Action scenario.Action
	// Refusal is empty if the record is on the peer's disk.
	Refusal     string
	IsConfirmed bool
}

// processUsage is what a process has used since time 0. Its end-of-run fields are set only in answer to Finish.
type processUsage struct {
	report.Usage
	Generation uint32
	HeadHash   record.Hash
	// The histograms are recorded for a whole share. Lateness is how long after the model's time each packet reached the daemon.
	Lateness  histogram `json:"-"`
	SyncTimes histogram `json:"-"`
}

// add appends the usage of a peer's next process.
func (u *processUsage) add(next *processUsage) {
	total, traffic := *next, &u.Traffic
	total.Traffic.Samples = traffic.Samples
	for _, sample := range next.Traffic.Samples {
		sample.ReceivedBytes += traffic.ReceivedBytes
		total.Traffic.Samples = append(total.Traffic.Samples, sample)
	}
	total.Traffic.SentBytes += traffic.SentBytes
	total.Traffic.ReceivedBytes += traffic.ReceivedBytes
	total.Traffic.SentPacketCount += traffic.SentPacketCount
	total.Traffic.ReceivedPacketCount += traffic.ReceivedPacketCount
	total.Traffic.UplinkDropCount += traffic.UplinkDropCount
	total.Traffic.DownlinkDropCount += traffic.DownlinkDropCount
	total.Traffic.NATDropCount += traffic.NATDropCount
	total.Traffic.OversizeDropCount += traffic.OversizeDropCount
	total.SignatureCheckCount += u.SignatureCheckCount
	total.CertificateCheckCount += u.CertificateCheckCount
	total.CPUTime += u.CPUTime
	total.SocketDropCount += u.SocketDropCount
	total.HonestBanCount += u.HonestBanCount
	total.MaxCPUPercent = max(total.MaxCPUPercent, u.MaxCPUPercent)
	total.MaxResidentBytes = max(total.MaxResidentBytes, u.MaxResidentBytes)
	*u = total
}

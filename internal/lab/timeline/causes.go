package timeline

import "time"

// Cause is what a delivery spent a part of its latency on.
type Cause int

// The causes, in the order of a delivery's steps. Those up to CauseUntraced follow the envelope's critical path: the chain
// of packets that first completed it at each hop, from the entry peer. docs/timeline.md defines each.
const (
	CauseEntry Cause = iota
	CauseRequest
	CauseRetry
	CauseSendQueue
	CauseUplinkQueue
	CausePropagation
	CauseDownlinkQueue
	CauseTransmission
	CauseCPU
	CauseUntraced
	CauseOtherHeader
	CausePieces
	CauseOtherTraffic
	CauseFirstPiece
	CauseMiddlePieces
	CauseLastPieces
	CauseLogSync
	CauseHeld
	CauseCursorSync
	CauseCount
)

// The categories of causes.
const (
	categoryComputing = "computing"
	categorySending   = "sending"
	categoryDisk      = "disk"
	categoryWaiting   = "waiting"
	categoryUntraced  = "untraced"
)

var causeNames = [CauseCount]struct{ name, category string }{
	CauseEntry:         {"entry", categoryWaiting},
	CauseRequest:       {"request", categoryWaiting},
	CauseRetry:         {"retry", categoryWaiting},
	CauseSendQueue:     {"send_queue", categoryWaiting},
	CauseUplinkQueue:   {"uplink_queue", categoryWaiting},
	CausePropagation:   {"propagation", categorySending},
	CauseDownlinkQueue: {"downlink_queue", categoryWaiting},
	CauseTransmission:  {"transmission", categorySending},
	CauseCPU:           {"cpu", categoryComputing},
	CauseUntraced:      {"untraced", categoryUntraced},
	CauseOtherHeader:   {"other_header", categoryWaiting},
	CausePieces:        {"pieces", categorySending},
	CauseOtherTraffic:  {"other_traffic", categoryWaiting},
	CauseFirstPiece:    {"first_piece", categoryWaiting},
	CauseMiddlePieces:  {"middle_pieces", categoryWaiting},
	CauseLastPieces:    {"last_pieces", categoryWaiting},
	CauseLogSync:       {"log_sync", categoryDisk},
	CauseHeld:          {"held", categoryWaiting},
	CauseCursorSync:    {"cursor_sync", categoryDisk},
}

// String returns the cause's key in the report.
func (c Cause) String() string { return causeNames[c].name }

// Durations divides a period among the causes.
type Durations [CauseCount]time.Duration

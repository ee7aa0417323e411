package timeline

import "time"

// Cause is what a delivery spent a part of its latency on.
type Cause int

// The causes, in the order of a delivery's steps. Those up to CauseUntraced follow the envelope's critical path: the chain
// of packets that first completed it at each hop, from the entry peer.
const (
	CauseEntry         Cause = iota // until the entry peer queued the envelope
	CauseRequest                    // until an honest neighbor queued it for the receiver: offers, requests and their losses
	CauseRetry                      // from the first queued copy until the successful one was queued
	CauseSendQueue                  // in the sender's scheduler: pacing, windows, and the gap before an extra copy
	CauseUplinkQueue                // behind other packets in the sender's modem
	CausePropagation                // the links' delays and jitter
	CauseDownlinkQueue              // behind other packets in the receiver's modem
	CauseTransmission               // at the links' rates
	CauseCPU                        // using or waiting for the processor
	CauseUntraced                   // before a hostile peer's relay, or not observed
	CauseOtherHeader                // a small order was verified, but its write waited, as for the header of a related order
	CausePieces                     // the downlink carried pieces of this body, surplus ones included
	CauseOtherTraffic               // the body was incomplete, and the downlink carried other packets
	CauseFirstPiece                 // the downlink was idle before the first piece
	CauseMiddlePieces               // the downlink was idle before 90% of the body's bytes had arrived
	CauseLastPieces                 // the downlink was idle after that
	CauseLogSync                    // the sync of the log, with its queue
	CauseHeld                       // in the log until the consumer asked for the order: a hold, or the previous handout
	CauseCursorSync                 // the sync of the consumer's cursor, with its queue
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

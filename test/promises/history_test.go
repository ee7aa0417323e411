package promises

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
)

type eventKind string

const (
	kindSigned        eventKind = "signed"         // a quorum signed Entry, whose drafting began at RequestedAt
	kindUnsealed      eventKind = "unsealed"       // a rotation omitted Entry from its seal
	kindAdopted       eventKind = "adopted"        // a published supplement lists Entry
	kindRotating      eventKind = "rotating"       // the rotation to Status.Generation is about to be published
	kindPublished     eventKind = "published"      // the response to a signed order
	kindReplayed      eventKind = "replayed"       // the response to an order that the peer had delivered
	kindForged        eventKind = "forged"         // the response to an unauthorized order
	kindSlowLink      eventKind = "slow_link"      // the peer's downlink is limited to DownlinkKbit
	kindTunneled      eventKind = "tunneled"       // the peer has no UDP
	kindInCell        eventKind = "in_cell"        // the peer is a station of a radio cell
	kindDiskCap       eventKind = "disk_cap"       // the peer has storage.max_mib from now on; Detail may be capBelowHeads
	kindOnline        eventKind = "online"         // the peer runs, with a working disk, in the main partition
	kindOffline       eventKind = "offline"        // the fault in Detail begins
	kindStarted       eventKind = "started"        // the daemon is about to start
	kindStopped       eventKind = "stopped"        // the daemon has ended
	kindDiskReplaced  eventKind = "disk_replaced"  // Disk begins with the loss in Detail; an image was created at RequestedAt
	kindDishonestLog  eventKind = "dishonest_log"  // log entries of a device to which no promise applies
	kindCrashed       eventKind = "crashed"        // a process ended that no fault ended
	kindStatus        eventKind = "status"         // the status changed, or statusInterval has passed
	kindResumed       eventKind = "resumed"        // the follower's cursor was accepted
	kindCursorRefused eventKind = "cursor_refused" // the follower restarts from the first entry
	kindFollowed      eventKind = "followed"       // the follower received Entry
	kindHanded        eventKind = "handed"         // the consumer in Detail received Entry
	kindRequestLost   eventKind = "request_lost"   // the default consumer's request for an order got no response
	kindOmitted       eventKind = "omitted"        // the consumer in Detail does not acknowledge Entry
	kindUnresolved    eventKind = "unresolved"     // the default consumer's status has the outcome in Detail for Entry, and Reason
	kindAcknowledged  eventKind = "acknowledged"   // the peer confirmed the acknowledgement of Entry
	kindLog           eventKind = "log"            // the whole log, as before its disk is replaced
	kindFinalLog      eventKind = "final_log"      // the whole log, at the end
	kindSurveying     eventKind = "surveying"      // a survey of OrderIDs begins
	kindSurveyed      eventKind = "surveyed"       // the coverage report for Entry has the state in Detail, and Reason
	kindAnswered      eventKind = "answered"       // like kindSurveyed, but from Source, at any time, and by a receipt of any age
	kindAborted       eventKind = "aborted"        // the run ended early, so later deadlines are not judged
	kindRevoking      eventKind = "revoking"       // this peer's revocation is about to be published
	kindDraftRefused  eventKind = "draft_refused"  // drafting with the console or the second desk's directory failed with Detail
	kindRenamed       eventKind = "renamed"        // the default consumer is about to be deleted, and opened under another name
	kindBridged       eventKind = "bridged"        // the bridge of the kind in Detail is this peer's default consumer
	kindReturned      eventKind = "returned"       // the bridge or its subscriber reports that the handout of Entry had no effect
	kindResultStored  eventKind = "result_stored"  // the peer confirmed a subscriber's result for Entry, which is in Reason
	kindActed         eventKind = "acted"          // the bridge's handler or subscriber acted on Entry
	kindOverlapped    eventKind = "overlapped"     // the handler of Entry began while another of its subject ran
	kindInForce       eventKind = "in_force"       // the command in Detail lists Log as the orders in force at this peer
	kindOldLog        eventKind = "old_log"        // a device of the old release has OrderIDs at the end
	kindRegrouping    eventKind = "regrouping"     // the system order Entry makes this peer join or leave zoneGroup
	kindListSigned    eventKind = "list_signed"    // the system order Entry makes Witnesses the witnesses of every peer
	kindListApplied   eventKind = "list_applied"   // coverage reports that this peer has applied the list Entry
	kindConsoleKilled eventKind = "console_killed" // the console is about to be killed and restarted
	kindRevoked       eventKind = "revoked"        // every other peer reports this peer's revocation
)

// The losses of kindDiskReplaced.
const (
	diskEmpty     = "empty"
	diskOld       = "old"
	diskImage     = "image" // an old disk that the peer's own checks cannot detect
	diskTruncated = "truncated"
)

// The values of event.Source.
const (
	sourceCoverage = "coverage"
	sourceState    = "state"
	sourceConsole  = "console"
	// sourceResultEvent and sourceFailureEvent are types of the console's events.
	sourceResultEvent, sourceFailureEvent = "result.reported", "order.failed"
)

// The consumers that run at every peer.
const (
	// archiveConsumer skips nothing that targets the device. It reports no result, so receipts show those of actuatorConsumer.
	archiveConsumer = "archive"
	// actuatorConsumer has the default options.
	actuatorConsumer = "actuator"
)

// entry is an order as docs/api.md describes it, with a hash in place of the payload.
type entry struct {
	ID            string    `json:"id"`
	Sequence      int       `json:"sequence,omitzero"`
	Cursor        string    `json:"cursor,omitzero"`
	Subject       string    `json:"subject,omitzero"`
	Generation    int       `json:"generation,omitzero"`
	IssuedAt      time.Time `json:"issued_at,omitzero"`
	Version       int64     `json:"version,omitzero"`
	ExpiresAt     time.Time `json:"expires_at,omitzero"`
	DeliveredAt   time.Time `json:"delivered_at,omitzero"`
	TargetGroups  []string  `json:"target_groups,omitzero"`
	OneShot       bool      `json:"one_shot,omitzero"`
	Tombstone     bool      `json:"tombstone,omitzero"`
	Compressed    bool      `json:"compressed,omitzero"`
	PayloadHash   string    `json:"payload_hash,omitzero"`
	PayloadSize   int       `json:"payload_size,omitzero"`
	Targeted      bool      `json:"targeted,omitzero"`
	Superseded    bool      `json:"superseded,omitzero"`
	Expired       bool      `json:"expired,omitzero"`
	ExpiryUnknown bool      `json:"expiry_unknown,omitzero"`
	Held          string    `json:"held,omitzero"`
	Recovered     bool      `json:"recovered,omitzero"`
	Unavailable   string    `json:"unavailable,omitzero"`
	// IsInformed is set only for kindSigned: the desk has drafted the order with the data directory of peer DeskIndex.
	IsInformed bool `json:"informed,omitzero"`
	DeskIndex  int  `json:"desk_index,omitzero"`
	Attempt    int  `json:"attempt,omitzero"`
}

func hashPayload(payload []byte) string {
	hash := sha256.Sum256(payload)
	return hex.EncodeToString(hash[:])
}

func parseEntry(line []byte) (entry, error) {
	var parsed struct {
		entry
		Payload []byte `json:"payload"`
	}
	err := json.Unmarshal(line, &parsed)
	parsed.PayloadHash = hashPayload(parsed.Payload)
	return parsed.entry, err
}

type peerStatus struct {
	Generation         int             `json:"generation"`
	OrderCount         int             `json:"order_count"`
	RevokedDeviceCount int             `json:"revoked_device_count"`
	Groups             []string        `json:"device_groups,omitzero"`
	Synchronized       bool            `json:"synchronized"`
	Recovering         bool            `json:"recovering"`
	SnapshotOpen       bool            `json:"snapshot_open"`
	Witnesses          []witnessStatus `json:"witnesses,omitzero"`
	Evidence           evidence        `json:"evidence,omitzero"`
	Healthy            bool            `json:"healthy"`
	Problems           []problem       `json:"problems,omitzero"`
}

type witnessStatus struct {
	Address netip.AddrPort `json:"address"`
}

// getIndex inverts the choice of addresses in addPort.
func (w witnessStatus) getIndex() int { return int(w.Address.Addr().As4()[2]) - 1 }

type evidence struct {
	Awaited   []string `json:"awaited,omitzero"`
	FenceTime string   `json:"fence_time,omitzero"`
}

type problem struct {
	Code string `json:"code"`
}

// event is one observation of a client, or one action of the test.
type event struct {
	Time     time.Duration `json:"time"`
	WallTime time.Time     `json:"wall_time"`
	Kind     eventKind     `json:"kind"`
	Peer     int           `json:"peer"`
	// Disk counts the replacements of the peer's disk. It is unknownDisk if a request overlapped one.
	Disk         int        `json:"disk"`
	Entry        entry      `json:"entry,omitzero"`
	Log          []entry    `json:"log,omitzero"`
	Status       peerStatus `json:"status,omitzero"`
	HTTPStatus   int        `json:"http_status,omitzero"`
	Duplicate    bool       `json:"duplicate,omitzero"`
	DownlinkKbit float64    `json:"downlink_kbit,omitzero"`
	Detail       string     `json:"detail,omitzero"`
	Reason       string     `json:"reason,omitzero"`
	ExitStatus   int        `json:"exit_status,omitzero"`
	OrderIDs     []string   `json:"order_ids,omitzero"`
	Witnesses    []int      `json:"witnesses,omitzero"`
	// Source is that of kindAnswered. With IsSettled, its receipt is from after every fault and action.
	Source    string `json:"source,omitzero"`
	IsSettled bool   `json:"settled,omitzero"`
	// RecallsApplied means that the answer names an earlier receipt with the state applied.
	RecallsApplied bool `json:"recalls_applied,omitzero"`
	// RequestedAt is the Time at which a client asked for Entry or Status.
	RequestedAt time.Duration `json:"requested_at,omitzero"`
}

const (
	unknownDisk   = -1
	resultApplied = "applied"
	// publishedByConsole is a Detail of kindPublished.
	publishedByConsole = "console"
	// deviceTargetPrefix precedes the name of a device in entry.TargetGroups.
	deviceTargetPrefix = "DEVICE:"
	// capBelowHeads marks a disk cap that the orders in force can exceed.
	capBelowHeads = "below the heads"
	// unavailablePruned is a value of entry.Unavailable.
	unavailablePruned = "pruned"
	// These are values of the Detail of kindOffline, or their first words.
	faultOtherGroup = "other group"
	faultPause      = "pause"
	faultFullDisk   = "full disk"
	// faultPartition is a part of the Detail of each fault that cuts a peer off.
	faultPartition = "partition"
)

func getDeviceName(index int) string { return fmt.Sprintf("peer-%d", index) }

// getDeviceGroup returns the fixed group in the certificate of a peer.
func getDeviceGroup(peerIndex int) string { return []string{"intakes", "pumps"}[peerIndex%2] }

// history is the list of events in the order of their times. It is safe for concurrent use.
type history struct {
	origin time.Time
	mutex  sync.Mutex
	events []event
}

func (h *history) append(observed event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	observed.Time, observed.WallTime = time.Since(h.origin), time.Now()
	h.events = append(h.events, observed)
}

func (h *history) getEvents() []event {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clip(h.events)
}

func (h *history) isOnline(peerIndex int) bool {
	for _, observed := range slices.Backward(h.getEvents()) {
		if observed.Peer == peerIndex && (observed.Kind == kindOnline || observed.Kind == kindOffline) {
			return observed.Kind == kindOnline
		}
	}
	return false
}

func readHistory(path string) (events []event, err error) {
	content, err := os.ReadFile(path)
	for decoder := json.NewDecoder(bytes.NewReader(content)); err == nil && decoder.More(); {
		var observed event
		err = decoder.Decode(&observed)
		events = append(events, observed)
	}
	return events, err
}

// writeHistory writes events to path as JSON Lines.
func writeHistory(path string, events []event) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	for _, observed := range events {
		if err := encoder.Encode(observed); err != nil {
			return err
		}
	}
	return os.WriteFile(path, content.Bytes(), 0o600)
}

package client

// Status is the state and health of a peer.
type Status struct {
	Generation uint32 `json:"generation"`
	// OrderCount is the number of deliveries, which is the last sequence number.
	OrderCount uint64 `json:"order_count"`
	// NeighborCount excludes neighbors that have stopped answering.
	NeighborCount int `json:"neighbor_count"`
	// Synchronized is true if the peer is current, has neighbors and has delivered every
	// order that they are known to hold.
	Synchronized bool `json:"synchronized"`
	// Healthy is true if Problems is empty.
	Healthy bool `json:"healthy"`
	// Problems lists the conditions that need an operator's attention.
	Problems []Problem `json:"problems"`
	// Recovering is true from a start on an empty or restored disk until the log holds the backlog.
	Recovering bool `json:"recovering"`
	// SnapshotOpen is true during the first part of that, while the fence waits for the witnesses.
	SnapshotOpen bool `json:"snapshot_open"`
	// Witnesses is empty if NeighborsAreWitnesses, which means that none is configured.
	Witnesses             []Witness `json:"witnesses"`
	NeighborsAreWitnesses bool      `json:"neighbors_are_witnesses"`
	// NeedsWitnessFingerprints is true if a witness is configured under several addresses, which a spare would count as
	// several witnesses. Naming the witnesses in its enrollment, or setting witness_fingerprints, prevents that.
	NeedsWitnessFingerprints bool `json:"needs_witness_fingerprints,omitempty"`
	// UnconfirmedCount is the number of published orders that too few other peers are known to have.
	UnconfirmedCount int `json:"unconfirmed_count"`
	// OverdueOrders lists orders for this device whose headers were verified over 30 s ago, and that are not in the log.
	OverdueOrders []string `json:"overdue_orders,omitempty"`
	// ReadmittedDeviceCount device keys were revoked on a branch that a pin has left, and are admitted now.
	// ReadmittedDevices lists up to 1,024 of them.
	ReadmittedDeviceCount int      `json:"readmitted_device_count,omitempty"`
	ReadmittedDevices     []string `json:"readmitted_devices,omitempty"`
	// ComparingChain is true while delivery waits for the neighbors' chain heads,
	// or for a new rotation to reach the disk.
	ComparingChain bool `json:"comparing_chain"`

	// Version is the version of the daemon's program.
	Version       string   `json:"version"`
	NetworkName   string   `json:"network_name"`
	NetworkID     string   `json:"network_id"`
	ChainHead     string   `json:"chain_head"`
	DeviceName    string   `json:"device_name"`
	DeviceSerial  uint32   `json:"device_serial"`
	DeviceGroups  []string `json:"device_groups,omitempty"`
	ListenAddress string   `json:"listen_address"`
	// Contacts are the addresses of the bootstrap peers, pinned peers and bases, as configured or as a system order has set them.
	Contacts []string `json:"contacts,omitempty"`
	// NextWitnesses are the addresses of a system order that is to replace the bootstrap peers.
	NextWitnesses []string  `json:"next_witnesses,omitempty"`
	StartedAt     Timestamp `json:"started_at"`
	// Cursor identifies the last entry of the log, and is empty if there is none.
	Cursor string `json:"cursor"`
	// NewestIssuedAt is the highest issue time of a verified order.
	NewestIssuedAt Timestamp `json:"newest_issued_at,omitzero"`
	// WindowStart is the issue time before which only heads are accepted.
	WindowStart Timestamp `json:"window_start,omitzero"`
	// UnsealedOrders lists orders held here that missed the seal of a rotation.
	UnsealedOrders []string `json:"unsealed_orders,omitempty"`
	// UnsealedReports lists such orders that other devices hold. Only relays and operators' peers collect them.
	UnsealedReports []UnsealedReport `json:"unsealed_reports,omitempty"`
	// RevokedDeviceCount is the number of device keys that this peer refuses.
	RevokedDeviceCount int `json:"revoked_device_count"`
	// LossRate is the recent share of sent packets that were lost, from 0 to 1.
	LossRate float64 `json:"loss_rate"`

	// DeviceFingerprint is the value by which other peers pin this one as a witness.
	DeviceFingerprint string `json:"device_fingerprint"`
	// Checkpoint is nil if the peer cannot tell whether it is current.
	Checkpoint *CheckpointStatus `json:"checkpoint,omitempty"`

	Evidence  EvidenceStatus `json:"evidence"`
	Link      LinkStatus     `json:"link"`
	Cell      *CellStatus    `json:"cell,omitempty"` // nil without a radio cell
	CatchUp   CatchUpStatus  `json:"catch_up"`
	Storage   StorageStatus  `json:"storage"`
	Counters  Counters       `json:"counters"`
	Neighbors []Neighbor     `json:"neighbors"`
}

// EvidenceStatus is what the device knows about its time and its disk.
type EvidenceStatus struct {
	// Awaited lists what orders may have to wait for: HeldStart, HeldClock, HeldRecovery and HeldConfirmation.
	Awaited []string `json:"awaited"`
	// The present time is between EarliestTime and LatestTime. Both are zero while it is unknown.
	EarliestTime Timestamp `json:"earliest_time,omitzero"`
	LatestTime   Timestamp `json:"latest_time,omitzero"`
	// FenceTime is the time of the device's latest fence. It is zero if there was none, or if that awaits the time.
	FenceTime Timestamp `json:"fence_time,omitzero"`
}

// Witness is a bootstrap or pinned peer.
type Witness struct {
	Address string `json:"address"`
	// Name is empty if the address has not answered since the start.
	Name string `json:"name,omitempty"`
	// Awaited is true if the registration or the fence of this start lacks its answer.
	Awaited bool `json:"awaited"`
	// Capped and Recovering are the reasons for which it has last refused a registration.
	Capped     bool `json:"capped,omitempty"`
	Recovering bool `json:"recovering,omitempty"`
}

// Problem is a condition that makes a peer unhealthy.
type Problem struct {
	Code ProblemCode `json:"code"`
	// Message states the cause and the next step.
	Message string `json:"message"`
}

// ProblemCode identifies a Problem. Codes are stable; messages are not.
type ProblemCode string

// The problems that a peer reports.
const (
	ProblemDiskWriteFailed ProblemCode = "disk_write_failed"
	ProblemLogDamaged      ProblemCode = "log_damaged"
	ProblemDiskCapExceeded ProblemCode = "disk_cap_exceeded"
	ProblemPinDamaged      ProblemCode = "pin_damaged"
	ProblemWitnessConflict ProblemCode = "witness_conflict"
	ProblemUploadExcessive ProblemCode = "upload_excessive"
	ProblemListenFailed    ProblemCode = "listen_failed"
	// ProblemSystemOrderUnapplied means that a system order is invalid, has waited for 10 minutes, or took effect without the old witnesses.
	ProblemSystemOrderUnapplied ProblemCode = "system_order_unapplied"
	ProblemBundleIncomplete     ProblemCode = "bundle_incomplete"
	ProblemCellFault            ProblemCode = "cell_fault"
	ProblemNoNeighbors          ProblemCode = "no_neighbors"
	ProblemNotCurrent           ProblemCode = "not_current"
	ProblemOrdersUnavailable    ProblemCode = "orders_unavailable"
	ProblemClonedIdentity       ProblemCode = "cloned_identity"
	ProblemFork                 ProblemCode = "fork"
	ProblemCertificateRefused   ProblemCode = "certificate_refused"
	ProblemPagesMissing         ProblemCode = "pages_missing"
	ProblemUnsealedOrders       ProblemCode = "unsealed_orders"
	ProblemRevocationsOmitted   ProblemCode = "revocations_omitted"
	ProblemSuccessorOverdue     ProblemCode = "successor_overdue"
	ProblemTimeUnknown          ProblemCode = "time_unknown"
	ProblemClockWrong           ProblemCode = "clock_wrong"
	ProblemFenceOpen            ProblemCode = "fence_open"
	ProblemCursorsUnconfirmed   ProblemCode = "cursors_unconfirmed"
	ProblemWitnessCapped        ProblemCode = "witness_capped"
	ProblemOrderFenced          ProblemCode = "order_fenced"
	ProblemOrderOvertaken       ProblemCode = "order_overtaken"
	ProblemOrderUnverified      ProblemCode = "order_unverified"
	ProblemResultMissing        ProblemCode = "result_missing"
	ProblemConsumerDead         ProblemCode = "consumer_dead"
	ProblemOrderFailed          ProblemCode = "order_failed"
	ProblemCommandSkipped       ProblemCode = "command_skipped"
)

// CheckpointStatus describes the latest checkpoint of a witness for which the peer has every header.
type CheckpointStatus struct {
	// Current is true if the checkpoint is recent.
	Current bool `json:"current"`
	// Witness is the name of its signer. It is empty if the peer has had no such checkpoint since it started.
	Witness    string  `json:"witness"`
	AgeSeconds float64 `json:"age_s"`
}

// CatchUpStatus estimates, from the neighbors' claims, what remains to be fetched.
type CatchUpStatus struct {
	MissingCount     int     `json:"missing_count"`
	MissingBytes     int64   `json:"missing_bytes"`
	RemainingSeconds float64 `json:"remaining_s"`
	// UnavailableCount is a lower bound on the orders that neighbors list, but have pruned or do not serve.
	UnavailableCount int `json:"unavailable_count"`
	// Orders issued between GapFrom and GapUntil left the retention window while
	// this peer was away, so orders in force may be missing. Both are zero once it has compared its heads with a witness.
	GapFrom  Timestamp `json:"gap_from,omitzero"`
	GapUntil Timestamp `json:"gap_until,omitzero"`
}

// StorageStatus describes the log.
type StorageStatus struct {
	DiskBytes int64 `json:"disk_bytes"`
	// UnwrittenCount orders are verified and wait for the disk.
	UnwrittenCount int `json:"unwritten_count"`
	// DamagedCount entries are being fetched again.
	DamagedCount int `json:"damaged_count"`
	// PrunedCount entries no longer have their payloads.
	PrunedCount int `json:"pruned_count"`
	// LostCount entries were destroyed together with their order IDs.
	LostCount int `json:"lost_count"`
}

// Counters are totals since the daemon started. Bytes are UDP payloads.
type Counters struct {
	PublishedOrders     uint64 `json:"published_orders"`
	LiveOrders          uint64 `json:"live_orders"`
	CatchUpOrders       uint64 `json:"catch_up_orders"`
	ReceivedPackets     uint64 `json:"received_packets"`
	ReceivedBytes       uint64 `json:"received_bytes"`
	SentPackets         uint64 `json:"sent_packets"`
	SentBytes           uint64 `json:"sent_bytes"`
	FailedSends         uint64 `json:"failed_sends"`
	InvalidPackets      uint64 `json:"invalid_packets"`
	MalformedMessages   uint64 `json:"malformed_messages"`
	Bans                uint64 `json:"bans"`
	EstablishedSessions uint64 `json:"established_sessions"`
	FailedDials         uint64 `json:"failed_dials"`
	RefusedHandshakes   uint64 `json:"refused_handshakes"`
	ThrottledHandshakes uint64 `json:"throttled_handshakes"`
}

// Neighbor describes one link that carries orders.
type Neighbor struct {
	Name     string `json:"name"`
	Serial   uint32 `json:"serial"`
	Address  string `json:"address"`
	Outbound bool   `json:"outbound"`
	// Generation is the one that the neighbor claims to have on disk, or 0 if its head is not in this peer's chain.
	Generation uint32 `json:"generation"`
	// Responsive is false while several packets in a row have gone unanswered.
	Responsive            bool    `json:"responsive"`
	RoundTripMilliseconds float64 `json:"round_trip_ms"`
	LossRate              float64 `json:"loss_rate"`
	PathMTU               int     `json:"path_mtu"`
	// Tunneled means that the link passes a WebSocket connection.
	Tunneled bool `json:"tunneled,omitempty"`
}

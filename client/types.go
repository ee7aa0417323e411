package client

import "time"

// Timestamp is a time that is encoded as RFC 3339 in UTC with exactly three
// fractional digits.
type Timestamp struct{ time.Time }

// NewTimestamp converts Unix milliseconds. The value 0 means "not set".
func NewTimestamp(unixMilliseconds int64) Timestamp {
	if unixMilliseconds == 0 {
		return Timestamp{}
	}
	return Timestamp{time.UnixMilli(unixMilliseconds).UTC()}
}

// String returns the encoded form.
func (t Timestamp) String() string { return t.UTC().Format("2006-01-02T15:04:05.000Z07:00") }

// MarshalJSON implements json.Marshaler.
func (t Timestamp) MarshalJSON() ([]byte, error) { return []byte(`"` + t.String() + `"`), nil }

// Order is one entry of a peer's log. Superseded and the fields after it are
// evaluated when the entry is read.
type Order struct {
	// Sequence is the position in this peer's log, gapless from 1.
	Sequence uint64 `json:"sequence"`
	// Cursor identifies this entry and the log that holds it.
	Cursor string `json:"cursor"`
	// ID is the same at every peer, in hexadecimal.
	ID           string    `json:"id"`
	Subject      string    `json:"subject"`
	Payload      []byte    `json:"payload"`
	Generation   uint32    `json:"generation"`
	IssuedAt     Timestamp `json:"issued_at"`
	ExpiresAt    Timestamp `json:"expires_at,omitzero"`
	DeliveredAt  Timestamp `json:"delivered_at"`
	TargetGroups []string  `json:"target_groups,omitempty"`
	OneShot      bool      `json:"one_shot"`
	// Version is the signed version. It equals IssuedAt in Unix milliseconds, unless the order had to outrank a higher one.
	Version int64 `json:"version"`
	// Rank is record.Rank.String. Of two orders of a subject, the one with the bytewise greater Rank is the later one.
	Rank string `json:"rank"`
	// Tombstone is true for an order that supersedes the lower ones of its subject, and that no actuator gets.
	Tombstone bool `json:"tombstone,omitempty"`
	// Compressed is true for an order that peers store and relay compressed. Payload is always expanded.
	Compressed bool `json:"compressed,omitempty"`
	// Targeted is true if the order has no targets, or names this device or one
	// of its groups.
	Targeted bool `json:"targeted"`
	// Superseded is true if a higher setpoint or tombstone has the same subject and targets this device.
	// It is also true of every order of a branch that the peer has left by a pin.
	Superseded bool `json:"superseded"`
	// Abandoned is true for an order of a branch that the peer has left by a pin. It supersedes no order.
	Abandoned bool `json:"abandoned,omitempty"`
	// Expired is true if the known time shows that ExpiresAt has passed.
	Expired bool `json:"expired"`
	// ExpiryUnknown is true if the order can expire, and the known time does not show whether it has.
	ExpiryUnknown bool `json:"expiry_unknown"`
	// Recovered is true for an order from before a fence, on which this device may have acted. Such a command must not run.
	Recovered bool `json:"recovered"`
	// Held is empty, or says what the order would wait for at a consumer that has got nothing yet.
	// A Consumer never receives a held order.
	Held string `json:"held,omitempty"`
	// Unavailable is empty, or says why Payload is nil: PayloadPruned, PayloadDamaged
	// or PayloadMalformed. A Consumer never receives such an entry.
	Unavailable string `json:"unavailable,omitempty"`
}

// The values of Order.Unavailable.
const (
	// PayloadPruned means that retention or the disk cap removed the payload.
	PayloadPruned = "pruned"
	// PayloadIncomplete means that only the header has arrived. Only Client.ReadHeads returns such an order.
	PayloadIncomplete = "incomplete"
	// PayloadDamaged lasts until the peer has fetched the order again.
	PayloadDamaged = "damaged"
	// PayloadMalformed means that a compressed payload does not expand to its signed size. The order fails at every consumer.
	PayloadMalformed = "malformed"
)

// The values of Order.Held.
const (
	// HeldStart lasts for the bounded wait of a start for the chain head, the registration and a fence.
	HeldStart = "start"
	// HeldIssueTime means that the order is a command whose issue time has not passed.
	HeldIssueTime = "issue_time"
	// HeldConfirmation lasts until a majority of the witnesses has confirmed that this disk is the device's latest.
	HeldConfirmation = "confirmation"
	// HeldRecovery lasts until the fence has the witnesses' heads.
	HeldRecovery = "recovery"
	// HeldUnsealed means that the order was signed by replaced keys, and that no known seal or supplement lists it.
	HeldUnsealed = "unsealed"
	// HeldClock lasts until the time is known well enough to judge the order.
	HeldClock = "clock"
	// HeldBacklog means that a command waits for a lower order of its subject: up to 10 s, or minutes for a signed predecessor.
	HeldBacklog = "backlog"
	// HeldRepair lasts until the order's body is on disk and readable.
	HeldRepair = "repair"
)

// ConsumerOptions selects the orders that a consumer receives. The zero value
// is the safe default for an actuator: every order that targets this device and
// is neither superseded, expired nor a command from before a fence.
type ConsumerOptions struct {
	// Subjects lists patterns, of which one must match. The character '*'
	// matches any text. An empty list matches every subject.
	Subjects []string `json:"subjects,omitempty"`
	// Groups is a subset of the device's groups; empty means all of them. Orders
	// to this device by name, and to every device, always match.
	Groups []string `json:"groups,omitempty"`
	// IncludeSuperseded makes the consumer an observer, which reads the log in sequence and must not move equipment.
	IncludeSuperseded bool `json:"include_superseded,omitempty"`
	IncludeExpired    bool `json:"include_expired,omitempty"`
	// IncludeRecovered admits the commands from before a fence.
	IncludeRecovered bool `json:"include_recovered,omitempty"`
	// AllTargets gives an observer the orders of other devices too, and retries those that are superseded. It requires Display.
	AllTargets bool `json:"all_targets,omitempty"`
	// StartAtEnd makes a new consumer ignore the orders that the log already holds. It has no effect on an
	// existing consumer, nor on an actuator of a device that has lost its disk, where the name may have existed.
	StartAtEnd bool `json:"start_at_end,omitempty"`
	// RetryDelaySeconds is the delay after the first failed attempt, or 0 for 1 s. It doubles up to 15 s.
	RetryDelaySeconds float64 `json:"retry_delay_s,omitempty"`
	// OneShotRetry is OneShotRetryAlways, or OneShotRetryNever, which is the default.
	OneShotRetry string `json:"one_shot_retry,omitempty"`
	// AwaitsResult means that the consumer forwards orders to an actuator. One that gets no result has OutcomeNoResult.
	AwaitsResult bool `json:"awaits_result,omitempty"`
	// Display declares that the consumer moves no equipment, so that the device can be applied without its result.
	Display bool `json:"display,omitempty"`
	// Equipment identifies what the consumer moves. When a name is opened, it is fenced wherever another name with the same
	// Equipment and Groups has got a higher order. The bridges derive it from their handler, topics or map.
	Equipment string `json:"equipment,omitempty"`
	// HasRetained is only stored and returned. With it, the MQTT bridge remembers that the broker may hold its retained messages.
	HasRetained bool `json:"has_retained,omitempty"`
}

// WitnessComparison is the result of Client.CompareWitnesses.
type WitnessComparison struct {
	// PendingCount witnesses have not answered, or hold an order that the peer lacks.
	PendingCount int `json:"pending_count"`
}

// The values of ConsumerOptions.OneShotRetry.
const (
	// OneShotRetryNever repeats a command only after an attempt that certainly had no effect. An unacknowledged one fails.
	OneShotRetryNever = "never"
	// OneShotRetryAlways repeats a failed or unacknowledged command like a setpoint.
	OneShotRetryAlways = "always"
)

const (
	// MaxRunningCount bounds the orders of a consumer that have ResultRunning.
	MaxRunningCount = 64
	// MaxWaitingCount is the value at which ConsumerStatus.WaitingCount saturates.
	MaxWaitingCount = 1000
	// MaxValueSize is the length in bytes of the longest Acknowledgement.Value.
	MaxValueSize = 24
)

// ConsumerStatus describes a named durable consumer.
type ConsumerStatus struct {
	Name    string          `json:"name"`
	Options ConsumerOptions `json:"options"`
	// Epoch increases each time the consumer is opened. A request that carries
	// an older epoch is refused.
	Epoch uint64 `json:"epoch"`
	// UnreadCount is the number of orders that the consumer may still get, or has yet to acknowledge.
	UnreadCount uint64 `json:"unread_count"`
	// WaitingCount is the number of those that wait for nothing but the consumer. It includes the
	// outstanding order, RunningCount orders with ResultRunning, and RetryingCount that failed.
	WaitingCount  uint64 `json:"waiting_count"`
	RunningCount  uint64 `json:"running_count"`
	RetryingCount uint64 `json:"retrying_count"`
	// HeldCounts has the number of orders that wait for each value of Order.Held.
	HeldCounts map[string]uint64 `json:"held_counts,omitempty"`
	// These counts only grow. A failed order is counted when its retries end.
	AppliedCount uint64 `json:"applied_count"`
	FailedCount  uint64 `json:"failed_count"`
	SkippedCount uint64 `json:"skipped_count"`
	// FailedCommandCount and SkippedCommandCount are the one-shot commands in FailedCount and SkippedCount.
	FailedCommandCount  uint64 `json:"failed_command_count"`
	SkippedCommandCount uint64 `json:"skipped_command_count"`
	// OvertakenCount is the orders with OutcomeOvertaken, and FencedCount the reports with OutcomeFenced.
	OvertakenCount uint64 `json:"overtaken_count"`
	FencedCount    uint64 `json:"fenced_count"`
	// Connected is true while a process waits for an order, and for up to 2 minutes while it works on one.
	Connected bool `json:"connected"`
	// IdleSeconds is the time since the consumer's last request, or since the start of the daemon.
	IdleSeconds uint64 `json:"idle_s"`
	// Dead is true if orders wait or have lapsed unread, and the consumer is not connected and has been idle for 30 s.
	Dead       bool              `json:"dead"`
	Unresolved []UnresolvedOrder `json:"unresolved,omitempty"`
}

// UnresolvedOrder is an order that was not applied and needs attention. The report of a command ends after 24 hours, unless
// it withholds a setpoint, and that of a setpoint when it is superseded. An acknowledgement with ResultDismissed ends either.
type UnresolvedOrder struct {
	ID      string `json:"id"`
	Subject string `json:"subject"`
	OneShot bool   `json:"one_shot"`
	// Outcome is one of the constants below.
	Outcome string `json:"outcome"`
	Reason  string `json:"reason"`
}

// The values of UnresolvedOrder.Outcome.
const (
	OutcomeFailed  = "failed"
	OutcomeSkipped = "skipped"
	// OutcomeFenced means that a command may have run before a discontinuity, so it does not run now and withholds earlier setpoints.
	OutcomeFenced = "fenced"
	// OutcomeOvertaken means that the order arrived after a higher command of its subject had been handed out.
	OutcomeOvertaken = "overtaken"
	// OutcomeUnverified means that an earlier release has passed the order without recording a success.
	OutcomeUnverified = "unverified"
	// OutcomeNoResult means that a consumer with AwaitsResult has forwarded the order, and that no result has followed.
	OutcomeNoResult = "no_result"
)

// Delivery is an order that was handed to a consumer.
type Delivery struct {
	Order
	// Attempt is 1 if the consumer has certainly not seen this order before. A
	// larger value means that an earlier attempt may have taken effect.
	Attempt uint32 `json:"attempt"`
	// WasUndelivered means that the order is a command whose earlier attempts were all acknowledged with
	// Acknowledgement.Undelivered, so that none has taken effect despite Attempt.
	WasUndelivered bool `json:"was_undelivered,omitempty"`
	// Handout identifies this handout among those of the order. Unlike Attempt, it is not reused after ResultUnstarted.
	// It is 0 in a SubjectStatus, and at a daemon that lacks the endpoint of HandoutCheck.
	Handout uint32 `json:"handout,omitempty"`
	// Fence is the time of the latest fence that covers the subject, in Unix milliseconds, or 0 if there was none.
	// Only an order with another Fence can have a Rank that is below that of an earlier delivery. The correction of a fast clock lowers it.
	Fence int64 `json:"fence"`
	// BlockedCount is the number of earlier attempts that were acknowledged with Acknowledgement.Blocked.
	BlockedCount uint32 `json:"blocked_count,omitempty"`
	// ExpiresInSeconds is a lower bound of the time until ExpiresAt, by the known time, which may differ from this
	// device's clock. It is nil if the order never expires, or if that bound is unknown or has passed.
	ExpiresInSeconds *float64 `json:"expires_in_s,omitempty"`
	// Unsynced means that the results in NextRequest may not be on disk yet, so the next request must repeat them.
	Unsynced bool `json:"unsynced,omitempty"`
}

// Result is what a consumer reports about an order.
type Result string

// The results of an acknowledgement.
const (
	// ResultNone makes no claim, as for a consumer that only logs or forwards.
	ResultNone    Result = ""
	ResultApplied Result = "applied"
	ResultFailed  Result = "failed"
	// ResultRunning is provisional: until the final result, the consumer gets orders of other subjects.
	ResultRunning Result = "running"
	// ResultUnstarted returns the outstanding order, on which nothing has acted. That attempt then does not count.
	ResultUnstarted Result = "unstarted"
	// ResultDismissed resolves an UnresolvedOrder and ends its retries. Its outcome stays in receipts.
	ResultDismissed Result = "dismissed"
	// ResultInterrupted ends an attempt with an unknown effect. A setpoint that is superseded then counts as skipped.
	ResultInterrupted Result = "interrupted"
	// ResultObserved only replaces the Value, Drifted and Unreadable of an order whose attempt has ended.
	ResultObserved Result = "observed"
)

// Acknowledgement completes a Delivery.
type Acknowledgement struct {
	ID     string `json:"id"`
	Result Result `json:"result,omitempty"`
	// Attempt, unless it is 0, is Delivery.Attempt. It keeps a repeated request from ending a later attempt.
	Attempt uint32 `json:"attempt,omitempty"`
	// Handout, unless it is 0, is Delivery.Handout. It keeps a repeated ResultUnstarted from returning a later handout,
	// and that result requires it after ResultRunning.
	Handout uint32 `json:"handout,omitempty"`
	// Value is the equipment's state, such as "40", for the receipts of state surveys. A result with over MaxValueSize bytes
	// is recorded with the value "(too long)".
	Value string `json:"value,omitempty"`
	// Drifted, with ResultObserved, means that the equipment has left the state of an applied setpoint.
	Drifted bool `json:"drifted,omitempty"`
	// Unreadable, with ResultObserved, means that the equipment's state is unknown.
	Unreadable bool `json:"unreadable,omitempty"`
	// Reason explains a failure. The peer keeps its first 200 bytes.
	Reason string `json:"reason,omitempty"`
	// Retry, with ResultFailed, asks for the order again after a delay, until it is superseded or
	// expires. For a command, it requires Undelivered or OneShotRetryAlways.
	Retry bool `json:"retry,omitempty"`
	// Undelivered, with ResultFailed, means that the attempt certainly had no effect.
	Undelivered bool `json:"undelivered,omitempty"`
	// Blocked, with Undelivered, adds the attempt to Delivery.BlockedCount, so that a limit on attempts can exclude it.
	Blocked bool `json:"blocked,omitempty"`
}

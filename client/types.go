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
	// DiscountMilliseconds is subtracted from the IssuedAt of a postdated order to rank it among those of its subject.
	DiscountMilliseconds int64 `json:"discount_ms,omitempty"`
	// Targeted is true if the order has no targets, or names this device or one
	// of its groups.
	Targeted bool `json:"targeted"`
	// Superseded is true if a later order has the same subject and targets this
	// device. One-shot orders neither supersede nor are superseded. It is also true
	// of every order of a branch that the peer has left by a pin.
	Superseded bool `json:"superseded"`
	// Abandoned is true for an order of a branch that the peer has left by a pin. It supersedes no order.
	Abandoned bool `json:"abandoned,omitempty"`
	// Expired is true if ExpiresAt has passed according to an order issued 5 minutes after it, a trusted
	// clock, or most of the clocks of the device and its witnesses.
	Expired bool `json:"expired"`
	// ExpiryUnknown is true if the order can expire, and too few clocks have answered to tell whether it has.
	ExpiryUnknown bool `json:"expiry_unknown"`
	// Recovered is true for the backlog after an empty or restored disk: this
	// device may have acted on the order before.
	Recovered bool `json:"recovered"`
	// Held is empty, or says why nothing may act on the order yet: HeldRecovery,
	// HeldUnsealed, HeldPublication, HeldClock, HeldBacklog or HeldRepair. A Consumer never receives such an entry.
	Held string `json:"held,omitempty"`
	// Unavailable is empty, or says why Payload is nil: PayloadPruned or
	// PayloadDamaged. A Consumer never receives such an entry.
	Unavailable string `json:"unavailable,omitempty"`
}

// GetEffectiveTime returns the issue time by which the order supersedes others.
func (o *Order) GetEffectiveTime() time.Time {
	return time.UnixMilli(o.IssuedAt.UnixMilli() - o.DiscountMilliseconds)
}

// The values of Order.Unavailable.
const (
	// PayloadPruned means that retention or the disk cap removed the payload. The peer does not fetch it again.
	PayloadPruned = "pruned"
	// PayloadIncomplete means that only the header has arrived. Only Client.ReadHeads returns such an order.
	PayloadIncomplete = "incomplete"
	// PayloadDamaged lasts until the peer has fetched the order again.
	PayloadDamaged = "damaged"
)

// The values of Order.Held.
const (
	// HeldStart lasts for the bounded wait of a start for the chain head, the registration and a fence.
	HeldStart = "start"
	// HeldIssueTime means that the order is a command whose issue time has not passed.
	HeldIssueTime = "issue_time"
	// HeldConfirmation lasts until a majority of the witnesses has confirmed that this disk is the device's latest.
	HeldConfirmation = "confirmation"
	// HeldRecovery lasts until the witnesses have told whether a lost disk held the order or a successor.
	HeldRecovery = "recovery"
	// HeldUnsealed means that the order was signed by replaced keys, and that no seal or supplement lists it.
	HeldUnsealed = "unsealed"
	// HeldPublication means that a successor has been published at this peer, which has neither accepted nor refused it yet.
	HeldPublication = "publication"
	// HeldClock lasts until the witnesses' clocks have answered, at most 10 s after a start or the order's arrival, or 20 s on a slow link.
	HeldClock = "clock"
	// HeldBacklog lasts until a witness has supplied the earlier orders that it had pruned, at most a minute after the order's arrival.
	HeldBacklog = "backlog"
	// HeldRepair lasts until an order that was unreadable has been fetched again.
	HeldRepair = "repair"
)

// ConsumerOptions selects the orders that a consumer receives. The zero value
// is the safe default for an actuator: every order that targets this device and
// is neither superseded, expired nor a recovered one-shot command.
type ConsumerOptions struct {
	// Subjects lists patterns, of which one must match. The character '*'
	// matches any text. An empty list matches every subject.
	Subjects []string `json:"subjects,omitempty"`
	// Groups is a subset of the device's groups; empty means all of them. Orders
	// to this device by name, and to every device, always match.
	Groups            []string `json:"groups,omitempty"`
	IncludeSuperseded bool     `json:"include_superseded,omitempty"`
	IncludeExpired    bool     `json:"include_expired,omitempty"`
	// IncludeRecovered treats recovered orders like any others: one-shot
	// commands among them are not skipped.
	IncludeRecovered bool `json:"include_recovered,omitempty"`
	// StartAtEnd makes a new consumer ignore the orders that the log already
	// holds. It has no effect on an existing consumer. In the first 24 hours after a lost
	// disk, the consumer may have existed, so those orders count as recovered instead.
	StartAtEnd bool `json:"start_at_end,omitempty"`
	// RetryDelaySeconds is the delay after the first failed attempt, or 0 for 1 s. It doubles up to 15 s.
	RetryDelaySeconds float64 `json:"retry_delay_s,omitempty"`
	// OneShotRetry is OneShotRetryNever, OneShotRetryAlways or empty. If it is empty, a one-shot
	// command is handed out until it is acknowledged, and its failure is final.
	OneShotRetry string `json:"one_shot_retry,omitempty"`
	// AwaitsResult means that the consumer forwards orders to an actuator. While that has reported no result, no other consumer's makes the device applied.
	AwaitsResult bool `json:"awaits_result,omitempty"`
	// Display declares that the consumer moves no equipment, so that the device can be applied without its result.
	Display bool `json:"display,omitempty"`
	// HasRetained is only stored and returned. With it, the MQTT bridge remembers that the broker may hold its retained messages.
	HasRetained bool `json:"has_retained,omitempty"`
}

// The values of ConsumerOptions.OneShotRetry.
const (
	// OneShotRetryNever also fails a command that an earlier process of the consumer left unacknowledged.
	OneShotRetryNever = "never"
	// OneShotRetryAlways applies Acknowledgement.Retry to one-shot commands too.
	OneShotRetryAlways = "always"
)

const (
	// MaxRunningCount bounds the orders of a consumer that have ResultRunning.
	MaxRunningCount = 64
	// MaxWaitingCount is the value at which ConsumerStatus.WaitingCount saturates.
	MaxWaitingCount = 1000
)

// ConsumerStatus describes a named durable consumer.
type ConsumerStatus struct {
	Name    string          `json:"name"`
	Options ConsumerOptions `json:"options"`
	// Epoch increases each time the consumer is opened. A request that carries
	// an older epoch is refused.
	Epoch uint64 `json:"epoch"`
	// UnreadCount is the number of log entries that the consumer has yet to
	// acknowledge or skip.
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

// UnresolvedOrder is a failed order that is neither superseded nor expired, a failed, skipped, reversed or suspect one-shot command
// until the newest issue time has advanced by 24 hours, or a skipped, reversed or suspect current setpoint, until 24 hours after its expiry.
// An acknowledgement with ResultDismissed removes it.
type UnresolvedOrder struct {
	ID      string `json:"id"`
	Subject string `json:"subject"`
	OneShot bool   `json:"one_shot"`
	// Outcome is OutcomeFailed, OutcomeSkipped, OutcomeReversed or OutcomeSuspect.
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
	// OutcomeReversed means that the consumer got an earlier order of the subject after this one.
	OutcomeReversed = "reversed"
	// OutcomeSuspect means that the consumer got the order while too few witnesses answered, and probably should not have.
	OutcomeSuspect = "suspect"
)

// Delivery is an order that was handed to a consumer.
type Delivery struct {
	Order
	// Attempt is 1 if the consumer has certainly not seen this order before. A
	// larger value means that an earlier attempt may have taken effect.
	Attempt uint32 `json:"attempt"`
	// Fence is the time of the latest fence that covers the subject, in Unix milliseconds, or 0 if there was none.
	// Only an order with a later Fence can have a Rank that is below that of an earlier delivery.
	Fence int64 `json:"fence"`
	// BlockedCount is the number of earlier attempts that were acknowledged with Acknowledgement.Blocked.
	BlockedCount uint32 `json:"blocked_count,omitempty"`
	// ExpiresInSeconds is the time until ExpiresAt by the clocks that decide Expired, which may differ from
	// this device's. It is nil if the order never expires, or if too few clocks have answered.
	ExpiresInSeconds *float64 `json:"expires_in_s,omitempty"`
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
)

// Acknowledgement completes a Delivery.
type Acknowledgement struct {
	ID     string `json:"id"`
	Result Result `json:"result,omitempty"`
	// Attempt, unless it is 0, is Delivery.Attempt. It keeps a repeated request from ending a later attempt.
	Attempt uint32 `json:"attempt,omitempty"`
	// Reason explains a failure. The peer keeps its first 200 bytes.
	Reason string `json:"reason,omitempty"`
	// Retry, with ResultFailed, asks for the order again after a delay, until it is superseded or
	// expires. It has no effect on a one-shot command, except with OneShotRetryAlways.
	Retry bool `json:"retry,omitempty"`
	// Undelivered, with ResultFailed, means that the attempt certainly had no effect, so an earlier order cannot undo it.
	Undelivered bool `json:"undelivered,omitempty"`
	// Blocked, with Undelivered, adds the attempt to Delivery.BlockedCount, so that a limit on attempts can exclude it.
	Blocked bool `json:"blocked,omitempty"`
	// Marker, unless it is 0, adds a one-shot command to SubjectList.MarkedCommands, or with ResultFailed removes it.
	Marker uint64 `json:"marker,omitempty"`
}

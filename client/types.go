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

// Order is one entry of a peer's log. Superseded, Expired and Recovered are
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
	// Targeted is true if the order has no target groups or names a group of
	// this device.
	Targeted bool `json:"targeted"`
	// Superseded is true if a later order has the same subject and targets this
	// device. One-shot orders neither supersede nor are superseded. It is also true
	// of every order of a branch that the peer has left by a pin.
	Superseded bool `json:"superseded"`
	// Expired is true if a later order or a trusted clock proves that ExpiresAt
	// has passed.
	Expired bool `json:"expired"`
	// Recovered is true for the backlog after an empty or restored disk: this
	// device may have acted on the order before.
	Recovered bool `json:"recovered"`
	// Unavailable is empty, or says why Payload is nil: PayloadPruned or
	// PayloadDamaged. A Consumer never receives such an entry.
	Unavailable string `json:"unavailable,omitempty"`
}

// The values of Order.Unavailable.
const (
	// PayloadPruned is permanent: retention or the disk cap removed the payload.
	PayloadPruned = "pruned"
	// PayloadDamaged lasts until the peer has fetched the order again.
	PayloadDamaged = "damaged"
)

// ConsumerOptions selects the orders that a consumer receives. The zero value
// is the safe default for an actuator: every order that targets this device and
// is neither superseded, expired nor a recovered one-shot command.
type ConsumerOptions struct {
	// Subjects lists patterns, of which one must match. The character '*'
	// matches any text. An empty list matches every subject.
	Subjects []string `json:"subjects,omitempty"`
	// Groups is a subset of the device's groups; empty means all of them. Orders
	// without target groups always match.
	Groups            []string `json:"groups,omitempty"`
	IncludeSuperseded bool     `json:"include_superseded,omitempty"`
	IncludeExpired    bool     `json:"include_expired,omitempty"`
	// IncludeRecovered treats recovered orders like any others: they do not wait
	// for synchronization, and one-shot commands among them are not skipped.
	IncludeRecovered bool `json:"include_recovered,omitempty"`
	// StartAtEnd makes a new consumer ignore the orders that the log already
	// holds. It has no effect on an existing consumer.
	StartAtEnd bool `json:"start_at_end,omitempty"`
}

// ConsumerStatus describes a named durable consumer.
type ConsumerStatus struct {
	Name    string          `json:"name"`
	Options ConsumerOptions `json:"options"`
	// Epoch increases each time the consumer is opened. A request that carries
	// an older epoch is refused.
	Epoch uint64 `json:"epoch"`
	// UnreadCount is the number of log entries that the consumer has yet to
	// acknowledge or skip.
	UnreadCount  uint64 `json:"unread_count"`
	AppliedCount uint64 `json:"applied_count"`
	FailedCount  uint64 `json:"failed_count"`
}

// Delivery is an order that was handed to a consumer.
type Delivery struct {
	Order
	// Attempt is 1 if the consumer has certainly not seen this order before. A
	// larger value means that an earlier attempt may have taken effect.
	Attempt uint32 `json:"attempt"`
}

// Result is what a consumer reports about an order.
type Result string

// The results of an acknowledgement.
const (
	// ResultNone makes no claim, as for a consumer that only logs or forwards.
	ResultNone    Result = ""
	ResultApplied Result = "applied"
	ResultFailed  Result = "failed"
)

// Acknowledgement completes a Delivery.
type Acknowledgement struct {
	ID     string `json:"id"`
	Result Result `json:"result,omitempty"`
	// Reason explains a failure. The peer keeps its first 200 bytes.
	Reason string `json:"reason,omitempty"`
}

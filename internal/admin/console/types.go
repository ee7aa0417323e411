package console

import (
	"encoding/json"

	"marrowbasin.example/quorumcast/client"
)

// The codes that the console has in addition to those of the local API.
const (
	CodeUnauthorized client.Code = "unauthorized"
	CodeForbidden    client.Code = "forbidden"
	CodeConflict     client.Code = "conflict"
)

// Caller is the authenticated sender of a request.
type Caller struct {
	Name string `json:"name"`
	Role Role   `json:"role" jsonschema:"viewer, operator or administrator"`
}

// Information describes the console and its network.
type Information struct {
	Network        string   `json:"network"`
	Generation     uint32   `json:"generation"`
	Threshold      int      `json:"threshold"`
	Administrators []string `json:"administrators"`
	Caller         Caller   `json:"caller"`
	Problems       []string `json:"problems"`
}

// OrderRequest has the fields of one row of a sheet.
type OrderRequest struct {
	Subject string   `json:"subject"`
	Payload string   `json:"payload" jsonschema:"text; draft a binary payload with 'order create'"`
	Groups  []string `json:"groups,omitempty" jsonschema:"a group or a device is required; * is every device"`
	Devices []string `json:"devices,omitempty"`
	OneShot bool     `json:"one_shot,omitempty"`
	Expires string   `json:"expires,omitempty" jsonschema:"a duration such as 30m, an RFC 3339 time, or never"`
}

// DraftRequest has exactly one of Order, Sheet and Cancel.
type DraftRequest struct {
	Order     *OrderRequest `json:"order,omitempty"`
	Sheet     []byte        `json:"sheet,omitzero" jsonschema:"a CSV or tab-separated file, as for 'order create --from'"`
	Cancel    string        `json:"cancel,omitempty" jsonschema:"at least 8 digits of the ID of a proposal or a published order"`
	Tombstone bool          `json:"tombstone,omitempty" jsonschema:"cancel by a tombstone in any case"`
	Compress  bool          `json:"compress,omitempty" jsonschema:"compress each payload that gets smaller; needs an upgraded fleet"`
}

// Draft is an unsigned order or batch that the console has not stored.
type Draft struct {
	ID       string   `json:"id"`
	Record   string   `json:"record" jsonschema:"the armored order or batch"`
	Orders   []Order  `json:"orders"`
	Warnings []string `json:"warnings"`
}

// OrderSummary has the fields that identify an order for a person.
type OrderSummary struct {
	ID          string   `json:"id"`
	Text        string   `json:"text" jsonschema:"the payload, if it is UTF-8; lists, events and replaced orders have its first 256 bytes"`
	PayloadSize int      `json:"payload_size"`
	Targets     []string `json:"targets" jsonschema:"such as 'group north'; empty for every device"`
	OneShot     bool     `json:"one_shot"`
	Tombstone   bool     `json:"tombstone"`
}

// Order is an order of a draft or a proposal.
type Order struct {
	OrderSummary
	Subject        string           `json:"subject"`
	IssuedAt       client.Timestamp `json:"issued_at"`
	ExpiresAt      client.Timestamp `json:"expires_at,omitzero"`
	Version        int64            `json:"version"`
	StationCount   int              `json:"station_count" jsonschema:"by the console's roster"`
	Replaces       []OrderSummary   `json:"replaces,omitempty" jsonschema:"up to 3 orders in force that may share a station with it"`
	IsCancellation bool             `json:"cancellation,omitempty" jsonschema:"a tombstone, or a setpoint that ranks directly above the order that it replaces"`
	// UnlistedReplacedCount is the number of further orders that Replaces omits.
	UnlistedReplacedCount int `json:"unlisted_replaced_count,omitempty" jsonschema:"the further orders that replaces omits"`
}

// ProposalRequest creates a proposal, or adds the signatures in Record to the existing one.
type ProposalRequest struct {
	Record   string           `json:"record" jsonschema:"an armored order or batch, with any signatures"`
	Reason   string           `json:"reason,omitempty"`
	Deadline client.Timestamp `json:"deadline,omitzero" jsonschema:"for the signatures; by default in an hour, and at the latest when an order expires"`
}

// WithdrawalRequest is the body of a withdrawal.
type WithdrawalRequest struct {
	Reason           string `json:"reason,omitempty"`
	IsKnownElsewhere bool   `json:"known_elsewhere,omitempty" jsonschema:"record the withdrawal although only other consoles have the proposal; needs the whole ID"`
}

// ReasonRequest is the body of a rejection.
type ReasonRequest struct {
	Reason string `json:"reason,omitempty"`
}

// State is the stage of a proposal.
type State string

// The values of State.
const (
	StateOpen State = "open"
	// StatePublishing lasts from the M-th signature until other peers have confirmed every order.
	StatePublishing State = "publishing"
	StatePublished  State = "published"
	// StateRejected means that too few administrators are left to reach the threshold.
	StateRejected  State = "rejected"
	StateWithdrawn State = "withdrawn"
	StateExpired   State = "expired"
	// StateObsolete means that a rotation has ended the proposal's generation.
	StateObsolete State = "obsolete"
	StateFailed   State = "failed"
)

func (s State) isActive() bool { return s == StateOpen || s == StatePublishing }

// Rejection is one administrator's refusal to sign.
type Rejection struct {
	Administrator string `json:"administrator"`
	Reason        string `json:"reason"`
	Fingerprint   string `json:"fingerprint,omitempty" jsonschema:"of the administrator's key; absent in a rejection that an earlier release has saved"`
}

// Proposal is an order or a batch that collects signatures.
type Proposal struct {
	ID         string           `json:"id" jsonschema:"the ID of the order or the batch"`
	State      State            `json:"state" jsonschema:"open, publishing, published, rejected, withdrawn, expired, obsolete or failed"`
	Detail     string           `json:"detail" jsonschema:"the cause of the state"`
	Reason     string           `json:"reason"`
	Author     string           `json:"author"`
	CreatedAt  client.Timestamp `json:"created_at"`
	UpdatedAt  client.Timestamp `json:"updated_at"`
	Deadline   client.Timestamp `json:"deadline"`
	Generation uint32           `json:"generation"`
	Threshold  int              `json:"threshold"`
	Signed     []string         `json:"signed"`
	Missing    []string         `json:"missing" jsonschema:"the administrators who have neither signed nor rejected"`
	Rejections []Rejection      `json:"rejections"`
	Warnings   []string         `json:"warnings"`
	OrderCount int              `json:"order_count"`
	Orders     []Order          `json:"orders" jsonschema:"only the first 5, except from GET /v1/proposals/{id}"`
	Record     string           `json:"record,omitempty" jsonschema:"armored, with its signatures; only from GET /v1/proposals/{id}"`
	// ReplacedRecords lets a signer verify Order.Replaces.
	ReplacedRecords []string `json:"replaced_records,omitempty" jsonschema:"the signed orders of 'replaces'; only with record, while open"`
}

// ProposalList has the proposals as of Cursor, the newest first.
type ProposalList struct {
	Proposals []Proposal `json:"proposals"`
	Cursor    string     `json:"cursor" jsonschema:"later changes are the events after this cursor"`
}

// KnownOrdersRequest has the subjects and targets of orders that the caller drafts.
type KnownOrdersRequest struct {
	Orders []OrderScope `json:"orders"`
}

// OrderScope says what an order addresses.
type OrderScope struct {
	Subject      string   `json:"subject"`
	TargetGroups []string `json:"target_groups,omitempty" jsonschema:"as in the signed header"`
}

// KnownOrders answers a KnownOrdersRequest.
type KnownOrders struct {
	Records  []string `json:"records" jsonschema:"the signed orders that the drafts replace, and the highest of each subject"`
	Warnings []string `json:"warnings"`
	// Versions also covers the active proposals, and orders whose records the peer lacks. No signature proves it.
	Versions map[string]int64 `json:"versions" jsonschema:"the version of each subject that a draft must exceed, with open proposals"`
}

// Delivery is the data of the event order.delivered.
type Delivery struct {
	Order    client.Order `json:"order"`
	Signers  []string     `json:"signers" jsonschema:"empty if the peer no longer has the signed record"`
	Proposal string       `json:"proposal,omitempty"`
}

// Event is an element of the event stream. Server.Emit sets Cursor and Time.
type Event struct {
	Cursor  string           `json:"cursor"`
	Time    client.Timestamp `json:"time"`
	Type    string           `json:"type"`
	Summary string           `json:"summary" jsonschema:"one line of plain text"`
	Notify  bool             `json:"notify" jsonschema:"whether the webhook gets the event"`
	Data    any              `json:"data" jsonschema:"for proposal.*, the proposal; for order.delivered, order, signers and proposal"`
}

// decodeEvent leaves Data encoded.
func decodeEvent(encoded []byte) (Event, error) {
	event := Event{Data: new(json.RawMessage("null"))} // An empty one has no encoding.
	err := json.Unmarshal(encoded, &event)
	return event, err
}

// DecodeData is json.Unmarshal for Data.
func (e *Event) DecodeData(target any) error {
	encoded, err := json.Marshal(e.Data)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, target)
}

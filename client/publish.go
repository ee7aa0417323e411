package client

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"
)

// MaxConfirmationCount is the most records that one ConfirmationRequest may name.
const MaxConfirmationCount = 200

// PublishStatus is the outcome of a publication. In each case the record is on the peer's disk, and spreads.
type PublishStatus string

// The values of PublishStatus.
const (
	// StatusConfirmed means that two other peers have the record on disk, one of them a witness.
	// In a network of two, the other peer suffices.
	StatusConfirmed PublishStatus = "confirmed"
	// StatusUnwitnessed means that other peers have confirmed the record, but no witness, or only one peer.
	StatusUnwitnessed PublishStatus = "unwitnessed"
	// StatusLocal means that no other peer has confirmed the record.
	StatusLocal PublishStatus = "local"
	// StatusSuperseded and StatusExpired mean that default consumers will not act on the order.
	StatusSuperseded PublishStatus = "superseded"
	StatusExpired    PublishStatus = "expired"
	// StatusPossiblySuperseded means that a later order of the subject has other targets, which may include some or
	// all devices of this one. Default consumers act on the order only at the remaining devices.
	StatusPossiblySuperseded PublishStatus = "possibly_superseded"
	// StatusOutranked means that higher commands of the subject address every device of this order.
	// A device that has already run that command reports this order as overtaken.
	StatusOutranked PublishStatus = "outranked"
	// StatusUnavailable means that this peer has the order's ID, but that stations cannot get the order from it.
	StatusUnavailable PublishStatus = "unavailable"
)

// PublishResult describes a record that is on the peer's disk.
type PublishResult struct {
	// Type is the record type, such as "order" or "rotation".
	Type string `json:"type"`
	ID   string `json:"id"`
	// Duplicate is true if the peer already held the record.
	Duplicate bool          `json:"duplicate"`
	Status    PublishStatus `json:"status"`
	// SupersededBy is the ID of a higher order of the subject, for StatusSuperseded, StatusOutranked and StatusPossiblySuperseded.
	SupersededBy string `json:"superseded_by,omitempty"`
	// TimeUnknown means that the peer could not check the order's issue time, because it does not know the time.
	TimeUnknown bool `json:"time_unknown,omitempty"`
	// VersionToExceed and Reason are those of Effect.
	VersionToExceed int64  `json:"version_to_exceed,omitempty"`
	Reason          string `json:"reason,omitempty"`
}

// Effect says what keeps default consumers from acting on an order. The zero value means that nothing is known to.
type Effect struct {
	// Status is StatusSuperseded, StatusOutranked, StatusExpired, StatusPossiblySuperseded, StatusUnavailable or empty.
	Status       PublishStatus `json:"status,omitempty"`
	SupersededBy string        `json:"superseded_by,omitempty"`
	// VersionToExceed, with SupersededBy, is the version of the highest order of the subject that this peer knows.
	VersionToExceed int64 `json:"version_to_exceed,omitempty"`
	// Reason explains StatusUnavailable.
	Reason string `json:"reason,omitempty"`
}

// EffectResponse has an Effect for each of ConfirmationRequest.IDs.
type EffectResponse struct {
	Effects []Effect `json:"effects"`
}

// ApplyEffect sets the status to that of effect, or to defaultStatus if effect has none.
func (r *PublishResult) ApplyEffect(defaultStatus PublishStatus, effect Effect) {
	r.Status, r.SupersededBy = cmp.Or(effect.Status, defaultStatus), effect.SupersededBy
	r.VersionToExceed, r.Reason = effect.VersionToExceed, effect.Reason
}

// ApplyConfirmation updates the status of a record that was only stored, from the result of Confirm. It returns
// an Error with CodeLocal or CodeUnwitnessed unless the record is confirmed.
func (r *PublishResult) ApplyConfirmation(status PublishStatus) error {
	if status != StatusConfirmed || r.Status == StatusLocal {
		r.Status = status
	}
	const nextStep = "it still spreads while this peer runs, and stations may already act on it, so do not draft it again; " +
		"check 'quorumcast status', then publish the same file again, here or at another peer"
	switch status {
	case StatusConfirmed:
		return nil
	case StatusUnwitnessed:
		return NewError(CodeUnwitnessed, "%s %s is not confirmed by both a witness and a second peer; %s", r.Type, r.ID, nextStep)
	default:
		return NewError(CodeLocal, "%s %s is on this peer's disk, but no other peer has confirmed it; %s", r.Type, r.ID, nextStep)
	}
}

// ConfirmationRequest names records on the peer's disk.
type ConfirmationRequest struct {
	IDs []string `json:"ids"`
}

// ConfirmationResponse has StatusConfirmed, StatusUnwitnessed or StatusLocal for each of ConfirmationRequest.IDs.
type ConfirmationResponse struct {
	Statuses []PublishStatus `json:"statuses"`
}

// Publish hands a text-armored, fully signed record to the peer, and returns once it is on other peers' disks too.
// Otherwise the error has CodeLocal or CodeUnwitnessed. Publishing a record again is safe.
func (c *Client) Publish(ctx context.Context, armoredRecord []byte) (PublishResult, error) {
	return c.publish(ctx, "/v1/records", armoredRecord)
}

func (c *Client) publish(ctx context.Context, path string, request any) (PublishResult, error) {
	if c.SkipsConfirmation {
		path += "?wait=local"
	}
	return callEndpoint[PublishResult](ctx, c, http.MethodPost, path, request)
}

// Confirm waits, once for all of ids, until other peers have those records or their transfer makes no more progress.
// With SkipsConfirmation, it publishes a batch in the time of one record.
func (c *Client) Confirm(ctx context.Context, ids []string) ([]PublishStatus, error) {
	statuses := make([]PublishStatus, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	remaining := statuses
	for chunk := range slices.Chunk(ids, MaxConfirmationCount) {
		target := remaining[:len(chunk)]
		remaining = remaining[len(chunk):]
		group.Go(func() error {
			var response ConfirmationResponse
			err := c.Call(ctx, http.MethodPost, "/v1/confirmations", ConfirmationRequest{chunk}, &response)
			copy(target, response.Statuses)
			return err
		})
	}
	return statuses, group.Wait()
}

// GetEffects returns the present Effect of each of ids. Later orders may have arrived since they were stored.
func (c *Client) GetEffects(ctx context.Context, ids []string) ([]Effect, error) {
	effects := make([]Effect, len(ids))
	remaining := effects
	for chunk := range slices.Chunk(ids, MaxConfirmationCount) {
		var response EffectResponse
		if err := c.Call(ctx, http.MethodPost, "/v1/effects", ConfirmationRequest{chunk}, &response); err != nil {
			return nil, err
		}
		copy(remaining[:len(chunk)], response.Effects)
		remaining = remaining[len(chunk):]
	}
	return effects, nil
}

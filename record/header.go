package record

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
)

const flagOneShot = 0x01

// Body types: how a header commits to its payload.
const (
	bodyInline = iota
	bodyCauchyMerkle
)

// Header is the signed content of an order.
type Header struct {
	Generation uint32
	// Nonce distinguishes orders that are otherwise equal. The author draws it at random.
	Nonce   [8]byte
	Subject string
	// IssuedAt and ExpiresAt are Unix times in milliseconds. An ExpiresAt of 0 means never.
	IssuedAt, ExpiresAt int64
	// TargetGroups holds groups and results of FormatDeviceTarget. It is empty for an order to every device.
	TargetGroups []string
	// Version is the signed version if that is above IssuedAt, and otherwise has no effect. Read it with GetVersion.
	Version int64
	// Predecessor is the OrderID.Prefix of the highest order of the subject at these targets that the author knew, or 0.
	// In a batch, it can be a higher row for other targets that a later command must also wait for.
	Predecessor uint64
	// OneShot marks a command, which runs at most once and supersedes no other order.
	OneShot bool
	// Tombstone marks a setpoint without a payload, which no actuator gets.
	Tombstone bool
	// System marks an order for the peer itself. It requires IsSystemSubject, and excludes OneShot and ExpiresAt.
	System bool
	// ExpandedSize is 0, or the size of the payload after ExpandPayload. The next three fields describe it before that.
	ExpandedSize int
	PayloadSize  int
	// InlinePayload is the payload if Body is nil.
	InlinePayload []byte
	Body          *BodyCommitment
	// Extensions holds the ignorable extensions that this version does not interpret.
	Extensions []Extension
}

// SetPayload computes PayloadSize, InlinePayload and Body.
func (h *Header) SetPayload(payload []byte) (err error) {
	if len(payload) > MaxPayloadSize {
		return newPayloadSizeError(len(payload))
	}
	h.PayloadSize, h.InlinePayload, h.Body = len(payload), nil, nil
	if len(payload) <= MaxInlinePayloadSize {
		h.InlinePayload = payload
		return nil
	}
	h.Body, err = newBodyCommitment(payload)
	return err
}

func newPayloadSizeError(size int) error {
	return fmt.Errorf("%w: %d bytes, limit %d", ErrPayloadTooLarge, size, MaxPayloadSize)
}

// Targets reports whether the order applies to a device whose Certificate.ListTargets returns deviceTargets.
func (h *Header) Targets(deviceTargets []string) bool {
	return len(h.TargetGroups) == 0 ||
		slices.ContainsFunc(h.TargetGroups, func(group string) bool { return slices.Contains(deviceTargets, group) })
}

// Encode returns the header's content. It does not check limits; decoding does.
func (h *Header) Encode() []byte {
	encoded := []byte{formatVersion, encodeFlag(h.OneShot, flagOneShot)}
	encoded = append(appendVarint(encoded, h.Generation), h.Nonce[:]...)
	encoded = appendVarint(appendVarint(encoded, h.IssuedAt), h.ExpiresAt)
	encoded = appendGroups(appendField(encoded, h.Subject), h.TargetGroups)
	if h.Body == nil {
		encoded = appendField(append(encoded, bodyInline), h.InlinePayload)
	} else {
		encoded = appendVarint(append(encoded, bodyCauchyMerkle), h.Body.Size)
		encoded = append(append(encoded, h.Body.PayloadHash[:]...), h.Body.Root[:]...)
	}
	return appendExtensions(encoded, h.listExtensions())
}

func (h *Header) decode(content []byte) error {
	d := newContentDecoder(content)
	h.OneShot = d.readFlags(flagOneShot) != 0
	h.Generation = d.readGeneration()
	d.readInto("nonce", h.Nonce[:])
	h.IssuedAt, h.ExpiresAt = d.readTimestamp("issued_at"), d.readTimestamp("expires_at")
	if h.ExpiresAt != 0 && h.ExpiresAt <= h.IssuedAt {
		d.fail(ErrMalformed, "expires_at %d ms is not after issued_at %d ms", h.ExpiresAt, h.IssuedAt)
	}
	if h.Subject = d.readText("subject", MaxSubjectSize); h.Subject == "" {
		d.fail(ErrMalformed, "subject is empty")
	}
	h.TargetGroups = d.readGroups()
	switch bodyType := d.readByte("body type"); bodyType {
	case bodyInline:
		h.InlinePayload = d.readField("inline payload", MaxInlinePayloadSize)
		h.PayloadSize = len(h.InlinePayload)
	case bodyCauchyMerkle:
		h.Body = d.readBodyCommitment()
		h.PayloadSize = h.Body.Size
	default:
		d.fail(ErrUnsupported, "body type %d", bodyType)
	}
	h.decodeExtensions(&d)
	return d.finish()
}

// verifyPayload compares payload with the inline payload or the signed SHA-256.
func (h *Header) verifyPayload(payload []byte) error {
	if h.Body != nil {
		return h.Body.verifyPayload(payload)
	}
	if !bytes.Equal(payload, h.InlinePayload) {
		return fmt.Errorf("%w: it differs from the inline payload", ErrPayloadMismatch)
	}
	return nil
}

func (b *BodyCommitment) verifyPayload(payload []byte) error {
	if digest := Hash(sha256.Sum256(payload)); len(payload) != b.Size || digest != b.PayloadHash {
		return fmt.Errorf("%w: %d bytes with SHA-256 %s, expected %d bytes with %s", ErrPayloadMismatch, len(payload), digest, b.Size, b.PayloadHash)
	}
	return nil
}

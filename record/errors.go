package record

import (
	"errors"
	"slices"
)

// Causes that hold at every peer, whatever its version or chain position. See IsProvablyInvalid.
var (
	ErrMalformed        = errors.New("malformed record")
	ErrPayloadTooLarge  = errors.New("payload too large")
	ErrPayloadMismatch  = errors.New("payload does not match the signed header")
	ErrInvalidPiece     = errors.New("piece does not match the signed root")
	ErrInvalidPage      = errors.New("page does not match the signed hash")
	ErrInvalidSignature = errors.New("invalid signature")
	ErrBelowThreshold   = errors.New("too few signatures")
	ErrRepeatedSigner   = errors.New("repeated signer")
	ErrUnknownSigner    = errors.New("signer is not an administrator")
	ErrInvalidThreshold = errors.New("invalid threshold")
	ErrInvalidKey       = errors.New("invalid public key")
	ErrKeyReuse         = errors.New("key is reused")
	ErrRenewalRequired  = errors.New("too few keys are renewed")
)

// Causes that depend on the verifier's version, network, chain position or clock.
var (
	ErrUnsupported       = errors.New("record needs a newer version of Quorumcast")
	ErrWrongNetwork      = errors.New("wrong network")
	ErrUnknownGeneration = errors.New("unknown generation")
	ErrSuperseded        = errors.New("superseded generation")
	ErrWrongParent       = errors.New("rotation has another parent")
	ErrUnknownIssuer     = errors.New("unknown enrollment key")
	ErrSerialOutOfRange  = errors.New("serial number is outside the enrollment key's range")
	ErrIssuedInFuture    = errors.New("issue time is in the future")
)

// Causes that concern files and the signing procedure.
var (
	ErrArmor           = errors.New("cannot read armored text")
	ErrDifferentRecord = errors.New("files hold different records")
	ErrSigningOrder    = errors.New("the incoming generation signs first")
	// ErrInvalidCompression causes no ban, because peers relay a signed payload without expanding it.
	ErrInvalidCompression = errors.New("the compressed payload does not expand to its signed size")
)

var provableCauses = []error{
	ErrMalformed, ErrPayloadTooLarge, ErrPayloadMismatch, ErrInvalidPiece, ErrInvalidPage, ErrInvalidSignature,
	ErrBelowThreshold, ErrRepeatedSigner, ErrUnknownSigner, ErrInvalidThreshold, ErrInvalidKey, ErrKeyReuse,
	ErrRenewalRequired,
}

// IsProvablyInvalid reports whether err shows that no honest peer on the same chain, of any version
// and at any generation, could have relayed the record.
func IsProvablyInvalid(err error) bool {
	return slices.ContainsFunc(provableCauses, func(cause error) bool { return errors.Is(err, cause) })
}

package record

import (
	"fmt"
	"slices"
)

const flagRenewalOverride = 0x01

// Rotation is the signed content of a record that replaces one generation with the next.
type Rotation struct {
	// Number is the number of the incoming generation, and Parent is the hash of the outgoing one.
	Number   uint32
	Parent   Hash
	IssuedAt int64 // Unix time in milliseconds
	Membership
	// RenewalOverride records that the signers accept that carried and departing keys together
	// remain a quorum of the outgoing generation.
	RenewalOverride bool
	// Seal lists the outgoing generation's orders that remain acceptable, and adopted orders that AdoptedOrders has no room for.
	Seal PagedSet
	// AdoptedOrders carries over what the outgoing generation's supplements adopted.
	AdoptedOrders []OrderID
	// RevokedDevices lists every device key revoked since genesis.
	RevokedDevices PagedSet
	// Retirements has one element for each outgoing enrollment key that does not continue, in the outgoing order.
	Retirements []Retirement
	Extensions  []Extension
}

// Retirement ends an enrollment key. Only the certificates in Issued stay valid.
type Retirement struct {
	Key    PublicKey
	Issued PagedSet
}

// Encode returns the rotation's content. It does not check limits; decoding does.
func (r *Rotation) Encode() []byte {
	encoded := []byte{formatVersion, encodeFlag(r.RenewalOverride, flagRenewalOverride)}
	encoded = append(appendVarint(encoded, r.Number), r.Parent[:]...)
	encoded = r.appendTo(appendVarint(encoded, r.IssuedAt))
	encoded = r.RevokedDevices.appendTo(appendValues(r.Seal.appendTo(encoded), r.AdoptedOrders))
	encoded = appendVarint(encoded, len(r.Retirements))
	for _, retirement := range r.Retirements {
		encoded = retirement.Issued.appendTo(retirement.Key.appendTo(encoded))
	}
	return appendExtensions(encoded, r.Extensions)
}

func decodeRotation(content []byte) (*Rotation, error) {
	d, r := newContentDecoder(content), &Rotation{}
	r.RenewalOverride = d.readFlags(flagRenewalOverride) != 0
	if r.Number = d.readGeneration(); r.Number == 1 {
		d.fail(ErrMalformed, "a rotation cannot start generation 1")
	}
	d.readInto("parent hash", r.Parent[:])
	r.IssuedAt = d.readTimestamp("issued_at")
	r.Membership = d.readMembership()
	r.Seal = d.readPagedSet()
	r.AdoptedOrders = readValues[OrderID](&d, "adopted order count")
	r.RevokedDevices = d.readPagedSet()
	r.Retirements = readList(&d, "retirement count", MaxEnrollmentKeyCount, func() Retirement {
		return Retirement{d.readPublicKey(), d.readPagedSet()}
	})
	r.Extensions = d.readExtensions()
	return r, d.finish()
}

// Indexes into the result of Rotation.ListSets.
const (
	SetSeal = iota
	SetRevokedDevices
	SetFirstRetirement
)

// ListSets returns the seal, the revoked devices, and the issued certificates of each retirement.
func (r *Rotation) ListSets() []PagedSet {
	sets := []PagedSet{SetSeal: r.Seal, SetRevokedDevices: r.RevokedDevices}
	for _, retirement := range r.Retirements {
		sets = append(sets, retirement.Issued)
	}
	return sets
}

// checkParent reports whether r is positioned directly after parent.
func (r *Rotation) checkParent(parent *Generation) error {
	switch {
	case r.Number <= parent.Number:
		return fmt.Errorf("%w: the chain already has generation %d", ErrSuperseded, r.Number)
	case r.Number > parent.Number+1:
		return fmt.Errorf("%w: its parent is generation %d, the chain ends at %d", ErrUnknownGeneration, r.Number-1, parent.Number)
	case r.Parent != parent.Hash:
		return fmt.Errorf("%w: %s, but generation %d is %s", ErrWrongParent, r.Parent, parent.Number, parent.Hash)
	}
	return nil
}

// checkTransition applies the rules that relate r to the outgoing generation.
func (r *Rotation) checkTransition(outgoing *Generation) error {
	change := CompareMemberships(&outgoing.Membership, &r.Membership)
	carriedCount, departingCount := len(change.Carried), len(change.Departing)
	if carriedCount >= outgoing.Threshold {
		return fmt.Errorf("%w: %d keys carry over, limit %d (below the outgoing threshold); continuing administrators must generate new keys",
			ErrRenewalRequired, carriedCount, outgoing.Threshold-1)
	}
	if carriedCount+departingCount >= outgoing.Threshold && !r.RenewalOverride {
		return fmt.Errorf("%w: %d carried and %d departing keys reach the outgoing threshold of %d; renew more keys, or record an override",
			ErrRenewalRequired, carriedCount, departingCount, outgoing.Threshold)
	}
	if !slices.EqualFunc(r.Retirements, r.listDroppedEnrollmentKeys(outgoing), func(retirement Retirement, key PublicKey) bool { return retirement.Key == key }) {
		return fmt.Errorf("%w: the retirements are not exactly the enrollment keys that the rotation drops", ErrMalformed)
	}
	if previous := outgoing.Rotation; previous != nil && r.RevokedDevices.Count() < previous.RevokedDevices.Count() {
		return fmt.Errorf("%w: %d revoked devices, but generation %d already has %d",
			ErrMalformed, r.RevokedDevices.Count(), outgoing.Number, previous.RevokedDevices.Count())
	}
	return nil
}

func (r *Rotation) listDroppedEnrollmentKeys(outgoing *Generation) (keys []PublicKey) {
	for _, enrollment := range outgoing.EnrollmentKeys {
		if !r.hasEnrollmentKey(enrollment.Key) {
			keys = append(keys, enrollment.Key)
		}
	}
	return keys
}

// SignedRotation is the wire form of a rotation. Its signatures have not been checked.
type SignedRotation struct {
	*Rotation
	statement                              statement
	incomingSignatures, outgoingSignatures []IndexedSignature
	encoded                                []byte
}

// DecodeRotation decodes the wire form of a rotation of network. It retains encoded.
func DecodeRotation(network NetworkID, encoded []byte) (*SignedRotation, error) {
	d := newSignedDecoder(encoded)
	signed := &SignedRotation{encoded: encoded, statement: statement{TypeRotation, network, d.readField("content", MaxSignedSize)}}
	if d.err == nil {
		var err error
		signed.Rotation, err = decodeRotation(signed.statement.content)
		d.setError(err)
	}
	signed.incomingSignatures, signed.outgoingSignatures = d.readIndexedSignatures(), d.readIndexedSignatures()
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("decode rotation: %w", err)
	}
	return signed, nil
}

func newSignedDecoder(encoded []byte) decoder {
	d := decoder{remaining: encoded}
	if len(encoded) > MaxSignedSize {
		d.fail(ErrMalformed, "%d bytes, limit %d", len(encoded), MaxSignedSize)
	}
	return d
}

// Hash returns the hash of the incoming generation.
func (r *SignedRotation) Hash() Hash { return r.statement.computeID() }

// Encode returns the bytes from which the rotation was decoded.
func (r *SignedRotation) Encode() []byte { return r.encoded }

// VerifySuccessor checks that rotation follows g and that both generations signed it. Two different
// rotations that pass prove a fork. Chain.Extend also checks the rules that need the whole chain.
func (g *Generation) VerifySuccessor(rotation *SignedRotation, verify SignatureVerifier) error {
	if err := rotation.checkParent(g); err != nil {
		return err
	}
	if err := rotation.checkTransition(g); err != nil {
		return err
	}
	if err := g.verifySignatures(rotation.statement, rotation.outgoingSignatures, verify); err != nil {
		return fmt.Errorf("outgoing generation: %w", err)
	}
	if err := rotation.verifySignatures(rotation.statement, rotation.incomingSignatures, verify); err != nil {
		return fmt.Errorf("incoming generation: %w", err)
	}
	return nil
}

// RotationDraft is the input of NewRotationFile.
type RotationDraft struct {
	// Membership is the incoming generation. An outgoing enrollment key that it omits is retired.
	Membership      Membership
	IssuedAt        int64
	RenewalOverride bool
	// SealedOrders lists the outgoing generation's retained orders. See NewSealEntry.
	SealedOrders []SetEntry
	// AdoptedOrders lists what the outgoing generation's supplements adopted.
	AdoptedOrders []OrderID
	// RevokedDevices lists every device key revoked since genesis.
	RevokedDevices []DeviceKey
	// IssuedCertificates lists the certificates that stay valid after their issuer is retired.
	// Certificates of other issuers are ignored.
	IssuedCertificates []*Certificate
}

// NewRotationFile returns an unsigned rotation that follows the head of chain, with all its pages.
func NewRotationFile(chain *Chain, draft RotationDraft) (*File, error) {
	rotation := &Rotation{
		Number: chain.head.Number + 1, Parent: chain.head.Hash, IssuedAt: draft.IssuedAt, Membership: draft.Membership,
		RenewalOverride: draft.RenewalOverride, AdoptedOrders: draft.AdoptedOrders,
	}
	var attachment []byte
	attachSet := func(set PagedSet, pages []Page) PagedSet {
		for _, page := range pages {
			attachment = append(attachment, page...)
		}
		return set
	}
	rotation.Seal = attachSet(NewSeal(draft.SealedOrders))
	revoked := make([]SetEntry, len(draft.RevokedDevices))
	for i, key := range draft.RevokedDevices {
		revoked[i].Value = key
	}
	rotation.RevokedDevices = attachSet(NewPagedSet(revoked))
	for _, key := range rotation.listDroppedEnrollmentKeys(chain.head) {
		var issued []SetEntry
		issuer := key.IssuerID()
		for _, certificate := range draft.IssuedCertificates {
			if certificate.Issuer == issuer {
				issued = append(issued, certificate.SetEntry(chain.network))
			}
		}
		rotation.Retirements = append(rotation.Retirements, Retirement{key, attachSet(NewPagedSet(issued))})
	}
	file, err := newFile(statement{TypeRotation, chain.network, rotation.Encode()}, attachment)
	if err == nil {
		err = chain.checkSuccessor(file.rotation)
	}
	if err != nil {
		return nil, fmt.Errorf("create rotation to generation %d: %w", rotation.Number, err)
	}
	return file, nil
}

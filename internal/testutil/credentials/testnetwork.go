// Package credentials creates seeded administrators, devices and signed records for tests, the demo and
// the lab. Its keys derive from a small integer, so they must never protect a real fleet.
// Functions panic on invalid arguments.
package credentials

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/crypto/ssh"

	"marrowbasin.example/quorumcast/record"
)

// Epoch is an arbitrary issue time, 2027-01-01T00:00:00Z as Unix time in milliseconds.
const Epoch int64 = 1798761600000

// The size of every generation.
const (
	AdministratorCount = 5
	Threshold          = 3
)

// Key is the key pair of an administrator or an enrollment key.
type Key struct {
	Name    string
	Private ed25519.PrivateKey
	Signer  ssh.Signer
	Public  record.PublicKey
}

// Network is one generation of a network with its private keys. Rotate returns the next generation and
// leaves the receiver usable, as a holder of the old keys. Methods are safe for concurrent use.
type Network struct {
	Chain *record.Chain
	// Administrators are in signer index order, longest-serving first.
	Administrators []Key
	EnrollmentKey  Key

	seed       uint64
	orderCount atomic.Uint64
}

// Device is an enrolled device.
type Device struct {
	Key         ed25519.PrivateKey
	Certificate *record.Certificate
}

// Order is a signed order in each of its forms.
type Order struct {
	ID       record.OrderID
	File     *record.File
	Verified *record.VerifiedOrder
	// Envelope is the encoded envelope, and Payload is the whole payload.
	Envelope, Payload []byte
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("testnetwork: %v", err))
	}
	return value
}

// acceptSignature skips the verification of signatures that this package has just made.
func acceptSignature(ed25519.PublicKey, []byte, []byte) bool { return true }

// New returns generation 1 of the network that seed determines.
func New(seed uint64) *Network {
	network := &Network{seed: seed}
	for i := range AdministratorCount {
		network.Administrators = append(network.Administrators, network.NewKey(fmt.Sprintf("admin-%d", i+1), "genesis"))
	}
	network.EnrollmentKey = network.NewKey("enrollment", "genesis")
	network.Chain = must(record.NewChain(fmt.Sprintf("test-%d", seed), network.buildMembership()))
	return network
}

func (n *Network) deriveKey(label string) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendf(nil, "quorumcast test network %d %s", n.seed, label))
	return ed25519.NewKeyFromSeed(seed[:])
}

// NewKey returns the key that the network's seed, name and variant determine.
func (n *Network) NewKey(name, variant string) Key {
	private := n.deriveKey(name + " " + variant)
	signer := must(ssh.NewSignerFromKey(private))
	return Key{name, private, signer, must(record.NewPublicKey(signer.PublicKey()))}
}

func (n *Network) buildMembership() record.Membership {
	membership := record.Membership{
		Threshold:      Threshold,
		EnrollmentKeys: []record.EnrollmentKey{{Key: n.EnrollmentKey.Public, LastSerial: math.MaxUint32}},
	}
	for _, key := range n.Administrators {
		membership.Administrators = append(membership.Administrators, record.Administrator{Name: key.Name, Key: key.Public})
	}
	return membership
}

// NewDevice enrolls the device named "device-SERIAL".
func (n *Network) NewDevice(serial uint32, link record.LinkClass) Device {
	return n.Enroll(record.Certificate{Serial: serial, Link: link})
}

// Enroll issues template, with keys that its serial number and name determine.
func (n *Network) Enroll(template record.Certificate) Device {
	if template.Name == "" {
		template.Name = fmt.Sprintf("device-%d", template.Serial)
	}
	key := n.deriveKey(fmt.Sprintf("device %d %s", template.Serial, template.Name))
	template.SetKeys(key)
	return Device{key, must(n.Chain.IssueCertificate(template, n.EnrollmentKey.Signer))}
}

// NewOrder returns an order that the first Threshold administrators have signed.
func (n *Network) NewOrder(subject string, issuedAt int64, payload []byte) Order {
	return n.SignOrder(record.Header{Subject: subject, IssuedAt: issuedAt}, payload)
}

// SignOrder returns an order that the given administrators have signed, by default the first Threshold.
// A zero nonce is replaced by a counter; set one for reproducible results under concurrency.
func (n *Network) SignOrder(header record.Header, payload []byte, signerIndexes ...int) Order {
	if header.Nonce == [8]byte{} {
		binary.BigEndian.PutUint64(header.Nonce[:], n.orderCount.Add(1))
	}
	file := n.Sign(must(record.NewOrderFile(n.Chain, header, payload)), signerIndexes...)
	verified := must(n.Chain.VerifyOrderFile(file, acceptSignature))
	return Order{verified.ID(), file, verified, verified.Encode(), file.Payload()}
}

// Sign returns a copy of file with the signatures of exactly the given administrators, by default the
// first Threshold. They may be too few or repeated.
func (n *Network) Sign(file *record.File, signerIndexes ...int) *record.File {
	if len(signerIndexes) == 0 {
		return SignWith(file, n.Administrators[:Threshold]...)
	}
	keys := make([]Key, len(signerIndexes))
	for i, index := range signerIndexes {
		keys[i] = n.Administrators[index]
	}
	return SignWith(file, keys...)
}

// SignWith returns a copy of file with the signatures of exactly keys.
func SignWith(file *record.File, keys ...Key) *record.File {
	signatures := make([]record.Signature, len(keys))
	for i, key := range keys {
		signatures[i] = must(record.SignContent(file.Type(), file.NetworkID(), file.Content(), key.Signer))
	}
	return file.WithSignatures(signatures...)
}

// EncodeEnvelope returns an envelope of file with the signatures of exactly the given administrators,
// in the given order. They may be too few, too many or repeated.
func (n *Network) EncodeEnvelope(file *record.File, signerIndexes ...int) []byte {
	return record.EncodeSigned(file.Content(), n.SignContent(file.Type(), file.Content(), signerIndexes...))
}

// SignContent returns the wire-form signatures of the given administrators over content, which may be invalid.
func (n *Network) SignContent(recordType record.Type, content []byte, signerIndexes ...int) []record.IndexedSignature {
	signatures := make([]record.IndexedSignature, len(signerIndexes))
	for i, index := range signerIndexes {
		signature := must(record.SignContent(recordType, n.Chain.NetworkID(), content, n.Administrators[index].Signer))
		signatures[i] = record.IndexedSignature{SignerIndex: index, Value: signature.Value}
	}
	return signatures
}

// Revoke returns a signed revocation of devices.
func (n *Network) Revoke(devices ...record.DeviceKey) *record.File {
	return n.Sign(must(record.NewRevocationFile(n.Chain, Epoch, "test", devices)))
}

// Adopt returns a signed supplement that adopts orders.
func (n *Network) Adopt(orders ...record.OrderID) *record.File {
	return n.Sign(must(record.NewSupplementFile(n.Chain, Epoch, "test", orders)))
}

// RotationOptions describes a rotation. The zero value renews every administrator's key and seals nothing.
type RotationOptions struct {
	// ReplaceCount administrators depart, longest-serving first. All others renew their keys.
	ReplaceCount int
	// RetireEnrollmentKey replaces the enrollment key; Draft.IssuedCertificates stay valid.
	RetireEnrollmentKey bool
	// Branch varies the new keys, so that two rotations of one generation are a fork.
	Branch string
	// Draft supplies the issue time and the sets. Its Membership and RenewalOverride are computed.
	Draft record.RotationDraft
}

// Rotate returns the next generation and the fully signed rotation that starts it.
func (n *Network) Rotate(options RotationOptions) (*Network, *record.File) {
	next := &Network{seed: n.seed, EnrollmentKey: n.EnrollmentKey}
	variant := n.Chain.HeadHash().String() + options.Branch
	for _, continuing := range n.Administrators[options.ReplaceCount:] {
		next.Administrators = append(next.Administrators, n.NewKey(continuing.Name, variant))
	}
	for i := range options.ReplaceCount {
		next.Administrators = append(next.Administrators, n.NewKey(fmt.Sprintf("admin-%d.%d", n.Chain.Generation()+1, i+1), variant))
	}
	if options.RetireEnrollmentKey {
		next.EnrollmentKey = n.NewKey("enrollment", variant)
	}
	draft := options.Draft
	draft.Membership, draft.RenewalOverride = next.buildMembership(), options.ReplaceCount >= Threshold
	signers := slices.Concat(next.Administrators[:Threshold], n.Administrators[AdministratorCount-Threshold:])
	file := SignWith(must(record.NewRotationFile(n.Chain, draft)), signers...)
	next.Chain = must(n.Chain.Extend(must(n.Chain.VerifyFile(file, acceptSignature)), acceptSignature))
	return next, file
}

// ListSealEntries returns the value of RotationDraft.SealedOrders that seals orders.
func ListSealEntries(orders ...Order) []record.SetEntry {
	entries := make([]record.SetEntry, len(orders))
	for i, order := range orders {
		entries[i] = record.NewSealEntry(order.ID, order.Verified.Header().IssuedAt)
	}
	return entries
}

// NewUnexpandableOrder returns a signed order whose compressed payload does not have the size that its header states.
func (n *Network) NewUnexpandableOrder() *record.File {
	file := must(record.NewCompressedOrderFile(n.Chain, record.Header{Subject: "table", IssuedAt: Epoch}, make([]byte, 1000)))
	header := *file.Header()
	header.ExpandedSize++
	return n.Sign(must(record.DecodeFile(bytes.Replace(file.Encode(), file.Content(), header.Encode(), 1))))
}

package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"sort"
	"strings"
)

// Type is the type of a record.
type Type uint8

// The record types.
const (
	TypeGenesis Type = iota + 1
	TypeRotation
	TypeOrder
	TypeRevocation
	TypeSupplement
	TypeCertificate
	TypeEnrollment
)

var typeNames = [...]string{"", "genesis", "rotation", "order", "revocation", "supplement", "certificate", "enrollment"}

// String returns the type's name in lower case.
func (t Type) String() string {
	if t == 0 || int(t) >= len(typeNames) {
		return fmt.Sprintf("type-%d", uint8(t))
	}
	return typeNames[t]
}

// Namespace returns the SSHSIG namespace of the type: the value of ssh-keygen's -n option.
func (t Type) Namespace() string { return "quorumcast-" + t.String() }

// statement is what a signature covers.
type statement struct {
	recordType Type
	network    NetworkID
	content    []byte
}

func (s statement) appendTo(encoded []byte) []byte {
	return append(append(append(encoded, byte(s.recordType)), s.network[:]...), s.content...)
}

// statementBufferSize keeps the statement of a typical order on the stack.
const statementBufferSize = 1280

func (s statement) computeID() Hash {
	return sha256.Sum256(s.appendTo(make([]byte, 0, statementBufferSize)))
}

type (
	// Hash is a SHA-256 digest.
	Hash [32]byte
	// NetworkID is the ID of the genesis record: the fingerprint from which all trust derives.
	NetworkID [32]byte
	// OrderID identifies an order, whoever signed it.
	OrderID [32]byte
	// DeviceKey is a device's Ed25519 public key.
	DeviceKey [32]byte
)

// String returns 64 hexadecimal digits.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// String returns 64 hexadecimal digits.
func (n NetworkID) String() string { return Hash(n).String() }

// String returns 64 hexadecimal digits.
func (id OrderID) String() string { return Hash(id).String() }

// String returns 64 hexadecimal digits.
func (k DeviceKey) String() string { return Hash(k).String() }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// MarshalText implements encoding.TextMarshaler.
func (n NetworkID) MarshalText() ([]byte, error) { return Hash(n).MarshalText() }

// MarshalText implements encoding.TextMarshaler.
func (id OrderID) MarshalText() ([]byte, error) { return Hash(id).MarshalText() }

// MarshalText implements encoding.TextMarshaler.
func (k DeviceKey) MarshalText() ([]byte, error) { return Hash(k).MarshalText() }

// UnmarshalText accepts 64 hexadecimal digits of either case, with surrounding white space.
func (h *Hash) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(decoded) != len(h) {
		return fmt.Errorf("expected %d hexadecimal digits, got %.80q", 2*len(h), text)
	}
	*h = Hash(decoded)
	return nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *NetworkID) UnmarshalText(text []byte) error { return (*Hash)(n).UnmarshalText(text) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *OrderID) UnmarshalText(text []byte) error { return (*Hash)(id).UnmarshalText(text) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *DeviceKey) UnmarshalText(text []byte) error { return (*Hash)(k).UnmarshalText(text) }

// ParseOrderID parses the result of OrderID.String.
func ParseOrderID(text string) (id OrderID, err error) {
	if err := id.UnmarshalText([]byte(text)); err != nil {
		return id, fmt.Errorf("parse order ID: %w", err)
	}
	return id, nil
}

// Prefix returns the first 8 bytes of the ID, big endian.
func (id OrderID) Prefix() uint64 { return binary.BigEndian.Uint64(id[:]) }

func compareValues[T ~[32]byte](a, b T) int { return bytes.Compare(a[:], b[:]) }

func sortValues[T ~[32]byte](values []T) {
	sort.Slice(values, func(a, b int) bool { return compareValues(values[a], values[b]) < 0 })
}

package wire

import (
	"encoding/binary"
	"fmt"
	"net/netip"
)

var (
	errTruncated = fmt.Errorf("%w: truncated or invalid field", ErrMalformed)
	errTrailing  = fmt.Errorf("%w: trailing bytes", ErrMalformed)
)

// Reader decodes fields from a byte slice. After the first failure it is empty, every method
// returns a zero value, and Err reports the failure. Integers are big endian.
type Reader struct {
	remaining []byte
	failed    bool
}

// NewReader returns a Reader of encoded. Slices that the Reader returns alias encoded.
func NewReader(encoded []byte) *Reader { return &Reader{remaining: encoded} }

// Fail marks the input as malformed, for a field whose value is out of range.
func (r *Reader) Fail() { r.remaining, r.failed = nil, true }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.remaining) }

// Err returns an error that wraps ErrMalformed if a read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return errTruncated
	}
	return nil
}

// Finish is like Err, but also rejects unread bytes.
func (r *Reader) Finish() error {
	if len(r.remaining) > 0 {
		return errTrailing
	}
	return r.Err()
}

// Bytes reads count bytes. It returns nil on failure.
func (r *Reader) Bytes(count int) []byte {
	if count < 0 || count > len(r.remaining) {
		r.Fail()
		return nil
	}
	field := r.remaining[:count:count]
	r.remaining = r.remaining[count:]
	return field
}

// Rest reads all remaining bytes.
func (r *Reader) Rest() []byte { return r.Bytes(len(r.remaining)) }

func (r *Reader) readInteger(size int) (value uint64) {
	for _, b := range r.Bytes(size) {
		value = value<<8 | uint64(b)
	}
	return value
}

// Byte reads one byte.
func (r *Reader) Byte() byte { return byte(r.readInteger(1)) }

// Flags reads what EncodeFlags wrote. It ignores further bits.
func (r *Reader) Flags(flags ...*bool) {
	encoded := r.Byte()
	for index, flag := range flags {
		*flag = encoded>>index&1 != 0
	}
}

// EncodeFlags packs up to eight flags, the first in the lowest bit.
func EncodeFlags(flags ...bool) (encoded byte) {
	for index, isSet := range flags {
		if isSet {
			encoded |= 1 << index
		}
	}
	return encoded
}

// Uint16 reads two bytes.
func (r *Reader) Uint16() uint16 { return uint16(r.readInteger(2)) }

// Uint32 reads four bytes.
func (r *Reader) Uint32() uint32 { return uint32(r.readInteger(4)) }

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 { return r.readInteger(8) }

// Uvarint reads what binary.AppendUvarint wrote.
func (r *Reader) Uvarint() uint64 {
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

// Count reads an unsigned varint, and fails if it is above limit. The result is safe on 32-bit platforms.
func (r *Reader) Count(limit int) int {
	value := r.Uvarint()
	if value > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(value)
}

// LengthPrefixed reads what AppendLengthPrefixed wrote.
func (r *Reader) LengthPrefixed() []byte { return r.Bytes(r.Count(len(r.remaining))) }

// AddrPort reads what AppendAddrPort wrote.
func (r *Reader) AddrPort() netip.AddrPort {
	address, valid := netip.AddrFromSlice(r.LengthPrefixed())
	port := r.Uint16()
	if !valid || r.failed {
		r.Fail()
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(address.Unmap(), port)
}

// AppendLengthPrefixed appends the length of field as a varint, then field.
func AppendLengthPrefixed(encoded, field []byte) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
}

// AppendAddrPort appends a valid address: 7 bytes for IPv4 and 19 for IPv6.
func AppendAddrPort(encoded []byte, address netip.AddrPort) []byte {
	return binary.BigEndian.AppendUint16(AppendLengthPrefixed(encoded, address.Addr().Unmap().AsSlice()), address.Port())
}

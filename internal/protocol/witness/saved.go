package witness

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"net/netip"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// DirectoryStateName names the saved certificates of the witnesses. The driver must keep it when it loses the log and
	// the other states, since a peer without it accepts the first device at each address.
	DirectoryStateName = "witnesses"

	// A directory of firstDirectoryVersion has no host names and no checksum.
	firstDirectoryVersion, directoryVersion = 1, 2
)

var errDirectoryChecksum = errors.New("checksum mismatch")

// Enrolled is a witness that an enrollment names.
type Enrolled struct {
	// Address is the HOST:PORT of a bootstrap entry.
	Address     string
	Certificate *record.Certificate
}

// AddEnrolled returns the state DirectoryStateName in which enrolled replace all other devices at their addresses.
// saved may be empty or damaged.
func AddEnrolled(saved []byte, enrolled []Enrolled) []byte {
	d, _ := decodeDirectory(saved)
	var added directory
	for _, e := range enrolled {
		w := rememberedWitness{hostName: e.Address, certificate: e.Certificate}
		if address, err := netip.ParseAddrPort(e.Address); err == nil {
			w.hostName, w.address = "", netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
		}
		d = slices.DeleteFunc(d, func(other rememberedWitness) bool {
			if w.hostName == "" {
				return other.address == w.address
			}
			return other.hostName == w.hostName
		})
		added = append(added, w)
	}
	return append(d, added...).encode()
}

// encode returns the version, three length-prefixed fields for each witness (address as text, host name, certificate),
// and the CRC-32 of all that.
func (d directory) encode() []byte {
	encoded := []byte{directoryVersion}
	for _, w := range d {
		for _, field := range [][]byte{w.address.AppendTo(nil), []byte(w.hostName), w.certificate.Encode()} {
			encoded = wire.AppendLengthPrefixed(encoded, field)
		}
	}
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

// decodeDirectory returns nil with every error.
func decodeDirectory(encoded []byte) (d directory, err error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	isFirstVersion := encoded[0] == firstDirectoryVersion
	if !isFirstVersion {
		size := len(encoded) - crc32.Size
		if size < 1 || encoded[0] != directoryVersion || crc32.ChecksumIEEE(encoded[:size]) != binary.BigEndian.Uint32(encoded[size:]) {
			return nil, errDirectoryChecksum
		}
		encoded = encoded[:size]
	}
	for reader := wire.NewReader(encoded[1:]); reader.Len() > 0; {
		var w rememberedWitness
		if isFirstVersion {
			w.address = reader.AddrPort()
		} else if err := w.address.UnmarshalText(reader.LengthPrefixed()); err != nil {
			return nil, err
		} else {
			w.hostName = string(reader.LengthPrefixed())
		}
		if w.certificate, err = record.DecodeCertificate(reader.LengthPrefixed()); err != nil {
			return nil, err
		}
		d = append(d, w)
	}
	return d, nil
}

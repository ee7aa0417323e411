package system

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"marrowbasin.example/quorumcast/record"
)

// MaxAddressCount limits a WitnessList. Checkpoints follow no more addresses.
const MaxAddressCount = 16

// hostNamePattern is compiled at its first use, since its repetitions allocate 400 kB.
var hostNamePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^([a-z0-9_-]{1,63}\.){0,15}[a-z][a-z0-9_-]{0,62}\.?$`)
})

// Witness is one address of a witness.
type Witness struct {
	// Address is HOST:PORT.
	Address     string
	Fingerprint record.DeviceFingerprint
	// Name only labels the device in reports.
	Name string
}

// WitnessList is the payload of record.WitnessesSubject.
type WitnessList []Witness

// Encode returns one line "ADDRESS FINGERPRINT NAME" for each element.
func (l WitnessList) Encode() (payload []byte) {
	for _, w := range l {
		payload = fmt.Appendf(payload, "%s %s %s\n", w.Address, w.Fingerprint, w.Name)
	}
	return payload
}

// DecodeWitnessList accepts only a result of WitnessList.Encode for which Validate succeeds.
func DecodeWitnessList(payload []byte) (list WitnessList, err error) {
	for line := range strings.Lines(string(payload)) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), " ", 3)
		var w Witness
		if len(fields) < 3 || w.Fingerprint.UnmarshalText([]byte(fields[1])) != nil {
			return nil, fmt.Errorf("line %d of the witness list is not ADDRESS FINGERPRINT NAME", len(list)+1)
		}
		w.Address, w.Name = fields[0], fields[2]
		if list = append(list, w); len(list) > MaxAddressCount {
			break
		}
	}
	if err := list.Validate(); err != nil {
		return nil, err
	} else if !bytes.Equal(list.Encode(), payload) {
		return nil, errors.New("the witness list is not in its canonical encoding")
	}
	return list, nil
}

// Validate returns an error unless l has 1 to MaxAddressCount valid elements, and each IP address leads to one device.
func (l WitnessList) Validate() error {
	if len(l) == 0 || len(l) > MaxAddressCount {
		return fmt.Errorf("the witness list has %d addresses, expected 1 to %d", len(l), MaxAddressCount)
	}
	for index, w := range l {
		if w.Name == "" || len(w.Name) > record.MaxNameSize || !utf8.ValidString(w.Name) || strings.ContainsFunc(w.Name, unicode.IsControl) {
			return fmt.Errorf("witness name %.80q is empty, too long or not plain text", w.Name)
		}
		if canonical, err := NormalizeAddress(w.Address); err != nil {
			return err
		} else if canonical != w.Address {
			return fmt.Errorf("witness address %q is not in its canonical form %q", w.Address, canonical)
		}
		_, err := netip.ParseAddrPort(w.Address)
		isLiteral := err == nil
		if slices.ContainsFunc(l[:index], func(other Witness) bool {
			return other.Address == w.Address && (isLiteral || other.Fingerprint == w.Fingerprint)
		}) {
			return fmt.Errorf("witness address %s is listed twice; only a host name can lead to several witnesses", w.Address)
		}
	}
	return nil
}

// NormalizeAddress returns the canonical form of a HOST:PORT that other devices can dial.
func NormalizeAddress(address string) (string, error) {
	host, portText, splitErr := net.SplitHostPort(strings.ToLower(address))
	port, portErr := strconv.ParseUint(portText, 10, 16)
	ip, ipErr := netip.ParseAddr(host)
	switch ip = ip.Unmap(); {
	case splitErr != nil || portErr != nil || port == 0:
	case ipErr == nil && !ip.IsUnspecified() && !ip.IsMulticast() && ip.Zone() == "":
		return netip.AddrPortFrom(ip, uint16(port)).String(), nil
	case hostNamePattern().MatchString(host):
		return fmt.Sprintf("%s:%d", host, port), nil
	}
	return "", fmt.Errorf("witness address %.80q is not a unicast HOST:PORT, such as 192.0.2.1:7450 or [2001:db8::1]:7450", address)
}

// ListFingerprints returns each device of l once.
func (l WitnessList) ListFingerprints() (fingerprints []record.DeviceFingerprint) {
	for _, w := range l {
		if !slices.Contains(fingerprints, w.Fingerprint) {
			fingerprints = append(fingerprints, w.Fingerprint)
		}
	}
	return fingerprints
}

// ListAddresses returns each address of l once.
func (l WitnessList) ListAddresses() (addresses []string) {
	for _, w := range l {
		if !slices.Contains(addresses, w.Address) {
			addresses = append(addresses, w.Address)
		}
	}
	return addresses
}

// SummarizePayload describes the payload of a valid system order in one line. It returns any other payload as it is.
func SummarizePayload(subject string, payload []byte) []byte {
	switch subject {
	case record.WitnessesSubject:
		if list, err := DecodeWitnessList(payload); err == nil {
			entries := make([]string, len(list))
			for index, w := range list {
				entries[index] = w.Name + "@" + w.Address
			}
			return []byte(strings.Join(entries, "; "))
		}
	case record.CertificateSubject:
		if certificate, err := record.DecodeCertificate(payload); err == nil {
			return fmt.Appendf(nil, "%s in groups [%s]", certificate.Name, strings.Join(certificate.Groups, "; "))
		}
	}
	return payload
}

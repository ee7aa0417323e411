package record

import (
	"fmt"
	"slices"
)

// Administrator is a person who signs records. The name identifies the person across key renewals.
type Administrator struct {
	Name string
	Key  PublicKey
}

// EnrollmentKey may issue certificates with serial numbers from FirstSerial to LastSerial inclusive.
// It cannot sign any other record.
type EnrollmentKey struct {
	Key                     PublicKey
	FirstSerial, LastSerial uint32
}

// Membership lists who may sign in one generation. Names and keys are distinct, serial ranges are
// disjoint, and Threshold is a majority of the administrators.
type Membership struct {
	Threshold      int
	Administrators []Administrator
	EnrollmentKeys []EnrollmentKey
}

// FindAdministrator returns the index of the administrator with key, or -1.
func (m *Membership) FindAdministrator(key PublicKey) int {
	return slices.IndexFunc(m.Administrators, func(administrator Administrator) bool { return administrator.Key == key })
}

func (m *Membership) hasName(name string) bool {
	return slices.ContainsFunc(m.Administrators, func(administrator Administrator) bool { return administrator.Name == name })
}

func (m *Membership) findEnrollmentKey(issuer IssuerID) *EnrollmentKey {
	for i := range m.EnrollmentKeys {
		if m.EnrollmentKeys[i].Key.IssuerID() == issuer {
			return &m.EnrollmentKeys[i]
		}
	}
	return nil
}

func (m *Membership) hasEnrollmentKey(key PublicKey) bool {
	return slices.ContainsFunc(m.EnrollmentKeys, func(enrollment EnrollmentKey) bool { return enrollment.Key == key })
}

func (k *EnrollmentKey) checkSerial(serial uint32) error {
	if serial < k.FirstSerial || serial > k.LastSerial {
		return fmt.Errorf("%w: serial %d, range %d to %d", ErrSerialOutOfRange, serial, k.FirstSerial, k.LastSerial)
	}
	return nil
}

func (m *Membership) appendTo(encoded []byte) []byte {
	encoded = appendVarint(appendVarint(encoded, m.Threshold), len(m.Administrators))
	for _, administrator := range m.Administrators {
		encoded = administrator.Key.appendTo(appendField(encoded, administrator.Name))
	}
	encoded = appendVarint(encoded, len(m.EnrollmentKeys))
	for _, enrollment := range m.EnrollmentKeys {
		encoded = appendVarint(appendVarint(enrollment.Key.appendTo(encoded), enrollment.FirstSerial), enrollment.LastSerial)
	}
	return encoded
}

func (d *decoder) readMembership() (m Membership) {
	threshold := d.readVarint("threshold", ^uint64(0))
	m.Administrators = readList(d, "administrator count", MaxAdministratorCount, func() Administrator {
		return Administrator{d.readName("administrator name"), d.readPublicKey()}
	})
	m.EnrollmentKeys = readList(d, "enrollment key count", MaxEnrollmentKeyCount, func() EnrollmentKey {
		return EnrollmentKey{d.readPublicKey(), d.readUint32("first serial"), d.readUint32("last serial")}
	})
	if count := uint64(len(m.Administrators)); threshold > count || 2*threshold <= count {
		d.fail(ErrInvalidThreshold, "threshold %d with %d administrators; it must be more than half of them and at most all", int64(threshold), count)
	}
	m.Threshold = int(threshold)
	d.setError(m.checkDistinct())
	return m
}

func (m *Membership) checkDistinct() error {
	for i, administrator := range m.Administrators {
		if earlier := (Membership{Administrators: m.Administrators[:i]}); earlier.hasName(administrator.Name) {
			return fmt.Errorf("%w: two administrators are named %q", ErrMalformed, administrator.Name)
		}
	}
	keys := m.listKeys()
	for i, key := range keys {
		if slices.ContainsFunc(keys[:i], func(earlier PublicKey) bool { return earlier.Point == key.Point }) {
			return fmt.Errorf("%w: %s is listed twice; each administrator and enrollment key needs its own", ErrKeyReuse, key.Fingerprint())
		}
	}
	for i, enrollment := range m.EnrollmentKeys {
		if enrollment.FirstSerial > enrollment.LastSerial {
			return fmt.Errorf("%w: serial range %d to %d is empty", ErrMalformed, enrollment.FirstSerial, enrollment.LastSerial)
		}
		for _, earlier := range m.EnrollmentKeys[:i] {
			if earlier.FirstSerial <= enrollment.LastSerial && enrollment.FirstSerial <= earlier.LastSerial {
				return fmt.Errorf("%w: serial ranges %d to %d and %d to %d overlap", ErrMalformed,
					earlier.FirstSerial, earlier.LastSerial, enrollment.FirstSerial, enrollment.LastSerial)
			}
		}
	}
	return nil
}

// listKeys returns the administrators' keys, then the enrollment keys.
func (m *Membership) listKeys() []PublicKey {
	keys := make([]PublicKey, 0, len(m.Administrators)+len(m.EnrollmentKeys))
	for _, administrator := range m.Administrators {
		keys = append(keys, administrator.Key)
	}
	for _, enrollment := range m.EnrollmentKeys {
		keys = append(keys, enrollment.Key)
	}
	return keys
}

// MembershipChange describes what a rotation does to the administrators.
type MembershipChange struct {
	// Carried keep their keys. Renewed keep their names and erase their old keys, which are listed here.
	// Departing leave, and are assumed to keep their keys. All three are of the outgoing generation.
	Carried, Renewed, Departing []Administrator
	// Joining are of the incoming generation.
	Joining []Administrator
}

// CompareMemberships returns the change from outgoing to incoming.
func CompareMemberships(outgoing, incoming *Membership) (change MembershipChange) {
	for _, administrator := range outgoing.Administrators {
		switch {
		case incoming.FindAdministrator(administrator.Key) >= 0:
			change.Carried = append(change.Carried, administrator)
		case incoming.hasName(administrator.Name):
			change.Renewed = append(change.Renewed, administrator)
		default:
			change.Departing = append(change.Departing, administrator)
		}
	}
	for _, administrator := range incoming.Administrators {
		if !outgoing.hasName(administrator.Name) && outgoing.FindAdministrator(administrator.Key) < 0 {
			change.Joining = append(change.Joining, administrator)
		}
	}
	return change
}

package enrollment

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// Bundle is the content of an enrollment file: everything that a device with
// its own key needs to join. It holds no secret.
type Bundle struct {
	Chain       *record.Chain
	Certificate *record.Certificate
	Bootstrap   []string
	CellBases   []string
	Witnesses   []record.DeviceFingerprint
	// EnrolledWitnesses names the devices at some of the Bootstrap addresses.
	EnrolledWitnesses []witness.Enrolled
	// IsFirstEnrollment is false for a spare, a reissue, and a file of the first release.
	IsFirstEnrollment bool
	// IsRestoredKey is true if the enrollment undoes a replacement.
	IsRestoredKey bool
	// RestorationID is roster.Device.RestorationID. Every reissue repeats it, since no earlier file may have been installed.
	RestorationID string
}

// BuildIdentity returns what the device with key installs.
func (b Bundle) BuildIdentity(key ed25519.PrivateKey) datadir.Identity {
	return datadir.Identity{DeviceKey: key, Certificate: b.Certificate, Chain: b.Chain, IsNeverRun: b.IsFirstEnrollment, IsRestoredKey: b.IsRestoredKey,
		RestorationID: b.RestorationID, Witnesses: b.EnrolledWitnesses, CellBases: b.CellBases}
}

type encodedBundle struct {
	Bootstrap         []string                   `json:"bootstrap"`
	Witnesses         []record.DeviceFingerprint `json:"witness_fingerprints,omitempty"`
	Certificate       string                     `json:"certificate"`
	Chain             string                     `json:"chain"`
	IsFirstEnrollment bool                       `json:"first_enrollment,omitempty"`
	IsRestoredKey     bool                       `json:"restored_key,omitempty"`
	RestorationID     string                     `json:"restoration_id,omitempty"`
	EnrolledWitnesses []encodedWitness           `json:"witnesses,omitempty"`
	CellBases         []string                   `json:"cell_bases,omitempty"`
}

type encodedWitness struct {
	Address     string `json:"address"`
	Certificate string `json:"certificate"`
}

func (e *encodedBundle) parseWitnesses() (witnesses []witness.Enrolled, err error) {
	for _, w := range e.EnrolledWitnesses {
		certificate, err := record.ParseCertificate([]byte(w.Certificate))
		if err != nil {
			return nil, fmt.Errorf("certificate of the witness at %q: %w", w.Address, err)
		}
		witnesses = append(witnesses, witness.Enrolled{Address: w.Address, Certificate: certificate})
	}
	return witnesses, nil
}

// Encode returns the enrollment file: JSON with an armored certificate and chain.
func (b Bundle) Encode() ([]byte, error) {
	var witnesses []encodedWitness
	for _, w := range b.EnrolledWitnesses {
		witnesses = append(witnesses, encodedWitness{w.Address, string(w.Certificate.Armor())})
	}
	content, err := json.MarshalIndent(encodedBundle{b.Bootstrap, b.Witnesses, string(b.Certificate.Armor()), string(b.Chain.Armor()),
		b.IsFirstEnrollment, b.IsRestoredKey, b.RestorationID, witnesses, b.CellBases}, "", "  ")
	return append(content, '\n'), err
}

// inheritFromFile takes what b omits from the file at path, if that is a result of Encode for the same device key.
// That file may not have been installed yet. Only a file of the same network passes on its settings.
func (b *Bundle) inheritFromFile(path string) {
	var earlier encodedBundle
	content, err := safefile.Read(path, record.MaxFileSize)
	if err != nil || json.Unmarshal(content, &earlier) != nil {
		return
	}
	if certificate, err := record.ParseCertificate([]byte(earlier.Certificate)); err != nil || certificate.DeviceKey != b.Certificate.DeviceKey {
		return
	}
	b.IsFirstEnrollment = b.IsFirstEnrollment || earlier.IsFirstEnrollment
	if len(b.Bootstrap) > 0 && len(b.Witnesses) >= len(earlier.Witnesses) && len(earlier.EnrolledWitnesses)+len(earlier.CellBases) == 0 {
		return
	}
	if chain, err := record.ParseChain([]byte(earlier.Chain)); err != nil || chain.NetworkID() != b.Chain.NetworkID() {
		return
	}
	if len(b.Bootstrap) == 0 {
		b.Bootstrap = earlier.Bootstrap
	}
	if len(b.CellBases) == 0 {
		b.CellBases = earlier.CellBases
	}
	if len(b.Witnesses) == 0 {
		b.Witnesses = earlier.Witnesses
	}
	witnesses, _ := earlier.parseWitnesses() // A damaged file passes none on.
	b.EnrolledWitnesses = slices.Concat(b.EnrolledWitnesses, slices.DeleteFunc(witnesses, func(w witness.Enrolled) bool {
		isNamedAgain := slices.ContainsFunc(b.EnrolledWitnesses, func(other witness.Enrolled) bool { return other.Address == w.Address })
		return isNamedAgain || !slices.Contains(b.Bootstrap, w.Address)
	}))
}

// ParseBundle parses an enrollment file and verifies its certificate against its chain.
func ParseBundle(content []byte) (bundle Bundle, err error) {
	var encoded encodedBundle
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err == nil {
		err = json.Unmarshal(content, &encoded)
	}
	if err != nil {
		return Bundle{}, fmt.Errorf("not an enrollment file from 'quorumcast device enroll --out': %w", err)
	}
	bundle.Bootstrap, bundle.Witnesses, bundle.IsFirstEnrollment = encoded.Bootstrap, encoded.Witnesses, encoded.IsFirstEnrollment
	bundle.IsRestoredKey, bundle.RestorationID, bundle.CellBases = encoded.IsRestoredKey, encoded.RestorationID, encoded.CellBases
	if bundle.EnrolledWitnesses, err = encoded.parseWitnesses(); err != nil {
		return Bundle{}, err
	}
	if bundle.Chain, err = record.ParseChain([]byte(encoded.Chain)); err != nil {
		return Bundle{}, err
	}
	if bundle.Certificate, err = record.ParseCertificate([]byte(encoded.Certificate)); err != nil {
		return Bundle{}, err
	}
	return bundle, bundle.Chain.VerifyCertificate(bundle.Certificate, nil)
}

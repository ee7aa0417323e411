package enrollment

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"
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
	Signature         []byte                     `json:"signature,omitempty"`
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

// Encode returns the enrollment file: JSON with an armored certificate and chain. signer is the certificate's issuer.
func (b Bundle) Encode(signer ssh.Signer) ([]byte, error) {
	encoded := encodedBundle{
		Bootstrap: b.Bootstrap, Witnesses: b.Witnesses, Certificate: string(b.Certificate.Armor()), Chain: string(b.Chain.Armor()),
		IsFirstEnrollment: b.IsFirstEnrollment, IsRestoredKey: b.IsRestoredKey, RestorationID: b.RestorationID, CellBases: b.CellBases,
	}
	for _, w := range b.EnrolledWitnesses {
		encoded.EnrolledWitnesses = append(encoded.EnrolledWitnesses, encodedWitness{w.Address, string(w.Certificate.Armor())})
	}
	unsigned, err := json.Marshal(encoded)
	if err != nil {
		return nil, err
	}
	file, err := decodeFile(unsigned)
	if err != nil {
		return nil, err
	}
	signature, err := record.SignContent(record.TypeEnrollment, b.Chain.NetworkID(), file.signedContent, signer)
	if err != nil {
		return nil, err
	}
	encoded.Signature = signature.Value
	content, err := json.MarshalIndent(encoded, "", "  ")
	return append(content, '\n'), err
}

// decodedFile is an enrollment file whose signature has not been checked.
type decodedFile struct {
	encodedBundle
	// signedContent is the JSON object without its signature, with sorted keys and without white space.
	// It has unknown members too, so that a later release can add some.
	signedContent []byte
}

// decodeFile takes every field from the signed content, so that a repeated member cannot add to one.
func decodeFile(content []byte) (file decodedFile, err error) {
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
		return file, err
	}
	var members map[string]any
	if err := json.Unmarshal(content, &members); err != nil {
		return file, err
	}
	signatureText, _ := members["signature"].(string)
	delete(members, "signature")
	if file.signedContent, err = json.Marshal(members); err != nil {
		return file, err
	}
	if err := json.Unmarshal(file.signedContent, &file.encodedBundle); err != nil {
		return file, err
	}
	file.Signature, err = base64.StdEncoding.DecodeString(signatureText)
	return file, err
}

// inheritFromFile takes what b omits from the file at path, if that is a result of Encode for the same device key.
// That file may not have been installed yet. Only a file of the same network passes on its settings, and only one that a
// current enrollment key has signed passes on anything. It returns an error instead of dropping the settings of another.
func (b *Bundle) inheritFromFile(path string) error {
	earlier, certificate := readEarlierFile(path, b.Certificate.DeviceKey)
	if certificate == nil {
		return nil
	}
	isVerified := b.Chain.VerifyEnrollment(certificate.Issuer, earlier.signedContent, earlier.Signature) == nil
	b.IsFirstEnrollment = b.IsFirstEnrollment || earlier.IsFirstEnrollment && isVerified
	if !isVerified && !earlier.isOfNetwork(b.Chain.NetworkID()) {
		return nil
	}
	var omittedFlags []string
	if len(b.Bootstrap) == 0 && len(earlier.Bootstrap) > 0 {
		b.Bootstrap, omittedFlags = earlier.Bootstrap, append(omittedFlags, "--bootstrap")
	}
	if len(b.CellBases) == 0 && len(earlier.CellBases) > 0 {
		b.CellBases, omittedFlags = earlier.CellBases, append(omittedFlags, "--cell-base")
	}
	if len(b.Witnesses) == 0 && len(earlier.Witnesses) > 0 {
		b.Witnesses, omittedFlags = earlier.Witnesses, append(omittedFlags, "--witness-fingerprint")
	}
	witnesses, _ := earlier.parseWitnesses() // A damaged file passes none on.
	witnesses = slices.DeleteFunc(witnesses, func(w witness.Enrolled) bool {
		isNamedAgain := slices.ContainsFunc(b.EnrolledWitnesses, func(other witness.Enrolled) bool { return other.Address == w.Address })
		return isNamedAgain || !slices.Contains(b.Bootstrap, w.Address)
	})
	if len(witnesses) > 0 {
		b.EnrolledWitnesses, omittedFlags = slices.Concat(b.EnrolledWitnesses, witnesses), append(omittedFlags, "the witnesses' names")
	}
	if !isVerified && len(omittedFlags) > 0 {
		return fmt.Errorf("%s has settings that no current enrollment key has signed, so its replacement cannot inherit them; give %s again, or delete that file",
			path, strings.Join(omittedFlags, " and "))
	}
	return nil
}

// readEarlierFile returns a nil certificate unless the file at path is an enrollment file for key.
func readEarlierFile(path string, key record.DeviceKey) (decodedFile, *record.Certificate) {
	file, err := safefile.Parse(path, record.MaxFileSize, decodeFile)
	if err != nil {
		return file, nil
	}
	certificate, err := record.ParseCertificate([]byte(file.Certificate))
	if err != nil || certificate.DeviceKey != key {
		return file, nil
	}
	return file, certificate
}

func (e *encodedBundle) isOfNetwork(network record.NetworkID) bool {
	chain, err := record.ParseChain([]byte(e.Chain))
	return err == nil && chain.NetworkID() == network
}

// ErrUnsigned means that an enrollment file has no signature.
var ErrUnsigned = errors.New("the enrollment file is not signed, so its witnesses and its chain may have been replaced; " +
	"if an earlier release wrote it, run the same 'quorumcast device enroll' again with this release")

// ParseBundle parses an enrollment file. It verifies its certificate against its chain, and the rest against the certificate's issuer.
func ParseBundle(content []byte) (bundle Bundle, err error) {
	encoded, err := decodeFile(content)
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
	if err := bundle.Chain.VerifyCertificate(bundle.Certificate, nil); err != nil {
		return Bundle{}, err
	}
	if len(encoded.Signature) == 0 {
		return Bundle{}, ErrUnsigned
	}
	if err := bundle.Chain.VerifyEnrollment(bundle.Certificate.Issuer, encoded.signedContent, encoded.Signature); err != nil {
		return Bundle{}, fmt.Errorf("verify the enrollment file: %w; get a new copy", err)
	}
	return bundle, nil
}

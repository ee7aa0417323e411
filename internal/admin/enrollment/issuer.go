// Package enrollment issues device certificates, one at a time or in bulk, and
// records each in the fleet's roster.
//
// The roster is written before any certificate is handed out. A certificate
// that the roster lacks would stop working when its enrollment key is retired.
package enrollment

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"

	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

const publicFileMode = 0o644

// Config describes an Issuer.
type Config struct {
	Chain *record.Chain
	// Signer is an enrollment key of the chain's current generation. It must be
	// safe for concurrent use.
	Signer     ssh.Signer
	RosterPath string
	// Bootstrap holds HOST:PORT, or NAME@HOST:PORT for a device of the roster. Open removes the names.
	Bootstrap []string
	CellBases []string
	Witnesses []record.DeviceFingerprint
	// MayRestoreKey lets a station return to a key that it replaced, which undoes a mistaken replacement.
	MayRestoreKey bool
}

// Issuer holds the roster's lock until Close.
type Issuer struct {
	Config
	issuerID record.IssuerID
	roster   *roster.Roster
	index    rosterIndex
	lock     io.Closer

	namedAddresses    []namedAddress
	enrolledWitnesses []witness.Enrolled
}

// Change is the effect of enrollment on one device.
type Change int

// The possible changes.
const (
	// ChangeNone means that the roster already has this certificate.
	ChangeNone Change = iota
	// ChangeAdded means that the name and serial are new.
	ChangeAdded
	// ChangeReissued means that the same key got other fields or another issuer.
	ChangeReissued
	// ChangeReplaced means that the name and serial moved to a new key.
	ChangeReplaced
)

// Result is the outcome of enrollment for one device.
type Result struct {
	Entry  *roster.Device
	Change Change
	// InheritedColumns names the fields that the device took from its earlier roster entry.
	InheritedColumns []string
	// HasOtherSettings is true for a data directory whose edited or used configuration lacks Config.Bootstrap, Config.CellBases or Config.Witnesses.
	HasOtherSettings bool
	// isFirstEnrollment is true if the roster had no entry for the station, not even one without a key. Only then
	// is it certain that no earlier device executed commands there.
	isFirstEnrollment bool
	// isRestoredKey is true if the enrollment undoes a replacement, or may be the rerun of one that did.
	isRestoredKey bool
}

// GetDefaultRosterPath returns the roster that is kept beside an enrollment key.
func GetDefaultRosterPath(keyPath string, network record.NetworkID) string {
	return fmt.Sprintf("%s.roster-%.8s.csv", strings.TrimSuffix(keyPath, keyfile.PublicSuffix), network)
}

// Open locks and reads the roster, which need not exist yet.
func Open(config Config) (*Issuer, error) {
	key, err := record.NewPublicKey(config.Signer.PublicKey())
	if err != nil {
		return nil, err
	}
	issuer := &Issuer{Config: config, issuerID: key.IssuerID()}
	issuer.Bootstrap, issuer.namedAddresses = splitBootstrap(config.Bootstrap)
	if _, err := datadir.RenderConfig(issuer.Bootstrap, issuer.CellBases); err != nil {
		return nil, err
	}
	if issuer.lock, err = safefile.LockDirectory(config.RosterPath); err != nil {
		return nil, err
	}
	if err := issuer.loadRoster(); err != nil {
		return nil, errors.Join(err, issuer.Close())
	}
	issuer.index = newRosterIndex(issuer.roster)
	return issuer, nil
}

func (i *Issuer) loadRoster() (err error) {
	if i.roster, err = roster.Load(i.RosterPath); errors.Is(err, fs.ErrNotExist) {
		i.roster = &roster.Roster{}
		return nil
	} else if err != nil {
		return err
	}
	if len(i.roster.IgnoredColumns) > 0 {
		return fmt.Errorf("%s has the columns %q, which rewriting it would lose; give such a sheet as --from, and another file as --roster",
			i.RosterPath, i.roster.IgnoredColumns)
	}
	return nil
}

// Close releases the roster.
func (i *Issuer) Close() error { return i.lock.Close() }

func (i *Issuer) saveRoster() error {
	if err := safefile.Replace(i.RosterPath, i.roster.Encode(), publicFileMode); err != nil {
		return fmt.Errorf("%w; name a writable roster with --roster", err)
	}
	return nil
}

// EnrollDirectory enrolls a device in a local data directory. It generates the
// key unless the directory has one.
func (i *Issuer) EnrollDirectory(device roster.Device, directory datadir.Directory) (Result, error) {
	if existing, err := directory.LoadCertificate(); err == nil {
		return Result{}, fmt.Errorf("%s is already enrolled as %q, serial %d, and its key is never overwritten; choose another --data, or reissue the certificate with --out",
			directory, existing.Name, existing.Serial)
	}
	key, err := directory.LoadDeviceKey()
	if errors.Is(err, fs.ErrNotExist) {
		_, key, err = ed25519.GenerateKey(nil)
	}
	if err != nil {
		return Result{}, err
	}
	device.SetKeys(key)
	// The roster must not replace a station's key with one that could not be saved.
	saveKey := func(Result) error { return directory.SaveDeviceKey(key) }
	return i.enrollOne(device, saveKey, func(result Result) error {
		return directory.Install(i.buildBundle(result).BuildIdentity(key), i.Bootstrap, i.Witnesses...)
	})
}

// EnrollRequest writes the enrollment file of a device that holds its own key.
// If device has no keys, those in the roster are used.
func (i *Issuer) EnrollRequest(device roster.Device, outputPath string) (Result, error) {
	if !i.completeKeys(&device) {
		return Result{}, fmt.Errorf("%s has no key for serial %d; run 'quorumcast device init' on the device, and give its output as --request",
			i.RosterPath, device.Serial)
	}
	checkOutput := func() error { return cmp.Or(keyfile.CheckNotKey(outputPath), roster.CheckNotRoster(outputPath)) }
	var content []byte
	encode := func(result Result) (err error) {
		if err = checkOutput(); err == nil {
			content, err = i.encodeBundle(result, outputPath)
		}
		return err
	}
	return i.enrollOne(device, encode, func(Result) error {
		if err := checkOutput(); err != nil { // The roster may be new.
			return err
		}
		return safefile.Replace(outputPath, content, publicFileMode)
	})
}

// enrollOne calls prepare before it saves the roster, and deliver afterwards.
func (i *Issuer) enrollOne(device roster.Device, prepare, deliver func(Result) error) (Result, error) {
	result, err := i.register(device)
	if err != nil {
		return Result{}, fmt.Errorf("%s: %w", i.RosterPath, err)
	}
	if err := i.sign(result.Entry); err != nil {
		return Result{}, err
	}
	if err := i.resolveWitnesses(); err != nil {
		return Result{}, err
	}
	if err := prepare(result); err != nil {
		return Result{}, err
	}
	if err := i.saveRoster(); err != nil {
		return Result{}, err
	}
	return result, deliver(result)
}

func (i *Issuer) buildBundle(result Result) Bundle {
	return Bundle{Chain: i.Chain, Certificate: result.Entry.Issued, Bootstrap: i.Bootstrap, CellBases: i.CellBases, Witnesses: i.Witnesses, IsFirstEnrollment: result.isFirstEnrollment,
		IsRestoredKey: result.isRestoredKey, RestorationID: result.Entry.RestorationID, EnrolledWitnesses: i.enrolledWitnesses}
}

// encodeBundle returns the enrollment file of result, which replaces those at earlierPaths.
func (i *Issuer) encodeBundle(result Result, earlierPaths ...string) ([]byte, error) {
	bundle := i.buildBundle(result)
	for _, path := range slices.Backward(earlierPaths) {
		if err := bundle.inheritFromFile(path); err != nil {
			return nil, err
		}
	}
	return bundle.Encode(i.Signer)
}

// completeKeys takes the keys that device lacks from its roster entry, and
// reports whether it then has both.
func (i *Issuer) completeKeys(device *roster.Device) bool {
	existing := i.roster.FindBySerial(device.Serial)
	if existing != nil && !device.HasLinkKey() && (!device.HasDeviceKey() || device.DeviceKey == existing.DeviceKey) {
		device.DeviceKey, device.LinkKey = existing.DeviceKey, existing.LinkKey
	}
	return device.HasLinkKey()
}

// register puts device, which has both keys, into the roster in memory. The
// entry's Issued is nil if it needs a new certificate.
func (i *Issuer) register(device roster.Device) (result Result, err error) {
	change, existing := ChangeAdded, i.roster.FindBySerial(device.Serial)
	if existing != nil {
		if result.InheritedColumns, err = device.Inherit(existing); err != nil {
			return Result{}, err
		}
	}
	device = roster.Device{Certificate: device.Certificate, SpareColumns: device.SpareColumns, Line: device.Line}
	if i.MayRestoreKey && existing != nil && slices.Contains(existing.ReplacedKeys, device.DeviceKey) {
		delete(i.index.namesByReplacedKey, device.DeviceKey)
		result.isRestoredKey, device.RestorationID = true, rand.Text()
	} else if existing != nil && existing.DeviceKey == device.DeviceKey {
		device.RestorationID = existing.RestorationID
	}
	if err := i.index.checkUnique(&device); err != nil {
		return Result{}, err
	}
	device.Groups = i.index.normalizeGroups(device.Groups, existing)
	if existing == nil || existing.Issued == nil || existing.Issued.Region != device.Region {
		device.Region = i.roster.GetRegionName(device.Region)
	}
	device.Link = device.Link.WithDefaults()
	if existing != nil && existing.HasDeviceKey() {
		device.ReplacedKeys, device.ReplacedCertificates = existing.ReplacedKeys, existing.ReplacedCertificates
		switch {
		case existing.DeviceKey != device.DeviceKey:
			change, device.ReplacedKeys = ChangeReplaced, append(slices.Clip(existing.ReplacedKeys), existing.DeviceKey)
			device.ReplacedCertificates = slices.Concat(existing.ReplacedCertificates, existing.ListCertificates())
			restoreCurrentKey(&device)
		case i.isCurrent(existing.Issued, device.Certificate):
			change, device.Issued, device.EarlierCertificates = ChangeNone, existing.Issued, existing.EarlierCertificates
			result.isRestoredKey = i.MayRestoreKey && len(existing.ReplacedKeys) > 0
		default:
			change, device.EarlierCertificates = ChangeReissued, existing.ListCertificates()
		}
	}
	if err := i.roster.Put(device); err != nil {
		return Result{}, err
	}
	i.index.addDevice(&device)
	result.Entry, result.Change, result.isFirstEnrollment = i.roster.FindBySerial(device.Serial), change, existing == nil
	return result, nil
}

// restoreCurrentKey takes the current key and its certificates off the replaced ones of device.
func restoreCurrentKey(device *roster.Device) {
	device.ReplacedKeys = slices.DeleteFunc(device.ReplacedKeys, func(key record.DeviceKey) bool { return key == device.DeviceKey })
	var replaced []*record.Certificate
	for _, certificate := range device.ReplacedCertificates {
		if certificate.DeviceKey == device.DeviceKey {
			device.EarlierCertificates = append(device.EarlierCertificates, certificate)
		} else {
			replaced = append(replaced, certificate)
		}
	}
	device.ReplacedCertificates = replaced
}

// isCurrent reports whether issued is what this issuer would produce for template.
func (i *Issuer) isCurrent(issued *record.Certificate, template record.Certificate) bool {
	if issued == nil {
		return false
	}
	template.Issuer, template.Signature, template.Extensions = i.issuerID, issued.Signature, issued.Extensions
	return bytes.Equal(template.Encode(), issued.Encode())
}

// sign gives entry a certificate, unless it has one that the chain verifies.
func (i *Issuer) sign(entry *roster.Device) (err error) {
	if entry.Issued == nil || i.Chain.VerifyCertificate(entry.Issued, nil) != nil {
		template := entry.Certificate
		for _, earlier := range entry.EarlierCertificates {
			template.SetRevision(max(template.GetRevision(), earlier.GetRevision()+1))
		}
		entry.Issued, err = i.Chain.IssueCertificate(template, i.Signer)
	}
	return err
}

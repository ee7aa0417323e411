package datadir

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/osutil/ownership"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/protocol/system"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// Permissions of a data directory. Its group may reach the API socket, but not the device key.
const (
	directoryMode  = 0o750
	deviceKeyMode  = 0o600
	publicFileMode = 0o644
)

// Identity is what enrollment gives a device.
type Identity struct {
	DeviceKey   ed25519.PrivateKey
	Certificate *record.Certificate
	Chain       *record.Chain
	// IsNeverRun tells Install and InstallUnsynced that no device, including one that this one replaces, has acted for this
	// station. They ignore it in a directory that is already enrolled. LoadIdentity does not set it.
	IsNeverRun bool
	// IsRestoredKey tells Install that another device may have acted for this station since this one last ran.
	IsRestoredKey bool
	// RestorationID, unless it is "", replaces IsRestoredKey: it has that meaning in a directory that has not installed it yet.
	RestorationID string
	// Witnesses replace the saved ones at their addresses. LoadIdentity does not set it.
	Witnesses []witness.Enrolled
	// CellBases become cell.bases in a new configuration file. LoadIdentity does not set it.
	CellBases []string
}

// Validate checks that the certificate is for the device key, and that the chain verifies it.
func (i Identity) Validate() error {
	var expected record.Certificate
	expected.SetKeys(i.DeviceKey)
	if i.Certificate.DeviceKey != expected.DeviceKey || i.Certificate.LinkKey != expected.LinkKey {
		return fmt.Errorf("the certificate of %q was issued for the keys of another device (%s, this one has %s); enroll this device with its own request",
			i.Certificate.Name, i.Certificate.DeviceKey, expected.DeviceKey)
	}
	return i.Chain.VerifyCertificate(i.Certificate, nil)
}

// LoadIdentity reads and validates the device key, certificate and enrollment chain.
func (d Directory) LoadIdentity() (identity Identity, err error) {
	if identity.Certificate, err = d.loadInstalledCertificate(); errors.Is(err, fs.ErrNotExist) {
		return Identity{}, fmt.Errorf("%s is not an enrolled data directory: %w; check --data, or run 'quorumcast device enroll'", d, err)
	}
	if err == nil {
		identity.DeviceKey, err = d.LoadDeviceKey()
	}
	if err == nil {
		identity.Chain, err = d.LoadChain()
	}
	if err == nil {
		err = identity.Validate()
	}
	if err == nil { // The daemon has verified an ordered certificate with its own chain, which may know later enrollment keys.
		identity.Certificate, err = d.LoadCertificate()
	}
	if err != nil {
		return Identity{}, err
	}
	return identity, nil
}

// LoadDeviceKey reads the device key.
func (d Directory) LoadDeviceKey() (ed25519.PrivateKey, error) {
	return keyfile.ReadPrivateKey(d.DeviceKeyPath(), nil)
}

// LoadCertificate reads the certificate in use without verifying it: the installed one, or that of a later system order.
func (d Directory) LoadCertificate() (*record.Certificate, error) {
	installed, err := d.loadInstalledCertificate()
	if err != nil {
		return nil, err
	}
	state, err := d.LoadKeptState(system.CertificateStateName)
	return system.SelectCertificate(installed, state), err
}

func (d Directory) loadInstalledCertificate() (*record.Certificate, error) {
	return safefile.Parse(d.CertificatePath(), record.MaxFileSize, record.ParseCertificate)
}

// LoadChain reads and verifies the chain as of enrollment.
func (d Directory) LoadChain() (*record.Chain, error) {
	return safefile.Parse(d.ChainPath(), record.MaxFileSize, record.ParseChain)
}

// EnsureDeviceKey returns the device key. If there is none, it generates one
// and creates the directory.
func (d Directory) EnsureDeviceKey() (ed25519.PrivateKey, error) {
	key, err := d.LoadDeviceKey()
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if _, key, err = ed25519.GenerateKey(nil); err != nil {
		return nil, err
	}
	return key, d.writeDeviceKey(key, safefile.MakeDirectory, safefile.Create)
}

// fileWriter has the signature of os.WriteFile.
type fileWriter func(path string, content []byte, mode fs.FileMode) error

func (d Directory) writeDeviceKey(key ed25519.PrivateKey, makeDirectory func(path string, mode fs.FileMode) error, write fileWriter) error {
	encoded, err := keyfile.EncodePrivateKey(key, "", nil)
	if err != nil {
		return err
	}
	// Ancestors stay traversable: the directory may be handed to a service account later.
	if err := makeDirectory(filepath.Dir(filepath.Clean(string(d))), 0o755); err != nil {
		return err
	}
	if err := makeDirectory(string(d), directoryMode); err != nil {
		return err
	}
	defer ownership.InheritFromParent(d.DeviceKeyPath())
	return write(d.DeviceKeyPath(), encoded, deviceKeyMode)
}

// Install durably writes identity, creating the directory if necessary. It can
// be repeated, and can replace the certificate of the same device. It never
// replaces the device key or an existing configuration file, and never moves
// the directory to another network or branch of the chain.
func (d Directory) Install(identity Identity, bootstrap []string, witnesses ...record.DeviceFingerprint) error {
	if err := identity.Validate(); err != nil {
		return err
	}
	config, err := RenderConfig(bootstrap, identity.CellBases, witnesses...)
	if err != nil {
		return err
	}
	if identity.Chain, err = d.selectLongerChain(identity.Chain); err != nil {
		return err
	}
	if err := d.SaveDeviceKey(identity.DeviceKey); err != nil {
		return err
	}
	if err := safefile.Create(d.ConfigPath(), config, publicFileMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := d.discardOtherHistory(identity); err != nil {
		return err
	}
	if err := d.writeCredentials(identity, safefile.Replace); err != nil {
		return err
	}
	return safefile.SyncDirectory(filepath.Dir(filepath.Clean(string(d))))
}

// SaveDeviceKey durably writes key, creating the directory if necessary. It refuses a directory that has another key.
func (d Directory) SaveDeviceKey(key ed25519.PrivateKey) error {
	existingKey, err := d.LoadDeviceKey()
	if errors.Is(err, fs.ErrNotExist) {
		return d.writeDeviceKey(key, safefile.MakeDirectory, safefile.Create)
	} else if err == nil && !bytes.Equal(existingKey, key) {
		return fmt.Errorf("%s holds another device key, and a key is never overwritten; choose another directory", d)
	}
	return err
}

// discardOtherHistory makes the next start a recovery, unless the directory has a certificate of the same device, which no
// other has replaced meanwhile. What another device has or has not run says nothing about this one.
func (d Directory) discardOtherHistory(identity Identity) error {
	installed, err := d.loadInstalledCertificate()
	if err == nil && !d.isNewRestoration(identity) && installed.Serial == identity.Certificate.Serial && installed.DeviceKey == identity.Certificate.DeviceKey {
		return nil
	}
	if !identity.IsNeverRun {
		if err := os.Remove(d.NeverRunPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return store.EndEpoch(d.StorePath())
}

func (d Directory) isNewRestoration(identity Identity) bool {
	if identity.RestorationID == "" {
		return identity.IsRestoredKey
	}
	installed, err := safefile.Read(d.RestorationIDPath(), record.MaxFileSize)
	return err != nil || string(installed) != identity.RestorationID
}

// InstallUnsynced is Install for a directory that does not exist yet, without
// validation or syncs. It serves callers that create thousands of directories
// and then sync the file system once.
func (d Directory) InstallUnsynced(identity Identity, bootstrap []string, witnesses ...record.DeviceFingerprint) error {
	config, err := RenderConfig(bootstrap, identity.CellBases, witnesses...)
	if err != nil {
		return err
	}
	if _, err := os.Lstat(d.DeviceKeyPath()); err == nil {
		return fmt.Errorf("%s: %w", d.DeviceKeyPath(), fs.ErrExist)
	}
	if err := d.writeDeviceKey(identity.DeviceKey, os.MkdirAll, os.WriteFile); err != nil {
		return err
	}
	if err := os.WriteFile(d.ConfigPath(), config, publicFileMode); err != nil {
		return err
	}
	return d.writeCredentials(identity, os.WriteFile)
}

// writeCredentials writes the certificate last: it marks enrollment as complete.
func (d Directory) writeCredentials(identity Identity, write fileWriter) error {
	if identity.IsNeverRun && isAbsent(d.CertificatePath()) && isAbsent(d.StorePath()) {
		if err := write(d.NeverRunPath(), nil, publicFileMode); err != nil {
			return err
		}
	}
	if identity.RestorationID != "" {
		if err := write(d.RestorationIDPath(), []byte(identity.RestorationID), publicFileMode); err != nil {
			return err
		}
	}
	if err := d.writeWitnesses(identity.Witnesses, write); err != nil {
		return err
	}
	if err := write(d.ChainPath(), identity.Chain.Armor(), publicFileMode); err != nil {
		return err
	}
	return write(d.CertificatePath(), identity.Certificate.Armor(), publicFileMode)
}

func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// ReplaceAbandonedChain installs pinned if the installed chain is of another branch, to which a wipe would return the device.
// It keeps the installed chain if pinned refuses the certificate, since LoadIdentity would then fail.
func (d Directory) ReplaceAbandonedChain(pinned *record.Chain) error {
	installed, err := d.LoadChain()
	if err != nil || installed.Contains(pinned.Generation(), pinned.HeadHash()) || pinned.Contains(installed.Generation(), installed.HeadHash()) {
		return err
	}
	certificate, err := d.loadInstalledCertificate()
	if err != nil {
		return err
	}
	if isAccepted := pinned.VerifyCertificate(certificate, nil) == nil; !isAccepted {
		return nil
	}
	return safefile.Replace(d.ChainPath(), pinned.Armor(), publicFileMode)
}

// selectLongerChain returns whichever of chain and the installed chain extends the other.
func (d Directory) selectLongerChain(chain *record.Chain) (*record.Chain, error) {
	installed, err := d.LoadChain()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return chain, nil
	case err != nil:
		// A damaged file is replaced if the installed certificate shows that chain is of the same network.
		if certificate, loadErr := d.loadInstalledCertificate(); loadErr == nil && chain.VerifyCertificate(certificate, nil) == nil {
			return chain, nil
		}
		return nil, err
	case installed.Contains(chain.Generation(), chain.HeadHash()):
		return installed, nil
	case chain.Contains(installed.Generation(), installed.HeadHash()):
		return chain, nil
	}
	return nil, fmt.Errorf("%s is enrolled in network %q with chain head %s, which the new chain does not contain; choose another directory",
		d, installed.Name(), installed.HeadHash())
}

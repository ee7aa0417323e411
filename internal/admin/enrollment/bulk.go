package enrollment

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/parallel"
)

const (
	// bundleSuffix follows the serial in the name of an enrollment file.
	bundleSuffix = ".enrollment"
	// stagingName is the directory, inside the output directory, of outputs
	// that are not yet durable or not yet in the roster.
	stagingName = ".incomplete"
	// Above maxSeparatelySyncedCount new outputs, one sync of the whole file system is faster
	// than one for each file, although it also waits for the writes of other programs.
	maxSeparatelySyncedCount = 500
)

// bulkRow is the work for one row of the input.
type bulkRow struct {
	device roster.Device
	// key is nil if the device holds its own key.
	key ed25519.PrivateKey
	// keyDirectory already holds key, from an earlier run. It is empty for a new key.
	keyDirectory datadir.Directory
	result       *Result
}

// EnrollAll enrolls devices and returns one Result for each. A device
// without a known key gets a generated key in the data directory
// outputDirectory/SERIAL; any other gets outputDirectory/SERIAL.enrollment.
//
// Nothing is written unless every row is acceptable. After an interruption at
// any point, the same call completes the work, and never generates a second key
// for a device in the roster.
func (i *Issuer) EnrollAll(devices []*roster.Device, outputDirectory string, mayReplace bool) ([]Result, error) {
	rows := make([]bulkRow, len(devices))
	for index, device := range devices {
		rows[index].device = *device
	}
	if err := forEachRow(rows, func(row *bulkRow) error { return i.selectKey(row, outputDirectory) }); err != nil {
		return nil, err
	}
	results := make([]Result, len(rows))
	for index := range rows {
		row := &rows[index]
		result, err := i.register(row.device)
		if err == nil && result.Change == ChangeReplaced && !mayReplace {
			err = fmt.Errorf("%q is enrolled with another key; if the device was replaced, add --replace", row.device.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d conflicts with %s: %w", row.device.Line, i.RosterPath, err)
		}
		row.result, results[index] = &results[index], result
	}
	if err := forEachRow(rows, func(row *bulkRow) error { return i.sign(row.result.Entry) }); err != nil {
		return nil, err
	}
	if err := i.resolveWitnesses(); err != nil {
		return nil, err
	}
	return results, i.commitRows(rows, outputDirectory)
}

// selectKey finds or generates the keys of a row.
func (i *Issuer) selectKey(row *bulkRow, outputDirectory string) (err error) {
	hasKeys := i.completeKeys(&row.device)
	if !hasKeys && row.device.HasDeviceKey() {
		return errors.New("a device_key alone cannot be enrolled; add the column \"request\", with the output of 'quorumcast device init'")
	}
	name := strconv.FormatUint(uint64(row.device.Serial), 10)
	for _, directory := range []datadir.Directory{
		datadir.Directory(filepath.Join(outputDirectory, name)),
		datadir.Directory(filepath.Join(outputDirectory, stagingName, name)),
	} {
		isStaged := filepath.Base(filepath.Dir(string(directory))) == stagingName
		key, err := directory.LoadDeviceKey()
		switch {
		case errors.Is(err, fs.ErrNotExist), isStaged && !hasKeys: // A staged key that the roster lacks was never handed out.
		case err != nil:
			return err
		case !hasKeys:
			return fmt.Errorf("%s holds a device that is not in %s; check --roster and --out", directory, i.RosterPath)
		case row.device.DeviceKey == [32]byte(key.Public().(ed25519.PublicKey)):
			row.key, row.keyDirectory = key, directory
			return nil
		}
	}
	if !hasKeys {
		if _, row.key, err = ed25519.GenerateKey(nil); err == nil {
			row.device.SetKeys(row.key)
		}
	}
	return err
}

// commitRows makes new keys durable in the staging directory, saves the roster,
// and only then gives the outputs their final names.
func (i *Issuer) commitRows(rows []bulkRow, outputDirectory string) error {
	staging := filepath.Join(outputDirectory, stagingName)
	if err := safefile.MakeDirectory(staging, 0o700); err != nil {
		return err
	}
	if err := forEachRow(rows, func(row *bulkRow) error { return i.stageRow(row, staging) }); err != nil {
		return err
	}
	if err := syncStagedRows(rows, staging); err != nil {
		return err
	}
	if err := i.saveRoster(); err != nil {
		return err
	}
	if err := forEachRow(rows, func(row *bulkRow) error { return i.publishRow(row, staging, outputDirectory) }); err != nil {
		return err
	}
	// Removal fails if an interrupted run with other rows left keys, which its rerun needs.
	_ = os.Remove(staging)
	return safefile.SyncDirectory(outputDirectory)
}

// syncStagedRows makes the staging directory durable, with the outputs of rows in it.
func syncStagedRows(rows []bulkRow, staging string) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row bulkRow) bool { return row.keyDirectory != "" })
	if len(rows) > maxSeparatelySyncedCount {
		if err := safefile.SyncFileSystem(staging); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	err := forEachRow(rows, func(row *bulkRow) error {
		return filepath.WalkDir(filepath.Join(staging, row.getOutputName()), func(path string, _ fs.DirEntry, err error) error {
			return cmp.Or(err, safefile.SyncDirectory(path)) // It syncs a regular file too.
		})
	})
	return cmp.Or(err, safefile.SyncDirectory(staging))
}

// getOutputName returns the name of the row's data directory or enrollment file.
func (r *bulkRow) getOutputName() string {
	name := strconv.FormatUint(uint64(r.device.Serial), 10)
	if r.key == nil {
		return name + bundleSuffix
	}
	return name
}

func (i *Issuer) stageRow(row *bulkRow, staging string) error {
	path := filepath.Join(staging, row.getOutputName())
	switch {
	case row.key == nil:
		content, err := i.encodeBundle(*row.result, filepath.Join(filepath.Dir(staging), row.getOutputName()), path)
		if err != nil {
			return err
		}
		return os.WriteFile(path, content, publicFileMode)
	case row.keyDirectory == "":
		if err := os.RemoveAll(path); err != nil {
			return err
		}
		return datadir.Directory(path).InstallUnsynced(i.buildIdentity(row), i.Bootstrap, i.Witnesses...)
	}
	return nil
}

func (i *Issuer) publishRow(row *bulkRow, staging, outputDirectory string) error {
	stagedPath, finalPath := filepath.Join(staging, row.getOutputName()), filepath.Join(outputDirectory, row.getOutputName())
	if row.keyDirectory != "" {
		if err := i.updateDirectory(row); err != nil || string(row.keyDirectory) == finalPath {
			return err
		}
	}
	return os.Rename(stagedPath, finalPath)
}

// updateDirectory gives the data directory of an earlier run the certificate, the chain and the settings of this one.
func (i *Issuer) updateDirectory(row *bulkRow) error {
	certificate, certificateErr := row.keyDirectory.LoadCertificate()
	chain, chainErr := row.keyDirectory.LoadChain()
	if certificateErr != nil || chainErr != nil || !i.isCurrent(certificate, row.result.Entry.Certificate) || !chain.Contains(i.Chain.Generation(), i.Chain.HeadHash()) {
		if err := row.keyDirectory.Install(i.buildIdentity(row), i.Bootstrap, i.Witnesses...); err != nil {
			return err
		}
	}
	if err := row.keyDirectory.InstallWitnesses(i.enrolledWitnesses); err != nil {
		return err
	}
	isCurrent, err := row.keyDirectory.UpdateUnusedConfig(i.Bootstrap, i.CellBases, i.Witnesses...)
	row.result.HasOtherSettings = !isCurrent
	return err
}

func (i *Issuer) buildIdentity(row *bulkRow) datadir.Identity {
	return i.buildBundle(*row.result).BuildIdentity(row.key)
}

// forEachRow calls process on every processor, and stops at the first error.
func forEachRow(rows []bulkRow, process func(*bulkRow) error) error {
	return parallel.ForEach(len(rows), func(index int) error {
		if err := process(&rows[index]); err != nil {
			return fmt.Errorf("line %d: %w", rows[index].device.Line, err)
		}
		return nil
	})
}

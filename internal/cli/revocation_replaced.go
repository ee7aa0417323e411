package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/attestation"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// maxUncheckedReplacedKeys limits --replaced without --data. Revocations that each repeat all earlier keys and add
// one then use under half of a generation's capacity.
const maxUncheckedReplacedKeys = 64

// selectReplacedKeys returns the replaced keys of fleet, except those that the head of chain is known to revoke.
func selectReplacedKeys(chain *record.Chain, fleet *roster.Roster, options *revocationOptions) (keys []record.DeviceKey, err error) {
	registry, err := loadKnownRevocations(chain, options)
	if err != nil {
		return nil, err
	}
	for _, device := range fleet.Devices() {
		for _, key := range device.ReplacedKeys {
			// Earlier releases enrolled a replaced key again, for another station.
			if fleet.FindByKey(key) == nil && !registry.IsRevocationCommitted(key) {
				keys = append(keys, key)
			}
		}
	}
	if options.dataPath == "" && len(keys) > maxUncheckedReplacedKeys {
		return nil, fmt.Errorf("--replaced selects %d keys, limit %d without --data; add --data DIR to omit those that are already revoked", len(keys), maxUncheckedReplacedKeys)
	}
	return keys, nil
}

// loadKnownRevocations ignores an amendment that is unreadable or that chain does not verify, which only repeats its keys.
func loadKnownRevocations(chain *record.Chain, options *revocationOptions) (*attestation.Registry, error) {
	registry := attestation.NewRegistry(chain)
	if directory, err := makeRevocationDirectory(chain.NetworkID()); err == nil {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			_, _ = safefile.Parse(filepath.Join(directory, entry.Name()), record.MaxFileSize, func(text []byte) (*record.SignedAmendment, error) {
				file, err := record.ParseFile(text)
				if err != nil {
					return nil, err
				}
				encoded, err := chain.VerifyFile(file, nil)
				if err != nil {
					return nil, err
				}
				return registry.AddAmendment(encoded)
			})
		}
	}
	if options.rotationPath != "" {
		rotation, err := readRecordFile(options.rotationPath)
		if err != nil {
			return nil, err
		}
		registry.AddPages(slices.Concat(rotation.Pages()...)...)
	}
	if options.dataPath != "" {
		snapshot, err := daemon.OpenSnapshot(datadir.Directory(options.dataPath))
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		registry.AddPages(snapshot.Authority.ListDevicePages()...)
		for _, amendment := range snapshot.Authority.ListAmendments() {
			_, _ = registry.AddAmendment(amendment.Encode())
		}
	}
	return registry, nil
}

func makeRevocationDirectory(network record.NetworkID) (string, error) {
	return makeAccountDirectory(filepath.Join("revocations", network.String()))
}

// saveConfirmedRevocations keeps copies for loadKnownRevocations. A failure only makes --replaced repeat their keys.
func saveConfirmedRevocations(publications []*publication) {
	for _, published := range publications {
		if published.file.Type() != record.TypeRevocation || published.confirmation != client.StatusConfirmed {
			continue
		}
		if directory, err := makeRevocationDirectory(published.file.NetworkID()); err == nil {
			_ = safefile.Replace(filepath.Join(directory, published.file.ID().String()), published.file.Armor(), 0o600)
		}
	}
}

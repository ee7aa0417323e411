package cli

import (
	"fmt"
	"io"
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
// It writes the number of those to notes.
func selectReplacedKeys(notes io.Writer, chain *record.Chain, fleet *roster.Roster, options *revocationOptions) (keys []record.DeviceKey, err error) {
	registry, err := loadKnownRevocations(chain, options)
	if err != nil {
		return nil, err
	}
	omittedCount := 0
	for _, device := range fleet.Devices() {
		for _, key := range device.ReplacedKeys {
			switch {
			case fleet.FindByKey(key) != nil: // Earlier releases enrolled a replaced key again, for another station.
			case registry.IsRevocationCommitted(key):
				omittedCount++
			default:
				keys = append(keys, key)
			}
		}
	}
	if omittedCount > 0 {
		fmt.Fprintf(notes, "--replaced omits %s that %s.\n", formatCount(omittedCount, "key"), options.describeRevocationSource())
	}
	if options.dataPath == "" && len(keys) > maxUncheckedReplacedKeys {
		return nil, fmt.Errorf("--replaced selects %d keys, limit %d without --data; add --data DIR to omit those that are already revoked", len(keys), maxUncheckedReplacedKeys)
	}
	return keys, nil
}

func (o *revocationOptions) describeRevocationSource() string {
	switch {
	case o.rotationPath != "":
		return "the rotation's generation revokes"
	case o.dataPath != "":
		return "the peer holds as revoked"
	}
	return "this account has published as revoked; add --data DIR to ask a peer instead"
}

// loadKnownRevocations ignores an amendment that is unreadable or that chain does not verify, which only repeats its keys.
func loadKnownRevocations(chain *record.Chain, options *revocationOptions) (*attestation.Registry, error) {
	registry := attestation.NewRegistry(chain)
	// The fleet may lack a revocation of the account, as after a rehearsal on isolated peers, so a peer overrides it.
	if directory, err := makeRevocationDirectory(chain.NetworkID()); err == nil && options.dataPath == "" {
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

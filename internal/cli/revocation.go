package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

type revocationOptions struct {
	targetOptions
	chainPath, rotationPath, dataPath, reason, outputPath string
	certificatePaths                                      []string
	hasReplacedKeys                                       bool
}

func newRevocationCommand() *cobra.Command {
	var options revocationOptions
	create := &cobra.Command{
		Use:   "create --chain CHAIN [--rotation RECORD] [--roster FILE] --out RECORD DEVICE...",
		Short: "Draft the permanent revocation of device keys",
		Long: `Draft the permanent revocation of device keys.

A DEVICE is a name in the roster, or a public key of 64 hexadecimal digits. A name
selects the device's current key and the keys that it replaced, so it excludes a
spare too. After a replacement, give the key that 'device enroll' printed, or --replaced.
A key must be in the roster or in a --certificate, since an order's ID looks the same.

With --rotation, the revocation accompanies that signed, unpublished rotation. The new
keys sign against RECORD` + signingChainSuffix + `. Publish both records in one command.`,
		RunE: func(command *cobra.Command, devices []string) error {
			chain, err := readChainFile(options.chainPath)
			if err != nil {
				return err
			}
			fleet, err := options.loadRoster(command.OutOrStdout(), chain, options.chainPath, len(devices) > 0)
			if err != nil {
				return err
			}
			chainPath := options.chainPath
			if options.rotationPath != "" {
				adoption, err := startAdoption(chain, options.rotationPath)
				if err != nil {
					return err
				}
				chain, chainPath = adoption.Chain, options.outputPath+signingChainSuffix
			}
			keys, err := selectDeviceKeys(command.ErrOrStderr(), chain, devices, fleet, &options)
			if err != nil {
				return err
			}
			if options.rotationPath != "" {
				if err := writeOutputFile(chainPath, chain.Armor()); err != nil {
					return err
				}
			}
			file, err := record.NewRevocationFile(chain, time.Now().UnixMilli(), options.reason, keys)
			if err != nil {
				return err
			}
			return saveDraft(command.OutOrStdout(), chain, chainPath, recordItem{options.outputPath, file}, fleet)
		},
	}
	flags := create.Flags()
	addRequiredFlag(create, &options.chainPath, "chain", "current `CHAIN` file")
	flags.StringVar(&options.rotationPath, "rotation", "", "signed rotation `RECORD` that the revocation will be published with")
	options.addFlags(create)
	flags.BoolVar(&options.hasReplacedKeys, "replaced", false, "revoke every key that the roster lists as replaced, once all spares are installed")
	flags.StringVar(&options.dataPath, "data", "", "with --replaced, omit the replaced keys whose current revocation the peer with data directory `DIR` holds")
	flags.StringArrayVar(&options.certificatePaths, "certificate", nil, "revoke the key in the certificate `FILE` (repeatable)")
	flags.StringVar(&options.reason, "reason", "", "`TEXT` for the signers and for auditors")
	addRequiredFlag(create, &options.outputPath, "out", "`RECORD` file to write")
	return newParentCommand("revocation", "Exclude stolen or replaced devices", create)
}

func selectDeviceKeys(notes io.Writer, chain *record.Chain, devices []string, fleet *roster.Roster, options *revocationOptions) (keys []record.DeviceKey, err error) {
	if fleet == nil {
		fleet = &roster.Roster{}
	}
	for _, path := range options.certificatePaths {
		certificate, err := safefile.Parse(path, record.MaxFileSize, record.ParseCertificate)
		if err != nil {
			return nil, err
		}
		if err := chain.VerifyCertificateSignature(certificate, nil); err != nil && !options.allowsUnknownTargets {
			return nil, fmt.Errorf("--certificate %s is not of this network: %w; check --chain", path, err)
		}
		keys = append(keys, certificate.DeviceKey)
	}
	var uncheckedKeys []record.DeviceKey
	for _, argument := range devices {
		var key record.DeviceKey
		if device := fleet.FindByName(argument); device != nil && device.HasDeviceKey() {
			keys = append(append(keys, device.DeviceKey), device.ReplacedKeys...)
		} else if key.UnmarshalText([]byte(argument)) != nil {
			return nil, fmt.Errorf("%q is neither a key of 64 hexadecimal digits nor the name of an enrolled device in --roster", argument)
		} else if !slices.Contains(keys, key) {
			keys, uncheckedKeys = append(keys, key), append(uncheckedKeys, key)
		}
	}
	if err := options.checkDeviceKeys(fleet, uncheckedKeys); err != nil {
		return nil, err
	}
	if options.hasReplacedKeys {
		replacedKeys, err := selectReplacedKeys(notes, chain, fleet, options)
		if err != nil {
			return nil, err
		}
		keys = append(keys, replacedKeys...)
	}
	if len(keys) == 0 {
		return nil, errors.New("no device is selected; give a key, a name with --roster, --certificate, or --replaced with a roster that has replaced keys that are not revoked yet")
	}
	return keys, nil
}

package cli

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/record"
)

func newGenesisCommand() *cobra.Command {
	var name, outputPath string
	var threshold int
	var administrators, enrollmentKeys []string
	create := &cobra.Command{
		Use:   "create --name NAME --threshold M --admin NAME=FILE.pub... --enrollment-key FILE.pub --out CHAIN",
		Short: "Create a network: its first administrators, threshold and enrollment keys",
		RunE: func(command *cobra.Command, moreAdministrators []string) (err error) {
			membership := record.Membership{Threshold: threshold}
			if membership.Administrators, err = parseAdministrators(append(administrators, moreAdministrators...), nil); err != nil {
				return err
			}
			for _, argument := range enrollmentKeys {
				key, hasRange, err := parseEnrollmentKey(argument)
				if err != nil {
					return err
				}
				if !hasRange && len(enrollmentKeys) > 1 {
					return fmt.Errorf("--enrollment-key %s: each of several keys needs its own serial range, as in %[1]s:0-99999", argument)
				}
				membership.EnrollmentKeys = append(membership.EnrollmentKeys, key)
			}
			chain, err := record.NewChain(name, membership)
			if err != nil {
				return err
			}
			if err := createOutputFile(outputPath, chain.Armor()); err != nil {
				return err
			}
			describeChain(chain).print(command.OutOrStdout(), false)
			fmt.Fprintf(command.OutOrStdout(), "Next: record the network ID, which auditors and devices trust, then enroll devices:\n"+
				"  quorumcast device enroll --chain %s --enrollment-key FILE --name NAME --serial N --data DIR\n", quoteArguments(outputPath))
			return nil
		},
	}
	flags := create.Flags()
	flags.StringVar(&name, "name", "", "`NAME` of the network")
	flags.IntVar(&threshold, "threshold", 0, "number `M` of signatures that a record needs: more than half of the administrators")
	flags.StringArrayVar(&administrators, "admin", nil, "administrator, as `NAME=FILE.pub` (repeatable)")
	flags.StringArrayVar(&enrollmentKeys, "enrollment-key", nil, "key that may issue device certificates, as `FILE.pub[:FIRST-LAST]` with a range of serials (repeatable)")
	flags.StringVar(&outputPath, "out", "", "`CHAIN` file to create")
	requireFlags(create, "name", "threshold", "admin", "enrollment-key", "out")
	return newParentCommand("genesis", "Create a network", create)
}

// parseAdministrators reads arguments of the form NAME=FILE.pub. A NAME alone
// selects the administrator of that name in current.
func parseAdministrators(arguments []string, current []record.Administrator) (administrators []record.Administrator, err error) {
	currentKeys := map[string]record.PublicKey{}
	for _, administrator := range current {
		currentKeys[administrator.Name] = administrator.Key
	}
	for _, argument := range arguments {
		name, path, hasPath := strings.Cut(argument, "=")
		name = strings.TrimSpace(name)
		key, isCurrent := currentKeys[name]
		if hasPath {
			if key, err = readPublicKeyFile(path); err != nil {
				return nil, fmt.Errorf("--admin %s: %w", name, err)
			}
		} else if !isCurrent {
			return nil, fmt.Errorf("--admin %q: expected NAME=FILE.pub", argument)
		}
		administrators = append(administrators, record.Administrator{Name: name, Key: key})
	}
	return administrators, nil
}

var serialRangeSuffix = regexp.MustCompile(`^(.+):([0-9]+)-([0-9]+)$`)

// parseEnrollmentKey reads FILE.pub[:FIRST-LAST]. The default range has every serial.
func parseEnrollmentKey(argument string) (key record.EnrollmentKey, hasRange bool, err error) {
	path := argument
	key.LastSerial = record.MaxSerial
	if match := serialRangeSuffix.FindStringSubmatch(argument); match != nil {
		first, firstErr := strconv.ParseUint(match[2], 10, 32)
		last, lastErr := strconv.ParseUint(match[3], 10, 32)
		if firstErr != nil || lastErr != nil {
			return key, false, fmt.Errorf("--enrollment-key %s: the largest serial is %d", argument, key.LastSerial)
		}
		path, key.FirstSerial, key.LastSerial, hasRange = match[1], uint32(first), uint32(last), true
	}
	if key.Key, err = readPublicKeyFile(path); err != nil {
		return key, false, fmt.Errorf("--enrollment-key: %w", err)
	}
	return key, hasRange, nil
}

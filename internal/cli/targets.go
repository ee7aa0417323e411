package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/enrollment"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/record"
)

// targetOptions are the flags of the commands that compare the targets of orders with the roster.
type targetOptions struct {
	rosterPath           string
	allowsUnknownTargets bool
}

func (o *targetOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.rosterPath, "roster", "", "roster `FILE` that names the groups and devices (default: enrollment's roster, if it is beside the chain file)")
	flags.BoolVar(&o.allowsUnknownTargets, "allow-unknown-targets", false, "accept a group or device that the roster lacks")
}

// loadRoster reads --roster. Without that flag, and if isNeeded, it reads the network's only roster with
// enrollment's default name in the directory of chainPath, and sets rosterPath. It returns nil if there is no roster.
func (o *targetOptions) loadRoster(output io.Writer, chain *record.Chain, chainPath string, isNeeded bool) (*roster.Roster, error) {
	if o.rosterPath != "" || !isNeeded {
		return readOptionalRoster(o.rosterPath)
	}
	directory, suffix := filepath.Dir(chainPath), enrollment.GetDefaultRosterPath("", chain.NetworkID())
	entries, _ := os.ReadDir(directory) // An unreadable directory offers no roster, which the review states.
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return !strings.HasSuffix(entry.Name(), suffix) })
	if len(entries) != 1 {
		return nil, nil
	}
	o.rosterPath = filepath.Join(directory, entries[0].Name())
	fmt.Fprintf(output, "Roster: %s\n", display.Escape(o.rosterPath))
	return roster.Load(o.rosterPath)
}

// checkTargets refuses the orders and revocations among files that have a target without a device in fleet, which may be nil.
// getLocation names the element of files at an index.
func (o *targetOptions) checkTargets(fleet *roster.Roster, files []*record.File, getLocation func(index int) string) error {
	if fleet == nil || o.allowsUnknownTargets {
		return nil
	}
	var failures []error
	for index, file := range files {
		if amendment := file.Amendment(); amendment != nil {
			if err := o.checkDeviceKeys(fleet, amendment.RevokedDevices); err != nil {
				return fmt.Errorf("%s: %w", getLocation(index), err)
			}
		}
		if hasTargets(file) && len(failures) < maxListedItemCount {
			if err := fleet.CheckTargets(file.Header().TargetGroups); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", getLocation(index), err))
			}
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("%w; correct the name, give a current --roster, or add --allow-unknown-targets", errors.Join(failures...))
	}
	return nil
}

// checkDeviceKeys refuses an element of keys that fleet has neither as a current nor as a replaced key.
func (o *targetOptions) checkDeviceKeys(fleet *roster.Roster, keys []record.DeviceKey) error {
	if o.allowsUnknownTargets {
		return nil
	}
	replacedKeys := map[record.DeviceKey]bool{}
	for _, device := range fleet.Devices() {
		for _, key := range device.ReplacedKeys {
			replacedKeys[key] = true
		}
	}
	for _, key := range keys {
		if fleet.FindByKey(key) == nil && !replacedKeys[key] {
			return fmt.Errorf("%s is not the key of a device in the roster, and a revocation withdraws no order ('quorumcast order cancel' does); "+
				"give a current --roster, or add --allow-unknown-targets for the key of a device that no roster has", key)
		}
	}
	return nil
}

func hasTargets(file *record.File) bool {
	return file.Header() != nil && len(file.Header().TargetGroups) > 0
}

// formatTarget returns text such as: device "gate-14". target is an element of targets.
func formatTarget(target string, targets []string, fleet *roster.Roster) string {
	kind, name := record.DescribeTarget(target)
	if fleet != nil {
		indexes := fleet.ListTargeted([]string{target})
		if !roster.HasKnownSpelling(target, targets, fleet.HasTarget) {
			return kind + " " + quoteText(name) + " (NOT IN THE ROSTER)"
		} else if record.IsDeviceTarget(target) && len(indexes) > 0 {
			name = fleet.Devices()[indexes[0]].GetEffectiveCertificate().Name
		}
	}
	return kind + " " + quoteText(name)
}

// printTargetWarning says when the targets of files could not be checked.
func printTargetWarning(output io.Writer, files []*record.File, fleet *roster.Roster) {
	if fleet == nil && slices.ContainsFunc(files, hasTargets) {
		printField(output, "WARNING", "the targets were NOT CHECKED, and a misspelled one addresses no station; add --roster FILE")
	} else if fleet == nil && files[0].Type() == record.TypeRevocation {
		printField(output, "WARNING", "the keys were NOT CHECKED against a roster; add --roster FILE to see whose they are")
	}
}

// printDeviceTargetNote tells the author of orders that name devices which stations will not act on them.
func printDeviceTargetNote(output io.Writer, orders []*record.File) {
	if slices.ContainsFunc(orders, func(order *record.File) bool {
		return slices.ContainsFunc(order.Header().TargetGroups, record.IsDeviceTarget)
	}) {
		printField(output, "Note", "a station that still runs the first release ignores an order that names it; target such a station by group")
	}
}

package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/doctor"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

func newDoctorCommand() *cobra.Command {
	var dataPath string
	var isJSON bool
	command := &cobra.Command{
		Use:   "doctor --data DIR [--json]",
		Short: "Check a peer's configuration, identity, chain, clock, disk, reachability and backlog",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			findings := doctor.Diagnose(command.Context(), datadir.Directory(dataPath), time.Now())
			var failedChecks []string
			for _, finding := range findings {
				if finding.Level == doctor.LevelFail {
					failedChecks = append(failedChecks, finding.Check)
				}
				if !isJSON {
					fmt.Fprintf(command.OutOrStdout(), "%-4s  %-13s  %s\n", strings.ToUpper(string(finding.Level)), finding.Check, display.EscapeMessage(finding.Message))
				}
			}
			if isJSON {
				if err := writeJSON(command.OutOrStdout(), map[string]any{"healthy": len(failedChecks) == 0, "findings": findings}); err != nil {
					return err
				}
			}
			if len(failedChecks) > 0 {
				return fmt.Errorf("failed checks: %s; fix them in this order", strings.Join(slices.Compact(failedChecks), ", "))
			}
			return nil
		},
	}
	addDataFlag(command, &dataPath)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

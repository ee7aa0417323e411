package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/audit"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

func newAuditCommand() *cobra.Command {
	return newParentCommand("audit", "Archive a peer's orders, and verify the archive offline", newAuditExportCommand(), newAuditVerifyCommand())
}

func newAuditExportCommand() *cobra.Command {
	var dataPath, archivePath string
	command := &cobra.Command{
		Use:   "export --data DIR --out ARCHIVE",
		Short: "Add a peer's chain, signed orders and signed delivery log to an archive directory",
		Long: `Add a peer's chain, signed orders and signed delivery log to an archive directory.

The daemon may be running. Nothing is removed from the archive, so a daily export
keeps orders beyond the peer's 30 days. Several peers can share one archive.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := audit.Export(datadir.Directory(dataPath), archivePath, time.Now())
			if err != nil {
				return err
			}
			if result.RepairedCount > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: the archive had %s, which the peer's copies replaced.\n", formatCount(result.RepairedCount, "damaged or changed order file"))
			}
			fmt.Fprintf(command.OutOrStdout(), "Deliveries: %d; orders added: %d; pruned or damaged before any export: %d; of an abandoned branch: %d\nNext: quorumcast audit verify --network %s %s\n",
				result.DeliveryCount, result.AddedCount, result.UnavailableCount, result.AbandonedCount, result.Network, quoteArguments(archivePath))
			return nil
		},
	}
	addDataFlag(command, &dataPath)
	addRequiredFlag(command, &archivePath, "out", "`ARCHIVE` directory to create or extend")
	return command
}

func newAuditVerifyCommand() *cobra.Command {
	var networkText string
	var isJSON, isListed bool
	command := &cobra.Command{
		Use:   "verify --network ID ARCHIVE",
		Short: "Verify an archive from the genesis fingerprint alone",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var network record.NetworkID
			if err := network.UnmarshalText([]byte(networkText)); err != nil {
				return fmt.Errorf("--network: %w", err)
			}
			report, err := audit.VerifyArchive(paths[0], network)
			if err != nil {
				return err
			}
			if !isJSON {
				printAuditReport(command.OutOrStdout(), report, isListed)
			} else if err := writeJSON(command.OutOrStdout(), report); err != nil {
				return err
			}
			if len(report.Failures) > 0 {
				return fmt.Errorf("%s is not valid: %s, the first being %s", paths[0], formatCount(len(report.Failures), "failure"), report.Failures[0])
			}
			return nil
		},
	}
	addRequiredFlag(command, &networkText, "network", "genesis fingerprint `ID`, from a source other than the archive")
	command.Flags().BoolVar(&isListed, "list", false, "list each order with its signers and deliveries, and the devices of each survey")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, with every order")
	return command
}

func printAuditReport(output io.Writer, report *audit.Report, isListed bool) {
	fmt.Fprintf(output, "Chain: generation %d, head %s\n", report.Generation, report.Head)
	for _, log := range report.Logs {
		fmt.Fprintf(output, "Log of %s (key %s) at %s: %d deliveries, %d not archived\n",
			display.Escape(log.Device), log.DeviceKey, log.ExportedAt, log.DeliveryCount, log.UnavailableCount)
		if log.Exclusion != "" {
			printField(output, "UNVERIFIED", "%s", display.Escape(log.Exclusion))
		}
	}
	counts := map[audit.Standing]int{}
	for _, order := range report.Orders {
		if counts[order.Standing]++; isListed {
			fmt.Fprintf(output, "ORDER %s\n", order.ID)
			printField(output, "Subject", `"%s"`, display.Escape(order.Subject))
			printField(output, "Issued", "%s", order.IssuedAt)
			printRankFields(output, &record.Header{IssuedAt: order.IssuedAt.UnixMilli(), Version: order.Version, Tombstone: order.Tombstone})
			printField(output, "Signers", "%s (generation %d, %s)", joinEscaped(order.Signers), order.Generation, order.Standing)
			for _, device := range slices.Sorted(maps.Keys(order.DeliveredAt)) {
				printField(output, "Delivered", "%s at %s", order.DeliveredAt[device], display.Escape(device))
			}
			for _, device := range slices.Sorted(maps.Keys(order.UnverifiedDeliveredAt)) {
				printField(output, "UNVERIFIED", "%s at an excluded device named %s", order.UnverifiedDeliveredAt[device], display.Escape(device))
			}
		}
	}
	for _, survey := range report.Surveys {
		printSurveyReport(output, "Receipts", &survey, isListed)
		if survey.Unverified != nil {
			printSurveyReport(output, "UNVERIFIED receipts of excluded devices", survey.Unverified, isListed)
		}
	}
	for _, failure := range report.Failures {
		fmt.Fprintf(output, "FAIL %s\n", display.Escape(failure))
	}
	standings := []audit.Standing{audit.StandingCurrent, audit.StandingSealed, audit.StandingAdopted, audit.StandingAttested}
	parts := slicesx.Map(standings, func(standing audit.Standing) string { return fmt.Sprintf("%d %s", counts[standing], standing) })
	fmt.Fprintf(output, "Verified %s: %s\n", formatCount(len(report.Orders), "order"), strings.Join(parts, ", "))
}

func printSurveyReport(output io.Writer, title string, survey *audit.SurveyReport, isListed bool) {
	fmt.Fprintf(output, "%s for order %s: %d stored, %d applied, %d failed, %d skipped, %d uncertain, %d held, %d pending, %d missing the order, %d not targeted\n",
		title, survey.OrderID, len(survey.Stored), len(survey.Applied), len(survey.Failed), len(survey.Skipped), len(survey.Uncertain),
		len(survey.Held), len(survey.Pending), len(survey.Missing), len(survey.Untargeted))
	printDevices := func(state string, names []string) {
		if isListed && len(names) > 0 {
			printField(output, state, "%s", joinEscaped(names))
		}
	}
	printDevices("Stored", survey.Stored)
	printDevices("Applied", survey.Applied)
	printDevices("Failed", survey.Failed)
	printDevices("Skipped", survey.Skipped)
	printDevices("Uncertain", survey.Uncertain)
	printDevices("Held", survey.Held)
	printDevices("Pending", survey.Pending)
	printDevices("Missing", survey.Missing)
	printDevices("Not targeted", survey.Untargeted)
}

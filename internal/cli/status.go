package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
)

func newStatusCommand() *cobra.Command {
	return newReportCommand("status --data DIR [--json]", "Show the state and health of a running peer", (*client.Client).GetStatus, printStatus)
}

func printStatus(output io.Writer, status client.Status) error { return writeStatus(output, &status) }

func writeStatus(output io.Writer, status *client.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Device:\t%s (serial %d) on %s\n", display.Escape(status.DeviceName), status.DeviceSerial, status.ListenAddress)
	fmt.Fprintf(table, "Version:\t%s\n", display.Escape(cmp.Or(status.Version, "first release")))
	fmt.Fprintf(table, "Network:\t%s (%s)\n", display.Escape(status.NetworkName), status.NetworkID)
	fmt.Fprintf(table, "Generation:\t%d (%s)\n", status.Generation, status.ChainHead)
	fmt.Fprintf(table, "Orders:\t%d delivered, %.1f MB on disk\n", status.OrderCount, float64(status.Storage.DiskBytes)/1e6)
	fmt.Fprintf(table, "Synchronized:\t%s\n", describeSynchronization(status))
	fmt.Fprintf(table, "Current:\t%s\n", describeCheckpoint(status.Checkpoint))
	if gapUntil := status.CatchUp.GapUntil; !gapUntil.IsZero() {
		fmt.Fprintf(table, "Gap:\torders issued before %s may be missing until this peer has compared its heads with a witness\n", gapUntil)
	}
	fmt.Fprintf(table, "Link:\t%s\n", status.Link.DescribeMeasurements())
	if status.Link.Path != "" {
		fmt.Fprintf(table, "Path:\t%s\n", display.Escape(status.Link.DescribePath()))
	}
	if status.Cell != nil {
		fmt.Fprintf(table, "Radio cell:\t%s\n", display.Escape(status.Cell.Describe()))
	}
	fmt.Fprintf(table, "Deadline:\t%s\n", status.Link.DescribeCapacity())
	fmt.Fprintf(table, "Witnesses:\t%s\n", describeWitnesses(status))
	for _, reason := range status.Evidence.Awaited {
		fmt.Fprintf(table, "Waiting for:\t%s\n", describeHold(reason))
	}
	if fenceTime := status.Evidence.FenceTime; !fenceTime.IsZero() {
		fmt.Fprintf(table, "Last fence:\t%s; no command from before it runs here\n", fenceTime)
	}
	if status.UnconfirmedCount > 0 {
		fmt.Fprintf(table, "Unconfirmed:\t%d published orders are not known to be on enough other disks\n", status.UnconfirmedCount)
	}
	if status.Healthy {
		fmt.Fprintln(table, "Health:\tno problems")
	}
	for _, problem := range status.Problems {
		fmt.Fprintf(table, "PROBLEM:\t%s\n", display.Escape(problem.Message))
	}
	for _, id := range status.UnsealedOrders {
		fmt.Fprintf(table, "Unsealed:\t%s\n", id)
	}
	for _, report := range status.UnsealedReports {
		fmt.Fprintf(table, "Unsealed:\t%s\n", formatUnsealedReport(report))
	}
	fmt.Fprintf(table, "Neighbors:\t%d\n", status.NeighborCount)
	if err := table.Flush(); err != nil {
		return err
	}
	for _, neighbor := range status.Neighbors {
		quality := fmt.Sprintf("%.1f ms\t%.0f%% loss", neighbor.RoundTripMilliseconds, 100*neighbor.LossRate)
		if !neighbor.Responsive {
			quality = "not answering\t"
		}
		if neighbor.Tunneled {
			neighbor.Address += " (TCP)"
		}
		generation := fmt.Sprint("generation ", neighbor.Generation)
		if neighbor.Generation == 0 {
			generation = "unproven chain"
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\t%s\n", display.Escape(neighbor.Name), neighbor.Address, generation, quality)
	}
	return table.Flush()
}

func describeSynchronization(status *client.Status) string {
	description := "no"
	switch catchUp := status.CatchUp; {
	case status.ComparingChain:
		description = "no: comparing chains with neighbors"
	case status.Synchronized:
		return "yes"
	case catchUp.MissingCount > 0:
		description = fmt.Sprintf("no: about %d orders (%.1f MB) and %.0f s remain",
			catchUp.MissingCount, float64(catchUp.MissingBytes)/1e6, catchUp.RemainingSeconds)
	case catchUp.UnavailableCount > 0:
		description = fmt.Sprintf("no: neighbors have pruned or do not serve at least %d orders", catchUp.UnavailableCount)
	}
	if status.Recovering {
		description += " (recovering: this log is new or restored)"
	}
	return description
}

var holdDescriptions = map[string]string{
	client.HeldStart: "the witnesses' first answers after the start", client.HeldClock: "the time",
	client.HeldIssueTime: "the issue time of a command", client.HeldRecovery: "the fence, which needs the witnesses' heads",
	client.HeldConfirmation: "the witnesses' confirmation of this start", client.HeldUnsealed: "the seal of a rotation",
	client.HeldRepair: "the body of an order", client.HeldBacklog: "a lower order of the subject",
}

// describeHold names what an order with a value of client.Order.Held waits for.
func describeHold(reason string) string {
	return cmp.Or(holdDescriptions[reason], display.Escape(reason))
}

func describeCheckpoint(checkpoint *client.CheckpointStatus) string {
	if checkpoint == nil || checkpoint.Witness == "" {
		return "cannot tell: no checkpoint of a witness since the start"
	}
	verdict := "cannot tell"
	if checkpoint.Current {
		verdict = "yes"
	}
	return fmt.Sprintf("%s: the last checkpoint, of %s, is %.0f s old", verdict, display.Escape(checkpoint.Witness), checkpoint.AgeSeconds)
}

func describeWitnesses(status *client.Status) string {
	if status.NeighborsAreWitnesses {
		return "none configured, so the neighbors stand in"
	}
	descriptions := make([]string, len(status.Witnesses))
	for index, witness := range status.Witnesses {
		descriptions[index] = cmp.Or(display.Escape(witness.Name), witness.Address)
		switch {
		case witness.Capped:
			descriptions[index] += " (has a disk cap or is metered)"
		case witness.Recovering:
			descriptions[index] += " (recovering)"
		case witness.Awaited:
			descriptions[index] += " (awaited)"
		}
	}
	return cmp.Or(strings.Join(descriptions, ", "), "no host name has resolved")
}

// formatUnsealedReport returns one line of the status command.
func formatUnsealedReport(report client.UnsealedReport) string {
	return fmt.Sprintf(`%s "%s", issued %s, signed by %s, reported by %s`,
		report.ID, display.Escape(report.Subject), report.IssuedAt, joinEscaped(report.Signers), display.Escape(report.Reporter))
}

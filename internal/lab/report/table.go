package report

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"marrowbasin.example/quorumcast/internal/lab/checker"
)

// maxListedMissCount limits the missed pairs that the table lists.
const maxListedMissCount = 10

// table is a header row followed by one row for each group.
type table struct {
	Title string
	Rows  [][]string
}

// WriteTable writes the report for a terminal.
func (r *Report) WriteTable(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintln(&text, r.describeRun())
	for _, table := range r.buildTables() {
		fmt.Fprintf(&text, "\n%s\n", table.Title)
		writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		for _, row := range table.Rows {
			fmt.Fprintln(writer, strings.Join(row, "\t"))
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
	fmt.Fprintln(&text)
	for _, line := range r.listRemarks() {
		fmt.Fprintln(&text, line)
	}
	fmt.Fprintln(&text, r.DescribeVerdict())
	_, err := io.WriteString(output, text.String())
	return err
}

func (r *Report) describeRun() string {
	return fmt.Sprintf("%s (%s, seed %d): %d peers, %d orders, %g s", r.Scenario, r.Runner, r.Seed, r.PeerCount, r.OrderCount, r.ElapsedSeconds)
}

// DescribeVerdict returns one line with the outcome, the misses and the violations.
func (r *Report) DescribeVerdict() string {
	verdict, missedCount := "FAILED", 0
	if r.Passed {
		verdict = "PASSED"
	}
	for index := range r.Groups {
		missedCount += r.Groups[index].Missed
	}
	return fmt.Sprintf("%s: %d missed%s, %v", verdict, missedCount, r.describeMissCounts(), r.Violations)
}

func (r *Report) buildTables() []table {
	tables := []table{
		{"Delivery (seconds: p50 / p99 / last peer)", [][]string{{"group", "peers", "missed", "beyond promise", "small", "large", "catch-up"}}},
		{"Cost per peer", [][]string{{"group", "sent", "received", "delivered", "catch-up received / delivered", "per month", "order / certificate checks", "max CPU"}}},
		{"Overlay and queues", [][]string{{"group", "neighbors", "hostile", "isolated", "honest bans", "drops per peer: up / down / NAT", "bootstrap load"}}},
	}
	for index := range r.Groups {
		g := &r.Groups[index]
		bootstrapLoad := "-"
		if g.BootstrapSentRatio > 0 {
			bootstrapLoad = fmt.Sprintf("%.1fx", g.BootstrapSentRatio)
		}
		for position, row := range [][]string{
			{strconv.Itoa(g.PeerCount), strconv.Itoa(g.Missed), strconv.Itoa(g.BeyondPromise), g.Small.format(), g.Large.format(), g.CatchUp.format()},
			{
				formatBytes(g.SentBytes), formatBytes(g.ReceivedBytes), formatBytes(g.DeliveredBytes),
				formatBytes(g.CatchUpReceivedBytes) + " / " + formatBytes(g.CatchUpDeliveredBytes), formatBytes(g.MonthlyBytes),
				fmt.Sprintf("%.1f / %.1f", g.SignatureCheckCount, g.CertificateCheckCount), fmt.Sprintf("%.1f%%", g.MaxCPUPercent),
			},
			{
				fmt.Sprintf("%.1f", g.NeighborCount), fmt.Sprintf("%.0f%%", g.HostileNeighborPercent), strconv.Itoa(g.IsolatedPeerCount),
				strconv.Itoa(g.HonestBanCount), fmt.Sprintf("%.1f / %.1f / %.1f", g.UplinkDropCount, g.DownlinkDropCount, g.NATDropCount), bootstrapLoad,
			},
		} {
			tables[position].Rows = append(tables[position].Rows, append([]string{g.Name}, row...))
		}
	}
	subsets, isDistinct := table{"Own orders, and peers that were up for 30 s", [][]string{{"group", "own small", "own large", "settled small"}}}, false
	for index := range r.Groups {
		g := &r.Groups[index]
		subsets.Rows = append(subsets.Rows, []string{g.Name, g.OwnSmall.format(), g.OwnLarge.format(), g.SettledSmall.format()})
		isDistinct = isDistinct || g.OwnSmall.Count+g.OwnLarge.Count+g.SettledSmall.Count < 2*g.Small.Count+g.Large.Count
	}
	if isDistinct {
		tables = slices.Insert(tables, 1, subsets)
	}
	tables = slices.Concat(tables, r.buildStartTables(), r.buildCellTables())
	if r.Timeline != nil {
		tables = append(tables, buildTimelineTables(r.Timeline)...)
	}
	return tables
}

// ListFailures describes the first violations and the worst missed pairs.
func (r *Report) ListFailures() []string {
	misses := r.listMisses()
	return slices.Concat(r.ViolationExamples, misses[:min(len(misses), maxListedMissCount)])
}

// listRemarks describes the failures, the effects of rotations, the audit of relayed data and the runner's warnings.
func (r *Report) listRemarks() []string {
	lines := r.ListFailures()
	if r.Outcomes != (checker.Outcomes{}) {
		lines = append(lines, "consumers: "+r.Describe())
	}
	if r.OutsideAssumption > 0 {
		lines = append(lines, fmt.Sprintf("outside the assumption of recovery: %d orders ran below one that too few witnesses held", r.OutsideAssumption))
	}
	for index := range r.Groups {
		if g := &r.Groups[index]; g.RefusedSuperseded+g.ForkAlarmCount+g.MisledCount+g.StaleCount > 0 {
			lines = append(lines, fmt.Sprintf("rotations: %s: %d refused as superseded, %d fork alarms, %d misled, %d behind the head",
				g.Name, g.RefusedSuperseded, g.ForkAlarmCount, g.MisledCount, g.StaleCount))
		}
	}
	var auditedCount int64
	for index := range r.Groups {
		auditedCount += r.Groups[index].AuditedMessageCount
	}
	if auditedCount > 0 {
		lines = append(lines, fmt.Sprintf("relayed by honest peers: %d forged of %d envelopes and pieces", r.Violations.RelayedForgery, auditedCount))
	}
	if h := r.Host; h != nil {
		lines = append(lines, fmt.Sprintf("host: %d cores, %g%% busy (peak %g%%); packets late by %g / %g ms, syncs %g / %g ms (p50 / p99)",
			h.CoreCount, h.MeanCPUPercent, h.MaxCPUPercent, h.Lateness.P50, h.Lateness.P99, h.Sync.P50, h.Sync.P99))
	}
	for _, warning := range r.Warnings {
		lines = append(lines, "warning: "+warning)
	}
	return lines
}

func (l Latencies) format() string {
	if l.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f / %.2f / %.2f", l.P50/1000, l.P99/1000, l.Max/1000)
}

func formatBytes(byteCount int64) string {
	value, units := float64(byteCount), []string{"B", "kB", "MB", "GB", "TB"}
	for value >= 999.5 && len(units) > 1 {
		value, units = value/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", value, units[0])
}

package coverage

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"text/tabwriter"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/sheet"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/slicesx"
)

const (
	// maxFullTableCount is the size of the largest roster whose table lists every station by default.
	maxFullTableCount = 50
	// maxVersionCount limits the versions in the table, since each station can state its own.
	maxVersionCount = 10
)

func (s *Station) formatGeneration() string {
	if s.Generation == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(s.Generation), 10)
}

// WriteCSV writes one row for each result of each station, or one for a station without results.
func (r *Report) WriteCSV(output io.Writer) error {
	writer := csv.NewWriter(output)
	formatCell := sheet.FormatReportCell
	_ = writer.Write([]string{ // See writer.Error.
		"name", "serial", "region", "targeted", "state", "detail", "generation", "fork_alarm", "alarms", "version", "orders",
		"lacks_ranks", "silent", "earlier_receipt_at", "survey_started_at", "survey_finished",
	})
	startedAt, allOrders := formatTimestamp(r.StartedAt), r.describeAllOrders()
	for _, station := range r.Stations {
		results := station.Results
		if results == nil {
			results = []Result{{State: station.State, Detail: station.Detail, EarlierReceiptAt: station.EarlierReceiptAt}}
		}
		lacksRanks := ""
		if station.Version != "" {
			lacksRanks = strconv.FormatBool(station.LacksRanks)
		}
		for _, result := range results {
			orders := allOrders
			if len(result.Orders) > 0 && len(result.Orders) < len(r.Orders) {
				orders = strings.Join(slicesx.Map(result.Orders, func(index int) string { return r.Orders[index].formatCell() }), "; ")
			}
			_ = writer.Write([]string{
				formatCell(station.Name), fmt.Sprint(station.Serial), formatCell(station.Region), strconv.FormatBool(station.Targeted),
				string(result.State), formatCell(result.appendAppliedAt(result.Detail)), station.formatGeneration(),
				strconv.FormatBool(station.ForkAlarm), formatCell(strings.Join(station.Alarms, " ")), formatCell(station.Version), formatCell(orders),
				lacksRanks, strconv.FormatBool(station.Silent), formatTimestamp(result.EarlierReceiptAt), startedAt, strconv.FormatBool(r.Finished),
			})
		}
	}
	writer.Flush()
	return writer.Error()
}

func formatTimestamp(timestamp client.Timestamp) string {
	if timestamp.IsZero() {
		return ""
	}
	return timestamp.String()
}

func (o Order) formatCell() string { return o.formatShortID() + " " + o.Subject }

// describeAllOrders names only the first orders, since every row can repeat it.
func (r *Report) describeAllOrders() string {
	if len(r.Orders) == 1 {
		return r.Orders[0].formatCell()
	}
	return "all: " + joinFirst(slicesx.Map(r.Orders, Order.formatCell), "; ")
}

// WriteTable ends with the summary, which a long list would otherwise push off the screen.
// For a large roster it lists only the stations that need attention, unless listsAll is set.
func (r *Report) WriteTable(output io.Writer, listsAll bool) error {
	buffer := bufio.NewWriter(output) // A tabwriter writes each cell and each padding separately.
	table := tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)
	r.writeStations(table, listsAll || len(r.Stations) <= maxFullTableCount)
	writeCounts(table, "REGION\tSTATIONS", r.Regions, func(region Region) (string, Counts) {
		return display.Escape(cmp.Or(region.Name, "(none)")), region.Counts
	})
	title := fmt.Sprintf(`Order %.12s "%s"`, r.OrderID, display.Escape(r.Subject))
	if len(r.Orders) > 1 {
		title = fmt.Sprintf("%d orders", len(r.Orders))
		writeCounts(table, "ORDER\tSUBJECT\tTARGETED", r.Orders, func(order Order) (string, Counts) {
			return order.formatShortID() + "\t" + display.Escape(order.Subject), order.Counts
		})
	}
	fmt.Fprintf(table, "Versions: %s\n", r.formatVersions())
	if r.UnrankedCount > 0 {
		fmt.Fprintf(table, "With a release that compares issue times and refuses tombstones: %d of the stations that answered\n", r.UnrankedCount)
	}
	for _, explanation := range r.Explanations {
		fmt.Fprintf(table, "NOTE %s\n", explanation)
	}
	if fmt.Fprintf(table, "Survey of %s\n", formatTime(r.StartedAt.Time)); !r.Finished {
		fmt.Fprintln(table, "INCOMPLETE: the survey broke off, so stations may be silent that would have answered")
	}
	for _, alarm := range r.Alarms {
		fmt.Fprintf(table, "ALARM %s\n", display.Escape(alarm))
	}
	fmt.Fprintf(table, "%s, after %.1f s: %d stations, %s\n", title, r.ElapsedSeconds, r.Counts.Total, r.Counts.formatStates())
	if r.Targeted != r.Counts {
		fmt.Fprintf(table, "Targeted: %d of those, %s\n", r.Targeted.Total, r.Targeted.formatStates())
	}
	if r.NoConsumerCount > 0 {
		fmt.Fprintf(table, "Without any consumer: %d of the targeted stations\n", r.NoConsumerCount)
	}
	return cmp.Or(table.Flush(), buffer.Flush())
}

func (r *Report) writeStations(table io.Writer, listsAll bool) {
	stations := slices.DeleteFunc(slices.Clone(r.Stations), func(station Station) bool {
		return !listsAll && !station.NeedsAttention() && (station.State != StateRevoked || !station.Targeted)
	})
	if len(stations) == 0 {
		return
	}
	sort.SliceStable(stations, func(a, b int) bool { return stations[a].Region < stations[b].Region })
	fmt.Fprintln(table, "STATION\tSERIAL\tREGION\tSTATE\tGENERATION\tNOTES")
	for _, station := range stations {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", display.Escape(station.Name), station.Serial, display.Escape(station.Region),
			station.State, cmp.Or(station.formatGeneration(), "unknown"), r.formatNotes(&station))
	}
	fmt.Fprintln(table)
}

// writeCounts writes a table with a column for each shown state, after the columns of heading.
func writeCounts[Row any](table io.Writer, heading string, rows []Row, describeRow func(Row) (label string, counts Counts)) {
	labels, counts := make([]string, len(rows)), make([]Counts, len(rows))
	for index, row := range rows {
		labels[index], counts[index] = describeRow(row)
	}
	states := listShownStates(counts...)
	fmt.Fprint(table, heading)
	for _, state := range states {
		fmt.Fprint(table, "\t", strings.ToUpper(string(state)))
	}
	for index, label := range labels {
		fmt.Fprintf(table, "\n%s\t%d", label, counts[index].Total)
		for _, state := range states {
			fmt.Fprintf(table, "\t%d", *counts[index].getCounter(state))
		}
	}
	fmt.Fprint(table, "\n\n")
}

// formatVersions lists the most frequent version first.
func (r *Report) formatVersions() string {
	versions := slices.SortedFunc(maps.Keys(r.Versions), func(a, b string) int { return cmp.Or(r.Versions[b]-r.Versions[a], strings.Compare(a, b)) })
	var parts []string
	otherCount, unknownCount := 0, r.Counts.Total-r.Counts.Revoked
	for index, version := range versions {
		if unknownCount -= r.Versions[version]; index < maxVersionCount {
			parts = append(parts, fmt.Sprintf("%s (%d)", display.Escape(version), r.Versions[version]))
		} else {
			otherCount += r.Versions[version]
		}
	}
	if otherCount > 0 {
		parts = append(parts, fmt.Sprintf("other (%d)", otherCount))
	}
	if unknownCount > 0 || len(parts) == 0 {
		parts = append(parts, fmt.Sprintf("unknown (%d)", unknownCount))
	}
	return strings.Join(parts, ", ")
}

func (r *Report) formatNotes(station *Station) string {
	notes := slicesx.Map(station.Alarms, func(name string) string { return "ALARM " + name })
	if !station.Targeted {
		notes = append(notes, "not targeted")
	}
	if station.Detail != "" {
		notes = append(notes, display.Escape(station.Detail))
	}
	if station.LacksRanks && !slices.Contains(station.Alarms, "lacks_ranks") {
		notes = append(notes, "release without ranks")
	}
	if len(r.Versions) > 1 && station.Version != "" {
		notes = append(notes, "version "+display.Escape(station.Version))
	}
	return strings.Join(notes, "; ")
}

package coverage

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"sort"
	"strconv"
	"strings"
	"text/tabwriter"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
)

// maxFullTableCount is the size of the largest roster whose table lists every station by default.
const maxFullTableCount = 50

func (s *Station) formatGeneration() string {
	if s.Generation == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(s.Generation), 10)
}

// WriteCSV writes one row for each station.
func (r *Report) WriteCSV(output io.Writer) error {
	rows := [][]string{{"name", "serial", "region", "targeted", "state", "detail", "generation", "fork_alarm", "alarms"}}
	for _, station := range r.Stations {
		rows = append(rows, []string{
			roster.ProtectCell(station.Name), fmt.Sprint(station.Serial), roster.ProtectCell(station.Region), strconv.FormatBool(station.Targeted),
			string(station.State), roster.ProtectCell(display.Escape(station.Detail)), station.formatGeneration(),
			strconv.FormatBool(station.ForkAlarm), strings.Join(station.Alarms, " "),
		})
	}
	return csv.NewWriter(output).WriteAll(rows)
}

// WriteTable ends with the summary, which a long list would otherwise push off the screen.
// For a large roster it lists only the stations that need attention, unless listsAll is set.
func (r *Report) WriteTable(output io.Writer, listsAll bool) error {
	stations := slices.DeleteFunc(slices.Clone(r.Stations), func(station Station) bool {
		return !listsAll && len(r.Stations) > maxFullTableCount && !station.NeedsAttention()
	})
	sort.SliceStable(stations, func(a, b int) bool { return stations[a].Region < stations[b].Region })
	buffer := bufio.NewWriter(output) // A tabwriter writes each cell and each padding separately.
	table := tabwriter.NewWriter(buffer, 0, 0, 2, ' ', 0)
	if len(stations) > 0 {
		fmt.Fprintln(table, "STATION\tSERIAL\tREGION\tSTATE\tGENERATION\tNOTES")
		for _, station := range stations {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", display.Escape(station.Name), station.Serial, display.Escape(station.Region),
				station.State, cmp.Or(station.formatGeneration(), "unknown"), station.formatNotes())
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table, "REGION\tSTATIONS\tUNCONFIRMED\tSTORED\tAPPLIED\tFAILED")
	for _, region := range r.Regions {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\n", display.Escape(cmp.Or(region.Name, "(none)")), region.Total, region.Unconfirmed, region.Stored, region.Applied, region.Failed)
	}
	fmt.Fprintln(table)
	for _, alarm := range r.Alarms {
		fmt.Fprintf(table, "ALARM %s\n", display.Escape(alarm))
	}
	fmt.Fprintf(table, "Order %.12s \"%s\", after %.1f s: %d stations, %d unconfirmed, %d stored, %d applied, %d failed\n",
		r.OrderID, display.Escape(r.Subject), r.ElapsedSeconds, r.Counts.Total, r.Counts.Unconfirmed, r.Counts.Stored, r.Counts.Applied, r.Counts.Failed)
	return cmp.Or(table.Flush(), buffer.Flush())
}

func (s *Station) formatNotes() string {
	var notes []string
	for _, name := range s.Alarms {
		notes = append(notes, "ALARM "+name)
	}
	if !s.Targeted {
		notes = append(notes, "not targeted")
	}
	if s.Detail != "" {
		notes = append(notes, display.Escape(s.Detail))
	}
	return strings.Join(notes, "; ")
}

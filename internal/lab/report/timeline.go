package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/lab/timeline"
)

// minListedPercent is the least share of a cause or trait that a table lists. The JSON report has all.
const minListedPercent = 3

func buildTimelineTables(measured *timeline.Timeline) []table {
	phases := table{"Timeline (seconds: half / 90% / last)", [][]string{append([]string{"orders", "group"}, timeline.PhaseNames[:]...)}}
	typical := table{"Time of the fastest 90%", [][]string{{"orders", "group", "mean s", "categories", "causes"}}}
	slowest := table{"Time of the slowest 1%", [][]string{{"orders", "group", "mean s", "causes", "traits"}}}
	last := table{"Time of the last 10", [][]string{{"orders", "group", "mean s", "causes", "traits", "last"}}}
	for _, row := range measured.Rows {
		cells := []string{row.Orders, row.Group}
		for _, name := range timeline.PhaseNames {
			cell := "-"
			if times, found := row.Phases[name]; found {
				cell = fmt.Sprintf("%.2f / %.2f / %.2f", times.P50/1000, times.P90/1000, times.Max/1000)
			}
			cells = append(cells, cell)
		}
		phases.Rows = append(phases.Rows, cells)
		buildCells := func(band timeline.Band, details ...string) []string {
			return append([]string{row.Orders, row.Group, fmt.Sprintf("%.2f", band.MeanMilliseconds/1000)}, details...)
		}
		formatCauses := func(band timeline.Band) string { return formatShares(band.Causes, band.MeanMilliseconds) }
		typical.Rows = append(typical.Rows, buildCells(row.Typical, formatShares(row.Typical.Categories, row.Typical.MeanMilliseconds), formatCauses(row.Typical)))
		slowest.Rows = append(slowest.Rows, buildCells(row.Slowest, formatCauses(row.Slowest), formatShares(row.Slowest.Traits, 100)))
		last.Rows = append(last.Rows, buildCells(row.Last, formatCauses(row.Last), formatShares(row.Last.Traits, 100),
			fmt.Sprintf("order %d at peer %d", row.LastOrderIndex, row.LastPeerIndex)))
	}
	tables := []table{phases, typical, slowest, last}
	if len(measured.Loads) == 0 {
		return tables
	}
	loads := table{"Load from the first publication until the last (percent: median / busiest peer)", [][]string{{"group", "CPU", "uplink", "downlink", "disk"}}}
	for _, load := range measured.Loads {
		cells := []string{load.Group}
		for _, percents := range []timeline.Quantiles{load.CPU, load.Uplink, load.Downlink, load.Disk} {
			cells = append(cells, fmt.Sprintf("%.1f / %.1f", percents.P50, percents.Max))
		}
		loads.Rows = append(loads.Rows, cells)
	}
	return append(tables, loads)
}

// formatShares lists values as percentages of total, the largest first.
func formatShares(values map[string]float64, total float64) string {
	var parts []string
	for _, name := range slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) }) {
		if percent := 100 * values[name] / total; percent >= minListedPercent {
			parts = append(parts, fmt.Sprintf("%s %.0f%%", name, percent))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}

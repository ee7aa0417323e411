package report

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Channel describes the radio cells of a group, from time 0.
type Channel struct {
	// BusyPercent is the air time of the mean cell, in both directions. OfferedPercent includes what a full queue dropped.
	BusyPercent    float64 `json:"busy_percent"`
	OfferedPercent float64 `json:"offered_percent"`
	// UplinkPercent is the stations' own part of BusyPercent.
	UplinkPercent float64 `json:"uplink_percent"`
	// LastStation has one latency for each cell and live small order: that of its last station.
	LastStation Latencies `json:"last_station_ms"`
}

// LastStations holds the highest latency of each live small order in each cell.
type LastStations map[cellOrder]time.Duration

type cellOrder struct {
	cell       *scenario.CellPeers
	orderIndex int
}

// AddPair counts a pair of checker.Checker.OnPair.
func (l LastStations) AddPair(plan *scenario.Plan, pair checker.Pair) {
	if cell := plan.Peers[pair.PeerIndex].Cell; cell.HasStation(pair.PeerIndex) && pair.Class == checker.ClassSmall {
		key := cellOrder{cell, pair.OrderIndex}
		l[key] = max(l[key], pair.Latency)
	}
}

// AddChannels sets Channel in each group that has cells. usages is indexed like plan.Peers.
func (r *Report) AddChannels(plan *scenario.Plan, usages []Usage, lastStations LastStations) {
	for groupIndex, group := range plan.Scenario.Groups {
		summary := r.FindGroup(group.Name)
		if group.Cell == nil || summary == nil || r.ElapsedSeconds <= 0 {
			continue
		}
		first, end := plan.GetPeerRange(groupIndex)
		var uplink, downlink, dropped time.Duration
		for _, usage := range usages[first:end] {
			uplink, downlink, dropped = uplink+usage.Traffic.UplinkTime, downlink+usage.Traffic.DownlinkTime, dropped+usage.Traffic.DroppedTime
		}
		convertToPercent := func(airTime time.Duration) float64 {
			return roundToThousandths(100 * airTime.Seconds() / r.ElapsedSeconds / float64(group.CountCells()))
		}
		latencies := maps.Clone(lastStations)
		maps.DeleteFunc(latencies, func(key cellOrder, _ time.Duration) bool {
			return plan.Peers[key.cell.FirstStation].GroupIndex != groupIndex
		})
		summary.Channel = &Channel{
			BusyPercent: convertToPercent(uplink + downlink), OfferedPercent: convertToPercent(uplink + downlink + dropped),
			UplinkPercent: convertToPercent(uplink), LastStation: summarizeLatencies(slices.Sorted(maps.Values(latencies))),
		}
	}
}

// buildCellTables returns none without cells.
func (r *Report) buildCellTables() []table {
	cells := table{"Radio cells", [][]string{{"group", "channel busy", "by stations", "offered", "small, at the last station of a cell"}}}
	for index := range r.Groups {
		if c := r.Groups[index].Channel; c != nil {
			formatPercent := func(percent float64) string { return fmt.Sprintf("%.1f%%", percent) }
			cells.Rows = append(cells.Rows, []string{
				r.Groups[index].Name, formatPercent(c.BusyPercent), formatPercent(c.UplinkPercent), formatPercent(c.OfferedPercent), c.LastStation.format(),
			})
		}
	}
	if len(cells.Rows) == 1 {
		return nil
	}
	return []table{cells}
}

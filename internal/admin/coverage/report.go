package coverage

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

// State is the coverage of one station.
type State string

// The states. A station is unconfirmed until it has signed that the order is on its disk.
const (
	StateUnconfirmed State = "unconfirmed"
	StateStored      State = "stored"
	StateApplied     State = "applied"
	StateFailed      State = "failed"
)

// Report is the result of a survey, or its progress.
type Report struct {
	OrderID      string   `json:"order_id"`
	Subject      string   `json:"subject"`
	TargetGroups []string `json:"target_groups,omitempty"`
	// MissedSeal is true if the operator's peer holds the order and every other peer on its chain refuses it.
	MissedSeal bool `json:"missed_seal"`
	// Generation is that of the operator's peer.
	Generation     uint32           `json:"generation"`
	Nonce          string           `json:"nonce"`
	StartedAt      client.Timestamp `json:"started_at"`
	ElapsedSeconds float64          `json:"elapsed_s"`
	Finished       bool             `json:"finished"`
	Counts         Counts           `json:"counts"`
	// Regions is sorted by name, and Stations is in the roster's order.
	Regions  []Region  `json:"regions"`
	Alarms   []string  `json:"alarms"`
	Stations []Station `json:"stations"`
}

// Counts is the number of stations in each state.
type Counts struct {
	Total       int `json:"total"`
	Unconfirmed int `json:"unconfirmed"`
	Stored      int `json:"stored"`
	Applied     int `json:"applied"`
	Failed      int `json:"failed"`
}

func (c *Counts) addStation(state State) {
	c.Total++
	switch state {
	case StateUnconfirmed:
		c.Unconfirmed++
	case StateStored:
		c.Stored++
	case StateApplied:
		c.Applied++
	case StateFailed:
		c.Failed++
	}
}

// Region counts the stations of one region.
type Region struct {
	Name string `json:"name"`
	Counts
}

// Station is one row of the roster. Without a receipt, nothing is assumed: Generation is 0 and no alarm is set.
type Station struct {
	Name     string `json:"name"`
	Serial   uint32 `json:"serial"`
	Region   string `json:"region"`
	Targeted bool   `json:"targeted"`
	State    State  `json:"state"`
	// Detail is the reason for StateUnconfirmed or StateFailed.
	Detail     string `json:"detail,omitempty"`
	Generation uint32 `json:"generation,omitempty"`
	// ForkAlarm is true if the station has seen a fork, or follows another branch than the operator's peer.
	ForkAlarm bool `json:"fork_alarm"`
	// Alarms lists the names of the station's conditions.
	Alarms []string `json:"alarms,omitempty"`
	// Signed is the station's receipt, or nil.
	Signed []byte `json:"-"`
}

// NeedsAttention reports whether the station is unconfirmed, has failed or has an alarm.
func (s *Station) NeedsAttention() bool {
	return s.State == StateUnconfirmed || s.State == StateFailed || len(s.Alarms) > 0
}

// conditions lists the alarms of a station, with the text that follows their count in Report.Alarms.
var conditions = []struct {
	name, description string
	isRaised          func(*Survey, *client.Receipt) bool
}{
	{"fork", "have seen a fork of the chain, or follow another branch; confirm the true chain with the administrators and pin it there",
		func(_ *Survey, r *client.Receipt) bool { return r.ForkAlarm || r.OtherBranch }},
	{"old_generation", "are on an older generation than this peer",
		func(s *Survey, r *client.Receipt) bool { return r.Generation < s.status.Generation }},
	{"new_generation", "are on a newer generation than this peer",
		func(s *Survey, r *client.Receipt) bool { return r.Generation > s.status.Generation }},
	{"unsealed_orders", "hold orders that missed the seal of a rotation; 'quorumcast status' lists them there",
		func(_ *Survey, r *client.Receipt) bool { return r.UnsealedAlarm }},
	{"disk", "cannot write to their disk",
		func(_ *Survey, r *client.Receipt) bool { return r.DiskAlarm }},
	{"earlier_orders", "hold this order, but not the same orders of the 24 hours before it as this peer",
		func(s *Survey, r *client.Receipt) bool {
			return r.State != client.ReceiptMissing && s.latest.Earlier != nil && r.Earlier != *s.latest.Earlier
		}},
}

// BuildReport returns what is known so far.
func (s *Survey) BuildReport() *Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := &Report{
		OrderID: s.order.ID, Subject: s.order.Subject, TargetGroups: s.order.TargetGroups, MissedSeal: slices.Contains(s.status.UnsealedOrders, s.order.ID),
		Generation: s.status.Generation, Nonce: s.latest.Nonce, StartedAt: client.Timestamp{Time: s.startedAt},
		ElapsedSeconds: s.updatedAt.Sub(s.startedAt).Round(100 * time.Millisecond).Seconds(), Finished: s.latest.Finished,
		Stations: make([]Station, len(s.fleet.Devices())),
	}
	regionIndexes, alarmCounts := map[string]int{}, map[string]int{}
	for index, device := range s.fleet.Devices() {
		station := s.describeStation(device)
		if _, isKnown := regionIndexes[station.Region]; !isKnown {
			regionIndexes[station.Region], report.Regions = len(report.Regions), append(report.Regions, Region{Name: station.Region})
		}
		report.Stations[index] = station
		report.Counts.addStation(station.State)
		report.Regions[regionIndexes[station.Region]].addStation(station.State)
		for _, name := range station.Alarms {
			alarmCounts[name]++
		}
	}
	sort.Slice(report.Regions, func(a, b int) bool { return report.Regions[a].Name < report.Regions[b].Name })
	report.Alarms = s.listAlarms(report, alarmCounts)
	return report
}

func (s *Survey) describeStation(device *roster.Device) Station {
	station := Station{Name: device.Name, Serial: device.Serial, Region: device.Region, Targeted: s.isTargeted(device), State: StateUnconfirmed}
	receipt := s.receipts[device.Serial]
	switch {
	case !device.HasDeviceKey():
		station.Detail = "no key in the roster"
		return station
	case receipt == nil:
		station.Detail = "no receipt"
		return station
	case receipt.State == client.ReceiptMissing:
		station.Detail = "answers, but lacks the order"
	default:
		station.State, station.Detail = State(receipt.State), receipt.Reason
	}
	station.Generation, station.ForkAlarm, station.Signed = receipt.Generation, receipt.ForkAlarm || receipt.OtherBranch, receipt.Signed
	for _, condition := range conditions {
		if condition.isRaised(s, receipt) {
			station.Alarms = append(station.Alarms, condition.name)
		}
	}
	return station
}

func (s *Survey) listAlarms(report *Report, alarmCounts map[string]int) []string {
	alarms := []string{}
	if report.MissedSeal {
		alarms = append(alarms, "this order missed the seal of a rotation, so stations that lack it refuse it; adopt it with 'quorumcast supplement create'")
	}
	if s.order.Sequence == 0 {
		alarms = append(alarms, "this peer does not hold the order, so its subject and targets are unknown")
	}
	for _, problem := range s.status.Problems {
		alarms = append(alarms, DescribeProblem(problem))
	}
	for _, condition := range conditions {
		if count := alarmCounts[condition.name]; count > 0 {
			alarms = append(alarms, fmt.Sprintf("%s: %d of %d stations %s", condition.name, count, report.Counts.Total, condition.description))
		}
	}
	return alarms
}

// DescribeProblem returns the alarm for a problem of the operator's own peer.
func DescribeProblem(problem client.Problem) string { return "this peer: " + problem.Message }

// CheckGoal returns an error unless every targeted station has stored the order, or applied it if
// requiresApplied is set, and none has failed.
func (r *Report) CheckGoal(requiresApplied bool) error {
	var targeted Counts
	for index := range r.Stations {
		if r.Stations[index].Targeted {
			targeted.addStation(r.Stations[index].State)
		}
	}
	switch {
	case targeted.Total == 0:
		return fmt.Errorf("no station of the roster is in the order's target groups %q", r.TargetGroups)
	case requiresApplied && targeted.Applied < targeted.Total:
		return fmt.Errorf("%d of %d targeted stations have not applied the order: %d unconfirmed, %d only stored, %d failed",
			targeted.Total-targeted.Applied, targeted.Total, targeted.Unconfirmed, targeted.Stored, targeted.Failed)
	case targeted.Unconfirmed+targeted.Failed > 0:
		return fmt.Errorf("of %d targeted stations, %d are unconfirmed and %d have failed", targeted.Total, targeted.Unconfirmed, targeted.Failed)
	}
	return nil
}

package coverage

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

const noTargetDescription = "no station of the roster is among its targets, or only revoked ones"

// Report is the result of a survey, or its progress.
type Report struct {
	// OrderID, Subject and TargetGroups are empty unless the report has one order.
	OrderID      string   `json:"order_id"`
	Subject      string   `json:"subject"`
	TargetGroups []string `json:"target_groups,omitempty"`
	// MissedSeal is true if any order has.
	MissedSeal bool `json:"missed_seal"`
	// Generation is that of the operator's peer.
	Generation     uint32           `json:"generation"`
	Nonce          string           `json:"nonce"`
	StartedAt      client.Timestamp `json:"started_at"`
	ElapsedSeconds float64          `json:"elapsed_s"`
	Finished       bool             `json:"finished"`
	// Counts covers every station, and Targeted those that an order targets.
	Counts   Counts  `json:"counts"`
	Targeted Counts  `json:"targeted_counts"`
	Orders   []Order `json:"orders"`
	// NoConsumerCount is the number of targeted stations at which an order is only stored because they have no consumer.
	NoConsumerCount int `json:"no_consumer_count"`
	// Versions is the number of receipts that state each version of the program.
	Versions map[string]int `json:"versions"`
	// Regions is sorted by name, and Stations is in the roster's order.
	Regions  []Region  `json:"regions"`
	Alarms   []string  `json:"alarms"`
	Stations []Station `json:"stations"`
}

// Order is the coverage of one order.
type Order struct {
	ID           string   `json:"id"`
	Subject      string   `json:"subject"`
	TargetGroups []string `json:"target_groups,omitempty"`
	// MissedSeal is true if the operator's peer holds the order and every other peer on its chain refuses it.
	MissedSeal bool `json:"missed_seal"`
	// Counts covers the stations that the order targets.
	Counts Counts `json:"counts"`
	// isKnown is true if the operator's peer holds the order.
	isKnown bool
	source  *client.Order
}

func (o *Order) formatShortID() string { return fmt.Sprintf("%.12s", o.ID) }

func (o *Order) targetsNobody() bool { return o.Counts.Total == o.Counts.Revoked }

// Region counts the stations of one region.
type Region struct {
	Name string `json:"name"`
	Counts
}

// Station is one row of the roster. Without a receipt, nothing is assumed: Generation is 0, Version is empty and no alarm is set.
type Station struct {
	Name     string `json:"name"`
	Serial   uint32 `json:"serial"`
	Region   string `json:"region"`
	Targeted bool   `json:"targeted"`
	// State is the worst among the orders that target the station or, if none does, among all.
	State State `json:"state"`
	// Detail explains the states that need attention.
	Detail string `json:"detail,omitempty"`
	// Results covers the orders that target the station, worst first. It is nil in a report of one order, and must not be modified.
	Results    []Result `json:"results,omitempty"`
	Generation uint32   `json:"generation,omitempty"`
	Version    string   `json:"version,omitempty"`
	// ForkAlarm is true if the station has seen a fork, or follows another branch than the operator's peer.
	ForkAlarm bool `json:"fork_alarm"`
	// Alarms lists the names of the station's conditions.
	Alarms []string `json:"alarms,omitempty"`
	// Signed is the station's receipt, or nil.
	Signed []byte `json:"-"`
}

// NeedsAttention reports whether the station's state does, or it has an alarm.
func (s *Station) NeedsAttention() bool { return s.State.NeedsAttention() || len(s.Alarms) > 0 }

// BuildReport returns what is known so far.
func (s *Survey) BuildReport() *Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.buildReport(s.orders, s.devices, s.status)
}

// BuildPartialReport returns what is known so far about those of orderIDs that are surveyed.
// fleet, and the status of the operator's peer, may be newer than the survey.
func (s *Survey) BuildPartialReport(orderIDs []string, fleet *roster.Roster, status client.Status) *Report {
	orders := slices.DeleteFunc(slices.Clone(s.orders), func(order client.Order) bool { return !slices.Contains(orderIDs, order.ID) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.buildReport(orders, fleet.Devices(), status)
}

// buildReport requires s.mutex.
func (s *Survey) buildReport(orders []client.Order, devices []*roster.Device, status client.Status) *Report {
	report := &Report{
		Generation: s.status.Generation, Nonce: s.latest.Nonce, StartedAt: client.Timestamp{Time: s.startedAt},
		ElapsedSeconds: s.updatedAt.Sub(s.startedAt).Round(100 * time.Millisecond).Seconds(), Finished: s.latest.Finished,
		Stations: make([]Station, len(devices)), Versions: map[string]int{},
	}
	if len(orders) == 1 {
		report.OrderID, report.Subject, report.TargetGroups = orders[0].ID, orders[0].Subject, orders[0].TargetGroups
	}
	resultIndexes := make([]int, len(orders))
	for index, order := range orders {
		missedSeal := slices.Contains(status.UnsealedOrders, order.ID)
		report.Orders = append(report.Orders, Order{ID: order.ID, Subject: order.Subject, TargetGroups: order.TargetGroups, MissedSeal: missedSeal, isKnown: order.Sequence != 0, source: &orders[index]})
		report.MissedSeal = report.MissedSeal || missedSeal
		resultIndexes[index], _ = slices.BinarySearch(s.sortedIDs, order.ID)
	}
	matcher, evaluations := newTargetMatcher(orders), map[evidence]*evaluation{}
	for index, device := range devices {
		known, signed := s.findEvidence(device)
		known.isTargeted = matcher.matchDevice(device)
		evaluated := evaluations[known]
		if evaluated == nil {
			evaluated = evaluateEvidence(known, report.Orders, resultIndexes)
			evaluations[known] = evaluated
		}
		evaluated.stationCount++
		station := Station{Name: device.Name, Serial: device.Serial, Region: device.Region, Targeted: len(evaluated.results) > 0, State: evaluated.state, Detail: evaluated.detail}
		if len(orders) > 1 {
			station.Results = evaluated.results
		}
		if signed != nil {
			station.Generation, station.Version, station.Signed = signed.Generation, signed.Version, signed.Signed
			station.ForkAlarm, station.Alarms = signed.ForkAlarm || signed.OtherBranch, s.listStationAlarms(&evaluatedReceipt{signed, evaluated})
			report.Versions[signed.Version]++
		}
		report.Stations[index] = station
	}
	for _, evaluated := range evaluations {
		report.addCounts(evaluated)
	}
	report.Regions, report.Alarms = report.CountRegions(func(*Station) bool { return true }), report.listAlarms(status.Problems)
	return report
}

// findEvidence leaves isTargeted unset. The receipt is nil if there is none.
func (s *Survey) findEvidence(device *roster.Device) (evidence, *receipt) {
	switch surveyed, signed := s.fleet.FindBySerial(device.Serial), s.receipts[device.Serial]; {
	case !device.HasDeviceKey():
		return evidence{state: StateUnconfirmed, detail: "no key in the roster"}, nil
	case surveyed == nil || surveyed.DeviceKey != device.DeviceKey:
		return evidence{state: StateUnconfirmed, detail: "enrolled after the survey started"}, nil
	case s.isRevoked[device.Serial]:
		return evidence{state: StateRevoked, detail: "enroll a replacement, or remove its row"}, nil
	case signed == nil:
		return evidence{state: StateUnconfirmed, detail: "no receipt"}, nil
	default:
		return evidence{results: signed.sharedResults}, signed
	}
}

func (r *Report) addCounts(evaluated *evaluation) {
	r.Counts.addStations(evaluated.state, evaluated.stationCount)
	if len(evaluated.results) > 0 {
		r.Targeted.addStations(evaluated.state, evaluated.stationCount)
	}
	if evaluated.hasNoConsumer {
		r.NoConsumerCount += evaluated.stationCount
	}
	for _, result := range evaluated.results {
		for _, index := range result.Orders {
			r.Orders[index].Counts.addStations(result.State, evaluated.stationCount)
		}
	}
}

// CountRegions counts the stations that isIncluded selects. The result is sorted by name.
func (r *Report) CountRegions(isIncluded func(*Station) bool) []Region {
	counts := map[string]*Counts{}
	for index := range r.Stations {
		if station := &r.Stations[index]; isIncluded(station) {
			if counts[station.Region] == nil {
				counts[station.Region] = new(Counts)
			}
			counts[station.Region].addStations(station.State, 1)
		}
	}
	regions := make([]Region, 0, len(counts))
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		regions = append(regions, Region{name, *counts[name]})
	}
	return regions
}

// describeOrders names the first orders that isIncluded selects, or returns "".
func (r *Report) describeOrders(isIncluded func(*Order) bool) string {
	var names []string
	for index := range r.Orders {
		if order := &r.Orders[index]; isIncluded(order) {
			names = append(names, fmt.Sprintf("order %s %q", order.formatShortID(), order.Subject))
		}
	}
	return joinFirst(names, ", ")
}

// CheckGoal returns an error unless each order is stored or applied at every station that it targets,
// or applied if requiresApplied is set. Revoked stations do not count, but every order needs another.
func (r *Report) CheckGoal(requiresApplied bool) error {
	if names := r.describeOrders((*Order).targetsNobody); names != "" {
		return fmt.Errorf("%s: %s", names, noTargetDescription)
	}
	shortCount, expected := r.Targeted.CountExceptions(), "stored or applied"
	if requiresApplied {
		shortCount, expected = shortCount+r.Targeted.Stored, "applied"
	}
	if shortCount > 0 {
		return fmt.Errorf("of %d targeted stations, %d are not in the state %s: %s", r.Targeted.Total, shortCount, expected, r.Targeted.formatStates())
	}
	return nil
}

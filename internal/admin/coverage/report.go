package coverage

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

// Report is the result of a survey, or its progress.
type Report struct {
	// OrderID, Subject and TargetGroups are empty unless the report has one order.
	OrderID      string   `json:"order_id"`
	Subject      string   `json:"subject"`
	TargetGroups []string `json:"target_groups,omitempty"`
	// MissedSeal is true if any order has.
	MissedSeal bool `json:"missed_seal"`
	// Generation is that of the operator's peer. Nonce and StartedAt are empty until the survey has started.
	Generation     uint32           `json:"generation"`
	Nonce          string           `json:"nonce"`
	StartedAt      client.Timestamp `json:"started_at,omitzero"`
	ElapsedSeconds float64          `json:"elapsed_s"`
	Finished       bool             `json:"finished"`
	// SignedOrderIDs lists the orders that Station.Signed covers, which may be more than Orders.
	SignedOrderIDs []string `json:"-"`
	// Counts covers every station, and Targeted those that an order targets.
	Counts   Counts  `json:"counts"`
	Targeted Counts  `json:"targeted_counts"`
	Orders   []Order `json:"orders"`
	// NoConsumerCount is the number of targeted stations at which an order is only stored because they have no consumer.
	NoConsumerCount int `json:"no_consumer_count"`
	// Versions is the number of receipts that state each version of the program.
	Versions map[string]int `json:"versions"`
	// UnrankedCount is the number of stations with LacksRanks.
	UnrankedCount int `json:"lacks_ranks_count"`
	// Explanations has one line for each reason of a fixed meaning that a targeted station states.
	Explanations []string `json:"explanations,omitempty"`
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
	isKnown                bool
	isCommand, isTombstone bool
	// unknownTargets names the targets that no station of the roster has.
	unknownTargets string
	// lacksConsumer and targetsClone are true if a targeted station has the alarm no_consumer for this order, or cloned_identity.
	lacksConsumer, targetsClone bool
}

func (o *Order) formatShortID() string { return fmt.Sprintf("%.12s", o.ID) }

func (o *Order) formatName() string { return fmt.Sprintf("order %s %q", o.formatShortID(), o.Subject) }

// expectsConsumer is false for an order to every device, which also reaches relays and tablets.
func (o *Order) expectsConsumer() bool { return len(o.TargetGroups) > 0 || !o.isKnown }

// Region counts the stations of one region.
type Region struct {
	Name string `json:"name"`
	Counts
}

// Station is one row of the roster. Without a receipt in this survey, Generation is 0, Version is empty and the only alarm is cloned_identity.
type Station struct {
	Name     string `json:"name"`
	Serial   uint32 `json:"serial"`
	Region   string `json:"region"`
	Targeted bool   `json:"targeted"`
	// State is the worst among the orders that target the station or, if none does, among all.
	State State `json:"state"`
	// Detail explains the states that need attention, and dates those from earlier receipts.
	Detail string `json:"detail,omitempty"`
	// Silent is true if the station was asked, and has not answered.
	Silent bool `json:"silent,omitempty"`
	// EarlierReceiptAt is set if the results are from earlier surveys. It is the time of the oldest receipt.
	EarlierReceiptAt client.Timestamp `json:"earlier_receipt_at,omitzero"`
	// LacksRanks is true if the station's release compares orders by issue time, and refuses tombstones.
	LacksRanks bool `json:"lacks_ranks,omitempty"`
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

// NeedsAttention reports whether the station's state does, or it is silent or has an alarm.
func (s *Station) NeedsAttention() bool {
	return s.State.NeedsAttention() || s.Silent || len(s.Alarms) > 0
}

// BuildReport returns what is known so far.
func (s *Survey) BuildReport() *Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fleet, devices, status := s.fleet, s.devices, s.status
	report := &Report{
		Generation: s.status.Generation, Nonce: s.latest.Nonce, StartedAt: client.Timestamp{Time: s.startedAt},
		ElapsedSeconds: s.updatedAt.Sub(s.startedAt).Round(100 * time.Millisecond).Seconds(), Finished: s.latest.Finished,
		Stations: make([]Station, len(devices)), Versions: map[string]int{}, SignedOrderIDs: s.signedIDs,
	}
	for _, order := range s.orders {
		missedSeal := slices.Contains(status.UnsealedOrders, order.ID)
		report.Orders = append(report.Orders, Order{
			ID: order.ID, Subject: order.Subject, TargetGroups: order.TargetGroups, MissedSeal: missedSeal,
			isKnown: order.Sequence != 0, isCommand: order.OneShot, isTombstone: order.Tombstone,
		})
		report.MissedSeal = report.MissedSeal || missedSeal
	}
	orders := report.Orders
	if len(orders) == 1 {
		report.OrderID, report.Subject, report.TargetGroups = orders[0].ID, orders[0].Subject, orders[0].TargetGroups
	}
	matcher, evaluations := newTargetMatcher(s.orders), map[evidence]*evaluation{}
	for index, device := range devices {
		known, signed := s.findEvidence(device)
		if known.targeting = matcher.matchDevice(device); signed == nil || slices.ContainsFunc(*known.results, mayReplaceApplied) {
			known.saved, known.replaced = s.findSavedResults(device), s.findReplacedResults(device)
		}
		evaluated := evaluations[known]
		if evaluated == nil {
			evaluated = s.evaluateEvidence(known, orders, status.UnsealedOrders)
			evaluations[known] = evaluated
		}
		evaluated.stationCount++
		station := Station{Name: device.Name, Serial: device.Serial, Region: fleet.GetRegionName(device.Region), Targeted: len(evaluated.results) > 0, State: evaluated.state, Detail: evaluated.detail}
		if station.Silent, station.EarlierReceiptAt = known.isSilent, evaluated.earlierAt; len(orders) > 1 {
			station.Results = evaluated.results
		}
		if signed != nil {
			station.Generation, station.Version, station.Signed = signed.Generation, signed.Version, signed.Signed
			station.ForkAlarm, station.Alarms = signed.ForkAlarm || signed.OtherBranch, s.listStationAlarms(&evaluatedReceipt{signed, evaluated})
			report.Versions[signed.Version]++
			if station.LacksRanks = signed.LacksRanks; signed.LacksRanks {
				report.UnrankedCount++
			}
			evaluated.hasClone = evaluated.hasClone || signed.ClonedAlarm
		} else if evaluated.hasClone {
			station.Alarms = []string{alarmClonedIdentity}
		}
		report.Stations[index] = station
	}
	for _, evaluated := range evaluations {
		report.addCounts(evaluated)
	}
	for index := range orders {
		orders[index].unknownTargets = matcher.describeUnmatched(orders[index].TargetGroups)
	}
	report.Regions, report.Alarms = report.countRegions(), report.listAlarms(status.Problems)
	report.Alarms = append(report.Alarms, s.listSavedAlarms(report)...)
	slices.Sort(report.Explanations)
	return report
}

// findEvidence leaves targeting, saved and replaced unset. The receipt is nil if this survey has none.
func (s *Survey) findEvidence(device *roster.Device) (evidence, *receipt) {
	absent := evidence{state: StateUnconfirmed, isSilent: true, detail: "no receipt", absence: "no answer yet"}
	switch signed := s.receipts[device.Serial]; {
	case !device.HasDeviceKey():
		return evidence{state: StateUnconfirmed, detail: "no key in the roster"}, nil
	case s.isRevoked[device.Serial]:
		return evidence{state: StateRevoked, detail: "enroll a replacement, or remove its row"}, nil
	case signed != nil:
		return evidence{results: signed.sharedResults, lacksRanks: signed.LacksRanks}, signed
	case s.latest.Finished:
		absent.absence = "not answering now"
	}
	absent.results = s.findSavedResults(device)
	return absent, nil
}

func mayReplaceApplied(result client.OrderResult) bool {
	return result.State != client.ReceiptApplied && result.State != client.ReceiptUntargeted
}

func (r *Report) addCounts(evaluated *evaluation) {
	r.Counts.AddStations(evaluated.state, !evaluated.earlierAt.IsZero(), evaluated.stationCount)
	if len(evaluated.results) > 0 {
		r.Targeted.AddStations(evaluated.state, !evaluated.earlierAt.IsZero(), evaluated.stationCount)
	}
	if evaluated.hasNoConsumer {
		r.NoConsumerCount += evaluated.stationCount
	}
	for _, result := range evaluated.results {
		r.addExplanation(result.Detail)
		for _, index := range result.Orders {
			order := &r.Orders[index]
			order.Counts.AddStations(result.State, !result.EarlierReceiptAt.IsZero(), evaluated.stationCount)
			order.lacksConsumer = order.lacksConsumer || isWithoutConsumer(result.State, result.Detail) && order.expectsConsumer()
			order.targetsClone = order.targetsClone || evaluated.hasClone
		}
	}
}

// countRegions returns the regions sorted by name.
func (r *Report) countRegions() []Region {
	counts := map[string]*Counts{}
	for index := range r.Stations {
		station := &r.Stations[index]
		if counts[station.Region] == nil {
			counts[station.Region] = new(Counts)
		}
		counts[station.Region].AddStations(station.State, !station.EarlierReceiptAt.IsZero(), 1)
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
			names = append(names, order.formatName())
		}
	}
	return joinFirst(names, ", ")
}

// Package surveyrun measures a survey in the simulator: it cuts stations off, surveys a later order,
// and compares the operator's list of unconfirmed stations with the truth.
package surveyrun

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

// The targets.
const (
	Deadline      = time.Minute
	LeafByteLimit = 2000
)

// drainTime follows the end of the survey, so that the bytes of late polls are counted.
const drainTime = 5 * time.Second

// Options describes the survey.
type Options struct {
	// OperatorGroup names the group whose last peer surveys.
	OperatorGroup string
	// CutOffCount random honest peers lose their link at time 0.
	CutOffCount int
	// StartAt is the scenario time of the survey, which covers OrderCount of the published orders, from OrderIndex.
	StartAt                time.Duration
	OrderIndex, OrderCount int
	// IsStateSurvey asks for the stations' heads instead.
	IsStateSurvey bool
	Simulator     simulator.Options
}

// Report is the outcome. All figures are simulated.
type Report struct {
	Scenario    string `json:"scenario"`
	Seed        int64  `json:"seed"`
	PeerCount   int    `json:"peer_count"`
	CutOffCount int    `json:"cut_off_count"`
	// Hidden lists the honest peers that are confirmed without holding the order, or although they are cut off.
	Hidden []int `json:"hidden"`
	// Misreported lists the honest peers that are unconfirmed although they are neither cut off nor incomplete.
	Misreported []int `json:"misreported"`
	// IncompleteCount honest peers have rightly stated that they lack a surveyed order.
	IncompleteCount int `json:"incomplete_count"`
	// Isolated lists those of Misreported that have no honest relay as a neighbor at the end.
	Isolated []int `json:"isolated"`
	// ExactAfterSeconds is when the list became exact, or -1. FinishedAfterSeconds is when the survey ended.
	ExactAfterSeconds    float64 `json:"exact_after_s"`
	FinishedAfterSeconds float64 `json:"finished_after_s"`
	// UnconfirmedCounts is the number of unconfirmed honest peers after each second.
	UnconfirmedCounts     []int         `json:"unconfirmed_counts"`
	OperatorBytes         uint64        `json:"operator_bytes"`
	InvalidReceiptCount   uint64        `json:"invalid_receipt_count"`
	Groups                []GroupReport `json:"groups"`
	LeavesAboveLimitCount int           `json:"leaves_above_limit_count"`
	// ForwardingLeafBytes has the bytes of each of those leaves that forwarded the survey.
	ForwardingLeafBytes []uint64 `json:"forwarding_leaf_bytes,omitempty"`
	// Delivery is the verdict on the scenario's own promises, if the run was finished.
	Delivery string `json:"delivery,omitempty"`
}

// GroupReport has the survey bytes of an honest group, sent plus received; see survey.Counters.WireBytes.
type GroupReport struct {
	Name           string `json:"name"`
	IsLeaf         bool   `json:"leaf"`
	PeerCount      int    `json:"peer_count"`
	ForwarderCount int    `json:"forwarder_count"`
	MeanBytes      uint64 `json:"mean_bytes"`
	P99Bytes       uint64 `json:"p99_bytes"`
	MaxBytes       uint64 `json:"max_bytes"`
}

// Check returns an error for each target that was missed.
func (r *Report) Check() error {
	var failures []error
	if len(r.Hidden)+len(r.Misreported) > 0 || r.FinishedAfterSeconds > Deadline.Seconds() {
		failures = append(failures, fmt.Errorf("after %g s, %d peers are wrongly confirmed and %d wrongly unconfirmed, expected none within %v",
			r.FinishedAfterSeconds, len(r.Hidden), len(r.Misreported), Deadline))
	}
	if r.LeavesAboveLimitCount > 0 {
		failures = append(failures, fmt.Errorf("%d leaves used %d bytes or more", r.LeavesAboveLimitCount, LeafByteLimit))
	}
	return errors.Join(failures...)
}

// Run is a simulation with one survey.
type Run struct {
	*simulator.Simulation
	plan     *scenario.Plan
	options  Options
	operator int
	isCutOff []bool
	orderIDs []record.OrderID
}

// New adds the operator and the outages to plan.
func New(plan *scenario.Plan, options Options) (*Run, error) {
	groupIndex := plan.Scenario.FindGroup(options.OperatorGroup)
	if groupIndex < 0 || !plan.Scenario.Groups[groupIndex].IsHonest() {
		return nil, fmt.Errorf("operator group %q is not an honest group of scenario %s", options.OperatorGroup, plan.Scenario.Name)
	}
	if index := plan.HistoryCount + options.OrderIndex + options.OrderCount - 1; options.OrderIndex < 0 || options.OrderCount < 1 ||
		index >= len(plan.Orders) || plan.Orders[index].At > options.StartAt {
		return nil, fmt.Errorf("scenario %s does not publish %d orders from index %d before the survey at %v", plan.Scenario.Name, options.OrderCount, options.OrderIndex, options.StartAt)
	}
	r := &Run{plan: plan, options: options, operator: -1, isCutOff: make([]bool, len(plan.Peers))}
	// Peers that stop would be unconfirmed too, and those at which an order enters would hold it.
	isExcluded := make([]bool, len(plan.Peers))
	for _, action := range plan.Actions {
		isExcluded[action.Peer] = isExcluded[action.Peer] || action.Type != scenario.ActionStart
	}
	for index, end := plan.GetPeerRange(groupIndex); index < end; index++ {
		if plan.Peers[index].Running.Covers(scenario.Interval{Start: 0, End: plan.End}) {
			r.operator = index
		}
	}
	if r.operator < 0 {
		return nil, fmt.Errorf("no peer of group %q runs throughout the scenario", options.OperatorGroup)
	}
	plan.Operators = []int{r.operator}
	remainingCount := options.CutOffCount
	for _, index := range plan.NewRandom("cut-off", 0).Perm(len(plan.Peers)) {
		if remainingCount > 0 && plan.GetGroup(index).IsHonest() && !isExcluded[index] && index != r.operator {
			r.isCutOff[index], remainingCount = true, remainingCount-1
			plan.Peers[index].Outages = scenario.Intervals{{Start: 0, End: scenario.Forever}}
		}
	}
	if remainingCount != 0 {
		return nil, fmt.Errorf("cannot cut off %d peers: %d are eligible", options.CutOffCount, options.CutOffCount-remainingCount)
	}
	r.Simulation = simulator.New(plan, options.Simulator)
	return r, nil
}

// Survey runs the simulation until shortly after the end of the survey.
func (r *Run) Survey(ctx context.Context) (*Report, error) {
	if err := r.RunUntil(ctx, r.options.StartAt); err != nil {
		return nil, err
	}
	request := r.buildRequest()
	if !r.options.IsStateSurvey {
		r.orderIDs = request.OrderIDs
	}
	var collection *survey.Collection
	var err error
	r.CallPeer(r.operator, func(now time.Duration, core *peer.Peer) { collection, err = core.StartSurvey(now, request) })
	if collection == nil {
		return nil, errors.Join(fmt.Errorf("peer %d did not start the survey at %v", r.operator, r.options.StartAt), err)
	}
	report := &Report{
		Scenario: r.plan.Scenario.Name, Seed: r.plan.Scenario.Seed, PeerCount: len(r.plan.Peers), CutOffCount: r.options.CutOffCount, ExactAfterSeconds: -1,
		Isolated: []int{},
	}
	var elapsed time.Duration
	for len(report.UnconfirmedCounts) == 0 || !collection.IsFinished() {
		elapsed += time.Second
		if err := r.RunUntil(ctx, r.options.StartAt+elapsed); err != nil {
			return nil, err
		}
		r.compareReceipts(report, collection)
		if report.FinishedAfterSeconds = elapsed.Seconds(); report.ExactAfterSeconds < 0 && len(report.Hidden)+len(report.Misreported) == 0 {
			report.ExactAfterSeconds = elapsed.Seconds()
		}
	}
	if err := r.RunUntil(ctx, r.options.StartAt+elapsed+drainTime); err != nil {
		return nil, err
	}
	r.measurePeers(report, collection)
	return report, nil
}

func (r *Run) buildRequest() survey.Request {
	signed := r.GetWorkload()
	request := survey.Request{IssuedAt: signed.GetIssuedAt(r.options.StartAt), Duration: survey.DefaultDuration}
	for index := range r.options.OrderCount {
		request.OrderIDs = append(request.OrderIDs, signed.Orders[r.plan.HistoryCount+r.options.OrderIndex+index].ID)
	}
	if survey.SortOrderIDs(request.OrderIDs); r.options.IsStateSurvey {
		request.OrderIDs = []record.OrderID{survey.StateID}
	}
	for index := range r.plan.Peers {
		request.Stations = append(request.Stations, survey.Station{Serial: workload.GetSerial(index), Key: signed.Enroll(index).Certificate.DeviceKey})
	}
	return request
}

func isConfirmed(receipt *survey.Receipt) bool {
	return receipt != nil && !receipt.Results.Contains(survey.StateMissing)
}

func listResults(receipt *survey.Receipt) survey.Results {
	if receipt.Heads != nil {
		return receipt.Heads.Results
	}
	return receipt.Results
}

// isInventedResult reports a state that no simulated consumer causes, since each reports every order as applied.
func isInventedResult(result survey.Result) bool {
	return result.State == survey.StateStored || result.State == survey.StateFailed
}

func (r *Run) compareReceipts(report *Report, collection *survey.Collection) {
	report.Hidden, report.Misreported, report.IncompleteCount = []int{}, []int{}, 0
	for index := range r.plan.Peers {
		switch receipt := collection.FindReceipt(workload.GetSerial(index)); {
		case !r.plan.GetGroup(index).IsHonest():
		case receipt != nil && (r.isCutOff[index] || slices.ContainsFunc(listResults(receipt), isInventedResult)):
			report.Hidden = append(report.Hidden, index)
		case !r.isCutOff[index] && !isConfirmed(receipt):
			isIncomplete := false
			if receipt != nil {
				r.CallPeer(index, func(_ time.Duration, core *peer.Peer) { isIncomplete = r.lacksOrder(core) })
			}
			if isIncomplete {
				report.IncompleteCount++
			} else {
				report.Misreported = append(report.Misreported, index)
			}
		}
	}
	report.UnconfirmedCounts = append(report.UnconfirmedCounts, r.options.CutOffCount+report.IncompleteCount+len(report.Misreported))
}

func (r *Run) lacksOrder(core *peer.Peer) bool {
	return slices.ContainsFunc(r.orderIDs, func(id record.OrderID) bool { return !core.OrderSet().IsDurable(id) })
}

func (r *Run) isHonestRelay(neighbor peer.NeighborStatus) bool {
	index, _ := r.GetWorkload().FindPeer(neighbor.Certificate.Serial)
	return r.plan.GetGroup(index).IsHonest() && !r.isCutOff[index] && link.ConvertClass(neighbor.Certificate.Link).IsRelay
}

func (r *Run) measurePeers(report *Report, collection *survey.Collection) {
	for groupIndex := range r.plan.Scenario.Groups {
		group := &r.plan.Scenario.Groups[groupIndex]
		result := GroupReport{Name: group.Name, IsLeaf: !link.ConvertClass(record.LinkClass{UplinkKbit: group.Link.UpKbit, DownlinkKbit: group.Link.DownKbit, Metered: group.Metered}).IsRelay}
		var sizes []uint64
		for index, end := r.plan.GetPeerRange(groupIndex); index < end; index++ {
			r.CallPeer(index, func(now time.Duration, core *peer.Peer) {
				status := core.Status(now)
				counters := status.Surveys
				if slices.Contains(report.Misreported, index) && !slices.ContainsFunc(status.Neighbors, r.isHonestRelay) {
					report.Isolated = append(report.Isolated, index)
				}
				report.InvalidReceiptCount += counters.InvalidReceipts
				if isConfirmed(collection.FindReceipt(workload.GetSerial(index))) && r.lacksOrder(core) && !r.isCutOff[index] {
					report.Hidden = append(report.Hidden, index)
				}
				if index == r.operator {
					report.OperatorBytes = counters.WireBytes
					return
				}
				sizes = append(sizes, counters.WireBytes)
				result.MeanBytes += counters.WireBytes
				result.ForwarderCount += int(counters.JoinedSurveys)
				if result.IsLeaf && counters.WireBytes >= LeafByteLimit {
					if report.LeavesAboveLimitCount++; counters.JoinedSurveys > 0 {
						report.ForwardingLeafBytes = append(report.ForwardingLeafBytes, counters.WireBytes)
					}
				}
			})
		}
		if result.PeerCount = len(sizes); len(sizes) > 0 {
			slices.Sort(sizes)
			result.MeanBytes, result.P99Bytes, result.MaxBytes = result.MeanBytes/uint64(len(sizes)), sizes[len(sizes)*99/100], sizes[len(sizes)-1]
			report.Groups = append(report.Groups, result)
		}
	}
}

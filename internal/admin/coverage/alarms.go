package coverage

import (
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/slicesx"
)

const alarmClonedIdentity = "cloned_identity"

type evaluatedReceipt struct {
	*receipt
	*evaluation
}

// conditions lists the alarms of a station, with the text that follows their count in Report.Alarms.
// A receipt is from any moment of the survey, so it is compared with every state that the operator's peer had meanwhile.
var conditions = []struct {
	name, description string
	isRaised          func(*Survey, *evaluatedReceipt) bool
}{
	{"fork", "have seen a fork of the chain, or follow another branch; confirm the true chain with the administrators and pin it there",
		func(_ *Survey, r *evaluatedReceipt) bool { return r.ForkAlarm || r.OtherBranch }},
	{"old_generation", "are on an older generation than this peer",
		func(s *Survey, r *evaluatedReceipt) bool { return r.Generation < s.initialGeneration }},
	{"new_generation", "are on a newer generation than this peer",
		func(s *Survey, r *evaluatedReceipt) bool { return r.Generation > s.status.Generation }},
	{"unsealed_orders", "hold orders that missed the seal of a rotation; 'quorumcast status' lists them there",
		func(_ *Survey, r *evaluatedReceipt) bool { return r.UnsealedAlarm }},
	{"disk", "cannot write to their disk",
		func(_ *Survey, r *evaluatedReceipt) bool { return r.DiskAlarm }},
	{"recovering", "started on an empty or restored disk, and are still recovering; 'quorumcast status' there says what they wait for",
		func(_ *Survey, r *evaluatedReceipt) bool { return r.RecoveringAlarm }},
	{"no_consumer", "are targeted by name or group but have no consumer, so nothing acts on the order; start their consumers",
		func(_ *Survey, r *evaluatedReceipt) bool { return r.isConsumerExpected }},
	{"successor_overdue", "know of a later order with the same subject, whose payload is overdue",
		func(_ *Survey, r *evaluatedReceipt) bool { return r.SuccessorOverdueAlarm }},
	{alarmClonedIdentity, "share their key with another device, for which their receipt says nothing; enroll one of the two again",
		func(_ *Survey, r *evaluatedReceipt) bool { return r.ClonedAlarm }},
	{"not_current", "have no recent checkpoint of a witness, so they may lack newer orders",
		func(_ *Survey, r *evaluatedReceipt) bool { return r.NotCurrentAlarm }},
	{"lacks_ranks", "run a release that refuses tombstones, system orders and compressed orders and compares issue times, so they may act on another order of this subject; upgrade them",
		func(_ *Survey, r *evaluatedReceipt) bool { return r.LacksRanks && r.needsRanks }},
	{survey.FaultDrifted, "report equipment that has left its setpoint; it is not moved back, so check it",
		func(_ *Survey, r *evaluatedReceipt) bool { return slices.Contains(r.faults, survey.FaultDrifted) }},
	{survey.FaultUnreadable, "cannot read equipment that has a setpoint; check it and its connection",
		func(_ *Survey, r *evaluatedReceipt) bool { return slices.Contains(r.faults, survey.FaultUnreadable) }},
	{survey.FaultUnmonitored, "no longer report equipment that has a setpoint, since its consumer has stopped; start that",
		func(_ *Survey, r *evaluatedReceipt) bool { return slices.Contains(r.faults, survey.FaultUnmonitored) }},
	{"earlier_orders", "hold what was surveyed, but not the same orders of the 24 hours before it as this peer",
		func(s *Survey, r *evaluatedReceipt) bool {
			return s.latest.Earlier != nil && !r.EarlierUnknown && !s.isOwnEarlier[r.Earlier] &&
				!slices.ContainsFunc(*r.sharedResults, func(result client.OrderResult) bool { return result.State == client.ReceiptMissing })
		}},
}

func (s *Survey) listStationAlarms(signed *evaluatedReceipt) (names []string) {
	for _, condition := range conditions {
		if condition.isRaised(s, signed) {
			names = append(names, condition.name)
		}
	}
	return names
}

// ListAlarms returns the names of the alarms of a receipt outside a Survey. generation is that of the operator's peer.
func ListAlarms(signed *client.Receipt, generation uint32, lacksConsumer, needsRanks bool, faults []string) []string {
	s := &Survey{initialGeneration: generation, status: client.Status{Generation: generation}}
	return s.listStationAlarms(&evaluatedReceipt{&receipt{Receipt: *signed}, &evaluation{isConsumerExpected: lacksConsumer, needsRanks: needsRanks, faults: faults}})
}

// DescribeAlarm returns the text that follows a number of stations with the alarm, or "".
func DescribeAlarm(name string) string {
	for _, condition := range conditions {
		if condition.name == name {
			return condition.description
		}
	}
	return ""
}

func (r *Report) listAlarms(problems []client.Problem) []string {
	alarms := []string{}
	addOrderAlarm := func(description string, isRaised func(*Order) bool) {
		if names := r.describeOrders(isRaised); names != "" {
			alarms = append(alarms, names+": "+description)
		}
	}
	addOrderAlarm("missed the seal of a rotation, so stations that lack it refuse it; adopt it with 'quorumcast supplement create'",
		func(order *Order) bool { return order.MissedSeal })
	addOrderAlarm("this peer does not hold the order, so its subject and targets are unknown", func(order *Order) bool { return !order.isKnown })
	alarms = append(alarms, r.listGaps((*Order).describeRosterGap)...)
	alarms = append(alarms, slicesx.Map(problems, DescribeProblem)...)
	stationCounts := map[string]int{}
	for index := range r.Stations {
		for _, name := range r.Stations[index].Alarms {
			stationCounts[name]++
		}
	}
	for _, condition := range conditions {
		if count := stationCounts[condition.name]; count > 0 {
			alarms = append(alarms, fmt.Sprintf("%s: %d of %d stations %s", condition.name, count, r.Counts.Total, condition.description))
		}
	}
	return alarms
}

// DescribeProblem returns the alarm for a problem of the operator's own peer.
func DescribeProblem(problem client.Problem) string { return "this peer: " + problem.Message }

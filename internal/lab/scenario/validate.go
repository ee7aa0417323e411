package scenario

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// Limits of a scenario.
const (
	// maxPeerCount is the number of peers that the virtual address space holds.
	maxPeerCount = 1 << 20
	// maxOrderCount limits the history and the published orders together.
	maxOrderCount = 2_000_000
	// administratorCount is the size of every generation of administrators.
	administratorCount = 5

	maxGroupCount   = 256
	maxNameLength   = 32
	maxPayloadSize  = 65536
	maxSubjectCount = 1_000_000
	maxOutageCount  = 10_000_000
	maxSeconds      = 10 * 366 * 86400
	maxMilliseconds = 3_600_000
	minRate         = 0.001
	maxRate         = 1e9
	maxRateFactor   = 1000
)

// validator keeps the first error of a series of checks.
type validator struct {
	scenario *Scenario
	err      error
}

// Validate checks every value and reference. An error names the path of the key.
func (s *Scenario) Validate() error {
	v := &validator{scenario: s}
	v.require(!strings.ContainsFunc(s.Name, unicode.IsControl), "name", "%q contains a control character", s.Name)
	v.checkRange("warmup_s", s.WarmupSeconds, 0, maxSeconds)
	v.checkRange("duration_s", s.DurationSeconds, 0, maxSeconds)
	v.checkLoss("loss", s.Loss)
	v.require(len(s.Groups) > 0 && len(s.Groups) <= maxGroupCount, "groups", "%d groups, expected 1 to %d", len(s.Groups), maxGroupCount)
	if v.err != nil {
		return v.err
	}
	var peerCount, seedCount, orderCount float64
	for index := range s.Groups {
		v.checkGroup(index)
		peerCount += float64(s.Groups[index].Count)
		seedCount += float64(s.Groups[index].SeedCount)
	}
	v.checkCells()
	v.require(peerCount <= maxPeerCount, "groups", "the sum of count is %.0f, above the limit of %d", peerCount, maxPeerCount)
	v.require(seedCount > 0, "groups", "no group has a seed_count, so no peer can join")
	if s.History != nil {
		v.checkStream("history", s.History.Stream)
		v.checkRange("history.days", s.History.Days, minRate, maxSeconds/86400)
		orderCount += float64(s.History.Count)
	}
	var outageCount float64
	for index, event := range s.Events {
		v.checkEvent(fmt.Sprintf("events[%d]", index), &event)
		orderCount += float64(event.Count)
		if event.Type == EventChurn && v.err == nil {
			outageCount += peerCount * event.Percent / 100 * (event.UntilSeconds - event.AtSeconds) / (event.MeanUpSeconds + event.MeanDownSeconds)
		}
	}
	v.require(orderCount <= maxOrderCount, "events", "the sum of count is %.0f, above the limit of %d", orderCount, maxOrderCount)
	v.require(outageCount <= maxOutageCount, "events", "mean_up_s and mean_down_s give up to %.0f outages, above the limit of %d", outageCount, maxOutageCount)
	return v.err
}

func (v *validator) checkGroup(index int) {
	group, path := &v.scenario.Groups[index], fmt.Sprintf("groups[%d]", index)
	isPrintable := !strings.ContainsFunc(group.Name, unicode.IsControl)
	v.require(group.Name != "" && len(group.Name) <= maxNameLength && isPrintable, path+".name", "%.40q is not 1 to %d printable bytes", group.Name, maxNameLength)
	v.require(v.scenario.FindGroup(group.Name) == index, path+".name", "%q is the name of an earlier group", group.Name)
	v.checkRange(path+".count", float64(group.Count), 1, maxPeerCount)
	v.checkLink(path+".link", group.Link)
	v.checkRange(path+".nat_timeout_s", group.NATTimeoutSeconds, minRate, maxSeconds)
	v.require(group.NAT || !group.LossBeforeNAT, path+".loss_before_nat", "requires nat")
	v.checkRange(path+".declared_rate_factor", group.DeclaredRateFactor, minRate, maxRateFactor)
	v.require(!group.Undeclared || group.DeclaredRateFactor == 1, path+".declared_rate_factor", "an undeclared group states no rate")
	v.checkRange(path+".hostile_from_s", group.HostileFromSeconds, 0, maxSeconds)
	v.require(group.HostileFromSeconds == 0 || !group.IsHonest(), path+".hostile_from_s", "requires a hostile behavior")
	v.require(group.NAT || !group.NATSymmetric, path+".nat_symmetric", "requires nat")
	v.require(!group.UDPBlocked || group.IsHonest() && group.SeedCount == 0, path+".udp_blocked", "requires an honest group without seeds")
	v.checkRange(path+".verify_ms", group.VerifyMilliseconds, 0, maxMilliseconds)
	v.checkRange(path+".fsync_ms", group.FsyncMilliseconds, 0, maxMilliseconds)
	v.checkRange(path+".seed_count", float64(group.SeedCount), 0, float64(group.Count))
	v.keep(checkChoice(path+".behavior", group.Behavior, BehaviorHonest, BehaviorForge, BehaviorOutsider, BehaviorDrop,
		BehaviorStall, BehaviorEclipse, BehaviorDelay, BehaviorCensor, BehaviorLie, BehaviorReplay, BehaviorLeech, BehaviorRemovedKeys))
	v.checkRange(path+".forged_per_s", group.ForgedPerSecond, 0, maxRate)
	isForger := group.Behavior == BehaviorForge || group.Behavior == BehaviorOutsider
	v.require(group.ForgedPerSecond == 0 || isForger, path+".forged_per_s", "requires the behavior forge or outsider")
	if group.Target != "" {
		v.require(!group.IsHonest(), path+".target", "requires a hostile behavior")
		v.checkGroupName(path+".target", group.Target)
	}
	v.checkRange(path+".zones", float64(group.ZoneCount), 0, maxPeerCount)
	v.checkRange(path+".missed_hours", group.MissedHours, 0, maxSeconds/3600)
	v.checkRange(path+".clock_offset_s", group.ClockOffsetSeconds, -9e9, 9e9)
}

func (v *validator) checkEvent(path string, event *Event) {
	v.checkRange(path+".at_s", event.AtSeconds, 0, maxSeconds)
	switch event.Type {
	case EventPublish:
		v.checkStream(path, event.Stream)
		v.checkRange(path+".per_minute", event.PerMinute, 1e-6, maxRate)
		v.require(float64(event.Count)/event.PerMinute*60 <= maxSeconds, path+".per_minute", "%g makes the stream longer than %d s", event.PerMinute, maxSeconds)
		v.checkEntryGroup(path+".from", event.From)
	case EventRotate:
		v.checkRange(path+".replace", float64(event.Replace), 0, administratorCount)
		v.checkEntryGroup(path+".from", event.From)
	case EventPartition:
		v.require(len(event.Sides) >= 2, path+".sides", "%d sides, expected at least 2", len(event.Sides))
		v.checkGroupNames(path+".sides", slices.Concat(event.Sides...))
	case EventHeal:
	case EventStop:
		v.checkGroupNames(path+".groups", event.Groups)
		v.checkRange(path+".percent", event.Percent, 0, 100)
		v.keep(checkChoice(path+".mode", event.Mode, StopKill, StopPowerLoss, StopPause))
	case EventStart:
		v.checkGroupNames(path+".groups", event.Groups)
		v.keep(checkChoice(path+".disk", event.Disk, DiskKept, DiskEmpty, DiskOld))
	case EventChurn:
		v.checkGroupNames(path+".groups", event.Groups)
		v.checkRange(path+".percent", event.Percent, 0, 100)
		v.checkRange(path+".until_s", event.UntilSeconds, event.AtSeconds, maxSeconds)
		v.checkRange(path+".mean_up_s", event.MeanUpSeconds, minRate, maxSeconds)
		v.checkRange(path+".mean_down_s", event.MeanDownSeconds, minRate, maxSeconds)
	case EventSetLink:
		v.checkGroupNames(path+".groups", event.Groups)
		v.checkRange(path+".percent", event.Percent, 0, 100)
		v.checkLink(path+".link", event.Link)
	case EventSetLoss:
		v.checkLoss(path, Loss{event.Percent, event.MeanBurstPackets})
	default:
		v.require(false, path+".type", "unknown event type %q", event.Type)
	}
}

func (v *validator) checkStream(path string, stream Stream) {
	v.checkRange(path+".count", float64(stream.Count), 1, maxOrderCount)
	v.keep(checkChoice(path+".arrival", stream.Arrival, ArrivalEven, ArrivalPoisson))
	var totalWeight float64
	for index, size := range stream.Sizes {
		v.checkRange(fmt.Sprintf("%s.sizes[%d].bytes", path, index), float64(size.Bytes), 0, maxPayloadSize)
		v.checkRange(fmt.Sprintf("%s.sizes[%d].weight", path, index), size.Weight, 0, maxRate)
		totalWeight += size.Weight
	}
	v.require(totalWeight > 0, path+".sizes", "expected at least one size with a positive weight")
	v.checkRange(path+".subject_count", float64(stream.SubjectCount), 1, maxSubjectCount)
	v.checkRange(path+".subject_zipf", stream.SubjectZipf, 0, 100)
	v.checkRange(path+".one_shot_percent", stream.OneShotPercent, 0, 100)
	v.checkTargets(path+".targets", stream.Targets)
}

func (v *validator) checkLink(path string, link Link) {
	v.checkRange(path+".up_kbit", link.UpKbit, minRate, maxRate)
	v.checkRange(path+".down_kbit", link.DownKbit, minRate, maxRate)
	v.checkRange(path+".delay_ms", link.DelayMilliseconds, 0, maxMilliseconds)
	v.checkRange(path+".jitter_ms", link.JitterMilliseconds, 0, maxMilliseconds)
	v.checkRange(path+".queue_ms", link.QueueMilliseconds, 0, maxMilliseconds)
	v.checkRange(path+".mtu", float64(link.MTU), 576, 65535)
}

func (v *validator) checkLoss(path string, loss Loss) {
	v.checkRange(path+".percent", loss.Percent, 0, 100)
	v.checkRange(path+".mean_burst_packets", loss.MeanBurstPackets, 1, maxRate)
}

func (v *validator) checkEntryGroup(path, name string) {
	v.checkGroupName(path, name)
	if v.err == nil {
		v.require(v.scenario.Groups[v.scenario.FindGroup(name)].IsHonest(), path, "group %q is hostile, expected an honest group", name)
	}
}

func (v *validator) checkGroupNames(path string, names []string) {
	v.require(len(names) > 0, path, "expected at least one group name")
	for index := 0; index < len(names) && v.err == nil; index++ {
		v.checkGroupName(path, names[index])
		v.require(!slices.Contains(names[:index], names[index]), path, "group %q appears twice", names[index])
	}
}

func (v *validator) checkGroupName(path, name string) {
	v.require(v.scenario.FindGroup(name) >= 0, path, "no group is named %.40q", name)
}

func (v *validator) checkRange(path string, value, low, high float64) {
	v.require(value >= low && value <= high, path, "value is %.10g, expected %.10g to %.10g", value, low, high)
}

func (v *validator) require(condition bool, path, format string, arguments ...any) {
	if !condition {
		v.keep(fmt.Errorf("%s: %s", path, fmt.Sprintf(format, arguments...)))
	}
}

func (v *validator) keep(err error) {
	if v.err == nil {
		v.err = err
	}
}

func checkChoice[T ~string](path string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s: value is %.40q, expected one of %q", path, value, choices)
}

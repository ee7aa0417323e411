// Package scenario reads scenario files and expands them into a Plan: a concrete fleet, its orders
// and a timeline of faults. A Plan depends only on the scenario and its seed, so every process of a
// run derives the same one.
//
// Times are relative to the scenario's time 0, and negative during the warm-up.
package scenario

import (
	"math"
	"slices"
	"time"
)

// Scenario describes a fleet, its links, its traffic and its faults.
// New and the other constructors of this package fill in the defaults of the file format.
type Scenario struct {
	Name        string `json:"name"`
	Description string `json:"description"`
	// Seed determines every random choice.
	Seed int64 `json:"seed"`
	// WarmupSeconds is the time before 0, in whose first half the peers start. The default is 300.
	WarmupSeconds float64 `json:"warmup_s"`
	// DurationSeconds is the minimum length of the run after time 0.
	DurationSeconds float64 `json:"duration_s" scenario:"required"`
	Loss            Loss    `json:"loss"`
	Groups          []Group `json:"groups" scenario:"required"`
	// History is on every disk at the start.
	History *History `json:"history,omitempty"`
	Events  []Event  `json:"events,omitempty"`
}

// Loss is the random packet loss of each direction of every path.
type Loss struct {
	Percent          float64 `json:"percent" scenario:"required"`
	MeanBurstPackets float64 `json:"mean_burst_packets"`
}

// Group is a set of peers with the same link, hardware and behavior. NewGroup has the defaults.
type Group struct {
	Name  string `json:"name" scenario:"required"`
	Count int    `json:"count" scenario:"required"`
	Link  Link   `json:"link" scenario:"required"`
	// NAT is port-restricted. With NATSymmetric, each destination gets a new port.
	NAT               bool    `json:"nat,omitempty"`
	NATSymmetric      bool    `json:"nat_symmetric,omitempty"`
	NATTimeoutSeconds float64 `json:"nat_timeout_s"`
	// LossBeforeNAT means that a lost packet refreshes no mapping.
	LossBeforeNAT bool `json:"loss_before_nat,omitempty"`
	// UDPBlocked peers can only open TCP connections. Like Cell, only the simulator supports it.
	UDPBlocked bool `json:"udp_blocked,omitempty"`
	// Undeclared peers are enrolled without rates, MTU and NAT.
	Undeclared bool `json:"undeclared,omitempty"`
	// DeclaredRateFactor multiplies the real rates to give the enrolled ones.
	DeclaredRateFactor float64 `json:"declared_rate_factor"`
	Metered            bool    `json:"metered,omitempty"`
	// VerifyMilliseconds is the simulated time of a public-key operation, and FsyncMilliseconds that of a sync.
	VerifyMilliseconds float64 `json:"verify_ms"`
	FsyncMilliseconds  float64 `json:"fsync_ms"`
	// SeedCount of the peers are everyone's bootstrap contacts and witnesses.
	SeedCount          int      `json:"seed_count,omitempty"`
	Behavior           Behavior `json:"behavior"`
	HostileFromSeconds float64  `json:"hostile_from_s,omitempty"`
	// ForgedPerSecond is the rate of the whole group's forgeries.
	ForgedPerSecond float64 `json:"forged_per_s,omitempty"`
	// Target is the group that a hostile one attacks.
	Target string `json:"target,omitempty"`
	// MissedHours stops the peers at time 0, without that much of the newest history.
	MissedHours float64 `json:"missed_hours,omitempty"`
	// ClockOffsetSeconds is the error of the wall clocks.
	ClockOffsetSeconds float64 `json:"clock_offset_s,omitempty"`
	// ZoneCount is the number of fleet-wide groups in which the peers are enrolled round-robin.
	ZoneCount int   `json:"zones,omitempty"`
	Cell      *Cell `json:"cell,omitempty"`
	// ClockSynchronized is nil for the default, which IsClockSynchronized applies.
	ClockSynchronized *bool `json:"clock_synchronized,omitempty"`
}

// IsClockSynchronized reports whether the kernel of the group's peers reports the wall clock as synchronized.
func (g *Group) IsClockSynchronized() bool {
	if g.ClockSynchronized == nil {
		return g.ClockOffsetSeconds == 0
	}
	return *g.ClockSynchronized
}

// IsHonest reports whether the group's peers follow the protocol.
func (g *Group) IsHonest() bool { return g.Behavior == BehaviorHonest }

// Link is the access link of one peer. Rates include IP and UDP headers, and the delay is one-way. NewLink has the defaults.
type Link struct {
	UpKbit             float64 `json:"up_kbit" scenario:"required"`
	DownKbit           float64 `json:"down_kbit" scenario:"required"`
	DelayMilliseconds  float64 `json:"delay_ms" scenario:"required"`
	JitterMilliseconds float64 `json:"jitter_ms"`
	QueueMilliseconds  float64 `json:"queue_ms"`
	MTU                int     `json:"mtu"`
}

// Behavior names what the peers of a group do.
type Behavior string

// The behaviors of the file format.
const (
	BehaviorHonest Behavior = "honest"
	// BehaviorForge sends invented, tampered and under-signed envelopes and pieces, and dials a new victim every second.
	BehaviorForge Behavior = "forge"
	// BehaviorOutsider has no credentials, and sends forged packets and handshakes.
	BehaviorOutsider Behavior = "outsider"
	// BehaviorDrop claims to hold what its neighbor holds, and relays nothing.
	BehaviorDrop Behavior = "drop"
	// BehaviorStall offers each order first, and serves it just before each timeout.
	BehaviorStall Behavior = "stall"
	// BehaviorEclipse drops too, advertises only hostile peers and takes every link it can, even in the warm-up.
	BehaviorEclipse Behavior = "eclipse"
	// BehaviorDelay offers each order first, and serves it after 2 to 6 s.
	BehaviorDelay Behavior = "delay"
	// BehaviorCensor relays every checkpoint, but hides the first order and a quarter of the others.
	BehaviorCensor Behavior = "censor"
	// BehaviorLie relays no order, and makes false claims about orders, heads, rates and storage.
	// As a witness, it also lies about tokens, checkpoints and the time.
	BehaviorLie Behavior = "lie"
	// BehaviorReplay pushes old orders with other valid subsets of signers.
	BehaviorReplay Behavior = "replay"
	// BehaviorLeech requests everything, and reconnects every 30 s for fresh budgets.
	BehaviorLeech Behavior = "leech"
	// BehaviorRemovedKeys offers orders and competing rotations that leaked keys have signed.
	BehaviorRemovedKeys Behavior = "removed_keys"
)

// Stream describes the number, payload sizes and subjects of a series of orders. NewStream has the defaults.
// A subject keeps its first target, and its later orders rank higher. Commands expire after an hour.
type Stream struct {
	Count          int     `json:"count"`
	Arrival        Arrival `json:"arrival"`
	Sizes          []Size  `json:"sizes"`
	SubjectCount   int     `json:"subject_count"`
	SubjectZipf    float64 `json:"subject_zipf"`
	OneShotPercent float64 `json:"one_shot_percent"`
	// Targets is empty if every order addresses all peers.
	Targets []TargetWeight `json:"targets,omitempty"`
}

// Size is one payload size of a stream, with its relative frequency.
type Size struct {
	Bytes  int     `json:"bytes" scenario:"required"`
	Weight float64 `json:"weight" scenario:"required"`
}

// Arrival is the distribution of the intervals between the orders of a stream.
type Arrival string

// The arrival processes of the file format.
const (
	ArrivalEven    Arrival = "even"
	ArrivalPoisson Arrival = "poisson"
)

// History is the stream of orders that precede time 0.
type History struct {
	Stream
	Days float64 `json:"days" scenario:"required"`
}

// EventType selects the effect of an Event, and which of its fields apply.
type EventType string

// The event types of the file format.
const (
	// EventPublish hands each order of a stream to a random peer of From, and to another if that one stops before it confirms.
	EventPublish EventType = "publish"
	// EventRotate replaces Replace of the five administrators. Without Erase, BehaviorRemovedKeys gets the old keys 30 s later.
	EventRotate EventType = "rotate"
	// EventPartition separates Sides, which are lists of groups. Other groups reach all sides.
	EventPartition EventType = "partition"
	EventHeal      EventType = "heal"
	EventStop      EventType = "stop"
	EventStart     EventType = "start"
	// EventChurn takes links down and up at exponential intervals.
	EventChurn EventType = "churn"
	// EventSetLink replaces the link without telling the peers.
	EventSetLink EventType = "set_link"
	EventSetLoss EventType = "set_loss"
)

// StopMode is the way in which a peer stops.
type StopMode string

// The stop modes of the file format. StopPowerLoss discards unsynced writes.
const (
	StopKill      StopMode = "kill"
	StopPowerLoss StopMode = "power_loss"
	StopPause     StopMode = "pause"
)

// Disk is the state of the disk with which a peer starts.
type Disk string

// The disk states of the file format. DiskOld is the disk as of time 0.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old"
)

// Event is one entry of a scenario's events. eventKeys lists the fields that apply to each type.
// Percent selects a random share of Groups. NewEvent has the defaults.
type Event struct {
	AtSeconds float64   `json:"at_s" scenario:"required"`
	Type      EventType `json:"type" scenario:"required"`
	Stream
	PerMinute        float64    `json:"per_minute"`
	From             string     `json:"from"`
	Replace          int        `json:"replace"`
	Erase            bool       `json:"erase"`
	Sides            [][]string `json:"sides"`
	Groups           []string   `json:"groups"`
	Percent          float64    `json:"percent"`
	Mode             StopMode   `json:"mode"`
	Disk             Disk       `json:"disk"`
	UntilSeconds     float64    `json:"until_s"`
	MeanUpSeconds    float64    `json:"mean_up_s"`
	MeanDownSeconds  float64    `json:"mean_down_s"`
	NewAddress       bool       `json:"new_address"`
	MeanBurstPackets float64    `json:"mean_burst_packets"`
	Link             Link       `json:"link"`
}

// New returns a scenario without groups, events or loss.
func New(name string, durationSeconds float64) *Scenario {
	return &Scenario{Name: name, WarmupSeconds: 300, DurationSeconds: durationSeconds, Loss: NewLoss(0)}
}

// NewLoss returns independent loss of the given share of packets.
func NewLoss(percent float64) Loss { return Loss{Percent: percent, MeanBurstPackets: 1} }

// NewLink returns a link without jitter.
func NewLink(upKbit, downKbit, delayMilliseconds float64) Link {
	return Link{UpKbit: upKbit, DownKbit: downKbit, DelayMilliseconds: delayMilliseconds, QueueMilliseconds: 500, MTU: 1280}
}

// NewGroup returns a group of honest peers without NAT.
func NewGroup(name string, count int, link Link) Group {
	return Group{
		Name: name, Count: count, Link: link, NATTimeoutSeconds: 30, DeclaredRateFactor: 1,
		VerifyMilliseconds: 0.07, FsyncMilliseconds: 5, Behavior: BehaviorHonest,
	}
}

// NewStream returns count evenly spaced orders whose payload sizes are equally frequent.
func NewStream(count int, payloadSizes ...int) Stream {
	stream := Stream{Count: count, Arrival: ArrivalEven, SubjectCount: 1000, SubjectZipf: 1.1}
	for _, payloadSize := range payloadSizes {
		stream.Sizes = append(stream.Sizes, Size{Bytes: payloadSize, Weight: 1})
	}
	return stream
}

// NewEvent returns an event that applies to all peers of groups.
func NewEvent(atSeconds float64, eventType EventType, groups ...string) Event {
	return Event{
		AtSeconds: atSeconds, Type: eventType, Stream: NewStream(0), Groups: groups,
		Erase: true, Percent: 100, Mode: StopKill, Disk: DiskKept, MeanBurstPackets: 1,
	}
}

// NewPublishEvent returns an event that publishes stream at peers of the group from.
func NewPublishEvent(atSeconds float64, from string, perMinute float64, stream Stream) Event {
	event := NewEvent(atSeconds, EventPublish)
	event.From, event.PerMinute, event.Stream = from, perMinute, stream
	return event
}

// FindGroup returns the index of the named group, or -1.
func (s *Scenario) FindGroup(name string) int {
	return slices.IndexFunc(s.Groups, func(group Group) bool { return group.Name == name })
}

// HasUDPBlockedGroup reports whether any peer can use only TCP.
func (s *Scenario) HasUDPBlockedGroup() bool {
	return slices.ContainsFunc(s.Groups, func(group Group) bool { return group.UDPBlocked })
}

// Scale returns a copy whose group sizes, zone counts and forged rates are multiplied by factor.
// Every group keeps at least one peer, and all of its bootstrap peers. A group of bases follows its cells.
func (s *Scenario) Scale(factor float64) *Scenario {
	scaled := *s
	scaled.Groups = slices.Clone(s.Groups)
	for index := range scaled.Groups {
		group := &scaled.Groups[index]
		count := min(math.Round(float64(group.Count)*factor), maxPeerCount+1)
		group.Count = max(int(count), group.SeedCount, 1)
		group.ForgedPerSecond *= factor
		if group.ZoneCount > 0 {
			group.ZoneCount = max(int(min(math.Round(float64(group.ZoneCount)*factor), maxPeerCount+1)), 1)
		}
	}
	scaled.scaleBaseGroups()
	return &scaled
}

// ConvertSeconds converts a time of the file format to a duration.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds * float64(time.Second)))
}

// ConvertMilliseconds converts the value of a key that ends in _ms to a duration.
func ConvertMilliseconds(milliseconds float64) time.Duration {
	return ConvertSeconds(milliseconds / 1000)
}

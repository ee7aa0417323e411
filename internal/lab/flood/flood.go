// Package flood measures one real daemon, limited to one core, under a flood of forged envelopes.
// It starts the daemon itself, and every socket that it uses has a loopback address.
package flood

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/lab/hostile"
	"marrowbasin.example/quorumcast/internal/lab/realtime"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Source names who sends the flood.
type Source string

// The sources of a flood.
const (
	// SourceOutsiders have the genesis record and no credentials. Each also dials once a second.
	SourceOutsiders Source = "outsiders"
	// SourceEnrolled have open links when the flood starts. They are banned, keep sending, and dial once a second.
	SourceEnrolled Source = "enrolled"
	// SourceEvasive are enrolled too, and send only forgeries that prove nothing, so they are never banned.
	SourceEvasive Source = "evasive"
	// SourceDuplicate are enrolled, and forge copies of an order that the victim holds. It does not check those, so it bans nobody.
	SourceDuplicate Source = "duplicate"
)

// Sources lists every Source.
var Sources = []Source{SourceOutsiders, SourceEnrolled, SourceEvasive, SourceDuplicate}

// The limits of Options.
const (
	maxRate          = 1_000_000
	maxIdentityCount = 1200
	minDuration      = time.Second
	maxDuration      = time.Hour
)

const (
	// settlingTime is the start of the flood that the CPU figure excludes.
	settlingTime = time.Second
	// setupTimeout bounds the start of the daemons and the attackers' first handshakes.
	setupTimeout    = time.Minute
	publishInterval = 250 * time.Millisecond
	deliveryTimeout = 30 * time.Second
)

// Options describes one measurement.
type Options struct {
	// Executable accepts the arguments of "quorumcast run".
	Executable    string
	Source        Source
	Rate          int // envelopes a second
	IdentityCount int
	Duration      time.Duration
}

// Validate returns an error that names the first option outside its limits.
func (o *Options) Validate() error {
	switch {
	case !slices.Contains(Sources, o.Source):
		return fmt.Errorf("source is %q, expected one of %q", o.Source, Sources)
	case o.Rate < 1 || o.Rate > maxRate:
		return fmt.Errorf("rate is %d, expected 1 to %d", o.Rate, maxRate)
	case o.IdentityCount < 1 || o.IdentityCount > maxIdentityCount:
		return fmt.Errorf("identity count is %d, expected 1 to %d", o.IdentityCount, maxIdentityCount)
	case o.Duration < minDuration || o.Duration > maxDuration:
		return fmt.Errorf("duration is %s, expected %s to %s", o.Duration, minDuration, maxDuration)
	}
	return nil
}

// Result describes the flooded daemon after the flood's first second, unless a field says otherwise.
type Result struct {
	Source Source `json:"source"`
	Rate   int    `json:"rate"`
	// SentRate is the envelopes a second that were really sent, and ReceivedRate the datagrams that the daemon read.
	SentRate     float64 `json:"sent_rate"`
	ReceivedRate float64 `json:"received_rate"`
	// CPUPercent is user and kernel time as a share of one core.
	CPUPercent            float64 `json:"cpu_percent"`
	FirstSecondCPUPercent float64 `json:"first_second_cpu_percent"`
	// ResidentBytes is sampled before the flood, at its middle and at its end.
	ResidentBytes [3]int64 `json:"resident_bytes"`
	// LogLineCount and BanCount include the first second.
	LogLineCount int    `json:"log_line_count"`
	BanCount     uint64 `json:"ban_count"`
	// OrderCount real orders were then published at another daemon, under the same flood. The latencies end with delivery at the flooded one.
	OrderCount                int     `json:"order_count"`
	MedianLatencyMilliseconds float64 `json:"median_latency_ms"`
	MaxLatencyMilliseconds    float64 `json:"max_latency_ms"`
}

// measurement is a run in progress.
type measurement struct {
	Options
	keys              *credentials.Network
	victim, publisher *localcluster.Peer
	generator         *generator
	result            Result
	orders            []credentials.Order
	cursor            string // of the victim's last delivery
}

// Run starts two daemons, floods one, publishes real orders at the other, and removes everything again.
// It fails unless the flooded daemon's log ends with exactly the real orders.
func Run(ctx context.Context, options Options) (result Result, err error) {
	if err := options.Validate(); err != nil {
		return Result{}, err
	}
	directory, err := os.MkdirTemp("", "quorumcast-flood-")
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := localcluster.Enroll(localcluster.Options{Executable: options.Executable, Directory: directory, PeerCount: 2})
	if err != nil {
		return Result{}, err
	}
	defer cluster.Close()
	m := &measurement{
		Options: options, keys: cluster.Network, victim: cluster.Peers[0], publisher: cluster.Peers[1],
		result: Result{Source: options.Source, Rate: options.Rate},
	}
	m.generator = newGenerator(options, cluster.Network)
	defer m.generator.close()
	if err := m.prepare(ctx, cluster); err != nil {
		return Result{}, fmt.Errorf("prepare the flood: %w", err)
	}
	if err := m.measure(ctx); err != nil {
		return Result{}, err
	}
	return m.result, m.victim.CheckLog(ctx, m.orders)
}

func (m *measurement) prepare(ctx context.Context, cluster *localcluster.Cluster) error {
	ctx, cancel := context.WithTimeoutCause(ctx, setupTimeout, fmt.Errorf("timeout of %s", setupTimeout))
	defer cancel()
	if err := cluster.Start(ctx, func() {}); err != nil {
		return err
	}
	if err := pinToOneCore(m.victim.ProcessID()); err != nil {
		return err
	}
	for _, daemon := range cluster.Peers {
		if err := daemon.WaitForStatus(ctx, func(status client.Status) bool { return status.Synchronized }); err != nil {
			return err
		}
	}
	if m.Source == SourceDuplicate {
		if err := m.deliverOrder(ctx, m.generator.model); err != nil {
			return err
		}
	}
	address, err := netip.ParseAddrPort(m.victim.Address)
	if err != nil {
		return err
	}
	return m.generator.connect(ctx, address)
}

func (m *measurement) measure(ctx context.Context) error {
	floodContext, stopFlood := context.WithCancel(ctx)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stopFlood()
	before, err := m.takeSample(ctx)
	if err != nil {
		return err
	}
	senders.Go(func() { m.generator.sendFlood(floodContext) })
	// Real orders come second, so that the cost of storing and relaying them is not attributed to the flood.
	if err := m.measureUsage(ctx, before); err != nil {
		return err
	}
	return m.measureLatencies(ctx, time.Now().Add(m.Duration/2))
}

// processUsage is what the operating system has accounted to a process.
type processUsage struct {
	cpuTime       time.Duration // user and kernel
	residentBytes int64
}

// sample is the state of the flooded daemon at one time.
type sample struct {
	at           time.Time
	usage        processUsage
	counters     client.Counters
	sentCount    int64
	logLineCount int
}

func (m *measurement) takeSample(ctx context.Context) (s sample, err error) {
	status, err := m.victim.Client.GetStatus(ctx)
	if err != nil {
		return sample{}, err
	}
	s = sample{at: time.Now(), counters: status.Counters, sentCount: m.generator.sentCount.Load()}
	if s.usage, err = readProcessUsage(m.victim.ProcessID()); err != nil {
		return sample{}, err
	}
	log, err := os.ReadFile(m.victim.GetLogPath())
	s.logLineCount = strings.Count(string(log), "\n")
	return s, err
}

func computeCPUPercent(from, to sample) float64 {
	return 100 * (to.usage.cpuTime - from.usage.cpuTime).Seconds() / to.at.Sub(from.at).Seconds()
}

func (m *measurement) measureUsage(ctx context.Context, before sample) (err error) {
	var samples [3]sample
	for index, delay := range [...]time.Duration{settlingTime, m.Duration / 2, m.Duration / 2} {
		if !realtime.SleepFor(ctx, delay) {
			return context.Cause(ctx)
		}
		if samples[index], err = m.takeSample(ctx); err != nil {
			return err
		}
	}
	start, middle, end, r := samples[0], samples[1], samples[2], &m.result
	seconds := end.at.Sub(start.at).Seconds()
	r.SentRate = float64(end.sentCount-start.sentCount) / seconds
	r.ReceivedRate = float64(end.counters.ReceivedPackets-start.counters.ReceivedPackets) / seconds
	r.CPUPercent, r.FirstSecondCPUPercent = computeCPUPercent(start, end), computeCPUPercent(before, start)
	r.ResidentBytes = [3]int64{before.usage.residentBytes, middle.usage.residentBytes, end.usage.residentBytes}
	r.LogLineCount, r.BanCount = end.logLineCount-before.logLineCount, end.counters.Bans
	return nil
}

// measureLatencies publishes one order at a time until end. Every eighth has the largest payload.
func (m *measurement) measureLatencies(ctx context.Context, end time.Time) error {
	var latencies []float64
	for time.Now().Before(end) {
		payload := make([]byte, 256)
		if len(m.orders)%8 == 7 {
			payload = make([]byte, record.MaxPayloadSize)
		}
		order := m.keys.NewOrder("flood/real", time.Now().UnixMilli(), payload)
		start := time.Now()
		if err := m.deliverOrder(ctx, order); err != nil {
			return fmt.Errorf("real order %d: %w", len(m.orders), err)
		}
		latencies = append(latencies, time.Since(start).Seconds()*1000)
		if !realtime.SleepFor(ctx, publishInterval-time.Since(start)) {
			return context.Cause(ctx)
		}
	}
	slices.Sort(latencies)
	m.result.OrderCount = len(latencies)
	m.result.MedianLatencyMilliseconds, m.result.MaxLatencyMilliseconds = latencies[len(latencies)/2], slices.Max(latencies)
	return nil
}

// deliverOrder publishes an order, and waits for the flooded daemon's next delivery.
func (m *measurement) deliverOrder(ctx context.Context, order credentials.Order) error {
	m.orders = append(m.orders, order)
	ctx, cancel := context.WithTimeoutCause(ctx, deliveryTimeout, fmt.Errorf("no delivery within %s", deliveryTimeout))
	defer cancel()
	m.publisher.Client.SkipsConfirmation = true // The flooded daemon is its only honest neighbor.
	if _, err := m.publisher.Client.Publish(ctx, order.File.Armor()); err != nil {
		return err
	}
	for delivered, err := range m.victim.Client.FollowOrders(ctx, m.cursor) {
		m.cursor = delivered.Cursor
		return errors.Join(err, context.Cause(ctx))
	}
	return context.Cause(ctx)
}

// MeasureVerificationCost returns the time to decode and verify one forged envelope, which fails at its first signature.
func MeasureVerificationCost() time.Duration {
	const roundCount, envelopesPerRound = 10, 100
	keys, random := credentials.New(1), rand.New(rand.NewPCG(1, 1))
	forged := hostile.ForgeEnvelope(hostile.ForgeryInvented, keys.NewOrder("x", credentials.Epoch, nil).Verified, random)
	fastest := time.Hour
	for range roundCount {
		start := time.Now()
		for range envelopesPerRound {
			if envelope, err := record.DecodeEnvelope(keys.Chain.NetworkID(), forged); err == nil {
				_, _ = keys.Chain.VerifyEnvelope(envelope, nil) // Only the time matters.
			}
		}
		fastest = min(fastest, time.Since(start)/envelopesPerRound)
	}
	return fastest
}

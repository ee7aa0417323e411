package emulation

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Above either of these, the machine has slowed a run. The emulator has real-time priority and stays on time while
// the peers wait for a CPU, and an order's load comes in a burst far above the mean.
const (
	maxEmulatorLatenessMilliseconds = 10
	maxHostCPUPercent               = 50
)

// Seconds is a latency. It is infinite, which is null in JSON, for a delivery that never came.
type Seconds float64

var never = Seconds(math.Inf(1))

func (s Seconds) String() string {
	if s == never {
		return "never"
	}
	return fmt.Sprintf("%.3f", float64(s))
}

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) {
	return []byte(strings.Replace(s.String(), "never", "null", 1)), nil
}

// Latencies run from the publish call, over all peers but the entry peer.
type Latencies struct {
	// The first three end when an application has read the order from the API.
	MedianPeer Seconds `json:"median_peer_s"`
	P99Peer    Seconds `json:"p99_peer_s"`
	LastPeer   Seconds `json:"last_peer_s"`
	// LastPeerLogged ends at the log's delivered_at, which is taken just before the sync.
	LastPeerLogged Seconds `json:"last_peer_logged_s"`
}

// OrderReport describes one order.
type OrderReport struct {
	PayloadSize   int    `json:"payload_bytes"`
	LastPeerGroup string `json:"last_peer_group"`
	Latencies
}

// Summary is the mean and the maximum over peers.
type Summary struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

// Report is the outcome of one run. Byte counts include IP headers, and are means over peers.
type Report struct {
	Scenario        string  `json:"scenario"`
	Seed            int64   `json:"seed"`
	LossPercent     float64 `json:"loss_percent"`
	PeerCount       int     `json:"peer_count"`
	MeasuredSeconds float64 `json:"measured_s"`
	// Passed is true if every order reached every peer within the live deadline.
	Passed              bool      `json:"passed"`
	CompletedOrderCount int       `json:"completed_order_count"`
	MedianOverOrders    Latencies `json:"median_over_orders"`
	WorstOverOrders     Latencies `json:"worst_over_orders"`

	SentPerPayloadByte        float64            `json:"bytes_sent_per_peer_per_payload_byte"`
	SentPerPayloadByteByGroup map[string]float64 `json:"bytes_sent_per_peer_per_payload_byte_by_group"`
	IdleBytesPerSecond        float64            `json:"idle_bytes_per_s_per_peer"`
	ResidentMiB               Summary            `json:"peak_rss_mib"`
	CPUPercent                Summary            `json:"cpu_percent_of_one_core"`

	IsHostLimited    bool               `json:"host_limited"`
	HostCPUPercent   float64            `json:"host_cpu_percent"`
	EmulatorLateness map[string]float64 `json:"emulator_lateness_ms"`
	EmulatorDrops    map[string]int64   `json:"emulator_drops"`
	Orders           []OrderReport      `json:"orders"`
}

// findQuantile returns the nearest-rank quantile.
func findQuantile(values []Seconds, quantile float64) Seconds {
	return slices.Sorted(slices.Values(values))[int(math.Ceil(quantile*float64(len(values))))-1]
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }

func summarizeValues(values []float64) Summary {
	var total float64
	for _, value := range values {
		total += value
	}
	return Summary{roundToHundredths(total / float64(len(values))), roundToHundredths(slices.Max(values))}
}

func (b *benchmark) buildReport(m measurements) *Report {
	description, peerCount := b.plan.Scenario, float64(len(b.plan.Peers))
	r := &Report{
		Scenario: description.Name, Seed: description.Seed, LossPercent: description.Loss.Percent, PeerCount: len(b.plan.Peers),
		MeasuredSeconds: roundToHundredths(m.traffic.ElapsedSeconds), SentPerPayloadByteByGroup: map[string]float64{},
		IdleBytesPerSecond: roundToHundredths(float64(m.idle.Totals.SentBytes) / max(m.idle.ElapsedSeconds, 1e-9) / peerCount),
		ResidentMiB:        summarizeValues(m.residentMiB), CPUPercent: summarizeValues(m.cpuPercent), HostCPUPercent: roundToHundredths(m.hostCPUPercent),
		EmulatorLateness: m.traffic.Lateness, EmulatorDrops: m.traffic.Totals.Drops,
	}
	r.IsHostLimited = r.HostCPUPercent > maxHostCPUPercent || r.EmulatorLateness["p99"] > maxEmulatorLatenessMilliseconds || r.EmulatorDrops["tun_overflow"] > 0
	var payloadBytes float64
	for _, action := range b.plan.Actions {
		if action.Type != scenario.ActionPublish {
			continue
		}
		order := b.describeOrder(action)
		r.Orders, payloadBytes = append(r.Orders, order), payloadBytes+float64(order.PayloadSize)
		if order.LastPeer != never {
			r.CompletedOrderCount++
		}
	}
	r.MedianOverOrders, r.WorstOverOrders = summarizeOrders(r.Orders, 0.5), summarizeOrders(r.Orders, 1)
	r.Passed = r.WorstOverOrders.LastPeer <= Seconds(checker.LiveTimeout.Seconds())
	payloadBytes = max(payloadBytes, 1)
	r.SentPerPayloadByte = roundToHundredths(float64(m.traffic.Totals.SentBytes) / peerCount / payloadBytes)
	for groupIndex, group := range description.Groups {
		var ratios []float64
		for index, end := b.plan.GetPeerRange(groupIndex); index < end; index++ {
			ratios = append(ratios, float64(m.traffic.Hosts[index].SentBytes)/payloadBytes)
		}
		r.SentPerPayloadByteByGroup[group.Name] = summarizeValues(ratios).Mean
	}
	return r
}

func (b *benchmark) describeOrder(action scenario.Action) OrderReport {
	measureLatency := func(at time.Time) Seconds {
		if at.IsZero() {
			return never
		}
		return Seconds(at.Sub(b.publishedAt[action.Index]).Seconds())
	}
	order := OrderReport{PayloadSize: b.plan.Orders[action.Index].PayloadSize}
	var latencies []Seconds
	for peerIndex, deliveries := range b.deliveries {
		if peerIndex == action.Peer {
			continue
		}
		latency := measureLatency(deliveries[action.Index].readAt)
		if latencies = append(latencies, latency); latency > order.LastPeer {
			order.LastPeer, order.LastPeerGroup = latency, b.plan.GetGroup(peerIndex).Name
		}
		order.LastPeerLogged = max(order.LastPeerLogged, measureLatency(deliveries[action.Index].loggedAt))
	}
	order.MedianPeer, order.P99Peer = findQuantile(latencies, 0.5), findQuantile(latencies, 0.99)
	return order
}

// summarizeOrders returns a quantile of each latency over orders.
func summarizeOrders(orders []OrderReport, quantile float64) Latencies {
	var median, p99, last, logged []Seconds
	for _, order := range orders {
		median, p99 = append(median, order.MedianPeer), append(p99, order.P99Peer)
		last, logged = append(last, order.LastPeer), append(logged, order.LastPeerLogged)
	}
	return Latencies{findQuantile(median, quantile), findQuantile(p99, quantile), findQuantile(last, quantile), findQuantile(logged, quantile)}
}

// WriteJSON writes the report as one line of JSON.
func (r *Report) WriteJSON(output io.Writer) error { return json.NewEncoder(output).Encode(r) }

// WriteTable writes the report for a terminal.
func (r *Report) WriteTable(output io.Writer) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(writer, "%s (emulate, seed %d): %d peers, %g%% loss, %d of %d orders complete, %g s\n\n",
		r.Scenario, r.Seed, r.PeerCount, r.LossPercent, r.CompletedOrderCount, len(r.Orders), r.MeasuredSeconds)
	fmt.Fprintln(writer, "seconds\tlast peer\tp99 peer\tmedian peer\tlast peer's log")
	writeRow := func(label string, l Latencies) {
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\n", label, l.LastPeer, l.P99Peer, l.MedianPeer, l.LastPeerLogged)
	}
	writeRow("median order", r.MedianOverOrders)
	writeRow("worst order", r.WorstOverOrders)
	fmt.Fprintf(writer, "\nsent / payload\t%g\nidle\t%g B/s\n", r.SentPerPayloadByte, r.IdleBytesPerSecond)
	fmt.Fprintf(writer, "peak RSS\t%g MiB (max %g)\nCPU\t%g%% of a core (max %g%%)\n", r.ResidentMiB.Mean, r.ResidentMiB.Max, r.CPUPercent.Mean, r.CPUPercent.Max)
	fmt.Fprintf(writer, "host\t%g%% busy, emulator late by %.1f ms (p99)\n", r.HostCPUPercent, r.EmulatorLateness["p99"])
	if r.IsHostLimited {
		fmt.Fprintln(writer, "warning: the host was too busy, so latencies are overstated; use an idle machine or a smaller --scale")
	}
	return writer.Flush()
}

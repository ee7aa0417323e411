package api

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/delivery"
)

// problemCodes are all exported, also while absent, so that each series exists
// before it first matters.
var problemCodes = []client.ProblemCode{
	client.ProblemDiskCapExceeded, client.ProblemPinDamaged, client.ProblemListenFailed, client.ProblemWitnessConflict,
	client.ProblemSystemOrderUnapplied,
	client.ProblemUploadExcessive, client.ProblemDiskWriteFailed, client.ProblemLogDamaged, client.ProblemNoNeighbors, client.ProblemFork,
	client.ProblemCertificateRefused, client.ProblemUnsealedOrders, client.ProblemPagesMissing,
	client.ProblemRevocationsOmitted, client.ProblemNotCurrent, client.ProblemOrdersUnavailable, client.ProblemCellFault,
	client.ProblemConsumerDead, client.ProblemOrderFailed, client.ProblemCommandSkipped,
	client.ProblemOrderFenced, client.ProblemOrderOvertaken, client.ProblemOrderUnverified, client.ProblemResultMissing,
	client.ProblemClonedIdentity, client.ProblemSuccessorOverdue, client.ProblemWitnessCapped,
	client.ProblemTimeUnknown, client.ProblemClockWrong, client.ProblemFenceOpen, client.ProblemCursorsUnconfirmed,
}

// NewMetricsHandler serves the status in the Prometheus text format, version 0.0.4.
func NewMetricsHandler(peer Peer, consumers *delivery.Consumers) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		var page metricsPage
		status := peer.GetStatus()
		page.addHealth(&status)
		page.addEvidence(&status.Evidence)
		page.addCheckpoint(status.Checkpoint)
		page.addCell(status.Cell)
		page.addCounters(&status.Counters)
		page.addConsumers(consumers.List())
		writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		_, _ = page.text.WriteTo(writer) // The client may have gone.
	})
}

func (p *metricsPage) addHealth(status *client.Status) {
	p.startFamily("info", "Always 1; the labels identify the peer and its chain.")
	p.addSample(1, "network", status.NetworkName, "device", status.DeviceName, "chain_head", status.ChainHead)
	p.startFamily("build_info", "Always 1; the label is the version of the program.")
	p.addSample(1, "version", status.Version)
	p.startFamily("problem", "1 while the peer reports the problem in its status.")
	for _, code := range problemCodes {
		isPresent := slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == code })
		p.addSample(convertBool(isPresent), "code", string(code))
	}
	p.addMetric("healthy", "1 if the peer reports no problem.", convertBool(status.Healthy))
	p.addMetric("synchronized", "1 if the peer is current, and every order that the neighbors are known to hold is delivered.", convertBool(status.Synchronized))
	p.addMetric("recovering", "1 from a start on an empty or restored disk until synchronization.", convertBool(status.Recovering))
	p.addMetric("generation", "Administrator generation in use.", float64(status.Generation))
	p.addMetric("neighbors", "Neighbors that answer.", float64(status.NeighborCount))
	p.addMetric("packet_loss_ratio", "Recent share of sent packets that were lost.", status.LossRate)
	p.addMetric("start_time_seconds", "Unix time at which the daemon started.", convertTimestamp(status.StartedAt))
	p.addMetric("newest_order_timestamp_seconds", "Highest issue time of a verified order, or 0.", convertTimestamp(status.NewestIssuedAt))
	p.addMetric("delivered_orders_total", "Orders delivered to this log.", float64(status.OrderCount))
	p.addMetric("unwritten_orders", "Verified orders that wait for the disk.", float64(status.Storage.UnwrittenCount))
	p.addMetric("damaged_orders", "Log entries that await repair.", float64(status.Storage.DamagedCount))
	p.addMetric("lost_orders", "Log entries that were destroyed together with their IDs.", float64(status.Storage.LostCount))
	p.addMetric("log_bytes", "Disk space of the log.", float64(status.Storage.DiskBytes))
	p.addMetric("missing_orders", "Estimated orders that catch-up has yet to fetch.", float64(status.CatchUp.MissingCount))
	p.addMetric("catch_up_remaining_seconds", "Estimated time until catch-up completes.", status.CatchUp.RemainingSeconds)
}

func (p *metricsPage) addEvidence(evidence *client.EvidenceStatus) {
	p.startFamily("awaits_evidence", "1 while the device lacks this evidence, so that some orders would wait.")
	for _, reason := range []string{client.HeldStart, client.HeldClock, client.HeldRecovery, client.HeldConfirmation} {
		p.addSample(convertBool(slices.Contains(evidence.Awaited, reason)), "reason", reason)
	}
	p.addMetric("fence_timestamp_seconds", "Unix time of the device's latest fence, or 0.", convertTimestamp(evidence.FenceTime))
}

func (p *metricsPage) addCheckpoint(checkpoint *client.CheckpointStatus) {
	isCurrent, ageSeconds := false, math.Inf(1)
	if checkpoint != nil && checkpoint.Witness != "" {
		isCurrent, ageSeconds = checkpoint.Current, checkpoint.AgeSeconds
	}
	p.addMetric("current", "1 if the peer has every header in a recent checkpoint of a witness.", convertBool(isCurrent))
	p.addMetric("checkpoint_age_seconds", "Age of the latest such checkpoint, or +Inf if there was none since the start.", ageSeconds)
}

func (p *metricsPage) addCell(cell *client.CellStatus) {
	if cell == nil {
		return
	}
	p.startFamily("cell_state", "1 for the state of this base or station of a radio cell.")
	for _, state := range []client.CellState{client.CellBroadcasting, client.CellStandby, client.CellJoining, client.CellServed, client.CellUnserved} {
		p.addSample(convertBool(cell.State == state), "state", string(state))
	}
	p.addMetric("cell_stations", "Stations that the base has admitted.", float64(cell.StationCount))
	p.addMetric("cell_backlog", "Orders that a base has yet to broadcast, or blocks that a station has yet to decode.", float64(cell.BacklogCount))
	p.addMetric("cell_broadcast_bytes_total", "UDP payload that a base has broadcast, or a station has received.", float64(cell.BroadcastBytes))
	p.addMetric("cell_repair_requests_total", "Requests for lost broadcasts, received by a base or sent by a station.", float64(cell.RepairRequests))
	p.addMetric("cell_refused_broadcasts_total", "Broadcasts of a station's base that failed a check.", float64(cell.RefusedBroadcasts))
}

func (p *metricsPage) addCounters(counters *client.Counters) {
	p.startFamily("accepted_orders_total", "Verified new orders, by how they arrived.")
	p.addSample(float64(counters.PublishedOrders), "origin", "publish")
	p.addSample(float64(counters.LiveOrders), "origin", "live")
	p.addSample(float64(counters.CatchUpOrders), "origin", "catch_up")
	p.addMetric("received_packets_total", "UDP packets received.", float64(counters.ReceivedPackets))
	p.addMetric("received_bytes_total", "UDP payload received.", float64(counters.ReceivedBytes))
	p.addMetric("sent_packets_total", "UDP packets sent.", float64(counters.SentPackets))
	p.addMetric("sent_bytes_total", "UDP payload sent.", float64(counters.SentBytes))
	p.addMetric("failed_sends_total", "Packets that the operating system refused to send.", float64(counters.FailedSends))
	p.addMetric("invalid_packets_total", "Packets with a wrong length, type or authenticator.", float64(counters.InvalidPackets))
	p.addMetric("malformed_messages_total", "Authenticated messages that broke the protocol.", float64(counters.MalformedMessages))
	p.addMetric("bans_total", "Identities banned for provably invalid records.", float64(counters.Bans))
	p.addMetric("established_sessions_total", "Completed handshakes.", float64(counters.EstablishedSessions))
	p.addMetric("failed_dials_total", "Outgoing handshakes that failed.", float64(counters.FailedDials))
	p.addMetric("refused_handshakes_total", "Incoming handshakes with an unauthorized certificate.", float64(counters.RefusedHandshakes))
	p.addMetric("throttled_handshakes_total", "Incoming handshakes dropped by a rate limit.", float64(counters.ThrottledHandshakes))
}

// metricsPage builds one response. The values are a snapshot of the status, so
// a registry of metrics would only copy them.
type metricsPage struct {
	text       bytes.Buffer
	familyName string
}

// startFamily begins a counter if name ends in "_total", and otherwise a gauge.
func (p *metricsPage) startFamily(name, help string) {
	metricType := "gauge"
	if strings.HasSuffix(name, "_total") {
		metricType = "counter"
	}
	p.familyName = "quorumcast_" + name
	fmt.Fprintf(&p.text, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n", p.familyName, help, metricType)
}

var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// addSample takes labels as alternating names and values.
func (p *metricsPage) addSample(value float64, labels ...string) {
	var pairs []string
	for label := range slices.Chunk(labels, 2) {
		pairs = append(pairs, label[0]+`="`+labelEscaper.Replace(label[1])+`"`)
	}
	series := p.familyName
	if len(pairs) > 0 {
		series += "{" + strings.Join(pairs, ",") + "}"
	}
	fmt.Fprintln(&p.text, series, strconv.FormatFloat(value, 'f', -1, 64))
}

func (p *metricsPage) addMetric(name, help string, value float64) {
	p.startFamily(name, help)
	p.addSample(value)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func convertTimestamp(timestamp client.Timestamp) float64 {
	if timestamp.IsZero() {
		return 0
	}
	return float64(timestamp.UnixMilli()) / 1000
}

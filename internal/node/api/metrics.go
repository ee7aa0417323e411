package api

import (
	"math"
	"net/http"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/metrics"
	"marrowbasin.example/quorumcast/internal/node/delivery"
)

// problemCodes are all exported, also while absent, so that each series exists
// before it first matters.
var problemCodes = []client.ProblemCode{
	client.ProblemDiskCapExceeded, client.ProblemPinDamaged, client.ProblemListenFailed, client.ProblemWitnessConflict,
	client.ProblemSystemOrderUnapplied,
	client.ProblemBundleIncomplete, client.ProblemUploadExcessive, client.ProblemDiskWriteFailed, client.ProblemLogDamaged, client.ProblemNoNeighbors, client.ProblemFork,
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
		page.WriteResponse(writer)
	})
}

func (p *metricsPage) addHealth(status *client.Status) {
	p.StartFamily("info", "Always 1; the labels identify the peer and its chain.")
	p.AddSample(1, "network", status.NetworkName, "device", status.DeviceName, "chain_head", status.ChainHead)
	p.StartFamily("build_info", "Always 1; the label is the version of the program.")
	p.AddSample(1, "version", status.Version)
	p.StartFamily("problem", "1 while the peer reports the problem in its status.")
	for _, code := range problemCodes {
		isPresent := slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == code })
		p.AddSample(convertBool(isPresent), "code", string(code))
	}
	p.AddMetric("healthy", "1 if the peer reports no problem.", convertBool(status.Healthy))
	p.AddMetric("synchronized", "1 if the peer is current, and every order that the neighbors are known to hold is delivered.", convertBool(status.Synchronized))
	p.AddMetric("recovering", "1 from a start on an empty or restored disk until synchronization.", convertBool(status.Recovering))
	p.AddMetric("generation", "Administrator generation in use.", float64(status.Generation))
	p.AddMetric("neighbors", "Neighbors that answer.", float64(status.NeighborCount))
	p.AddMetric("packet_loss_ratio", "Recent share of sent packets that were lost.", status.LossRate)
	p.AddMetric("start_time_seconds", "Unix time at which the daemon started.", convertTimestamp(status.StartedAt))
	p.AddMetric("newest_order_timestamp_seconds", "Highest issue time of a verified order, or 0.", convertTimestamp(status.NewestIssuedAt))
	p.AddMetric("delivered_orders_total", "Orders delivered to this log.", float64(status.OrderCount))
	p.AddMetric("unwritten_orders", "Verified orders that wait for the disk.", float64(status.Storage.UnwrittenCount))
	p.AddMetric("damaged_orders", "Log entries that await repair.", float64(status.Storage.DamagedCount))
	p.AddMetric("lost_orders", "Log entries that were destroyed together with their IDs.", float64(status.Storage.LostCount))
	p.AddMetric("log_bytes", "Disk space of the log.", float64(status.Storage.DiskBytes))
	p.AddMetric("missing_orders", "Estimated orders that catch-up has yet to fetch.", float64(status.CatchUp.MissingCount))
	p.AddMetric("catch_up_remaining_seconds", "Estimated time until catch-up completes.", status.CatchUp.RemainingSeconds)
}

func (p *metricsPage) addEvidence(evidence *client.EvidenceStatus) {
	p.StartFamily("awaits_evidence", "1 while the device lacks this evidence, so that some orders would wait.")
	for _, reason := range []string{client.HeldStart, client.HeldClock, client.HeldRecovery, client.HeldConfirmation} {
		p.AddSample(convertBool(slices.Contains(evidence.Awaited, reason)), "reason", reason)
	}
	p.AddMetric("fence_timestamp_seconds", "Unix time of the device's latest fence, or 0.", convertTimestamp(evidence.FenceTime))
}

func (p *metricsPage) addCheckpoint(checkpoint *client.CheckpointStatus) {
	isCurrent, ageSeconds := false, math.Inf(1)
	if checkpoint != nil && checkpoint.Witness != "" {
		isCurrent, ageSeconds = checkpoint.Current, checkpoint.AgeSeconds
	}
	p.AddMetric("current", "1 if the peer has every header in a recent checkpoint of a witness.", convertBool(isCurrent))
	p.AddMetric("checkpoint_age_seconds", "Age of the latest such checkpoint, or +Inf if there was none since the start.", ageSeconds)
}

func (p *metricsPage) addCell(cell *client.CellStatus) {
	if cell == nil {
		return
	}
	p.StartFamily("cell_state", "1 for the state of this base or station of a radio cell.")
	for _, state := range []client.CellState{client.CellBroadcasting, client.CellStandby, client.CellJoining, client.CellServed, client.CellUnserved} {
		p.AddSample(convertBool(cell.State == state), "state", string(state))
	}
	p.AddMetric("cell_stations", "Stations that the base has admitted.", float64(cell.StationCount))
	p.AddMetric("cell_backlog", "Orders that a base has yet to broadcast, or blocks that a station has yet to decode.", float64(cell.BacklogCount))
	p.AddMetric("cell_broadcast_bytes_total", "UDP payload that a base has broadcast, or a station has received.", float64(cell.BroadcastBytes))
	p.AddMetric("cell_repair_requests_total", "Requests for lost broadcasts, received by a base or sent by a station.", float64(cell.RepairRequests))
	p.AddMetric("cell_refused_broadcasts_total", "Broadcasts of a station's base that failed a check.", float64(cell.RefusedBroadcasts))
}

func (p *metricsPage) addCounters(counters *client.Counters) {
	p.StartFamily("accepted_orders_total", "Verified new orders, by how they arrived.")
	p.AddSample(float64(counters.PublishedOrders), "origin", "publish")
	p.AddSample(float64(counters.LiveOrders), "origin", "live")
	p.AddSample(float64(counters.CatchUpOrders), "origin", "catch_up")
	p.AddMetric("received_packets_total", "UDP packets received.", float64(counters.ReceivedPackets))
	p.AddMetric("received_bytes_total", "UDP payload received.", float64(counters.ReceivedBytes))
	p.AddMetric("sent_packets_total", "UDP packets sent.", float64(counters.SentPackets))
	p.AddMetric("sent_bytes_total", "UDP payload sent.", float64(counters.SentBytes))
	p.AddMetric("failed_sends_total", "Packets that the operating system refused to send.", float64(counters.FailedSends))
	p.AddMetric("invalid_packets_total", "Packets with a wrong length, type or authenticator.", float64(counters.InvalidPackets))
	p.AddMetric("malformed_messages_total", "Authenticated messages that broke the protocol.", float64(counters.MalformedMessages))
	p.AddMetric("bans_total", "Identities banned for provably invalid records.", float64(counters.Bans))
	p.AddMetric("established_sessions_total", "Completed handshakes.", float64(counters.EstablishedSessions))
	p.AddMetric("failed_dials_total", "Outgoing handshakes that failed.", float64(counters.FailedDials))
	p.AddMetric("refused_handshakes_total", "Incoming handshakes with an unauthorized certificate.", float64(counters.RefusedHandshakes))
	p.AddMetric("throttled_handshakes_total", "Incoming handshakes dropped by a rate limit.", float64(counters.ThrottledHandshakes))
}

type metricsPage struct{ metrics.Page }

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

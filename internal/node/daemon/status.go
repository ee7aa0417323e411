package daemon

import (
	"fmt"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/internal/version"
	"marrowbasin.example/quorumcast/record"
)

// GetStatus returns the peer's state and health.
func (d *Daemon) GetStatus() client.Status {
	var core peer.Status
	var traffic trafficCounters
	var newestIssuedAt int64
	var uptime time.Duration
	d.Call(func(now time.Duration, p *peer.Peer) {
		core, traffic, newestIssuedAt, uptime = p.Status(now), d.loop.traffic, p.OrderSet().NewestIssuedAt(), now
	})
	storage, certificate := d.store.Status(), d.getCertificate()
	status := client.Status{
		Generation: core.Generation, OrderCount: storage.EntryCount, NeighborCount: core.NeighborCount,
		ComparingChain: core.Chain.IsComparing, Problems: listProblems(&core, storage),
		NetworkName: d.identity.Chain.Name(), NetworkID: d.identity.Chain.NetworkID().String(), ChainHead: core.HeadHash.String(),
		DeviceName: certificate.Name, DeviceSerial: certificate.Serial, DeviceGroups: certificate.Groups,
		Version: version.Get(), ListenAddress: d.listenAddress, StartedAt: client.Timestamp{Time: d.startedAt},
		NewestIssuedAt: client.NewTimestamp(newestIssuedAt), WindowStart: client.NewTimestamp(core.WindowStart),
		RevokedDeviceCount: len(core.Chain.RevokedDevices), LossRate: core.LossRate,
		Link: describeLink(&core), CatchUp: describeCatchUp(core.CatchUp), Counters: describeCounters(&core, traffic),
		Storage: client.StorageStatus{
			DiskBytes: storage.DiskBytes, UnwrittenCount: core.UnwrittenCount,
			DamagedCount: storage.DamagedCount, PrunedCount: storage.PrunedCount, LostCount: storage.LostCount,
		},
		Neighbors: slicesx.Map(core.Neighbors, describeNeighbor),
	}
	consumers := d.consumers.List()
	describeWitnesses(&status, &core.Witnesses, len(consumers) > 0)
	d.describeBundle(&status)
	describeOverdueOrders(&status, core.OverdueOrders)
	d.describeSystemOrders(&status, core.UnappliedSystemOrders, uptime)
	status.DeviceFingerprint = certificate.ComputeFingerprint().String()
	status.Checkpoint = &client.CheckpointStatus{
		Current: core.Checkpoint.IsCurrent, Witness: core.Checkpoint.WitnessName, AgeSeconds: core.Checkpoint.Age.Round(time.Millisecond).Seconds(),
	}
	// This is stricter than the core, for which an order in memory is held, and so is a pruned one that a reader awaits.
	status.Synchronized = core.Synchronized && core.UnwrittenCount == 0
	problems := (*problemList)(&status.Problems)
	problems.addSynchronizationProblems(&core, uptime)
	d.addStartProblems(problems)
	status.Problems = append(status.Problems, delivery.ListProblems(consumers)...)
	d.describeCell(&status, &core.Cell, uptime)
	d.addUnsealedReports(&status, core.Chain.Reports)
	status.Healthy = len(status.Problems) == 0
	if entry, isFound := d.store.GetEntry(storage.EntryCount); isFound {
		status.Cursor = entry.Cursor()
	}
	status.UnsealedOrders = slicesx.Map(core.Chain.UnsealedOrders, record.OrderID.String)
	status.ReadmittedDeviceCount = len(core.Chain.ReadmittedDevices)
	status.ReadmittedDevices = slicesx.Map(core.Chain.ReadmittedDevices[:min(status.ReadmittedDeviceCount, record.MaxListLength)], record.DeviceKey.String)
	d.describePaths(&status, core.Neighbors)
	return status
}

func describeNeighbor(neighbor peer.NeighborStatus) client.Neighbor {
	return client.Neighbor{
		Name: neighbor.Certificate.Name, Serial: neighbor.Certificate.Serial, Address: neighbor.Address.String(),
		Outbound: neighbor.Outbound, Generation: neighbor.Generation, Responsive: neighbor.Responsive,
		RoundTripMilliseconds: float64(neighbor.RoundTrip.Microseconds()) / 1000, LossRate: neighbor.LossRate, PathMTU: neighbor.PathMTU,
	}
}

func describeCatchUp(progress reconcile.Status) client.CatchUpStatus {
	status := client.CatchUpStatus{
		MissingCount: progress.MissingCount, MissingBytes: progress.MissingBytes, UnavailableCount: progress.UnavailableCount,
		RemainingSeconds: progress.TimeRemaining.Round(100 * time.Millisecond).Seconds(),
	}
	if gap := progress.Gap; gap != nil {
		status.GapFrom, status.GapUntil = client.NewTimestamp(gap.From), client.NewTimestamp(gap.Until)
	}
	return status
}

func describeCounters(core *peer.Status, traffic trafficCounters) client.Counters {
	accepted := core.Counters.AcceptedOrders
	return client.Counters{
		PublishedOrders: accepted[orderset.OriginPublish], LiveOrders: accepted[orderset.OriginLive], CatchUpOrders: accepted[orderset.OriginCatchUp],
		ReceivedPackets: traffic.receivedPackets, ReceivedBytes: traffic.receivedBytes,
		SentPackets: traffic.sentPackets, SentBytes: traffic.sentBytes, FailedSends: traffic.failedSends,
		InvalidPackets: core.Sessions.Invalid, MalformedMessages: core.Counters.MalformedMessages, Bans: core.Counters.Bans,
		EstablishedSessions: core.Sessions.Established, FailedDials: core.Sessions.DialsFailed,
		RefusedHandshakes: core.Sessions.Refused, ThrottledHandshakes: core.Sessions.Throttled,
	}
}

// addSynchronizationProblems keeps a peer from being healthy while it lacks orders, or cannot tell whether it does.
// Without their headers, it cannot tell which target it.
func (p *problemList) addSynchronizationProblems(core *peer.Status, uptime time.Duration) {
	const maxCheckpointAge = time.Minute
	age := core.Checkpoint.Age
	if core.Checkpoint.WitnessName == "" {
		age = uptime
	}
	if age > maxCheckpointAge && core.NeighborCount > 0 { // Having no neighbor is a problem of its own.
		p.add(client.ProblemNotCurrent, "for %v, no checkpoint of a witness has shown that this peer has the newest orders; "+
			"unless it is catching up, check the witnesses and the path to them", age.Round(time.Second))
	}
	if core.CatchUp.LacksUnavailable {
		p.add(client.ProblemOrdersUnavailable, "this peer lacks at least %d orders that its witnesses or neighbors have pruned or do not serve; "+
			"pin a peer that has them, or publish their files again", core.CatchUp.UnavailableCount)
	}
	for _, c := range core.ExcessiveClients {
		p.add(client.ProblemUploadExcessive, "%q has fetched at least %d bytes of old orders over this metered link, which is more than twice the log; "+
			"unless it keeps losing its disk, revoke it", c.Name, c.ByteCount)
	}
}

// addStartProblems adds the faults in spite of which the daemon has started.
func (d *Daemon) addStartProblems(problems *problemList) {
	if d.branchError != nil {
		problems.add(client.ProblemPinDamaged, "orders are relayed, but consumers get none: %v; then restart, and run 'quorumcast chain pin' again", d.branchError)
	}
	for name, err := range d.listenErrors.Range {
		problems.add(client.ProblemListenFailed, "%s: %v; the peer keeps trying", name, err)
	}
}

func describeOverdueOrders(status *client.Status, ids []record.OrderID) {
	status.OverdueOrders = slicesx.Map(ids, record.OrderID.String)
	if count := len(ids); count > 0 {
		(*problemList)(&status.Problems).add(client.ProblemSuccessorOverdue,
			"%d orders for this device, such as %s, have a verified header but are not in the log, and consumers skip their predecessors; "+
				"wait for the transfer, adopt them if they missed a seal, or publish a new order of each subject", count, ids[count-1])
	}
}

type problemList []client.Problem

func (p *problemList) add(code client.ProblemCode, format string, arguments ...any) {
	*p = append(*p, client.Problem{Code: code, Message: fmt.Sprintf(format, arguments...)})
}

func listProblems(core *peer.Status, storage store.Status) []client.Problem {
	problems := problemList{}
	add := problems.add
	if core.WriteFailure != nil {
		add(client.ProblemDiskWriteFailed, "%v (%d orders wait for the disk)", core.WriteFailure, core.UnwrittenCount)
	}
	if storage.DamagedCount > 0 {
		add(client.ProblemLogDamaged, "%d log entries are damaged; those in the retention window are being fetched from neighbors, and publishing an older one again repairs it; "+
			"if this recurs, replace the disk", storage.DamagedCount)
	}
	if storage.LostRetiredCount > 0 {
		add(client.ProblemLogDamaged, "the file log/retired has %d missing or damaged records, so their cursors are refused and no export can list them; "+
			"stop the daemon and restore that file from a backup, or accept the loss by extending it with zeros to %d bytes, "+
			"after emptying it if it has that size", storage.LostRetiredCount, storage.RetiredBytes)
	}
	if storage.IsCapUnmet {
		add(client.ProblemDiskCapExceeded, "the log takes %d bytes, more than storage.max_mib, because it keeps the IDs of %d pruned orders and "+
			"the orders that have not spread or that a consumer has yet to acknowledge; raise the cap, or run or delete that consumer", storage.DiskBytes, storage.PrunedCount)
	}
	if fork := core.Chain.Fork; fork != nil {
		consequence := "this peer stays on its branch"
		if fork.IsUndecided {
			consequence = "this peer delivers nothing"
		}
		add(client.ProblemFork, "generation %d is both %s and %s, and %s; confirm the true chain with the administrators and run 'quorumcast chain pin'",
			fork.Generation, fork.Hashes[0], fork.Hashes[1], consequence)
	}
	if err := core.Chain.CertificateError; err != nil {
		add(client.ProblemCertificateRefused, "other peers refuse this device: %v; enroll it again with a new key", err)
	}
	if names := core.CloneReporters; names != nil {
		add(client.ProblemClonedIdentity, "another device runs with this device's key, as from a cloned card (reported by %s); enroll one of the two with a new key and serial number, and restart the other",
			strings.Join(names, ", "))
	}
	if count := len(core.Chain.UnsealedOrders); count > 0 {
		add(client.ProblemUnsealedOrders, "%d orders delivered here missed the seal of a rotation, so consumers do not get them and other peers refuse them; if they are genuine, publish a supplement that adopts them", count)
	}
	if core.ArePagesOverdue {
		add(client.ProblemPagesMissing, "no neighbor supplies %d pages of a rotation, so orders and links may wait; publish that rotation's file again", core.Chain.MissingPageCount)
	}
	if count := core.Chain.UncommittedRevocationCount; count > 0 {
		add(client.ProblemRevocationsOmitted, "the last rotation omits %d revoked devices; publish a new revocation of them", count)
	}
	if core.NeighborCount == 0 && core.Chain.CertificateError != nil {
		add(client.ProblemNoNeighbors, "no neighbor answers, because other peers refuse this device")
	} else if core.NeighborCount == 0 {
		add(client.ProblemNoNeighbors, "no neighbor answers; check the link, the bootstrap addresses, that outgoing UDP or a tunnel is allowed and that this device was not revoked")
	}
	if core.IsConfinedToLAN {
		add(client.ProblemNoNeighbors, "only peers on this LAN answer; check the site's uplink, or pin the peer that serves as its gateway")
	}
	return problems
}

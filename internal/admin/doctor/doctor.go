// Package doctor diagnoses one peer from its data directory and, if its daemon
// runs, from its status. It changes nothing, and sends packets only to the contacts of a running daemon.
package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/record"
)

const (
	// requestTimeout bounds the status request, and the name lookups together.
	requestTimeout = 10 * time.Second
	// minFreeBytes holds a few minutes of the largest burst.
	minFreeBytes = 16 << 20
	// fullRetentionBytes holds 30 days of 300 largest orders a day.
	fullRetentionBytes = 640 << 20
	// minNeighborCount makes it unlikely that every neighbor is hostile or down.
	minNeighborCount = 4
	// maxLossRate is the loss up to which delivery deadlines are promised.
	maxLossRate = 0.2
	// maxOrderSilence is how far a trusted clock may be ahead of the newest order without comment.
	maxOrderSilence = 30 * 24 * time.Hour
)

// Level is the severity of a Finding.
type Level string

// The levels. Only LevelFail means that the peer is not doing its job.
const (
	LevelOK      Level = "ok"
	LevelWarning Level = "warn"
	LevelFail    Level = "fail"
)

// The checks, in the order of a report.
const (
	checkConfiguration = "configuration"
	checkIdentity      = "identity"
	checkDaemon        = "daemon"
	checkChain         = "chain"
	checkHeads         = "heads"
	checkClock         = "clock"
	checkDisk          = "disk"
	checkReachability  = "reachability"
	checkPath          = "path"
	checkCell          = "cell"
	checkLink          = "link"
	checkBacklog       = "backlog"
	checkCheckpoint    = "checkpoint"
	checkConsumers     = "consumers"
)

var checkOrder = []string{checkConfiguration, checkIdentity, checkDaemon, checkChain, checkHeads, checkClock, checkDisk, checkReachability, checkPath, checkCell, checkLink, checkBacklog, checkCheckpoint, checkConsumers}

var checkByProblem = map[client.ProblemCode]string{
	client.ProblemDiskWriteFailed:    checkDisk,
	client.ProblemBundleIncomplete:   checkDisk,
	client.ProblemDiskCapExceeded:    checkDisk,
	client.ProblemPinDamaged:         checkDisk,
	client.ProblemWitnessConflict:    checkCheckpoint,
	client.ProblemOrdersUnavailable:  checkBacklog,
	client.ProblemUploadExcessive:    checkLink,
	client.ProblemCellFault:          checkCell,
	client.ProblemListenFailed:       checkDaemon,
	client.ProblemLogDamaged:         checkDisk,
	client.ProblemNoNeighbors:        checkReachability,
	client.ProblemClonedIdentity:     checkIdentity,
	client.ProblemFork:               checkChain,
	client.ProblemUnsealedOrders:     checkChain,
	client.ProblemRevocationsOmitted: checkChain,
	client.ProblemPagesMissing:       checkChain,
	client.ProblemCertificateRefused: checkIdentity,
	client.ProblemFenceOpen:          checkBacklog,
	client.ProblemSuccessorOverdue:   checkBacklog,
	client.ProblemTimeUnknown:        checkClock,
	client.ProblemClockWrong:         checkClock,
	client.ProblemCursorsUnconfirmed: checkCheckpoint,
	client.ProblemWitnessCapped:      checkCheckpoint,
	client.ProblemConsumerDead:       checkConsumers,
	client.ProblemOrderFailed:        checkConsumers,
	client.ProblemOrderFenced:        checkConsumers,
	client.ProblemOrderOvertaken:     checkConsumers,
	client.ProblemOrderUnverified:    checkConsumers,
	client.ProblemResultMissing:      checkConsumers,
	client.ProblemCommandSkipped:     checkConsumers,
}

// Finding is one result of one check.
type Finding struct {
	Check string `json:"check"`
	Level Level  `json:"level"`
	// Message states the cause and the next step, unless Level is LevelOK.
	Message string `json:"message"`
}

type report []Finding

func (r *report) add(check string, level Level, format string, values ...any) {
	*r = append(*r, Finding{check, level, fmt.Sprintf(format, values...)})
}

// pass adds a LevelOK finding unless the check already has another.
func (r *report) pass(check, format string, values ...any) {
	if !slices.ContainsFunc(*r, func(finding Finding) bool { return finding.Check == check }) {
		r.add(check, LevelOK, format, values...)
	}
}

// Diagnose runs every check whose prerequisites hold.
func Diagnose(ctx context.Context, directory datadir.Directory, now time.Time) []Finding {
	var r report
	config, err := directory.LoadConfig()
	if err != nil {
		r.add(checkConfiguration, LevelFail, "%v", err)
	}
	status, isRunning := r.checkStatus(ctx, directory)
	r.checkIdentity(directory)
	r.checkSpace(directory, status.Storage.DiskBytes, config.Storage.MaxMiB)
	if !isRunning {
		status.Contacts = slices.Concat(directory.SelectBootstrap(config), config.Pinned)
	}
	r.checkContacts(ctx, status)
	machine, isBusy := examineHost(), status.Link.Role == "hub"
	r.checkTimeSource(machine, config.Clock.Trusted)
	if snapshot, err := daemon.OpenSnapshot(directory); err != nil {
		r.add(checkChain, LevelFail, "%v", err)
	} else {
		r.checkSnapshot(snapshot, isRunning)
		r.checkHeads(now, snapshot, config)
		r.checkClock(now, snapshot, config.Clock.Trusted)
		isBusy = isBusy || snapshot.Certificate.Operator || snapshot.IsUsedAsWitness()
		snapshot.Close()
	}
	r.checkSocketBuffer(machine, isBusy)
	r.pass(checkConfiguration, "quorumcast.toml gives listen %s, %d bootstrap and %d pinned addresses", config.Listen, len(config.Bootstrap), len(config.Pinned))
	if isRunning {
		r.checkPath(status.Link)
		r.checkCell(status.Cell)
		r.checkNeighbors(status)
		r.checkLink(status.Link)
		r.checkBacklog(status)
		r.checkCheckpoint(status.Checkpoint)
	}
	sort.SliceStable(r, func(a, b int) bool {
		return slices.Index(checkOrder, r[a].Check) < slices.Index(checkOrder, r[b].Check)
	})
	return r
}

func (r *report) checkStatus(ctx context.Context, directory datadir.Directory) (status client.Status, isRunning bool) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	peer := client.New(string(directory))
	status, err := peer.GetStatus(ctx)
	if err != nil {
		r.add(checkDaemon, LevelFail, "%v", err)
		return status, false
	}
	for _, problem := range status.Problems {
		if problem.Code != client.ProblemNotCurrent { // See checkCheckpoint.
			r.add(cmp.Or(checkByProblem[problem.Code], checkDaemon), LevelFail, "%s", problem.Message)
		}
	}
	if consumers, err := peer.ListConsumers(ctx); err != nil {
		r.add(checkConsumers, LevelFail, "%v", err)
	} else {
		r.checkConsumers(consumers)
	}
	r.pass(checkDaemon, "running since %s on %s", status.StartedAt, status.ListenAddress)
	return status, true
}

func (r *report) checkIdentity(directory datadir.Directory) {
	identity, err := directory.LoadIdentity()
	if errors.Is(err, os.ErrPermission) {
		r.add(checkIdentity, LevelWarning, "not checked: %v; run this command as the daemon's user", err)
		return
	} else if err != nil {
		r.add(checkIdentity, LevelFail, "%v", err)
		return
	}
	keyFile, keyErr := os.Stat(directory.DeviceKeyPath())
	directoryFile, directoryErr := os.Stat(string(directory))
	switch {
	case keyErr != nil || directoryErr != nil:
		r.add(checkIdentity, LevelFail, "%v", cmp.Or(keyErr, directoryErr))
	case keyFile.Mode().Perm()&0o077 != 0:
		r.add(checkIdentity, LevelWarning, "%s has mode %#o, so other users can read it; set mode 0600", directory.DeviceKeyPath(), keyFile.Mode().Perm())
	case getOwner(keyFile) != getOwner(directoryFile):
		r.add(checkIdentity, LevelWarning, "%s belongs to user %d and its directory to user %d; give both to the daemon's user",
			directory.DeviceKeyPath(), getOwner(keyFile), getOwner(directoryFile))
	}
	r.pass(checkIdentity, "device %s, serial %d, key %s", identity.Certificate.Name, identity.Certificate.Serial, identity.Certificate.DeviceKey)
}

func (r *report) checkSnapshot(snapshot *daemon.Snapshot, isRunning bool) {
	// A running daemon has reported these conditions with its status.
	if status := snapshot.Authority.Status(); !isRunning {
		if status.Fork != nil {
			r.add(checkChain, LevelFail, "fork alarm at generation %d; start the daemon and run 'quorumcast chain pin'", status.Fork.Generation)
		}
		if status.CertificateError != nil {
			r.add(checkChain, LevelFail, "other peers refuse this device: %v; enroll it again with a new key", status.CertificateError)
		}
	}
	chain := snapshot.Chain()
	r.pass(checkChain, "network %s (%s), generation %d, head %s", chain.Name(), chain.NetworkID(), chain.Generation(), chain.HeadHash())
}

// checkClock compares the clock with signed issue times. A running daemon also compares it with the witnesses' clocks.
func (r *report) checkClock(now time.Time, snapshot *daemon.Snapshot, isTrusted bool) {
	newestIssuedAt := snapshot.FindNewestIssuedAt()
	newest, clock := time.UnixMilli(newestIssuedAt), client.Timestamp{Time: now}
	switch lag := newest.Sub(now).Round(time.Second); {
	case newestIssuedAt == 0:
		r.pass(checkClock, "%s; there is no order to compare it with", clock)
	case lag > record.MaxClockSkew && isTrusted:
		r.add(checkClock, LevelFail, "%s is %s behind the newest order, but clock.trusted is true; correct the clock or the setting", clock, lag)
	case lag > record.MaxClockSkew:
		r.add(checkClock, LevelWarning, "%s is %s behind the newest order; either that order is postdated, or you should set the clock", clock, lag)
	case -lag > maxOrderSilence && isTrusted:
		r.add(checkClock, LevelWarning, "%s is %s ahead of the newest order; if it is wrong, clock.trusted makes consumers skip valid orders", clock, -lag)
	default:
		r.pass(checkClock, "%s; the newest order was issued at %s", clock, client.Timestamp{Time: newest})
	}
}

type fileSystemState struct {
	// freeBytes is the space that an unprivileged user can fill.
	freeBytes   int64
	isVolatile  bool
	isReadOnly  bool
	lacksInodes bool
}

func (r *report) checkSpace(directory datadir.Directory, logBytes int64, maxMiB uint32) {
	fileSystem, err := examineFileSystem(string(directory))
	freeBytes, neededBytes := fileSystem.freeBytes, int64(fullRetentionBytes)
	if maxMiB != 0 {
		neededBytes = min(neededBytes, int64(maxMiB)<<20)
	}
	switch {
	case err != nil:
		r.add(checkDisk, LevelFail, "examine the file system of %s: %v", directory, err)
	case fileSystem.isReadOnly:
		r.add(checkDisk, LevelFail, "the file system of %s is read-only, so nothing is delivered; check it, and mount it writable", directory)
	case fileSystem.lacksInodes:
		r.add(checkDisk, LevelFail, "the file system of %s has no free inodes, so no file can be created; delete other files", directory)
	case freeBytes < minFreeBytes:
		r.add(checkDisk, LevelFail, "%d KiB are free, and a full disk delivers nothing; free space, or set storage.max_mib", freeBytes>>10)
	case fileSystem.isVolatile:
		r.add(checkDisk, LevelWarning, "%s is in RAM, so a reboot loses the key and the log; move it to persistent storage", directory)
	case freeBytes+logBytes < neededBytes:
		r.add(checkDisk, LevelWarning, "%d MiB are free, but the log can grow to %d MiB; free space, or lower storage.max_mib", freeBytes>>20, neededBytes>>20)
	}
	r.pass(checkDisk, "%d MiB free", freeBytes>>20)
}

// checkPath only warns, since a peer whose tunnels fail has no neighbors, which fails another check.
func (r *report) checkPath(link client.LinkStatus) {
	if link.TunnelError != "" {
		r.add(checkPath, LevelWarning, "%s; unless the link is down, check tunnel.listen at the bootstrap peers, and tunnel.port and the daemon's HTTPS_PROXY here", link.DescribePath())
	}
	r.pass(checkPath, "%s", link.DescribePath())
}

// checkCell adds nothing if the status has reported a fault.
func (r *report) checkCell(cell *client.CellStatus) {
	switch {
	case cell == nil || slices.ContainsFunc(*r, func(finding Finding) bool { return finding.Check == checkCell }):
		return
	case cell.State == client.CellStandby && cell.Source != "":
		r.add(checkCell, LevelWarning, "%s; unless this is a second base, check that the stations' cell.bases has %s", cell.Describe(), cell.Source)
	case cell.State == client.CellJoining || cell.State == client.CellUnserved:
		r.add(checkCell, LevelWarning, "%s; joining can take a minute", cell.Describe())
	}
	r.pass(checkCell, "%s", cell.Describe())
}

func (r *report) checkNeighbors(status client.Status) {
	isCellStation := status.Cell != nil && status.Cell.Broadcast == ""
	if status.NeighborCount > 0 && status.NeighborCount < minNeighborCount && !isCellStation {
		advice := "check that UDP may reach any address and port"
		if status.Link.Path == client.PathTCP {
			advice = "set tunnel.listen at more public peers, since one TCP connection can stall"
		}
		r.add(checkReachability, LevelWarning, "only %d neighbors; unless the fleet is that small, %s", status.NeighborCount, advice)
	}
	if status.NeighborCount > 0 && status.LossRate > maxLossRate {
		r.add(checkReachability, LevelWarning, "%.0f%% of packets are lost, and deadlines are promised up to %.0f%%; check the signal", 100*status.LossRate, 100*maxLossRate)
	}
	r.pass(checkReachability, "%d neighbors, %.0f%% loss", status.NeighborCount, 100*status.LossRate)
}

// checkLink only warns, since a slow link is often all that a site has.
func (r *report) checkLink(link client.LinkStatus) {
	switch link.Deadline {
	case client.CapacityAnyOrder:
		r.pass(checkLink, "%s", link.DescribeMeasurements())
	case client.CapacitySmallOrders, client.CapacityNone:
		r.add(checkLink, LevelWarning, "%s (%s); check the signal, other traffic on the link, and any stated rate", link.DescribeCapacity(), link.DescribeMeasurements())
	default:
		r.add(checkLink, LevelWarning, "%s; that takes a neighbor and up to a minute", link.DescribeCapacity())
	}
}

// checkCheckpoint only warns, since a peer delivers without its witnesses.
func (r *report) checkCheckpoint(checkpoint *client.CheckpointStatus) {
	const advice = "check that its bootstrap peers run and are reachable"
	switch {
	case checkpoint == nil || checkpoint.Witness == "":
		r.add(checkCheckpoint, LevelWarning, "cannot tell whether this peer has the newest orders: it has no checkpoint of a witness; %s", advice)
	case !checkpoint.Current:
		r.add(checkCheckpoint, LevelWarning, "cannot tell whether this peer has the newest orders: the last checkpoint, of %q, is %.0f s old; %s",
			checkpoint.Witness, checkpoint.AgeSeconds, advice)
	default:
		r.pass(checkCheckpoint, "current: the checkpoint of %q is %.0f s old", checkpoint.Witness, checkpoint.AgeSeconds)
	}
}

func (r *report) checkBacklog(status client.Status) {
	catchUp := status.CatchUp
	if !catchUp.GapUntil.IsZero() {
		r.add(checkBacklog, LevelWarning, "orders issued before %s left the retention window while this peer was away, "+
			"so it may lack orders in force until it reaches a witness", catchUp.GapUntil)
	}
	switch {
	case catchUp.MissingCount > 0:
		r.add(checkBacklog, LevelWarning, "%d orders (%d bytes) are missing; catch-up needs about %.0f s more", catchUp.MissingCount, catchUp.MissingBytes, catchUp.RemainingSeconds)
	case catchUp.UnavailableCount > 0:
		r.add(checkBacklog, LevelWarning, "neighbors list at least %d orders that they have pruned or do not serve; link this peer to one that has them", catchUp.UnavailableCount)
	case !status.Synchronized && status.NeighborCount > 0 && status.Checkpoint != nil && !status.Checkpoint.Current:
		r.add(checkBacklog, LevelWarning, "not synchronized: no witness confirms that the %d delivered orders are all", status.OrderCount)
	case !status.Synchronized:
		r.add(checkBacklog, LevelWarning, "not synchronized: the peer has not finished comparing its %d orders with a neighbor's", status.OrderCount)
	}
	r.pass(checkBacklog, "synchronized, %d orders delivered", status.OrderCount)
}

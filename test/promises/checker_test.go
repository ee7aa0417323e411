package promises

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

// The rules, as docs/promises.md names them.
const (
	ruleAuthentic    = "authentic"
	ruleAccepted     = "accepted"
	ruleRank         = "rank"
	ruleOnce         = "once"
	ruleDurable      = "durable"
	ruleCursor       = "cursor"
	ruleDeadline     = "deadline"
	ruleChain        = "chain"
	ruleRevoked      = "revoked"
	ruleSynchronized = "synchronized"
	ruleHealthy      = "healthy"
	ruleFlags        = "flags"
	ruleConsumer     = "consumer"
	ruleConfirmed    = "confirmed"
	ruleArrival      = "arrival"
	ruleReverted     = "reverted"
	ruleStale        = "stale"
	ruleRepeated     = "repeated"
	ruleExpired      = "expired"
	ruleBacklog      = "backlog"
	ruleSkipped      = "skipped"
	ruleReported     = "reported"
	ruleCoverage     = "coverage"
	ruleEffect       = "effect"
	ruleRecalled     = "recalled"
	ruleRunning      = "running"
	ruleInForce      = "in_force"
	ruleUpgrade      = "upgrade"
	ruleGroups       = "groups"
	ruleWitnesses    = "witnesses"
)

type violation struct {
	rule, message string
	peer          int
	// delay is how long an order took that arrived after its deadline, or 0.
	delay time.Duration
}

// verdict is the result of checking a history.
type verdict struct {
	violations []violation
	// times has one element for each downlink rate in kbit/s. Rate 0 stands for the links without a limit.
	times map[float64]deliveryTimes
	// outsideAssumption lists the wrong actions and answers whose history shows a case that no design can prevent.
	outsideAssumption []violation
	// targetedCount is the number of (order, disk) pairs in which the order targets the device. heldCount counts those
	// whose deadline at the consumer was postponed for the witnesses, and skipCounts the skipped ones by reason.
	targetedCount, heldCount int
	// devicePairCount counts each (order, device) pair once, however many disks the device has had.
	devicePairCount int
	skipCounts      map[string]int
	// outrankedCount counts the overtaken pairs whose order was signed after the command had run, which no wait can prevent.
	outrankedCount int
	// actionCounts counts the actions of handlers and subscribers by the kind of bridge.
	actionCounts map[string]int
}

// diskHistory is what clients observed between two replacements of one peer's disk.
type diskHistory struct {
	peer, disk int
	seenAt     map[string]time.Duration // by order ID, when the follower first had it
	confirmed  []string
	intervals  []onlineInterval
	generation int
	consumers  map[string]*consumerHistory
	// These are the times of the first start, the first accepted follower, the first status that is not
	// recovering, and the next disk. Each is never until then.
	startedAt, resumedAt, recoveredAt, replacedAt time.Duration
	actuatedAt                                    map[string]time.Duration // by order ID, when the actuator first had it
	// decidedAfter has the results of findEarliestDecision, and interruptedAt those of recordInterruption.
	decidedAfter, interruptedAt map[string]time.Duration
	// handoutLosses has the wall time of each end of a process, and of each event of kindRequestLost.
	handoutLosses []time.Time
	// lostRequests holds the events of kindRequestLost that have not excused a command yet.
	lostRequests []event
	// starts has the time of each start of the daemon, and of each end of a pause.
	starts []time.Duration
	// awaitingTimes has the time of each status that names missing evidence.
	awaitingTimes []time.Duration
	// confirmedAt is the time of the first status that is not recovering and names no missing evidence, or never.
	confirmedAt time.Duration
	// isReportedApplied has the orders for which the peer has stored the result applied.
	isReportedApplied map[string]bool
	// datingStart is the last start before a status showed the time as known, which hasKnownTime records.
	datingStart  time.Duration
	hasKnownTime bool
	// fenceTime is that of the latest status. moveFencedAt is the start that mayFenceForMove has last excused, or 0.
	fenceTime    string
	moveFencedAt time.Duration
	// moveFenceSeenAt is the time of the status that showed that fence.
	moveFenceSeenAt time.Duration
	// These have the time of each order's latest handout to the default consumer, and of its latest repetition by such a fence.
	handedAt, repeatedAt map[string]time.Duration
	// certificateCounts has, for each order of the zone, the number of certificates that can no longer excuse its repetition.
	certificateCounts map[string]int
	// renamedAt is the time of the latest kindRenamed, or 0.
	renamedAt time.Duration
	// joinedGroupAt is when the device returned from another group, or 0.
	joinedGroupAt time.Duration
	// imageCreatedAt is never unless the disk is a restored image.
	imageCreatedAt time.Duration
	isEmpty        bool // the disk began without consumer positions
	// mayBeIntact is true for a truncated log that has not refused the cursor, since a second copy can make up for the loss.
	mayBeIntact bool
	// fault is the Detail of the latest kindOffline.
	fault string
	// downtimes are the periods in which no daemon ran.
	downtimes []downtime
	// dishonestSeenAt replaces seenAt for a device to which no promise applies.
	dishonestSeenAt map[string]time.Duration
}

func (d *diskHistory) isOnline(start, end time.Duration) bool {
	return slices.ContainsFunc(d.intervals, func(i onlineInterval) bool { return i.start <= start && end <= i.end })
}

func (d *diskHistory) holdsOrder(id string, at time.Duration) bool {
	seenAt, isSeen := d.seenAt[id]
	return isSeen && seenAt <= at
}

// findLastStart returns the latest element of starts up to at, or 0.
func (d *diskHistory) findLastStart(at time.Duration) time.Duration {
	if count, _ := slices.BinarySearch(d.starts, at+1); count > 0 {
		return d.starts[count-1]
	}
	return 0
}

func (d *diskHistory) isRecovering(at time.Duration) bool { return d.disk > 0 && at < d.recoveredAt }

type downtime struct{ start, end time.Duration }

type copyKey struct {
	id   string
	peer int
}

type consumerHistory struct {
	attempts     map[string]int
	acknowledged map[string]bool
	isReturned   map[string]bool // since the last handout
}

type peerHistory struct {
	followed []entry
	// followedDisk is the disk that last accepted the follower's cursor.
	followedDisk int
	// actuations are the handouts to the default consumer, and actions what its bridge has then done.
	actuations, actions                    []actuation
	bridgeKind                             string
	isRevoked, hasDiskCap, isCapBelowHeads bool
	// hasNarrowPath is true for a peer without UDP or in a radio cell.
	hasNarrowPath bool
	revokedAt     time.Duration
	downlinkKbit  float64 // 0 unless the link is slow
	zone          membership
	// partitions are the periods in which the peer was outside the main partition.
	partitions []onlineInterval
	// listIndex is the index in witnessLists of the latest status.
	listIndex int
}

type checker struct {
	verdict
	orders map[string]entry
	// issuedAt is the time that the drafting clock claims.
	signedAt, issuedAt map[string]time.Duration
	adoptedAt          map[string]time.Duration // never for an unsealed order without a supplement
	// isUnsealed is filled in advance, since the test finds out which orders a rotation omitted only after its confirmation.
	isUnsealed map[string]bool
	// generation is the newest one that may have been published.
	generation int
	rotatedAt  map[int]time.Duration // by new generation
	abortedAt  time.Duration
	expiresAt  map[string]time.Duration
	copies     map[copyKey]*copyHistory
	// isOffered is filled in advance, since a consumer can get an order before its publisher has the response.
	isOffered map[copyKey]bool
	// publishedAt has the result of collectPublications.
	publishedAt   map[string]time.Duration
	hasOldDevices bool
	confirmations []event
	surveyed      []entry // the orders of the latest survey
	peers         map[int]*peerHistory
	disks         map[[2]int]*diskHistory
	// witnessLists and listPeriods, by peer, are filled in advance, since a peer changes its list between two statuses.
	witnessLists []witnessList
	listPeriods  map[int][]listPeriod
}

// checkHistory checks events, in which no fault follows a peer's last kindOnline, against every rule.
func checkHistory(events []event) verdict {
	c := &checker{
		verdict:  verdict{times: map[float64]deliveryTimes{}, skipCounts: map[string]int{}, actionCounts: map[string]int{}},
		issuedAt: map[string]time.Duration{},
		orders:   map[string]entry{}, signedAt: map[string]time.Duration{}, adoptedAt: map[string]time.Duration{},
		expiresAt: map[string]time.Duration{}, copies: map[copyKey]*copyHistory{}, isOffered: map[copyKey]bool{}, isUnsealed: map[string]bool{},
		generation: 1, rotatedAt: map[int]time.Duration{}, abortedAt: never, peers: map[int]*peerHistory{}, disks: map[[2]int]*diskHistory{},
	}
	for _, observed := range events {
		if observed.Kind == kindUnsealed {
			c.isUnsealed[observed.Entry.ID] = true
		}
		if observed.Kind == kindPublished || observed.Kind == kindReplayed {
			c.isOffered[copyKey{observed.Entry.ID, observed.Peer}] = true
		}
		c.hasOldDevices = c.hasOldDevices || observed.Kind == kindOldLog
	}
	c.collectPublications(events)
	c.collectWitnessLists(events)
	for _, observed := range events {
		c.checkEvent(observed)
	}
	c.checkDeadlines()
	c.countOutcomes()
	c.checkConfirmations()
	c.checkNotCurrent(events)
	c.checkEffects(events)
	c.checkConsoleAnswers(events)
	// These rules need the whole histories of the other peers.
	for _, observed := range events {
		if observed.Kind == kindStatus {
			c.checkCheckpointAge(observed)
			c.checkListDeadline(observed)
		} else if observed.Kind == kindHanded && observed.Detail == actuatorConsumer {
			c.checkNeighborSuccessor(observed)
		}
		c.checkPrunedEntries(observed)
	}
	return c.verdict
}

func (c *checker) reportViolation(rule string, at event, format string, arguments ...any) {
	c.violations = append(c.violations, newViolation(rule, at, format, arguments...))
}

func newViolation(rule string, at event, format string, arguments ...any) violation {
	location := fmt.Sprintf("%.3f s, peer %d, disk %d: ", at.Time.Seconds(), at.Peer, at.Disk)
	return violation{rule: rule, message: location + fmt.Sprintf(format, arguments...), peer: at.Peer}
}

func (c *checker) getHistories(observed event) (*peerHistory, *diskHistory) {
	if c.peers[observed.Peer] == nil {
		c.peers[observed.Peer] = &peerHistory{}
	}
	key := [2]int{observed.Peer, observed.Disk}
	if c.disks[key] == nil {
		c.disks[key] = &diskHistory{
			peer: observed.Peer, disk: observed.Disk, seenAt: map[string]time.Duration{}, consumers: map[string]*consumerHistory{},
			startedAt: never, resumedAt: never, recoveredAt: never, replacedAt: never, actuatedAt: map[string]time.Duration{},
			imageCreatedAt: never, interruptedAt: map[string]time.Duration{}, decidedAfter: map[string]time.Duration{},
			dishonestSeenAt: map[string]time.Duration{}, confirmedAt: never, isReportedApplied: map[string]bool{},
			handedAt: map[string]time.Duration{}, repeatedAt: map[string]time.Duration{}, certificateCounts: map[string]int{},
		}
		for _, name := range []string{archiveConsumer, actuatorConsumer} {
			c.disks[key].consumers[name] = &consumerHistory{map[string]int{}, map[string]bool{}, map[string]bool{}}
		}
	}
	return c.peers[observed.Peer], c.disks[key]
}

func (c *checker) findPreviousDisk(disk *diskHistory) *diskHistory {
	return c.disks[[2]int{disk.peer, disk.disk - 1}]
}

// isInUse reports whether disk is its device's disk at some time from start to end.
func (c *checker) isInUse(disk *diskHistory, start, end time.Duration) bool {
	previous := c.findPreviousDisk(disk)
	return disk.disk != unknownDisk && disk.replacedAt >= start && (disk.disk == 0 || previous == nil || previous.replacedAt <= end)
}

func (c *checker) checkEvent(observed event) {
	peer, disk := c.getHistories(observed)
	id := observed.Entry.ID
	if observed.Kind == kindInForce { // Its entries are not those of a log.
		c.checkOrdersInForce(observed, disk)
		return
	}
	for _, delivered := range observed.Log {
		c.recordCopy(observed, delivered)
		if _, isSeen := disk.dishonestSeenAt[delivered.ID]; !isSeen && observed.Kind == kindDishonestLog {
			disk.dishonestSeenAt[delivered.ID] = observed.Time
		}
	}
	switch observed.Kind {
	case kindSigned:
		c.orders[id], c.signedAt[id], c.expiresAt[id] = observed.Entry, observed.Time, never
		if c.issuedAt[id] = observed.Time; !observed.Entry.IssuedAt.IsZero() {
			c.issuedAt[id] += observed.Entry.IssuedAt.Sub(observed.WallTime)
		}
		c.checkVersion(observed)
		if !observed.Entry.ExpiresAt.IsZero() {
			c.expiresAt[id] = observed.Time + observed.Entry.ExpiresAt.Sub(observed.WallTime)
		}
	case kindUnsealed:
		c.adoptedAt[id] = never
	case kindAdopted:
		c.adoptedAt[id] = observed.Time
	case kindRotating:
		c.generation, c.rotatedAt[observed.Status.Generation] = observed.Status.Generation, observed.Time
	case kindStarted:
		disk.startedAt, disk.starts = min(disk.startedAt, observed.Time), append(disk.starts, observed.Time)
		for index := range disk.downtimes {
			disk.downtimes[index].end = min(disk.downtimes[index].end, observed.Time)
		}
	case kindStopped:
		disk.downtimes = append(disk.downtimes, downtime{observed.Time, never})
		disk.handoutLosses = append(disk.handoutLosses, observed.WallTime)
	case kindDiskCap:
		peer.hasDiskCap, peer.isCapBelowHeads = true, observed.Detail == capBelowHeads
	case kindDiskReplaced:
		c.findPreviousDisk(disk).replacedAt = observed.Time
		disk.isEmpty, disk.mayBeIntact = observed.Detail == diskEmpty, observed.Detail == diskTruncated
		if previous := c.findPreviousDisk(disk); !disk.isEmpty { // A backup keeps the cursor of an interrupted handout.
			disk.lostRequests, disk.interruptedAt = slices.Clone(previous.lostRequests), maps.Clone(previous.interruptedAt)
		}
		if observed.Detail == diskImage {
			disk.imageCreatedAt = observed.RequestedAt
			peer.zone.recordImage(observed.Time)
			peer.listIndex = 0
		}
	case kindPublished, kindReplayed, kindForged:
		c.checkResponse(observed, disk)
	case kindTunneled, kindInCell:
		peer.hasNarrowPath = true
	case kindSlowLink:
		peer.downlinkKbit = observed.DownlinkKbit
	case kindOnline:
		disk.intervals = append(disk.intervals, onlineInterval{observed.Time, never})
		if last := len(peer.partitions) - 1; last >= 0 {
			peer.partitions[last].end = min(peer.partitions[last].end, observed.Time)
		}
		if strings.HasPrefix(disk.fault, faultPause) {
			disk.starts = append(disk.starts, observed.Time)
		} else if disk.fault == faultOtherGroup {
			disk.joinedGroupAt = observed.Time
		}
	case kindOffline:
		disk.intervals[len(disk.intervals)-1].end, disk.fault = observed.Time, observed.Detail
		if strings.Contains(observed.Detail, faultPartition) {
			peer.partitions = append(peer.partitions, onlineInterval{observed.Time, never})
		}
	case kindRevoking:
		peer.isRevoked, peer.revokedAt = true, never
	case kindRevoked:
		peer.isRevoked, peer.revokedAt = true, observed.Time
	case kindAborted:
		c.abortedAt = observed.Time
	case kindCrashed:
		c.reportViolation(ruleRunning, observed, "the process ended: %s", observed.Detail)
	case kindStatus:
		c.checkStatus(observed, disk)
		c.checkGroups(observed, &peer.zone, disk)
		c.checkWitnessList(observed, peer)
		c.checkHealth(observed, disk)
	case kindListApplied:
		c.checkAppliedList(observed)
	case kindRegrouping:
		peer.zone.certificateIDs = append(peer.zone.certificateIDs, id)
		peer.zone.beginPeriod(observed.Time)
	case kindResumed, kindCursorRefused, kindFollowed:
		c.checkFollower(observed, peer, disk)
	case kindHanded:
		c.checkHandedOrder(observed, peer, disk)
	case kindAcknowledged:
		// A handler can outlive the disk of its handout. The fence then rightly repeats its setpoint.
		consumer := disk.consumers[observed.Detail]
		if attempt := observed.Entry.Attempt; peer.bridgeKind != "" && attempt != 0 && attempt != consumer.attempts[id] { // The peer ignores it.
			break
		}
		consumer.acknowledged[id] = peer.bridgeKind == "" || consumer.attempts[id] > 0
		disk.isReportedApplied[id] = disk.isReportedApplied[id] || observed.Reason == resultApplied
	case kindResultStored:
		disk.isReportedApplied[id] = true
	case kindRenamed:
		c.recordRename(observed, disk)
	case kindBridged:
		peer.bridgeKind = observed.Detail
	case kindReturned:
		c.recordReturn(observed, peer, disk)
	case kindActed:
		c.checkAction(observed, peer, disk)
	case kindOverlapped:
		c.reportViolation(ruleConsumer, observed, "the handler of order %.8s overlapped another of its subject", id)
	case kindOldLog:
		c.checkOldLog(observed)
	case kindRequestLost:
		disk.lostRequests, disk.handoutLosses = append(disk.lostRequests, observed), append(disk.handoutLosses, observed.WallTime)
	case kindSurveying:
		c.surveyed = nil
		for _, id := range observed.OrderIDs {
			c.surveyed = append(c.surveyed, c.orders[id])
		}
	case kindUnresolved:
		c.recordInterruption(observed, disk)
	case kindSurveyed:
		c.recordInterruption(observed, disk)
		c.checkCoverage(observed, disk)
	case kindAnswered:
		if observed.IsSettled && hasFixedTargets(c.orders[id]) {
			c.checkCoverage(observed, disk)
		}
	case kindLog:
		if c.checkLog(observed, peer, disk); peer.isRevoked {
			c.checkSkips(observed, disk)
		}
	case kindFinalLog:
		c.checkLog(observed, peer, disk)
		c.checkFinalLog(observed, peer, disk)
	}
}

// checkVersion requires that an informed desk outranks what its peer held, and that any other signs its issue time.
func (c *checker) checkVersion(observed event) {
	order := observed.Entry
	if order.Tombstone { // It outranks only the cancelled order, which issueTombstone checks.
		return
	} else if !order.IsInformed {
		if order.Version != 0 && order.Version != order.IssuedAt.UnixMilli() {
			c.reportViolation(ruleRank, observed, "order %.8s has version %d, expected its issue time %d", order.ID, order.Version, order.IssuedAt.UnixMilli())
		}
		return
	}
	_, reference := c.getHistories(observed)
	for id, seenAt := range reference.seenAt {
		held := c.copies[copyKey{id, observed.Peer}] // Drafting cannot verify a damaged entry of the second desk.
		isDamaged := observed.Peer != controlRoomIndex && held != nil && (held.isUnavailable || !reference.isEmpty && reference.isRecovering(observed.Time))
		if seenAt < observed.RequestedAt && !c.isUnsealed[id] && !isDamaged && isHigherOfSubject(c.orders[id], order) {
			c.reportViolation(ruleRank, observed, "order %.8s was drafted below order %.8s, which its desk held", order.ID, id)
		}
	}
}

func (c *checker) checkResponse(observed event, disk *diskHistory) {
	id, isConfirmed, isRefused := observed.Entry.ID, observed.HTTPStatus == http.StatusOK, observed.HTTPStatus == http.StatusUnprocessableEntity
	if isConfirmed && observed.Kind != kindForged {
		c.confirmations = append(c.confirmations, observed)
	}
	switch {
	case observed.Kind == kindForged:
		if isConfirmed {
			c.reportViolation(ruleAuthentic, observed, "accepted a forgery: %s", observed.Detail)
		}
	case observed.Disk == unknownDisk:
	case isConfirmed:
		disk.confirmed = append(disk.confirmed, id)
		c.checkPublishedStatus(observed, disk)
		if observed.Kind == kindReplayed && !observed.Duplicate {
			c.reportViolation(ruleOnce, observed, "the replay of order %.8s is not reported as a duplicate", id)
		}
	case isRefused && c.orders[id].Generation == c.generation && observed.Status.Generation == c.generation:
		c.reportViolation(ruleAccepted, observed, "refused order %.8s of the current generation: %s", id, observed.Detail)
	}
}

func (c *checker) checkStatus(observed event, disk *diskHistory) {
	if generation := observed.Status.Generation; generation < disk.generation || generation > c.generation {
		c.reportViolation(ruleChain, observed, "generation %d, expected %d to %d", generation, disk.generation, c.generation)
	}
	disk.generation = observed.Status.Generation
	if !disk.hasKnownTime { // A full disk cannot save the date of its fence.
		disk.datingStart = disk.findLastStart(observed.Time)
		disk.hasKnownTime = !slices.Contains(observed.Status.Evidence.Awaited, "clock") && !slices.Contains(observed.Status.Problems, problem{problemDiskWriteFailed})
	}
	if fenceTime := observed.Status.Evidence.FenceTime; fenceTime != "" {
		if disk.fenceTime != "" && fenceTime != disk.fenceTime && c.mayFenceForMove(disk, observed.Time) {
			disk.moveFencedAt = disk.findLastStart(observed.Time)
			disk.datingStart, disk.moveFenceSeenAt = disk.moveFencedAt, observed.Time
		}
		disk.fenceTime = fenceTime
	}
	if len(observed.Status.Evidence.Awaited) > 0 {
		disk.awaitingTimes = append(disk.awaitingTimes, observed.Time)
	}
	if !observed.Status.Recovering {
		if disk.recoveredAt = min(disk.recoveredAt, observed.Time); len(observed.Status.Evidence.Awaited) == 0 {
			disk.confirmedAt = min(disk.confirmedAt, observed.Time)
		}
	}
	if status := observed.Status; status.Recovering && status.Synchronized || status.SnapshotOpen && status.Healthy {
		c.reportViolation(ruleSynchronized, observed, "the status %+v claims more than a recovering peer knows", status)
	}
	// A peer that returns with another disk must not claim to be synchronized before it has the orders
	// that were due everywhere when it returned. One with an intact log cannot tell that its partition is stale.
	if !observed.Status.Synchronized || disk.mayBeIntact && (len(disk.intervals) != 1 || disk.intervals[0].end != never) {
		return
	}
	if dueCount := len(c.listBacklog(disk)); observed.Status.OrderCount < dueCount {
		c.reportViolation(ruleSynchronized, observed, "synchronized with %d orders, expected at least %d", observed.Status.OrderCount, dueCount)
	}
}

// checkAuthentic compares a delivered entry with what the administrators signed.
func (c *checker) checkAuthentic(observed event, delivered entry) {
	signed, isSigned := c.orders[delivered.ID]
	if !isSigned {
		c.reportViolation(ruleAuthentic, observed, "delivered the unauthorized order %.8s, subject %q", delivered.ID, delivered.Subject)
	} else if delivered.Subject != signed.Subject || delivered.Generation != signed.Generation || delivered.OneShot != signed.OneShot ||
		delivered.Version != signed.Version || delivered.Tombstone != signed.Tombstone || delivered.Compressed != signed.Compressed ||
		!delivered.IssuedAt.Equal(signed.IssuedAt) || !delivered.ExpiresAt.Equal(signed.ExpiresAt) ||
		!slices.Equal(delivered.TargetGroups, signed.TargetGroups) || delivered.Unavailable == "" && delivered.PayloadHash != signed.PayloadHash {
		c.reportViolation(ruleAuthentic, observed, "delivered %+v, expected %+v", delivered, signed)
	}
	if peer := c.peers[observed.Peer]; peer.isRevoked && c.signedAt[delivered.ID] > peer.revokedAt {
		c.reportViolation(ruleRevoked, observed, "the revoked device received order %.8s", delivered.ID)
	}
}

func (c *checker) checkFollower(observed event, peer *peerHistory, disk *diskHistory) {
	switch observed.Kind {
	case kindCursorRefused:
		if peer.followedDisk == observed.Disk {
			c.reportViolation(ruleCursor, observed, "refused a cursor of the same disk")
		}
		peer.followed, disk.mayBeIntact = nil, false
	case kindResumed:
		if disk.resumedAt == never {
			for _, held := range peer.followed {
				disk.seenAt[held.ID] = observed.Time
			}
		}
		peer.followedDisk, disk.resumedAt = observed.Disk, min(disk.resumedAt, observed.Time)
	default:
		c.recordCopy(observed, observed.Entry)
		c.checkAuthentic(observed, observed.Entry)
		if observed.Entry.Sequence != len(peer.followed)+1 {
			c.reportViolation(ruleCursor, observed, "followed sequence %d, expected %d", observed.Entry.Sequence, len(peer.followed)+1)
		}
		if _, isRepeated := disk.seenAt[observed.Entry.ID]; isRepeated {
			c.reportViolation(ruleOnce, observed, "followed order %.8s twice", observed.Entry.ID)
		}
		peer.followed, disk.seenAt[observed.Entry.ID] = append(peer.followed, observed.Entry), observed.Time
	}
}

// isHigherOfSubject compares ranks as docs/decision.md defines them.
func isHigherOfSubject(higher, order entry) bool {
	return higher.Subject == order.Subject &&
		cmp.Or(cmp.Compare(higher.Generation, order.Generation), cmp.Compare(higher.Version, order.Version), cmp.Compare(higher.ID, order.ID)) > 0
}

func isTargeted(order entry, peerIndex int) bool {
	return !isSystemOrder(order) && (len(order.TargetGroups) == 0 || slices.Contains(order.TargetGroups, getDeviceGroup(peerIndex)) ||
		slices.Contains(order.TargetGroups, deviceTargetPrefix+getDeviceName(peerIndex)))
}

func isSuccessor(later, order entry, peerIndex int) bool {
	return !later.OneShot && isTargeted(later, peerIndex) && isHigherOfSubject(later, order)
}

func isSuperseded(order entry, others []entry, peerIndex int) bool {
	return slices.ContainsFunc(others, func(other entry) bool { return isSuccessor(other, order, peerIndex) })
}

func (c *checker) checkHandedOrder(observed event, peer *peerHistory, disk *diskHistory) {
	order, name, consumer := observed.Entry, observed.Detail, disk.consumers[observed.Detail]
	c.checkAuthentic(observed, order)
	isRepeated := consumer.acknowledged[order.ID] || order.Attempt <= consumer.attempts[order.ID] && !consumer.isReturned[order.ID]
	mayReturn := false
	if isZoneOrder(order) && name == actuatorConsumer {
		if mayReturn = isRepeated && !order.OneShot && order.Attempt > 1 && peer.zone.consumeRejoin(order.ID, disk); mayReturn {
			consumer.acknowledged[order.ID], isRepeated = false, false
		}
		disk.certificateCounts[order.ID] = max(disk.certificateCounts[order.ID], peer.zone.appliedCount, 1)
	}
	if isRepeated && name == actuatorConsumer && !order.OneShot && order.Attempt > 1 {
		fencedAt := disk.moveFencedAt
		if c.mayFenceForMove(disk, observed.Time) { // The handout can precede the status with the new fence.
			fencedAt = disk.findLastStart(observed.Time)
		}
		if c.signedAt[order.ID] < fencedAt && disk.repeatedAt[order.ID] < fencedAt &&
			(fencedAt > disk.moveFencedAt || disk.handedAt[order.ID] < disk.moveFenceSeenAt) {
			mayReturn, consumer.acknowledged[order.ID], disk.repeatedAt[order.ID] = true, false, observed.Time
		}
	}
	if name == actuatorConsumer {
		disk.handedAt[order.ID] = observed.Time
	}
	if isRepeated && !mayReturn || order.Unavailable != "" || order.Held != "" || !c.mayBeTargeted(observed, disk) {
		c.reportViolation(ruleConsumer, observed, "%s received %+v after attempt %d, acknowledged %t",
			name, order, consumer.attempts[order.ID], consumer.acknowledged[order.ID])
	}
	consumer.attempts[order.ID], consumer.isReturned[order.ID] = order.Attempt, false
	if _, isSigned := c.orders[order.ID]; isSigned && name == actuatorConsumer {
		c.checkActuation(observed, peer, disk)
	}
}

func (c *checker) checkLog(observed event, peer *peerHistory, disk *diskHistory) {
	held := map[string]bool{}
	for index, delivered := range observed.Log {
		c.checkAuthentic(observed, delivered)
		if held[delivered.ID] || delivered.Sequence != index+1 {
			c.reportViolation(ruleOnce, observed, "log entry %d has sequence %d and order %.8s, repeated %t", index+1, delivered.Sequence, delivered.ID, held[delivered.ID])
		}
		held[delivered.ID] = true
	}
	visible := slices.Clone(disk.confirmed)
	for _, consumer := range disk.consumers {
		for id := range consumer.attempts {
			visible = append(visible, id)
		}
	}
	for _, id := range visible {
		if !held[id] {
			c.reportViolation(ruleDurable, observed, "the log lacks order %.8s, which was confirmed or handed to a consumer", id)
		}
	}
	for index, followed := range peer.followed {
		if disk.resumedAt != never && (index >= len(observed.Log) || observed.Log[index].ID != followed.ID || observed.Log[index].Cursor != followed.Cursor) {
			c.reportViolation(ruleDurable, observed, "log entry %d is not the followed order %.8s", index+1, followed.ID)
		}
	}
}

// checkFinalLog checks what must hold once the clients have read everything.
func (c *checker) checkFinalLog(observed event, peer *peerHistory, disk *diskHistory) {
	if len(peer.followed) != len(observed.Log) {
		c.reportViolation(ruleCursor, observed, "followed %d entries, expected %d", len(peer.followed), len(observed.Log))
	}
	if !peer.isRevoked && disk.generation != c.generation {
		c.reportViolation(ruleChain, observed, "final generation %d, expected %d", disk.generation, c.generation)
	}
	for _, confirmation := range c.confirmations {
		if _, isHeld := disk.seenAt[confirmation.Entry.ID]; !isHeld && !peer.isRevoked {
			c.reportViolation(ruleConfirmed, observed, "the final log lacks order %.8s, which peer %d confirmed", confirmation.Entry.ID, confirmation.Peer)
		}
	}
	for _, order := range observed.Log {
		targeted := isTargeted(order, observed.Peer)
		superseded := isSuperseded(order, observed.Log, observed.Peer)
		// Without a known time, or at the moment of the expiry, the flag may be unset.
		expired := c.expiresAt[order.ID] < observed.Time && (order.Expired || !order.ExpiryUnknown && c.expiresAt[order.ID] < observed.Time-startMargin)
		if isZoneOrder(order) && order.Targeted != peer.zone.isMember() ||
			hasFixedTargets(order) && (order.Targeted != targeted || order.Superseded != superseded) || order.Expired != expired {
			c.reportViolation(ruleFlags, observed, "%+v, expected targeted %t, superseded %t, expired %t", order, targeted, superseded, expired)
		}
		if peer.isRevoked {
			continue
		}
		if order.Unavailable != "" && (order.Unavailable != unavailablePruned || !peer.hasDiskCap) {
			c.reportViolation(ruleDurable, observed, "order %.8s is still %s", order.ID, order.Unavailable)
		}
		// An observer does not go back in the log when its device joins a group.
		isBeforeGroup := len(order.TargetGroups) > 0 && disk.seenAt[order.ID] < disk.joinedGroupAt
		// A cap keeps no order for an observer. One that was pruned is whole again if it was fetched as a head.
		isPruned := peer.isCapBelowHeads && (order.Unavailable == unavailablePruned || !superseded)
		if targeted && !isBeforeGroup && !isPruned && !c.hasReceived(disk, archiveConsumer, order.ID) {
			c.reportViolation(ruleConsumer, observed, "%s never received order %.8s", archiveConsumer, order.ID)
		}
	}
	c.checkSkips(observed, disk)
	c.checkZoneSkips(observed, &peer.zone, disk)
}

// isReadableByOldRelease is false for a tombstone, a system order, a compressed order, and an order outside the retention window.
func isReadableByOldRelease(order entry, now time.Time) bool {
	return !order.Tombstone && !isSystemOrder(order) && !order.Compressed && now.Sub(order.IssuedAt) < 30*24*time.Hour
}

func (c *checker) checkOldLog(observed event) {
	for _, confirmation := range c.confirmations {
		if order := c.orders[confirmation.Entry.ID]; isReadableByOldRelease(order, observed.WallTime) && !slices.Contains(observed.OrderIDs, order.ID) {
			c.reportViolation(ruleUpgrade, observed, "the old release lacks the confirmed order %.8s of generation %d", order.ID, order.Generation)
		}
	}
}

// hasReceived includes the earlier disks from which the consumer's position may have been kept or restored.
func (c *checker) hasReceived(disk *diskHistory, consumerName, id string) bool {
	return disk != nil && (disk.consumers[consumerName].attempts[id] > 0 || !disk.isEmpty && c.hasReceived(c.findPreviousDisk(disk), consumerName, id))
}

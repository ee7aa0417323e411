package peer

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/knowntime"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var historySeedCount = flag.Uint64("history-seed-count", 16, "number of seeds of TestStationKeepsItsPromisesInRandomHistories")

const (
	historyRoundCount = 6
	unsetClockOffset  = -50 * year
	oldSubject        = "archive"
	// healTimeout bounds the recovery once every fault has ended.
	healTimeout = 5 * time.Minute
	// quietTime exceeds the interval of the registrations without haste.
	quietTime = 12 * time.Minute
)

var historySubjects = []string{"gate", "pump", "valve"}

// Each round loses or replaces at most one kind of disk amid random faults, and then ends all faults. The rounds avoid the
// cases of the last table in docs/decision.md, so every violation is a bug.
func TestStationKeepsItsPromisesInRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range *historySeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			for range historyRoundCount {
				h.runRound()
			}
		})
	}
}

// history drives a site through random faults, and checks each action of its station.
type history struct {
	*site
	draws *rand.Rand
	disks map[*testPeer]*delayedDisk
	// clocks has those of the station and the first witness, which are wrong alike only if both were never set.
	clocks map[*testPeer]*steppingClock
	epoch  uint64
	// extraFaults extends those of runFaults.
	extraFaults []func()

	orders []*historyOrder
	// highestRuns has the highest order of each subject that has run, and lastRuns the latest.
	highestRuns, lastRuns map[string]*historyOrder
	checkedActionCount    int

	images []*historyImage
	// restored is the image from which the station has started in this round.
	restored *historyImage
	// startedAt is the station's latest start, and lostAt the loss of its disk in this round, or 0.
	startedAt, lostAt time.Duration
	// hasCrashed means that the station has restarted in this round.
	hasCrashed bool
	// wipedWitnessCount counts since the latest heal.
	wipedWitnessCount int
	// wasConfirmed is as of the latest checkEvidence, and startToken is the token that the latest start found on its disk.
	wasConfirmed bool
	startToken   uint64
}

type historyOrder struct {
	credentials.Order
	*record.Header
	name      string
	runCount  int
	lastRunAt time.Duration
	isOmitted bool
}

func (o *historyOrder) isAbove(other *historyOrder) bool {
	return other == nil || o.GetRank(o.ID).IsAbove(other.GetRank(other.ID))
}

type historyImage struct {
	diskContent
	fenceTime int64
	// isOutdated means that the station has since run a command, or has started again. isNoticeable adds a time without faults.
	isOutdated, isNoticeable bool
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{
		site: newSite(t, seed, cellularClass), draws: rand.New(rand.NewPCG(seed, 1)), epoch: 1,
		disks: map[*testPeer]*delayedDisk{}, clocks: map[*testPeer]*steppingClock{},
		highestRuns: map[string]*historyOrder{}, lastRuns: map[string]*historyOrder{},
	}
	for _, p := range h.peers {
		h.disks[p] = newDelayedDisk(p, h.draws)
		p.onSignalSent = func(signal []byte) { h.checkSignal(p, signal) }
		p.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			h.checkMessage(p, message)
			return true
		}
	}
	h.disks[h.station].onFlush = func() {
		h.checkEvidence()
		h.checkActions()
	}
	for _, p := range []*testPeer{h.station, h.witnesses[0]} {
		h.clocks[p] = new(steppingClock).install(p)
		h.crash(p)
	}
	// This head leaves the retention window with the first new order.
	h.publishOrder(h.witnesses[1], record.Header{Subject: oldSubject, IssuedAt: -(90 * day).Milliseconds()})
	h.heal()
	return h
}

func (h *history) getTrueTime() int64 { return credentials.Epoch + h.Now().Milliseconds() }

func (h *history) logEvent(format string, arguments ...any) {
	h.t.Logf("%10.3f s: %s", h.Now().Seconds(), fmt.Sprintf(format, arguments...))
}

func (h *history) failCheck(format string, arguments ...any) {
	h.t.Fatalf("%10.3f s: %s; evidence %+v", h.Now().Seconds(), fmt.Sprintf(format, arguments...), h.getEvidence())
}

func drawElement[T any](h *history, elements ...T) T { return elements[h.draws.IntN(len(elements))] }

func (h *history) runRound() {
	firstOrderIndex, fenceTime := len(h.orders), h.getEvidence().Fence.Time
	h.restored, h.lostAt, h.hasCrashed = nil, 0, false
	h.runWork()
	if h.draws.IntN(5) < 2 {
		h.witnessImages()
		h.loseDisks(h.restoreImage)
	} else {
		h.runFaults(6)
		h.loseDisks(drawElement(h, func() {}, h.wipeWitnesses, h.wipe, h.wipe, h.restoreBackup, h.restoreBackup, h.installSpare))
	}
	h.runFaults(6)
	h.heal()
	h.checkFence(fenceTime)
	h.checkOutcomes(h.orders[firstOrderIndex:])
	if h.draws.IntN(5) == 0 {
		h.rotate()
	}
}

// runWork publishes orders around an image, and may keep them and the station's token from one witness.
func (h *history) runWork() {
	if h.draws.IntN(2) == 0 {
		lagging := drawElement(h, h.witnesses...)
		h.logEvent("disconnect peer %d, and block its catch-up", lagging.getSerial())
		lagging.host.Offline, lagging.filterIncoming = true, ignoreCatchUp
	}
	subject := drawElement(h, historySubjects...)
	h.pauseActuator()
	h.publishOrder(h.relay, record.Header{Subject: subject})
	h.Run(5 * time.Second)
	h.takeImage()
	h.station.actuator.isPaused = false
	h.publishOrder(h.relay, record.Header{Subject: subject, OneShot: true, ExpiresAt: drawElement[int64](h, 0, 20_000)})
	h.Run(liveDeadline)
}

// witnessImages lets the station register with a majority, whose disks may then be lost one after the other, or all at once.
func (h *history) witnessImages() {
	h.Run(registrationDelay)
	switch h.draws.IntN(4) {
	case 0:
		h.heal()
		h.wipeWitnesses()
		h.heal()
		h.Run(quietTime)
	case 1:
		h.heal()
		h.hideWitnesses(h.witnesses...)
		for _, w := range h.witnesses {
			h.wipeWitness(w)
			h.Run(time.Minute)
		}
	case 2:
		for _, w := range h.witnesses {
			h.crash(w)
		}
	}
	for _, image := range h.images {
		image.isNoticeable = image.isOutdated
	}
}

// loseDisks draws the conditions of the start that follows, and may also wipe one witness.
func (h *history) loseDisks(lose func()) {
	for _, fault := range []func(){h.changeReachability, h.changeClock, h.changeClock, h.blockCatchUp} {
		if h.draws.IntN(3) > 0 {
			fault()
		}
	}
	if h.draws.IntN(4) == 0 {
		h.logEvent("hide the witnesses that can catch up")
		setOffline(false, h.peers...)
		h.hideWitnesses(slices.DeleteFunc(slices.Clone(h.witnesses), func(w *testPeer) bool { return w.filterIncoming != nil })...)
	}
	if lose(); h.draws.IntN(4) == 0 {
		h.wipeWitness(drawElement(h, h.witnesses...))
	}
	if h.draws.IntN(3) == 0 { // A new command becomes the head before the station asks.
		wasOffline := h.station.host.Offline
		h.station.host.Offline = true
		h.Run(time.Second)
		h.publishOrder(h.relay, record.Header{Subject: h.orders[len(h.orders)-1].Subject, OneShot: true})
		h.Run(3 * time.Second)
		h.station.host.Offline = wasOffline
	}
	if h.draws.IntN(3) == 0 {
		h.waitRandomTime()
		h.crash(h.station)
	}
}

// blockCatchUp leaves the station the live orders and the heads of its witnesses.
func (h *history) blockCatchUp() {
	h.logEvent("block the station's catch-up")
	h.station.filterIncoming = ignoreCatchUp
}

// runFaults runs up to maxCount publications and faults, with random delays.
func (h *history) runFaults(maxCount int) {
	faults := []func(){
		h.publishRandomOrder, h.publishRandomOrder, h.publishRandomOrder, h.publishRandomOrder, h.publishRandomOrder,
		h.changeReachability, h.changeReachability, h.changeClock, h.takeImage, h.pauseStation, h.pauseActuator, h.failWrites,
		func() { h.crash(h.station) }, func() { h.crash(h.station) }, func() { h.crash(drawElement(h, h.witnesses...)) },
	}
	for range h.draws.IntN(maxCount + 1) {
		h.waitRandomTime()
		drawElement(h, slices.Concat(faults, h.extraFaults)...)()
	}
	h.waitRandomTime()
}

// waitRandomTime often ends right after an action or a write of the station.
func (h *history) waitRandomTime() {
	disk := h.disks[h.station]
	actionCount, syncCount := h.checkedActionCount, disk.syncCount+h.draws.IntN(4)
	switch h.draws.IntN(4) {
	case 0:
		h.RunUntil(time.Minute, func() bool { return h.checkedActionCount > actionCount })
	case 1:
		h.RunUntil(time.Minute, func() bool { return disk.syncCount > syncCount })
	default:
		h.Run(time.Duration(math.Pow(6000, h.draws.Float64()) * float64(10*time.Millisecond)))
	}
}

func (h *history) publishRandomOrder() {
	header := record.Header{Subject: drawElement(h, historySubjects...), OneShot: h.draws.IntN(2) == 0}
	header.ExpiresAt = drawElement[int64](h, 0, 0, 0, 20_000)
	if header.OneShot {
		header.IssuedAt = drawElement[int64](h, 0, 0, 0, 10_000)
	} else if header.ExpiresAt == 0 {
		header.Tombstone = h.draws.IntN(8) == 0
	}
	h.publishOrder(h.relay, header)
}

// publishOrder takes the times of header as milliseconds from the present.
func (h *history) publishOrder(publisher *testPeer, header record.Header) {
	name, payload := strconv.Itoa(len(h.orders)), ""
	if !header.Tombstone {
		payload = name + string(make([]byte, drawElement(h, 0, 0, 8000)))
	}
	order := h.signOrder(payload, header)
	h.orders = append(h.orders, &historyOrder{Order: order, Header: order.Verified.Header(), name: name})
	h.logEvent("publish order %s of %s: command %t, tombstone %t, groups %v, issued in %d ms, expiry in %d ms",
		name, header.Subject, header.OneShot, header.Tombstone, header.TargetGroups, header.IssuedAt, header.ExpiresAt)
	h.publishAt(order, publisher)
}

func (h *history) rotate() {
	var sealed []credentials.Order
	for _, order := range h.orders {
		if order.Generation == h.keys.Chain.Generation() {
			sealed = append(sealed, order.Order)
		}
	}
	h.logEvent("rotate")
	h.rotateAt(h.relay, sealed...)
}

func (h *history) changeReachability() {
	hidden := slices.DeleteFunc(slices.Clone(h.witnesses), func(*testPeer) bool { return h.draws.IntN(2) == 0 })
	h.hideWitnesses(hidden...)
	setOffline(false, h.peers...)
	dead := drawElement(h, h.relay, h.station, h.witnesses[0], h.witnesses[1], h.witnesses[2], nil, nil, nil)
	description := "hide the witnesses"
	for _, w := range hidden {
		description += fmt.Sprint(" ", w.getSerial())
	}
	if dead != nil {
		description, dead.host.Offline = description+fmt.Sprint(", disconnect peer ", dead.getSerial()), true
	}
	h.logEvent("%s", description)
}

func (h *history) changeClock() {
	switch h.draws.IntN(3) {
	case 0, 1:
		h.setClockOffset(h.witnesses[0], drawElement(h, unsetClockOffset, -10*time.Minute, 0, 10*time.Minute))
		h.setClockOffset(h.station, drawElement(h, unsetClockOffset, unsetClockOffset, -time.Hour, 0, time.Hour))
	default:
		// The kernel's report is read at most once a second, so only a start changes it here.
		h.setClockOffset(h.station, 0)
		h.logEvent("synchronize the station's clock")
		h.station.setSynchronized()
		h.crash(h.station)
	}
}

func (h *history) setClockOffset(p *testPeer, offset time.Duration) {
	if clock := h.clocks[p]; offset != clock.offset {
		h.logEvent("set the offset of peer %d to %v", p.getSerial(), offset)
		if offset > clock.offset && p == h.station {
			h.expectStart(h.Now())
		}
		if clock.offset = offset; p.config.IsWallClockSynchronized != nil {
			p.config.IsWallClockSynchronized = nil
			h.crash(p)
		}
		h.Run(0)
	}
}

func (h *history) pauseStation() {
	h.logEvent("pause the station for a minute")
	h.expectStart(h.Now() + time.Minute)
	h.disks[h.station].pausedUntil = h.startedAt
}

func (h *history) pauseActuator() {
	if a := h.station.actuator; !a.isWaiting && a.handout == nil { // It would otherwise delay an order that it has got.
		a.isPaused = !a.isPaused
		h.logEvent("actuator paused: %t", a.isPaused)
	}
}

func (h *history) failWrites() {
	p := drawElement(h, h.station, h.station, drawElement(h, h.witnesses...))
	h.disks[p].failureRate = drawElement(h, 0.3, 1)
	h.logEvent("fail %.0f%% of the journal writes of peer %d", 100*h.disks[p].failureRate, p.getSerial())
}

func (h *history) start(p *testPeer, content diskContent) {
	if p != h.station {
		h.startFromContent(h.disks[p], content)
		return
	}
	h.startedAt, h.hasCrashed = h.Now(), true
	h.outdateImages()
	h.startFromContent(h.disks[p], content, h.relay)
	h.expectStart(h.Now())
}

func (h *history) outdateImages() {
	for _, image := range h.images {
		image.isOutdated = true
	}
}

func (h *history) crash(p *testPeer) {
	h.logEvent("crash peer %d", p.getSerial())
	h.start(p, h.disks[p].copyContent())
}

func (h *history) takeImage() {
	h.logEvent("take image %d", len(h.images))
	content := h.disks[h.station].copyContent()
	state, _ := fence.DecodeState(content.journal[fence.JournalKey])
	h.images = append(h.images, &historyImage{diskContent: content, fenceTime: state.Fence.Time})
}

// isWorkWitnessed reports whether a majority of the witnesses has the highest order of each subject that has run.
func (h *history) isWorkWitnessed() bool {
	for _, order := range h.highestRuns {
		lacksOrder := func(w *testPeer) bool { return !w.orderSet.IsDurable(order.ID) }
		if len(slices.DeleteFunc(slices.Clone(h.witnesses), lacksOrder)) < fence.CountMajority(len(h.witnesses)) ||
			len(order.TargetGroups) > 0 && !h.areFloorsRegistered() {
			return false
		}
	}
	return true
}

// replaceDisk starts the station from content in a new epoch.
func (h *history) replaceDisk(description string, content diskContent) {
	if !h.isWorkWitnessed() {
		return
	}
	h.logEvent("%s", description)
	h.epoch++
	content.logEpoch, content.isNeverRun, h.lostAt = h.epoch, false, h.Now()
	h.start(h.station, content)
}

func (h *history) wipe() {
	h.replaceDisk("wipe the station", diskContent{})
	if h.draws.IntN(3) == 0 {
		h.runFaults(3)
		h.replaceDisk("wipe the station again", diskContent{})
	}
}

func (h *history) restoreBackup() {
	if len(h.images) > 0 {
		index := max(0, len(h.images)-1-h.draws.IntN(3))
		h.replaceDisk(fmt.Sprint("restore image ", index, " in a new epoch"), h.images[index].diskContent)
	}
}

func (h *history) installSpare() {
	if h.isWorkWitnessed() {
		spare := h.keys.Enroll(record.Certificate{
			Serial: h.station.getSerial(), Name: fmt.Sprint("spare-", h.epoch), Link: cellularClass, Groups: h.station.config.Certificate.Groups,
		})
		h.station.config.Certificate, h.station.config.DeviceKey, h.images = spare.Certificate, spare.Key, nil
		h.replaceDisk("install a spare", diskContent{})
	}
}

func (h *history) restoreImage() {
	if len(h.images) == 0 {
		return
	}
	if index := max(0, len(h.images)-1-h.draws.IntN(4)/3); h.images[index].isNoticeable {
		h.logEvent("restore image %d in its epoch", index)
		h.restored, h.lostAt = h.images[index], h.Now()
		h.start(h.station, h.restored.diskContent)
	}
}

func (h *history) wipeWitness(w *testPeer) {
	h.logEvent("wipe peer %d", w.getSerial())
	h.epoch, h.wipedWitnessCount = h.epoch+1, h.wipedWitnessCount+1
	h.start(w, diskContent{logEpoch: h.epoch})
}

func (h *history) wipeWitnesses() {
	for _, w := range h.witnesses[h.draws.IntN(2):] {
		h.wipeWitness(w)
	}
}

// heal ends every fault, and requires that nothing waits for long after that.
func (h *history) heal() {
	h.logEvent("end all faults")
	h.hideWitnesses()
	setOffline(false, h.peers...)
	h.station.actuator.isPaused = false
	for _, p := range h.peers {
		if p.filterIncoming != nil { // It has dropped acknowledged messages, which their senders do not repeat.
			for l := range p.endpoint.Links() {
				l.Close(link.ReasonShutdown)
			}
		}
		h.disks[p].failureRate, p.filterIncoming = 0, nil
	}
	h.setClockOffset(h.station, 0)
	h.setClockOffset(h.witnesses[0], 0)
	endsAt := h.Now() + healTimeout
	for h.Run(time.Minute); h.describeWait() != ""; h.Run(10 * time.Second) {
		if h.Now() > endsAt {
			h.failCheck("%s after %v without faults", h.describeWait(), healTimeout)
		}
	}
	if h.Run(liveDeadline); !h.RunUntil(quietTime, func() bool { return h.wasConfirmed }) {
		h.failCheck("the cursors are not confirmed")
	}
	for _, p := range h.peers {
		p.applyRetention(h.Now())
	}
	h.wipedWitnessCount = 0
}

// describeWait returns an empty string if nothing is missing or held.
func (h *history) describeWait() string {
	for _, p := range h.peers {
		if status := p.Status(h.Now()).Witnesses; status.IsRecovering || status.IsCopying || status.Evidence.IsFenceOpen {
			return fmt.Sprintf("peer %d has the status %+v", p.getSerial(), status)
		}
		for _, order := range h.orders {
			if h.isHead(order) && (p != h.relay || order.Subject != oldSubject) && !p.orderSet.IsStored(order.ID) {
				return fmt.Sprintf("peer %d lacks the head %s", p.getSerial(), order.name)
			}
		}
	}
	if status, err := h.station.Actuators().GetStatus(h.Now(), testActuatorName); err != nil || len(status.HeldCounts) > 0 {
		return fmt.Sprintf("the actuator has the held orders %v and the error %v", status.HeldCounts, err)
	}
	return ""
}

func (h *history) isHead(order *historyOrder) bool {
	return h.isApplicable(order) && !slices.ContainsFunc(h.orders, func(other *historyOrder) bool {
		return other.Subject == order.Subject && other.isAbove(order) && h.isApplicable(other)
	})
}

func (h *history) isKnown(order *historyOrder) bool {
	_, isKnown := h.station.FindOrder(order.ID)
	return isKnown
}

func decodeTokenValue(encoded []byte) uint64 {
	value, _ := binary.Uvarint(encoded)
	return value
}

// checkEvidence compares the premises of each decision with the truth, which shows a bug long before an action does.
func (h *history) checkEvidence() {
	evidence, now := h.getEvidence(), h.getTrueTime()
	if known := evidence.Time; known.IsKnown && (known.Earliest > now || known.Latest < now) {
		h.failCheck("the known time omits the true time %d", now)
	}
	if evidence.IsConfirmed && !h.wasConfirmed {
		h.checkConfirmation()
	}
	h.wasConfirmed = evidence.IsConfirmed
	if h.lostAt == 0 || evidence.Fence.Time == decision.Undated || h.restored != nil && evidence.Fence.Time == h.restored.fenceTime {
		return
	}
	if evidence.Fence.Time <= credentials.Epoch+h.lostAt.Milliseconds()+knowntime.Margin.Milliseconds() {
		h.failCheck("the fence does not cover the commands that could run until the loss at %v", h.lostAt)
	}
	for _, run := range h.highestRuns {
		isKnownCover := func(order *historyOrder) bool {
			return h.isKnown(order) && order.Subject == run.Subject && !run.isAbove(order) &&
				(order == run || !order.OneShot || order.IssuedAt < evidence.Fence.Time)
		}
		if !evidence.IsFenceOpen && h.isApplicable(run) && !slices.ContainsFunc(h.orders, isKnownCover) {
			h.failCheck("the fence has closed without order %s, which has run", run.name)
		}
	}
}

// checkMessage requires that a token is on disk before it is sent, and that a wiped witness copies before it answers.
func (h *history) checkMessage(sender *testPeer, message *link.Message) {
	switch {
	case message.Kind == starts.KindRequest:
		request, _ := starts.DecodeRequest(message.Body)
		if saved := decodeTokenValue(sender.journal[registration.JournalKey]); isStore(&request) && uint64(request.Token.Token.Value) > saved {
			h.failCheck("peer %d sends token %d, and has %d on its disk", sender.getSerial(), request.Token.Token.Value, saved)
		}
	case message.Kind == starts.KindAnswer && h.wipedWitnessCount == 1:
		answer, _ := starts.DecodeAnswer(message.Body)
		if _, isKnown := sender.FindOrder(h.orders[0].ID); !isKnown && answer.Token != nil && !answer.Token.Status.IsRefusal() {
			h.failCheck("witness %d accepts a registration without the old head", sender.getSerial())
		}
	}
}

func (h *history) checkSignal(sender *testPeer, signal []byte) {
	message := link.Message{Kind: wire.Kind(signal[0]), Body: signal[1:]}
	if datagram, _ := starts.DecodeDatagram(signal); message.Kind == starts.KindRequest {
		message.Body = datagram.Encode()
	}
	h.checkMessage(sender, &message)
}

// expectStart requires a new token for the next confirmation.
func (h *history) expectStart(at time.Duration) {
	h.startedAt, h.wasConfirmed = max(h.startedAt, at), false
	h.startToken = decodeTokenValue(h.station.journal[registration.JournalKey])
}

func (h *history) checkConfirmation() {
	token, holderCount := decodeTokenValue(h.station.journal[registration.JournalKey]), 0
	for _, w := range h.witnesses {
		if decodeTokenValue(w.journal[fmt.Sprint(registration.TableKeyPrefix, h.station.getSerial())]) == token {
			holderCount++
		}
	}
	if token <= h.startToken || holderCount < fence.CountMajority(len(h.witnesses)) && h.wipedWitnessCount == 0 {
		h.failCheck("confirmed with token %d on the station's disk and at %d witnesses, expected one above %d at a majority",
			token, holderCount, h.startToken)
	}
	h.startToken = token
}

func (h *history) checkActions() {
	for actions := h.station.actuator.actions; h.checkedActionCount < len(actions); h.checkedActionCount++ {
		h.logEvent("ACTION %s", actions[h.checkedActionCount])
		name, isRepetition := strings.CutSuffix(actions[h.checkedActionCount], " again")
		index, err := strconv.Atoi(name)
		if err != nil {
			h.failCheck("the actuator has got the payload %q", name)
		}
		h.checkAction(h.orders[index], isRepetition)
	}
}

func (h *history) checkAction(order *historyOrder, isRepetition bool) {
	highest := h.highestRuns[order.Subject]
	// An image that no witness exposes within the start's wait runs setpoints like an intact disk.
	isImageUnnoticed := h.restored != nil && h.getEvidence().Fence.Time == h.restored.fenceTime && h.Now() >= h.lostAt+fence.MinWaitTime
	// A setpoint that is dated after the loss of a disk looks new, so it waits for the fence only during the start's wait.
	looksNew := h.lostAt != 0 && order.IssuedAt > credentials.Epoch+h.lostAt.Milliseconds()
	switch {
	case order.OneShot && (order.runCount > 0 || isRepetition):
		h.failCheck("command %s was repeated", order.name)
	case order.OneShot && order.IssuedAt > h.getTrueTime()+100:
		h.failCheck("command %s ran %d ms before its issue time", order.name, order.IssuedAt-h.getTrueTime())
	case order.ExpiresAt != 0 && h.getTrueTime() >= order.ExpiresAt:
		h.failCheck("order %s ran %d ms after its expiry", order.name, h.getTrueTime()-order.ExpiresAt)
	case isImageUnnoticed && !order.OneShot:
	case looksNew && h.getEvidence().IsFenceOpen && highest != nil && !h.isKnown(highest) && h.Now() >= h.lostAt+fence.MinWaitTime:
	case order != highest && !order.isAbove(highest):
		h.failCheck("order %s ran after the higher order %s", order.name, highest.name)
	case order.runCount > 0 && !isRepetition && (!looksNew || order.lastRunAt > h.lostAt):
		h.failCheck("setpoint %s was repeated as a first attempt", order.name)
	}
	order.lastRunAt = h.Now()
	if order.runCount, h.lastRuns[order.Subject] = order.runCount+1, order; order.isAbove(highest) {
		h.highestRuns[order.Subject] = order
	}
	if order.OneShot {
		h.outdateImages()
	}
}

// checkFence requires a fence exactly if the round has lost a disk, dated between that loss and the latest start.
func (h *history) checkFence(previousTime int64) {
	const maxDateExcess = 2 * time.Second
	fenceTime := h.getEvidence().Fence.Time
	date := time.Duration(fenceTime-credentials.Epoch) * time.Millisecond
	if h.lostAt == 0 && fenceTime != previousTime {
		h.failCheck("an intact disk has a new fence at %v", date)
	} else if h.lostAt != 0 && (date < h.lostAt || date > h.startedAt+maxDateExcess) {
		h.failCheck("fence at %v, expected one between the loss at %v and the start at %v", date, h.lostAt, h.startedAt)
	}
}

// checkOutcomes requires that each subject is at its highest order, and that each new command has run, or else a report.
func (h *history) checkOutcomes(newOrders []*historyOrder) {
	unresolved := h.getActuatorStatus().Unresolved
	for _, order := range h.orders {
		isSuperseding := func(other *historyOrder) bool {
			return other.Subject == order.Subject && other.isAbove(order) && !other.OneShot &&
				(h.isApplicable(other) || !h.isHead(order))
		}
		mayBeFloor := func(other *historyOrder) bool {
			return other.Subject == order.Subject && other.isAbove(order) && !h.isApplicable(other)
		}
		isReported := slices.ContainsFunc(unresolved, func(u actuator.UnresolvedOrder) bool { return u.Subject == order.Subject })
		isHead, isNew := h.isHead(order), slices.Contains(newOrders, order)
		switch {
		case isReported && slices.ContainsFunc(h.orders, mayBeFloor):
		case !h.isApplicable(order) || order.Tombstone || order.ExpiresAt != 0 || slices.ContainsFunc(h.orders, isSuperseding):
		case isHead && !order.OneShot && h.lastRuns[order.Subject] != order:
			h.failCheck("setpoint %s is the head, but not the last action", order.name)
		case isNew && order.runCount == 0 && !isReported:
			h.failCheck("order %s was skipped without a report: %+v", order.name, unresolved)
		case isNew && isHead && order.runCount == 0 && !h.hasCrashed:
			h.failCheck("command %s was skipped by a station that has kept running: %+v", order.name, unresolved)
		}
	}
}

package peer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var systemHistoryCount = flag.Int("system-histories", 1, "number of random histories of system orders for each seed of the fleet")

// systemHistory interleaves system orders with faults of the station, and with commands that each have their own subject.
type systemHistory struct {
	*systemFleet
	choices      *rand.Rand
	commands     []credentials.Order
	actions      []string
	restoreImage func(pinned ...*testPeer)
	hasLostState bool
}

func (h *systemHistory) selectWitnesses() []*testPeer {
	all := slices.Concat(h.oldWitnesses, h.newWitnesses)
	h.choices.Shuffle(len(all), func(a, b int) { all[a], all[b] = all[b], all[a] })
	return all[:1+h.choices.IntN(4)]
}

func (h *systemHistory) publishList(witnesses []*testPeer, wrongCount int) {
	list, groups := buildWitnessList(witnesses), [][]string{nil, nil, {"north"}, {"south"}}[h.choices.IntN(4)]
	for index := range min(wrongCount, len(list)) {
		if h.choices.IntN(2) == 0 {
			list[index].Fingerprint[0]++
		} else {
			list[index].Address = fmt.Sprintf("192.0.2.%d:7450", index+1)
		}
	}
	h.t.Logf("list for %q: %q", groups, list.Encode())
	h.publishAt(h.signList(list, groups...), h.relays...)
}

func (h *systemHistory) runStep() {
	steps := []struct {
		name string
		run  func()
	}{
		{"list", func() { h.publishList(h.selectWitnesses(), 0) }},
		{"wrong list", func() { h.publishList(h.selectWitnesses(), 1+h.choices.IntN(3)) }},
		{"list with the station", func() { h.publishList(append(h.selectWitnesses()[1:], h.station), 0) }},
		{"tombstone", func() {
			h.publishAt(h.signPlantOrder("", 0, record.Header{Subject: record.WitnessesSubject, System: true, Tombstone: true}), h.relays...)
		}},
		{"certificate", func() {
			h.publishAt(h.signCertificate(h.issueCertificate([]string{"north", "south"}[h.choices.IntN(2)])), h.relays...)
		}},
		{"rotation", func() { h.Run(time.Second); h.rotateAtWithHeads(h.relays[0]); h.Run(liveDeadline) }},
		{"outage", func() { h.station.host.Offline = !h.station.host.Offline }},
		{"restart", h.restartAsEnrolled},
		{"restart of a witness", func() { h.restart(h.selectWitnesses()[0], h.relays...) }},
		{"image", func() { h.restoreImage = h.takeDiskImage(h.station) }},
		{"restore", func() {
			if h.restoreImage != nil && !h.station.host.Offline {
				h.Run(registrationDelay) // Until then no witness has a record of the last command.
				h.restoreImage(h.relays...)
				h.hasLostState = true
			}
		}},
		{"wipe", func() {
			h.actions, h.hasLostState = append(h.actions, h.station.actuator.actions...), true
			h.wipeStore()
		}},
	}
	step := steps[h.choices.IntN(len(steps))]
	h.t.Logf("%v: %s", h.Now(), step.name)
	step.run()
	h.Run(time.Duration(h.choices.IntN(200)) * 100 * time.Millisecond >> h.choices.IntN(8))
	h.publishCommand()
	h.Run(time.Duration(h.choices.IntN(200)) * 100 * time.Millisecond >> h.choices.IntN(8))
}

func (h *systemHistory) publishCommand() {
	label := fmt.Sprint("dose/", len(h.commands))
	h.commands = append(h.commands, h.signPlantOrder(label, 0, record.Header{Subject: label, OneShot: true}))
	h.publishAt(h.commands[len(h.commands)-1], h.relays...)
}

func (h *systemHistory) checkCommands() {
	actions := slices.Concat(h.actions, h.station.actuator.actions)
	for index, command := range h.commands {
		runCount := len(slices.DeleteFunc(slices.Clone(actions), func(action string) bool { return strings.Fields(action)[0] != h.labels[command.ID] }))
		state, reason := h.station.Actuators().GetReceipt(h.Now(), command.ID)
		isExcused := h.hasLostState && index < len(h.commands)-1 && state == survey.StateUncertain && reason == reasonFencedAndLost
		if runCount > 1 || runCount == 0 && !isExcused {
			h.t.Errorf("command %d ran %d times, and has the state %d with the reason %q", index, runCount, state, reason)
		}
	}
}

func TestNoHistoryOfSystemOrdersStrandsTheStationOrRepeatsACommand(t *testing.T) {
	t.Parallel()
	for index := range *systemHistoryCount {
		t.Run(fmt.Sprint("history ", index), func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				h := &systemHistory{systemFleet: f, choices: rand.New(rand.NewPCG(uint64(index), f.random.Uint64()))}
				for range 16 {
					h.runStep()
				}
				f.station.host.Offline = false
				f.Run(20 * time.Minute)
				f.replaceWitnesses()
				f.waitForReceipt(f.spread(f.signCertificate(f.issueCertificate("east"))), survey.StateApplied, "", f.station)
				f.station.host.Offline = true
				h.publishCommand()
				f.Run(liveDeadline)
				f.restartAsEnrolled()
				f.Run(moveDeadline)
				f.requireWitnesses(f.newWitnesses)
				h.checkCommands()
			})
		})
	}
}

// A witness behind a NAT without hairpinning cannot reach its own public address either.
func TestDeviceThatIsListedAtAnUnreachableAddressDoesNotAwaitItself(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		var expectedActions []string
		for otherCount := range 2 {
			list := buildWitnessList(append([]*testPeer{f.station}, f.newWitnesses[:otherCount]...))
			list[0].Address = "192.0.2.1:7450"
			f.waitForReceipt(f.spread(f.signList(list, "north")), survey.StateApplied, "", f.station)
			f.station.host.Offline, expectedActions = true, append(expectedActions, "dose")
			f.issue("dose", plainCommand)
			f.Run(liveDeadline)
			f.station.host.Offline = false
			f.restart(f.station)
			f.Run(moveDeadline)
			if f.requireOutcome(expectedActions); !f.station.Status(f.Now()).Checkpoint.IsCurrent {
				f.t.Errorf("with %d other witnesses, the station has no current checkpoint", otherCount)
			}
		}
	})
}

func TestOrderedCertificateDoesNotUndoALaterInstallation(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		reissue := func(revision uint64, group string) *record.Certificate {
			template := *f.enrolled
			template.Groups = []string{group}
			template.SetRevision(revision)
			return f.keys.Enroll(template).Certificate
		}
		f.station.host.Offline = true
		earlier := f.spread(f.signCertificate(reissue(1, "south")))
		f.enrolled = reissue(2, "east")
		f.restartAsEnrolled()
		f.waitForReceipt(earlier, survey.StateSkipped, "later certificate", f.station)
		for _, certificate := range []*record.Certificate{reissue(3, "west"), reissue(4, "south"), reissue(3, "west")} { // The last is a cancellation.
			f.waitForReceipt(f.spread(f.signCertificate(certificate)), survey.StateApplied, "", f.station)
		}
	})
}

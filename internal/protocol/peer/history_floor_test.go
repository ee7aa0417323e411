package peer

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	historyGroup = "north"
	// maxHistoryLead is how many milliseconds an order is postdated, which is less than record.MaxPublicationSkew.
	maxHistoryLead = 25_000
)

// These histories remove orders that have run from the station's heads, by a seal or by a change of groups.
// A witness loses its disk only between two rounds, since it cannot copy an order that a seal omits.
func TestStationUndoesNoOrderThatLeavesItsHeadsInRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range *historySeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			for range historyRoundCount {
				h.runFloorRound()
			}
		})
	}
}

func (h *history) runFloorRound() {
	firstOrderIndex, fenceTime := len(h.orders), h.getEvidence().Fence.Time
	h.lostAt, h.hasCrashed = 0, false
	subject := drawElement(h, historySubjects...)
	publish := func() { h.publishFloorOrder(subject) }
	h.extraFaults = []func(){publish, publish, publish, publish, h.rotateWithOmissions, h.rotateWithOmissions, h.changeGroups}
	if h.isInGroup() == (h.draws.IntN(4) == 0) {
		h.changeGroups()
		h.heal()
	}
	for range 2 + h.draws.IntN(2) {
		publish()
		h.Run(drawElement(h, 3*time.Second, time.Minute))
	}
	if h.draws.IntN(2) == 0 {
		h.runFaults(4)
	}
	// The station often learns of the removal only after the loss of its disk.
	remove, lose := drawElement(h, h.rotateWithOmissions, h.changeGroups), drawElement(h, h.wipe, h.wipe, h.restoreBackup, h.installSpare)
	if h.station.host.Offline = h.draws.IntN(2) == 0; h.draws.IntN(2) == 0 {
		remove, lose = lose, remove
	}
	if h.draws.IntN(2) == 0 {
		h.changeReachability()
	}
	remove()
	h.waitRandomTime()
	lose()
	h.station.host.Offline = false
	h.runFaults(6)
	h.heal()
	if h.draws.IntN(2) == 0 {
		h.publishOrder(h.relay, record.Header{Subject: subject, OneShot: true})
		h.heal()
	}
	h.checkFence(fenceTime)
	h.checkOutcomes(h.orders[firstOrderIndex:])
	if h.draws.IntN(6) == 0 {
		h.wipeWitness(drawElement(h, h.witnesses...))
		h.heal()
	}
}

// publishFloorOrder targets no setpoint at the group, since a station that leaves it rightly goes back to a lower one.
func (h *history) publishFloorOrder(subject string) {
	header := record.Header{Subject: subject, OneShot: h.draws.IntN(2) == 0, IssuedAt: drawElement[int64](h, 0, 0, maxHistoryLead)}
	header.Tombstone = !header.OneShot && h.draws.IntN(8) == 0
	if (header.OneShot || header.Tombstone) && h.draws.IntN(2) == 0 {
		header.TargetGroups = []string{historyGroup}
	}
	h.publishOrder(h.relay, header)
}

// rotateWithOmissions omits some of the latest orders. The rotation stays at the relay while that is disconnected.
func (h *history) rotateWithOmissions() {
	var sealed []credentials.Order
	var omitted []string
	generation := h.keys.Chain.Generation()
	for index, order := range h.orders {
		if order.Generation != generation {
			continue
		} else if order.isOmitted = index > 0 && index >= len(h.orders)-3 && h.draws.IntN(3) > 0; order.isOmitted {
			omitted = append(omitted, order.name)
		} else {
			sealed = append(sealed, order.Order)
		}
	}
	h.logEvent("rotate, and omit the orders %v", omitted)
	var file *record.File
	h.keys, file = h.keys.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed...)}})
	h.relay.PublishRotation(h.Now(), 0, file, chain.RotationOptions{AbandonsOrders: true})
	if !h.RunUntil(time.Minute, func() bool { return h.relay.Chain().Generation() > generation }) {
		h.failCheck("the relay has not accepted the rotation that ends generation %d", generation)
	}
}

func (h *history) isInGroup() bool { return len(h.station.config.Certificate.Groups) > 0 }

func (h *history) changeGroups() {
	template := *h.station.config.Certificate
	if template.Groups = []string{historyGroup}; h.isInGroup() {
		template.Groups = nil
	}
	certificate, err := h.keys.Chain.IssueCertificate(template, h.keys.EnrollmentKey.Signer)
	if err != nil {
		h.t.Fatal(err)
	}
	h.logEvent("set the station's groups to %v", template.Groups)
	h.station.config.Certificate = certificate
	h.crash(h.station)
}

// isApplicable reports whether order is valid and targets the station.
func (h *history) isApplicable(order *historyOrder) bool {
	return !order.isOmitted && (len(order.TargetGroups) == 0 || h.isInGroup())
}

// areFloorsRegistered reports whether a majority of the witnesses has the station's present floors.
func (h *history) areFloorsRegistered() bool {
	key, note := fmt.Sprint(registration.TableKeyPrefix, h.station.getSerial()), h.station.Actuators().EncodeFloors()
	lacksNote := func(w *testPeer) bool { return !bytes.Contains(w.journal[key], note) }
	return len(slices.DeleteFunc(slices.Clone(h.witnesses), lacksNote)) >= fence.CountMajority(len(h.witnesses))
}

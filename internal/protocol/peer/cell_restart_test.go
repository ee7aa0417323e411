package peer

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// deriveSuccessorKey follows docs/radio.md.
func deriveSuccessorKey(key [32]byte) [32]byte {
	successor, _ := hkdf.Expand(sha256.New, key[:], "quorumcast cell successor 1", len(key))
	return [32]byte(successor)
}

// blockStationLinks lets only requests leave a station for a base or a witness, so that broadcasts are its only source.
func (f *cellFleet) blockStationLinks() {
	f.Filter = func(from, to *virtualnet.Host, datagram []byte) bool {
		isUpstream := slices.ContainsFunc(slices.Concat(f.bases, f.witnesses), func(p *testPeer) bool { return p.host == to })
		return (!from.Group.IsValid() || !isUpstream || cell.IsRequest(datagram)) && f.filterPacket(from, to, datagram)
	}
}

// countReadableBroadcasts returns how many of f.broadcasts have key.
func (f *cellFleet) countReadableBroadcasts(key [32]byte) (count int) {
	for _, packet := range f.broadcasts {
		if decryptBroadcast(key, packet) != nil {
			count++
		}
	}
	return count
}

// runAfterEachRestart runs test with several seeds, and with a function that restarts the base, the stations or both.
func runAfterEachRestart(t *testing.T, test func(t *testing.T, f *cellFleet, restart func())) {
	t.Parallel()
	for _, variant := range []string{"base", "stations", "both"} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(variant, " ", seed), func(t *testing.T) {
				f := newCellFleet(t, 30+seed, 1, 3)
				test(t, f, func() {
					if variant != "stations" {
						f.restart(f.bases[0])
					}
					for _, station := range f.stations {
						if variant != "base" {
							pinned := slices.DeleteFunc(slices.Clone(f.peers), func(p *testPeer) bool {
								return !slices.Contains(station.config.Pinned, p.host.Address)
							})
							f.restart(station, pinned...)
						}
					}
				})
			})
		}
	}
}

func TestRestartedCellGetsOrdersWithoutLinksAndThenJoins(t *testing.T) {
	runAfterEachRestart(t, func(_ *testing.T, f *cellFleet, restart func()) {
		f.blockStationLinks()
		missed := f.newOrder(100)
		f.isLost = func(*testPeer, []byte) bool { return true }
		f.publishAt(missed, f.witnesses[0])
		f.Run(2 * time.Second)
		f.isLost = nil
		restart()
		for _, order := range []credentials.Order{f.publishOrder(100), missed, f.publishOrder(8000)} {
			f.requireDelivery(order, liveDeadline, f.stations...)
		}
		f.Filter = nil
		f.requireServed(3*time.Minute, f.bases[0], f.stations...)
		if count := f.bases[0].Status(f.Now()).Cell.StationCount; count != len(f.stations) {
			f.t.Errorf("the base counts %d stations, expected %d", count, len(f.stations))
		}
	})
}

func TestListenerRunsNoCommandThatWasCancelledInAFade(t *testing.T) {
	runAfterEachRestart(t, func(_ *testing.T, f *cellFleet, restart func()) {
		station := f.stations[0]
		f.blockStationLinks()
		restart()
		f.settle()
		f.publishAt(f.newAction("close", 0), f.bases[0])
		f.settle()
		f.requireActions(station, "close")
		f.isLost = func(p *testPeer, _ []byte) bool { return p == station }
		superseded := f.newAction("open", 900)
		f.publishAt(superseded, f.bases[0])
		f.Run(3 * time.Second)
		f.publishAt(f.newAction("stop", 900), f.bases[0])
		f.Run(4 * time.Second)
		f.isLost = nil
		f.requireDelivery(superseded, time.Minute, station)
		f.settle()
		f.requireActions(station, "close", "stop")
	})
}

func TestListenerFetchesAnOrderThatASupplementAdopts(t *testing.T) {
	runAfterEachRestart(t, func(_ *testing.T, f *cellFleet, restart func()) {
		base, missed := f.bases[0], f.newOrder(100)
		f.Run(time.Second)
		f.rotateAt(f.witnesses[0])
		f.settle()
		f.blockStationLinks()
		restart()
		f.requireDelivery(f.publishOrder(100), liveDeadline, f.stations...)
		f.requirePublication(base, f.keys.Adopt(missed.ID), nil)
		f.requirePublication(base, missed.File, nil)
		f.Run(5 * time.Second)
		f.Filter = nil
		f.requireDelivery(missed, 3*time.Minute, f.stations...)
	})
}

func TestListenerPassesNoOrderToARevokedDevice(t *testing.T) {
	for _, isRevokedFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("isRevokedFirst ", isRevokedFirst), func(t *testing.T) {
			runAfterEachRestart(t, func(t *testing.T, f *cellFleet, restart func()) {
				station := f.stations[0]
				stolen := f.addPeer(cellularClass, station)
				f.restart(station, stolen)
				f.requireServed(3*time.Minute, f.bases[0], station)
				f.requireDelivery(f.publishOrder(100), time.Minute, stolen)
				revocation := f.keys.Revoke(stolen.config.Certificate.DeviceKey)
				if isRevokedFirst { // The station gets the next key, but not the revocation.
					f.bases[0].filterOutgoing = func(l *link.Link, message *link.Message) bool {
						return !cell.IsCellLink(l) || message.Kind.Protocol() != wire.KindChain || message.Kind == chain.KindHead
					}
					earlierKey := f.cellKeys[station]
					f.bases[0].Publish(f.Now(), 0, revocation)
					if !f.RunUntil(liveDeadline, func() bool { return f.cellKeys[station] != earlierKey }) {
						t.Fatal("the station has got no new key")
					}
				}
				f.blockStationLinks()
				restart()
				if f.Run(15 * time.Second); !isRevokedFirst {
					f.bases[0].Publish(f.Now(), 0, revocation)
					f.Run(time.Second)
				}
				secret := f.newOrder(100)
				f.publishAt(secret, f.bases[0])
				f.settle()
				f.Filter, f.bases[0].filterOutgoing = nil, nil
				f.requireDelivery(secret, 6*time.Minute, station)
				if f.settle(); stolen.orderSet.Contains(secret.ID) {
					t.Error("the revoked device has the order")
				}
			})
		})
	}
}

// recordSupersededSetpoint stops the station, and returns the broadcasts of a setpoint whose successor it then publishes.
func (f *cellFleet) recordSupersededSetpoint(station *testPeer) (superseded credentials.Order, recording [][]byte) {
	station.host.Offline, f.broadcasts, f.LossRate = true, nil, 0
	superseded = f.newAction("open", 0)
	f.publishAt(superseded, f.bases[0])
	f.Run(5 * time.Second)
	recording = f.broadcasts
	f.publishAt(f.newAction("close", 0), f.bases[0])
	f.Run(5 * time.Second)
	return superseded, recording
}

func TestRecordingMakesNoRestartedStationRunASupersededOrder(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 33, 1, 2)
	station, base := f.stations[0], f.bases[0]
	// The recording starts with the answer to an earlier start of the station.
	f.blockStationLinks()
	f.restart(station)
	f.requireDelivery(f.publishOrder(100), liveDeadline, station)
	earlier := f.broadcasts
	superseded, recording := f.recordSupersededSetpoint(station)
	f.restart(station)
	for _, packet := range slices.Concat(earlier, recording) {
		station.HandlePacket(f.Now(), base.host.Address, slices.Clone(packet))
		f.Run(100 * time.Millisecond)
	}
	f.Run(2 * time.Minute)
	if f.requireActions(station); station.orderSet.Contains(superseded.ID) {
		t.Error("the station has accepted an order from the recording")
	}
	station.host.Offline, f.Filter = false, nil
	f.requireDelivery(superseded, 6*time.Minute, station)
	f.settle()
	f.requireActions(station, "close")
}

// The station decodes the recorded block, gets a true answer, and cannot have the block of the successor repaired.
func TestRecordedBlockWaitsForTheBlocksBeforeTheAnswer(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 34, 1, 2)
	station, base := f.stations[0], f.bases[0]
	superseded, recording := f.recordSupersededSetpoint(station)
	f.blockStationLinks()
	f.isLost = func(_ *testPeer, packet []byte) bool { return decryptBroadcast(f.cellKeys[station], packet)[0]&1 == 0 }
	station.host.Offline = false
	f.restart(station)
	for _, packet := range recording {
		station.HandlePacket(f.Now(), base.host.Address, slices.Clone(packet))
	}
	if f.Run(40 * time.Second); station.Status(f.Now()).Cell.Counters.RepairRequests == 0 {
		t.Error("the station has asked for no repair, so it has had no answer")
	}
	f.requireActions(station)
	f.isLost = nil
	f.requireDelivery(superseded, time.Minute, station)
	f.settle()
	f.requireActions(station, "close")
}

func TestRestartedBaseUsesTheSuccessorOfItsKeyOnlyIfThatIsSafe(t *testing.T) {
	t.Parallel()
	faults := map[string]func(f *cellFleet, base *testPeer){
		"none": func(*cellFleet, *testPeer) {},
		"station revoked meanwhile": func(f *cellFleet, _ *testPeer) {
			f.requirePublication(f.witnesses[0], f.keys.Revoke(f.stations[1].config.Certificate.DeviceKey), nil)
		},
		"other device revoked meanwhile": func(f *cellFleet, _ *testPeer) {
			f.requirePublication(f.witnesses[0], f.keys.Revoke(f.keys.NewDevice(99, cellClass).Certificate.DeviceKey), nil)
		},
		"rotation meanwhile": func(f *cellFleet, _ *testPeer) { f.rotateAt(f.witnesses[0]) },
		"new epoch":          func(_ *cellFleet, base *testPeer) { base.config.LogEpoch++ },
		"truncated state": func(_ *cellFleet, base *testPeer) {
			base.states[cell.BaseStateName] = base.states[cell.BaseStateName][:len(base.states[cell.BaseStateName])-1]
		},
		"image from before the last run": func(f *cellFleet, base *testPeer) {
			states, journal := maps.Clone(base.states), maps.Clone(base.journal)
			base.host.Offline = false
			f.restart(base)
			f.settle()
			base.states, base.journal = states, journal
		},
		"failing disk": func(_ *cellFleet, base *testPeer) { base.diskError = errors.New("disk is full") },
		"one witness": func(f *cellFleet, _ *testPeer) {
			for _, w := range f.witnesses[1:] {
				w.host.Offline = true
			}
		},
	}
	for name, causeFault := range faults {
		t.Run(name, func(t *testing.T) {
			f := newCellFleet(t, 35, 1, 2)
			base, key := f.bases[0], f.cellKeys[f.stations[0]]
			base.host.Offline = true
			causeFault(f, base)
			base.host.Offline, f.broadcasts = false, nil
			f.restart(base)
			f.settle()
			expectedCount := 0
			if name == "none" {
				expectedCount = len(f.broadcasts)
			}
			if count := f.countReadableBroadcasts(deriveSuccessorKey(key)); count != expectedCount || len(f.broadcasts) == 0 {
				t.Errorf("%d of %d broadcasts have the successor, expected %d", count, len(f.broadcasts), expectedCount)
			}
			if count := f.countReadableBroadcasts(key); count > 0 {
				t.Errorf("%d broadcasts have the key of the earlier run, expected 0", count)
			}
		})
	}
}

func TestBaseDoesNotUseASuccessorThatItCannotSave(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 35, 1, 1)
	base, successor := f.bases[0], deriveSuccessorKey(f.cellKeys[f.stations[0]])
	f.LossRate = 0
	f.restart(base)
	f.RunUntil(time.Second, func() bool { return base.GetEvidence(f.Now()).IsConfirmed })
	base.diskError, f.broadcasts = errors.New("disk is full"), nil
	if f.settle(); f.countReadableBroadcasts(successor) > 0 || len(f.broadcasts) == 0 {
		t.Errorf("%d of %d broadcasts have the successor, expected 0 of some", f.countReadableBroadcasts(successor), len(f.broadcasts))
	}
}

func TestRestartsDoNotProlongTheKeyOfACell(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 36, 1, 1)
	station, base := f.stations[0], f.bases[0]
	key := f.cellKeys[station]
	station.host.Offline = true
	for _, expectsSuccessor := range []bool{true, false} {
		base.host.Offline = true
		f.Run(13 * time.Hour)
		station.host.Offline, base.host.Offline, f.broadcasts, key = false, false, nil, deriveSuccessorKey(key)
		f.restart(base)
		f.settle()
		if hasSuccessor := f.countReadableBroadcasts(key) > 0; hasSuccessor != expectsSuccessor {
			t.Fatalf("at %v, the base uses the successor: %t, expected %t", f.Now(), hasSuccessor, expectsSuccessor)
		}
		station.host.Offline = true
	}
}

func TestExcludedHolderCannotDecryptAfterARestartOfItsBase(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"revoked", "retired", "retired, and missing from the saved holders"} {
		f := newCellFleet(t, 37, 1, 1)
		base, honest := f.bases[0], f.stations[0]
		earlierState := base.states[cell.BaseStateName]
		stolen := f.addCellStation()
		f.requireServed(3*time.Minute, base, stolen)
		if stolen.host.Offline = true; variant == "retired, and missing from the saved holders" {
			base.states[cell.BaseStateName] = earlierState
		}
		f.restart(base)
		f.requireServed(3*time.Minute, base, honest)
		key, exclusion := deriveSuccessorKey(f.cellKeys[stolen]), f.keys.Revoke(stolen.config.Certificate.DeviceKey)
		if f.settle(); f.cellKeys[honest] != key {
			t.Fatalf("%s: the base does not use the successor", variant)
		}
		if variant != "revoked" {
			var issued []*record.Certificate
			for _, p := range slices.Concat(f.witnesses, f.bases, f.stations[:1]) {
				issued = append(issued, p.config.Certificate)
			}
			f.keys, exclusion = f.keys.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true, Draft: record.RotationDraft{IssuedCertificates: issued}})
		}
		f.requirePublication(f.witnesses[0], exclusion, nil)
		order := f.publishOrder(100)
		f.requireDelivery(order, time.Minute, honest)
		if slices.ContainsFunc(f.broadcasts, func(packet []byte) bool { return bytes.Contains(decryptBroadcast(key, packet), order.Payload[:16]) }) {
			t.Errorf("%s: the excluded station can decrypt the order", variant)
		}
	}
}

// Only a link tests the clock of a machine that may have been resumed from a snapshot, and has run the orders of its replay.
func TestStationWhoseTimeLagsBehindItsBaseDoesNotListen(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 38, 1, 1)
	station, base := f.stations[0], f.bases[0]
	f.blockStationLinks()
	for _, p := range slices.Concat(f.witnesses, f.bases) {
		readClock := p.config.WallClock
		p.config.WallClock = func(now time.Duration) int64 { return readClock(now) + time.Minute.Milliseconds() }
		f.restart(p)
	}
	f.settle()
	order := f.publishOrder(100)
	if f.settle(); f.countReadableBroadcasts(deriveSuccessorKey(f.cellKeys[station])) == 0 || station.orderSet.Contains(order.ID) {
		t.Errorf("the station has the order: %t, expected false under the successor of its key", station.orderSet.Contains(order.ID))
	}
	f.Filter = nil
	f.requireServed(6*time.Minute, base, station)
}

func TestBaseThatKeepsRestartingWithoutAnAnswerLosesItsStations(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 39, 2, 2)
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool { return !from.Group.IsValid() || to != f.bases[0].host }
	isServed := func() bool { return f.stations[0].Status(f.Now()).Cell.Base == f.bases[1].host.Address }
	for restartCount := 0; !isServed(); restartCount++ {
		if f.restart(f.bases[0]); restartCount == 45 {
			t.Fatal("the station has not joined the second base after 15 minutes")
		}
		f.Run(20 * time.Second)
	}
}

func TestBaseIgnoresAnAlteredOrOldRequest(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 40, 1, 1)
	station, base := f.stations[0], f.bases[0]
	var request []byte
	f.Filter = func(from, _ *virtualnet.Host, datagram []byte) bool {
		if cell.IsRequest(datagram) {
			request = slices.Clone(datagram)
		}
		return from != station.host
	}
	f.restart(base)
	if !f.RunUntil(liveDeadline, func() bool { return request != nil }) {
		t.Fatal("the station has sent no request")
	}
	requireStationCount := func(packet []byte, expected int) {
		t.Helper()
		if base.HandlePacket(f.Now(), station.host.Address, packet); base.Status(f.Now()).Cell.StationCount != expected {
			t.Fatalf("after the request %x, the base has %+v, expected %d stations", packet, base.Status(f.Now()).Cell, expected)
		}
	}
	oldRequest := request
	for index := 1; index < len(oldRequest); index++ {
		altered := slices.Clone(oldRequest)
		altered[index] ^= 1
		requireStationCount(altered, 0)
		requireStationCount(oldRequest[:index], 0)
	}
	f.Run(2 * time.Minute)
	requireStationCount(oldRequest, 0)
	request = nil
	f.restart(station)
	f.RunUntil(2*time.Minute, func() bool { return request != nil })
	requireStationCount(request, 1)
}

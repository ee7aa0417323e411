package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// Regression: wiped peers that each named only the next one as their witness waited for each other for ever.
func TestCycleOfWipedWitnessesRecovers(t *testing.T) {
	t.Parallel()
	for _, cycleLength := range []int{3, 6} {
		f := newTestFleet(t, 1)
		intact := f.addPeer(wiredClass)
		f.publishAt(f.newCommand(0), intact)
		f.publishAt(f.newAction("close", 0), intact)
		f.Run(5 * time.Minute)
		var cycle []*testPeer
		for range cycleLength {
			cycle = append(cycle, f.addStation(wiredClass))
		}
		for index, p := range cycle {
			p.setWitnesses(cycle[(index+1)%cycleLength])
			f.restore(p, nil, intact)
		}
		f.requireEndOfRecovery(2*time.Minute, cycle...)
		for _, p := range cycle {
			f.requireActions(p, "close")
		}
	}
}

// Regression: the unfinished answer of a failed witness kept a station from asking the spare at its address.
func TestSpareReplacesTheUnfinishedAnswerOfAWitness(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.hasUniqueSubjects = true
	setpoint := f.newAction("close", 0)
	relays, spare, station := f.addRelays(40), f.addPeer(wiredClass), f.addStation(cellularClass)
	f.publishAt(setpoint, relays...)
	f.settle()
	failed := relays[0]
	spare.host.Offline = true
	station.config.WitnessPins = []record.DeviceFingerprint{failed.config.Certificate.ComputeFingerprint(), spare.config.Certificate.ComputeFingerprint()}
	dropFurtherPages(station, failed)
	f.restore(station, nil, failed)
	f.settle()
	f.requireActions(station)
	failed.config.Certificate, failed.config.DeviceKey = spare.config.Certificate, spare.config.DeviceKey
	clear(failed.states)
	f.restart(failed, relays[1:]...)
	station.filterIncoming = nil
	f.Run(2 * time.Minute)
	f.requireActions(station, "close")
}

// Regression: after one witness had confirmed that a command was old, its inquiry stayed open for the other listings,
// and the later orders of its subject waited until that timed out.
func TestCommandThatIsConfirmedAsOldAwaitsNoFurtherWitness(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newTestFleet(t, seed)
		witnesses, station := f.addRelays(0)[:2], f.addStation(cellularClass)
		oldest := f.newCommand(0)
		f.publishAt(oldest, witnesses...)
		for range 30 { // They fill the first page.
			f.Run(time.Millisecond)
			f.publishAt(f.newCommand(0), witnesses...)
		}
		f.Run(10 * time.Second)
		witnesses[1].filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool {
			request, _ := witness.DecodeListingRequest(body)
			return kind != witness.KindInquiry && (kind != witness.KindListingRequest || request.Below == orderset.MaxPrecedence)
		}
		station.setWitnesses(witnesses...)
		f.restore(station, nil)
		f.Run(15 * time.Second)
		assessment := station.assessOrder(oldest.ID)
		if assessment.Hold != eligibility.HoldNone || assessment.History != eligibility.HistoryRecovered || station.witnesses.HasInquiry(oldest.ID) {
			t.Errorf("seed %d: assessment %+v, expected a recovered command without a hold or an inquiry", seed, assessment)
		}
		f.requireActions(station)
	}
}

package peer

import (
	"iter"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/record"
)

// Actuators returns the device's actuators. The driver calls Flush after each use.
func (p *Peer) Actuators() *actuator.Set { return nil }

func (p *Peer) newActuators(now time.Duration, journal map[string][]byte) (*actuator.Set, error) {
	return actuator.New(now, actuator.Config{
		Device: actuatorDevice{p}, Targets: p.config.Certificate.ListTargets(), Journal: journal, WriteJournal: p.WriteJournal,
		LogEpoch: p.getLostEpoch(), OnChanged: p.wakeConsumers, OnCommandHandedOut: p.handleCommandHandedOut,
		OnWitnessesAwaited: func(now time.Duration) { p.witnesses.Wake(now) }, IsInHistory: p.config.IsInHistory,
	})
}

// getLostEpoch returns 0 for a device that cannot have lost a consumer.
func (p *Peer) getLostEpoch() uint64 {
	if p.config.IsNeverRun {
		return 0
	}
	return p.config.LogEpoch
}

func (p *Peer) wakeConsumers() { p.pending.IsEligibilityChanged = true }

// handleEvidenceChanged must follow every change of GetEvidence other than the passing of time.
func (p *Peer) handleEvidenceChanged() {
	p.wakeConsumers()
}

// handleSubjectChanged must follow every change of the known orders of subject.
func (p *Peer) handleSubjectChanged(subject string) {
	p.wakeConsumers()
}

// handleAllSubjectsChanged must follow a change that may affect the validity of any order.
func (p *Peer) handleAllSubjectsChanged() {
	p.wakeConsumers()
}

// isOrderAwaitingWitnesses reports whether an actuator holds an order for the time, a fence or a confirmation.
func (p *Peer) isOrderAwaitingWitnesses() bool { return false }

// actuatorDevice is the actuator.Device of a Peer.
type actuatorDevice struct{ *Peer }

func (d actuatorDevice) ListSubjects() iter.Seq[string] { return func(func(string) bool) {} }

func (d actuatorDevice) ListOrders(string) iter.Seq[actuator.Order] {
	return func(func(actuator.Order) bool) {}
}

func (d actuatorDevice) FindOrder(record.OrderID) (actuator.Order, bool) {
	return actuator.Order{}, false
}

func (d actuatorDevice) IsInvalid(record.Rank) bool { return false }

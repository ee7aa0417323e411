package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

func TestRestoredBaseRunCoversExactlyTheRunsSinceTheImage(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	beforeImage := station.GetBaseRunID()
	restoreImage := f.takeDiskImage(station)
	f.runCommand(neighbor, station, 1)
	setOffline(true, witnesses...)
	restoreImage(neighbor)
	f.settle()
	afterImage := station.GetBaseRunID()
	f.restart(station, neighbor)
	setOffline(false, witnesses...)
	f.Run(3 * time.Minute)
	f.restart(station, neighbor)
	if restored := station.GetRestoredBaseRunID(); restored != afterImage || restored == beforeImage || restored == station.GetBaseRunID() {
		t.Errorf("restored base run %d, expected %d, and neither %d nor %d", restored, afterImage, beforeImage, station.GetBaseRunID())
	}
}

// Regression: the answer of a witness that had missed every statement since the image released its setpoints.
func TestOutdatedCounterAnswerReleasesNoSetpoint(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	setpoint, actuator := f.newAction("open", 0), station.actuator
	station.actuator = nil // The consumer is stopped.
	f.publishAt(setpoint, neighbor)
	f.Run(liveDeadline)
	station.actuator = actuator
	restoreImage := f.takeDiskImage(station)
	setOffline(true, witnesses[0])
	f.restart(station, neighbor)
	f.settle()
	f.publishAt(f.newAction("close", 0), neighbor)
	f.Run(5 * time.Minute)
	f.requireActions(station, "open", "close")
	station.host.Offline, witnesses[0].host.Offline = true, false
	f.settle()
	answerAt := f.Now() + 5*time.Second
	for _, w := range witnesses[1:] {
		w.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			return f.Now() >= answerAt || kind != witness.KindCounter
		}
	}
	station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return f.Now() >= answerAt || kind.Protocol() != wire.KindTransfer
	}
	setOffline(false, station)
	restoreImage(neighbor)
	actuator.held, actuator.actions = append(actuator.held, setpoint.ID), nil
	f.Run(2 * time.Minute)
	f.requireActions(station, "close")
}

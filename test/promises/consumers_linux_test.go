package promises

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
)

const renamedConsumer = "renamed"

// getConsumerName takes the name that a consumer has in the history.
func (p *peer) getConsumerName(name string) string {
	if name == actuatorConsumer && p.isRenamed.Load() {
		return renamedConsumer
	}
	return name
}

func (p *peer) changeConsumer(method, name string, options []byte) {
	if code, body := p.sendRequest(p.run.ctx, method, "consumers/"+name, options); code != http.StatusOK && code != http.StatusNoContent {
		p.run.requireSuccess(fmt.Errorf("%s of consumer %s has status %d, expected success: %s", method, name, code, body))
	}
}

// A station runs a command and a setpoint beside a second consumer, which is stopped, and both are cancelled. That consumer is
// then deleted and the first renamed, while one subject ends in a setpoint and another in a command.
func TestSecondConsumerAndRenameRepeatNoCommandAndDenyNoAction(t *testing.T) {
	checkTimeline(t, 1, func(r *run, random *rand.Rand) {
		const stoppedConsumer = "stopped"
		station := r.peers[3]
		r.actuateOrder(random, makeGateSetpoint, station)
		station.changeConsumer(http.MethodPut, stoppedConsumer, []byte(`{}`))
		var ids []string
		for _, override := range []func(*entry){makeNewCommand, makeNewSetpoint} {
			executed := r.actuateOrder(random, override, station)
			tombstone, _ := r.issueTombstone(executed) // Only a rotation makes it fail.
			r.publishOrder(random, tombstone)
			r.waitForOrder(tombstone.ID)
			ids = append(ids, executed.ID, tombstone.ID)
		}
		report, _ := r.runCoverage(ids, []*peer{station})
		for _, id := range ids {
			state, reason := report.findState(station.index, id)
			station.recordAnswer(sourceCoverage, stationResult{ID: id, State: state, Detail: reason}, false)
		}
		r.actuateOrder(random, makeNewSetpoint, station)
		r.actuateOrder(random, makeNewCommand, station)
		station.recordEvent(event{Kind: kindRenamed})
		station.isRenamed.Store(true)
		station.changeConsumer(http.MethodDelete, stoppedConsumer, nil)
		station.changeConsumer(http.MethodDelete, actuatorConsumer, nil)
		r.actuateOrder(random, func(drafted *entry) { makeNewSetpoint(drafted); drafted.Subject = "intake/1" }, station)
	})
}

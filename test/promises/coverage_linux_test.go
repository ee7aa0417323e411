package promises

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// maxSurveyOrderCount is the limit of one coverage command.
const maxSurveyOrderCount = 1000

// coverageReport is the output of the coverage command, as docs/coverage.md describes it.
type coverageReport struct {
	Orders   []struct{ ID string }
	Stations []struct {
		Serial        int
		State, Detail string
		Results       []struct {
			State, Detail string
			Orders        []int
		}
	}
}

// findState returns an empty state for a pair that the report omits.
func (report *coverageReport) findState(serial int, id string) (state, reason string) {
	orderIndex := slices.IndexFunc(report.Orders, func(listed struct{ ID string }) bool { return listed.ID == id })
	for _, station := range report.Stations {
		if station.Serial != serial {
			continue
		}
		if len(report.Orders) == 1 {
			reason, _, _ = strings.Cut(station.Detail, "; it had reported applied at ") // A report of several orders has a field for that.
			return station.State, reason
		}
		for _, result := range station.Results {
			if slices.Contains(result.Orders, orderIndex) {
				return result.State, result.Detail
			}
		}
	}
	return "", ""
}

// listResults returns one result for each of ids.
func (report *coverageReport) listResults(serial int, ids []string) (results []stationResult) {
	for _, id := range ids {
		state, reason := report.findState(serial, id)
		results = append(results, stationResult{ID: id, State: state, Detail: reason})
	}
	return results
}

// surveyOmittedReasons modifies results, which are of p after its consumers have finished.
func (p *peer) surveyOmittedReasons(results []stationResult) {
	err := resolveOmittedReasons(results, func(ids []string) []stationResult {
		report, _ := p.run.runCoverage(ids, []*peer{p})
		return report.listResults(p.index, ids)
	})
	if err != nil {
		p.run.requireSuccess(fmt.Errorf("%s: %w", getDeviceName(p.index), err))
	}
}

func (r *run) getSurveyDesk() *peer {
	if r.console != nil { // Its surveys use up the rate limit of its peer, so each further one would wait 20 s.
		return r.peers[secondDeskIndex]
	}
	return r.peers[controlRoomIndex]
}

// runCoverage waits for the receipts of devices.
func (r *run) runCoverage(ids []string, devices []*peer) (report coverageReport, exitStatus int) {
	report, exitStatus, err := r.tryCoverage(r.getSurveyDesk(), append([]string{"--wait"}, ids...), devices)
	r.requireSuccess(err)
	return report, exitStatus
}

// tryCoverage runs the coverage command at desk, with the rows of devices. It returns an error if that prints no report.
func (r *run) tryCoverage(desk *peer, arguments []string, devices []*peer) (report coverageReport, exitStatus int, err error) {
	output, failure := r.tryCommand(append([]string{"coverage", "--json", "--data", desk.directory, "--roster", r.writeRoster(devices)}, arguments...)...)
	if err := json.Unmarshal(output, &report); err != nil {
		return report, 0, errors.Join(failure, err)
	}
	return report, getExitStatus(failure), nil
}

// writeRoster returns the path of a roster with the rows of devices.
func (r *run) writeRoster(devices []*peer) string {
	rows := slices.Collect(bytes.Lines(r.readFile("roster.csv"))) // the header, and then the devices in the order of enrollment
	selected := slices.Clone(rows[0])
	for _, device := range devices {
		selected = append(selected, rows[1+device.index]...)
	}
	path := fmt.Sprintf("roster-%d.csv", r.fileCount.Add(1))
	r.writeFile(path, selected)
	return path
}

// surveyWithoutConsumers deletes every consumer, and surveys every order again. Most witnesses and relays have none.
func (r *run) surveyWithoutConsumers() {
	r.waitForPeers("every consumer is deleted", func(p *peer) bool {
		p.areConsumersDeleted.Store(true)
		p.stopBridge()
		for _, name := range []string{actuatorConsumer, archiveConsumer} {
			p.sendRequest(r.ctx, http.MethodDelete, "consumers/"+p.getConsumerName(name), nil)
		}
		var consumers []struct{}
		return p.getJSON(r.ctx, "consumers", &consumers) && len(consumers) == 0
	})
	expected := []string{"stored", "uncertain", "replaced", "skipped", "superseded", "cancelled"}
	for ids := range slices.Chunk(r.peers[controlRoomIndex].getFollowedIDs(), maxSurveyOrderCount) {
		report, _ := r.runCoverage(ids, r.peers)
		for _, p := range r.peers {
			for _, id := range ids {
				if issued, isSigned := r.orders.Load(id); isSigned && isTargeted(issued.(order).entry, p.index) {
					state, reason := report.findState(p.index, id)
					if !slices.Contains(expected, state) {
						r.requireSuccess(fmt.Errorf("%s has no consumer, and reports order %.8s as %q (%s), expected one of %q", getDeviceName(p.index), id, state, reason, expected))
					}
					p.recordEvent(event{Kind: kindAnswered, Source: sourceCoverage, Entry: entry{ID: id}, Detail: state, Reason: reason})
				}
			}
		}
	}
}

// surveyOrders records the state of each order that targets one of devices.
func (r *run) surveyOrders(ids []string, devices []*peer) {
	r.history.append(event{Kind: kindSurveying, OrderIDs: ids})
	report, exitStatus := r.runCoverage(ids, devices)
	for _, device := range devices {
		results := report.listResults(device.index, slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
			issued, isSigned := r.orders.Load(id)
			return !isSigned || !isTargeted(issued.(order).entry, device.index)
		}))
		device.surveyOmittedReasons(results)
		for _, result := range results {
			device.recordEvent(event{Kind: kindSurveyed, Entry: entry{ID: result.ID}, Detail: result.State, Reason: result.Detail, ExitStatus: exitStatus})
		}
	}
}

package promises

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// consolePollIntervalFactor is a multiple of the interval of faults.
const consolePollIntervalFactor = 4

// recordAnswer ignores the result of an order that the test has not signed, which the rule "authentic" judges.
func (p *peer) recordAnswer(source string, result stationResult, isSettled bool) {
	if _, isSigned := p.run.orders.Load(result.ID); isSigned {
		p.recordEvent(event{
			Kind: kindAnswered, Source: source, Entry: entry{ID: result.ID}, Detail: result.State, Reason: result.Detail,
			IsSettled: isSettled, RecallsApplied: !result.AppliedAt.IsZero(),
		})
	}
}

// listHighestOrders returns the IDs of the highest order of each subject that targets p, which a reader of the fleet's state must list.
func (p *peer) listHighestOrders() (ids []string) {
	var targeted []entry
	for _, id := range p.getFollowedIDs() {
		if issued, isSigned := p.run.orders.Load(id); isSigned && isTargeted(issued.(order).entry, p.index) {
			targeted = append(targeted, issued.(order).entry)
		}
	}
	for _, candidate := range targeted {
		if !slices.ContainsFunc(targeted, func(other entry) bool { return isHigherOfSubject(other, candidate) }) {
			ids = append(ids, candidate.ID)
		}
	}
	return ids
}

// recordSettledAnswers takes all results that source lists for p, once its consumers have finished.
func (p *peer) recordSettledAnswers(source string, results []stationResult) {
	highestIDs := p.listHighestOrders()
	var settled []stationResult
	for _, result := range results {
		if slices.Contains(highestIDs, result.ID) {
			settled = append(settled, result)
		} else {
			p.recordAnswer(source, result, false)
		}
	}
	p.surveyOmittedReasons(settled)
	for _, result := range settled {
		p.recordAnswer(source, result, true)
	}
	for _, id := range highestIDs {
		if !slices.ContainsFunc(results, func(result stationResult) bool { return result.ID == id }) {
			p.recordAnswer(source, stationResult{ID: id, State: "not listed"}, true)
		}
	}
}

// surveyStates records the output of state --survey.
func (r *run) surveyStates() {
	output, failure := r.tryCommand("state", "--survey", "--json", "--data", r.getSurveyDesk().directory, "--roster", r.writeRoster(r.peers))
	r.requireSuccess(failure)
	results := map[int][]stationResult{}
	for line := range bytes.Lines(output) {
		var parsed struct {
			stationResult
			Serial int
		}
		r.requireSuccess(json.Unmarshal(line, &parsed))
		results[parsed.Serial] = append(results[parsed.Serial], parsed.stationResult)
	}
	for _, p := range r.peers {
		p.recordSettledAnswers(sourceState, results[p.index])
	}
}

// listResults returns the results of the orders in force at p, and of those that need attention.
func (c *console) listResults(p *peer) (results []stationResult, ok bool) {
	var station struct{ Results []stationResult }
	ok = c.getJSON("stations/"+getDeviceName(p.index), &station) == http.StatusOK
	return station.Results, ok
}

// pollAnswers records what the console says during the faults, unless it is down.
func (c *console) pollAnswers(*rand.Rand) {
	if !c.pollMutex.TryLock() {
		return
	}
	defer c.pollMutex.Unlock()
	for _, p := range c.run.peers {
		results, _ := c.listResults(p)
		for _, result := range results {
			p.recordAnswer(sourceConsole, result, false)
		}
	}
}

func (c *console) requestSurvey() {
	c.run.waitUntil("the console accepts a survey", liveDeadline, func() bool {
		response, err := c.sendRequest(c.run.ctx, http.MethodPost, "surveys", "{}")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

// recordFinalAnswers follows requestSurvey. Once the results are from after settledAt, it records their events,
// and then the state of every order at every station.
func (c *console) recordFinalAnswers(settledAt time.Time) {
	r, settled := c.run, map[*peer][]stationResult{}
	r.waitForPeers("the console has a new receipt of every order in force", func(p *peer) (ok bool) {
		highestIDs := p.listHighestOrders()
		settled[p], ok = c.listResults(p)
		return ok && !slices.ContainsFunc(settled[p], func(result stationResult) bool {
			return slices.Contains(highestIDs, result.ID) && result.AsOf.Before(settledAt)
		})
	})
	c.recordResultEvents(settled)
	for _, p := range r.peers {
		results, ok := c.listResults(p)
		if !ok {
			r.requireSuccess(fmt.Errorf("the console has no results of %s", getDeviceName(p.index)))
		}
		p.recordSettledAnswers(sourceConsole, results)
	}
	for _, id := range r.peers[controlRoomIndex].getFollowedIDs() {
		var page struct {
			Stations []struct {
				Serial  int
				Results []stationResult
			}
		}
		c.getJSON("stations?order="+id, &page) // It has forgotten all but the last orders of a subject.
		for _, station := range page.Stations {
			for _, result := range station.Results {
				if station.Serial < len(r.peers) {
					r.peers[station.Serial].recordAnswer(sourceConsole, result, false)
				}
			}
		}
	}
}

// recordResultEvents reads the stream until it has the events of the highest orders in settled, or for liveDeadline.
func (c *console) recordResultEvents(settled map[*peer][]stationResult) {
	type report struct{ station, id, source, state string }
	r, awaited := c.run, map[report]bool{}
	for p, results := range settled {
		highestIDs := p.listHighestOrders()
		for _, result := range results {
			for _, source := range listEventTypes(result.State) {
				if slices.Contains(highestIDs, result.ID) {
					awaited[report{getDeviceName(p.index), result.ID, source, result.State}] = true
				}
			}
		}
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	timeout := time.AfterFunc(liveDeadline, cancel)
	response, err := c.sendRequest(ctx, http.MethodGet, "events?after="+c.firstCursor, "") //nolint:bodyclose // cancel closes it.
	r.requireSuccess(err)
	lines := bufio.NewScanner(response.Body)
	for lines.Buffer(nil, maxLineSize); lines.Scan(); {
		var parsed struct {
			Type string
			Data json.RawMessage
		}
		var change struct {
			OrderID       string `json:"order_id"`
			State, Detail string
			Stations      []string
		}
		if data, isData := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); isData {
			r.requireSuccess(json.Unmarshal(data, &parsed))
		}
		if parsed.Type == sourceResultEvent || parsed.Type == sourceFailureEvent {
			r.requireSuccess(json.Unmarshal(parsed.Data, &change))
		}
		for _, p := range r.peers {
			if name := getDeviceName(p.index); slices.Contains(change.Stations, name) {
				p.recordAnswer(parsed.Type, stationResult{ID: change.OrderID, State: change.State, Detail: change.Detail}, false)
				delete(awaited, report{name, change.OrderID, parsed.Type, change.State})
			}
		}
		if len(awaited) == 0 { // The remaining events follow at once.
			timeout.Reset(time.Second)
		}
	}
	if ctx.Err() == nil {
		r.requireSuccess(fmt.Errorf("the console's events end with status %d and error %v", response.StatusCode, lines.Err())) //nolint:errorlint // It may be nil.
	}
}

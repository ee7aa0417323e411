package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	responseOutage  = "outage"
	responseDelayed = "delayed "
	validCheck      = `{"state": "valid"}`
)

// scriptedDaemon hands out "siren" after a pause, and "marker" once that was returned. It answers the requests about "siren"
// from responses, by the last element of their path. The last response of each list repeats, and a missing list gives status 404.
type scriptedDaemon struct {
	responses map[string][]string
	// repetitionCount is the number of returns after which it hands out "siren" again.
	repetitionCount int

	mutex            sync.Mutex
	acknowledgements []Acknowledgement
}

func (d *scriptedDaemon) takeResponse(key string) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	responses := d.responses[key]
	if len(responses) == 0 {
		return ""
	} else if len(responses) > 1 {
		d.responses[key] = responses[1:]
	}
	return responses[0]
}

func (d *scriptedDaemon) listAcknowledgements() []Acknowledgement {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.acknowledgements)
}

func (d *scriptedDaemon) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	key := request.URL.Path[strings.LastIndex(request.URL.Path, "/")+1:]
	response := validCheck
	if request.URL.Query().Get("id") != "marker" {
		response = d.takeResponse(key)
	}
	response, isDelayed := strings.CutPrefix(response, responseDelayed)
	switch {
	case response == responseOutage:
		panic(http.ErrAbortHandler)
	case key == "ack":
		var acknowledgement Acknowledgement
		_ = json.NewDecoder(request.Body).Decode(&acknowledgement)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.acknowledgements = append(d.acknowledgements, acknowledgement)
	case key == "next" && len(d.listAcknowledgements()) > d.repetitionCount:
		fmt.Fprint(writer, `{"id": "marker", "attempt": 1}`)
	case key == "next":
		time.Sleep(2 * maxUncheckedAge)
		fmt.Fprint(writer, `{"id": "siren", "attempt": 1, "handout": 7}`)
	case key == "subjects":
		fmt.Fprint(writer, `{}`)
	case response == "":
		http.Error(writer, `{"code": "not_found"}`, http.StatusNotFound)
	default:
		if isDelayed {
			time.Sleep(2 * maxUncheckedAge)
		}
		fmt.Fprint(writer, response)
	}
}

func (d *scriptedDaemon) openConsumer(t *testing.T) *Consumer {
	peer := serveHandler(t, d.ServeHTTP)
	return &Consumer{client: peer, poller: New(peer.dataDirectory), path: getConsumerPath("valve"), handouts: map[string]handout{}}
}

var returnedSiren = []Acknowledgement{{ID: "siren", Attempt: 1, Handout: 7, Result: ResultUnstarted}}

func TestNextReturnsOnlyAHandoutWithAFreshAnswer(t *testing.T) {
	const expiredCheck, targeted = `{"state": "invalid", "reason": "expired"}`, `{"targeted": true`
	// withOlderDaemon lacks the endpoint of the check.
	withOlderDaemon := func(supersessions []string, orders ...string) map[string][]string {
		return map[string][]string{"siren": orders, "supersession": supersessions}
	}
	unsuperseded := []string{`{}`}
	for name, test := range map[string]struct {
		responses map[string][]string
		isValid   bool
	}{
		"valid":                     {map[string][]string{"handout": {validCheck}}, true},
		"valid after an outage":     {map[string][]string{"handout": {responseOutage, responseOutage, validCheck}}, true},
		"valid at a slow daemon":    {map[string][]string{"handout": {responseDelayed + validCheck}}, true},
		"expired during an outage":  {map[string][]string{"handout": {responseOutage, responseOutage, expiredCheck}}, false},
		"expired during a pause":    {map[string][]string{"handout": {responseDelayed + validCheck, expiredCheck}}, false},
		"expired before the answer": {map[string][]string{"handout": {`{"state": "valid", "expires_in_s": 0}`, expiredCheck}}, false},
		"held":                      {map[string][]string{"handout": {`{"state": "held", "reason": "start"}`}}, false},
		"unknown":                   {map[string][]string{"handout": {`{"state": "unknown"}`}}, false},

		"older daemon: valid":              {withOlderDaemon(unsuperseded, targeted+`}`), true},
		"older daemon: backlog":            {withOlderDaemon(unsuperseded, targeted+`, "held": "backlog"}`), true},
		"older daemon: missing":            {withOlderDaemon(unsuperseded), false},
		"older daemon: untargeted":         {withOlderDaemon(unsuperseded, `{}`), false},
		"older daemon: expired":            {withOlderDaemon(unsuperseded, targeted+`, "expired": true}`), false},
		"older daemon: expiry unknown":     {withOlderDaemon(unsuperseded, targeted+`, "superseded": true, "expiry_unknown": true}`), false},
		"older daemon: held":               {withOlderDaemon(unsuperseded, targeted+`, "held": "clock"}`), false},
		"older daemon: superseded":         {withOlderDaemon([]string{`{"superseded": true}`}, targeted+`, "superseded": true}`), false},
		"older daemon: in another's group": {withOlderDaemon(unsuperseded, targeted+`, "superseded": true}`), true},
		"older daemon: restart between the requests": {
			withOlderDaemon([]string{responseOutage, responseOutage, `{}`}, targeted+`}`, targeted+`, "held": "start"}`), false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			daemon := &scriptedDaemon{responses: test.responses}
			delivery, err := daemon.openConsumer(t).Next(t.Context())
			expectedID, expectedAcknowledgements := "marker", returnedSiren
			if test.isValid {
				expectedID, expectedAcknowledgements = "siren", nil
			}
			if acknowledgements := daemon.listAcknowledgements(); err != nil || delivery.ID != expectedID || !slices.Equal(acknowledgements, expectedAcknowledgements) {
				t.Errorf("order %q, acknowledgements %+v and error %v, expected order %q after %+v", delivery.ID, acknowledgements, err, expectedID, expectedAcknowledgements)
			}
		})
	}
}

func TestRepeatedHandoutIsCheckedAgainAfterAPause(t *testing.T) {
	for name, test := range map[string]struct{ secondCheck, expectedID string }{
		"expired":    {`{"state": "invalid", "reason": "expired"}`, "marker"},
		"superseded": {`{"state": "invalid", "reason": "superseded"}`, "marker"},
		"still held": {`{"state": "held", "reason": "clock"}`, "marker"},
		"valid":      {validCheck, "siren"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			responses := map[string][]string{"handout": {`{"state": "held", "reason": "start"}`, test.secondCheck}}
			daemon := &scriptedDaemon{responses: responses, repetitionCount: 1}
			if delivery, err := daemon.openConsumer(t).Next(t.Context()); err != nil || delivery.ID != test.expectedID {
				t.Errorf("order %q and error %v, expected order %q", delivery.ID, err, test.expectedID)
			}
		})
	}
}

// A request for the next order would end the attempt with an unknown effect, and so lose a command.
func TestUncheckedHandoutIsReturnedBeforeTheNextRequest(t *testing.T) {
	t.Parallel()
	daemon := &scriptedDaemon{responses: map[string][]string{"handout": {responseOutage}, "ack": {responseOutage}}}
	consumer := daemon.openConsumer(t)
	ctx, cancel := context.WithTimeout(t.Context(), 10*maxUncheckedAge)
	defer cancel()
	if delivery, err := consumer.Next(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("order %q and error %v during an outage, expected the deadline", delivery.ID, err)
	}
	daemon.mutex.Lock()
	daemon.responses = map[string][]string{"handout": {validCheck}}
	daemon.mutex.Unlock()
	if delivery, err := consumer.Next(t.Context()); err != nil || delivery.ID != "marker" || !slices.Equal(daemon.listAcknowledgements(), returnedSiren) {
		t.Errorf("order %q and error %v after the acknowledgements %+v, expected %+v first", delivery.ID, err, daemon.listAcknowledgements(), returnedSiren)
	}
}

func TestQueuedResultsNeverExceedTheLimitOfARequest(t *testing.T) {
	peer := serveHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength > maxNextRequestSize {
			http.Error(writer, `{"code": "too_large"}`, http.StatusRequestEntityTooLarge)
		}
	})
	consumer := &Consumer{client: peer, poller: New(peer.dataDirectory), path: getConsumerPath("valve"), handouts: map[string]handout{}}
	for index := range 3 * MaxRunningCount {
		consumer.QueueResult(Acknowledgement{ID: fmt.Sprintf("%064x", index), Attempt: 1, Result: ResultApplied, Value: "100"})
	}
	if _, _, err := consumer.PollNext(t.Context(), 0); err != nil || len(consumer.queued) > 0 {
		t.Errorf("error %v with %d results left, expected all to be recorded", err, len(consumer.queued))
	}
}

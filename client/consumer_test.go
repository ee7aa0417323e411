package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestOrderThatIsHandedOutDuringCancellationIsReturnedUnstarted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	mux, acknowledgements := http.NewServeMux(), make(chan Acknowledgement, 1)
	mux.HandleFunc("/v1/consumers/valve/next", func(writer http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
		fmt.Fprint(writer, `{"id": "0c18258d", "attempt": 1}`)
	})
	mux.HandleFunc("/v1/consumers/valve/ack", func(_ http.ResponseWriter, request *http.Request) {
		var acknowledgement Acknowledgement
		_ = json.NewDecoder(request.Body).Decode(&acknowledgement)
		acknowledgements <- acknowledgement
	})
	peer := serveHandler(t, mux.ServeHTTP)
	_, err := (&Consumer{client: peer, poller: peer, path: getConsumerPath("valve"), handouts: map[string]handout{}}).Next(ctx)
	if !errors.Is(err, context.Canceled) || len(acknowledgements) != 1 || <-acknowledgements != (Acknowledgement{ID: "0c18258d", Attempt: 1, Result: "unstarted"}) {
		t.Errorf("error %v, expected a cancellation after the order was acknowledged as unstarted", err)
	}
}

func TestRepeatedHandoutIsCheckedAgainAfterAPause(t *testing.T) {
	for name, test := range map[string]struct{ firstFlags, secondFlags, expectedID string }{
		"expired":            {`"held": "backlog"`, `"expired": true`, "marker"},
		"superseded":         {`"held": "backlog"`, `"superseded": true`, "marker"},
		"held":               {`"superseded": true`, `"held": "clock"`, "marker"},
		"expiry unknown":     {`"superseded": true`, `"superseded": true, "expiry_unknown": true`, "marker"},
		"still held":         {`"held": "backlog"`, `"held": "backlog"`, "siren"},
		"in another's group": {`"superseded": true`, `"superseded": true`, "siren"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int32
			peer := serveHandler(t, func(writer http.ResponseWriter, request *http.Request) {
				switch path := request.URL.Path; {
				case path == "/v1/consumers/valve/next" && requestCount.Add(1) <= 2:
					time.Sleep(2 * maxUncheckedAge)
					fmt.Fprint(writer, `{"id": "siren", "attempt": 1}`)
				case path == "/v1/consumers/valve/next":
					fmt.Fprint(writer, `{"id": "marker", "attempt": 1}`)
				case path == "/v1/orders/siren":
					fmt.Fprintf(writer, `{"id": "siren", %s}`, []string{test.firstFlags, test.secondFlags}[requestCount.Load()-1])
				default:
					fmt.Fprint(writer, `{}`)
				}
			})
			delivery, err := (&Consumer{client: peer, poller: peer, path: getConsumerPath("valve"), handouts: map[string]handout{}}).Next(t.Context())
			if err != nil || delivery.ID != test.expectedID {
				t.Errorf("order %q and error %v, expected order %q", delivery.ID, err, test.expectedID)
			}
		})
	}
}

func TestOlderDaemonIsRefusedBeforeItsConsumerIsOpened(t *testing.T) {
	peer := serveHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			t.Errorf("request %s %s, expected none that changes a consumer", request.Method, request.URL)
		}
		http.Error(writer, `{"code": "not_found", "error": "no endpoint GET"}`, http.StatusNotFound)
	})
	if _, err := peer.OpenConsumer(t.Context(), "valve", ConsumerOptions{}); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("error %v, expected the advice to upgrade the daemon", err)
	}
}

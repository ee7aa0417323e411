package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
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

package client

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
)

// A bridge has several requests in progress when the daemon returns with an empty store, and one of them opens the name again.
func TestOnlyAnotherProcessReplacesAConsumer(t *testing.T) {
	for _, isOwnOpening := range []bool{true, false} {
		consumer := &Consumer{path: getConsumerPath("valve"), opening: opening{epoch: 1}}
		consumer.client = serveHandler(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Get("epoch") != "1" {
				fmt.Fprint(writer, `{"epoch": 2}`)
				return
			}
			if isOwnOpening {
				if err := consumer.reopen(t.Context(), opening{epoch: 1}); err != nil {
					t.Error(err)
				}
			}
			http.Error(writer, fmt.Sprintf(`{"code": %q, "error": "epoch 1, now 2"}`, CodeConsumerReplaced), http.StatusConflict)
		})
		if err := consumer.CheckEpoch(t.Context()); isOwnOpening && err != nil || !isOwnOpening && !HasCode(err, CodeConsumerReplaced) {
			t.Errorf("own opening %t: error %v, expected %s only after that of another process", isOwnOpening, err, CodeConsumerReplaced)
		}
	}
}

// The daemon applies the first PUT, but its response is lost or reports a failed write.
func TestOwnUnconfirmedOpeningDoesNotReplaceAConsumer(t *testing.T) {
	var epoch atomic.Uint64
	consumer := &Consumer{path: getConsumerPath("valve"), opening: opening{epoch: 7}}
	consumer.client = serveHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPut && epoch.Add(1) == 1:
			panic(http.ErrAbortHandler)
		case request.Method == http.MethodPut, request.URL.Query().Get("epoch") == fmt.Sprint(epoch.Load()):
			fmt.Fprintf(writer, `{"epoch": %d}`, epoch.Load())
		default:
			http.Error(writer, fmt.Sprintf(`{"code": %q, "reopen": %t}`, CodeConsumerReplaced, epoch.Load() == 0), http.StatusConflict)
		}
	})
	if err := consumer.CheckEpoch(t.Context()); err != nil || consumer.getOpening().epoch != 2 {
		t.Fatalf("error %v and epoch %d, expected no error and epoch 2", err, consumer.getOpening().epoch)
	}
	epoch.Add(1)
	if err := consumer.CheckEpoch(t.Context()); !HasCode(err, CodeConsumerReplaced) {
		t.Errorf("error %v after the opening of another process, expected %s", err, CodeConsumerReplaced)
	}
}

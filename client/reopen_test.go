package client

import (
	"fmt"
	"net/http"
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

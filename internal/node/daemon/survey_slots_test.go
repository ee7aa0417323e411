package daemon

import (
	"net/http"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestIdleEventStreamsDoNotBlockASurvey(t *testing.T) {
	t.Parallel()
	const maxStreamCount = 256
	station := enrollPeer(t, 1).start()
	for index := range maxStreamCount {
		if status := station.openUnreadStream(); status != http.StatusOK {
			t.Fatalf("stream %d has status %d, expected 200", index, status)
		}
	}
	var err error
	for _, err = range station.client.Survey(t.Context(), client.SurveyRequest{}) {
		break
	}
	if !client.HasCode(err, client.CodeInvalidRequest) { // It was decoded, and names no order.
		t.Errorf("error %v, expected the code %s", err, client.CodeInvalidRequest)
	}
}

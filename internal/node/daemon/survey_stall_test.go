package daemon

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/node/api"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
)

// The server sends status 100 when it starts to read a body, which shows that the request has a slot.
func TestStalledSurveyRequestsDoNotBlockTheNext(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1).start()
	requireStatus := func(requestEnd, expected string) {
		connection, err := unixsocket.Dial(t.Context(), station.Directory.SocketPath())
		requireSuccess(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		fmt.Fprint(connection, "POST /v1/surveys HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n", requestEnd)
		if line, err := bufio.NewReader(connection).ReadString('\n'); !strings.Contains(line, expected) {
			t.Fatalf("status line %q, error %v, expected %q", line, err, expected)
		}
	}
	for range api.MaxSurveyRequestCount {
		requireStatus("Expect: 100-continue\r\n\r\n{", "100 Continue")
	}
	requireStatus("\r\n{}", "400 Bad Request") // It was decoded, and names no order.
}

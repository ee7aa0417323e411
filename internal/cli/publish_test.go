package cli

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// startStubPeer returns the data directory of a peer that answers every request with response.
func startStubPeer(t *testing.T, response any) (dataDirectory string) {
	dataDirectory, err := os.MkdirTemp("", "peer") // The path of t.TempDir can be too long for a socket.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dataDirectory) })
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", datadir.Directory(dataDirectory).SocketPath())
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(response)
	})}}
	server.Start()
	t.Cleanup(server.Close)
	return dataDirectory
}

func TestPublishWarnsOfAPossiblyExpiredOrder(t *testing.T) {
	order := credentials.New(1).NewOrder("siren", credentials.Epoch, nil)
	for _, isPossiblyExpired := range []bool{true, false} {
		peer := client.New(startStubPeer(t, client.EffectResponse{Effects: []client.Effect{{PossiblyExpired: isPossiblyExpired}}}))
		published := &publication{PublishResult: client.PublishResult{ID: order.ID.String()}, file: order.File, confirmation: client.StatusConfirmed}
		var stderr strings.Builder
		var command cobra.Command
		command.SetContext(t.Context())
		command.SetErr(&stderr)
		if err := assessPublications(&command, peer, []*publication{published}, false); err != nil || published.problem != nil {
			t.Fatalf("error %v and problem %v, expected neither", err, published.problem)
		}
		if hasWarning := strings.Contains(stderr.String(), "Warning: another order was issued after the expiry of order "+published.ID); hasWarning != isPossiblyExpired {
			t.Errorf("stderr %q with possibly_expired %t, expected the warning if and only if it is true", &stderr, isPossiblyExpired)
		}
	}
}

package console

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

func TestDraftIsRefusedIfThePeerHasALaterGeneration(t *testing.T) {
	for _, peerGeneration := range []int{1, 2} {
		directory := t.TempDir()
		listener, err := net.Listen("unix", filepath.Join(directory, "api.sock"))
		requireSuccess(t, err)
		peer := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/status" {
				fmt.Fprintf(writer, `{"generation": %d}`, peerGeneration)
			}
		})}
		go func() { _ = peer.Serve(listener) }() // Ends with Close.
		t.Cleanup(func() { _ = peer.Close() })
		s := openTestServer(t, directory)
		s.options.GetRoster = func() *roster.Roster { return new(roster.Roster) }
		request := DraftRequest{Order: &OrderRequest{Subject: "gate", Payload: "close", Groups: []string{"*"}}}
		_, err = (&drafter{Server: s}).draftOrders(t.Context(), request)
		if isRefused := client.HasCode(err, client.CodeUnavailable); isRefused != (peerGeneration == 2) || !isRefused && err != nil {
			t.Errorf("peer at generation %d: error %v, expected a refusal only at 2", peerGeneration, err)
		}
	}
}

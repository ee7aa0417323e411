package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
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

func TestPublishNamesWhatKeepsAnOrderFromTakingEffect(t *testing.T) {
	order := credentials.New(1).NewOrder("siren", credentials.Epoch, nil)
	for _, testCase := range []struct {
		status             client.PublishStatus
		isDuplicate        bool
		expectedExitStatus int
		expectedText       string
	}{
		{client.StatusSuperseded, false, 5, "superseded by other"},
		{client.StatusOutranked, false, 5, "outranked by the command other"},
		{client.StatusOutranked, true, 0, "'quorumcast order create --data DIR', which gives it a version above 7"},
		{client.StatusSuperseded, true, 0, "superseded by other"},
		{client.StatusUnavailable, true, 8, "cannot get it from this peer: pruned"},
	} {
		effect := client.Effect{Status: testCase.status, SupersededBy: "other", VersionToExceed: 7, Reason: "pruned"}
		peer := client.New(startStubPeer(t, client.EffectResponse{Effects: []client.Effect{effect}}))
		publications := []*publication{{
			PublishResult: client.PublishResult{ID: order.ID.String(), Duplicate: testCase.isDuplicate},
			file:          order.File, confirmation: client.StatusConfirmed,
		}}
		var stderr strings.Builder
		var command cobra.Command
		command.SetContext(t.Context())
		command.SetErr(&stderr)
		err := summarizePublications(publications, assessPublications(&command, peer, publications, false))
		failure, _ := errors.AsType[exitStatusError](err)
		if text := fmt.Sprint(&stderr, err); failure.exitStatus != testCase.expectedExitStatus || !strings.Contains(text, testCase.expectedText) {
			t.Errorf("%+v: exit status %d and text %q", testCase, failure.exitStatus, text)
		}
	}
}

func TestPublishWarnsOnlyIfATargetsLinkIsTooSlow(t *testing.T) {
	fleet, err := roster.Parse(strings.NewReader("name,serial,groups,downlink_kbit\ngate-1,1,north,9.6\ngate-2,2,south,300"))
	if err != nil {
		t.Fatal(err)
	}
	for group, expected := range map[string]string{"north": `need about 56s at 9.6 kbit/s (device "gate-1")`, "south": ""} {
		header := record.Header{Subject: "table", IssuedAt: credentials.Epoch, TargetGroups: []string{group}}
		var stderr strings.Builder
		var command cobra.Command
		command.SetErr(&stderr)
		reportSlowTargets(&command, []*publication{{file: credentials.New(1).SignOrder(header, make([]byte, 33000)).File}}, fleet)
		if text := stderr.String(); !strings.Contains(text, expected) || (text == "") != (expected == "") {
			t.Errorf("group %s: text %q, expected %q", group, text, expected)
		}
	}
}

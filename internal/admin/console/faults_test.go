package console

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// openServerWithPeer returns a server whose peer has handlers, by pattern, and answers other requests with client.CodeNotFound.
func openServerWithPeer(t *testing.T, handlers map[string]http.HandlerFunc) *Server {
	directory, err := os.MkdirTemp("", "peer") // The path of a socket is limited.
	requireSuccess(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	listener, err := net.Listen("unix", datadir.Directory(directory).SocketPath())
	requireSuccess(t, err)
	mux := http.NewServeMux()
	mux.HandleFunc("/", serveNotFound)
	for pattern, handler := range handlers {
		mux.Handle(pattern, handler)
	}
	peer := &http.Server{Handler: mux}
	go func() { _ = peer.Serve(listener) }() // Ends with Close.
	t.Cleanup(func() { _ = peer.Close() })
	s := openTestServer(t, directory)
	s.peer.SkipsConfirmation, s.problems, s.mux = true, map[string]string{}, http.NewServeMux()
	s.sharedSlots = make(chan struct{}, sharedSlotCount)
	s.options = Options{StateDirectory: directory, Logger: slog.New(slog.DiscardHandler), GetRoster: func() *roster.Roster { return new(roster.Roster) }}
	s.sessions, err = newSessionTable([]string{"http://localhost"})
	requireSuccess(t, err)
	return s
}

func serveText(text string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, text) }
}

func TestMissedDeadlineDoesNotClaimThatNothingWasPublished(t *testing.T) {
	order := credentials.New(1).NewOrder("dose", credentials.Epoch, nil).File
	err := openServerWithPeer(t, nil).storeOrders(t.Context(), []*record.File{order}, time.Now().Add(-time.Second))
	if !client.HasCode(err, client.CodeRefused) || !strings.Contains(err.Error(), "stations may have got it") {
		t.Errorf("error %v, expected a final one that leaves the outcome open", err)
	}
}

// openServerWithRefusals has a peer that refuses each order with the payload "refused". listStored returns the others' payloads, sorted.
func openServerWithRefusals(t *testing.T, generation int) (s *Server, listStored func() []string) {
	var mutex sync.Mutex
	var stored []string
	s = openServerWithPeer(t, map[string]http.HandlerFunc{
		"GET /v1/status": serveText(fmt.Sprintf(`{"generation": %d}`, generation)),
		"POST /": func(writer http.ResponseWriter, request *http.Request) {
			text, _ := io.ReadAll(request.Body)
			file, err := record.ParseFile(text)
			if err != nil || string(file.Payload()) == "refused" {
				WriteError(writer, client.NewError(client.CodeRefused, "refused"))
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			stored = append(stored, string(file.Payload()))
			_, _ = io.WriteString(writer, "{}")
		},
	})
	return s, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Sorted(slices.Values(stored))
	}
}

func TestRefusedOrderStopsTheCommandsThatFollowIt(t *testing.T) {
	s, listStored := openServerWithRefusals(t, 1)
	var files []*record.File
	for index, row := range [][3]string{{"dose", "a", "refused"}, {"dose", "a", "dependent"}, {"dose", "b", "other device"}, {"flush", "a", "other subject"}} {
		header := record.Header{Subject: row[0], TargetGroups: []string{record.FormatDeviceTarget(row[1])}, OneShot: true, IssuedAt: 1000 + int64(index)}
		files = append(files, credentials.New(1).SignOrder(header, []byte(row[2])).File)
	}
	err := s.storeOrders(t.Context(), files, time.Now().Add(time.Hour))
	if expected := []string{"other device", "other subject"}; !client.HasCode(err, client.CodeRefused) || !slices.Equal(listStored(), expected) {
		t.Errorf("error %v and the stored orders %q, expected a refusal and %q", err, listStored(), expected)
	}
}

func TestRefusalThatTimeEndsIsRetried(t *testing.T) {
	for name, testCase := range map[string]struct {
		peerGeneration int
		issuedAt       int64
	}{"postdated order": {1, time.Now().Add(time.Hour).UnixMilli()}, "peer without the generation": {0, 1000}} {
		s, _ := openServerWithRefusals(t, testCase.peerGeneration)
		order := credentials.New(1).NewOrder("gate", testCase.issuedAt, []byte("refused")).File
		if err := s.storeOrders(t.Context(), []*record.File{order}, time.Now().Add(time.Hour)); err == nil || client.HasCode(err, client.CodeRefused) {
			t.Errorf("%s: error %v, expected one that is retried", name, err)
		}
	}
}

func insertOrder(t *testing.T, s *Server, state State, header record.Header) string {
	document := record.NewDocument(credentials.New(1).SignOrder(header, nil).File)
	requireSuccess(t, s.insertProposal(&change{document: document, Proposal: Proposal{
		ID: document.ID().String(), State: state, Generation: 1, CreatedAt: getTimestamp(), Deadline: client.Timestamp{Time: time.Now().Add(time.Hour)},
		Orders: []Order{{Subject: header.Subject, IssuedAt: client.NewTimestamp(header.IssuedAt)}},
	}}))
	return document.ID().String()
}

func TestCancellationIsPublishedBeforeTheOrderThatStillWaits(t *testing.T) {
	attempts, isUp := make(chan string, 1000), make(chan struct{})
	s := openServerWithPeer(t, map[string]http.HandlerFunc{"POST /": func(writer http.ResponseWriter, request *http.Request) {
		text, _ := io.ReadAll(request.Body)
		file, err := record.ParseFile(text)
		if err != nil {
			<-request.Context().Done() // It is a request after the storing.
			return
		}
		attempts <- file.ID().String()
		select {
		case <-isUp:
			_, _ = io.WriteString(writer, "{}")
		case <-request.Context().Done():
			attempts <- "abandoned"
		}
	}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var publisher sync.WaitGroup
	defer publisher.Wait()
	defer cancel()
	receive := func() string {
		select {
		case attempt := <-attempts:
			return attempt
		case <-ctx.Done():
			return "timeout"
		}
	}
	commandID := insertOrder(t, s, StatePublishing, record.Header{Subject: "dose", OneShot: true, IssuedAt: 1000})
	publisher.Go(func() { s.runPublications(ctx) })
	if attempt := receive(); attempt != commandID {
		t.Fatalf("attempt %s, expected the command", attempt)
	}
	cancellationID := insertOrder(t, s, StatePublishing, record.Header{Subject: "dose", Tombstone: true, IssuedAt: 1001})
	if next := []string{receive(), receive()}; !slices.Contains(next, "abandoned") || !slices.Contains(next, cancellationID) {
		t.Errorf("the peer saw %q, expected the end of the command's request and the cancellation", next)
	}
	close(isUp)
}

func TestChainSurvivesAPeerThatHasLostARotation(t *testing.T) {
	first := credentials.New(1)
	second, _ := first.Rotate(credentials.RotationOptions{})
	s := openServerWithPeer(t, map[string]http.HandlerFunc{"GET /v1/chain": serveText(string(first.Chain.Armor()))})
	s.chain.Store(second.Chain)
	requireSuccess(t, s.refreshChain(t.Context()))
	requireSuccess(t, s.saveChain(t.Context()))
	s.chain.Store(first.Chain) // As at a restart.
	requireSuccess(t, s.loadChain())
	proposal := Proposal{State: StateOpen, Generation: 2, Deadline: client.Timestamp{Time: time.Now().Add(time.Hour)}}
	if proposal.closeIfOverdue(first.Chain); s.chain.Load().Generation() != 2 || proposal.State != StateOpen {
		t.Errorf("generation %d and a proposal that is %s, expected 2 and open", s.chain.Load().Generation(), proposal.State)
	}
}

func TestReplacedDatabaseAcceptsNoProposal(t *testing.T) {
	directory := t.TempDir()
	s, path := openTestServer(t, directory), filepath.Join(directory, databaseName)
	backup, err := os.ReadFile(path)
	requireSuccess(t, err)
	requireSuccess(t, os.Remove(path))
	requireSuccess(t, os.WriteFile(path, backup, stateFileMode))
	if _, err := insertTestProposal(s, credentials.New(1), "gate"); err == nil || !strings.Contains(err.Error(), "restart the console") {
		t.Errorf("error %v, expected a refusal, since the next start lacks the proposal", err)
	}
}

func TestRestoredTokenStaysRevoked(t *testing.T) {
	directory := t.TempDir()
	secret, err := CreateToken(directory, "desk", RoleOperator)
	requireSuccess(t, err)
	path := getTokenPath(directory, secret)
	backup, err := os.ReadFile(path)
	requireSuccess(t, err)
	requireSuccess(t, RevokeToken(directory, "desk"))
	requireSuccess(t, os.WriteFile(path, backup, stateFileMode))
	tokens, listErr := ListTokens(directory)
	if _, err := readToken(path); err == nil || listErr != nil || len(tokens) != 0 {
		t.Errorf("error %v, tokens %v and list error %v; expected no token", err, tokens, listErr)
	}
}

func TestNewLogWarnsOnlyOfOrdersThatTheProposalDidNotKnow(t *testing.T) {
	s := openServerWithPeer(t, map[string]http.HandlerFunc{"GET /v1/events": func(writer http.ResponseWriter, _ *http.Request) {
		WriteError(writer, client.NewError(client.CodeCursorMismatch, "another log"))
	}})
	document := record.NewDocument(credentials.New(1).NewOrder("gate", 3000, nil).File)
	id, createdAt := document.ID().String(), client.Timestamp{Time: time.Now().Add(-time.Minute)}
	requireSuccess(t, s.insertProposal(&change{document: document, knownVersions: map[string]int64{"gate": 2000}, Proposal: Proposal{
		ID: id, State: StateOpen, Generation: 1, CreatedAt: createdAt, Orders: []Order{{Subject: "gate"}},
	}}))
	requireSuccess(t, s.followOrders(t.Context()))
	for _, version := range []int64{1000, 2000, 2500} {
		order := client.Order{ID: fmt.Sprint(version), Subject: "gate", Generation: 1, Version: version, DeliveredAt: getTimestamp()}
		requireSuccess(t, s.warnOfDelivery(Delivery{Order: order}))
	}
	if warnings := s.proposals.byID[id].Warnings; len(warnings) != 1 || !strings.HasPrefix(warnings[0], "order 2500 ") {
		t.Errorf("warnings %q, expected only that of order 2500", warnings)
	}
}

func TestAbandonedOrderHasNoSignersAndNoError(t *testing.T) {
	s := openServerWithPeer(t, map[string]http.HandlerFunc{
		"GET /v1/orders/{id}":        serveText(`{"abandoned": true}`),
		"GET /v1/orders/{id}/record": func(writer http.ResponseWriter, _ *http.Request) { WriteError(writer, record.ErrUnknownGeneration) },
	})
	if signers, err := ReadSigners(t.Context(), s.peer, s.chain.Load(), "1234"); err != nil || len(signers) != 0 {
		t.Errorf("signers %q and error %v, expected neither", signers, err)
	}
}

func TestKnownVersionsIncludeAnOrderWithoutItsRecord(t *testing.T) {
	rank := record.Rank{Generation: 1, Version: 5000}
	head, err := json.Marshal(client.Order{ID: rank.ID.String(), Subject: "gate", Rank: rank.String()})
	requireSuccess(t, err)
	s := openServerWithPeer(t, map[string]http.HandlerFunc{"GET /v1/heads": serveText(string(head) + "\n")})
	insertOrder(t, s, StateOpen, record.Header{Subject: "pump", IssuedAt: 7000})
	known, err := s.getKnownOrders(httptest.NewRequest(http.MethodPost, "/", nil), KnownOrdersRequest{Orders: []OrderScope{{Subject: "gate"}, {Subject: "pump"}}})
	if err != nil || len(known.Records) != 0 || known.Versions["gate"] != 5000 || known.Versions["pump"] != 7000 {
		t.Errorf("answer %+v and error %v, expected the versions 5000 and 7000 without a record", known, err)
	}
}

func TestEventStreamsDoNotBlockOtherRequests(t *testing.T) {
	s := openServerWithPeer(t, nil)
	s.addRoutes()
	server := httptest.NewServer(s.mux)
	defer server.Close()
	secret, err := CreateToken(s.options.StateDirectory, "desk", RoleOperator)
	requireSuccess(t, err)
	caller, err := NewClient(server.URL, nil)
	requireSuccess(t, err)
	caller.Token = secret
	for range maxConcurrentRequestCount {
		body, err := caller.openAuthenticated(t.Context(), http.MethodGet, "/v1/events", nil)
		requireSuccess(t, err)
		defer func() { _ = body.Close() }()
	}
	requireSuccess(t, caller.Call(t.Context(), http.MethodGet, "/v1/proposals", nil, &ProposalList{}))
	if _, err := caller.openAuthenticated(t.Context(), http.MethodGet, "/v1/events", nil); !client.HasCode(err, client.CodeRateLimited) {
		t.Errorf("stream %d: error %v, expected the limit", maxConcurrentRequestCount+1, err)
	}
}

func TestWebhookAcceptsSeeOtherOnANewConnectionAndNamesPlainStations(t *testing.T) {
	type arrival struct{ source, text string }
	arrivals := make(chan arrival, 2)
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body notification
		_ = json.NewDecoder(request.Body).Decode(&body)
		arrivals <- arrival{request.RemoteAddr, body.Text}
		writer.Header().Set("Location", "/done")
		writer.WriteHeader(http.StatusSeeOther)
	}))
	defer receiver.Close()
	s := openServerWithPeer(t, nil)
	s.options.WebhookURL = receiver.URL
	event := Event{Type: "order.failed", Data: map[string]any{"stations": []string{"gate-1", "<!channel>", "Süd 2"}, "station_count": 3}}
	for range cap(arrivals) {
		if err := s.sendNotification(t.Context(), event); err != nil {
			t.Errorf("status 303: error %v, expected none", err)
		}
	}
	first, second := <-arrivals, <-arrivals
	if first.source == second.source {
		t.Errorf("both events came from %s, expected two connections", first.source)
	}
	if expected := "Quorumcast: order.failed at gate-1, Süd 2 and 1 more; see http://localhost"; first.text != expected {
		t.Errorf("text %q, expected %q", first.text, expected)
	}
}

func TestCancellationIsRefusedIfTheLogHasALaterGeneration(t *testing.T) {
	first := credentials.New(1)
	second, _ := first.Rotate(credentials.RotationOptions{})
	s, device := openServerWithPeer(t, nil), first.NewDevice(1, record.LinkClass{})
	s.options.DataDirectory = t.TempDir()
	identity := datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: second.Chain}
	requireSuccess(t, datadir.Directory(s.options.DataDirectory).Install(identity, nil))
	id := insertOrder(t, s, StatePublished, record.Header{Subject: "gate", IssuedAt: 1000})
	if _, err := (&drafter{Server: s}).draftCancellation(id, false); err == nil || !strings.Contains(err.Error(), "chain has changed") {
		t.Errorf("error %v, expected a refusal of the earlier generation", err)
	}
}

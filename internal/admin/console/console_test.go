package console

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/bbolt"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openTestServer returns a server that has a database and a chain, but neither a peer nor an address.
func openTestServer(t *testing.T, directory string) *Server {
	events, err := openEventLog(directory)
	requireSuccess(t, err)
	events.database.NoSync = true
	s := &Server{eventLog: events, peer: client.New(directory)}
	t.Cleanup(func() { _ = s.Close() })
	s.chain.Store(credentials.New(1).Chain)
	requireSuccess(t, s.loadProposals())
	return s
}

func TestCursorIsRefusedIfEventsAfterItMayBeLost(t *testing.T) {
	directory, restoredDirectory := t.TempDir(), t.TempDir()
	s := openTestServer(t, directory)
	s.maxSize = 1000
	var cursors []string
	for index := range 20 {
		if index == 18 {
			requireSuccess(t, s.database.View(func(transaction *bbolt.Tx) error {
				return transaction.CopyFile(filepath.Join(restoredDirectory, databaseName), stateFileMode)
			}))
		}
		requireSuccess(t, s.Emit(Event{Type: "test", Data: index}))
		cursors = append(cursors, s.getLastCursor())
	}
	requireSuccess(t, s.Close())
	s, restored := openTestServer(t, directory), openTestServer(t, restoredDirectory)
	requireSuccess(t, restored.Emit(Event{}, Event{}, Event{}))
	if events, _, err := s.readEvents(cursors[17]); err != nil || len(events) != 2 || events[0].Cursor != cursors[18] || s.getLastCursor() != cursors[19] {
		t.Errorf("after a restart: events %+v, error %v", events, err)
	}
	if events, _, err := s.readEvents(""); err != nil || len(events) > 10 || len(events) < 5 {
		t.Errorf("%d events are retained, error %v; expected about 1000 bytes", len(events), err)
	}
	for cursor, server := range map[string]*Server{startCursor: s, cursors[0]: s, "99-AAAAAAAA": s, "x": s, cursors[19]: restored} {
		if _, _, err := server.readEvents(cursor); !client.HasCode(err, client.CodeCursorMismatch) {
			t.Errorf("cursor %q: error %v", cursor, err)
		}
	}
}

func insertTestProposal(s *Server, network *credentials.Network, subject string) (string, error) {
	document := record.NewDocument(network.NewOrder(subject, credentials.Epoch, nil).File.WithSignatures())
	id := document.ID().String()
	return id, s.insertProposal(&change{document: document, kind: "created", Proposal: Proposal{
		ID: id, State: StateOpen, Generation: 1, Threshold: 3, Orders: []Order{{Subject: subject}},
		CreatedAt: getTimestamp(), Deadline: client.Timestamp{Time: time.Now().Add(time.Hour)},
	}})
}

func TestProposalTablesHaveLimitsAndKeepOpenOnes(t *testing.T) {
	directory, network := t.TempDir(), credentials.New(1)
	s := openTestServer(t, directory)
	var ids []string
	for index := range MaxOpenCount + maxClosedCount + 10 {
		id, err := insertTestProposal(s, network, fmt.Sprint("subject/", index))
		requireSuccess(t, err)
		if ids = append(ids, id); index >= MaxOpenCount-1 && index < MaxOpenCount+maxClosedCount+9 {
			_, err = s.updateProposal(id, func(c *change) error { c.State = StateWithdrawn; return nil })
			requireSuccess(t, err)
		}
	}
	if _, err := insertTestProposal(s, network, "one more"); !client.HasCode(err, client.CodeRateLimited) {
		t.Errorf("proposal %d: error %v", MaxOpenCount+1, err)
	}
	requireSuccess(t, s.Close())
	s = openTestServer(t, directory)
	orderCount := 0
	for _, id := range ids {
		if s.loadValue(orderBucket, id) != nil {
			orderCount++
		}
	}
	if openCount := len(s.selectProposals(StateOpen)); openCount != MaxOpenCount || len(s.proposals.byID) != MaxOpenCount+maxClosedCount || orderCount != len(s.proposals.byID) {
		t.Errorf("%d proposals, %d open ones and %d orders", len(s.proposals.byID), openCount, orderCount)
	}
}

func TestDamagedDatabaseIsReportedAtTheStart(t *testing.T) {
	directory := t.TempDir()
	s := openTestServer(t, directory)
	for range 30 {
		requireSuccess(t, s.Emit(Event{Type: "test", Data: strings.Repeat("text", 500)}))
	}
	requireSuccess(t, s.Close())
	intact, err := os.ReadFile(filepath.Join(directory, databaseName))
	requireSuccess(t, err)
	pageSize, errorCount := os.Getpagesize(), 0
	for offset := 2 * pageSize; offset < len(intact); offset += pageSize {
		for _, damaged := range [][]byte{intact[:offset], slices.Concat(intact[:offset], make([]byte, pageSize), intact[offset+pageSize:])} {
			directory := t.TempDir()
			requireSuccess(t, os.WriteFile(filepath.Join(directory, databaseName), damaged, stateFileMode))
			log, err := openEventLog(directory)
			if err != nil {
				if errorCount++; !strings.Contains(err.Error(), "move it away") {
					t.Errorf("offset %d: error %q gives no advice", offset, err)
				}
				continue
			}
			events, _, err := log.readEvents("")
			if err = errors.Join(err, log.database.Close()); err != nil || len(events) != 30 {
				t.Errorf("offset %d: %d events and error %v, expected all 30 after a successful start", offset, len(events), err)
			}
		}
	}
	if errorCount == 0 {
		t.Error("no damage was reported")
	}
}

func TestBodyThatDecodingWouldChangeIsRefused(t *testing.T) {
	for body, isValid := range map[string]bool{"{\"reason\":\"Sch\xf6pfwerk\"}": false, `{"reason":"a"}}`: false, "{\"reason\":\"Schöpfwerk\"}\r\n": true} {
		if err := decodeBody(strings.NewReader(body), &ReasonRequest{}); (err == nil) != isValid {
			t.Errorf("body %q: error %v", body, err)
		}
	}
}

func TestFailedWriteChangesNoProposal(t *testing.T) {
	s, network := openTestServer(t, t.TempDir()), credentials.New(1)
	id, err := insertTestProposal(s, network, "gate")
	requireSuccess(t, errors.Join(err, s.database.Close()))
	_, insertErr := insertTestProposal(s, network, "gate")
	_, updateErr := s.updateProposal(id, func(c *change) error { c.State = StateWithdrawn; return nil })
	if open := s.selectProposals(StateOpen); insertErr == nil || updateErr == nil || len(open) != 1 || len(open[0].Warnings) != 0 {
		t.Errorf("errors %v and %v, open proposals %+v", insertErr, updateErr, open)
	}
}

func TestSignedProposalIsNotPublishedLongAfterItsDeadline(t *testing.T) {
	directory, err := os.MkdirTemp("", "peer") // The path of a socket is limited.
	requireSuccess(t, err)
	defer func() { _ = os.RemoveAll(directory) }()
	listener, err := net.Listen("unix", datadir.Directory(directory).SocketPath())
	requireSuccess(t, err)
	peer := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			t.Errorf("the peer got %s %s", request.Method, request.URL)
		}
		WriteError(writer, client.NewError(client.CodeNotFound, "no such order"))
	})}
	go func() { _ = peer.Serve(listener) }()
	defer func() { _ = peer.Close() }()
	s := openTestServer(t, directory)
	s.problems = map[string]string{}
	id, err := insertTestProposal(s, credentials.New(1), "gate")
	requireSuccess(t, err)
	_, err = s.updateProposal(id, func(c *change) error {
		c.State, c.Deadline.Time = StatePublishing, time.Now().Add(-publicationGracePeriod)
		return nil
	})
	requireSuccess(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if s.completePublication(ctx, id); s.proposals.byID[id].State != StateFailed {
		t.Errorf("proposal %+v", s.proposals.byID[id])
	}
}

func TestSessionsAndNoncesExpireAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, err := newSessionTable([]string{"https://console.example"})
		requireSuccess(t, err)
		nonce, key := table.formatNonce(0, "salt"), record.PublicKey{}
		if !table.isFreshNonce(nonce) || table.isFreshNonce("1"+nonce) {
			t.Error("only the nonce itself is expected to be fresh")
		}
		var sessions []Session
		for index := range maxKeySessionCount {
			time.Sleep(time.Millisecond)
			session, err := table.addSession(key, fmt.Sprint(index))
			requireSuccess(t, err)
			sessions = append(sessions, session)
		}
		if _, err := table.addSession(key, "early"); !client.HasCode(err, client.CodeRateLimited) {
			t.Errorf("error %v; displacing a session this early would let its nonce be used again", err)
		}
		time.Sleep(nonceLifetime)
		_, err = table.addSession(key, "late")
		_, hasFirst := table.findKey(sessions[0].Token)
		_, hasSecond := table.findKey(sessions[1].Token)
		if err != nil || hasFirst || !hasSecond || table.isFreshNonce(nonce) {
			t.Errorf("error %v, first session %t, second session %t, fresh nonce %t", err, hasFirst, hasSecond, table.isFreshNonce(nonce))
		}
		time.Sleep(sessionLifetime)
		if _, isFound := table.findKey(sessions[1].Token); isFound {
			t.Error("a session has outlived sessionLifetime")
		}
	})
}

type mockConnection struct {
	net.Conn
	source   string
	isClosed bool
}

func (c *mockConnection) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.source))
}

func (c *mockConnection) Close() error { c.isClosed = true; return nil }

func TestLimitsApplyToEachCallerAndSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l limiter
		busy, other := Caller{"busy", RoleViewer}, Caller{"other", RoleViewer}
		for range maxWindowRequestCount {
			requireSuccess(t, l.admitRequest(busy))
			l.finishRequest(busy)
		}
		if err := l.admitRequest(busy); !client.HasCode(err, client.CodeRateLimited) {
			t.Errorf("request %d: error %v", maxWindowRequestCount+1, err)
		}
		requireSuccess(t, l.admitRequest(other))
		time.Sleep(rateWindow + time.Second)
		requireSuccess(t, l.admitRequest(busy))

		connect := func(source string) bool {
			connection := &mockConnection{source: source}
			if l.trackConnection(connection, http.StateNew); connection.isClosed {
				l.trackConnection(connection, http.StateClosed)
			}
			return !connection.isClosed
		}
		for index := range maxSourceConnectionCount + 1 {
			if connect(fmt.Sprintf("[2001:db8::%x]:1", index)) != (index < maxSourceConnectionCount) {
				t.Errorf("connection %d of one network", index+1)
			}
		}
		for index := maxSourceConnectionCount; index <= maxConnectionCount; index++ {
			if connect(fmt.Sprintf("192.0.2.%d:1", index%200)) != (index < maxConnectionCount) {
				t.Errorf("connection %d in all", index+1)
			}
		}
	})
}

func TestURLsHaveOneForm(t *testing.T) {
	for text, expected := range map[string]string{
		"HTTPS://Console.Example:443/": "https://console.example", "http://[::1]:8470": "http://[::1]:8470", "http://localhost:80": "http://localhost",
		"http://console.example": "", "https://user@console.example": "", "https://console.example/path": "", "https://console.example/#token=x": "",
		"console.example:8470": "", "https://": "",
	} {
		if actual, err := normalizeURL(text); actual != expected || (err == nil) != (expected != "") {
			t.Errorf("%q: %q and error %v, expected %q", text, actual, err, expected)
		}
	}
}

// FuzzNormalizeURL checks that a URL cannot add a line to the message of a login.
func FuzzNormalizeURL(f *testing.F) {
	f.Add("https://console.example:8470/")
	f.Add("https://a%0ab")
	f.Fuzz(func(t *testing.T, text string) {
		if normalized, err := normalizeURL(text); err == nil && strings.ContainsAny(normalized, "\r\n @") {
			t.Errorf("%q is accepted as %q", text, normalized)
		}
	})
}

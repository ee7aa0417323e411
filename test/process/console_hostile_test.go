package process

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// mockConsole serves any claims, and keeps the signed records that it gets.
type mockConsole struct {
	url    string
	events chan console.Proposal

	mutex     sync.Mutex
	proposals map[string]console.Proposal
	signed    []*record.Document
}

func startMockConsole(t *testing.T, nonce string) *mockConsole {
	m, mux := &mockConsole{events: make(chan console.Proposal, 100), proposals: map[string]console.Proposal{}}, http.NewServeMux()
	handle := func(pattern string, getResponse func(*http.Request) any) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			_ = json.NewEncoder(writer).Encode(getResponse(request))
		})
	}
	handle("POST /v1/challenges", func(*http.Request) any { return console.Challenge{Nonce: nonce} })
	handle("POST /v1/sessions", func(*http.Request) any { return console.Session{Token: "token"} })
	handle("GET /v1/proposals", func(*http.Request) any { return console.ProposalList{} })
	handle("GET /v1/proposals/{id}", func(request *http.Request) any { return m.proposals[request.PathValue("id")] })
	handle("POST /v1/proposals", func(request *http.Request) any {
		var body console.ProposalRequest
		_ = json.NewDecoder(request.Body).Decode(&body)
		document, _ := record.ParseDocument([]byte(body.Record))
		m.signed = append(m.signed, document)
		return console.Proposal{}
	})
	mux.HandleFunc("GET /v1/events", func(writer http.ResponseWriter, request *http.Request) {
		for http.NewResponseController(writer).Flush() == nil {
			select {
			case <-request.Context().Done():
				return
			case proposal := <-m.events:
				encoded, _ := json.Marshal(console.Event{Type: "proposal.created", Data: proposal})
				fmt.Fprintf(writer, "data: %s\n\n", encoded)
			}
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	m.url = server.URL
	return m
}

// announce claims that file is the open proposal id.
func (m *mockConsole) announce(id record.Hash, file *record.File, claims console.Proposal) {
	claims.ID, claims.State, claims.Record = id.String(), console.StateOpen, string(file.Armor())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.proposals[claims.ID] = claims
	m.events <- claims
}

func TestHostileConsoleGetsOnlyTheDisplayedOrderSigned(t *testing.T) {
	t.Parallel()
	const forgedLines = "\x1b[2J\r\n  CHANGE        forged\u202e\a\n"
	network, now := credentials.New(1), time.Now().UnixMilli()
	newDraft := func(subject, payload string) *record.File {
		return network.NewOrder(subject, now, []byte(payload)).File.WithSignatures()
	}
	m := startMockConsole(t, "a.nonce.of.enough.length")
	signer := startSigner(t, network.Chain, network.Administrators[0], "--console", m.url, "--follow")

	// Records that are not orders of this network now, or not the announced ones, are never offered.
	_, rotation := network.Rotate(credentials.RotationOptions{})
	genuine, substitute := newDraft("gate", "close"), newDraft("gate", "open 100%")
	for expected, file := range map[string]*record.File{
		"is a rotation": rotation, "is a revocation": network.Revoke(network.NewDevice(1, record.LinkClass{}).Certificate.DeviceKey),
		"the record is for network": credentials.New(2).NewOrder("gate", now, nil).File,
		"ahead":                     network.NewOrder("gate", now+time.Hour.Milliseconds(), nil).File,
		"was changed after":         substitute.WithSignatures(network.Sign(genuine, 0).Signatures()...),
	} {
		m.announce(file.ID(), file, console.Proposal{})
		signer.waitForOutput(expected)
	}
	m.announce(newDraft("gate", "other").ID(), substitute, console.Proposal{})
	signer.waitForOutput("instead")
	signer.typeLine("sign 1")
	signer.waitForOutput("not among the numbers of the 0 proposals shown")

	// The console's description, its signers and its replaced orders are false.
	claims := console.Proposal{
		Author: forgedLines, Reason: strings.Repeat(forgedLines, 5), Warnings: []string{forgedLines}, Signed: []string{"nobody", "noone"},
		Rejections: []console.Rejection{{Administrator: forgedLines, Reason: forgedLines}},
		Orders:     []console.Order{{Subject: "harmless", OrderSummary: console.OrderSummary{Text: "harmless"}}},
	}
	for _, replaced := range []*record.File{
		network.Sign(network.NewOrder("gate", now-1, []byte("harmless")).File, 0, 1), network.NewOrder("pump", now-1, []byte("harmless")).File,
	} {
		claims.ReplacedRecords = append(claims.ReplacedRecords, string(replaced.Armor()))
		claims.Orders[0].Replaces = append(claims.Orders[0].Replaces, console.OrderSummary{ID: replaced.ID().String(), Text: "harmless"})
	}
	m.announce(genuine.ID(), genuine, claims)
	for _, expected := range []string{`"gate" for every device: unknown → "close"`, "NOT VALID", "generation 1: 0 of 3", "Waiting: 1."} {
		signer.waitForOutput(expected)
	}

	// Before the answer, it exchanges the record and adds a proposal.
	m.announce(genuine.ID(), substitute, console.Proposal{})
	late := newDraft("gate", "open 99%"+forgedLines)
	m.announce(late.ID(), late, console.Proposal{})
	signer.waitForOutput("Waiting: 1-2.")
	for _, line := range []string{"y", "sign all", "sign", "sign 1-3", "sign 1", "quit"} {
		signer.typeLine(line)
	}
	requireSuccess(t, signer.waitForExit())

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.signed) != 1 || m.signed[0].ID() != genuine.ID() || len(m.signed[0].Files()[0].Signatures()) != 1 {
		t.Errorf("the console got %d records, expected only one signature of order %s", len(m.signed), genuine.ID())
	}
	output := signer.output.String() + signer.errorOutput.String()
	lines := strings.Split(strings.ReplaceAll(output, "\aWaiting", "Waiting"), "\n")
	if strings.Contains(output, "harmless") || strings.Contains(output, "open 100%") || slices.ContainsFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "  CHANGE        forged") || strings.ContainsFunc(line, func(character rune) bool { return !unicode.IsPrint(character) })
	}) {
		t.Errorf("the output has a claim as a fact, or a control character:\n%q", output)
	}
}

func TestSignerLogsInOnlyWithAPlainNonceAndOverTLS(t *testing.T) {
	t.Parallel()
	network := credentials.New(1)
	signer := startSigner(t, network.Chain, network.Administrators[0], "--console", startMockConsole(t, "a nonce\nwith further lines").url)
	if err := signer.waitForExit(); err == nil || !strings.Contains(signer.errorOutput.String(), "nonce is malformed") {
		t.Errorf("error %v, message %q", err, &signer.errorOutput)
	}
	requireFailure(t, "expected https://", "sign", "--chain", "chain", "--key", "key", "--console", "http://console.invalid")
	requireFailure(t, "none of the others can be", "sign", "--chain", "chain", "--key", "key", "--console", "https://console.invalid", "--yes")
}

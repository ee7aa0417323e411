package process

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/hiddeco/sshsig"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/fleet"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// describedAPI calls a console, and checks each exchange against the console's OpenAPI description.
type describedAPI struct {
	t           *testing.T
	url         string
	description *openapi3.T
	// isCalled has the operations that have succeeded.
	isCalled map[*openapi3.Operation]bool
}

func loadDescribedAPI(t *testing.T, p *consoleProcess) *describedAPI {
	var content json.RawMessage
	requireSuccess(t, p.operator.Call(t.Context(), http.MethodGet, "/v1/openapi.json", nil, &content))
	description, err := openapi3.NewLoader().LoadFromData(content)
	requireSuccess(t, err)
	requireSuccess(t, description.Validate(t.Context()))
	return &describedAPI{t, p.url, description, map[*openapi3.Operation]bool{}}
}

// call replaces {id} in the path of pattern by id. It does not read a stream.
func (a *describedAPI) call(token, pattern, id string, body, response any, expectedStatus int) {
	t := a.t
	t.Helper()
	method, target, _ := strings.Cut(pattern, " ")
	path, _, _ := strings.Cut(target, "?")
	var content []byte
	if body != nil {
		content, _ = json.Marshal(body)
	}
	request, err := http.NewRequestWithContext(t.Context(), method, a.url+strings.ReplaceAll(target, "{id}", id), bytes.NewReader(content))
	requireSuccess(t, err)
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	item := a.description.Paths.Value(path)
	input := &openapi3filter.RequestValidationInput{
		Request: request, PathParams: map[string]string{"id": id}, Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
		Route: &routers.Route{Spec: a.description, Path: path, PathItem: item, Method: method, Operation: item.GetOperation(method)},
	}
	if expectedStatus == http.StatusOK {
		requireSuccess(t, openapi3filter.ValidateRequest(t.Context(), input))
		a.isCalled[input.Route.Operation] = true
	}
	answer, err := http.DefaultClient.Do(request)
	requireSuccess(t, err)
	defer func() { _ = answer.Body.Close() }()
	if answer.Header.Get("Content-Type") == "application/json" {
		content, err = io.ReadAll(answer.Body)
		requireSuccess(t, err)
		requireSuccess(t, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: input, Status: answer.StatusCode, Header: answer.Header, Body: io.NopCloser(bytes.NewReader(content)),
		}))
	}
	if answer.StatusCode != expectedStatus {
		t.Fatalf("%s: status %d, expected %d: %.500s", pattern, answer.StatusCode, expectedStatus, content)
	} else if response != nil {
		requireSuccess(t, json.Unmarshal(content, response))
	}
}

// newLogin returns key's login for consoleURL, with a nonce of this console.
func (a *describedAPI) newLogin(key credentials.Key, consoleURL, namespace string) console.LoginRequest {
	var challenge console.Challenge
	a.call("", "POST /v1/challenges", "", nil, &challenge, http.StatusOK)
	signature, err := sshsig.Sign(strings.NewReader(consoleURL+"\n"+challenge.Nonce+"\n"), key.Signer, sshsig.HashSHA512, namespace)
	requireSuccess(a.t, err)
	return console.LoginRequest{URL: consoleURL, Nonce: challenge.Nonce, Signature: string(sshsig.Armor(signature))}
}

func TestConsoleAnswersMatchTheOpenAPIDescription(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	api, token := loadDescribedAPI(t, p), p.operator.Token
	c.publishOrder(c.Peers[0], c.Network.NewOrder("gate", time.Now().UnixMilli(), []byte("open")))
	var session console.Session
	var draft console.Draft
	api.call("", "POST /v1/sessions", "", api.newLogin(c.Network.Administrators[0], p.url, "quorumcast-console"), &session, http.StatusOK)
	api.call(token, "POST /v1/drafts", "", console.DraftRequest{Sheet: []byte("subject,payload,groups,expires\ngate,close,*,1h\n")}, &draft, http.StatusOK)
	api.call(token, "POST /v1/known-orders", "", console.KnownOrdersRequest{Orders: []console.OrderScope{{Subject: "gate"}}}, nil, http.StatusOK)
	api.call(token, "POST /v1/proposals", "", console.ProposalRequest{Record: draft.Record}, nil, http.StatusOK)
	api.call(session.Token, "POST /v1/proposals/{id}/rejection", draft.ID, console.ReasonRequest{Reason: "no"}, nil, http.StatusOK)
	for _, path := range []string{"/v1/console", "/v1/openapi.json", "/v1/proposals?state=open", "/v1/proposals/{id}", "/v1/events?after=now"} {
		api.call(token, "GET "+path, draft.ID, nil, nil, http.StatusOK)
	}
	api.call(token, "POST /v1/proposals/{id}/withdrawal", draft.ID, console.ReasonRequest{}, nil, http.StatusOK)
	api.call(token, "POST /v1/surveys", "", fleet.Query{Device: "station-2"}, nil, http.StatusOK)
	api.call(token, "GET /v1/stations/{id}", "station-2", nil, nil, http.StatusOK)
	api.call(token, "GET /v1/orders/{id}", c.published[0].ID.String(), nil, nil, http.StatusOK)
	api.call(token, "GET /v1/proposals/{id}", "0123456789", nil, nil, http.StatusNotFound)
	api.call(token, "GET /v1/events?after=1-UNKNOWN", "", nil, nil, http.StatusGone)
	schema := api.description.Paths.Value("/v1/events").Get.Responses.Status(http.StatusOK).Value.Content["text/event-stream"].Schema.Value
	for _, event := range p.readEvents("", "", func(event console.Event) bool { return event.Type == "proposal.withdrawn" }) {
		var value any
		requireSuccess(t, (&console.Event{Data: event}).DecodeData(&value))
		requireSuccess(t, schema.VisitJSON(value))
	}
	for path, item := range api.description.Paths.Map() {
		for method, operation := range item.Operations() {
			if !api.isCalled[operation] && method == http.MethodGet && !strings.Contains(path, "{") {
				api.call(token, method+" "+path, "", nil, nil, http.StatusOK)
			} else if !api.isCalled[operation] {
				t.Errorf("this test does not call %s %s", method, path)
			}
		}
	}
}

func TestConsoleRefusesCallersWithoutCredentials(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	api, id, key := loadDescribedAPI(t, p), p.proposeText("gate", "close"), c.Network.Administrators[0]
	viewer := p.newClient()
	viewer.Token = strings.TrimSpace(runProgram(t, executable, "console", "token", "create", "--data", p.peer.Directory, "--read-only", "siem"))
	for path, item := range api.description.Paths.Map() {
		for method := range item.Operations() {
			for _, token := range []string{"", "../console", p.operator.Token[1:]} {
				if path != "/v1/challenges" && path != "/v1/sessions" {
					api.call(token, method+" "+path, id, nil, nil, http.StatusUnauthorized)
				}
			}
		}
	}
	for _, path := range []string{"/v1/drafts", "/v1/proposals", "/v1/proposals/{id}/withdrawal", "/v1/surveys"} {
		api.call(viewer.Token, "POST "+path, id, struct{}{}, nil, http.StatusForbidden)
	}
	api.call(p.operator.Token, "POST /v1/proposals/{id}/rejection", id, struct{}{}, nil, http.StatusForbidden)

	// A hostile console relays this console's nonce, and gets a login for its own URL.
	relayed := api.newLogin(key, "https://other.invalid", "quorumcast-console")
	api.call("", "POST /v1/sessions", "", relayed, nil, http.StatusForbidden)
	relayed.URL = p.url
	api.call("", "POST /v1/sessions", "", relayed, nil, http.StatusUnauthorized)
	api.call("", "POST /v1/sessions", "", api.newLogin(key, p.url, "file"), nil, http.StatusUnauthorized)
	api.call("", "POST /v1/sessions", "", api.newLogin(c.Network.NewKey("stranger", ""), p.url, "quorumcast-console"), nil, http.StatusForbidden)
	login := api.newLogin(key, p.url, "quorumcast-console")
	api.call("", "POST /v1/sessions", "", login, nil, http.StatusOK)
	api.call("", "POST /v1/sessions", "", login, nil, http.StatusUnauthorized)
	p.kill()
	p.start()
	http.DefaultClient.CloseIdleConnections()
	api.call("", "POST /v1/sessions", "", login, nil, http.StatusUnauthorized)

	// A revocation also ends an open stream.
	err := viewer.FollowEvents(newContext(t, liveDeadline), "", "proposal.", func(event console.Event) error {
		if !strings.Contains(event.Summary, id) {
			t.Errorf("a revoked token has read %+v", event)
			return io.EOF
		}
		runProgram(t, executable, "console", "token", "revoke", "--data", p.peer.Directory, "siem")
		p.proposeText("pump", "off")
		return nil
	})
	if listed := runProgram(t, executable, "console", "token", "list", "--data", p.peer.Directory); strings.Contains(listed, "siem") || !strings.Contains(listed, "desk-1") {
		t.Errorf("the stream ended with %v, and the tokens are:\n%s", err, listed)
	}
	api.call(viewer.Token, "GET /v1/proposals", "", nil, nil, http.StatusUnauthorized)
}

func TestConsoleLimitsRequests(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	api, token := loadDescribedAPI(t, p), p.operator.Token
	api.call("", "POST /v1/sessions", "", console.LoginRequest{Signature: strings.Repeat("x", 17<<10)}, nil, http.StatusRequestEntityTooLarge)
	api.call(token, "POST /v1/proposals", "", console.ProposalRequest{Record: strings.Repeat("x", 16<<20)}, nil, http.StatusRequestEntityTooLarge)
	api.call(token, "POST /v1/drafts", "", map[string]any{"order": map[string]any{"subject": "a", "payload": "b", "groups": []string{"*"}, "oneshot": true}},
		nil, http.StatusBadRequest)
	api.call(token, "GET /v1/proposals?status=open", "", nil, nil, http.StatusBadRequest)
	api.call(strings.Repeat("x", 32<<10), "GET /v1/proposals", "", nil, nil, http.StatusRequestHeaderFieldsTooLarge)

	failures := make(chan error, 33)
	for range cap(failures) {
		go func() {
			failures <- p.operator.FollowEvents(t.Context(), "now", "", func(console.Event) error { return nil })
		}()
	}
	waitUntil(t, "the refusal of the 33rd stream", func() bool { return len(failures) > 0 })
	if err := <-failures; !client.HasCode(err, client.CodeRateLimited) {
		t.Errorf("error %v, expected %s", err, client.CodeRateLimited)
	}
	requireSuccess(t, p.newAdministrator(c.Network.Administrators[0]).Call(t.Context(), http.MethodGet, "/v1/console", nil, &console.Information{}))
}

func TestConsoleLeavesLoopbackOnlyWithTLS(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	host, _, _ := net.SplitHostPort(c.Peers[0].Address)
	publicKey, privateKey, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.ParseIP(host)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	requireSuccess(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	requireSuccess(t, err)
	certificatePath := writeConsoleFile(t, "console.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
	keyPath := writeConsoleFile(t, "console.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
	p := c.startConsole(0, "--tls-cert", certificatePath, "--tls-key", keyPath)

	requireFailure(t, "unknown authority; give the console's certificate", "propose", "--console", p.url, "--token-file", p.tokenPath, "--cancel", "01234567")
	p.proposeText("gate", "close", "--console-ca", certificatePath)
	signer := startSigner(t, c.Network.Chain, c.Network.Administrators[0], "--console", p.url+"/", "--console-ca", certificatePath)
	answerProposal([]*signerProcess{signer}, 1, "sign 1")
	requireSuccess(t, signer.waitForExit())
	signer.waitForOutput("Signed proposal 1 at https://")

	requireFailure(t, "another console uses", append(p.arguments, "--listen", host+":0")...)
	p.kill()
	requireFailure(t, "add --tls-cert", append(p.arguments[:5:5], "--listen", "console.invalid:0")...)
}

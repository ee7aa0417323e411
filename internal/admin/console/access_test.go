package console

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// openRoutedServer returns a server with its routes, and an operator's token.
func openRoutedServer(t *testing.T, isReadOnly bool) (*Server, string) {
	directory := t.TempDir()
	s := openTestServer(t, directory)
	s.options = Options{StateDirectory: directory, IsReadOnly: isReadOnly, Logger: slog.New(slog.DiscardHandler)}
	s.mux, s.sessions = http.NewServeMux(), new(sessionTable)
	s.addRoutes()
	token, err := CreateToken(directory, "desk", RoleOperator)
	requireSuccess(t, err)
	return s, token
}

func sendPostRequest(s *Server, path, token string, body io.Reader) (status int) {
	request, recorder := httptest.NewRequest(http.MethodPost, path, body), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	s.serveHTTP(recorder, request)
	return recorder.Code
}

// callbackReader is empty, and calls its function when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestTokenThatIsRevokedDuringTheBodyChangesNothing(t *testing.T) {
	s, token := openRoutedServer(t, false)
	id, err := insertTestProposal(s, credentials.New(1), "gate")
	requireSuccess(t, err)
	revokeToken := callbackReader(func() { requireSuccess(t, os.Remove(getTokenPath(s.options.StateDirectory, token))) })
	status := sendPostRequest(s, "/v1/proposals/"+id+"/withdrawal", token, io.MultiReader(revokeToken, strings.NewReader(`{"reason": "late"}`)))
	if withdrawnCount := len(s.selectProposals(StateWithdrawn)); status != http.StatusUnauthorized || withdrawnCount != 0 {
		t.Errorf("status %d and %d withdrawn proposals, expected 401 and 0", status, withdrawnCount)
	}
}

func TestReadOnlyServerHasNoLogin(t *testing.T) {
	s, _ := openRoutedServer(t, true)
	s.sessions.urls = []string{"http://localhost"}
	for _, path := range []string{"/v1/challenges", "/v1/sessions"} {
		if status := sendPostRequest(s, path, "", strings.NewReader(`{"url": "http://localhost"}`)); status != http.StatusForbidden {
			t.Errorf("POST %s: status %d, expected 403", path, status)
		}
	}
}

func TestOrderThatDoesNotExpandIsNoProposal(t *testing.T) {
	s, _ := openRoutedServer(t, false)
	document := record.NewDocument(credentials.New(1).NewUnexpandableOrder())
	if err := s.createProposal(t.Context(), document, ProposalRequest{}, "desk"); !client.HasCode(err, client.CodeInvalidRequest) {
		t.Errorf("error %v, expected the code %s", err, client.CodeInvalidRequest)
	}
}

func FuzzLoginNeedsAnAdministratorsSignature(f *testing.F) {
	f.Add("-----BEGIN SSH SIGNATURE-----\nU1NIU0lHAAAAAQ==\n-----END SSH SIGNATURE-----\n", "")
	f.Fuzz(func(t *testing.T, signature, nonce string) {
		s := &Server{sessions: &sessionTable{urls: []string{"http://localhost"}}}
		s.chain.Store(credentials.New(1).Chain)
		challenge, err := s.createChallenge(nil, struct{}{})
		requireSuccess(t, err)
		for _, nonce := range []string{nonce, challenge.Nonce} {
			if _, err := s.createSession(nil, LoginRequest{URL: "http://localhost", Nonce: nonce, Signature: signature}); err == nil {
				t.Errorf("accepted the signature %q", signature)
			}
		}
	})
}

func FuzzDecodedEventCanBeEncodedAgain(f *testing.F) {
	f.Add([]byte(`{"cursor": "1-AAAAAAAA", "type": "proposal.created", "data": {"id": "00"}}`))
	f.Add([]byte(`{}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		event, err := decodeEvent(encoded)
		if err != nil {
			return
		}
		if line, err := json.Marshal(event); err != nil || bytes.ContainsAny(line, "\r\n") {
			t.Errorf("line %q and error %v, expected one line", line, err)
		}
	})
}

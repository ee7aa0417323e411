package console

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hiddeco/sshsig"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

const (
	// LoginNamespace is the SSHSIG namespace of a login. No record has it, so a login cannot authorize one.
	LoginNamespace = "quorumcast-console"
	// nonceLifetime leaves time for the touch of a security key.
	nonceLifetime   = 3 * time.Minute
	sessionLifetime = 24 * time.Hour
	// maxKeySessionCount bounds the sessions of one administrator. A further one displaces the oldest.
	maxKeySessionCount = 256
)

// Challenge is what an administrator signs to log in.
type Challenge struct {
	Nonce string `json:"nonce"`
}

// LoginRequest proves the possession of an administrator's key.
type LoginRequest struct {
	URL       string `json:"url" jsonschema:"the console's scheme and host, in lower case, with the port unless it is the default"`
	Nonce     string `json:"nonce"`
	Signature string `json:"signature" jsonschema:"armored SSHSIG in the namespace quorumcast-console, over two lines: url and nonce"`
}

// Session is an administrator's bearer token.
type Session struct {
	Token string `json:"token"`
}

// formatLoginMessage covers the URL, so that a hostile console cannot use a login at another console.
func formatLoginMessage(consoleURL, nonce string) *strings.Reader {
	return strings.NewReader(consoleURL + "\n" + nonce + "\n")
}

// normalizeURL returns the form of a console's URL that a login covers.
func normalizeURL(text string) (string, error) {
	parsed, err := url.Parse(strings.ToLower(strings.TrimSpace(text)))
	if err != nil || parsed.Hostname() == "" || strings.TrimSuffix(parsed.String(), "/") != parsed.Scheme+"://"+parsed.Host ||
		parsed.Scheme != "https" && (parsed.Scheme != "http" || !IsLoopbackHost(parsed.Hostname())) {
		return "", fmt.Errorf("the console's URL is %q, expected https://HOST:PORT, or http:// with a loopback host", text)
	}
	return parsed.Scheme + "://" + strings.TrimSuffix(parsed.Host, map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme]), nil
}

type session struct {
	key       record.PublicKey
	nonce     string
	createdAt time.Time
}

// sessionTable is in memory, since a client logs in again by itself.
type sessionTable struct {
	urls []string
	// nonceKey authenticates nonces, so that callers without credentials occupy no memory.
	nonceKey  string
	startedAt time.Time
	mutex     sync.Mutex
	sessions  map[[sha256.Size]byte]session
}

func newSessionTable(urls []string) (_ *sessionTable, err error) {
	if len(urls) == 0 {
		return nil, errors.New("the TLS certificate names no single host; add --url")
	}
	for index := range urls {
		if urls[index], err = normalizeURL(urls[index]); err != nil {
			return nil, err
		}
	}
	return &sessionTable{urls: slices.Compact(urls), nonceKey: rand.Text(), startedAt: time.Now(), sessions: map[[sha256.Size]byte]session{}}, nil
}

func (t *sessionTable) formatNonce(uptime time.Duration, salt string) string {
	text := fmt.Sprintf("%d.%s", uptime, salt)
	mac := hmac.New(sha256.New, []byte(t.nonceKey))
	mac.Write([]byte(text))
	return fmt.Sprintf("%s.%x", text, mac.Sum(nil))
}

func (t *sessionTable) isFreshNonce(nonce string) bool {
	uptimeText, remainder, _ := strings.Cut(nonce, ".")
	salt, _, _ := strings.Cut(remainder, ".")
	uptime, _ := strconv.ParseInt(uptimeText, 10, 64) // The comparison refuses any other text.
	return hmac.Equal([]byte(nonce), []byte(t.formatNonce(time.Duration(uptime), salt))) && time.Since(t.startedAt)-time.Duration(uptime) < nonceLifetime
}

// addSession refuses a nonce that it has seen. A session stays in the table for at least nonceLifetime.
func (t *sessionTable) addSession(key record.PublicKey, nonce string) (Session, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.sessions, func(_ [sha256.Size]byte, old session) bool { return time.Since(old.createdAt) > sessionLifetime })
	var oldestHash [sha256.Size]byte
	keySessionCount, oldestTime := 0, time.Now()
	for hash, other := range t.sessions {
		if other.nonce == nonce {
			return Session{}, client.NewError(CodeUnauthorized, "the nonce has been used; get a new one")
		} else if other.key != key {
			continue
		}
		if keySessionCount++; other.createdAt.Before(oldestTime) {
			oldestHash, oldestTime = hash, other.createdAt
		}
	}
	if keySessionCount >= maxKeySessionCount {
		if time.Since(oldestTime) < nonceLifetime {
			return Session{}, client.NewError(client.CodeRateLimited, "this key has logged in %d times in %s", keySessionCount, nonceLifetime)
		}
		delete(t.sessions, oldestHash)
	}
	token := rand.Text()
	t.sessions[sha256.Sum256([]byte(token))] = session{key, nonce, time.Now()}
	return Session{token}, nil
}

func (t *sessionTable) findKey(token string) (record.PublicKey, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found, isFound := t.sessions[sha256.Sum256([]byte(token))]
	return found.key, isFound && time.Since(found.createdAt) < sessionLifetime
}

func (s *Server) createChallenge(*http.Request, struct{}) (Challenge, error) {
	return Challenge{s.sessions.formatNonce(time.Since(s.sessions.startedAt), rand.Text())}, nil
}

func (s *Server) createSession(_ *http.Request, login LoginRequest) (Session, error) {
	if !slices.Contains(s.sessions.urls, login.URL) {
		return Session{}, client.NewError(CodeForbidden, "the login is for %.200q, and this console is %s; use that URL, or add yours to the console's --url",
			login.URL, s.GetURL())
	} else if !s.sessions.isFreshNonce(login.Nonce) {
		return Session{}, client.NewError(CodeUnauthorized, "the nonce is not of this console, or older than %s", nonceLifetime)
	}
	var key record.PublicKey
	signature, err := sshsig.Unarmor([]byte(login.Signature))
	if err == nil {
		key, err = record.NewPublicKey(signature.PublicKey)
	}
	if err == nil {
		err = sshsig.Verify(formatLoginMessage(login.URL, login.Nonce), signature, signature.PublicKey, sshsig.HashSHA512, LoginNamespace)
	}
	if err != nil {
		return Session{}, client.NewError(CodeUnauthorized, "the login's signature is invalid: %v", err)
	} else if _, isFound := s.findAdministrator(key); !isFound {
		return Session{}, client.NewError(CodeForbidden, "key %s is not a current administrator's; after a rotation, use the new key", key.Fingerprint())
	}
	return s.sessions.addSession(key, login.Nonce)
}

func (s *Server) findAdministrator(key record.PublicKey) (Caller, bool) {
	head := s.chain.Load().Head()
	if index := head.FindAdministrator(key); index >= 0 {
		return Caller{head.Administrators[index].Name, RoleAdministrator}, true
	}
	return Caller{}, false
}

// authenticate accepts an unrevoked token, or a session whose key is in the current generation.
func (s *Server) authenticate(request *http.Request) (Caller, error) {
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return Caller{}, client.NewError(CodeUnauthorized, "the request has no bearer token; see 'quorumcast console token create'")
	}
	if key, isFound := s.sessions.findKey(secret); isFound {
		if caller, isFound := s.findAdministrator(key); isFound {
			return caller, nil
		}
	}
	token, err := readToken(getTokenPath(s.options.StateDirectory, secret))
	if err == nil && RoleOperator.includes(token.Role) {
		return token.Caller, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Warn("a token's file is unusable", "error", err)
	}
	return Caller{}, client.NewError(CodeUnauthorized, "the token is unknown, revoked or expired")
}

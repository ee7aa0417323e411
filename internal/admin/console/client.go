package console

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"sync"
	"time"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"

	"marrowbasin.example/quorumcast/client"
)

// Limits of what a client accepts from a console, which may be hostile.
const (
	maxResponseSize = 64 << 20
	maxErrorSize    = 16 << 10
	maxNonceSize    = 200
	maxEventSize    = 16 << 20
	// answerTimeout lets a caller turn to another console soon.
	answerTimeout = 20 * time.Second
)

// ErrNoAnswer means that the console may have carried out the request.
var ErrNoAnswer = errors.New("no answer")

var noncePattern = regexp.MustCompile(`^[\w.]+$`)

// Client calls one console. It is safe for concurrent use. Set Token or Signer before the first call.
type Client struct {
	// URL is normalized.
	URL   string
	Token string
	// Signer is an administrator's key, with which the client logs in whenever it has no session.
	Signer ssh.Signer

	httpClient *http.Client
	loginMutex sync.Mutex
}

// NewClient verifies the console's certificate against roots, or against the system's if that is nil.
func NewClient(consoleURL string, roots *x509.CertPool) (*Client, error) {
	normalized, err := normalizeURL(consoleURL)
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12},
		DialContext: (&net.Dialer{Timeout: headerTimeout}).DialContext, TLSHandshakeTimeout: headerTimeout,
		ResponseHeaderTimeout: answerTimeout, IdleConnTimeout: headerTimeout / 2, MaxResponseHeaderBytes: maxHeaderSize,
	}
	return &Client{URL: normalized, httpClient: &http.Client{Transport: transport, CheckRedirect: refuseRedirect}}, err
}

// Call sends request as JSON unless it is nil, and decodes the answer into response. The console's refusal
// is a *client.Error. Its message, like all text from a console, must be escaped for a terminal.
func (c *Client) Call(ctx context.Context, method, path string, request, response any) error {
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	body, err := c.openAuthenticated(ctx, method, path, request)
	return decodeResponse(body, err, response)
}

func decodeResponse(body io.ReadCloser, err error, response any) error {
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	content, err := io.ReadAll(io.LimitReader(body, maxResponseSize))
	if err == nil {
		err = json.Unmarshal(content, response)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoAnswer, err)
	}
	return nil
}

func (c *Client) openAuthenticated(ctx context.Context, method, path string, request any) (io.ReadCloser, error) {
	token, err := c.getToken(ctx, "")
	if err != nil {
		return nil, err
	}
	body, err := c.openResponse(ctx, method, path, token, request)
	if c.Signer == nil || !client.HasCode(err, CodeUnauthorized) {
		return body, err
	}
	if token, err = c.getToken(ctx, token); err != nil {
		return nil, err
	}
	return c.openResponse(ctx, method, path, token, request)
}

// getToken logs in if the client has a Signer, and its token is still refusedToken.
func (c *Client) getToken(ctx context.Context, refusedToken string) (string, error) {
	c.loginMutex.Lock()
	defer c.loginMutex.Unlock()
	if c.Signer == nil || c.Token != refusedToken {
		return c.Token, nil
	}
	ctx, cancel := context.WithTimeout(ctx, nonceLifetime)
	defer cancel()
	var challenge Challenge
	body, err := c.openResponse(ctx, http.MethodPost, "/v1/challenges", "", nil)
	if err := decodeResponse(body, err, &challenge); err != nil {
		return "", err
	} else if len(challenge.Nonce) > maxNonceSize || !noncePattern.MatchString(challenge.Nonce) {
		return "", errors.New("the console's nonce is malformed")
	}
	signature, err := sshsig.Sign(formatLoginMessage(c.URL, challenge.Nonce), c.Signer, sshsig.HashSHA512, LoginNamespace)
	if err != nil {
		return "", fmt.Errorf("sign the login: %w", err)
	}
	var session Session
	body, err = c.openResponse(ctx, http.MethodPost, "/v1/sessions", "", LoginRequest{c.URL, challenge.Nonce, string(sshsig.Armor(signature))})
	err = decodeResponse(body, err, &session)
	c.Token = session.Token
	return c.Token, err
}

func (c *Client) openResponse(ctx context.Context, method, path, token string, body any) (_ io.ReadCloser, err error) {
	var content []byte
	if body != nil {
		if content, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header["Idempotency-Key"] = nil // Every request may be repeated, so net/http retries one on a closed connection.
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		if failure, isNetwork := errors.AsType[*net.OpError](err); isNetwork && failure.Op == "dial" {
			return nil, failure
		} else if failure, isUnknown := errors.AsType[x509.UnknownAuthorityError](err); isUnknown {
			return nil, fmt.Errorf("%w; give the console's certificate or its authority as --console-ca", failure)
		}
		return nil, fmt.Errorf("%w: %w", ErrNoAnswer, errors.Unwrap(err))
	} else if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }()
	refusal := &client.Error{Code: client.CodeUnavailable, Message: fmt.Sprintf("HTTP status %d", response.StatusCode)}
	_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorSize)).Decode(refusal) // Another body keeps the status as the message.
	return nil, refusal
}

// FollowEvents calls handle for each event after cursor whose type starts with typePrefix. It returns
// the error of handle or of the connection, which it ends if the console misses its heartbeats.
func (c *Client) FollowEvents(ctx context.Context, cursor, typePrefix string, handle func(Event) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, err := c.openAuthenticated(ctx, http.MethodGet, "/v1/events?"+url.Values{"after": {cursor}, "type": {typePrefix}}.Encode(), nil)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	watchdog := time.AfterFunc(3*heartbeatInterval, cancel)
	defer watchdog.Stop()
	lines := bufio.NewScanner(body)
	for lines.Buffer(nil, maxEventSize); lines.Scan(); watchdog.Reset(3 * heartbeatInterval) {
		if encoded, isEvent := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); isEvent {
			watchdog.Stop()
			event, err := decodeEvent(encoded)
			if err == nil {
				err = handle(event)
			}
			if err != nil {
				return err
			}
		}
	}
	return errors.New("the console's event stream has ended")
}

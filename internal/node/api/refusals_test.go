package api

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// refusalText is a body that looks like a response of net/http, and that a handler may still send.
const refusalText = "HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n400 Bad Request"

// dialTestServer returns a connection to a server whose handler writes refusalText apart from its headers.
func dialTestServer(t *testing.T) net.Conn {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{
		MaxHeaderBytes: 1024, ReadHeaderTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return t.Context() },
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if _, err := readBody(request, maxJSONRequestSize); err != nil {
				writeError(writer, err)
				return
			}
			writer.Header().Set("Content-Length", strconv.Itoa(len(refusalText)))
			_ = http.NewResponseController(writer).Flush()
			_, _ = io.WriteString(writer, refusalText)
		}),
	}
	go func() { _ = Serve(server, listener) }()
	t.Cleanup(func() { _ = server.Close() })
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func exchangeRequest(t *testing.T, connection net.Conn, request string) (status int, body []byte) {
	t.Helper()
	if _, err := io.WriteString(connection, request); err != nil {
		t.Fatal(err)
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		t.Fatal(err)
	}
	body, err = io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, body
}

func TestRefusalsOfTheHTTPServerAreErrorObjects(t *testing.T) {
	const start = "GET / HTTP/1.1\r\nHost: peer\r\n"
	for name, testCase := range map[string]struct {
		request string
		status  int
		code    client.Code
	}{
		"oversized header":    {start + "Padding: " + strings.Repeat("x", 16384) + "\r\n\r\n", http.StatusRequestHeaderFieldsTooLarge, client.CodeTooLarge},
		"space in the target": {"GET /v1/current?subject=intake 14 HTTP/1.1\r\nHost: peer\r\n\r\n", http.StatusBadRequest, client.CodeInvalidRequest},
		"bad chunk length":    {start + "Transfer-Encoding: chunked\r\n\r\nxyz\r\n", http.StatusBadRequest, client.CodeInvalidRequest},
		"asterisk":            {"GET * HTTP/1.1\r\nHost: peer\r\n\r\n", http.StatusBadRequest, client.CodeInvalidRequest},
		"tunnel":              {"CONNECT peer:1 HTTP/1.1\r\nHost: peer:1\r\n\r\n", http.StatusBadRequest, client.CodeInvalidRequest},
		"missing host":        {"GET / HTTP/1.1\r\n\r\n", http.StatusBadRequest, client.CodeInvalidRequest},
		"unknown encoding":    {start + "Transfer-Encoding: gzip\r\n\r\n", http.StatusNotImplemented, client.CodeInvalidRequest},
		"unknown expectation": {start + "Expect: nothing\r\n\r\n", http.StatusExpectationFailed, client.CodeInvalidRequest},
	} {
		t.Run(name, func(t *testing.T) {
			for _, validCount := range []int{0, 2} {
				connection := dialTestServer(t)
				for range validCount {
					if _, body := exchangeRequest(t, connection, start+"\r\n"); string(body) != refusalText {
						t.Fatalf("a handler's body arrived as %q, expected %q", body, refusalText)
					}
				}
				status, body := exchangeRequest(t, connection, testCase.request)
				var apiError client.Error
				if err := json.Unmarshal(body, &apiError); err != nil || status != testCase.status || apiError.Code != testCase.code {
					t.Errorf("after %d valid requests: status %d and body %q, expected %d and code %s", validCount, status, body, testCase.status, testCase.code)
				}
			}
		})
	}
}

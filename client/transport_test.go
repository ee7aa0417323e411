package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
)

func serveHandler(t *testing.T, handler http.HandlerFunc) *Client {
	directory := t.TempDir()
	listener, err := unixsocket.Listen(datadir.Directory(directory).SocketPath())
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return New(directory)
}

func TestRefusalArrivesBeforeALargeRequestIsRead(t *testing.T) {
	peer := serveHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"code": "too_large", "message": "limit"}`, http.StatusRequestEntityTooLarge)
	})
	_, err := peer.Publish(t.Context(), make([]byte, 8<<20))
	if apiError, isAPIError := errors.AsType[*Error](err); !isAPIError || apiError.Code != CodeTooLarge {
		t.Errorf("error %v, expected code %s", err, CodeTooLarge)
	}
}

func TestCancellationEndsAStreamAtBothEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	handlerDone := make(chan struct{})
	peer := serveHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		defer close(handlerDone)
		_ = http.NewResponseController(writer).Flush()
		cancel()
		<-request.Context().Done()
	})
	if _, err := peer.GetChain(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected %v", err, context.Canceled)
	}
	<-handlerDone
}

// Known failure: on a connection that closes after the response, a daemon's crash looks like the end of the body.
func TestTruncatedResponseIsAnError(t *testing.T) {
	peer := serveHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "part")
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	})
	if _, err := peer.GetChain(t.Context()); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error %v, expected %v", err, ErrUnavailable)
	}
}

func TestPathCannotAddRequestLines(t *testing.T) {
	peer := serveHandler(t, func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("received %s, expected no request", request.URL)
	})
	if peer.Call(t.Context(), http.MethodGet, "/v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n", nil, nil) == nil {
		t.Error("a path with line breaks was accepted")
	}
}

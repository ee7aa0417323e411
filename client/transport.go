package client

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"

	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
)

// responseBufferSize holds several entries of a streamed log.
const responseBufferSize = 16 << 10

// responseBody closes the connection of its response, without reading the rest of an endless stream.
type responseBody struct {
	io.Reader
	connection       net.Conn
	stopCancellation func() bool
}

func (b *responseBody) Close() error {
	b.stopCancellation()
	return b.connection.Close()
}

// sendRequest makes one HTTP request on a new connection to socketPath. The connection lasts until ctx ends or the
// caller closes the response's Body. It replaces http.Transport, whose pooling and proxies
// a Unix socket does not need, and which does not fit the ARM binary (journal/binary-size.md).
func sendRequest(ctx context.Context, socketPath string, request *http.Request, content []byte) (*http.Response, error) {
	connection, err := unixsocket.Dial(ctx, socketPath)
	if err != nil {
		return nil, err
	}
	body := &responseBody{connection: connection, stopCancellation: context.AfterFunc(ctx, func() { _ = connection.Close() })}
	header := fmt.Appendf(nil, "%s %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n\r\n",
		request.Method, request.URL.RequestURI(), len(content))
	// The daemon may refuse a request before it has read the content, so a response outranks a failed write.
	_, writeErr := connection.Write(append(header, content...))
	response, err := http.ReadResponse(bufio.NewReaderSize(connection, responseBufferSize), request)
	if err != nil {
		_ = body.Close() // The request has already failed.
		if writeErr != nil {
			return nil, writeErr
		}
		return nil, err
	}
	body.Reader, response.Body = response.Body, body
	return response, nil
}

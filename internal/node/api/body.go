package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"runtime"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/httpjson"
)

const (
	// maxRecordRequestSize holds a rotation that seals 280,000 orders, 30 times an ordinary month. Parsing takes three times that size.
	maxRecordRequestSize = 12 << 20
	// maxSmallRecordSize holds any order. Larger records are read and parsed one at a time.
	maxSmallRecordSize = 100 << 10
	// largeRecordTimeout bounds the time for which an unfinished large record delays the next.
	largeRecordTimeout = 10 * time.Second
)

func newTooLargeError(maxSize int64) error {
	return client.NewError(client.CodeTooLarge, "the request body exceeds the limit of %d bytes", maxSize)
}

// parseRecordBody returns the result of parse for the body of a request that holds records. An error of parse without a code becomes a refusal.
func parseRecordBody[T any](s *server, writer http.ResponseWriter, request *http.Request, parse func(text []byte) (T, error)) (value T, err error) {
	if request.ContentLength > maxRecordRequestSize {
		return value, newTooLargeError(maxRecordRequestSize)
	}
	var text []byte
	if request.ContentLength <= maxSmallRecordSize {
		text, err = io.ReadAll(io.LimitReader(request.Body, maxSmallRecordSize+1))
	}
	if err == nil && max(request.ContentLength, int64(len(text))) > maxSmallRecordSize {
		if !s.largeRecords.waitForSlot(request.Context()) {
			return value, request.Context().Err()
		}
		c := getConnection(request)
		c.requestWaitStart.Store(nil) // The wait for the slot was not the client's.
		s.largeRecords.addHolder(c)
		defer s.largeRecords.release(c)
		text, err = readLargeRecord(writer, request, text)
	}
	if err != nil {
		return value, err
	}
	if value, err = parse(text); err != nil && !errors.As(err, new(*client.Error)) {
		err = client.NewError(client.CodeRefused, "%v", err)
	}
	return value, err
}

// progressReader makes a connection count as stalled only while one read lasts.
type progressReader struct {
	io.Reader
	connection *connection
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.connection.requestWaitStart.Store(new(time.Now()))
	defer r.connection.requestWaitStart.Store(nil)
	return r.Reader.Read(buffer)
}

// readLargeRecord returns prefix and the rest of the body.
func readLargeRecord(writer http.ResponseWriter, request *http.Request, prefix []byte) ([]byte, error) {
	controller := http.NewResponseController(writer)
	if err := controller.SetReadDeadline(time.Now().Add(largeRecordTimeout)); err != nil {
		return nil, err
	}
	runtime.GC() // The buffers of the previous record must not add to the peak.
	buffer := bytes.NewBuffer(append(make([]byte, 0, maxRecordRequestSize+1+bytes.MinRead), prefix...))
	if _, err := buffer.ReadFrom(io.LimitReader(progressReader{request.Body, getConnection(request)}, int64(maxRecordRequestSize+1-len(prefix)))); err != nil {
		return nil, err
	}
	if buffer.Len() > maxRecordRequestSize {
		return nil, newTooLargeError(maxRecordRequestSize)
	}
	return buffer.Bytes(), controller.SetReadDeadline(time.Time{})
}

func readBody(request *http.Request, maxSize int64) (content []byte, err error) {
	if request.ContentLength <= maxSize {
		content, err = io.ReadAll(io.LimitReader(request.Body, maxSize+1))
	}
	if max(request.ContentLength, int64(len(content))) > maxSize {
		return nil, newTooLargeError(maxSize)
	}
	return content, err
}

// readJSON is httpjson.Decode for a small body. An empty one leaves value unchanged.
func readJSON(request *http.Request, value any) error {
	content, err := readBody(request, maxJSONRequestSize)
	if err != nil || len(content) == 0 {
		return err
	}
	return httpjson.Decode(content, value)
}

func decodeJSON[T any](content []byte) (value T, err error) {
	err = httpjson.Decode(content, &value)
	return value, err
}

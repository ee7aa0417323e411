package api

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"

	"marrowbasin.example/quorumcast/client"
)

// convertRefusal gives an error body to a response with which net/http refuses a request before any handler runs.
// It keeps the status, and returns any other data unchanged.
func convertRefusal(data []byte) []byte {
	response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(data)), nil)
	if err != nil {
		return data
	}
	if _ = response.Body.Close(); response.StatusCode < http.StatusBadRequest { // The body is in memory.
		return data
	}
	apiError := client.Error{Code: client.CodeInvalidRequest, Message: "malformed HTTP request: " + response.Status}
	if response.StatusCode == http.StatusRequestHeaderFieldsTooLarge {
		apiError = client.Error{Code: client.CodeTooLarge, Message: "the request's headers exceed their limit"}
	}
	body, _ := json.Marshal(&apiError) // Two strings always encode.
	body = append(body, '\n')
	refusal := http.Response{
		StatusCode: response.StatusCode, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header: http.Header{"Content-Type": {"application/json"}}, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	var converted bytes.Buffer
	_ = refusal.Write(&converted) // A buffer accepts every write.
	return converted.Bytes()
}

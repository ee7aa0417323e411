// Package httpjson has the request checks and the responses that the local API and the console share.
package httpjson

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
)

// CheckQuery refuses a name that is not in parameters, since a misspelled cursor would replay a whole log.
func CheckQuery(rawQuery string, parameters []string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return client.NewError(client.CodeInvalidRequest, "query: %v", err)
	}
	for name := range query {
		if !slices.Contains(parameters, name) {
			return client.NewError(client.CodeInvalidRequest, "unknown parameter %.40q, expected one of %q", name, parameters)
		}
	}
	return nil
}

// A body may have baseElementCount elements, and one more for each minElementSize bytes. Decoding takes tens of bytes even for an empty one.
const (
	baseElementCount = 100_000
	minElementSize   = 32
)

// CheckElementCount refuses JSON that would take far more memory than content, once it is decoded.
func CheckElementCount(content []byte) error {
	count, isInString := 0, false
	for index := 0; index < len(content); index++ {
		switch character := content[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case character == ',' && !isInString:
			count++
		}
	}
	if limit := baseElementCount + len(content)/minElementSize; count > limit {
		return client.NewError(client.CodeTooLarge, "the JSON has over %d elements, the limit for its %d bytes", limit, len(content))
	}
	return nil
}

// Decode refuses a second value, and an unknown field, since a misspelled one could change a filter or an order.
func Decode(content []byte, value any) error {
	if err := CheckElementCount(content); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return client.NewError(client.CodeInvalidRequest, "request body: %.300v", err)
	}
	if len(bytes.Trim(content[decoder.InputOffset():], " \t\r\n")) > 0 {
		return client.NewError(client.CodeInvalidRequest, "request body: unexpected text after the JSON object")
	}
	return nil
}

// Write responds with status and value. It writes nothing if value has no encoding.
func Write(writer http.ResponseWriter, status int, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(append(display.EscapeJSON(encoded), '\n')) // The client may have gone.
	return nil
}

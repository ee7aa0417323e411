package api

import (
	"encoding/json"
	"errors"
	"net/http"

	"marrowbasin.example/quorumcast/client"
)

func writeJSON(writer http.ResponseWriter, status int, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(append(encoded, '\n')) // The client may have gone.
	return nil
}

func writeText(writer http.ResponseWriter, text []byte) {
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	_, _ = writer.Write(text) // The client may have gone.
}

var statusByCode = map[client.Code]int{
	client.CodeInvalidRequest:   http.StatusBadRequest,
	client.CodeNotFound:         http.StatusNotFound,
	client.CodeTooLarge:         http.StatusRequestEntityTooLarge,
	client.CodeRefused:          http.StatusUnprocessableEntity,
	client.CodeCursorMismatch:   http.StatusConflict,
	client.CodeConsumerReplaced: http.StatusConflict,
	client.CodeRateLimited:      http.StatusTooManyRequests,
	client.CodeLocal:            http.StatusGatewayTimeout,
	client.CodeUnwitnessed:      http.StatusGatewayTimeout,
	client.CodeUnavailable:      http.StatusServiceUnavailable,
}

// writeError treats any error other than a *client.Error as temporary.
func convertError(err error) *client.Error {
	if apiError, isAPIError := errors.AsType[*client.Error](err); isAPIError {
		return apiError
	}
	return &client.Error{Code: client.CodeUnavailable, Message: err.Error()}
}

func writeError(writer http.ResponseWriter, err error) {
	apiError := convertError(err)
	_ = writeJSON(writer, statusByCode[apiError.Code], apiError) // Two strings always encode.
}

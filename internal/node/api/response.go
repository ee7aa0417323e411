package api

import (
	"errors"
	"net/http"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/httpjson"
)

// writeResponse takes the response of an endpoint.
func writeResponse(writer http.ResponseWriter, response any) {
	switch response := response.(type) {
	case nil:
	case noContent:
		writer.WriteHeader(http.StatusNoContent)
	case []byte:
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = writer.Write(response) // The client may have gone.
	default:
		if err := httpjson.Write(writer, http.StatusOK, response); err != nil {
			writeError(writer, err)
		}
	}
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

// convertError treats any error other than a *client.Error as temporary.
func convertError(err error) *client.Error {
	if apiError, isAPIError := errors.AsType[*client.Error](err); isAPIError {
		return apiError
	}
	return &client.Error{Code: client.CodeUnavailable, Message: err.Error()}
}

func writeError(writer http.ResponseWriter, err error) {
	apiError := convertError(err)
	_ = httpjson.Write(writer, statusByCode[apiError.Code], apiError) // Two strings always encode.
}

package api

import (
	"encoding/json"
	"net/http"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/record"
)

func (s *server) servePublishRotation(writer http.ResponseWriter, request *http.Request) error {
	content, err := readBody(request, record.MaxFileSize)
	if err != nil {
		return err
	}
	var body client.RotationRequest
	if err := json.Unmarshal(content, &body); err != nil {
		return client.NewError(client.CodeInvalidRequest, "request body: %v", err)
	}
	rotation, err := parseRecordOfType(body.Rotation, record.TypeRotation)
	if err != nil {
		return err
	}
	options := chain.RotationOptions{AbandonsOrders: body.AbandonOrders}
	for _, text := range body.Supplements {
		supplement, err := parseRecordOfType(text, record.TypeSupplement)
		if err != nil {
			return err
		}
		options.Supplements = append(options.Supplements, supplement)
	}
	result, err := s.peer.PublishRotation(request.Context(), rotation, options)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, result)
}

func parseRecordOfType(text string, expected record.Type) (*record.File, error) {
	file, err := record.ParseFile([]byte(text))
	if err != nil {
		return nil, client.NewError(client.CodeRefused, "%s: %v", expected, err)
	}
	if file.Type() != expected {
		return nil, client.NewError(client.CodeRefused, "record %s is of type %s, expected %s", file.ID(), file.Type(), expected)
	}
	return file, nil
}

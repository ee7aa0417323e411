package api

import (
	"net/http"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/record"
)

func (s *server) servePublishRotation(writer http.ResponseWriter, request *http.Request) error {
	var rotation *record.File
	var options chain.RotationOptions
	err := s.parseRecordBody(writer, request, func(content []byte) (err error) {
		rotation, options, err = parseRotationRequest(content)
		return err
	})
	if err != nil {
		return err
	}
	return s.completePublication(writer, request, func() (client.PublishResult, error) {
		return s.peer.PublishRotation(request.Context(), rotation, options)
	})
}

func parseRotationRequest(content []byte) (rotation *record.File, options chain.RotationOptions, err error) {
	var body client.RotationRequest
	if err := decodeJSON(content, &body); err != nil {
		return nil, options, err
	}
	if rotation, err = parseRecordOfType(body.Rotation, record.TypeRotation); err != nil {
		return nil, options, err
	}
	options.AbandonsOrders = body.AbandonOrders
	for _, text := range body.Supplements {
		supplement, err := parseRecordOfType(text, record.TypeSupplement, record.TypeRevocation)
		if err != nil {
			return nil, options, err
		}
		options.Supplements = append(options.Supplements, supplement)
	}
	return rotation, options, nil
}

func parseRecordOfType(text string, expected record.Type, alternatives ...record.Type) (*record.File, error) {
	file, err := record.ParseFile([]byte(text))
	if err != nil {
		return nil, client.NewError(client.CodeRefused, "%s: %v", expected, err)
	}
	if file.Type() != expected && !slices.Contains(alternatives, file.Type()) {
		return nil, client.NewError(client.CodeRefused, "record %s is of type %s, expected %s", file.ID(), file.Type(), expected)
	}
	return file, nil
}

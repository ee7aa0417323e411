package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

func (s *server) servePublishRotation(writer http.ResponseWriter, request *http.Request) (any, error) {
	var options chain.RotationOptions
	rotation, err := parseRecordBody(s, writer, request, func(content []byte) (rotation *record.File, err error) {
		rotation, options, err = parseRotationRequest(content)
		return rotation, err
	})
	if err != nil {
		return nil, err
	}
	return s.completePublication(request, func() (client.PublishResult, error) {
		return s.peer.PublishRotation(request.Context(), rotation, options)
	})
}

func parseRotationRequest(content []byte) (*record.File, chain.RotationOptions, error) {
	body, bodyErr := decodeJSON[client.RotationRequest](content)
	rotations, rotationErr := parseRecords([]string{body.Rotation}, record.TypeRotation)
	if err := cmp.Or(bodyErr, rotationErr); err != nil {
		return nil, chain.RotationOptions{}, err
	}
	supplements, err := parseRecords(body.Supplements, record.TypeSupplement, record.TypeRevocation)
	return rotations[0], chain.RotationOptions{Supplements: supplements, AbandonsOrders: body.AbandonOrders}, err
}

func parseRecords(texts []string, expectedTypes ...record.Type) ([]*record.File, error) {
	return slicesx.MapOrFail(texts, func(text string) (*record.File, error) {
		file, err := record.ParseFile([]byte(text))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", expectedTypes[0], err)
		} else if !slices.Contains(expectedTypes, file.Type()) {
			return nil, fmt.Errorf("record %s is of type %s, expected %s", file.ID(), file.Type(), expectedTypes[0])
		}
		return file, nil
	})
}

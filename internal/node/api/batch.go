package api

import (
	"net/http"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func (s *server) serveStoreOrders(writer http.ResponseWriter, request *http.Request) error {
	var files []*record.File
	err := s.parseRecordBody(writer, request, func(content []byte) error {
		var body client.StoreRequest
		if err := decodeJSON(content, &body); err != nil {
			return err
		} else if len(body.Orders) > client.MaxStoreCount {
			return client.NewError(client.CodeTooLarge, "orders has %d elements, limit %d", len(body.Orders), client.MaxStoreCount)
		}
		for _, text := range body.Orders {
			file, err := parseRecordOfType(text, record.TypeOrder)
			if files = append(files, file); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	results, errs := s.peer.PublishOrders(request.Context(), files)
	response := make([]client.StoreResult, len(files))
	for index := range response {
		if response[index].PublishResult = results[index]; errs[index] != nil {
			response[index].Failure = convertError(errs[index])
		}
	}
	return writeJSON(writer, http.StatusOK, response)
}

package api

import (
	"net/http"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func (s *server) serveStoreOrders(writer http.ResponseWriter, request *http.Request) (any, error) {
	files, err := parseRecordBody(s, writer, request, func(content []byte) ([]*record.File, error) {
		body, err := decodeJSON[client.StoreRequest](content)
		if err != nil {
			return nil, err
		} else if len(body.Orders) > client.MaxStoreCount {
			return nil, client.NewError(client.CodeTooLarge, "orders has %d elements, limit %d", len(body.Orders), client.MaxStoreCount)
		}
		return parseRecords(body.Orders, record.TypeOrder)
	})
	if err != nil {
		return nil, err
	}
	results, errs := s.peer.PublishOrders(request.Context(), files)
	response := make([]client.StoreResult, len(files))
	for index := range response {
		if response[index].PublishResult = results[index]; errs[index] != nil {
			response[index].Failure = convertError(errs[index])
		}
	}
	return response, nil
}

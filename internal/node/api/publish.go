package api

import (
	"net/http"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

func (s *server) servePublish(writer http.ResponseWriter, request *http.Request) (any, error) {
	file, err := parseRecordBody(s, writer, request, record.ParseFile)
	if err != nil {
		return nil, err
	}
	return s.completePublication(request, func() (client.PublishResult, error) { return s.peer.Publish(request.Context(), file) })
}

// completePublication stores a record with store, and waits for other peers unless the request has wait=local.
func (s *server) completePublication(request *http.Request, store func() (client.PublishResult, error)) (any, error) {
	query := request.URL.Query()
	if query.Has("wait") && query.Get("wait") != "local" {
		return nil, client.NewError(client.CodeInvalidRequest, `wait is %.40q, expected "local"`, query.Get("wait"))
	}
	result, err := store()
	if err != nil || query.Has("wait") {
		return result, err
	}
	id, err := record.ParseOrderID(result.ID)
	if err != nil {
		return nil, err
	}
	statuses, err := s.peer.Confirm(request.Context(), []record.Hash{record.Hash(id)})
	if err != nil {
		return nil, err
	}
	err = result.ApplyConfirmation(statuses[0])
	result.ApplyEffect(client.StatusConfirmed, s.peer.FindEffect(record.Hash(id)))
	return result, err
}

func (s *server) serveConfirmations(_ http.ResponseWriter, request *http.Request) (any, error) {
	ids, err := s.readRecordIDs(request)
	if err != nil {
		return nil, err
	}
	statuses, err := s.peer.Confirm(request.Context(), ids)
	return client.ConfirmationResponse{Statuses: statuses}, err
}

func (s *server) serveEffects(_ http.ResponseWriter, request *http.Request) (any, error) {
	ids, err := s.readRecordIDs(request)
	return client.EffectResponse{Effects: slicesx.Map(ids, s.peer.FindEffect)}, err
}

func (s *server) readRecordIDs(request *http.Request) ([]record.Hash, error) {
	var body client.ConfirmationRequest
	if err := readJSON(request, &body); err != nil {
		return nil, err
	} else if len(body.IDs) > client.MaxConfirmationCount {
		return nil, client.NewError(client.CodeTooLarge, "ids has %d elements, limit %d", len(body.IDs), client.MaxConfirmationCount)
	}
	return slicesx.MapOrFail(body.IDs, func(text string) (record.Hash, error) {
		id, err := s.log.ResolveOrderID(text)
		return record.Hash(id), err
	})
}

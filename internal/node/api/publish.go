package api

import (
	"net/http"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func (s *server) servePublish(writer http.ResponseWriter, request *http.Request) error {
	var file *record.File
	err := s.parseRecordBody(writer, request, func(text []byte) (err error) {
		file, err = record.ParseFile(text)
		return err
	})
	if err != nil {
		return err
	}
	return s.completePublication(writer, request, func() (client.PublishResult, error) { return s.peer.Publish(request.Context(), file) })
}

// completePublication stores a record with store, waits for other peers unless the request has wait=local, and responds.
func (s *server) completePublication(writer http.ResponseWriter, request *http.Request, store func() (client.PublishResult, error)) error {
	query := request.URL.Query()
	if query.Has("wait") && query.Get("wait") != "local" {
		return client.NewError(client.CodeInvalidRequest, `wait is %.40q, expected "local"`, query.Get("wait"))
	}
	result, err := store()
	if err != nil {
		return err
	}
	if !query.Has("wait") {
		ids, err := s.parseRecordIDs([]string{result.ID})
		if err != nil {
			return err
		}
		statuses, err := s.peer.Confirm(request.Context(), ids)
		if err != nil {
			return err
		}
		if err := result.ApplyConfirmation(statuses[0]); err != nil {
			return err
		}
		result.ApplyEffect(client.StatusConfirmed, s.peer.FindEffect(ids[0]))
	}
	return writeJSON(writer, http.StatusOK, result)
}

func (s *server) serveConfirmations(writer http.ResponseWriter, request *http.Request) error {
	ids, err := s.readRecordIDs(request)
	if err != nil {
		return err
	}
	statuses, err := s.peer.Confirm(request.Context(), ids)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, client.ConfirmationResponse{Statuses: statuses})
}

func (s *server) serveEffects(writer http.ResponseWriter, request *http.Request) error {
	ids, err := s.readRecordIDs(request)
	if err != nil {
		return err
	}
	effects := make([]client.Effect, len(ids))
	for index, id := range ids {
		effects[index] = s.peer.FindEffect(id)
	}
	return writeJSON(writer, http.StatusOK, client.EffectResponse{Effects: effects})
}

func (s *server) readRecordIDs(request *http.Request) ([]record.Hash, error) {
	var body client.ConfirmationRequest
	if err := readJSON(request, &body); err != nil {
		return nil, err
	}
	return s.parseRecordIDs(body.IDs)
}

func (s *server) parseRecordIDs(texts []string) ([]record.Hash, error) {
	if len(texts) > client.MaxConfirmationCount {
		return nil, client.NewError(client.CodeTooLarge, "ids has %d elements, limit %d", len(texts), client.MaxConfirmationCount)
	}
	ids := make([]record.Hash, len(texts))
	for index, text := range texts {
		id, err := s.log.ResolveOrderID(text)
		if err != nil {
			return nil, err
		}
		ids[index] = record.Hash(id)
	}
	return ids, nil
}

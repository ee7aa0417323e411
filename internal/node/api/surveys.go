package api

import (
	"bytes"
	"encoding/json"
	"net/http"

	"marrowbasin.example/quorumcast/client"
)

// maxSurveyRequestSize holds 500,000 stations.
const maxSurveyRequestSize = 64 << 20

// serveSurvey streams the updates of a survey as JSON Lines. The survey stops with the request.
func (s *server) serveSurvey(writer http.ResponseWriter, request *http.Request) error {
	content, err := readBody(request, maxSurveyRequestSize)
	if err != nil {
		return err
	}
	var surveyRequest client.SurveyRequest
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&surveyRequest); err != nil {
		return client.NewError(client.CodeInvalidRequest, "request body: %.200s", err.Error())
	}
	writer.Header().Set("Content-Type", "application/x-ndjson")
	controller, encoder := http.NewResponseController(writer), json.NewEncoder(writer)
	return s.peer.RunSurvey(request.Context(), surveyRequest, func(update client.SurveyUpdate) bool {
		return encoder.Encode(update) == nil && controller.Flush() == nil
	})
}

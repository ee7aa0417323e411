package api

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestRotationRequestWithSecondObjectIsRefused(t *testing.T) {
	if _, _, err := parseRotationRequest([]byte(`{"rotation": ""} {"supplements": []}`)); !client.HasCode(err, client.CodeInvalidRequest) {
		t.Errorf("error %v, expected code %s", err, client.CodeInvalidRequest)
	}
}

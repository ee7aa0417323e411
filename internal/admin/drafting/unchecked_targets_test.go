package drafting

import (
	"errors"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestIgnoredColumnTakesNoTargetWithoutRoster(t *testing.T) {
	var violation error
	if _, err := parseSheet("subject,payload,devices,reason\ngate,close,station-1,station-2", nil); err == nil {
		violation = errors.New("the sheet was accepted, and its order omits station-2")
	}
	knownbug.ExpectFailure(t, "Q8", violation)
}

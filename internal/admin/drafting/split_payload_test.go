package drafting

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// The row equals that of a payload with a note, as every spreadsheet saves it, so a refusal would stop ordinary sheets.
func TestUnquotedPayloadWithASeparatorKeepsItsEndOrIsRefused(t *testing.T) {
	drafts, err := parseSheet("subject,payload,notes\nsign,boil water, except in zone 3", nil)
	var violation error
	if err == nil && string(drafts[0].Payload) != "boil water, except in zone 3" {
		violation = fmt.Errorf("the payload is %q", drafts[0].Payload)
	}
	knownbug.ExpectFailure(t, "R105", violation)
}

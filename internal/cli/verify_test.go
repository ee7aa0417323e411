package cli

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/audit"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestVerifyRefusesAnOrderThatDoesNotExpand(t *testing.T) {
	network := credentials.New(1)
	document := recordItem{"order", network.NewUnexpandableOrder()}.asDocument()
	result, err := new(verifyOptions).verifyRecord(network.Chain, audit.NewEvidence(network.Chain), document, 0, nil)
	if expected := document.Files()[0].CheckPayload(); result.IsValid || expected == nil || !strings.Contains(result.Error, expected.Error()) {
		t.Errorf("error %v, expected %v", err, expected)
	}
}

func TestJSONOutputEscapesControlCharacters(t *testing.T) {
	var output strings.Builder
	if err := writeJSON(&output, "\u009b2J"); err != nil || output.String() != `"\u009b2J"`+"\n" {
		t.Errorf("output %q and error %v, expected an escape sequence", output.String(), err)
	}
}

package cli

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestCurrentNamesARetentionGap(t *testing.T) {
	for _, gapUntil := range []client.Timestamp{{}, client.NewTimestamp(1_800_000_000_000)} {
		var output strings.Builder
		if reportMissingOrders(&output, true, gapUntil); strings.Contains(output.String(), "may be missing") == gapUntil.IsZero() {
			t.Errorf("gap until %s: output %q", gapUntil, output.String())
		}
	}
}

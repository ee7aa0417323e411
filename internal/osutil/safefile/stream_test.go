//go:build unix

package safefile

import (
	"io"
	"strings"
	"testing"
)

func TestParseStreamRefusesInsteadOfTruncating(t *testing.T) {
	if content, err := ParseStream("/dev/zero", 10, io.ReadAll); content != nil || err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("content %q, error %v, expected a refusal of the size", content, err)
	}
}

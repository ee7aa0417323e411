package roster

import (
	"strings"
	"testing"
)

func TestIgnoredCellThatMayBeTheRestOfATypedNameOrRegionIsRefused(t *testing.T) {
	for text, isRefused := range map[string]bool{
		"serial,name,notes\n1,Gate 1, north":               true,
		"name,serial,region,notes\na,1,Marrow, upper":      true,
		"serial,name,notes\n1,gate,north\n2,pump":          true,
		"serial,name,notes\n1,gate,north\n2,pump,":         false,
		"serial,name,elevation\n1,intake-14,250":           false,
		"serial,name,notes\n1,\"Gate 1\", north\n2,pump\n": false,
	} {
		if _, err := Parse(strings.NewReader(text)); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "line 2: the note") {
			t.Errorf("sheet %q: error %v, expected a refusal: %t", text, err, isRefused)
		}
	}
}

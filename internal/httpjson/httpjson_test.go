package httpjson

import (
	"encoding/json"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestDecodeLimitsElementsButNotCommasInText(t *testing.T) {
	var texts []string
	if err := Decode([]byte(`[`+strings.Repeat(`"",`, 4*baseElementCount)+`""]`), &texts); !client.HasCode(err, client.CodeTooLarge) {
		t.Errorf("error %v, expected the code %s", err, client.CodeTooLarge)
	}
	for _, content := range []string{`["\"` + strings.Repeat(",", 4*baseElementCount) + `"]`, `[` + strings.Repeat(`"`+strings.Repeat("0", 64)+`",`, 180_000) + `""]`} {
		if err := Decode([]byte(content), &texts); err != nil {
			t.Errorf("%.20q: %v", content, err)
		}
	}
}

func FuzzDecodeAcceptsOnlyOneValidValue(f *testing.F) {
	f.Add([]byte(`{"chain": "AA==", "pages": [""], "amendments": null} `))
	f.Add([]byte(`{"chain": "\`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if Decode(content, new(client.ChainImport)) == nil && !json.Valid(content) {
			t.Errorf("accepted %q", content)
		}
	})
}

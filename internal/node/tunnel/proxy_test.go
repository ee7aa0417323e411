package tunnel

import (
	"strings"
	"testing"
)

func TestProxyVariableWithAnUnescapedPasswordIsRefused(t *testing.T) {
	for value, isValid := range map[string]bool{
		"": true, "proxy:3128": true, "http://proxy:3128/": true, "http://station:rain%23fall@proxy:3128": true,
		"http://station:rain#fall@proxy:3128": false, "http://station:12#fall@proxy:3128": false,
		"http://station:12/fall@proxy:3128": false, "station:rain%zzfall@proxy:3128": false,
	} {
		t.Setenv("https_proxy", "")
		t.Setenv("HTTPS_PROXY", value)
		if err := CheckProxyVariable(); (err == nil) != isValid || err != nil && strings.Contains(err.Error(), "fall") {
			t.Errorf("HTTPS_PROXY %q: error %v, expected it to be valid: %t, and no password in the error", value, err, isValid)
		}
	}
}

package datadir

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestTemplateHasDefaultValues(t *testing.T) {
	config, err := parseConfig(configTemplate)
	if err != nil || !reflect.DeepEqual(config, DefaultConfig()) {
		t.Fatalf("template parsed to %+v, error %v, expected %+v", config, err, DefaultConfig())
	}
}

func TestRenderConfigSetsBootstrapAddresses(t *testing.T) {
	expected := []string{"seed.example:7450", "[2001:db8::1]:7450"}
	content, err := RenderConfig(expected, nil)
	if err != nil {
		t.Fatal(err)
	}
	config, err := parseConfig(content)
	if err != nil || !slices.Equal(config.Bootstrap, expected) {
		t.Fatalf("bootstrap %v, error %v, expected %v", config.Bootstrap, err, expected)
	}
}

func TestParseConfigAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	config, err := parseConfig([]byte("\ufefflisten = \":1\"\r\n[link]\r\nuplink_kbit = 20\r\n"))
	if err != nil || config.Listen != ":1" || *config.Link.UplinkKbit != 20 {
		t.Fatalf("config %+v, error %v", config, err)
	}
}

func TestParseConfigNamesInvalidKey(t *testing.T) {
	for content, expected := range map[string]string{
		"\nlisen = ':1'":             `line 2: unknown key "lisen"`,
		"[link]\nlisten = ':1'":      `line 2: unknown key "link.listen"`,
		"listen = '7450'":            `listen address "7450"`,
		"bootstrap = ['host']":       `bootstrap address "host"`,
		"pinned = [':7450']":         `pinned address ":7450"`,
		"[link]\nmtu = 100":          "link.mtu is 100, expected 576 to 1500",
		"[link]\nuplink_kbit = nan":  "link.uplink_kbit is NaN",
		"[logging]\nformat = 'yaml'": `logging.format is "yaml"`,
		"[logging]\nlevel = 'loud'":  `"loud"`,
		"\nlisten = “:1”":            `line 2, column 10, in "listen = \u201c:1\u201d"`,
		"bootstrap = [' a:1']":       `bootstrap address " a:1"`,
		"listen = ":                  "line 1",
	} {
		if _, err := parseConfig([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content %q: error %v, expected it to contain %q", content, err, expected)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add(configTemplate)
	f.Add([]byte("bootstrap = ['a:1']\n[link]\nmtu = 576\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := parseConfig(content); err != nil && err.Error() == "" {
			t.Fatal("error message is empty")
		}
	})
}

package datadir

import (
	"bytes"
	_ "embed"
	"fmt"

	"github.com/pelletier/go-toml/v2"
)

//go:embed template.toml
var configTemplate []byte

// RenderConfig returns the annotated configuration file that enrollment
// installs: every key at its default, except the given bootstrap addresses.
func RenderConfig(bootstrap []string) ([]byte, error) {
	if len(bootstrap) == 0 {
		return bytes.Clone(configTemplate), nil
	}
	config := DefaultConfig()
	config.Bootstrap = bootstrap
	if err := config.Validate(); err != nil {
		return nil, err
	}
	line, err := toml.Marshal(map[string][]string{"bootstrap": bootstrap})
	if err != nil {
		return nil, fmt.Errorf("encode bootstrap addresses: %w", err)
	}
	return bytes.Replace(configTemplate, []byte("# bootstrap = []\n"), line, 1), nil
}

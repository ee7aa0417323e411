package datadir

import (
	"bytes"
	_ "embed"
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"marrowbasin.example/quorumcast/record"
)

//go:embed template.toml
var configTemplate []byte

// RenderConfig returns the annotated configuration file that enrollment
// installs: every key at its default, except the given bootstrap addresses and witnesses.
func RenderConfig(bootstrap []string, witnesses ...record.DeviceFingerprint) ([]byte, error) {
	config := DefaultConfig()
	config.Bootstrap = bootstrap
	if err := config.Validate(); err != nil {
		return nil, err
	}
	content, err := setTemplateList(configTemplate, "bootstrap", bootstrap)
	if err != nil {
		return nil, err
	}
	return setTemplateList(content, "witness_fingerprints", witnesses)
}

func setTemplateList[T any](content []byte, key string, values []T) ([]byte, error) {
	if len(values) == 0 {
		return bytes.Clone(content), nil
	}
	line, err := toml.Marshal(map[string][]T{key: values})
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", key, err)
	}
	return bytes.Replace(content, []byte("# "+key+" = []\n"), line, 1), nil
}

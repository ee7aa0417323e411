package datadir

import (
	"bytes"
	_ "embed"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

//go:embed template.toml
var configTemplate []byte

// RenderConfig returns the annotated configuration file that enrollment
// installs: every key at its default, except the given bootstrap addresses, bases and witnesses.
func RenderConfig(bootstrap, cellBases []string, witnesses ...record.DeviceFingerprint) ([]byte, error) {
	config := DefaultConfig()
	config.Bootstrap, config.Cell.Bases = bootstrap, cellBases
	if err := config.Validate(); err != nil {
		return nil, err
	}
	content, err := setTemplateList(configTemplate, "bootstrap", bootstrap)
	if err != nil {
		return nil, err
	}
	if content, err = setTemplateList(content, "bases", cellBases); err != nil {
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

// UpdateUnusedConfig gives the configuration file the lists that are not empty, unless the file has been edited or the
// device has run. It reports whether the file has them afterwards.
func (d Directory) UpdateUnusedConfig(bootstrap, cellBases []string, witnesses ...record.DeviceFingerprint) (isCurrent bool, err error) {
	if len(bootstrap)+len(cellBases)+len(witnesses) == 0 {
		return true, nil
	}
	config, err := d.LoadConfig()
	if err != nil {
		return false, err
	}
	if len(bootstrap) == 0 {
		bootstrap = config.Bootstrap
	}
	if len(cellBases) == 0 {
		cellBases = config.Cell.Bases
	}
	if len(witnesses) == 0 {
		witnesses = config.WitnessFingerprints
	}
	if slices.Equal(bootstrap, config.Bootstrap) && slices.Equal(cellBases, config.Cell.Bases) && slices.Equal(witnesses, config.WitnessFingerprints) {
		return true, nil
	}
	unedited, err := RenderConfig(config.Bootstrap, config.Cell.Bases, config.WitnessFingerprints...)
	if err != nil {
		return false, err
	}
	if content, err := safefile.Read(d.ConfigPath(), maxConfigSize); err != nil || !bytes.Equal(content, unedited) || !isAbsent(d.StorePath()) {
		return false, err
	}
	updated, err := RenderConfig(bootstrap, cellBases, witnesses...)
	if err != nil {
		return false, err
	}
	return true, safefile.Replace(d.ConfigPath(), updated, publicFileMode)
}

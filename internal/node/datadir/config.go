package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// DefaultListenAddress binds UDP port 7450 on every IPv4 and IPv6 address.
const DefaultListenAddress = ":7450"

// DefaultPort is the port of DefaultListenAddress.
const DefaultPort = 7450

// Config is the content of quorumcast.toml. The annotated template in
// template.toml documents every key.
type Config struct {
	Listen              string                     `toml:"listen"`
	Bootstrap           []string                   `toml:"bootstrap"`
	Pinned              []string                   `toml:"pinned"`
	WitnessFingerprints []record.DeviceFingerprint `toml:"witness_fingerprints"`
	LANDiscovery        bool                       `toml:"lan_discovery"`
	Link                LinkConfig                 `toml:"link"`
	Tunnel              TunnelConfig               `toml:"tunnel"`
	Cell                CellConfig                 `toml:"cell"`
	Storage             StorageConfig              `toml:"storage"`
	Metrics             MetricsConfig              `toml:"metrics"`
	Clock               ClockConfig                `toml:"clock"`
	Logging             LoggingConfig              `toml:"logging"`
}

// LinkConfig overrides fields of the certificate's link class. A nil field
// keeps the certified value.
type LinkConfig struct {
	UplinkKbit   *float64 `toml:"uplink_kbit"`
	DownlinkKbit *float64 `toml:"downlink_kbit"`
	MTU          *int     `toml:"mtu"`
	NAT          *bool    `toml:"nat"`
	Metered      *bool    `toml:"metered"`
}

// Override returns class with the configured fields replaced.
func (l *LinkConfig) Override(class record.LinkClass) record.LinkClass {
	overrideField(&class.UplinkKbit, l.UplinkKbit)
	overrideField(&class.DownlinkKbit, l.DownlinkKbit)
	overrideField(&class.MTU, l.MTU)
	overrideField(&class.NAT, l.NAT)
	overrideField(&class.Metered, l.Metered)
	return class
}

func overrideField[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// TunnelConfig configures the WebSocket path. An empty Listen accepts no tunnels, and a Port of 0 dials none.
type TunnelConfig struct {
	Listen          string `toml:"listen"`
	CertificateFile string `toml:"certificate_file"`
	KeyFile         string `toml:"key_file"`
	Port            uint16 `toml:"port"`
}

// DefaultTunnelPort is the one port that strict firewalls leave open.
const DefaultTunnelPort = 443

// StorageConfig limits the size of the log. A MaxMiB of 0 means no cap.
type StorageConfig struct {
	MaxMiB uint32 `toml:"max_mib"`
}

// MetricsConfig names a TCP address for Prometheus. Empty means none.
type MetricsConfig struct {
	Listen string `toml:"listen"`
}

// ClockConfig states whether the system clock may expire orders.
type ClockConfig struct {
	Trusted bool `toml:"trusted"`
}

// LoggingConfig selects the level and format of diagnostic messages.
type LoggingConfig struct {
	Level  slog.Level `toml:"level"`
	Format string     `toml:"format"`
}

// DefaultConfig returns the configuration of an empty file.
func DefaultConfig() Config {
	return Config{
		Listen: DefaultListenAddress, LANDiscovery: true, Tunnel: TunnelConfig{Port: DefaultTunnelPort},
		Logging: LoggingConfig{Level: slog.LevelInfo, Format: "text"},
	}
}

const maxConfigSize = 1 << 20

// LoadConfig reads and validates the directory's configuration file. A missing
// file is equivalent to an empty one.
func (d Directory) LoadConfig() (Config, error) {
	content, err := safefile.Read(d.ConfigPath(), maxConfigSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Config{}, fmt.Errorf("read configuration: %w", err)
	}
	config, err := parseConfig(content)
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", d.ConfigPath(), err)
	}
	return config, nil
}

// parseConfig decodes and validates the content of a configuration file.
// Unknown keys are errors.
func parseConfig(content []byte) (Config, error) {
	config := DefaultConfig()
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(content))
	if err == nil {
		err = toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(&config)
	}
	if err != nil {
		return Config{}, describeDecodeError(err, text)
	}
	config.Logging.Format = strings.ToLower(config.Logging.Format)
	return config, config.Validate()
}

func describeDecodeError(err error, text string) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q; check its spelling and the [table] above it",
			line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := invalid.Position()
		lines := strings.Split(text, "\n")
		// %+q reveals typographic quotes and non-breaking spaces.
		return fmt.Errorf("line %d, column %d, in %+.100q: %w", line, column, strings.TrimSpace(lines[min(line, len(lines))-1]), err)
	}
	return err
}

// Validate returns an error that names the first key with an invalid value.
func (c *Config) Validate() error {
	if err := cmp.Or(validateAddresses("listen", true, c.Listen),
		validateAddresses("bootstrap", false, c.Bootstrap...), validateAddresses("pinned", false, c.Pinned...),
		validateAddresses("metrics.listen", true, cmp.Or(c.Metrics.Listen, DefaultListenAddress)),
		validateAddresses("tunnel.listen", true, cmp.Or(c.Tunnel.Listen, DefaultListenAddress))); err != nil {
		return err
	}
	if (c.Tunnel.CertificateFile == "") != (c.Tunnel.KeyFile == "") {
		return fmt.Errorf("tunnel.certificate_file is %q and tunnel.key_file is %q, expected both or neither", c.Tunnel.CertificateFile, c.Tunnel.KeyFile)
	}
	if c.Logging.Format != "text" && c.Logging.Format != "json" {
		return fmt.Errorf(`logging.format is %q, expected "text" or "json"`, c.Logging.Format)
	}
	return cmp.Or(c.Link.validate(), c.validateCell())
}

func (l *LinkConfig) validate() error {
	isInvalidRate := func(rate *float64) bool {
		return rate != nil && (!(*rate >= record.MinRateKbit) || *rate > record.MaxStatedRateKbit)
	}
	switch {
	case isInvalidRate(l.UplinkKbit):
		return fmt.Errorf("link.uplink_kbit is %v, expected 1 to %.0f", *l.UplinkKbit, record.MaxStatedRateKbit)
	case isInvalidRate(l.DownlinkKbit):
		return fmt.Errorf("link.downlink_kbit is %v, expected 1 to %.0f", *l.DownlinkKbit, record.MaxStatedRateKbit)
	case l.MTU != nil && (*l.MTU < record.MinMTU || *l.MTU > record.MaxStatedMTU):
		return fmt.Errorf("link.mtu is %d, expected %d to %d", *l.MTU, record.MinMTU, record.MaxStatedMTU)
	}
	return nil
}

// validateAddresses checks the syntax of HOST:PORT. Only a local address may
// omit the host or use port 0.
func validateAddresses(key string, isLocal bool, addresses ...string) error {
	for _, address := range addresses {
		host, portText, splitErr := net.SplitHostPort(address)
		port, portErr := strconv.ParseUint(portText, 10, 16)
		if splitErr != nil || portErr != nil || strings.ContainsAny(host, " \t/") || (!isLocal && (host == "" || port == 0)) {
			return fmt.Errorf("%s address %q is not HOST:PORT, such as 192.0.2.1:7450 or [2001:db8::1]:7450", key, address)
		}
	}
	return nil
}

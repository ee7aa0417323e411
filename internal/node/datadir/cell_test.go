package datadir

import (
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
)

const (
	baseConfig    = "cell.broadcast = '10.20.0.255:7450'\n"
	stationConfig = "bootstrap = ['seed.test:7450']\ncell.bases = ['10.20.0.1:7450']\n"
)

func TestCellConfigGivesTheSettingsOfTheCore(t *testing.T) {
	for content, expected := range map[string]cell.Settings{
		"":                            {},
		baseConfig + "cell.kbit = 60": {Broadcast: netip.MustParseAddrPort("10.20.0.255:7450"), Kbit: 60},
		stationConfig + "cell.multicast_group = '239.1.1.1'": {Bases: []netip.AddrPort{netip.MustParseAddrPort("10.20.0.1:7450")}},
	} {
		if config, err := parseConfig([]byte(content)); err != nil || !reflect.DeepEqual(config.Cell.GetSettings(), expected) {
			t.Errorf("content %q: cell %+v, error %v, expected %+v", content, config.Cell, err, expected)
		}
	}
}

func TestInvalidCellConfigIsRefused(t *testing.T) {
	for _, test := range [][2]string{
		{"cell.broadcast = '10.20.0.255'", `cell.broadcast is "10.20.0.255", expected an IPv4`},
		{"cell.broadcast = '[ff02::1]:7450'", "expected an IPv4"},
		{"cell.bases = ['base.test:7450']", `cell.bases has "base.test:7450"`},
		{"cell.bases = ['239.1.1.1:7450']", `cell.bases has "239.1.1.1:7450"`},
		{"cell.bases = ['10.20.0.1:7450']", "bootstrap is empty"},
		{"bootstrap = ['10.20.0.1:7450']\ncell.bases = ['10.20.0.1:7450']", "not one of its bases"},
		{baseConfig + stationConfig, "cannot be both"},
		{baseConfig + "cell.kbit = nan", "channel rate NaN"},
		{baseConfig + "cell.multicast_group = '239.1.1.1'", "is for a station"},
		{baseConfig + "listen = '[::1]:7450'", "must include the IPv4 address"},
		{stationConfig + "cell.kbit = 60", "cell.kbit is for a base"},
		{stationConfig + "cell.multicast_group = '10.20.0.255'", "expected an IPv4 multicast address"},
		{stationConfig + "listen = '10.20.0.7:7450'", "receives no broadcast"},
		{stationConfig + "listen = ':0'", "receives no broadcast"},
		{stationConfig + "pinned = ['10.20.0.1:7450']", "remove it from pinned"},
	} {
		if _, err := parseConfig([]byte(test[0])); err == nil || !strings.Contains(err.Error(), test[1]) {
			t.Errorf("content %q: error %v, expected it to contain %q", test[0], err, test[1])
		}
	}
}

package witness

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func FuzzDirectory(f *testing.F) {
	certificate := credentials.New(1).NewDevice(1, record.LinkClass{UplinkKbit: 100, DownlinkKbit: 100, MTU: 1280}).Certificate
	f.Add(directory{{address: netip.MustParseAddrPort("192.0.2.1:7450"), certificate: certificate}}.encode())
	f.Add([]byte{firstDirectoryVersion, 4, 10, 0, 0, 1, 0, 1, 1, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		d, err := decodeDirectory(body)
		if err != nil {
			return
		}
		if decoded, err := decodeDirectory(d.encode()); err != nil || !reflect.DeepEqual(decoded, d) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, d)
		}
	})
}

func TestEntriesCountAsOneWitnessOnlyOnEvidence(t *testing.T) {
	a, b, c := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("[2001:db8::1]:1"), netip.MustParseAddrPort("192.0.2.3:1")
	for name, test := range map[string]struct {
		entries  [][]netip.AddrPort
		devices  map[netip.AddrPort]linkKey
		expected int
	}{
		"silent addresses":           {[][]netip.AddrPort{{a}, {b}}, nil, 2},
		"addresses of one device":    {[][]netip.AddrPort{{a}, {b}}, map[netip.AddrPort]linkKey{a: {1}, b: {1}}, 1},
		"name and its address":       {[][]netip.AddrPort{{a, b}, {a}, {c}}, nil, 2},
		"name of two listed devices": {[][]netip.AddrPort{{a, c}, {a}, {c}}, nil, 2},
		"overlapping names":          {[][]netip.AddrPort{{a, b}, {b, c}}, nil, 2},
		"unresolved names":           {[][]netip.AddrPort{nil, nil, {a, b}}, map[netip.AddrPort]linkKey{a: {1}}, 3},
		"name of two devices":        {[][]netip.AddrPort{{a, b}, {c}}, map[netip.AddrPort]linkKey{a: {1}, b: {2}}, 3},
	} {
		if count := countDevices(test.entries, test.devices); count != test.expected {
			t.Errorf("%s: count %d, expected %d", name, count, test.expected)
		}
	}
}

func TestDamagedDirectoryNamesNoWitness(t *testing.T) {
	certificate := credentials.New(1).NewDevice(1, record.LinkClass{UplinkKbit: 100, DownlinkKbit: 100, MTU: 1280}).Certificate
	encoded := AddEnrolled(nil, []Enrolled{{"192.0.2.1:7450", certificate}, {"witness.example:7450", certificate}})
	if d, err := decodeDirectory(encoded); err != nil || len(d) != 2 {
		t.Fatalf("%d witnesses with error %v, expected 2", len(d), err)
	}
	for bitIndex := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		if d, err := decodeDirectory(damaged); err == nil || d != nil {
			t.Errorf("bit %d: %d witnesses with error %v, expected only an error", bitIndex, len(d), err)
		}
	}
}

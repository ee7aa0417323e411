package overlay

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

func TestSavedRegistryAnswersInTheFamiliesOfTheQuery(t *testing.T) {
	newOverlay := func() *Overlay {
		return &Overlay{config: Config{Random: rand.New(rand.NewPCG(1, 1))}, admission: admission{limit: 10}}
	}
	original, restored, class := newOverlay(), newOverlay(), link.AccessEstimate{IsPublic: true, IsRelay: true}
	for serial, address := range []string{"192.0.2.1:7450", "192.0.2.2:7450", "[2001:db8::3]:7450"} {
		var alternate *netip.AddrPort
		if serial == 0 {
			alternate = new(netip.MustParseAddrPort("[2001:db8::1]:7450"))
		}
		original.getRegistry().register(0, descriptor{address: netip.MustParseAddrPort(address), serial: uint32(serial)}, alternate, class)
	}
	if err := restored.restoreState(0, original.encodeState(0)); err != nil {
		t.Fatal(err)
	}
	for families, expected := range map[addressFamilies][]string{
		{}:                {"192.0.2.1:7450", "192.0.2.2:7450", "[2001:db8::3]:7450"},
		{lacksIPv6: true}: {"192.0.2.1:7450", "192.0.2.2:7450"},
		{lacksIPv4: true}: {"[2001:db8::1]:7450", "[2001:db8::3]:7450"},
	} {
		var addresses []string
		for _, d := range restored.getRegistry().buildAnswer(0, 9, families, sampleSizes).descriptors {
			addresses = append(addresses, d.address.String())
		}
		if slices.Sort(addresses); !slices.Equal(addresses, expected) {
			t.Errorf("%+v: addresses %q, expected %q", families, addresses, expected)
		}
	}
}

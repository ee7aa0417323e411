package enrollment

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// namedAddress is a bootstrap entry of the form NAME@HOST:PORT.
type namedAddress struct{ name, address string }

// splitBootstrap returns the distinct addresses of entries, and the entries that name their device.
func splitBootstrap(entries []string) (addresses []string, named []namedAddress) {
	for _, address := range entries {
		if index := strings.LastIndexByte(address, '@'); index >= 0 {
			named = append(named, namedAddress{name: address[:index], address: address[index+1:]})
			address = address[index+1:]
		}
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses, named
}

// resolveWitnesses finds the certificates of the named bootstrap peers. It follows the signing, since they may be
// among the devices that are being enrolled.
func (i *Issuer) resolveWitnesses() error {
	i.enrolledWitnesses = nil
	for index, entry := range i.namedAddresses {
		device := i.roster.FindByName(entry.name)
		if device == nil || device.Issued == nil {
			return fmt.Errorf("bootstrap peer %q has no certificate in %s; enroll it first, or give %s without a name",
				entry.name, i.RosterPath, entry.address)
		}
		isOtherDevice := func(other namedAddress) bool {
			return other.address == entry.address && i.roster.FindByName(other.name) != device
		}
		if _, err := netip.ParseAddrPort(entry.address); err == nil && slices.ContainsFunc(i.namedAddresses[:index], isOtherDevice) {
			return fmt.Errorf("bootstrap address %s is given for %q and for another device; only a host name can lead to several",
				entry.address, entry.name)
		}
		i.enrolledWitnesses = append(i.enrolledWitnesses, witness.Enrolled{Address: entry.address, Certificate: device.Issued})
	}
	return nil
}

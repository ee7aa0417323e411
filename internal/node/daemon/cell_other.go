//go:build !linux

package daemon

import (
	"errors"
	"net/netip"
)

func configureMulticast(batchSocket, netip.Addr, []netip.Addr, joinedInterfaces) error {
	return errors.ErrUnsupported
}

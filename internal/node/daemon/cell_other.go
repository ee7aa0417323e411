//go:build !linux

package daemon

import (
	"errors"
	"net/netip"
)

func configureMulticast(batchSocket, netip.Addr, []netip.Addr) error { return errors.ErrUnsupported }

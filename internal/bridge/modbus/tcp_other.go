//go:build !linux

package modbus

import (
	"net"
	"time"
)

// limitRetransmissions does nothing, so only the closing of socket ends its retransmissions.
func limitRetransmissions(*net.TCPConn, time.Duration) error { return nil }

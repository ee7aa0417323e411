//go:build !linux

package unixsocket

import "net"

// WatchPeer returns a function that reports false, since the peer's process is unknown on this operating system.
func WatchPeer(net.Conn) (isAlive func() bool) { return func() bool { return false } }

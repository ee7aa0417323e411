// Package unixsocket listens on and dials Unix sockets whose paths may exceed
// the length limit of a socket address.
package unixsocket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"marrowbasin.example/quorumcast/internal/osutil/ownership"
)

// maxAddressLength is the longest path that fits sun_path on Linux and macOS.
const maxAddressLength = 103

// Listen creates a socket at path that its owner and group may connect to. It
// replaces a stale socket, so the caller must hold a lock that excludes other
// listeners. Closing the listener leaves the file in place.
func Listen(path string) (net.Listener, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var listener *net.UnixListener
	err := withShortAddress(path, func(address string) (err error) {
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: address})
		return err
	})
	if err != nil {
		return nil, err
	}
	// The bound address may name a file descriptor that has been closed since.
	listener.SetUnlinkOnClose(false)
	if err := os.Chmod(path, 0o660); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	ownership.InheritFromParent(path)
	return listener, nil
}

// Dial connects to the socket at path.
func Dial(ctx context.Context, path string) (connection net.Conn, err error) {
	err = withShortAddress(path, func(address string) (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, "unix", address)
		return err
	})
	return connection, err
}

// withShortAddress calls use with an address for path that is valid during the
// call. A long path is reached through a descriptor of its directory.
func withShortAddress(path string, use func(address string) error) error {
	path, err := filepath.Abs(path) // A leading '@' would select the abstract namespace.
	if err != nil {
		return err
	}
	if len(path) <= maxAddressLength {
		return use(path)
	}
	if runtime.GOOS != "linux" {
		return fmt.Errorf("socket path %s has %d bytes, limit %d; use a shorter directory", path, len(path), maxAddressLength)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer func() { _ = directory.Close() }()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path)))
}

package keyfile

import (
	"net"
	"path/filepath"
	"strings"

	"github.com/Microsoft/go-winio"
)

const (
	namedPipePrefix = `\\.\pipe\`
	// defaultAgentAddress belongs to the ssh-agent service of OpenSSH for Windows.
	defaultAgentAddress = namedPipePrefix + "openssh-ssh-agent"
)

// dialAgent connects to address, which is a named pipe or a Unix socket.
func dialAgent(address string) (net.Conn, error) {
	address = filepath.FromSlash(address)
	if strings.HasPrefix(address, namedPipePrefix) {
		return winio.DialPipe(address, nil)
	}
	return net.Dial("unix", address)
}

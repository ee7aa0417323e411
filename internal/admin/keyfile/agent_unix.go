//go:build unix

package keyfile

import "net"

// defaultAgentAddress is empty: only SSH_AUTH_SOCK locates the agent.
const defaultAgentAddress = ""

func dialAgent(address string) (net.Conn, error) { return net.Dial("unix", address) }

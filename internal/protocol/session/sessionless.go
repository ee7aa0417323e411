package session

// IsSessionless reports whether datagram has the type of a handshake initiation or of a signal. It authenticates nothing.
func IsSessionless(datagram []byte) bool {
	return IsInitiation(datagram) || len(datagram) > 0 && datagram[0] == typeSignal
}

//go:build !linux

package daemon

func newBatchSocket(socket Socket) (batchSocket, error) {
	return &portableSocket{socket: socket}, nil
}

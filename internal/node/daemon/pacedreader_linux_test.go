package daemon

import (
	"errors"
	"net"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

func TestSocketPollsUnderAFloodAndWaitsAgainAfterIt(t *testing.T) {
	t.Parallel()
	connection, err := listenUDP("127.0.0.1:0")
	requireSuccess(t, err)
	batch := []datagram{{address: connection.LocalAddr().(*net.UDPAddr).AddrPort(), data: []byte{1}}}
	opened, err := newBatchSocket(connection)
	requireSuccess(t, err)
	socket := opened.(*linuxSocket)
	defer time.AfterFunc(liveDeadline, func() { _ = socket.Close() }).Stop()
	exchangeDatagram := func() {
		socket.sendBatch(batch)
		_, err := socket.receiveBatch()
		requireSuccess(t, err)
	}
	socket.wakeUpBudget = wire.NewBudget(0.001, 3)
	for index := range 5 {
		if exchangeDatagram(); (socket.getPollInterval() > 0) != (index >= 3) {
			t.Fatalf("datagram %d: poll interval %s with a budget of 3 wake-ups", index, socket.getPollInterval())
		}
	}

	result := make(chan error)
	go func() {
		_, err := socket.receiveBatch()
		result <- err
	}()
	for isWatched := false; !isWatched; time.Sleep(time.Millisecond) {
		socket.mutex.Lock()
		isWatched = socket.watchedFile != nil || socket.isClosed
		socket.mutex.Unlock()
	}
	socket.sendBatch(batch)
	requireSuccess(t, <-result)
	if socket.getPollInterval() != 0 {
		t.Errorf("poll interval %s after the flood, expected 0", socket.getPollInterval())
	}

	requireSuccess(t, socket.Close())
	if _, err := socket.receiveBatch(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("error %v after Close, expected %v", err, net.ErrClosed)
	}
}

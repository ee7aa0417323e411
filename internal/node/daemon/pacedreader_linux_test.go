package daemon

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// openLoopbackSocket returns a socket, and a batch of one datagram to that socket.
func openLoopbackSocket(t *testing.T) (*linuxSocket, []datagram) {
	t.Helper()
	connection, err := listenUDP("127.0.0.1:0")
	requireSuccess(t, err)
	batch := []datagram{{address: connection.LocalAddr().(*net.UDPAddr).AddrPort(), data: []byte{1}}}
	opened, err := newBatchSocket(connection)
	requireSuccess(t, err)
	timeout := time.AfterFunc(liveDeadline, func() { _ = opened.Close() })
	t.Cleanup(func() {
		timeout.Stop()
		_ = opened.Close()
	})
	return opened.(*linuxSocket), batch
}

func TestSocketPollsWhileBusyAndWaitsAgainAfterwards(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		floodBurst          float64
		batchDelay          time.Duration
		expectedWakeUpCount int
		expectedMinDelay    time.Duration
	}{
		"flood":              {2, 0, 3, maxFloodPollInterval},
		"frequent datagrams": {floodBurst, time.Hour, batchWakeUpBurst + 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			socket, batch := openLoopbackSocket(t)
			socket.floodBudget = wire.NewBudget(0.001, test.floodBurst)
			exchangeDatagrams := func(sent []datagram, expectsPolling bool) {
				t.Helper()
				socket.sendBatch(sent)
				for receivedCount := -1; receivedCount < len(sent); {
					received, err := socket.receiveBatch(test.batchDelay)
					requireSuccess(t, err)
					receivedCount = len(received)
				}
				if socket.isPolling() != expectsPolling {
					t.Fatalf("isPolling is %t, expected %t", socket.isPolling(), expectsPolling)
				}
			}
			for index := range test.expectedWakeUpCount + 2 {
				exchangeDatagrams(batch, index >= test.expectedWakeUpCount)
			}
			if delay := socket.getMinBatchDelay(); delay != test.expectedMinDelay {
				t.Errorf("minimum batch delay %s, expected %s", delay, test.expectedMinDelay)
			}
			exchangeDatagrams(nil, false)
			socket.origin = socket.origin.Add(-24 * time.Hour) // refills the budgets
			exchangeDatagrams(batch, false)

			requireSuccess(t, socket.Close())
			if _, err := socket.receiveBatch(0); !errors.Is(err, net.ErrClosed) {
				t.Errorf("error %v after Close, expected %v", err, net.ErrClosed)
			}
		})
	}
}

func TestCloseEndsPolling(t *testing.T) {
	t.Parallel()
	socket, _ := openLoopbackSocket(t)
	socket.stopWatching()
	requireSuccess(t, socket.Close())
	if _, err := socket.receiveBatch(time.Hour); !errors.Is(err, net.ErrClosed) {
		t.Errorf("error %v after Close, expected %v", err, net.ErrClosed)
	}
}

func TestDatagramAgeCoversItsWaitInTheSocket(t *testing.T) {
	t.Parallel()
	const waitDuration = 30 * time.Millisecond
	socket, batch := openLoopbackSocket(t)
	// The kernel turns timestamps on asynchronously. If it never does, the socket's timeout fails the test.
	for age := time.Duration(0); age < waitDuration; {
		sentAt := time.Now()
		socket.sendBatch(batch)
		time.Sleep(waitDuration)
		received, err := socket.receiveBatch(0)
		requireSuccess(t, err)
		if age = received[0].age; age > time.Since(sentAt) {
			t.Fatalf("age %s, but the datagram was sent %s ago", age, time.Since(sentAt))
		}
	}
}

func TestComputeAge(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		arrival  unix.Timespec
		readAt   time.Time
		expected time.Duration
	}{
		"across a second":       {unix.Timespec{Sec: 9, Nsec: 999e6}, time.Unix(10, 2e6), 3 * time.Millisecond},
		"clock stepped back":    {unix.Timespec{Sec: 20}, time.Unix(10, 0), 0},
		"32-bit time from 2038": {unix.Timespec{Sec: -1 << 31}, time.Unix(1<<31, 1e6), time.Millisecond},
	} {
		if age := computeAge(&test.arrival, test.readAt); age != test.expected {
			t.Errorf("%s: age %s, expected %s", name, age, test.expected)
		}
	}
}

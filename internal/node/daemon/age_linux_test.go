package daemon

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestForwardStepOfTheWallClockAgesNoDatagram(t *testing.T) {
	t.Parallel()
	var ages ageLimiter
	for _, reading := range []struct{ now, offset, expected time.Duration }{
		{0, time.Hour, 0},
		{5 * time.Second, time.Hour + time.Microsecond, 5 * time.Second},
		{6 * time.Second, time.Minute, 6 * time.Second},
		{7 * time.Second, time.Minute + time.Second, 0},
		{9 * time.Second, time.Minute + time.Second, 2 * time.Second},
	} {
		if maxAge := ages.getMaxAge(reading.now, (reading.now + reading.offset).Nanoseconds()); maxAge != reading.expected {
			t.Errorf("at %v with offset %v: maximum age %v, expected %v", reading.now, reading.offset, maxAge, reading.expected)
		}
	}
}

func TestFirstDatagramAfterAnOverflowReportsTheDrop(t *testing.T) {
	t.Parallel()
	socket, batch := openLoopbackSocket(t)
	requireSuccess(t, socket.unwatched.Control(func(descriptor uintptr) {
		requireSuccess(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 1))
	}))
	countDrops := func(sentCount int) (dropCount int) {
		for range sentCount {
			socket.sendBatch(batch)
		}
		for {
			received, err := socket.receiveBatch(0)
			requireSuccess(t, err)
			for _, d := range received {
				if d.followsDrop {
					dropCount++
				}
			}
			if len(received) > 0 {
				return dropCount
			}
		}
	}
	if before, after, later := countDrops(datagramBatchSize), countDrops(1), countDrops(1); before != 0 || after != 1 || later != 0 {
		t.Errorf("%d, %d and %d datagrams follow a drop, expected only the first one after the overflow", before, after, later)
	}
}

package doctor

import (
	"os"
	"strconv"
	"strings"

	"marrowbasin.example/quorumcast/internal/node/daemon"
)

const maxReceiveBufferPath = "/proc/sys/net/core/rmem_max"

// host is what the operating system says about this machine.
type host struct {
	isClockSynchronized bool
	// maxReceiveBufferSize is the kernel's limit for a socket, or 0 if it states none.
	maxReceiveBufferSize int
}

func examineHost() host {
	text, _ := os.ReadFile(maxReceiveBufferPath) // Only Linux has this file.
	size, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return host{isClockSynchronized: daemon.IsClockSynchronized(), maxReceiveBufferSize: size}
}

// checkTimeSource only warns, since the witnesses normally supply the time.
func (r *report) checkTimeSource(h host, isClockTrusted bool) {
	if !h.isClockSynchronized && !isClockTrusted {
		r.add(checkClock, LevelWarning, "the witnesses are this peer's only source of time, so after a start without them, "+
			"commands and orders with an expiry wait; run an NTP or GNSS client, or set clock.trusted if the clock is reliable")
	}
}

// checkSocketBuffer warns only at a peer that many others contact at once. The default limit holds a station's bursts.
func (r *report) checkSocketBuffer(h host, isBusy bool) {
	if size := h.maxReceiveBufferSize; isBusy && size != 0 && size < daemon.SocketBufferSize {
		r.add(checkLink, LevelWarning, "net.core.rmem_max caps the socket's receive buffer at %d KiB instead of %d KiB, so bursts "+
			"lose packets; run 'sysctl -w net.core.rmem_max=%d', save that in /etc/sysctl.d, and restart the daemon",
			size>>10, daemon.SocketBufferSize>>10, daemon.SocketBufferSize)
	}
}

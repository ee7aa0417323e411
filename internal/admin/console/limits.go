package console

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// Limits of requests. Sizes are in bytes.
const (
	maxHeaderSize    = 16 << 10
	maxSmallBodySize = 16 << 10
	// maxRecordBodySize admits a full batch with the signatures of every administrator.
	maxRecordBodySize = 16 << 20
	maxScopeBodySize  = 2 << 20
	headerTimeout     = 10 * time.Second
	// transferTimeout bounds the reading of a body, the work on it, and each write to a stream.
	transferTimeout = time.Minute
	responseTimeout = 3 * transferTimeout

	maxConnectionCount       = 2048
	maxSourceConnectionCount = 256
	// These apply to each caller. Before the login, the source address is the caller.
	maxConcurrentRequestCount = 32
	maxWindowRequestCount     = 2000
	rateWindow                = 10 * time.Second
	// maxAnonymousCallerCount bounds the table of one rateWindow.
	maxAnonymousCallerCount = 10000
)

// limiter counts connections and requests. The zero value is ready.
type limiter struct {
	mutex                          sync.Mutex
	connectionCount                int
	connectionCounts               map[string]int
	concurrentCounts, windowCounts map[Caller]int
	windowStart                    time.Time
}

// getSourceName returns the IPv4 address or the IPv6 network of HOST:PORT.
func getSourceName(remoteAddress string) string {
	source, _ := netip.ParseAddrPort(remoteAddress)
	network, _ := source.Addr().Unmap().Prefix(min(source.Addr().Unmap().BitLen(), 64))
	return network.String()
}

func addCount[Key comparable](counts *map[Key]int, key Key, change int) int {
	if *counts == nil {
		*counts = map[Key]int{}
	}
	count := (*counts)[key] + change
	if (*counts)[key] = count; count == 0 {
		delete(*counts, key)
	}
	return count
}

// trackConnection closes a new connection that exceeds a limit.
func (l *limiter) trackConnection(connection net.Conn, state http.ConnState) {
	change := map[http.ConnState]int{http.StateNew: 1, http.StateClosed: -1}[state]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connectionCount += change
	sourceCount := addCount(&l.connectionCounts, getSourceName(connection.RemoteAddr().String()), change)
	if change > 0 && (sourceCount > maxSourceConnectionCount || l.connectionCount > maxConnectionCount) {
		_ = connection.Close() // Nothing has been written to it.
	}
}

// admitRequest must be followed by finishRequest if it returns nil.
func (l *limiter) admitRequest(caller Caller) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.windowStart) > rateWindow {
		l.windowStart, l.windowCounts = time.Now(), nil
	}
	isTableFull := caller.Role == roleAnonymous && len(l.windowCounts) >= maxAnonymousCallerCount
	if isTableFull || l.concurrentCounts[caller] >= maxConcurrentRequestCount || addCount(&l.windowCounts, caller, 1) > maxWindowRequestCount {
		return client.NewError(client.CodeRateLimited, "too many requests of %s; the limits are %d at once and %d in %s",
			caller.Name, maxConcurrentRequestCount, maxWindowRequestCount, rateWindow)
	}
	addCount(&l.concurrentCounts, caller, 1)
	return nil
}

func (l *limiter) finishRequest(caller Caller) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	addCount(&l.concurrentCounts, caller, -1)
}

package process

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/tunnel"
)

const tunnelListenerCount = 3

// startTunnelListeners starts the peers 1 to tunnelListenerCount as witnesses, and returns the configuration of a station.
func (c *cluster) startTunnelListeners() (config string) {
	config = withoutLANDiscovery + `bootstrap = ["10.0.0.1:7450", "10.0.0.2:7450", "10.0.0.3:7450"]` + "\n"
	for index := 1; index <= tunnelListenerCount; index++ {
		c.startHost(index, config+`tunnel.listen = ":443"`, fmt.Sprintf("10.0.0.%d/24", index))
	}
	return config
}

// setUDPBlocked drops or passes the UDP of host 0, in both directions.
func setUDPBlocked(t testing.TB, isBlocked bool) {
	action := map[bool]string{true: "add", false: "delete"}[isBlocked]
	runShell(t, "ip -n host0 rule %s ipproto udp blackhole", action)
	for index := 1; index <= tunnelListenerCount; index++ {
		runShell(t, "ip -n host%d rule %s ipproto udp to 10.0.0.10 blackhole", index, action)
	}
}

// waitForPath waits until the first peer is synchronized, and all its neighbors use path.
func (c *cluster) waitForPath(path client.Path) {
	c.t.Helper()
	requireSuccess(c.t, c.Peers[0].WaitForStatus(newContext(c.t, catchUpDeadline), func(status client.Status) bool {
		isTunneled := path == client.PathTCP
		return status.Link.Path == path && status.Synchronized && status.NeighborCount >= 2 && (status.Link.Role == "leaf") == isTunneled &&
			!slices.ContainsFunc(status.Neighbors, func(n client.Neighbor) bool { return n.Responsive && n.Tunneled != isTunneled })
	}))
}

// requireStartAndPublication publishes at the first peer, and waits until no order there awaits the witnesses.
func (c *cluster) requireStartAndPublication(payload []byte) {
	c.t.Helper()
	c.publishOrder(c.Peers[0], c.newOrder("valve", payload))
	c.waitForConvergence(catchUpDeadline)
	requireSuccess(c.t, c.Peers[0].WaitForStatus(newContext(c.t, liveDeadline), func(status client.Status) bool {
		return len(status.Evidence.Awaited) == 0
	}))
}

func TestPeerWithoutUDPUsesTunnelsAndReturns(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := enrollCluster(t, 1+tunnelListenerCount)
	c.startHost(0, c.startTunnelListeners(), "10.0.0.10/24")
	station := c.Peers[0]
	restart := func() { requireSuccess(t, station.Start(newContext(t, liveDeadline))) }
	c.waitForPath(client.PathUDP)
	setUDPBlocked(t, true)
	c.requireStartAndPublication([]byte("during the change of the path"))
	c.waitForPath(client.PathTCP)
	for _, command := range []string{"status", "doctor"} {
		if output := runProgram(t, executable, command, "--data", station.Directory); !strings.Contains(output, "TCP (WebSocket") {
			t.Errorf("%s printed %s, expected the path", command, output)
		}
	}

	station.Kill()
	for range 3 {
		c.publishOrder(c.Peers[1], c.newOrder("gate", newRandomPayload(60_000)))
	}
	restart()
	c.requireStartAndPublication(newRandomPayload(60_000))
	runProgram(t, executable, "coverage", "--wait", "--data", station.Directory, "--roster", c.writeRoster(len(c.Peers), nil),
		c.published[len(c.published)-1].ID.String())

	station.Kill()
	requireSuccess(t, os.RemoveAll(datadir.Directory(station.Directory).StorePath()))
	restart()
	c.waitForConvergence(catchUpDeadline)
	c.requireStartAndPublication([]byte("after the wipe"))

	setUDPBlocked(t, false)
	c.waitForPath(client.PathUDP)
	c.requireStartAndPublication([]byte("by UDP"))
}

// startInspectingProxy serves CONNECT to hosts, a map from names to addresses. It ends TLS with a certificate of its own.
// Each connection stalls at times, as on a lossy path.
// busyCount counts the connections that have brought more from a listener than its answer to the upgrade.
func startInspectingProxy(t *testing.T, address string, hosts map[string]string) (busyCount *atomic.Int32) {
	busyCount = new(atomic.Int32)
	tlsConfig, err := tunnel.NewTLSConfig("", "")
	requireSuccess(t, err)
	listener, err := net.Listen("tcp", address)
	requireSuccess(t, err)
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(connection net.Conn) {
		defer func() { _ = connection.Close() }()
		request, err := http.ReadRequest(bufio.NewReader(connection))
		if err != nil || hosts[request.Host] == "" {
			return
		}
		upstream, err := tls.Dial("tcp", hosts[request.Host], &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			return
		}
		defer func() { _ = upstream.Close() }()
		fmt.Fprint(connection, "HTTP/1.1 200 OK\r\n\r\n")
		inspected := tls.Server(connection, tlsConfig)
		goroutines.Go(func() {
			if _, err := io.CopyN(inspected, upstream, 2000); err == nil {
				busyCount.Add(1)
				for ; err == nil; time.Sleep(time.Second) {
					_, err = io.CopyN(inspected, upstream, 30_000)
				}
			}
			_ = inspected.Close()
		})
		_, _ = io.Copy(upstream, inspected)
	}
	goroutines.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			goroutines.Go(func() { relay(connection) })
		}
	})
	return busyCount
}

func TestPeerWithoutRouteOrDNSUsesAnInspectingProxy(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	runShell(t, "ip address add 10.0.0.100/24 dev lan; ip address add 10.9.0.1/24 dev lan")
	busyCount := startInspectingProxy(t, "10.9.0.1:3128", map[string]string{"a.test:443": "10.0.0.1:443", "b.test:443": "10.0.0.2:443", "c.test:443": "10.0.0.3:443"})
	requireSuccess(t, os.Setenv("HTTPS_PROXY", "http://10.9.0.1:3128")) // This process runs no other test.
	c := enrollCluster(t, 1+tunnelListenerCount)
	c.startTunnelListeners()
	c.startHost(0, withoutLANDiscovery+`bootstrap = ["a.test:7450", "b.test:7450", "c.test:7450"]`, "10.9.0.10/24")
	c.waitForPath(client.PathTCP)
	c.requireStartAndPublication(newRandomPayload(60_000))
	waitUntil(t, "the tunnels have used more than two connections each", func() bool {
		c.publishOrder(c.Peers[1], c.newOrder("gate", newRandomPayload(60_000)))
		c.waitForConvergence(liveDeadline)
		return busyCount.Load() > 2*tunnelListenerCount
	})
}

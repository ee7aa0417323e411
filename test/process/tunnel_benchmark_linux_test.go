package process

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

const (
	tunnelPathDelay = 40 * time.Millisecond
	tunnelTimeout   = 10 * time.Minute
)

// BenchmarkLossyTunnel runs a station without UDP against the kernel's Reno, at 20% loss in each direction and a round trip
// of 80 ms. Each case takes a few minutes. Run it with -benchtime 1x -timeout 1h.
func BenchmarkLossyTunnel(b *testing.B) {
	b.Run("one_listener", func(b *testing.B) { measureLossyTunnel(b, 1, false) })
	b.Run("three_listeners", func(b *testing.B) { measureLossyTunnel(b, 3, false) })
	b.Run("tinyproxy", func(b *testing.B) { measureLossyTunnel(b, 1, true) })
}

func openTUN(t testing.TB, name string) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	requireSuccess(t, err)
	request, err := unix.NewIfreq(name)
	requireSuccess(t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	requireSuccess(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	device := os.NewFile(uintptr(descriptor), name)
	t.Cleanup(func() { _ = device.Close() })
	return device
}

// forwardTCP passes TCP over IPv4 with loss and delay until source is closed, since not every kernel has netem.
func forwardTCP(target, source *os.File) {
	frames := make(chan radioFrame, maxFramesInFlight)
	defer close(frames)
	go func() {
		for frame := range frames {
			time.Sleep(time.Until(frame.arrivesAt))
			_, _ = target.Write(frame.data) // A failure is one more loss.
		}
	}()
	packet := make([]byte, 1<<16)
	for size, err := source.Read(packet); err == nil; size, err = source.Read(packet) {
		if packet[0]>>4 == 4 && packet[9] == unix.IPPROTO_TCP && 100*rand.Float64() >= lossPercent {
			frames <- radioFrame{bytes.Clone(packet[:size]), time.Now().Add(tunnelPathDelay)}
		}
	}
}

func measureLossyTunnel(b *testing.B, listenerCount int, usesProxy bool) {
	if usesProxy {
		requireProgram(b, "tinyproxy")
	}
	if !enterBenchmarkNamespaces(b) {
		return
	}
	const useReno = "sysctl -qw net.ipv4.tcp_congestion_control=reno"
	near, far := openTUN(b, "near"), openTUN(b, "far")
	go forwardTCP(near, far)
	go forwardTCP(far, near)
	runShell(b, `%s; sysctl -qw net.ipv4.ip_forward=1; ip address add 10.0.0.100/24 dev lan; ip address add 10.9.0.1/24 dev near; ip link set near up
		ip netns add station; ip link set far netns station; ip -n station address add 10.9.0.10/24 dev far; ip -n station link set far up
		ip -n station route add default via 10.9.0.1; ip netns exec station %[1]s`, useReno)
	c := enrollProgram(b, localcluster.Options{Executable: executable, PeerCount: 1 + tunnelListenerCount})
	config := withoutLANDiscovery + `bootstrap = ["10.0.0.1:7450", "10.0.0.2:7450", "10.0.0.3:7450"]` + "\n"
	for index := 1; index <= tunnelListenerCount; index++ {
		c.startHost(index, config+map[bool]string{true: `tunnel.listen = ":443"`}[index <= listenerCount], fmt.Sprintf("10.0.0.%d/24", index))
		runShell(b, "ip -n host%d route add default via 10.0.0.100; ip netns exec host%[1]d %s", index, useReno)
	}
	if usesProxy {
		path := b.TempDir() + "/tinyproxy.conf"
		requireSuccess(b, os.WriteFile(path, []byte("Port 8888\nListen 10.9.0.1\nTimeout 600\nConnectPort 443\nLogLevel Error\n"), 0o600))
		startProcess(b, exec.Command("tinyproxy", "-d", "-c", path))
		runShell(b, "ip -n station route delete default")
		b.Setenv("HTTPS_PROXY", "http://10.9.0.1:8888")
	}
	directory := datadir.Directory(c.Peers[0].Directory)
	requireSuccess(b, os.WriteFile(directory.ConfigPath(), []byte(config), 0o600))
	station := localcluster.NewPeer(c.Peers[0].Certificate, string(directory), datadir.DefaultListenAddress,
		"nsenter", "--net=/run/netns/station", executable, "run", "--data", string(directory))
	c.Peers[0], station.Client.SkipsConfirmation = station, true
	requireSuccess(b, station.Start(newContext(b, liveDeadline)))
	requireSuccess(b, station.WaitForStatus(newContext(b, tunnelTimeout), func(status client.Status) bool { return status.Synchronized }))
	time.Sleep(time.Minute) // The tunnels are idle again.
	c.measureTunneledOrders("small orders to the station", c.Peers[1], station, 20, 256)
	c.measureTunneledOrders("64 KiB to the station", c.Peers[1], station, 12, 64<<10)
	c.measureTunneledOrders("64 KiB from the station", station, c.Peers[1], 6, 64<<10)

	station.Kill()
	requireSuccess(b, os.RemoveAll(directory.StorePath()))
	for range 100 {
		c.publishOrder(c.Peers[1], c.newOrder(fmt.Sprint("subject-", len(c.published)), newRandomPayload(12_000)))
	}
	time.Sleep(liveDeadline)
	startTime := time.Now()
	requireSuccess(b, station.Start(newContext(b, liveDeadline)))
	time.Sleep(3 * time.Second)
	c.measureTunneledOrders("64 KiB during the catch-up", c.Peers[1], station, 6, 64<<10)
	fmt.Printf("catch-up of 2.8 MB from an empty disk: %.1f s\n", time.Since(startTime).Seconds())
}

// measureTunneledOrders publishes 50 orders a minute at source, waits until target has all orders, and prints their times to its log.
func (c *cluster) measureTunneledOrders(name string, source, target *localcluster.Peer, orderCount, payloadSize int) {
	publishedAt, ticks := map[string]time.Time{}, time.Tick(time.Minute/50)
	for range orderCount {
		<-ticks
		order := c.newOrder(fmt.Sprint("subject-", len(c.published)), newRandomPayload(payloadSize))
		publishedAt[order.ID.String()] = time.Now()
		c.publishOrder(source, order)
	}
	requireSuccess(c.t, target.WaitForStatus(newContext(c.t, tunnelTimeout), func(status client.Status) bool {
		return status.OrderCount == uint64(len(c.published))
	}))
	var latencies []time.Duration
	for _, order := range readLog(c.t, target) {
		if startTime, isMeasured := publishedAt[order.ID]; isMeasured {
			latencies = append(latencies, order.DeliveredAt.Sub(startTime))
		}
	}
	slices.Sort(latencies)
	fmt.Printf("%s: median %.1f s, worst %.1f s\n", name, latencies[len(latencies)/2].Seconds(), slices.Max(latencies).Seconds())
}

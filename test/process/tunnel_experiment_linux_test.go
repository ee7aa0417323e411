package process

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

// TestExperimentTunnel needs TCPCHECK, DELAY, and the namespaces of 'unshare -Urnm'. PROXY=1 uses tinyproxy, and LISTENERS=3 only the witnesses.
func TestExperimentTunnel(t *testing.T) { runTunnelExperiment(t, enrollCluster(t, 12)) }

// BenchmarkExperimentTunnel uses the real program with 30 days of history. UDP=1 leaves UDP open.
func BenchmarkExperimentTunnel(b *testing.B) {
	c := enrollWithHistory(b, localcluster.Options{PeerCount: 12}, 12, ordinaryHistory)
	runTunnelExperiment(b, c)
	fmt.Println("peak MiB", readPeakResidentMiB(b, c.Peers[0]))
}

func runTunnelExperiment(t testing.TB, c *cluster) {
	runShell(t, "mount -t tmpfs none /run; ip netns add a; ip netns add b")
	startProcess(t, exec.Command(os.Getenv("TCPCHECK"), "path", os.Getenv("DELAY")))
	time.Sleep(time.Second)
	runShell(t, `ip link set tuna netns a; ip link set tunb netns b; ip -n a address add 10.0.0.100/24 dev tuna
for i in $(seq 1 12); do ip -n b address add 10.0.0.$i/24 dev tunb; done
for n in a b; do ip -n $n link set lo up; ip -n $n link set tun$n up; ip netns exec $n sysctl -qw net.ipv4.tcp_congestion_control=reno; done`)
	rules := "meta l4proto udp drop"
	if os.Getenv("PROXY") != "" {
		rules = "tcp dport != 8888 drop; " + rules
		path := t.TempDir() + "/tinyproxy.conf"
		requireSuccess(t, os.WriteFile(path, []byte("Port 8888\nListen 10.0.0.12\nTimeout 600\nMaxClients 100\nConnectPort 443\nLogLevel Error\n"), 0o600))
		startProcess(t, exec.Command("nsenter", "--net=/run/netns/b", "tinyproxy", "-d", "-c", path))
		os.Setenv("HTTPS_PROXY", "http://10.0.0.12:8888")
	}
	runShell(t, "ip netns exec a nft 'table inet f { chain o { type filter hook output priority 0; %s; }; chain i { type filter hook input priority 0; meta l4proto udp drop; }; }'", rules)
	if os.Getenv("UDP") != "" {
		runShell(t, "ip netns exec a nft flush ruleset")
	}
	for step := range c.Peers {
		index := (step + 1) % len(c.Peers)
		p, namespace, host := c.Peers[index], "b", fmt.Sprint("10.0.0.", index)
		config := withoutLANDiscovery + `bootstrap = ["10.0.0.1:7450", "10.0.0.2:7450", "10.0.0.3:7450"]` + "\n"
		if index == 0 {
			namespace, host = "a", "10.0.0.100"
			time.Sleep(8 * time.Second)
		} else if index <= 3 || os.Getenv("LISTENERS") != "3" {
			config += fmt.Sprintf("tunnel.listen = %q", host+":443")
		}
		requireSuccess(t, os.WriteFile(datadir.Directory(p.Directory).ConfigPath(), []byte(config), 0o600))
		c.Peers[index] = localcluster.NewPeer(p.Certificate, p.Directory, host+":7450", "nsenter", "--net=/run/netns/"+namespace, c.program, "run", "--data", p.Directory)
		requireSuccess(t, c.Peers[index].Start(newContext(t, liveDeadline)))
		c.Peers[index].Client.SkipsConfirmation = true
	}
	startTime := time.Now()
	requireSuccess(t, c.Peers[0].WaitForStatus(newContext(t, catchUpDeadline), func(s client.Status) bool { return s.Synchronized }))
	fmt.Println("synchronized after", time.Since(startTime))
	var mutex sync.Mutex
	var group sync.WaitGroup
	latencies := map[string][]time.Duration{}
	for index := range 100 {
		from, to, name, size := c.Peers[5], c.Peers[0], "to station", 256
		if index%2 == 1 {
			from, to, name = to, from, "from station"
		}
		if index%10 >= 8 {
			size, name = 65536, name+" 64 KiB"
		}
		order, publishedAt := c.newOrder(fmt.Sprint("s", index), newRandomPayload(size)), time.Now()
		c.publishOrder(from, order)
		group.Go(func() {
			for ctx := newContext(t, catchUpDeadline); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if _, err := to.Client.GetOrder(ctx, order.ID.String()); err == nil {
					break
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies[name] = append(latencies[name], time.Since(publishedAt).Round(10*time.Millisecond))
		})
		time.Sleep(1200*time.Millisecond - time.Since(publishedAt))
	}
	group.Wait()
	for name, values := range latencies {
		slices.Sort(values)
		fmt.Printf("%s: p50 %v p90 %v max %v\n", name, values[len(values)/2], values[len(values)*9/10], values[len(values)-1])
	}
	fmt.Print(runProgram(t, executable, "status", "--data", c.Peers[0].Directory))
}

func TestExperimentTiming(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := enrollCluster(t, 4)
	c.startHost(0, c.startTunnelListeners()+`logging.level = "debug"`, "10.0.0.10/24")
	out, _ := os.Create("/tmp/tunnel/timing.txt")
	timed := func(name string, run func()) {
		start := time.Now()
		run()
		fmt.Fprintln(out, name, time.Since(start))
	}
	c.waitForPath(client.PathUDP)
	time.Sleep(20 * time.Second)
	setUDPBlocked(t, true)
	timed("order after block", func() { c.requireSpread(1, 0) })
	for range 3 {
		time.Sleep(5 * time.Second)
		c.Peers[0].Kill()
		timed("start", func() {
			requireSuccess(t, c.Peers[0].Start(newContext(t, liveDeadline)))
			timed(" tcp", func() {
				_ = c.Peers[0].WaitForStatus(t.Context(), func(s client.Status) bool { return s.Link.Path == client.PathTCP })
			})
			_ = c.Peers[0].WaitForStatus(t.Context(), func(s client.Status) bool { return len(s.Evidence.Awaited) == 0 })
		})
	}
	time.Sleep(20 * time.Second)
	setUDPBlocked(t, false)
	timed("return", func() { c.waitForPath(client.PathUDP) })
}

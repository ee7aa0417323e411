package process

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/record"
)

var flashConsumer = flag.String("consumer", "exec", `consumer of BenchmarkSlowFlash: "exec", "mqtt", "modbus", "go" (QueueApplied) or "go-serial" (Acknowledge)`)

// flashLoad is a series of orders for one station, each of its own subject.
type flashLoad struct {
	name                    string
	syncDelay, interval     time.Duration
	orderCount, payloadSize int
	isCommand               bool
}

// BenchmarkSlowFlash measures the time from publication to handout at a station whose syncs strace delays.
// With single orders, that time divided by the delay is the number of consecutive syncs before a handout.
func BenchmarkSlowFlash(b *testing.B) {
	const slowSync = 450 * time.Millisecond
	for _, load := range []flashLoad{
		{"single_setpoint", slowSync, 5 * time.Second, 3, 200, false},
		{"single_command", slowSync, 5 * time.Second, 3, 200, true},
		{"single_64KiB", slowSync, 5 * time.Second, 3, record.MaxPayloadSize, false},
		{"50_commands_a_minute", slowSync, time.Minute / 50, 50, 200, true},
		{"batch_of_1000_setpoints", 30 * time.Millisecond, 0, 1000, 200, false},
	} {
		b.Run(load.name, func(b *testing.B) { measureFlashLoad(b, load) })
	}
}

func measureFlashLoad(b *testing.B, load flashLoad) {
	c := enrollWithHistory(b, localcluster.Options{PeerCount: 4}, 0, history{})
	requireSuccess(b, c.Start(b.Context(), func() {}))
	c.waitForConvergence(catchUpDeadline)
	station, tracePath := c.restartWithSyncDelay(3, load.syncDelay)
	readHandoutTimes := startTimedConsumer(b, c, station)
	publishTimes := map[string]time.Time{}
	publish := func(subjects ...string) {
		arguments := []string{"publish", "--data", c.Peers[0].Directory, "--local"}
		for _, subject := range subjects {
			header := record.Header{Subject: subject, IssuedAt: time.Now().UnixMilli(), OneShot: load.isCommand}
			if load.isCommand {
				header.ExpiresAt = header.IssuedAt + time.Hour.Milliseconds()
			}
			payload := newRandomPayload(load.payloadSize)
			if *flashConsumer == "modbus" {
				payload = fmt.Appendf(nil, "%*d", load.payloadSize, 1)
			}
			arguments = append(arguments, c.writeRecordFile(c.Network.SignOrder(header, payload).File))
		}
		for _, subject := range subjects {
			publishTimes[subject] = time.Now()
		}
		runProgram(b, c.program, arguments...)
	}
	waitForHandouts := func() {
		for ctx := newContext(b, 2*catchUpDeadline); len(readHandoutTimes()) < len(publishTimes); time.Sleep(100 * time.Millisecond) {
			requireSuccess(b, ctx.Err())
		}
		for previous := -1; previous != countSyncs(b, tracePath); time.Sleep(3 * load.syncDelay) {
			previous = countSyncs(b, tracePath)
		}
	}
	publish("warm-up")
	waitForHandouts()
	initialSyncCount, startTime := countSyncs(b, tracePath), time.Now()
	subjects := make([]string, load.orderCount)
	for index := range subjects {
		if subjects[index] = fmt.Sprint("gate/", index); load.interval > 0 {
			time.Sleep(time.Until(startTime.Add(time.Duration(index) * load.interval)))
			publish(subjects[index])
		}
	}
	if load.interval == 0 {
		publish(subjects...)
	}
	waitForHandouts()
	if trace, _ := os.ReadFile(tracePath); testing.Verbose() {
		b.Logf("syncs, of which those after %.3f count:\n%s", float64(startTime.UnixMilli())/1000, trace)
	}
	var latencies []time.Duration
	handoutTimes := readHandoutTimes()
	for _, subject := range subjects {
		latencies = append(latencies, handoutTimes[subject].Sub(publishTimes[subject]))
	}
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(countSyncs(b, tracePath)-initialSyncCount)/float64(load.orderCount), "syncs/order")
	b.ReportMetric(latencies[len(latencies)/2].Seconds(), "median-handout-s")
	b.ReportMetric(latencies[len(latencies)-1].Seconds(), "slowest-handout-s")
}

// restartWithSyncDelay returns the peer, and the path of a file with a line for each of its syncs.
func (c *cluster) restartWithSyncDelay(peerIndex int, delay time.Duration) (peer *localcluster.Peer, tracePath string) {
	peer, tracePath = c.Peers[peerIndex], filepath.Join(c.t.TempDir(), "syncs")
	requireSuccess(c.t, peer.Stop())
	commandLine := []string{
		requireProgram(c.t, "strace"), "--daemonize", "--follow-forks", "--seccomp-bpf", "--output", tracePath, "--trace=fsync,fdatasync",
		"-ttt", "--decode-fds=path", fmt.Sprint("--inject=fsync,fdatasync:delay_exit=", delay.Microseconds()), c.program, "run", "--data", peer.Directory,
	}
	for _, other := range c.Peers[:peerIndex] {
		commandLine = append(commandLine, "--bootstrap", other.Address)
	}
	peer = localcluster.NewPeer(peer.Certificate, peer.Directory, peer.Address, commandLine...)
	c.Peers[peerIndex] = peer
	requireSuccess(c.t, peer.Start(newContext(c.t, catchUpDeadline)))
	return peer, tracePath
}

func countSyncs(b *testing.B, tracePath string) int {
	trace, err := os.ReadFile(tracePath)
	requireSuccess(b, err)
	return bytes.Count(trace, []byte("sync("))
}

// startTimedConsumer returns a function that reads the time of each subject's handout. A second handout fails the benchmark.
func startTimedConsumer(b *testing.B, c *cluster, station *localcluster.Peer) (readHandoutTimes func() map[string]time.Time) {
	output := &lockedBuffer{}
	startBridge := func(arguments ...string) *process {
		return startProcess(b, exec.Command(c.program, slices.Concat([]string{"consumer", *flashConsumer, "--data", station.Directory, "--name", "gates"}, arguments)...))
	}
	switch *flashConsumer {
	case "exec":
		output = &startBridge("--", "bash", "-c", `echo "$QUORUMCAST_SUBJECT ${EPOCHREALTIME/[.,]/}"`).output
	case "mqtt":
		server := newBroker(b, "allow_anonymous true").start()
		output = &server.subscribe("-F", "%t %U").output
		startBridge("--broker", "mqtt://127.0.0.1:"+server.port)
	case "modbus": // The time is that of the read-back.
		p := newPLC(b, false).start()
		rows := "subject,connection,write,min,max\nwarm-up,tcp://127.0.0.1:" + p.port + ",holding 1000,0,1\n"
		for index := range 1000 {
			rows += fmt.Sprintf("gate/%d,tcp://127.0.0.1:%s,holding %[1]d,0,1\n", index, p.port)
		}
		bridge := startBridge("--map", writeTemporaryFile(b, rows), "--subject", "*")
		return func() map[string]time.Time {
			times := map[string]time.Time{}
			for _, match := range regexp.MustCompile(`time=(\S+) .*"order applied".* subject=(\S+) attempt=1 `).FindAllStringSubmatch(bridge.errorOutput.String(), -1) {
				times[match[2]], _ = time.Parse(time.RFC3339, match[1])
			}
			return times
		}
	default:
		consumer, err := station.Client.OpenConsumer(b.Context(), "gates", client.ConsumerOptions{})
		requireSuccess(b, err)
		var running sync.WaitGroup
		b.Cleanup(running.Wait)
		running.Go(func() { consumeOrders(b.Context(), consumer, output) })
	}
	return func() map[string]time.Time {
		times := map[string]time.Time{}
		for line := range strings.Lines(output.String()) {
			subject, text, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), orderTopicPrefix), " ")
			text = strings.Replace(text, ".", "", 1)
			microseconds, err := strconv.ParseInt(fmt.Sprintf("%.16s", text), 10, 64) // mosquitto_sub prints nanoseconds.
			if _, isRepeated := times[subject]; isRepeated || err != nil {
				b.Fatalf("handout %q is repeated or malformed", line)
			}
			times[subject] = time.UnixMicro(microseconds)
		}
		return times
	}
}

func consumeOrders(ctx context.Context, consumer *client.Consumer, output *lockedBuffer) {
	for delivery, err := consumer.Next(ctx); err == nil; delivery, err = consumer.Next(ctx) {
		fmt.Fprintln(output, delivery.Subject, time.Now().UnixMicro())
		if *flashConsumer == "go" {
			consumer.QueueApplied(delivery)
		} else if consumer.Acknowledge(ctx, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}) != nil {
			return
		}
	}
}

// BenchmarkConcurrentBatches measures eight publish commands of 1,125 orders each at one of three peers. Each must succeed.
func BenchmarkConcurrentBatches(b *testing.B) {
	c := enrollWithHistory(b, localcluster.Options{PeerCount: 3}, 0, history{})
	requireSuccess(b, c.Start(b.Context(), func() {}))
	c.waitForConvergence(catchUpDeadline)
	commands, directory := make([]*exec.Cmd, 8), b.TempDir()
	for index := range 1125 * len(commands) {
		command, path := &commands[index%len(commands)], filepath.Join(directory, fmt.Sprint(index))
		if *command == nil {
			*command = exec.Command(c.program, "publish", "--data", c.Peers[0].Directory)
		}
		(*command).Args = append((*command).Args, path)
		requireSuccess(b, os.WriteFile(path, c.Network.NewOrder(fmt.Sprint("gate/", index), time.Now().UnixMilli(), nil).File.Armor(), 0o600))
	}
	b.ResetTimer()
	var processes []*process
	for _, command := range commands {
		processes = append(processes, startProcess(b, command))
	}
	for _, p := range processes {
		if err := p.waitForExit(); err != nil {
			b.Errorf("publish: %v: %s", err, &p.errorOutput)
		}
	}
}

package process

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	lossPercent     = 20
	liveDeadline    = 30 * time.Second
	catchUpDeadline = 2 * time.Minute
	// programVariable makes the test binary act as the quorumcast program.
	programVariable = "QUORUMCAST_TEST_PROGRAM"
	// These bound the default of -parallel. The tests wait for timers for about 40 minutes in all, so two cores need
	// minParallelCount to stay within the timeout of go test. Beyond maxParallelCount, other packages end last.
	minParallelCount, maxParallelCount = 8, 16
)

var executable string

func TestMain(m *testing.M) {
	if os.Getenv(programVariable) != "" {
		os.Exit(cli.Execute(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	var err error
	if executable, err = os.Executable(); err != nil {
		panic(err)
	}
	for name, value := range map[string]string{programVariable: "1", "GORACE": "halt_on_error=1 atexit_sleep_ms=0"} {
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	_ = flag.Set("test.parallel", strconv.Itoa(min(max(runtime.GOMAXPROCS(0), minParallelCount), maxParallelCount)))
	os.Exit(runWithTemporaryAccount(m))
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireProgram returns the path of a system program. Only CI insists on it.
func requireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s is not installed", name)
	}
	requireSuccess(t, err)
	return path
}

func newContext(t testing.TB, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(liveDeadline); !isSatisfied(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s waiting for %s", liveDeadline, description)
		}
	}
}

// cluster is a localcluster.Cluster that remembers the valid orders it was given.
type cluster struct {
	*localcluster.Cluster
	t         testing.TB
	program   string
	published []credentials.Order
}

func enrollCluster(t testing.TB, peerCount int) *cluster {
	t.Helper()
	return enrollProgram(t, localcluster.Options{Executable: executable, PeerCount: peerCount, LossPercent: lossPercent})
}

func enrollProgram(t testing.TB, options localcluster.Options) *cluster {
	t.Helper()
	options.Directory = t.TempDir()
	enrolled, err := localcluster.Enroll(options)
	requireSuccess(t, err)
	t.Cleanup(func() {
		enrolled.Close()
		if t.Failed() {
			for _, peer := range enrolled.Peers {
				t.Logf("log of %s:\n%s", peer.Certificate.Name, peer.ReadLogTail())
			}
		}
	})
	return &cluster{Cluster: enrolled, t: t, program: options.Executable}
}

// startCluster returns running peers, which are synchronized if there are several.
func startCluster(t testing.TB, peerCount int) *cluster {
	t.Helper()
	c := enrollCluster(t, peerCount)
	requireSuccess(t, c.Start(newContext(t, liveDeadline), func() {}))
	if peerCount > 1 {
		c.waitForConvergence(catchUpDeadline)
	}
	return c
}

// newOrder returns a signed order that is later than every published one.
func (c *cluster) newOrder(subject string, payload []byte) credentials.Order {
	return c.Network.NewOrder(subject, credentials.Epoch+int64(len(c.published)), payload)
}

func (c *cluster) publishOrder(peer *localcluster.Peer, order credentials.Order) credentials.Order {
	c.t.Helper()
	publisher := *peer.Client
	publisher.SkipsConfirmation = publisher.SkipsConfirmation || !c.canConfirm()
	_, err := publisher.Publish(newContext(c.t, liveDeadline), order.File.Armor())
	requireSuccess(c.t, err)
	c.published = append(c.published, order)
	return order
}

// canConfirm reports whether enough peers run to confirm a publication.
func (c *cluster) canConfirm() bool {
	runningCount := len(slices.DeleteFunc(slices.Clone(c.Peers), func(peer *localcluster.Peer) bool { return !peer.IsRunning() }))
	return runningCount >= max(2, min(3, len(c.Peers)))
}

// publishFile runs the publish command at the first peer, and returns its output.
func (c *cluster) publishFile(file *record.File, flags ...string) string {
	c.t.Helper()
	arguments := []string{"publish", "--data", c.Peers[0].Directory, fmt.Sprint("--local=", !c.canConfirm()), c.writeRecordFile(file)}
	return runProgram(c.t, executable, append(arguments, flags...)...)
}

// publishText publishes a new order at the first peer.
func (c *cluster) publishText(subject, payload string) credentials.Order {
	c.t.Helper()
	return c.publishOrder(c.Peers[0], c.newOrder(subject, []byte(payload)))
}

// waitForConvergence requires every log to hold each published order exactly once.
func (c *cluster) waitForConvergence(deadline time.Duration) {
	c.t.Helper()
	ctx := newContext(c.t, deadline)
	for _, peer := range c.Peers {
		requireSuccess(c.t, peer.WaitForStatus(ctx, func(status client.Status) bool {
			return status.Synchronized && status.Healthy && status.OrderCount >= uint64(len(c.published))
		}))
		requireSuccess(c.t, peer.CheckLog(ctx, c.published))
	}
}

func (c *cluster) writeRecordFile(file *record.File) string {
	path := filepath.Join(c.t.TempDir(), "order.qc")
	requireSuccess(c.t, os.WriteFile(path, file.Armor(), 0o600))
	return path
}

func readLog(t testing.TB, peer *localcluster.Peer) (orders []client.Order) {
	t.Helper()
	for order, err := range peer.Client.ReadOrders(t.Context(), "") {
		requireSuccess(t, err)
		orders = append(orders, order)
	}
	return orders
}

func newRandomPayload(size int) []byte {
	payload := make([]byte, size)
	for index := range payload {
		payload[index] = byte(rand.Uint32())
	}
	return payload
}

// runProgram returns the standard output of a command that must succeed.
func runProgram(t testing.TB, path string, arguments ...string) string {
	t.Helper()
	process := startProcess(t, exec.Command(path, arguments...))
	if err := process.waitForExit(); err != nil {
		t.Fatalf("%s %q: %v\n%s%s", path, arguments, err, &process.output, &process.errorOutput)
	}
	return process.output.String()
}

// requireFailure runs a quorumcast command that must fail with expectedMessage.
func requireFailure(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	process := startProcess(t, exec.Command(executable, arguments...))
	if err := process.waitForExit(); err == nil || !strings.Contains(process.errorOutput.String(), expectedMessage) {
		t.Fatalf("quorumcast %q: error %v, message %q, expected a failure with %q", arguments, err, &process.errorOutput, expectedMessage)
	}
}

// process is a child whose output can be read while it runs.
type process struct {
	t                   testing.TB
	command             *exec.Cmd
	output, errorOutput lockedBuffer
	waitForExit         func() error
}

func startProcess(t testing.TB, command *exec.Cmd) *process {
	t.Helper()
	p := &process{t: t, command: command}
	command.Stdout, command.Stderr, command.WaitDelay = &p.output, &p.errorOutput, time.Second
	requireSuccess(t, command.Start())
	p.waitForExit = sync.OnceValue(func() error {
		defer time.AfterFunc(catchUpDeadline, func() { _ = command.Process.Kill() }).Stop()
		return command.Wait()
	})
	t.Cleanup(func() { _ = p.endWithSignal(syscall.SIGKILL) })
	return p
}

func (p *process) endWithSignal(signal syscall.Signal) error {
	_ = p.command.Process.Signal(signal) // Fails only if the process has ended.
	return p.waitForExit()
}

// waitForOutput waits until either output stream contains text.
func (p *process) waitForOutput(text string) {
	p.t.Helper()
	defer func() {
		if p.t.Failed() {
			p.t.Logf("output of %s:\n%s%s", p.command, &p.output, &p.errorOutput)
		}
	}()
	waitUntil(p.t, "output "+text, func() bool { return strings.Contains(p.output.String()+p.errorOutput.String(), text) })
}

type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

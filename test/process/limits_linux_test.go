package process

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
	"marrowbasin.example/quorumcast/record"
)

const memoryCapMiB = 128

// hasRaceDetector reports whether memory figures include the race detector's own, which exceeds memoryCapMiB.
func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func checkPeakMemory(t *testing.T, peer *localcluster.Peer) {
	peakMiB := readPeakResidentMiB(t, peer)
	if t.Logf("peak resident memory: %.0f MiB", peakMiB); peakMiB > memoryCapMiB && !hasRaceDetector() {
		t.Errorf("peak resident memory %.0f MiB, expected at most %d", peakMiB, memoryCapMiB)
	}
}

// restartFirstPeerWith replaces the first peer's program with the words of a command line.
func (c *cluster) restartFirstPeerWith(program ...string) {
	first := c.Peers[0]
	requireSuccess(c.t, first.Stop())
	c.Peers[0] = localcluster.NewPeer(first.Certificate, first.Directory, first.Address,
		append(program, "run", "--data", first.Directory, "--bootstrap", c.Peers[1].Address)...)
	requireSuccess(c.t, c.Peers[0].Start(newContext(c.t, liveDeadline)))
	c.waitForConvergence(catchUpDeadline)
}

// openRequest sends the start of a request to the first peer.
func (c *cluster) openRequest(text string) (connection net.Conn) {
	waitUntil(c.t, "room in the socket's backlog", func() bool {
		connection, _ = unixsocket.Dial(c.t.Context(), datadir.Directory(c.Peers[0].Directory).SocketPath())
		return connection != nil
	})
	c.t.Cleanup(func() { _ = connection.Close() })
	requireSuccess(c.t, connection.SetDeadline(time.Now().Add(catchUpDeadline)))
	fmt.Fprint(connection, text)
	return connection
}

func TestStalledClientsStopNoDeliveryAndNoConsumer(t *testing.T) {
	t.Parallel()
	c := startLosslessPair(t)
	for range 6 { // More than a socket buffer holds.
		c.publishOrder(c.Peers[0], c.newOrder("schedule", newRandomPayload(record.MaxPayloadSize)))
	}
	c.startConsumer("exec", "--subject", "valve", "true")
	const headers = " HTTP/1.1\r\nHost: localhost\r\n"
	for index, stalled := range []struct {
		request string
		count   int
	}{
		{"GET /v1/events" + headers + "\r\n", 300},
		{"GET /v1/orders" + headers + "\r\n", 300},
		{"POST /v1/records" + headers + "Content-Length: 100000\r\n\r\n" + strings.Repeat("x", 99999), 300},
		{"POST /v1/records" + headers + "Content-Length: 10000000\r\n\r\nx", 300},
		{"POST /v1/consumers/test/ack" + headers + "Content-Length: 10\r\n\r\n{", 300},
		{"POST /v1/consumers/test/next" + headers + "Content-Length: 10\r\n\r\n{", 300},
		{"GET /v1/status" + headers + "\r\n", 1500},
		{"GET /v1/status" + headers, 1500},
	} {
		t.Logf("adding %d stalled requests %.30q", stalled.count, stalled.request)
		for range stalled.count {
			c.openRequest(stalled.request)
		}
		c.publishText("valve", "close")
		c.waitForConvergence(liveDeadline)
		c.waitForResults(uint64(index+1), 0)
	}
	checkPeakMemory(t, c.Peers[0])
	requireSuccess(t, c.Peers[0].Stop())
}

func TestReadersBeyondTheMemoryLimitAreAllServed(t *testing.T) {
	t.Parallel()
	c := startLosslessPair(t)
	for range 4 {
		c.publishOrder(c.Peers[0], c.newOrder("schedule", newRandomPayload(20_000)))
	}
	var readers sync.WaitGroup
	for range 100 {
		readers.Go(func() {
			if err := c.Peers[0].CheckLog(t.Context(), c.published); err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
}

func TestLargeBodiesAreRefusedUnderTheMemoryCap(t *testing.T) {
	t.Parallel()
	c := startLosslessPair(t)
	const begin, end = "-----BEGIN QUORUMCAST ROTATION-----\n", "\n-----END QUORUMCAST ROTATION-----\n"
	var senders sync.WaitGroup
	for _, body := range []struct {
		endpoint, prefix, unit, suffix string
		sizeMiB, count, expectedStatus int
	}{
		{"POST /v1/records", begin, "A", end, 11, 4, http.StatusUnprocessableEntity},
		{"POST /v1/rotations", `{"rotation":"` + strings.TrimSpace(begin), "A", strings.TrimSpace(end) + `"}`, 11, 4, http.StatusUnprocessableEntity},
		{"POST /v1/chain/pin", begin, "A", end, 11, 4, http.StatusUnprocessableEntity},
		{"POST /v1/records", begin, "A", end, 4096, 16, http.StatusRequestEntityTooLarge},
		{"POST /v1/surveys", `{"stations":[`, " ", "]}", 4096, 1, http.StatusRequestEntityTooLarge},
		{"PUT /v1/consumers/test", "", " ", "", 4096, 16, http.StatusRequestEntityTooLarge},
	} {
		chunk := bytes.Repeat([]byte(body.unit), 1<<20)
		for range body.count {
			connection := c.openRequest(body.endpoint + " HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n")
			senders.Go(func() {
				writer := httputil.NewChunkedWriter(connection)
				_, err := fmt.Fprint(writer, body.prefix)
				for index := 0; index < body.sizeMiB && err == nil; index++ {
					_, err = writer.Write(chunk)
				}
				fmt.Fprint(writer, body.suffix)
				fmt.Fprint(connection, "0\r\n\r\n")
				if line, err := bufio.NewReader(connection).ReadString('\n'); !strings.HasPrefix(line, fmt.Sprint("HTTP/1.1 ", body.expectedStatus)) {
					t.Errorf("%s with %d MiB: response %q, error %v, expected status %d", body.endpoint, body.sizeMiB, line, err, body.expectedStatus)
				}
			})
		}
	}
	senders.Wait()
	checkPeakMemory(t, c.Peers[0])
	c.publishText("valve", "close")
	c.waitForConvergence(liveDeadline)
}

func TestEndlessFilesAreRefusedUnderTheMemoryCap(t *testing.T) {
	if hasRaceDetector() {
		t.Skip("the race detector does not start under the cap")
	}
	t.Parallel()
	c, workingDirectory := enrollCluster(t, 5), t.TempDir()
	for index, name := range []string{"quorumcast.toml", "chain", "device.cert", "device.key"} {
		requireSuccess(t, os.Truncate(filepath.Join(c.Peers[index].Directory, name), 8<<30))
	}
	runProgram(t, executable, "key", "generate", "--no-passphrase", "--out", filepath.Join(workingDirectory, "key"))
	directory := datadir.Directory(c.Peers[4].Directory)
	var commands []string
	for _, peer := range c.Peers[:4] {
		commands = append(commands, "run --check --data "+peer.Directory)
	}
	for _, input := range []string{datadir.Directory(c.Peers[0].Directory).ConfigPath(), "/dev/zero"} {
		replacer := strings.NewReplacer("INPUT", input, "DIR", string(directory), "CHAIN", directory.ChainPath())
		for _, command := range []string{
			"order create --chain CHAIN --subject a --payload INPUT --out order", "order create --chain INPUT --subject a --payload key.pub --out order",
			"inspect INPUT", "verify --chain CHAIN INPUT", "sign --chain CHAIN --key key --yes INPUT", "merge --out order INPUT INPUT INPUT INPUT",
			"publish --data DIR INPUT", "device install --data DIR INPUT", "coverage --data DIR --roster INPUT 0123456789abcdef",
		} {
			commands = append(commands, replacer.Replace(command))
		}
	}
	for _, arguments := range commands {
		// With cgo, as in a test binary, each thread's whole stack counts as data.
		program := []string{fmt.Sprint("--data=", memoryCapMiB<<20), "--stack=1048576", executable}
		command := exec.Command(requireProgram(t, "prlimit"), append(program, strings.Fields(arguments)...)...)
		command.Dir, command.Env = workingDirectory, append(os.Environ(), "GOMAXPROCS=4")
		expectedCode := 1
		if strings.HasPrefix(arguments, "coverage ") { // Its exit status 1 means that a survey has missed its goal.
			expectedCode = 2
		}
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), "is too large") {
			t.Errorf("%s: %s, output %.200q, expected exit status %d and a refusal of the size", arguments, command.ProcessState, output, expectedCode)
		}
	}
}

func TestBlockedLogOutputStopsNoDeliveryAndNoConsumer(t *testing.T) {
	t.Parallel()
	fifoPath := filepath.Join(t.TempDir(), "log")
	requireSuccess(t, unix.Mkfifo(fifoPath, 0o600))
	fifo, err := unix.Open(fifoPath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	requireSuccess(t, err)
	defer func() { _ = unix.Close(fifo) }()
	for err == nil {
		_, err = unix.Write(fifo, make([]byte, 4096))
	}
	program := []string{"sh", "-c", `exec "$@" >"$0" 2>&1`, fifoPath, executable}
	c := startLosslessPair(t)
	c.restartFirstPeerWith(program...)
	consumer := startProcess(t, exec.Command("sh", append(program[1:], "consumer", "exec", "--data", c.Peers[0].Directory, "--name", "test",
		"sh", "-c", "head -c 2000000 /dev/zero; head -c 2000000 /dev/zero >&2")...))
	for index := range 4 {
		c.publishOrder(c.Peers[index%2], c.newOrder(fmt.Sprint("valve/", index), []byte("close")))
	}
	c.waitForResults(4, 0)
	c.waitForConvergence(liveDeadline)
	requireSuccess(t, consumer.endWithSignal(syscall.SIGTERM))
	requireSuccess(t, c.Peers[0].Stop())
}

func TestFirstStartAsRootDoesNotLockOutTheServiceUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing the user needs root")
	}
	t.Parallel()
	c := enrollProgram(t, localcluster.Options{Executable: executable, PeerCount: 2})
	parent := filepath.Dir(c.Peers[0].Directory)
	runProgram(t, "chown", "-R", "65534:65534", c.Peers[0].Directory)
	runProgram(t, "install", "-m", "755", executable, filepath.Join(parent, "program"))
	runProgram(t, "chmod", "755", parent, filepath.Dir(parent))
	requireSuccess(t, c.Start(newContext(t, liveDeadline), func() {}))
	c.waitForConvergence(catchUpDeadline)
	c.startConsumer("exec", "true")
	c.publishText("valve", "open")
	c.waitForResults(1, 0)
	program := []string{requireProgram(t, "setpriv"), "--reuid=65534", "--regid=65534", "--clear-groups", "--pdeathsig=keep", filepath.Join(parent, "program")}
	runProgram(t, program[0], append(program[1:], "status", "--data", c.Peers[0].Directory)...)
	c.restartFirstPeerWith(program...)
	c.publishText("valve", "close")
	c.waitForResults(2, 0)
}

package process

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
	"marrowbasin.example/quorumcast/record"
)

// checkRelay passes the API of the first peer on to directory. It refuses the checks of a handout until isOpen is closed,
// as a daemon does that has stopped just after the handout.
type checkRelay struct {
	directory          string
	hasRefused, isOpen chan struct{}
	refusalOnce        sync.Once
}

func (c *cluster) startCheckRelay() *checkRelay {
	directory, err := os.MkdirTemp("", "relay") // Keeps the socket address short.
	requireSuccess(c.t, err)
	r := &checkRelay{directory: directory, hasRefused: make(chan struct{}), isOpen: make(chan struct{})}
	source, copied := datadir.Directory(c.Peers[0].Directory), datadir.Directory(directory)
	requireSuccess(c.t, os.Symlink(source.CertificatePath(), copied.CertificatePath()))
	listener, err := net.Listen("unix", copied.SocketPath())
	requireSuccess(c.t, err)
	c.t.Cleanup(func() { _, _ = listener.Close(), os.RemoveAll(directory) })
	go func() {
		for consumer, err := listener.Accept(); err == nil; consumer, err = listener.Accept() {
			go func() {
				defer func() { _ = consumer.Close() }()
				if daemon, err := unixsocket.Dial(c.t.Context(), source.SocketPath()); err == nil {
					go r.copyRequests(daemon.(*net.UnixConn), consumer)
					_, _ = io.Copy(consumer, daemon)
					_ = daemon.Close()
				}
			}()
		}
	}()
	return r
}

func (r *checkRelay) copyRequests(daemon *net.UnixConn, consumer net.Conn) {
	defer func() { _ = daemon.CloseWrite() }()
	for buffer := make([]byte, 1<<16); ; {
		size, err := consumer.Read(buffer)
		if err != nil {
			return
		}
		select {
		case <-r.isOpen:
		default:
			if request := buffer[:size]; bytes.Contains(request, []byte("/handout?")) && !bytes.Contains(request, []byte("id=00000000")) {
				r.refusalOnce.Do(func() { close(r.hasRefused) })
				return
			}
		}
		_, _ = daemon.Write(buffer[:size])
	}
}

func (c *cluster) publishCancellation(subject string) {
	c.publishCurrentOrder(record.Header{Subject: subject, Tombstone: true}, "", 0)
}

func TestCommandThatIsCancelledAfterItsHandoutDoesNotRun(t *testing.T) {
	runCommandThatEndsAfterItsHandout(t, 0, func(c *cluster) { c.publishCancellation("intake/1") })
}

func TestCommandThatExpiresAfterItsHandoutDoesNotRun(t *testing.T) {
	const lifetime = 15 * time.Second
	runCommandThatEndsAfterItsHandout(t, lifetime, func(*cluster) { time.Sleep(lifetime) })
}

// Each consumer is started through the relay, and returns the values that it has applied.
func runCommandThatEndsAfterItsHandout(t *testing.T, lifetime time.Duration, endCommand func(*cluster)) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T, *cluster, string) (getActions func() string){
		"handler": func(_ *testing.T, c *cluster, directory string) func() string {
			return c.startConsumer("exec", "--data", directory, "sh", "-c", `echo "$(cat)"`).output.String
		},
		"Modbus": func(t *testing.T, c *cluster, directory string) func() string {
			p := newPLC(t, false).start()
			mapPath := writeTemporaryFile(t, "subject,connection,write,min,max\nintake/1,tcp://127.0.0.1:"+p.port+",holding 0,0,100\n")
			c.startConsumer("modbus", "--data", directory, "--map", mapPath)
			return p.output.String
		},
		"MQTT bridge": func(t *testing.T, c *cluster, directory string) func() string {
			b := newBroker(t, "allow_anonymous true").start()
			subscriber := b.subscribe()
			c.startRawBridge(b, "--data", directory)
			return subscriber.output.String
		},
		"example subscriber": func(t *testing.T, c *cluster, directory string) func() string {
			b := newBroker(t, "allow_anonymous true").start()
			command := c.buildExampleCommand(filepath.Join(t.TempDir(), "state.db"))
			command.Dir = directory
			subscriber := c.startExamplePipeline(b, command)
			c.startBridge(b)
			return subscriber.output.String
		},
		"example consumer": func(t *testing.T, _ *cluster, directory string) func() string {
			script := filepath.Join(examplesDirectory, "consumer.py")
			return startProcess(t, exec.Command(requireProgram(t, "python3"), script, directory, filepath.Join(t.TempDir(), "state.db"))).output.String
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2)
			relay := c.startCheckRelay()
			getActions := start(t, c, relay.directory)
			waitUntil(t, "a waiting consumer", func() bool { return c.getConsumerStatus().Connected })
			c.waitForStartDate(c.Peers[0])
			// The Go client checks only a handout for which it has waited, and the MQTT bridge asks anew each second.
			for isRefused := false; !isRefused; {
				time.Sleep(300 * time.Millisecond)
				payload := fmt.Sprint(len(readLog(t, c.Peers[0])) + 10)
				c.publishCurrentOrder(record.Header{Subject: "intake/1", OneShot: true}, payload, lifetime)
				waitUntil(t, "a check or an action", func() bool {
					select {
					case <-relay.hasRefused:
						isRefused = true
					default:
					}
					return isRefused || strings.Contains(getActions(), payload)
				})
			}
			cancelled := string(readLog(t, c.Peers[0])[len(readLog(t, c.Peers[0]))-1].Payload)
			endCommand(c)
			c.restartFirstPeer()
			close(relay.isOpen)
			c.publishCurrentCommand("intake/1", "99") // A setpoint would supersede the first command.
			waitUntil(t, "the next command", func() bool { return strings.Contains(getActions(), "99") })
			if strings.Contains(getActions(), cancelled) {
				t.Errorf("actions %q, expected none with the ended value %s", getActions(), cancelled)
			}
		})
	}
}

func TestExampleSubscriberKeepsQueuedOrdersWhileTheyAreHeld(t *testing.T) {
	t.Parallel()
	b, c := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2)
	subscriber := c.startExampleSubscriber(b, filepath.Join(t.TempDir(), "state.db"))
	c.startBridge(b).waitForOutput("connected to broker")
	subscriber.pauseProcess()
	c.publishCurrentCommand("gate", "90")
	c.publishCurrentOrder(record.Header{Subject: "dose", OneShot: true}, "5", time.Hour)
	c.publishCurrentOrder(record.Header{Subject: "dose", OneShot: true}, "6", time.Hour)
	c.waitForForwarding()
	c.Peers[0].Kill()
	tombstone := c.Network.SignOrder(record.Header{Subject: "gate", Tombstone: true, IssuedAt: time.Now().UnixMilli()}, nil)
	c.Peers[1].Client.SkipsConfirmation = true
	_, err := c.Peers[1].Client.Publish(t.Context(), tombstone.File.Armor())
	requireSuccess(t, err)
	c.Peers[1].Kill()
	requireSuccess(t, c.Peers[0].Start(t.Context()))
	requireSuccess(t, subscriber.command.Process.Signal(syscall.SIGCONT))
	subscriber.waitForOutput("an order is held")
	requireSuccess(t, c.Peers[1].Start(t.Context()))
	c.waitForResults(2, 1)
	subscriber.expectActions("dose 5", "dose 6")
}

func TestExampleSubscriberKeepsACommandWhileItsDatabaseIsLocked(t *testing.T) {
	t.Parallel()
	b, c, databasePath := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2), filepath.Join(t.TempDir(), "state.db")
	subscriber := c.startExampleSubscriber(b, databasePath)
	c.startBridge(b)
	c.publishCurrentSetpoint("gate", "40")
	c.waitForResults(1, 0)
	const lockScript = `import sqlite3, sys, time
database = sqlite3.connect(sys.argv[1], timeout=60, isolation_level=None)
database.execute("BEGIN EXCLUSIVE")
print("locked", flush=True)
time.sleep(600)`
	holder := startProcess(t, exec.Command(requireProgram(t, "python3"), "-c", lockScript, databasePath))
	holder.waitForOutput("locked")
	c.publishCurrentCommand("gate", "0")
	subscriber.waitForOutput("database is locked")
	_ = holder.endWithSignal(syscall.SIGKILL)
	c.waitForResults(2, 0)
	subscriber.expectActions("gate 40", "gate 0")
}

func TestSetpointThatIsOfferedAgainDuringItsAttemptBlocksNoOtherSubject(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	station := c.Peers[2]
	handler := c.startConsumer("exec", "--data", station.Directory, "--timeout", "1h", "sh", "-c", `echo "moving $(cat)"; [ "$QUORUMCAST_SUBJECT" != slow ] || sleep 3600`)
	handler.waitForOutput("consumer started")
	c.waitForStartDate(station)
	c.publishCurrentSetpoint("slow", "slowly")
	c.publishCurrentSetpoint("pump", "first")
	handler.waitForOutput("moving first")
	station.Kill()
	requireSuccess(t, os.RemoveAll(filepath.Join(station.Directory, "store")))
	requireSuccess(t, station.Start(t.Context()))
	waitUntil(t, "the repeated setpoint", func() bool { return strings.Count(handler.output.String(), "moving first") == 2 })
	waitUntil(t, "the other repetition", func() bool {
		consumers, _ := station.Client.ListConsumers(t.Context())
		return len(consumers) == 1 && consumers[0].AppliedCount == 1 && consumers[0].WaitingCount == 1
	})
	c.publishCurrentSetpoint("pump", "second")
	handler.waitForOutput("moving second")
}

// A preempted attempt that has written nothing must not count as one that may have run.
func TestModbusOrderThatIsCancelledBeforeItsWriteIsSkipped(t *testing.T) {
	t.Parallel()
	p, c := newPLC(t, false).start(), startCluster(t, 2)
	mapPath := writeTemporaryFile(t, "subject,connection,write,min,max\ngate,tcp://127.0.0.1:"+p.port+"?timeout=30s,holding 0,0,100\n")
	bridge := c.startConsumer("modbus", "--map", mapPath)
	bridge.waitForOutput("consumer started")
	p.pauseProcess()
	command := c.publishCurrentCommand("gate", "40")
	waitUntil(t, "the attempt", func() bool { return c.getConsumerStatus().RunningCount == 1 })
	c.publishCancellation("gate")
	time.Sleep(200 * time.Millisecond) // The daemon's last answer counts for 100 ms.
	requireSuccess(t, p.command.Process.Signal(syscall.SIGCONT))
	if unresolved := c.waitForUnresolvedOrders(command)[0]; unresolved.Outcome != client.OutcomeSkipped {
		t.Errorf("report %+v, expected a skip", unresolved)
	}
	p.requireWrites()
}

// The valve passes through the command's value under an earlier order, while the command's write is lost.
func TestModbusCommandWithALostWriteIsNotAppliedByAPassingValve(t *testing.T) {
	t.Parallel()
	p, c := newPLC(t, false).start(), startCluster(t, 2)
	c.startModbusBridge(p)
	p.runCommand("lose-write 4")
	command := c.publishCurrentCommand("slow", "40")
	p.waitForOutput("holding 4 40")
	p.runCommand("set input 4 40")
	c.waitForFailure(command, "its effect is unknown")
}

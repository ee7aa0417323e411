package promises

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// handlerScript reports each run to the pipe $1. It fails the first attempt of one order in 16, before its action.
const handlerScript = `
exec 9>"$1.$(printf %s "$QUORUMCAST_SUBJECT" | tr / _)"
flock -n 9 || echo "overlapped $QUORUMCAST_ORDER_ID -" >"$1"
case $QUORUMCAST_ORDER_ID/$QUORUMCAST_ATTEMPT in 0*/1) echo "the valve is stuck" >&2; exit 1 ;; esac
echo "acted $QUORUMCAST_ORDER_ID $(sha256sum)" >"$1"
case $QUORUMCAST_ORDER_ID in 1*) sleep 1 ;; esac
`

// subscriberScript runs the example subscriber, and reports each committed action to the pipe sys.argv[2].
const subscriberScript = `
import hashlib, sys
sys.path.insert(0, sys.argv[1])
import mqtt_subscriber
apply_message = mqtt_subscriber.Subscriber.apply_message
def apply_and_report_message(subscriber, message):
    change_count = subscriber.database.total_changes
    acknowledgement = apply_message(subscriber, message)
    if subscriber.database.total_changes > change_count:
        with open(sys.argv[2], "w") as pipe:
            pipe.write(f"acted {message.rank.rpartition('-')[2]} {hashlib.sha256(message.payload).hexdigest()}\n")
    return acknowledgement
mqtt_subscriber.Subscriber.apply_message = apply_and_report_message
mqtt_subscriber.parse_percent = lambda payload: int(payload) % 100
mqtt_subscriber.run_subscriber(*sys.argv[3:])
`

// subscriberPipeline has the arguments host, port, and those of python3.
const subscriberPipeline = `host=$1 port=$2; shift 2
while :; do mosquitto_sub -h "$host" -p "$port" -c -i subscriber -q 1 -t 'quorumcast/orders/#' -F '%t\t%P\t%x'; sleep 0.2; done | python3 -B "$@"`

// service is a process on a device that outlives the daemon: a bridge, a broker, a subscriber or the console.
type service struct {
	name      string
	arguments []string
	// isInterruptible is false if a kill could separate an action from its report to the test.
	isInterruptible bool
	process         *os.Process
	isStopping      atomic.Bool
	waiter          sync.WaitGroup
}

// bridge replaces the test's default consumer at one peer. Its services use the API through a proxy in directory, which
// records the handouts and acknowledgements. They report each action to the pipe actionPath, as "acted ID PAYLOAD_HASH".
type bridge struct {
	directory, actionPath string
	services              []*service
	actions               *os.File
}

// bridgeKind is one way to connect equipment. A new kind needs only an element in bridgeKinds.
type bridgeKind struct {
	name           string
	programs       []string
	createServices func(*peer) []*service
}

var bridgeKinds = []bridgeKind{
	{"exec", []string{"flock", "sha256sum"}, func(p *peer) []*service {
		return []*service{p.createBridgeService("exec", "--", "/bin/sh", "-c", handlerScript, "handler", p.bridge.actionPath)}
	}},
	{"mqtt", []string{"mosquitto", "mosquitto_sub", "python3"}, (*peer).createMQTTServices},
	{"modbus", nil, (*peer).createModbusServices},
}

func (p *peer) createBridgeService(kind string, arguments ...string) *service {
	return &service{name: "bridge", isInterruptible: true,
		arguments: append([]string{p.run.executable, "consumer", kind, "--data", p.bridge.directory, "--name", actuatorConsumer}, arguments...)}
}

func (p *peer) createMQTTServices() []*service {
	account, err := user.Current()
	p.run.requireSuccess(err)
	examplesPath, err := filepath.Abs(filepath.Join(repositoryPath, "examples"))
	p.run.requireSuccess(err)
	// A witness accepts tunnels at listenAddress.
	host, port := fmt.Sprintf("127.74.%d.1", p.index+1), fmt.Sprint(p.port.listenAddress.Port())
	configurationPath := filepath.Join(p.bridge.directory, "mosquitto.conf")
	p.run.requireSuccess(os.WriteFile(configurationPath, fmt.Appendf(nil, "listener %s %s\nuser %s\nallow_anonymous true\npersistence true\n"+
		"persistence_location %s/\nautosave_on_changes true\nautosave_interval 1\nmax_queued_messages 0\n", port, host, account.Username, p.bridge.directory), 0o600))
	return []*service{
		{name: "broker", isInterruptible: true, arguments: []string{"mosquitto", "-c", configurationPath}},
		{name: "subscriber", arguments: []string{"/bin/sh", "-c", subscriberPipeline, "subscriber", host, port, "-c", subscriberScript,
			examplesPath, p.bridge.actionPath, p.bridge.directory, actuatorConsumer, filepath.Join(p.bridge.directory, "equipment.db")}},
		p.createBridgeService("mqtt", "--broker", "mqtt://"+net.JoinHostPort(host, port), "--retain"),
	}
}

// startBridge must precede the peer's first start.
func (p *peer) startBridge(kind bridgeKind) {
	directory := p.getArtifactPath(".bridge")
	p.bridge = &bridge{directory: directory, actionPath: filepath.Join(directory, "actions")}
	p.run.requireSuccess(os.Mkdir(directory, 0o700))
	certificate, err := os.ReadFile(filepath.Join(p.directory, "device.cert"))
	p.run.requireSuccess(err)
	p.run.requireSuccess(os.WriteFile(filepath.Join(directory, "device.cert"), certificate, 0o600))
	p.run.requireSuccess(syscall.Mkfifo(p.bridge.actionPath, 0o600))
	actions, err := os.OpenFile(p.bridge.actionPath, os.O_RDWR, 0)
	p.run.requireSuccess(err)
	p.bridge.actions = actions
	p.recordEvent(event{Kind: kindBridged, Detail: kind.name})
	go func() {
		for lines := bufio.NewScanner(actions); lines.Scan(); {
			fields := strings.Fields(lines.Text())
			p.recordEvent(event{Kind: eventKind(fields[0]), Entry: entry{ID: fields[1], PayloadHash: fields[2]}})
		}
	}()
	p.bridge.services = kind.createServices(p)
	for _, created := range p.bridge.services {
		p.startService(created)
	}
}

func (p *peer) startService(s *service) {
	logFile, err := os.OpenFile(p.getArtifactPath("."+s.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	p.run.requireSuccess(err)
	defer func() { _ = logFile.Close() }() // The log is only for diagnosis.
	command := exec.Command(s.arguments[0], s.arguments[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	p.run.requireSuccess(command.Start())
	s.process = command.Process
	s.isStopping.Store(false)
	s.waiter.Go(func() {
		if err := command.Wait(); !s.isStopping.Load() {
			p.recordEvent(event{Kind: kindCrashed, Detail: fmt.Sprintf("%s: %v", s.name, err)})
		}
	})
}

func (s *service) stopProcess(signal syscall.Signal) {
	if s.process != nil && !s.isStopping.Swap(true) {
		_ = syscall.Kill(-s.process.Pid, signal) // It fails only if the process group has ended.
		s.waiter.Wait()
	}
}

func (p *peer) stopBridge() {
	if p.bridge != nil {
		for _, running := range p.bridge.services {
			running.stopProcess(syscall.SIGKILL)
		}
		_ = p.bridge.actions.Close() // It ends the reader, and fails only at a second call.
	}
}

// restartService kills or stops the bridge or its broker.
func (p *peer) restartService(random *rand.Rand, downtime time.Duration) {
	for _, index := range random.Perm(len(p.bridge.services)) {
		if chosen := p.bridge.services[index]; chosen.isInterruptible {
			chosen.stopProcess([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[random.IntN(2)])
			sleepFor(p.run.ctx, downtime)
			p.startService(chosen)
			return
		}
	}
}

// serveProxy forwards the requests of the bridge's services to the daemon until ctx ends.
func (p *peer) serveProxy(ctx context.Context) {
	listener, err := net.Listen("unix", filepath.Join(p.bridge.directory, "api.sock"))
	p.run.requireSuccess(err)
	server := &http.Server{Handler: http.HandlerFunc(p.forwardRequest), BaseContext: func(net.Listener) context.Context { return ctx }}
	go func() { _ = server.Serve(listener) }() // Shutdown ends it.
	<-ctx.Done()
	p.run.requireSuccess(server.Shutdown(context.Background()))
}

func (p *peer) forwardRequest(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	var acknowledgement struct {
		ID, Result  string
		Undelivered bool
	}
	isNext, requestedAt := strings.HasSuffix(request.URL.Path, "/next"), time.Since(p.run.history.origin)
	if strings.HasSuffix(request.URL.Path, "/ack") {
		p.run.requireSuccess(json.Unmarshal(body, &acknowledgement))
	}
	acknowledged := event{Entry: entry{ID: acknowledgement.ID}, Detail: actuatorConsumer, Reason: acknowledgement.Result}
	// These precede the request, because the next handout can precede its response.
	if acknowledgement.Undelivered || acknowledgement.Result == "unstarted" {
		acknowledged.Kind = kindReturned
		p.recordEvent(acknowledged)
	}
	code, response := p.sendRequest(request.Context(), request.Method, strings.TrimPrefix(request.URL.RequestURI(), "/v1/"), body)
	if isNext && (code == http.StatusOK || code == http.StatusNoContent) {
		p.recordQueuedResults(body, response)
	}
	switch {
	case code == 0:
		if isNext {
			p.recordEvent(event{Kind: kindRequestLost})
		}
		panic(http.ErrAbortHandler)
	case isNext && code == http.StatusOK:
		handed, err := parseEntry(response)
		p.run.requireSuccess(err)
		p.recordEvent(event{Kind: kindHanded, Entry: handed, Detail: actuatorConsumer, RequestedAt: requestedAt})
	case acknowledgement.ID != "" && code == http.StatusNoContent && (acknowledgement.Result == "" || acknowledgement.Result == resultApplied):
		// Only the bridge has an epoch. A subscriber's result does not end a handout.
		if acknowledged.Kind = kindResultStored; request.URL.Query().Has("epoch") {
			acknowledged.Kind = kindAcknowledged
		}
		p.recordEvent(acknowledged)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(code)
	_, _ = io.Copy(writer, bytes.NewReader(response)) // The client may have been killed.
}

// recordQueuedResults records the acknowledgements that a request for an order has carried, once they are on disk.
func (p *peer) recordQueuedResults(requestBody, responseBody []byte) {
	var request struct{ Applied, Forwarded []entry }
	var response struct{ Unsynced bool }
	if json.Unmarshal(requestBody, &request) != nil || json.Unmarshal(responseBody, &response) == nil && response.Unsynced {
		return
	}
	for result, orders := range map[string][]entry{resultApplied: request.Applied, "": request.Forwarded} {
		for _, acknowledged := range orders {
			p.recordEvent(event{Kind: kindAcknowledged, Entry: acknowledged, Detail: actuatorConsumer, Reason: result})
		}
	}
}

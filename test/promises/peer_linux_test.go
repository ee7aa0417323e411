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
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	pollInterval = 100 * time.Millisecond
	// statusInterval is the time after which an unchanged status is recorded again.
	statusInterval = time.Second
	maxLineSize    = 1 << 20
	// unacknowledgedProbability is how often a consumer asks for the next order without acknowledging, as after its crash.
	unacknowledgedProbability = 0.1
	// maxActuationTime is the longest time between receiving an order and acknowledging it.
	maxActuationTime = 40 * time.Millisecond
	resultRunning    = "running"
)

// peer is a data directory, its daemon process, and the clients on that device.
type peer struct {
	run        *run
	index      int
	directory  string
	executable string
	// bridge is nil if the test is the default consumer, and volumePath is empty if the peer has no file system of its own.
	bridge          *bridge
	volumePath      string
	port            *relayPort
	client          *http.Client
	isCapBelowHeads bool
	// cellFlags are the further arguments of the daemon at a station of a radio cell.
	cellFlags []string
	// isRecorded is false for the dishonest devices.
	isRecorded bool
	disk       atomic.Int64
	// busyMutex is held by the fault that affects the peer. It protects the process fields.
	busyMutex  sync.Mutex
	process    *os.Process
	goroutines sync.WaitGroup
	isStopping atomic.Bool
	// hasResumed is true once the current process has accepted the follower.
	hasResumed atomic.Bool
	// With isHandlerSlow, the default consumer reports each order as running, and leaves the result to the timeline.
	isHandlerSlow atomic.Bool
	// With keepsConsumersOpen, the consumers outlive the daemon like a bridge, and do not open their names again.
	keepsConsumersOpen atomic.Bool
	// With areConsumersDeleted, the consumers do not open their names again either.
	areConsumersDeleted atomic.Bool
	// With isRenamed, the default consumer has the name renamedConsumer in the API.
	isRenamed atomic.Bool

	// groupMutex is held during a change of the peer's groups, and protects isInZone.
	groupMutex sync.Mutex
	isInZone   bool

	mutex       sync.Mutex // protects the fields below
	cursor      string
	followedIDs []string
}

func (p *peer) recordEvent(observed event) {
	if observed.Peer = p.index; observed.Disk != unknownDisk {
		observed.Disk = int(p.disk.Load())
	}
	if p.isRecorded {
		p.run.history.append(observed)
	} else if observed.Kind == kindFollowed {
		p.run.history.append(event{Kind: kindDishonestLog, Peer: p.index, Log: []entry{observed.Entry}})
	}
}

// getArtifactPath returns a path for the peer that no fault of its disk affects.
func (p *peer) getArtifactPath(suffix string) string {
	return filepath.Join(p.run.directory, getDeviceName(p.index)+suffix)
}

func newSocketClient(directory string) *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(directory, "api.sock"))
	}}}
}

func (p *peer) startProcess() {
	logFile, err := os.OpenFile(p.getArtifactPath(".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	p.run.requireSuccess(err)
	command := exec.Command(p.executable, "run", "--data", p.directory)
	if command.Args = append(command.Args, p.cellFlags...); p.cellFlags == nil { // Those have a --listen of their own.
		command.Args = append(command.Args, "--listen", p.port.listenAddress.String())
	}
	if p.run.deployment != nil && slices.Contains(p.run.listWitnessCandidates(), p) {
		command.Args = append(command.Args, "--tunnel-listen", p.port.listenAddress.String())
	}
	// The wrapper makes standard error a pipe, to which the file size limit of a full disk does not apply.
	command.Stderr = struct{ io.Writer }{logFile}
	// Without Setsid, the kernel sends SIGHUP to the test's process group if its shell exits while a daemon is paused.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	p.recordEvent(event{Kind: kindStarted})
	p.run.requireSuccess(command.Start())
	ctx, cancel := context.WithCancel(p.run.ctx)
	p.process = command.Process
	p.isStopping.Store(false)
	p.hasResumed.Store(false)
	p.goroutines.Go(func() {
		err := command.Wait()
		_ = logFile.Close() // The log is only for diagnosis.
		if !p.isStopping.Load() {
			p.recordEvent(event{Kind: kindCrashed, Detail: fmt.Sprint(err)})
		}
		cancel()
	})
	var lastPoll event
	unresolvedIDs := map[string]bool{}
	for _, runClient := range []func(){
		func() { p.followLog(ctx) },
		func() {
			p.consumeOrders(ctx, archiveConsumer, `{"include_superseded":true,"include_expired":true,"include_recovered":true,"one_shot_retry":"always"}`, "")
		},
		func() {
			if p.bridge == nil {
				p.consumeOrders(ctx, actuatorConsumer, `{}`, resultApplied)
			} else if p.hasResumed.Load() {
				p.serveProxy(ctx)
			}
		},
		func() {
			requestedAt := time.Since(p.run.history.origin)
			p.recordUnresolvedOrders(ctx, unresolvedIDs)
			if status, ok := p.getStatus(ctx); ok && (!reflect.DeepEqual(status, lastPoll.Status) || requestedAt > lastPoll.RequestedAt+statusInterval) {
				lastPoll = event{Kind: kindStatus, Status: status, RequestedAt: requestedAt}
				p.recordEvent(lastPoll)
				p.run.relay.updatePorts(func() { p.port.generation = status.Generation })
			}
		},
	} {
		p.goroutines.Go(func() {
			for sleepFor(ctx, pollInterval) {
				runClient()
			}
		})
	}
}

// recordUnresolvedOrders records those of the default consumer that are not in recordedIDs, and adds them.
func (p *peer) recordUnresolvedOrders(ctx context.Context, recordedIDs map[string]bool) {
	var consumers []struct {
		Name       string
		Unresolved []struct{ ID, Outcome, Reason string }
	}
	p.getJSON(ctx, "consumers", &consumers)
	for _, consumer := range consumers {
		for _, order := range consumer.Unresolved {
			if consumer.Name == p.getConsumerName(actuatorConsumer) && !recordedIDs[order.ID] {
				recordedIDs[order.ID] = true
				p.recordEvent(event{Kind: kindUnresolved, Entry: entry{ID: order.ID}, Detail: order.Outcome, Reason: order.Reason})
			}
		}
	}
}

// stopProcess returns once the process and its clients have ended.
func (p *peer) stopProcess(signal syscall.Signal) {
	if p.process != nil {
		p.isStopping.Store(true)
		_ = p.process.Signal(signal) // It fails only if the process has ended.
		p.goroutines.Wait()
		p.client.CloseIdleConnections()
		p.recordEvent(event{Kind: kindStopped})
	}
}

// sendRequest returns the response's status and body, or status 0 if there was no complete response.
func (p *peer) sendRequest(ctx context.Context, method, path string, body []byte) (int, []byte) {
	request, err := http.NewRequestWithContext(ctx, method, "http://localhost/v1/"+path, bytes.NewReader(body))
	p.run.requireSuccess(err)
	response, err := p.client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, content
}

func (p *peer) getJSON(ctx context.Context, path string, result any) bool {
	code, body := p.sendRequest(ctx, http.MethodGet, path, nil)
	return code == http.StatusOK && json.Unmarshal(body, result) == nil
}

func (p *peer) getStatus(ctx context.Context) (status peerStatus, ok bool) {
	ok = p.getJSON(ctx, "status", &status)
	return status, ok
}

// followLog reads the event stream from the saved cursor until the stream ends.
func (p *peer) followLog(ctx context.Context) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/events", nil)
	p.run.requireSuccess(err)
	if p.cursor != "" {
		request.Header.Set("Last-Event-ID", p.cursor)
	}
	response, err := p.client.Do(request)
	if err != nil {
		return
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusConflict {
		p.recordEvent(event{Kind: kindCursorRefused})
		p.mutex.Lock()
		p.cursor, p.followedIDs = "", nil
		p.mutex.Unlock()
	}
	if response.StatusCode != http.StatusOK {
		return
	}
	p.recordEvent(event{Kind: kindResumed})
	p.hasResumed.Store(true)
	for reader := bufio.NewReaderSize(response.Body, maxLineSize); ; {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return
		}
		if data, isData := bytes.CutPrefix(line, []byte("data: ")); isData {
			followed, err := parseEntry(data)
			p.run.requireSuccess(err)
			p.recordEvent(event{Kind: kindFollowed, Entry: followed})
			p.mutex.Lock()
			p.cursor, p.followedIDs = followed.Cursor, append(p.followedIDs, followed.ID)
			p.mutex.Unlock()
		}
	}
}

func (p *peer) getFollowedIDs() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.followedIDs
}

// consumeOrders opens a consumer and acknowledges its orders until a request fails.
func (p *peer) consumeOrders(ctx context.Context, name, options, result string) {
	path := "consumers/" + p.getConsumerName(name)
	if !p.keepsConsumersOpen.Load() && !p.areConsumersDeleted.Load() {
		if code, _ := p.sendRequest(ctx, http.MethodPut, path, []byte(options)); code != http.StatusOK {
			return
		}
	}
	for {
		requestedAt := time.Since(p.run.history.origin)
		code, body := p.sendRequest(ctx, http.MethodPost, path+"/next", nil)
		if code == 0 && name == actuatorConsumer {
			p.recordEvent(event{Kind: kindRequestLost})
		}
		if code != http.StatusOK {
			return
		}
		handed, err := parseEntry(body)
		p.run.requireSuccess(err)
		p.recordEvent(event{Kind: kindHanded, Entry: handed, Detail: name, RequestedAt: requestedAt})
		if sleepFor(ctx, rand.N(maxActuationTime)); rand.Float64() < unacknowledgedProbability {
			p.recordEvent(event{Kind: kindOmitted, Entry: handed, Detail: name})
			continue
		}
		reported := result
		if name == actuatorConsumer && p.isHandlerSlow.Load() {
			reported = resultRunning
		}
		if !p.acknowledgeOrder(ctx, name, handed.ID, reported) {
			return
		}
	}
}

// acknowledgeOrder returns true if the peer has stored result.
func (p *peer) acknowledgeOrder(ctx context.Context, consumerName, id, result string) bool {
	code, _ := p.sendRequest(ctx, http.MethodPost, "consumers/"+p.getConsumerName(consumerName)+"/ack", fmt.Appendf(nil, `{"id":%q,"result":%q}`, id, result))
	if code == http.StatusNoContent && result != resultRunning {
		p.recordEvent(event{Kind: kindAcknowledged, Entry: entry{ID: id}, Detail: consumerName})
	}
	return code == http.StatusNoContent
}

// readLog uses the log command, which also works while the daemon is stopped.
func (p *peer) readLog() []entry {
	return p.run.parseEntries(p.run.runCommand("log", "--json", "--data", p.directory))
}

func (r *run) parseEntries(output []byte) (entries []entry) {
	for line := range bytes.Lines(output) {
		parsed, err := parseEntry(line)
		r.requireSuccess(err)
		entries = append(entries, parsed)
	}
	return entries
}

// offerRecord posts a record file, records the response as an event of the given kind, and returns true if
// the peer confirmed it. disk is the peer's disk when the caller decided to send the record.
func (p *peer) offerRecord(kind eventKind, disk int64, id, description string, file []byte) bool {
	ctx, cancel := context.WithTimeout(p.run.ctx, publishTimeout)
	defer cancel()
	status, _ := p.getStatus(ctx)
	requestedAt := time.Since(p.run.history.origin)
	code, body := p.sendRequest(ctx, http.MethodPost, "records", file)
	var response struct {
		Duplicate    bool   `json:"duplicate"`
		Error        string `json:"error"`
		Status       string `json:"status"`
		SupersededBy string `json:"superseded_by"`
	}
	if code != 0 {
		p.run.requireSuccess(json.Unmarshal(body, &response))
	}
	observed := event{Kind: kind, Entry: entry{ID: id}, Status: status, HTTPStatus: code, Duplicate: response.Duplicate, Detail: description + ": " + response.Error}
	observed.RequestedAt, observed.Reason, observed.OrderIDs = requestedAt, response.Status, strings.Fields(response.SupersededBy)
	// The mutex orders this event with a replacement of the disk.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.disk.Load() != disk {
		observed.Disk = unknownDisk
	}
	p.recordEvent(observed)
	// With this status, as when a rotation has overtaken the order, the publisher must offer it again.
	return code == http.StatusOK && response.Status != "unavailable"
}

// sleepFor returns false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

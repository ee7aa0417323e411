package emulation

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const controlTimeout = 30 * time.Second

// emulator is a running link emulator. 'quorumcast-lab emulate --help' specifies its interface.
type emulator struct {
	command *exec.Cmd
	control *http.Client
	hosts   []host
}

// host is the network namespace of one peer.
type host struct {
	Namespace string     `json:"namespace"`
	Address   netip.Addr `json:"address"`
}

// statistics is what the emulator counted since its last reset, with IP headers.
type statistics struct {
	ElapsedSeconds float64            `json:"elapsed_s"`
	Totals         linkCounters       `json:"totals"`
	Lateness       map[string]float64 `json:"lateness_ms"`
	Hosts          []linkCounters     `json:"hosts"`
}

type linkCounters struct {
	SentBytes int64            `json:"bytes_sent"`
	Drops     map[string]int64 `json:"drops"`
}

// startEmulator returns once the namespaces of the plan's peers exist.
func startEmulator(commandLine []string, plan *scenario.Plan, directory string) (*emulator, error) {
	scenarioPath, socketPath := filepath.Join(directory, "links.json"), filepath.Join(directory, "control.sock")
	links, err := json.Marshal(scenario.Scenario{Seed: plan.Scenario.Seed, Loss: plan.Scenario.Loss, Groups: plan.Scenario.Groups})
	if err = errors.Join(err, os.WriteFile(scenarioPath, links, 0o600)); err != nil {
		return nil, err
	}
	prefix := fmt.Sprintf("qc%d-", os.Getpid())
	e := &emulator{
		command: exec.Command(commandLine[0], slices.Concat(commandLine[1:], []string{"-scenario", scenarioPath, "-prefix", prefix, "-control", socketPath})...),
		control: &http.Client{Timeout: controlTimeout, Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
		}}},
	}
	var messages bytes.Buffer
	e.command.Stderr = &messages
	output, err := e.command.StdoutPipe()
	if err == nil {
		err = e.command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the link emulator: %w", err)
	}
	var announcement struct {
		Hosts []host `json:"hosts"`
	}
	err = json.NewDecoder(output).Decode(&announcement)
	go func() { _, _ = io.Copy(io.Discard, output) }() // Its final statistics would fill the pipe.
	if e.hosts = announcement.Hosts; err != nil || len(e.hosts) != len(plan.Peers) {
		err = errors.Join(err, e.stop())
		return nil, fmt.Errorf("the link emulator announced %d of %d hosts: %w: %s", len(e.hosts), len(plan.Peers), err, bytes.TrimSpace(messages.Bytes()))
	}
	return e, nil
}

// stop waits until the emulator has removed its namespaces.
func (e *emulator) stop() error {
	e.control.CloseIdleConnections()
	_ = e.command.Process.Signal(syscall.SIGTERM) // It may have exited.
	if err := e.command.Wait(); err != nil {
		return fmt.Errorf("link emulator: %w", err)
	}
	return nil
}

func (e *emulator) callControl(method, path string) ([]byte, error) {
	request, err := http.NewRequest(method, "http://emulator"+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := e.control.Do(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusBadRequest {
		err = fmt.Errorf("the link emulator answered %s %s with %s: %s", method, path, response.Status, body)
	}
	return body, errors.Join(err, response.Body.Close())
}

// takeStatistics returns the counters and resets them.
func (e *emulator) takeStatistics() (result statistics, err error) {
	body, err := e.callControl(http.MethodGet, "/stats")
	if err == nil {
		err = json.Unmarshal(body, &result)
	}
	if err == nil && len(result.Hosts) != len(e.hosts) {
		err = fmt.Errorf("the link emulator has statistics of %d hosts, expected %d", len(result.Hosts), len(e.hosts))
	}
	if err == nil {
		_, err = e.callControl(http.MethodPost, "/stats/reset")
	}
	return result, err
}

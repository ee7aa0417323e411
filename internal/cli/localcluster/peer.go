package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	// The pause between status requests doubles between these limits.
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond
	// maxLogTailSize is how much of a peer's log an error quotes.
	maxLogTailSize = 2000
)

// Peer is one daemon process. Start, Stop and Kill must not run concurrently
// with another method.
type Peer struct {
	Certificate *record.Certificate
	Directory   string
	Client      *client.Client
	// Address is the UDP address, which the operating system picks at the first
	// start and later starts keep.
	Address string

	executable string
	arguments  []string
	command    *exec.Cmd
	exited     chan struct{} // closed when command has ended
}

// NewPeer returns a stopped peer on an enrolled directory. commandLine runs
// "quorumcast run" on that directory, and lacks only the --listen flag.
func NewPeer(certificate *record.Certificate, directory, address string, commandLine ...string) *Peer {
	return &Peer{
		Certificate: certificate, Directory: directory, Client: client.New(directory), Address: address,
		executable: commandLine[0], arguments: commandLine[1:],
	}
}

// Start returns once the process answers API requests.
func (p *Peer) Start(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	logFile, err := os.OpenFile(p.GetLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }() // Only the child writes.
	command := exec.Command(p.executable, slices.Concat(p.arguments, []string{"--listen", p.Address})...)
	command.Stderr, command.SysProcAttr = logFile, newProcessAttributes()
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Certificate.Name, err)
	}
	exited := make(chan struct{})
	p.command, p.exited = command, exited
	go func() {
		_ = command.Wait() // The outcome is in command.ProcessState.
		close(exited)
	}()
	return p.WaitForStatus(ctx, func(status client.Status) bool {
		p.Address = status.ListenAddress
		return true
	})
}

// WaitForStatus polls until isSatisfied returns true, ctx ends or the process exits.
func (p *Peer) WaitForStatus(ctx context.Context, isSatisfied func(client.Status) bool) error {
	var lastStatus client.Status
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		if status, err := p.Client.GetStatus(ctx); err == nil {
			if lastStatus = status; isSatisfied(status) {
				return nil
			}
		}
		select {
		case <-time.After(interval):
		case <-p.exited:
			return fmt.Errorf("%s ended with %s:\n%s", p.Certificate.Name, p.command.ProcessState, p.ReadLogTail())
		case <-ctx.Done():
			return fmt.Errorf("%w: %s has %d neighbors and %d orders, synchronized %t, problems %v", context.Cause(ctx),
				p.Certificate.Name, lastStatus.NeighborCount, lastStatus.OrderCount, lastStatus.Synchronized, lastStatus.Problems)
		}
	}
}

// CheckLog returns an error unless the peer's log holds exactly the expected
// orders, each once, with their payloads and without a gap in the sequence.
func (p *Peer) CheckLog(ctx context.Context, expected []credentials.Order) error {
	payloads := map[string][]byte{}
	for _, order := range expected {
		payloads[order.ID.String()] = order.Payload
	}
	var sequence uint64
	for order, err := range p.Client.ReadOrders(ctx, "") {
		if err != nil {
			return err
		}
		payload, isExpected := payloads[order.ID]
		if sequence++; !isExpected || order.Sequence != sequence || !bytes.Equal(order.Payload, payload) {
			return fmt.Errorf("%s: entry %d (sequence %d, order %s) is unexpected, repeated or has another payload",
				p.Certificate.Name, sequence, order.Sequence, order.ID)
		}
		delete(payloads, order.ID)
	}
	if len(payloads) > 0 {
		return fmt.Errorf("%s lacks %d of %d orders", p.Certificate.Name, len(payloads), len(expected))
	}
	return nil
}

// ProcessID returns the ID of the latest process.
func (p *Peer) ProcessID() int { return p.command.Process.Pid }

// IsRunning reports whether the peer has a process that has not ended.
func (p *Peer) IsRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return p.exited != nil
	}
}

// Kill ends the process with SIGKILL, if it is running, and waits for that.
func (p *Peer) Kill() { p.endProcess(syscall.SIGKILL) }

// Stop ends the process with SIGTERM, and returns an error unless its exit status is 0.
func (p *Peer) Stop() error {
	if p.endProcess(syscall.SIGTERM); p.command == nil {
		return errors.New("the peer was never started")
	} else if !p.command.ProcessState.Success() {
		return fmt.Errorf("%s ended with %s:\n%s", p.Certificate.Name, p.command.ProcessState, p.ReadLogTail())
	}
	return nil
}

func (p *Peer) endProcess(signal syscall.Signal) {
	if p.command != nil {
		_ = p.command.Process.Signal(signal) // Fails only if the process has ended.
		<-p.exited
	}
}

// ReadLogTail returns the end of what the peer's processes wrote to standard error.
func (p *Peer) ReadLogTail() string {
	content, _ := os.ReadFile(p.GetLogPath()) // An unreadable log is an empty one.
	return string(bytes.TrimSpace(content[max(0, len(content)-maxLogTailSize):]))
}

// GetLogPath returns the file that receives the standard error of the peer's processes.
func (p *Peer) GetLogPath() string { return p.Directory + ".log" }

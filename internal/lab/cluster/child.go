package cluster

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// childProcess is one process of a peer.
type childProcess struct {
	command  *exec.Cmd
	input    *os.File
	commands *gob.Encoder
	// The scenario starts the process at startAt and ends it at stopAt.
	startAt, stopAt time.Duration
	isPaused        bool
	// done is closed once all events have been read and the process has exited.
	done      chan struct{}
	exitError error
	usage     *processUsage
	// publishing holds the records that it has not answered, and unconfirmed those that it has only stored. runner.mutex guards both.
	publishing, unconfirmed []scenario.Action
	// sealCount is the number of seals that a hostile process has been sent.
	sealCount int
}

func (p *childProcess) start(arguments []string, logPath string, socket *os.File) (events *gob.Decoder, err error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }() // Only the process writes to it.
	commandReader, commandWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer func() { _ = commandReader.Close() }()
	p.command, p.input, p.commands = exec.Command(arguments[0], arguments[1:]...), commandWriter, gob.NewEncoder(commandWriter)
	p.command.Stdin, p.command.Stderr, p.command.ExtraFiles = commandReader, logFile, []*os.File{socket}
	// A scenario's peer has one core, and a second thread would cost the host half as much CPU again
	// (journal/cluster-runner.md). The runner's environment comes later, and may override this.
	p.command.Env, p.command.SysProcAttr = append([]string{"GOMAXPROCS=1"}, os.Environ()...), buildProcessAttributes()
	output, err := p.command.StdoutPipe()
	if err == nil {
		err = p.command.Start()
	}
	if err != nil {
		return nil, errors.Join(err, commandWriter.Close())
	}
	return gob.NewDecoder(output), nil
}

// sendCommand sends a peerConfig or a command.
func (p *childProcess) sendCommand(value any) error {
	err := p.input.SetWriteDeadline(time.Now().Add(commandTimeout))
	if err == nil {
		err = p.commands.Encode(value)
	}
	if err != nil {
		return fmt.Errorf("send a command to its process: %w", err)
	}
	return nil
}

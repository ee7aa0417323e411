package exec

import (
	"io"
	"os"
	"os/exec"
	"sync"
	"time"
)

// pipeTimeout bounds the wait for the rest of an attempt's output, since a lasting service may keep its pipes open.
const pipeTimeout = time.Second

// streams are the standard streams of one attempt. Each pipe stays open until every process has closed it. Those of
// package exec are closed soon after the handler's exit, which kills its background processes at their next write.
type streams struct {
	childEnds    []*os.File
	outputCopies sync.WaitGroup
}

// attachStreams sets the standard streams of command. The caller must call closeStreams, also after an error.
func (s *streams) attachStreams(command *exec.Cmd, input []byte, output, errorOutput io.Writer) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	command.Stdin, s.childEnds = reader, append(s.childEnds, reader)
	go func() {
		_, _ = writer.Write(input) // The handler need not read it.
		_ = writer.Close()
	}()
	if command.Stdout, err = s.openOutput(output); err == nil {
		command.Stderr, err = s.openOutput(errorOutput)
	}
	return err
}

// openOutput returns a file whose writes reach destination.
func (s *streams) openOutput(destination io.Writer) (*os.File, error) {
	if file, isFile := destination.(*os.File); isFile {
		return file, nil
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	s.childEnds = append(s.childEnds, writer)
	s.outputCopies.Go(func() {
		_, _ = io.Copy(destination, reader) // A failed write reaches the process as a closed pipe.
		_ = reader.Close()
	})
	return writer, nil
}

// closeStreams waits until the output has been copied, or for pipeTimeout. Copying continues after that.
func (s *streams) closeStreams() {
	for _, file := range s.childEnds {
		_ = file.Close() // This process wrote nothing to it.
	}
	copied := make(chan struct{})
	go func() { s.outputCopies.Wait(); close(copied) }()
	select {
	case <-copied:
	case <-time.After(pipeTimeout):
	}
}

// Package asyncwriter decouples a program from a log output that may block.
package asyncwriter

import (
	"io"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/wait"
)

const (
	// maxQueuedSize holds about 5,000 log lines. As much again may be in a blocked write.
	maxQueuedSize = 1 << 20
	// closeTimeout bounds the delay of a program's exit.
	closeTimeout = time.Second
)

// Writer passes writes to an output in the background. It is safe for concurrent use.
type Writer struct {
	signal, done chan struct{}

	mutex       sync.Mutex
	queued      []byte
	droppedSize int
	isClosed    bool
}

// New returns a Writer to output. When output accepts data again after writes were dropped, the Writer calls reportDrop,
// which may write to it. The caller must call Close.
func New(output io.Writer, reportDrop func(byteCount int)) *Writer {
	w := &Writer{signal: make(chan struct{}, 1), done: make(chan struct{})}
	go func() {
		defer close(w.done)
		for range w.signal {
			w.mutex.Lock()
			queued, droppedSize := w.queued, w.droppedSize
			w.queued, w.droppedSize = nil, 0
			w.mutex.Unlock()
			if len(queued) > 0 {
				_, _ = output.Write(queued) // There is nowhere to report a failure.
			}
			if droppedSize > 0 {
				reportDrop(droppedSize)
			}
		}
	}()
	return w
}

// Write never blocks or fails. It drops data as a whole if the queue is full.
func (w *Writer) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return len(data), nil
	}
	if len(w.queued)+len(data) > maxQueuedSize {
		w.droppedSize += len(data)
	} else {
		w.queued = append(w.queued, data...)
	}
	wait.Notify(w.signal)
	return len(data), nil
}

// Close waits until the queue is written, for at most closeTimeout. Later writes are dropped.
func (w *Writer) Close() {
	w.mutex.Lock()
	w.isClosed = true
	close(w.signal)
	w.mutex.Unlock()
	select {
	case <-w.done:
	case <-time.After(closeTimeout):
	}
}

// Package systemlog gives log lines their priority in systemd's journal, by the prefixes of sd-daemon(3).
package systemlog

import (
	"context"
	"io"
	"log/slog"
	"sync"
)

func getPrefix(level slog.Level) string {
	switch {
	case level >= slog.LevelError:
		return "<3>"
	case level >= slog.LevelWarn:
		return "<4>"
	case level >= slog.LevelInfo:
		return "<6>"
	}
	return "<7>"
}

// GetErrorPrefix returns the start of an error line for output, which is empty unless that is the journal.
func GetErrorPrefix(output io.Writer) string {
	if IsJournal(output) {
		return getPrefix(slog.LevelError)
	}
	return ""
}

// NewPriorityHandler returns the result of newHandler, with a prefix before each record. That must write a record in one call.
func NewPriorityHandler(output io.Writer, newHandler func(io.Writer) slog.Handler) slog.Handler {
	writer := &prefixWriter{output: output}
	return priorityHandler{newHandler(writer), writer}
}

type prefixWriter struct {
	output io.Writer
	// mutex is held from the change of prefix until its record is written.
	mutex  sync.Mutex
	prefix string
}

func (w *prefixWriter) Write(line []byte) (int, error) {
	_, err := w.output.Write(append([]byte(w.prefix), line...))
	return len(line), err
}

type priorityHandler struct {
	slog.Handler
	writer *prefixWriter
}

func (h priorityHandler) Handle(ctx context.Context, record slog.Record) error {
	h.writer.mutex.Lock()
	defer h.writer.mutex.Unlock()
	h.writer.prefix = getPrefix(record.Level)
	return h.Handler.Handle(ctx, record)
}

func (h priorityHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return priorityHandler{h.Handler.WithAttrs(attributes), h.writer}
}

func (h priorityHandler) WithGroup(name string) slog.Handler {
	return priorityHandler{h.Handler.WithGroup(name), h.writer}
}

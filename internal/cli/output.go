package cli

import (
	"io"
	"sync/atomic"
)

// checkedWriter remembers the first write error of standard output, so that commands need not check each line.
type checkedWriter struct {
	destination io.Writer
	firstErr    atomic.Pointer[error]
}

func (w *checkedWriter) Write(content []byte) (int, error) {
	count, err := w.destination.Write(content)
	if err != nil {
		w.firstErr.CompareAndSwap(nil, &err)
	}
	return count, err
}

// getWriteError returns the first write error of output, if that is a checkedWriter.
func getWriteError(output io.Writer) error {
	if checked, isChecked := output.(*checkedWriter); isChecked && checked.firstErr.Load() != nil {
		return *checked.firstErr.Load()
	}
	return nil
}

package asyncwriter

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
)

func TestBlockedOutputDropsWholeWritesAndReportsTheirSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, lineCount = 1000, 5000
		reader, output := io.Pipe()
		droppedSize := 0
		w := New(output, func(byteCount int) { droppedSize += byteCount })
		for index := range lineCount {
			fmt.Fprintf(w, "%*d\n", lineSize-1, index)
		}
		var received bytes.Buffer
		go func() { _, _ = received.ReadFrom(reader) }()
		w.Close()
		_ = output.Close()
		synctest.Wait()
		if droppedSize == 0 || received.Len()%lineSize != 0 || received.Len()+droppedSize != lineSize*lineCount {
			t.Errorf("%d bytes received and %d dropped, expected whole lines and a sum of %d", received.Len(), droppedSize, lineSize*lineCount)
		}
	})
}

package demo

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

const (
	barWidth = 30
	// A terminal's line is redrawn in place; other output gets a new line.
	terminalInterval = 50 * time.Millisecond
	plainInterval    = time.Second
)

// progress shows a count that rises to a total. It is safe for concurrent use.
type progress struct {
	output     io.Writer
	isTerminal bool
	label      string
	total      int

	mutex     sync.Mutex
	count     int
	drawnTime time.Time
}

func (d *demo) startProgress(label string, total int) *progress {
	return &progress{output: d.Output, isTerminal: d.IsTerminal, label: label, total: total, drawnTime: time.Now()}
}

func (p *progress) increment() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.count++
	format, interval := "   [%-*s] %d/%d %s\n", plainInterval
	if p.isTerminal {
		format, interval = "\r   [%-*s] %d/%d %s", terminalInterval
	}
	if p.count < p.total && time.Since(p.drawnTime) < interval {
		return
	}
	p.drawnTime = time.Now()
	fmt.Fprintf(p.output, format, barWidth, strings.Repeat("#", barWidth*p.count/p.total), p.count, p.total, p.label)
	if p.isTerminal && p.count == p.total {
		fmt.Fprintln(p.output)
	}
}

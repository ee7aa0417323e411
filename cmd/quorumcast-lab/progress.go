package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	progressBarWidth = 30
	// terminalInterval and logInterval are the times between updates on a terminal and elsewhere.
	terminalInterval = 200 * time.Millisecond
	logInterval      = 30 * time.Second
)

// progressBar redraws one line on a terminal, and prints an occasional line elsewhere.
type progressBar struct {
	output               io.Writer
	isTerminal           bool
	startedAt, updatedAt time.Time
}

func newProgressBar(output io.Writer) *progressBar {
	file, isFile := output.(*os.File)
	return &progressBar{output, isFile && term.IsTerminal(int(file.Fd())), time.Now(), time.Now()}
}

// showScenarioTime shows how far a run of plan is at the scenario time now.
func (b *progressBar) showScenarioTime(plan *scenario.Plan, now time.Duration) {
	if !b.isUpdateDue() {
		return
	}
	label := fmt.Sprintf("%.0f s of %.0f s", now.Seconds(), plan.End.Seconds())
	if now < 0 {
		label = fmt.Sprintf("warm-up, %.0f s", now.Seconds())
	} else if now > plan.End {
		label = fmt.Sprintf("%.0f s, waiting for due orders", now.Seconds())
	}
	b.draw(float64(now-plan.Start)/float64(max(plan.End-plan.Start, 1)), label)
}

func (b *progressBar) isUpdateDue() bool {
	if b.isTerminal {
		return time.Since(b.updatedAt) >= terminalInterval
	}
	return time.Since(b.updatedAt) >= logInterval
}

func (b *progressBar) draw(fraction float64, label string) {
	b.updatedAt = time.Now()
	fraction = min(max(fraction, 0), 1)
	filled := int(fraction * progressBarWidth)
	b.clear()
	fmt.Fprintf(b.output, "[%s%s] %3.0f%% %s (%v)", strings.Repeat("#", filled), strings.Repeat(".", progressBarWidth-filled),
		100*fraction, label, time.Since(b.startedAt).Round(time.Second))
	if !b.isTerminal {
		fmt.Fprintln(b.output)
	}
}

// clear erases the bar from a terminal.
func (b *progressBar) clear() {
	if b.isTerminal {
		fmt.Fprint(b.output, "\r\x1b[K")
	}
}

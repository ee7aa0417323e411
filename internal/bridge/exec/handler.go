package exec

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge"
)

const (
	// valuePrefix starts the line of standard error with which a handler reports a value.
	valuePrefix = "QUORUMCAST_VALUE="
	// maxReasonSize is how much of a handler's standard error is kept.
	maxReasonSize = 1024
)

// errReaperLost ends the bridge, so that a service manager kills the processes that nothing supervises any longer.
var errReaperLost = errors.New("the process that supervises a handler was killed")

// startError means that the handler has not run.
type startError struct{ error }

func (e startError) Error() string { return "start the handler: " + e.error.Error() }

// runAttempt kills the handler when ctx ends. The outcome has no failure if the handler exited with status 0.
func runAttempt(ctx context.Context, delivery client.Delivery, options Options, handlers *supervisor, unfinished *unfinishedAttempts) bridge.Outcome {
	ctx, cancel := context.WithTimeoutCause(ctx, options.Timeout, fmt.Errorf("timeout after %s", options.Timeout))
	defer cancel()
	var errorTail tailBuffer
	command := exec.CommandContext(ctx, options.Command[0], options.Command[1:]...)
	command.Env = append(os.Environ(), buildEnvironment(delivery)...)
	var pipes streams
	err := pipes.attachStreams(command, delivery.Payload, options.Output, io.MultiWriter(&errorTail, options.ErrorOutput))
	if err != nil {
		err = startError{err}
	} else {
		err = unfinished.runWithDeadline(ctx, delivery.Subject, func() error { return handlers.runHandler(ctx, command, delivery.Subject) })
	}
	cause := context.Cause(ctx)
	pipes.closeStreams()
	lastLine, value := errorTail.parseLines()
	outcome := bridge.Outcome{Failure: err, Value: value, IsFatal: errors.Is(err, errReaperLost)}
	switch _, outcome.IsUndelivered = errors.AsType[startError](err); {
	case err == nil || outcome.IsUndelivered || outcome.IsFatal:
	case errors.Is(err, errProcessSurvives): // This is a failure even after a preemption, so it does not wrap cause.
		outcome.Failure = fmt.Errorf("%s: %w", cause.Error(), err)
	case cause != nil:
		outcome.Failure = cause
	case lastLine != "":
		outcome.Failure = fmt.Errorf("%w: %s", err, lastLine)
	}
	return outcome
}

func buildEnvironment(delivery client.Delivery) []string {
	expiresAt := ""
	if !delivery.ExpiresAt.IsZero() {
		expiresAt = delivery.ExpiresAt.String()
	}
	return []string{
		"QUORUMCAST_ORDER_ID=" + delivery.ID,
		"QUORUMCAST_SUBJECT=" + delivery.Subject,
		"QUORUMCAST_SEQUENCE=" + strconv.FormatUint(delivery.Sequence, 10),
		"QUORUMCAST_GENERATION=" + fmt.Sprint(delivery.Generation),
		"QUORUMCAST_VERSION=" + fmt.Sprint(delivery.Version),
		"QUORUMCAST_RANK=" + delivery.Rank,
		"QUORUMCAST_FENCE=" + fmt.Sprint(delivery.Fence),
		"QUORUMCAST_ISSUED_AT=" + delivery.IssuedAt.String(),
		"QUORUMCAST_EXPIRES_AT=" + expiresAt,
		"QUORUMCAST_TARGET_GROUPS=" + strings.Join(delivery.TargetGroups, ","),
		"QUORUMCAST_ONE_SHOT=" + strconv.FormatBool(delivery.OneShot),
		"QUORUMCAST_TOMBSTONE=" + strconv.FormatBool(delivery.Tombstone),
		"QUORUMCAST_SUPERSEDED=" + strconv.FormatBool(delivery.Superseded),
		"QUORUMCAST_EXPIRED=" + strconv.FormatBool(delivery.Expired),
		"QUORUMCAST_EXPIRY_UNKNOWN=" + strconv.FormatBool(delivery.ExpiryUnknown),
		"QUORUMCAST_RECOVERED=" + strconv.FormatBool(delivery.Recovered),
		"QUORUMCAST_ATTEMPT=" + fmt.Sprint(delivery.Attempt),
		"QUORUMCAST_RETRY=" + strconv.FormatBool(delivery.Attempt > 1 && !delivery.WasUndelivered),
	}
}

// tailBuffer keeps the last maxReasonSize bytes written to it.
type tailBuffer struct {
	mutex   sync.Mutex
	content []byte
}

func (b *tailBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.content = append(b.content, data...)
	b.content = b.content[max(0, len(b.content)-maxReasonSize):]
	return len(data), nil
}

// parseLines returns the last line that is neither empty nor has valuePrefix, and the rest of the last one that has it.
func (b *tailBuffer) parseLines() (lastLine, value string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for line := range strings.Lines(string(b.content)) {
		if rest, isValue := strings.CutPrefix(line, valuePrefix); isValue {
			value = strings.TrimSpace(rest)
		} else if line = strings.TrimSpace(line); line != "" {
			lastLine = line
		}
	}
	return lastLine, value
}

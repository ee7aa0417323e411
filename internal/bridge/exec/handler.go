package exec

import (
	"bytes"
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
)

const (
	// startFailurePrefix starts the failure of a handler that has not run. No other failure starts with text of the handler.
	startFailurePrefix = "start the handler: "
	// maxReasonSize is how much of a handler's standard error is kept.
	maxReasonSize = 1024
)

// errReaperLost ends the bridge, so that a service manager kills the processes that nothing supervises any longer.
var errReaperLost = errors.New("the process that supervises a handler was killed")

// startError means that the handler has not run.
type startError struct{ error }

// runAttempt returns why the handler failed, or "" if it exited with status 0.
func runAttempt(delivery client.Delivery, options Options, handlers *supervisor, unfinished *unfinishedAttempts) (failure string) {
	ctx, cancel := context.WithTimeout(context.Background(), options.Timeout)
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
	isTimedOut := errors.Is(ctx.Err(), context.DeadlineExceeded)
	pipes.closeStreams()
	switch _, isUnstarted := errors.AsType[startError](err); {
	case err == nil:
		return ""
	case errors.Is(err, errProcessSurvives):
		return fmt.Sprintf("timeout after %s: %v", options.Timeout, err)
	case isUnstarted:
		return fmt.Sprint(startFailurePrefix, err)
	case errors.Is(err, errReaperLost):
		return err.Error()
	case isTimedOut:
		return fmt.Sprintf("timeout after %s", options.Timeout)
	default:
		return strings.TrimSuffix(fmt.Sprintf("%v: %s", err, errorTail.getLastLine()), ": ")
	}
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
		"QUORUMCAST_RETRY=" + strconv.FormatBool(delivery.Attempt > 1),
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

func (b *tailBuffer) getLastLine() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	content := bytes.TrimSpace(b.content)
	return string(content[bytes.LastIndexByte(content, '\n')+1:])
}

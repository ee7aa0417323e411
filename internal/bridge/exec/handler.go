// Package exec runs an executable for each order of a consumer.
package exec

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
)

const (
	// maxReasonSize is how much of a handler's standard error is kept.
	maxReasonSize = 1024
	// pipeTimeout bounds the wait for background processes that inherited the
	// handler's output after the handler has exited.
	pipeTimeout = time.Second
	// shutdownTimeout bounds the wait for the last acknowledgement at shutdown.
	shutdownTimeout = 5 * time.Second
)

// Options describes the executable and its retry policy.
type Options struct {
	// Command is the executable and its arguments. No shell is involved.
	Command []string
	// Timeout limits one attempt. The handler's process group is then killed.
	Timeout time.Duration
	// MaxAttempts is the attempt at which a failure becomes the order's result.
	MaxAttempts uint32
	RetryDelay  time.Duration
	// Output and ErrorOutput receive the handler's output streams.
	Output, ErrorOutput io.Writer
	Logger              *slog.Logger
}

// Run handles orders, one at a time, until ctx ends. A running handler is
// allowed to finish. If the executable cannot be started, Run returns an error
// and the order stays outstanding.
func Run(ctx context.Context, consumer *client.Consumer, options Options) error {
	acknowledgeContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	for {
		delivery, err := consumer.Next(ctx)
		if err != nil {
			return err
		}
		failure, err := runAttempt(delivery, options)
		if err != nil {
			return err
		}
		logger := options.Logger.With("order_id", delivery.ID, "subject", delivery.Subject, "attempt", delivery.Attempt)
		acknowledgement := client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}
		switch {
		case failure == "":
			logger.Info("order applied")
		case delivery.Attempt >= options.MaxAttempts:
			logger.Error("order failed", "reason", failure)
			acknowledgement.Result, acknowledgement.Reason = client.ResultFailed, failure
		default:
			logger.Warn("attempt failed, retrying", "reason", failure)
			select {
			case <-ctx.Done():
			case <-time.After(options.RetryDelay):
			}
			continue
		}
		stop := context.AfterFunc(ctx, func() { time.AfterFunc(shutdownTimeout, cancel) })
		err = consumer.Acknowledge(acknowledgeContext, acknowledgement)
		stop()
		if err != nil {
			return fmt.Errorf("acknowledge order %s: %w", delivery.ID, err)
		}
	}
}

// runAttempt returns why the handler failed, or "" if it exited with status 0.
func runAttempt(delivery client.Delivery, options Options) (failure string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), options.Timeout)
	defer cancel()
	var errorTail tailBuffer
	command := exec.CommandContext(ctx, options.Command[0], options.Command[1:]...)
	command.Env = append(os.Environ(), buildEnvironment(delivery)...)
	command.Stdin = bytes.NewReader(delivery.Payload)
	command.Stdout, command.Stderr = options.Output, io.MultiWriter(&errorTail, options.ErrorOutput)
	setProcessGroup(command)
	command.WaitDelay = pipeTimeout
	if err := command.Start(); err != nil {
		return "", fmt.Errorf("start handler for order %s: %w", delivery.ID, err)
	}
	err = command.Wait()
	switch {
	case command.ProcessState != nil && command.ProcessState.Success():
		return "", nil
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return fmt.Sprintf("timeout after %s", options.Timeout), nil
	default:
		return strings.TrimSuffix(fmt.Sprintf("%v: %s", err, errorTail.getLastLine()), ": "), nil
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
		"QUORUMCAST_ISSUED_AT=" + delivery.IssuedAt.String(),
		"QUORUMCAST_EXPIRES_AT=" + expiresAt,
		"QUORUMCAST_TARGET_GROUPS=" + strings.Join(delivery.TargetGroups, ","),
		"QUORUMCAST_ONE_SHOT=" + strconv.FormatBool(delivery.OneShot),
		"QUORUMCAST_SUPERSEDED=" + strconv.FormatBool(delivery.Superseded),
		"QUORUMCAST_EXPIRED=" + strconv.FormatBool(delivery.Expired),
		"QUORUMCAST_RECOVERED=" + strconv.FormatBool(delivery.Recovered),
		"QUORUMCAST_ATTEMPT=" + fmt.Sprint(delivery.Attempt),
		"QUORUMCAST_RETRY=" + strconv.FormatBool(delivery.Attempt > 1),
	}
}

// tailBuffer keeps the last maxReasonSize bytes written to it.
type tailBuffer struct{ content []byte }

func (b *tailBuffer) Write(data []byte) (int, error) {
	b.content = append(b.content, data...)
	b.content = b.content[max(0, len(b.content)-maxReasonSize):]
	return len(data), nil
}

func (b *tailBuffer) getLastLine() []byte {
	content := bytes.TrimSpace(b.content)
	return content[bytes.LastIndexByte(content, '\n')+1:]
}

package client

import (
	"errors"
	"fmt"
)

// ErrUnavailable is wrapped by the error of a request that could not reach the
// daemon, or whose connection was lost. Every request may safely be repeated.
var ErrUnavailable = errors.New("the daemon is not reachable")

// Code identifies the cause of an Error. Codes are stable; messages are not.
type Code string

// The codes that the API returns.
const (
	CodeInvalidRequest Code = "invalid_request"
	CodeNotFound       Code = "not_found"
	CodeTooLarge       Code = "too_large"
	// CodeRefused means that a published record failed verification, or that a
	// peer without an operator certificate was asked to survey.
	CodeRefused Code = "refused"
	// CodeCursorMismatch means that the log is not the one that issued the
	// cursor: the disk was wiped or restored.
	CodeCursorMismatch Code = "cursor_mismatch"
	// CodeConsumerReplaced means that another process opened the consumer.
	CodeConsumerReplaced Code = "consumer_replaced"
	// CodeRateLimited means that too many surveys are waiting or running. The request may be repeated.
	CodeRateLimited Code = "rate_limited"
	// CodeLocal and CodeUnwitnessed mean that a record is stored and spreads, but has that PublishStatus.
	CodeLocal       Code = "local"
	CodeUnwitnessed Code = "unwitnessed"
	// CodeIncomplete ends Client.ReadCurrentOrders if the peer was away for over 30 days, and has yet to compare its heads.
	CodeIncomplete Code = "incomplete"
	// CodeUnavailable means that the request may succeed later, for example once
	// the disk has space.
	CodeUnavailable Code = "unavailable"
)

// Error is the body of every API response with a status of 400 or above.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"error"`
	// Reopen means that the daemon has no record of the request's epoch, because its store was wiped or restored.
	// The consumer should be opened again. Consumer does that by itself.
	Reopen bool `json:"reopen,omitempty"`
}

// NewError returns an *Error with a formatted message.
func NewError(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Message }

// Is makes an Error with CodeUnavailable match ErrUnavailable.
func (e *Error) Is(target error) bool { return target == ErrUnavailable && e.Code == CodeUnavailable }

// HasCode reports whether err is or wraps an Error with the given code.
func HasCode(err error, code Code) bool {
	apiError, isAPIError := errors.AsType[*Error](err)
	return isAPIError && apiError.Code == code
}

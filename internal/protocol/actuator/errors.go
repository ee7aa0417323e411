package actuator

import (
	"errors"
	"fmt"
)

// The causes of a refused request, for errors.Is. Any other error is that of a journal write.
var (
	ErrNotFound       = errors.New("no such consumer")
	ErrReplaced       = errors.New("consumer replaced")
	ErrInvalidRequest = errors.New("invalid request")
)

// requestError has a message for the user, which does not repeat the text of its cause.
type requestError struct {
	cause   error
	message string
}

func newError(cause error, format string, arguments ...any) error {
	return &requestError{cause, fmt.Sprintf(format, arguments...)}
}

func (e *requestError) Error() string { return e.message }

func (e *requestError) Unwrap() error { return e.cause }

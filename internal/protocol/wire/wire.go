// Package wire holds what every protocol package shares: message kinds, the errors that close a link,
// a bounds-checked reader and a token bucket.
package wire

import (
	"errors"
	"math"
	"time"
)

// Never is the deadline of a timer that is not set.
const Never = time.Duration(math.MaxInt64)

// Past is before every event. Adding a timeout to it cannot overflow.
const Past = -Never / 2

// Kind identifies the type of a link message. Its high four bits select the protocol package.
// Receivers ignore kinds that they do not know, so later versions can add kinds.
type Kind uint8

// The first kind of each protocol package.
const (
	KindOverlay    Kind = 0x10
	KindChain      Kind = 0x20
	KindTransfer   Kind = 0x30
	KindReconcile  Kind = 0x40
	KindSurvey     Kind = 0x50
	KindWitness    Kind = 0x60
	KindSuccessor  Kind = 0x70
	KindCheckpoint Kind = 0x80
	KindHeads      Kind = 0x90
	KindCell       Kind = 0xa0
)

// Protocol returns the first kind of the package that owns k.
func (k Kind) Protocol() Kind { return k & 0xf0 }

var (
	// ErrMalformed marks a message that cannot be decoded. The link that carried it is closed.
	ErrMalformed = errors.New("malformed message")
	// ErrMisbehavior marks proof that the sender is not honest. Its link is closed and its identity is banned.
	ErrMisbehavior = errors.New("provable misbehavior")
)

// Package knowntime derives the known time from the clocks of a device and its witnesses.
package knowntime

import "time"

// WrongClock is a clock that disagrees with the known time, or with another clock while the time is unknown.
type WrongClock struct {
	// Name is that of a witness, or empty for the device's own clock.
	Name string
	// Offset is how far the clock is ahead of the known time, or else of the device's clock.
	Offset time.Duration
}

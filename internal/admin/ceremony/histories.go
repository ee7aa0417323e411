package ceremony

import (
	"errors"
	"os"
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// Histories are the history beside a key file, and then those of the accounts that hold the key.
// A successor that any of them lists prevents another.
type Histories []History

// ErrUnknownHistory means that the key may have signed another successor elsewhere.
var ErrUnknownHistory = errors.New("this account has no record of what the key has signed, as after copying it, " +
	"and two signed successors can fork the fleet")

// CheckKnown returns ErrUnknownHistory unless the key was generated or has signed a rotation in this account, or the history
// beside it has an entry for the parent of rotation. That file's mere existence proves nothing: it may be an early copy.
func (h Histories) CheckKnown(rotation *record.File) error {
	for _, history := range h[1:] {
		if _, err := os.Stat(string(history)); err == nil {
			return nil
		}
	}
	successors, err := h[0].ListSuccessors()
	if err == nil && !slices.ContainsFunc(successors, func(successor Successor) bool { return successor.Parent == rotation.Rotation().Parent }) {
		return ErrUnknownHistory
	}
	return err
}

func (h Histories) applyToEach(apply func(History) error) error {
	for _, history := range h {
		if err := apply(history); err != nil {
			return err
		}
	}
	return nil
}

// ListSuccessors returns the entries of all histories.
func (h Histories) ListSuccessors() (successors []Successor, err error) {
	err = h.applyToEach(func(history History) error {
		listed, err := history.ListSuccessors()
		successors = append(successors, listed...)
		return err
	})
	return successors, err
}

// Check is History.Check for each history.
func (h Histories) Check(rotation *record.File) error {
	return h.applyToEach(func(history History) error { return history.Check(rotation) })
}

// Add is History.Add for each history, after a Check of all. Only the first must be writable:
// it passes the write errors of the others to reportWriteError.
func (h Histories) Add(rotation *record.File, reportWriteError func(error)) error {
	if err := h.Check(rotation); err != nil {
		return err
	}
	for index, history := range h {
		if err := history.Add(rotation); err != nil {
			if _, isConflict := errors.AsType[*SecondSuccessorError](err); isConflict || index == 0 {
				return err
			}
			reportWriteError(err)
		}
	}
	return nil
}

// Abandon is History.Abandon for each history that lists rotation.
func (h Histories) Abandon(rotation record.Hash) error {
	return h.applyToEach(func(history History) error {
		successors, err := history.ListSuccessors()
		if !slices.ContainsFunc(successors, func(successor Successor) bool { return successor.Rotation == rotation }) {
			return err
		}
		return history.Abandon(rotation)
	})
}

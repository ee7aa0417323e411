package ceremony

import "marrowbasin.example/quorumcast/record"

// Histories are several histories of one key. A successor that any of them lists prevents another.
type Histories []History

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

// Add is History.Add for each history, after a Check of all.
func (h Histories) Add(rotation *record.File) error {
	if err := h.Check(rotation); err != nil {
		return err
	}
	return h.applyToEach(func(history History) error { return history.Add(rotation) })
}

// Abandon is History.Abandon for each history.
func (h Histories) Abandon(rotation record.Hash) error {
	return h.applyToEach(func(history History) error { return history.Abandon(rotation) })
}

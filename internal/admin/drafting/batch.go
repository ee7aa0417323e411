package drafting

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// overlap says whether two orders target a common station.
type overlap int

const (
	overlapNone overlap = iota
	overlapUnknown
	overlapCertain
)

// audience is the set of stations that one order targets.
type audience struct {
	targets []string
	// stationIndexes is the result of Roster.ListTargeted, and isComplete is true if the roster has every target.
	stationIndexes []int
	isComplete     bool
	hasGroup       bool
	// targetErr names a target that the roster lacks.
	targetErr error
	// formerCertificates is the result of Roster.ListFormerTargeted.
	formerCertificates []*record.Certificate
}

func newAudience(targets []string, fleet *roster.Roster) audience {
	a := audience{targets: targets, hasGroup: slices.ContainsFunc(targets, func(target string) bool { return !record.IsDeviceTarget(target) })}
	if fleet != nil {
		a.stationIndexes, a.targetErr = fleet.ListTargeted(targets), fleet.CheckTargets(targets)
		a.isComplete, a.formerCertificates = a.targetErr == nil, fleet.ListFormerTargeted(targets)
	}
	return a
}

func (a *audience) findOverlap(other *audience) overlap {
	switch {
	case len(a.targets) == 0 || len(other.targets) == 0 || hasCommonElement(a.targets, other.targets) || hasCommonElement(a.stationIndexes, other.stationIndexes):
		return overlapCertain
	case a.isComplete && other.isComplete && a.checkFormerCertificates(other) == nil || !a.hasGroup && !other.hasGroup:
		return overlapNone
	}
	return overlapUnknown
}

// checkFormerCertificates returns an error if both audiences include one former certificate.
func (a *audience) checkFormerCertificates(other *audience) error {
	if len(a.formerCertificates) > len(other.formerCertificates) {
		return other.checkFormerCertificates(a)
	}
	header := record.Header{TargetGroups: other.targets}
	for _, certificate := range a.formerCertificates {
		if header.Targets(certificate.ListTargets()) {
			return fmt.Errorf("both target a former certificate of device %q; if it is out of service, draft the rows as separate batches", certificate.Name)
		}
	}
	return nil
}

// hasCommonElement takes two ascending lists.
func hasCommonElement[T int | string](first, second []T) bool {
	if len(first) > len(second) {
		first, second = second, first
	}
	return slices.ContainsFunc(first, func(element T) bool {
		_, isFound := slices.BinarySearch(second, element)
		return isFound
	})
}

// BuildBatch returns the unsigned orders of drafts, in the same sequence. fleet may be nil.
//
// Orders arrive in any sequence, so two for one subject and station could move an actuator twice. BuildBatch refuses
// them unless it can tell that they have no station in common. The orders of one subject ascend in rank, and each is
// issued 1 ms after the previous one, so that stations that ignore versions agree on the sequence.
func BuildBatch(chain *record.Chain, drafts []Draft, issuedAt int64, fleet *roster.Roster) (*record.Document, error) {
	overlaps, err := findOverlaps(drafts, fleet)
	if err != nil {
		return nil, err
	}
	orders, predecessorIndexes := make([]*record.File, len(drafts)), selectPredecessors(drafts, overlaps)
	ordersBySubject := map[string][]*record.File{}
	for index, draft := range drafts {
		subject := record.FoldName(draft.Subject)
		earlier := ordersBySubject[subject]
		if len(earlier) > 0 {
			draft.HighestVersion = max(draft.HighestVersion, earlier[len(earlier)-1].Header().GetVersion())
		}
		if predecessorIndex := predecessorIndexes[index]; predecessorIndex >= 0 {
			draft.predecessor = inforce.NewOrder(record.OrderID(orders[predecessorIndex].ID()), orders[predecessorIndex].Header(), nil, 0)
		}
		if orders[index], err = draft.Build(chain, issuedAt+int64(len(earlier))); err != nil {
			return nil, fmt.Errorf("line %d: %w", draft.Line, err)
		}
		ordersBySubject[subject] = append(earlier, orders[index])
	}
	return record.NewBatch(orders)
}

// findOverlaps returns the argument of selectPredecessors, or the first conflict between two drafts.
func findOverlaps(drafts []Draft, fleet *roster.Roster) ([]big.Int, error) {
	overlaps, audiences, indexesBySubject := make([]big.Int, len(drafts)), make([]audience, len(drafts)), map[string][]int{}
	for index := range drafts {
		subject := record.FoldName(drafts[index].Subject)
		audiences[index] = newAudience(drafts[index].Targets, fleet)
		for _, earlierIndex := range indexesBySubject[subject] {
			commonStations := audiences[index].findOverlap(&audiences[earlierIndex])
			if err := checkConflict(&drafts[earlierIndex], &drafts[index], commonStations); err != nil {
				return nil, errors.Join(err, audiences[earlierIndex].targetErr, audiences[index].targetErr, audiences[index].checkFormerCertificates(&audiences[earlierIndex]))
			} else if commonStations != overlapNone {
				overlaps[index].SetBit(&overlaps[index], earlierIndex, 1)
			}
		}
		indexesBySubject[subject] = append(indexesBySubject[subject], index)
	}
	return overlaps, nil
}

// checkConflict takes two drafts whose subjects are equal under record.FoldName.
func checkConflict(earlier, later *Draft, commonStations overlap) error {
	switch {
	case earlier.Subject != later.Subject:
		return fmt.Errorf("lines %d and %d have the subjects %q and %q, which stations treat as different; use one spelling", earlier.Line, later.Line, earlier.Subject, later.Subject)
	case commonStations == overlapCertain && earlier.IsOneShot && !later.IsOneShot:
		return fmt.Errorf("the setpoint in line %d supersedes the command in line %d at a common station, which may never run it; "+
			"issue the setpoint once the command has run, or put it first", later.Line, earlier.Line)
	case commonStations == overlapNone, earlier.IsOneShot != later.IsOneShot:
	case commonStations == overlapUnknown:
		// Equal commands would run twice, and unequal setpoints would move the actuator twice.
		if bytes.Equal(earlier.Payload, later.Payload) == later.IsOneShot {
			return fmt.Errorf("lines %d and %d have subject %q, and a station that both target would act twice; give a --roster that has all their targets, to rule that out",
				earlier.Line, later.Line, later.Subject)
		}
	case !later.IsOneShot:
		return fmt.Errorf("lines %d and %d both set subject %q at the same station, which could act on one and then the other; keep one row, or separate their targets",
			earlier.Line, later.Line, later.Subject)
	case bytes.Equal(earlier.Payload, later.Payload):
		return fmt.Errorf("lines %d and %d give the same one-shot command for subject %q to the same station, which would execute it twice; keep one row",
			earlier.Line, later.Line, later.Subject)
	}
	return nil
}

// FindRepeatedCommand returns the index of the first one-shot command in orders that has an unexpired equal in earlierFiles,
// or -1. now is a Unix time in milliseconds.
func FindRepeatedCommand(orders, earlierFiles []*record.File, now int64) int {
	return slices.IndexFunc(orders, func(order *record.File) bool {
		header := order.Header()
		return header.OneShot && slices.ContainsFunc(earlierFiles, func(file *record.File) bool {
			earlier := file.Header()
			return earlier != nil && earlier.OneShot && (earlier.ExpiresAt == 0 || earlier.ExpiresAt > now) && earlier.Subject == header.Subject &&
				slices.Equal(earlier.TargetGroups, header.TargetGroups) && bytes.Equal(file.Payload(), order.Payload())
		})
	})
}

// Interaction is a pair of orders with one subject that may target a common station.
type Interaction struct{ EarlierIndex, LaterIndex int }

// ListInteractions returns, for each element of orders that has one, the Interaction with the nearest
// element before it. It uses only signed fields and fleet, which may be nil.
func ListInteractions(orders []*record.File, fleet *roster.Roster) (interactions []Interaction) {
	audiences, indexesBySubject := make([]audience, len(orders)), map[string][]int{}
	for index, order := range orders {
		header := order.Header()
		audiences[index] = newAudience(header.TargetGroups, fleet)
		for _, earlierIndex := range slices.Backward(indexesBySubject[header.Subject]) {
			if audiences[index].findOverlap(&audiences[earlierIndex]) != overlapNone {
				interactions = append(interactions, Interaction{earlierIndex, index})
				break
			}
		}
		indexesBySubject[header.Subject] = append(indexesBySubject[header.Subject], index)
	}
	return interactions
}

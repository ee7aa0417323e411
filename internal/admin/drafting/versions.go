package drafting

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

// maxReplacedCount limits the replaced orders that are verified and shown for one draft.
const maxReplacedCount = 3

// Replacement describes the heads that a new order outranks at stations that it may share with them.
type Replacement struct {
	// Orders are the highest of them, and verified. Count includes the others.
	Orders []*inforce.Order
	Count  int
}

// ListSubjects returns the subjects that the orders of drafts will have.
func ListSubjects(drafts []Draft) map[string]bool {
	subjects := map[string]bool{}
	for index := range drafts {
		subjects[drafts[index].getSubject()] = true
	}
	return subjects
}

// LearnVersions raises the HighestVersion of each draft to that of the known orders of its subject, sets its predecessor, and returns what each replaces.
// known is a result of inforce.GroupBySubject. It ignores an order that chain does not verify, and returns the reason in warnings.
func LearnVersions(chain *record.Chain, drafts []Draft, known map[string][]*inforce.Order, fleet *roster.Roster) (
	replacements []Replacement, warnings []error,
) {
	replacements = make([]Replacement, len(drafts))
	headsBySubject := map[string][]inforce.Head{}
	var needed []*inforce.Order
	for subject := range ListSubjects(drafts) {
		headsBySubject[subject] = inforce.SelectHeads(known[subject], fleet)
		needed = append(needed, known[subject][:min(len(known[subject]), maxReplacedCount)]...)
	}
	_ = parallel.ForEach(len(drafts), func(index int) error { // Nothing here fails.
		replacements[index] = findReplacement(drafts[index].Targets, headsBySubject[drafts[index].getSubject()], fleet)
		return nil
	})
	for _, replacement := range replacements {
		needed = append(needed, replacement.Orders...)
	}
	isVerified, warnings := verifyOrders(chain, needed)
	for index := range drafts {
		draft, replacement := &drafts[index], &replacements[index]
		orders := known[draft.getSubject()]
		if highest := slices.IndexFunc(orders, isVerified); highest >= 0 && orders[highest].Rank.Generation == chain.Generation() {
			draft.HighestVersion = max(draft.HighestVersion, orders[highest].Rank.Version)
		}
		replacement.Orders = slices.DeleteFunc(replacement.Orders, func(order *inforce.Order) bool { return !isVerified(order) })
		if len(replacement.Orders) > 0 {
			draft.predecessor = replacement.Orders[0]
		}
	}
	return replacements, warnings
}

// OutrankUnsignedVersion raises HighestVersion to version, for which no signature vouches. It returns false instead
// if that is far ahead of both now and HighestVersion, since a false version could exhaust the subject's versions.
func (d *Draft) OutrankUnsignedVersion(version int64, now time.Time) bool {
	if version > max(d.HighestVersion, now.UnixMilli())+record.MaxClockSkew.Milliseconds() {
		return false
	}
	d.HighestVersion = max(d.HighestVersion, version)
	return true
}

// findReplacement takes the heads of one subject by descending rank.
func findReplacement(targets []string, heads []inforce.Head, fleet *roster.Roster) (replacement Replacement) {
	audience := inforce.NewAudience(targets, fleet)
	for _, head := range heads {
		if !audience.MayOverlap(head.Targets) {
			continue
		}
		if replacement.Count++; replacement.Count <= maxReplacedCount {
			replacement.Orders = append(replacement.Orders, head.Order)
		}
		if !head.IsOneShot && inforce.NewAudience(head.Targets, fleet).Includes(targets) {
			break
		}
	}
	return replacement
}

func verifyOrders(chain *record.Chain, orders []*inforce.Order) (isVerified func(*inforce.Order) bool, failures []error) {
	slices.SortFunc(orders, func(a, b *inforce.Order) int { return b.Rank.Compare(a.Rank) })
	orders = slices.Compact(orders)
	failures = make([]error, len(orders))
	_ = parallel.ForEach(len(orders), func(index int) error { // A failure does not stop the others.
		failures[index] = orders[index].Verify(chain)
		return nil
	})
	verified := map[*inforce.Order]bool{}
	for index, order := range orders {
		verified[order] = failures[index] == nil
	}
	return func(order *inforce.Order) bool { return verified[order] }, slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

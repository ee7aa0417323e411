package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// maxNoteCount bounds the warnings and rejections that are shown for one proposal.
const maxNoteCount = 64

// printItem shows a console's claims first, so that the signed content is on the screen at the prompt.
func (b *inbox) printItem(output io.Writer, chain *record.Chain, item *inboxItem, isFull bool) error {
	claims, now := item.claims, time.Now()
	fmt.Fprintf(output, "\nPROPOSAL %d\nUNVERIFIED, as %s says:\n", item.number, item.origin.URL)
	printConsoleText(output, "Author", claims.Author)
	printConsoleText(output, "Reason", claims.Reason)
	printField(output, "Deadline", "> %s", formatAge(claims.Deadline.Time, now))
	orders := claims.Orders[:min(len(claims.Orders), len(item.document.Files()))]
	stationCounts := slicesx.Map(orders, func(order console.Order) string { return strconv.Itoa(order.StationCount) })
	printConsoleText(output, "Stations", strings.Join(stationCounts, ", "))
	item.printedNotes = nil
	item.printNotes(output, claims, "")
	fmt.Fprintln(output, "DECODED from the bytes to sign:")
	if err := printOrders(output, chain, item.document, b.fleet, isFull); err != nil {
		return err
	}
	verified, err := verifyOrderRecords(chain, claims.ReplacedRecords, now.UnixMilli())
	if err != nil {
		printField(output, "WARNING", "the console has sent a replaced order that is NOT VALID")
	}
	printChanges(output, item.document, claims.Orders, verified, now)
	return nil
}

// printOrders is printDocument without the demand for a roster. chain and fleet may be nil.
func printOrders(output io.Writer, chain *record.Chain, document *record.Document, fleet *roster.Roster, isFull bool) error {
	description, err := describeDocument(chain, document, fleet, time.Now())
	if err == nil {
		description.print(output, isFull)
	}
	return err
}

// printChanges writes lines such as: "intake/gate" for device "intake-14": "open 60%" → "close".
// Of the replaced orders that claims name, it uses those that are verified and can concern the same actuator.
func printChanges(output io.Writer, document *record.Document, claims []console.Order, verified []*inforce.Order, now time.Time) {
	verifiedByID := map[string]*inforce.Order{}
	for _, order := range verified {
		verifiedByID[order.Rank.ID.String()] = order
	}
	for index, order := range inforce.NewOrders(document, now.UnixMilli()) {
		prefix := formatRowPrefix(document, index)
		var claimed []console.OrderSummary
		unlistedCount := 0
		if index < len(claims) {
			claimed, unlistedCount = claims[index].Replaces, claims[index].UnlistedReplacedCount
		}
		var previousStates []string
		for _, claim := range claimed[:min(len(claimed), maxListedItemCount)] {
			other := verifiedByID[claim.ID]
			if other == nil || other.Subject != order.Subject || other.Rank == order.Rank || !inforce.NewAudience(order.Targets, nil).MayOverlap(other.Targets) {
				continue
			} else if other.Rank.IsAbove(order.Rank) {
				printField(output, "WARNING", "%sit ranks below %s", prefix, summarizeOrder(other, now))
				continue
			}
			previousStates = append(previousStates, formatOrderState(other))
			printField(output, "Before", "%s%s (validly signed; the console chose it)", prefix, summarizeOrder(other, now))
		}
		if unlistedCount > 0 {
			previousStates = append(previousStates, formatCount(unlistedCount, "other order")+" NOT SHOWN")
		} else if previousStates == nil {
			previousStates = []string{"unknown"}
		}
		printField(output, "CHANGE", "%s%s for %s: %s → %s", prefix, quoteText(order.Subject), formatTargets(order.Targets),
			strings.Join(previousStates, " or "), formatOrderState(order))
	}
}

func formatOrderState(order *inforce.Order) string {
	switch {
	case order.IsTombstone:
		return "no order (tombstone)"
	case order.IsOneShot:
		return "command " + formatPayloadCell(order)
	}
	return formatPayloadCell(order)
}

// printNotes shows the warnings and rejections of claims that are new, after heading.
func (item *inboxItem) printNotes(output io.Writer, claims console.Proposal, heading string) {
	notes := slices.Clone(claims.Warnings)
	for _, rejection := range claims.Rejections {
		notes = append(notes, rejection.Administrator+" has rejected it: "+rejection.Reason)
	}
	for _, note := range notes {
		if note = strings.Clone(note[:min(len(note), 2*console.MaxReasonSize)]); len(item.printedNotes) < maxNoteCount && !slices.Contains(item.printedNotes, note) {
			fmt.Fprint(output, heading)
			printConsoleText(output, "WARNING", note)
			item.printedNotes, heading = append(item.printedNotes, note), ""
		}
	}
}

// closeItem ends the offer of a proposal, and reports the state that source claims.
func (b *inbox) closeItem(item *inboxItem, source *proposalSource) {
	if state := source.states[item.id]; !item.isClosed && item.number != 0 {
		outcome := "is " + string(state)
		if state == console.StatePublishing {
			outcome = "has all its signatures"
		}
		fmt.Fprintf(b.output, "Proposal %d %s, as %s says.\n", item.number, outcome, source.URL)
	}
	item.isClosed = true
}

func (item *inboxItem) isWaiting() bool { return item.answerCount == 0 && !item.isClosed }

// listWaitingNumbers returns the numbers of the proposals without an answer, as ranges such as 1-4.
func (b *inbox) listWaitingNumbers() (ranges []string) {
	first, last := 0, -1
	for _, item := range b.items {
		switch {
		case !item.isWaiting():
		case item.number == last+1:
			last, ranges[len(ranges)-1] = item.number, fmt.Sprintf("%d-%d", first, item.number)
		default:
			first, last, ranges = item.number, item.number, append(ranges, strconv.Itoa(item.number))
		}
	}
	return ranges
}

func (b *inbox) formatPrompt() string {
	if ranges := b.listWaitingNumbers(); len(ranges) > 0 {
		return fmt.Sprintf("Waiting: %s. Type %s.", strings.Join(ranges, ","), inboxUsage)
	}
	return "No proposal is waiting."
}

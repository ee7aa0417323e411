package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

const inboxUsage = "'sign N', 'reject N REASON', 'show N' or 'quit', where N is a number or a list such as 1-4,7"

// runCommand carries out one line of the administrator's input.
func (b *inbox) runCommand(ctx context.Context, line string) {
	words := strings.Fields(line)
	if len(words) == 0 {
		fmt.Fprintln(b.output, b.formatPrompt())
		return
	}
	verb, numberWords, reason := strings.ToLower(words[0]), words[1:], ""
	if verb == "reject" && len(words) > 2 {
		numberWords, reason = words[1:2], strings.Join(words[2:], " ")
	}
	run := map[string]func(*inboxItem) error{
		"sign":   func(item *inboxItem) error { return b.signItem(ctx, item) },
		"reject": func(item *inboxItem) error { return b.rejectItem(ctx, item, reason) },
		"show": func(item *inboxItem) error {
			chain, err := b.checkDocument(item.document)
			if err == nil {
				err = b.printItem(b.output, chain, item, true)
			}
			return err
		},
	}[verb]
	numbers, err := parseNumberRanges(strings.Join(numberWords, ","), b.lastNumber)
	if run == nil || len(numberWords) == 0 {
		err = errors.New("expected " + inboxUsage)
	}
	if err != nil {
		b.printFailure(fmt.Errorf("nothing was done: %w", err))
		return
	}
	for _, number := range numbers {
		index := slices.IndexFunc(b.items, func(item *inboxItem) bool { return item.number == number })
		if index < 0 || b.items[index].isClosed {
			fmt.Fprintf(b.output, "Proposal %d is no longer open.\n", number)
		} else if err := run(b.items[index]); err != nil {
			b.printFailure(fmt.Errorf("proposal %d: %w", number, err))
		}
	}
}

// parseNumberRanges returns the distinct numbers of text such as "1-4,7", which must be from 1 to lastNumber.
func parseNumberRanges(text string, lastNumber int) (numbers []int, err error) {
	for element := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ',' }) {
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first < 1 || first > last || last > lastNumber {
			return nil, fmt.Errorf("%q is not among the numbers of the %s shown", element, formatCount(lastNumber, "proposal"))
		}
		for number := first; number <= last; number++ {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), nil
}

// printFailure also makes the command fail, unless it has --follow.
func (b *inbox) printFailure(err error) {
	if fmt.Fprintf(b.output, "Error: %s\n", display.EscapeMessage(err.Error())); !b.options.isFollowing {
		b.failure = cmp.Or(b.failure, err)
	}
}

func (b *inbox) signItem(ctx context.Context, item *inboxItem) error {
	if err := getWriteError(b.output); err != nil {
		return fmt.Errorf("the review could not be shown: %w", err)
	}
	signed := item.document.WithoutSignatures()
	chain, err := b.checkDocument(signed)
	if err != nil {
		return err
	}
	for _, file := range signed.Files() {
		if err := file.Sign(chain, b.key); err != nil {
			return err
		}
	}
	item.isSigned = true
	b.sendSignatures(ctx, item, signed)
	return nil
}

// sendSignatures also creates the proposal at a console that lacks it, so that signing goes on there if the first one fails.
func (b *inbox) sendSignatures(ctx context.Context, item *inboxItem, signed *record.Document) {
	reason := strings.ToValidUTF8(item.claims.Reason[:min(len(item.claims.Reason), console.MaxReasonSize)], "")
	b.sendAnswer(ctx, item, "Signed", "/v1/proposals", console.ProposalRequest{Record: string(signed.Armor()), Reason: reason, Deadline: item.claims.Deadline})
}

func (b *inbox) rejectItem(ctx context.Context, item *inboxItem, reason string) error {
	if item.isSigned {
		return errors.New("this key has signed it, and a signature cannot be recalled; ask an operator to withdraw it")
	}
	b.sendAnswer(ctx, item, "Rejected", "/v1/proposals/"+item.id+"/rejection", console.ReasonRequest{Reason: reason})
	return nil
}

// answer is a signature or a rejection that one console has yet to accept.
type answer struct {
	item          *inboxItem
	answerCount   int
	outcome, path string
	request       any
	isAttempted   bool
}

// sendAnswer queues request for each console.
func (b *inbox) sendAnswer(ctx context.Context, item *inboxItem, outcome, path string, request any) {
	if item.answerCount++; item.number != 0 {
		b.unsentItems[item] = true
	}
	for _, source := range b.sources {
		b.requestCount++
		source.answers = append(source.answers, &answer{item: item, answerCount: item.answerCount, outcome: outcome, path: path, request: request})
		if !source.isSending {
			source.isSending = true
			b.goroutines.Go(func() { b.sendQueuedAnswers(ctx, source) })
		}
	}
}

// sendQueuedAnswers posts one answer at a time, so that the orders of 'sign 1-9' are published in that sequence.
// With --follow, it repeats those that a console cannot take now, for as long as the proposal is open or publishing at the others.
func (b *inbox) sendQueuedAnswers(ctx context.Context, source *proposalSource) {
	for {
		var answers []*answer
		b.update(func() {
			source.answers = slices.DeleteFunc(source.answers, func(a *answer) bool {
				isNeeded := !a.item.isClosed && b.findItem(a.item.id) == a.item || a.item.isSigned && b.isAwaitingPublication(a.item.id)
				return a.isAttempted && (ctx.Err() != nil || a.item.answerCount != a.answerCount || !isNeeded)
			})
			answers = slices.Clone(source.answers)
			source.isSending = len(answers) > 0
		})
		if len(answers) == 0 {
			return
		}
		var err error
		hasRetry := false
		for _, a := range answers {
			isDeferred := false
			b.update(func() { isDeferred = a.isAttempted && a.item.isSigned && b.hasMissingPredecessor(source, a.item) })
			if isDeferred {
				hasRetry = true
				continue
			}
			var proposal console.Proposal
			if _, isRefusal := errors.AsType[*client.Error](err); err == nil || isRefusal { // A console that is down fails the rest too.
				err = wrapConsoleError(source.Client, source.Call(ctx, http.MethodPost, a.path, a.request, &proposal))
			}
			b.update(func() { hasRetry = b.recordAttempt(source, a, proposal, err) || hasRetry })
		}
		if hasRetry {
			wait.Sleep(ctx, reconnectionDelay)
		}
	}
}

// addActiveOrders ignores document if the consoles claim more active proposals than they can have.
func (b *inbox) addActiveOrders(id string, document *record.Document) {
	if b.activeOrders == nil {
		b.activeOrders = map[string][]*drafting.RankedHeader{}
	}
	if len(b.activeOrders) < len(b.sources)*console.MaxOpenCount {
		b.activeOrders[id] = slicesx.Map(document.Files(), drafting.NewRankedHeader)
	}
}

// hasMissingPredecessor reports whether an order of item must be published after a proposal, such as its cancellation or a lower
// command, whose signatures only other consoles than source have. With the signatures of item, source would publish it first.
func (b *inbox) hasMissingPredecessor(source *proposalSource, item *inboxItem) bool {
	orders := slicesx.Map(item.document.Files(), drafting.NewRankedHeader)
	precedes := func(first, second *drafting.RankedHeader) bool { return first.CompareSequence(second) < 0 }
	for id, others := range b.activeOrders {
		if id == item.id || source.states[id] == console.StatePublishing || !b.isAwaitingPublication(id) {
			continue
		}
		// If each proposal precedes the other, the superseding one goes first.
		if b.hasRelatedOrders(others, orders, (*drafting.RankedHeader).Supersedes) ||
			b.hasRelatedOrders(others, orders, precedes) && !b.hasRelatedOrders(orders, others, precedes) {
			return true
		}
	}
	return false
}

// hasRelatedOrders reports whether isRelated holds for an element of firsts and one of seconds with its subject and a common station.
func (b *inbox) hasRelatedOrders(firsts, seconds []*drafting.RankedHeader, isRelated func(first, second *drafting.RankedHeader) bool) bool {
	return slices.ContainsFunc(firsts, func(first *drafting.RankedHeader) bool {
		return slices.ContainsFunc(seconds, func(second *drafting.RankedHeader) bool {
			return first.Subject == second.Subject && isRelated(first, second) && second.MayOverlap(first, b.fleet)
		})
	})
}

// recordAttempt reports a console's result for a, and removes a from the queue unless it is to be repeated.
func (b *inbox) recordAttempt(source *proposalSource, a *answer, proposal console.Proposal, err error) (isRepeated bool) {
	if !a.isAttempted {
		b.requestCount--
	}
	if isRepeated = b.options.isFollowing && isTemporaryFailure(err); !isRepeated {
		source.answers = slices.DeleteFunc(source.answers, func(other *answer) bool { return other == a })
	}
	if number := a.item.number; number != 0 && err == nil {
		delete(b.unsentItems, a.item)
		fmt.Fprintf(b.output, "%s proposal %d at %s: %d of %d signatures.\n", a.outcome, number, source.URL, len(proposal.Signed), proposal.Threshold)
	} else if number != 0 && (!a.isAttempted || !isRepeated) {
		fmt.Fprintf(b.output, "Warning: the answer to proposal %d is not accepted by %v\n", number, err)
	}
	a.isAttempted = true
	return isRepeated
}

func isTemporaryFailure(err error) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return err != nil && (!isRefusal || slices.Contains([]client.Code{client.CodeUnavailable, client.CodeRateLimited, console.CodeUnauthorized}, refusal.Code))
}

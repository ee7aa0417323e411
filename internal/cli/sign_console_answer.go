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
	"marrowbasin.example/quorumcast/internal/display"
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

// sendAnswer posts request to each console at once. With --follow, it repeats that at a console
// that is down, for as long as the proposal is open at the others.
func (b *inbox) sendAnswer(ctx context.Context, item *inboxItem, outcome, path string, request any) {
	item.answerCount++
	answerCount, isTyped := item.answerCount, item.number != 0
	if isTyped {
		b.unsentItems[item] = true
	}
	for _, source := range b.sources {
		b.requestCount++
		b.goroutines.Go(func() {
			for isFirst, isDue := true, true; isDue; isFirst = false {
				var proposal console.Proposal
				err := wrapConsoleError(source.Client, source.Call(ctx, http.MethodPost, path, request, &proposal))
				b.update(func() {
					if isFirst {
						b.requestCount--
					}
					if isDue = b.options.isFollowing && isTemporaryFailure(err); err == nil && isTyped {
						delete(b.unsentItems, item)
						fmt.Fprintf(b.output, "%s proposal %d at %s: %d of %d signatures.\n", outcome, item.number, source.URL, len(proposal.Signed), proposal.Threshold)
					} else if isTyped && (isFirst || !isDue) {
						fmt.Fprintf(b.output, "Warning: the answer to proposal %d is not accepted by %v\n", item.number, err)
					}
				})
				if isDue = isDue && console.Sleep(ctx, reconnectionDelay); isDue {
					b.update(func() { isDue = item.answerCount == answerCount && !item.isClosed && b.findItem(item.id) == item })
				}
			}
		})
	}
}

func isTemporaryFailure(err error) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return err != nil && (!isRefusal || slices.Contains([]client.Code{client.CodeUnavailable, client.CodeRateLimited, console.CodeUnauthorized}, refusal.Code))
}

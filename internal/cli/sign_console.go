package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/crypto/ssh"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

const (
	reconnectionDelay = 500 * time.Millisecond
	// maxProposalCount bounds the proposals that the inbox knows of one console. Beyond it, it loads the console's list again.
	maxProposalCount = 4096
	// maxInboxSize bounds the records that the inbox holds from one console, in bytes.
	maxInboxSize = 128 << 20
)

var (
	statePattern  = regexp.MustCompile(`^[a-z]{1,20}$`)
	numberPattern = regexp.MustCompile(`\d+`)
)

// inbox is the state of 'sign --console'. It signs only a document that it has shown, and only after a command with that
// document's number. A number is never used again, so an answer cannot apply to a proposal that arrives while it is typed.
type inbox struct {
	options   *signOptions
	key       ssh.Signer
	publicKey record.PublicKey
	fleet     *roster.Roster // nil without --roster
	// changed wakes the main loop, which alone decides when to exit.
	changed    chan struct{}
	goroutines sync.WaitGroup

	// mutex guards the fields below, the sources and the items.
	mutex   sync.Mutex
	output  io.Writer
	sources []*proposalSource
	// items has the shown proposals that some console lists as open, by number.
	items      []*inboxItem
	lastNumber int
	// requestCount counts the answers that await their first attempt at some console.
	requestCount int
	// unsentItems has the items whose answer no console has accepted.
	unsentItems map[*inboxItem]bool
	failure     error
	// activeOrders has the orders of the proposals that a console lists as open or publishing, by the proposal's ID.
	activeOrders map[string][]*drafting.RankedHeader
}

// proposalSource is one console, and what it claims.
type proposalSource struct {
	*console.Client
	states map[string]console.State
	// err is the result of the latest connection, once hasResult is true.
	err                error
	hasResult, isEnded bool
	// answers is the queue of sendQueuedAnswers, which runs while isSending is true.
	answers   []*answer
	isSending bool
}

type inboxItem struct {
	number   int
	id       string
	document *record.Document
	// claims is the unverified answer of origin, which supplied document.
	claims console.Proposal
	origin *proposalSource
	size   int
	// printedNotes has the consoles' warnings and rejections that were shown.
	printedNotes []string
	// answerCount tells a retry that a later answer has replaced its own.
	answerCount        int
	isSigned, isClosed bool
}

func runSignAtConsoles(command *cobra.Command, options *signOptions) (err error) {
	b := &inbox{options: options, output: command.OutOrStdout(), changed: make(chan struct{}, 1), unsentItems: map[*inboxItem]bool{}}
	clients, err := options.newClients()
	if err != nil {
		return err
	}
	chain, err := readChainFile(options.chainPath)
	if err != nil {
		return err
	} else if b.fleet, err = readOptionalRoster(options.rosterPath); err != nil {
		return err
	}
	key, publicKey, err := openAdministratorKey(options.keyPath)
	if err != nil {
		return err
	}
	defer key.Close()
	if chain.Head().FindAdministrator(publicKey) < 0 {
		return fmt.Errorf("key %s is not in generation %d of %s; check --key, or update the chain file", publicKey.Fingerprint(), chain.Generation(), options.chainPath)
	}
	prompts := newPrompter(command)
	if err := prompts.unlockKey(key, options.keyPath); err != nil {
		return err
	}
	b.key, b.publicKey = key, publicKey
	for _, client := range clients {
		client.Signer, b.sources = key, append(b.sources, &proposalSource{Client: client, states: map[string]console.State{}})
	}
	return runUntilSignal(command, func(ctx context.Context) error { return b.serveCommands(ctx, prompts) })
}

// update runs change under the mutex, and wakes the main loop.
func (b *inbox) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
	wait.Notify(b.changed)
}

// serveCommands returns at the end of the input or, without --follow, once no proposal waits.
func (b *inbox) serveCommands(ctx context.Context, prompts *prompter) error {
	defer b.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, source := range b.sources {
		b.goroutines.Go(func() { b.followSource(ctx, source) })
	}
	lines := make(chan string)
	startReading := sync.OnceFunc(func() {
		go func() { // Nothing can interrupt its read.
			defer close(lines)
			for prompts.lines.Scan() {
				select {
				case lines <- prompts.lines.Text():
				case <-ctx.Done():
					return
				}
			}
		}()
	})
	for input := lines; ; {
		if isDone, err := b.getProgress(input == nil || ctx.Err() != nil, startReading); isDone {
			return err
		}
		select {
		case <-b.changed:
		case <-ctx.Done():
		case line, hasLine := <-input:
			if hasLine && strings.TrimSpace(line) != "quit" {
				b.update(func() { b.runCommand(ctx, line) })
			} else {
				input = nil
			}
		}
	}
}

// getProgress reports whether the command ends, and with which error. It calls onLoaded once some console's proposals are shown.
func (b *inbox) getProgress(isInputEnded bool, onLoaded func()) (isDone bool, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	loadedCount, pendingCount, endedCount := 0, 0, 0
	for _, source := range b.sources {
		switch err = errors.Join(err, source.err); {
		case source.isEnded:
			endedCount++
		case !source.hasResult:
			pendingCount++
		case source.err == nil:
			loadedCount++
		}
	}
	if loadedCount > 0 {
		onLoaded()
	}
	hasNoConsole := endedCount == len(b.sources)
	isIdle := !b.options.isFollowing && pendingCount == 0 && len(b.listWaitingNumbers()) == 0
	if b.requestCount > 0 || !hasNoConsole && !isIdle && !isInputEnded {
		return false, nil
	} else if !hasNoConsole {
		err = nil
	}
	for item := range b.unsentItems {
		err = errors.Join(err, fmt.Errorf("no console has accepted the answer to proposal %d", item.number))
	}
	return true, errors.Join(err, b.failure)
}

// followSource keeps the proposals of one console current, until ctx ends or the console refuses the key.
func (b *inbox) followSource(ctx context.Context, source *proposalSource) {
	for isEnded := false; !isEnded && ctx.Err() == nil; wait.Sleep(ctx, reconnectionDelay) {
		err := wrapConsoleError(source.Client, b.readSource(ctx, source))
		if ctx.Err() != nil {
			return
		}
		isEnded = !b.options.isFollowing || client.HasCode(err, console.CodeForbidden)
		b.update(func() {
			if isEnded || source.err == nil || formatCause(source.err) != formatCause(err) {
				fmt.Fprintf(b.output, "Warning: %v\n", err)
			}
			source.err, source.hasResult, source.isEnded = err, true, isEnded
			b.reviewItems()
		})
	}
}

// formatCause omits the numbers of err, such as local ports, which differ between repetitions of one failure.
func formatCause(err error) string { return numberPattern.ReplaceAllString(err.Error(), "") }

func (b *inbox) readSource(ctx context.Context, source *proposalSource) error {
	var list console.ProposalList
	if err := source.Call(ctx, http.MethodGet, "/v1/proposals", nil, &list); err != nil {
		return err
	}
	b.update(func() { // Only the shown and the publishing proposals stay, until the list says otherwise.
		isListed := map[string]bool{}
		for _, proposal := range list.Proposals {
			isListed[proposal.ID] = true
		}
		maps.DeleteFunc(source.states, func(id string, state console.State) bool {
			return !isListed[id] || b.findItem(id) == nil && state != console.StatePublishing
		})
	})
	for _, proposal := range slices.Backward(list.Proposals) {
		if err := b.applyProposal(ctx, source, proposal); err != nil {
			return err
		}
	}
	b.update(func() {
		source.err, source.hasResult = nil, true
		b.reviewItems()
		fmt.Fprintf(b.output, "Connected to %s. %s\n", source.URL, b.formatPrompt())
	})
	return source.FollowEvents(ctx, list.Cursor, "proposal.", func(event console.Event) error {
		var proposal console.Proposal
		if err := event.DecodeData(&proposal); err != nil {
			return err
		}
		defer b.update(b.reviewItems)
		return b.applyProposal(ctx, source, proposal)
	})
}

// applyProposal records a console's claim. It fetches and shows an open proposal that is new.
func (b *inbox) applyProposal(ctx context.Context, source *proposalSource, proposal console.Proposal) (err error) {
	if len(proposal.ID) != 2*len(record.Hash{}) || !orderIDPattern.MatchString(proposal.ID) || !statePattern.MatchString(string(proposal.State)) {
		return errors.New("a proposal's ID or state is malformed")
	}
	isNew := false
	b.update(func() {
		isNew = source.states[proposal.ID] == "" && proposal.State == console.StateOpen
		if source.states[proposal.ID] = proposal.State; len(source.states) > maxProposalCount {
			err = fmt.Errorf("it has named over %d proposals, so its list is loaded again", maxProposalCount)
		} else if item := b.findItem(proposal.ID); item != nil {
			isNew = false
			if item.isWaiting() && proposal.State == console.StateOpen {
				item.printNotes(b.output, proposal, fmt.Sprintf("UNVERIFIED news of proposal %d, as %s says:\n", item.number, source.URL))
			}
		}
	})
	if err != nil || !isNew {
		return err
	}
	var claims console.Proposal
	if err := source.Call(ctx, http.MethodGet, "/v1/proposals/"+proposal.ID, nil, &claims); err != nil {
		return err
	}
	b.update(func() {
		if failure := b.addItem(ctx, source, proposal.ID, claims); failure != nil {
			b.printFailure(wrapConsoleError(source.Client, fmt.Errorf("proposal %.12s is not shown: %w", proposal.ID, failure)))
		}
	})
	return nil
}

func (b *inbox) findItem(id string) *inboxItem {
	if index := slices.IndexFunc(b.items, func(item *inboxItem) bool { return item.id == id }); index >= 0 {
		return b.items[index]
	}
	return nil
}

// reviewItems closes the proposals that need no more signatures, and forgets those that no console lists as open.
func (b *inbox) reviewItems() {
	b.items = slices.DeleteFunc(b.items, func(item *inboxItem) bool {
		isOpen := func(source *proposalSource) bool { return source.states[item.id] == console.StateOpen }
		isOpenNow := slices.ContainsFunc(b.sources, func(source *proposalSource) bool { return isOpen(source) && source.err == nil })
		if closing := b.findClosingSource(item.id); closing != nil && (!isOpenNow || closing.states[item.id] == console.StateWithdrawn) {
			b.closeItem(item, closing)
		} else if item.isClosed && isOpenNow && b.isAwaitingPublication(item.id) {
			if item.isClosed = false; item.isWaiting() && item.number != 0 {
				fmt.Fprintf(b.output, "Proposal %d is not published yet, and is open at another console. %s\n", item.number, b.formatPrompt())
			}
		}
		return !slices.ContainsFunc(b.sources, isOpen)
	})
	maps.DeleteFunc(b.activeOrders, func(id string, _ []*drafting.RankedHeader) bool {
		return !slices.ContainsFunc(b.sources, func(source *proposalSource) bool {
			return source.states[id] == console.StateOpen || source.states[id] == console.StatePublishing
		})
	})
}

// isAwaitingPublication reports whether a console has all signatures of a proposal, and none has published or withdrawn it.
// That console's peer may be down, so the others still need the signatures.
func (b *inbox) isAwaitingPublication(id string) bool {
	hasState := func(state console.State) bool {
		return slices.ContainsFunc(b.sources, func(source *proposalSource) bool { return source.states[id] == state })
	}
	return hasState(console.StatePublishing) && !hasState(console.StatePublished) && !hasState(console.StateWithdrawn)
}

// findClosingSource returns a console that says that a proposal needs no more signatures, or nil. It prefers a withdrawal,
// which alone binds the other consoles, because it may have reached only that one.
func (b *inbox) findClosingSource(id string) (closing *proposalSource) {
	for _, source := range b.sources {
		if state := source.states[id]; state == console.StateWithdrawn || closing == nil && state != "" && state != console.StateOpen {
			closing = source
		}
	}
	return closing
}

// checkDocument returns the current chain, if this key may sign document now.
func (b *inbox) checkDocument(document *record.Document) (*record.Chain, error) {
	chain, err := readChainFile(b.options.chainPath)
	if err != nil {
		return nil, err
	}
	file := documentFile{document.Label(), document}
	items := listItems(file)
	return chain, cmp.Or(parallel.ForEach(len(items), func(index int) error { return checkSignable(chain, items[index], b.publicKey) }),
		b.options.checkTargets(b.fleet, document.Files(), file.formatLocation), b.options.checkPayloads(b.output, b.fleet, document.Files(), file.formatLocation))
}

// addItem shows a proposal. If that has this key's signature, it passes the signature to the other consoles instead.
func (b *inbox) addItem(ctx context.Context, source *proposalSource, id string, claims console.Proposal) error {
	document, err := console.ParseOrders(claims.Record)
	if err != nil {
		return err
	} else if document.ID().String() != id {
		return fmt.Errorf("the console has sent record %.12s instead", document.ID())
	}
	if b.addActiveOrders(id, document); b.findItem(id) != nil || claims.State != console.StateOpen {
		return nil
	} else if closing := b.findClosingSource(id); closing != nil {
		fmt.Fprintf(b.output, "Proposal %.12s is open at %s, but %s at %s", id, source.URL, closing.states[id], closing.URL)
		if closing.states[id] == console.StateWithdrawn {
			fmt.Fprintln(b.output, ", so it is not shown.")
			return nil
		}
		fmt.Fprintln(b.output, ".")
	}
	chain, err := b.checkDocument(document)
	if err != nil {
		return err
	}
	item := &inboxItem{id: id, document: document, claims: claims, origin: source}
	encoded, _ := json.Marshal(claims) // It was decoded from JSON.
	item.size = len(encoded)
	totalSize := item.size
	for _, other := range b.items {
		if other.origin == source {
			totalSize += other.size
		}
	}
	if totalSize > maxInboxSize {
		return fmt.Errorf("the console's open proposals exceed %d bytes", maxInboxSize)
	}
	if signed := b.extractOwnSignatures(document); signed != nil {
		item.isSigned, b.items = true, append(b.items, item)
		b.sendSignatures(ctx, item, signed)
		return nil
	}
	item.number = b.lastNumber + 1
	var review bytes.Buffer
	if err := b.printItem(&review, chain, item, b.options.isFull); err != nil {
		return err
	}
	b.lastNumber, b.items = item.number, append(b.items, item)
	if b.options.isFollowing {
		review.WriteString("\a")
	}
	fmt.Fprintf(b.output, "%s%s\n", &review, b.formatPrompt())
	return nil
}

// extractOwnSignatures returns a copy of document with only this key's signatures, or nil if some order lacks one.
func (b *inbox) extractOwnSignatures(document *record.Document) *record.Document {
	signed := document.WithoutSignatures()
	for index, file := range document.Files() {
		ownIndex := slices.IndexFunc(file.Signatures(), func(signature record.Signature) bool { return signature.Key == b.publicKey })
		if ownIndex < 0 || signed.Files()[index].AddSignature(file.Signatures()[ownIndex]) != nil {
			return nil
		}
	}
	return signed
}

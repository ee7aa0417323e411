package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/record"
)

// shortIDLength is the number of hexadecimal digits by which a table identifies an order.
const shortIDLength = 12

// manualRosterName is the roster's name in the manual's procedures.
const manualRosterName = "roster.csv"

var orderIDPattern = regexp.MustCompile(`^[0-9a-fA-F]{8,64}$`)

type cancelOptions struct {
	knownOrderOptions
	targetOptions
	chainPath, outputPath string
	forcesTombstone       bool
}

func newOrderCancelCommand() *cobra.Command {
	var options cancelOptions
	command := &cobra.Command{
		Use:   "cancel --chain CHAIN --data DIR --out RECORD ORDER...",
		Short: "Draft an order that cancels another, published or not",
		Long: `Draft an order that cancels another, published or not. Sign and publish it as usual.

ORDER is the file of an order or a batch, or at least 8 digits of a published order's ID.

The draft has the same subject and targets. It is dated and ranked directly after ORDER,
so a later order stays in force, even one that this peer lacks. It repeats the previous
setpoint if the peer has the orders of all its witnesses, and that is unexpired and the
highest order below ORDER at every target, whichever of its certificates and groups a
device obeys. Otherwise it is a tombstone: stations that have not acted on ORDER never
will, and the others stay as they are. An order that is already superseded is omitted.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runOrderCancel(command, arguments, &options)
		},
	}
	addDataFlag(command, &options.dataPath)
	flags := command.Flags()
	addRequiredFlag(command, &options.chainPath, "chain", "current `CHAIN` file")
	addRequiredFlag(command, &options.outputPath, "out", "`RECORD` file to write")
	flags.StringVar(&options.rosterPath, "roster", "",
		"roster `FILE` that tells which orders share a station (default: enrollment's roster or "+manualRosterName+", if it is beside the chain file)")
	flags.BoolVar(&options.forcesTombstone, "tombstone", false, "draft a tombstone in any case, also if it cannot rank below a higher order")
	return command
}

func runOrderCancel(command *cobra.Command, arguments []string, options *cancelOptions) error {
	output := command.OutOrStdout()
	chain, err := readChainFile(options.chainPath)
	if err != nil {
		return err
	}
	mayLackOrders := !options.forcesTombstone && !drafting.WaitForSynchronization(command.Context(), client.New(options.dataPath))
	defer options.closeLog()
	if err := options.openLog(command, chain); err != nil {
		return err
	}
	orders, known, err := options.readOrders(chain, arguments)
	if err != nil {
		return err
	}
	hasTargets := slices.ContainsFunc(orders, func(order *inforce.Order) bool { return len(order.Targets) > 0 })
	fleet, err := options.loadRoster(output, chain, options.chainPath, hasTargets)
	if err != nil {
		return err
	} else if fleet == nil && hasTargets {
		fleet = loadManualRoster(output, chain, options.chainPath)
	}
	now := options.getTime()
	canceller := drafting.Canceller{Chain: chain, Fleet: fleet, Known: known, ForcesTombstone: options.forcesTombstone, Now: now.UnixMilli()}
	canceller.MayLackOrders = mayLackOrders
	cancellations, err := canceller.CancelOrders(orders)
	if errors.Is(err, drafting.ErrOutranked) {
		return fmt.Errorf("%w; give that order too, or add --tombstone, or draft the intended setpoint with 'quorumcast order create'", err)
	} else if err != nil {
		return fmt.Errorf("%w; to withdraw both, give that order too", err)
	}
	document, err := drafting.BuildCancellations(chain, cancellations)
	if err != nil {
		return err
	}
	return saveDocumentDraft(output, chain, options.chainPath, documentFile{options.outputPath, document}, fleet, now, func() {
		printCancellations(output, document, cancellations, now)
		for _, omission := range canceller.Omissions {
			printField(output, "Note", "%v; to withdraw both, give that order too", omission)
		}
	})
}

// loadManualRoster returns the file manualRosterName beside chainPath, or nil unless that is a roster with a certificate of chain's network.
func loadManualRoster(output io.Writer, chain *record.Chain, chainPath string) *roster.Roster {
	path := filepath.Join(filepath.Dir(chainPath), manualRosterName)
	fleet, err := roster.Load(path)
	if err != nil || !slices.ContainsFunc(fleet.Devices(), func(device *roster.Device) bool {
		return device.Issued != nil && chain.VerifyCertificateSignature(device.Issued, nil) == nil
	}) {
		return nil // A tombstone's reason says if it needed a roster.
	}
	fmt.Fprintf(output, "Roster: %s\n", display.Escape(path))
	return fleet
}

// readOrders returns the distinct orders that arguments name, and the peer's orders of their subjects.
func (o *cancelOptions) readOrders(chain *record.Chain, arguments []string) (orders []*inforce.Order, known map[string][]*inforce.Order, err error) {
	subjects, isListed := map[string]bool{}, map[record.OrderID]bool{}
	for _, argument := range arguments {
		named, err := o.resolveArgument(chain, argument)
		if err != nil {
			return nil, nil, err
		}
		for _, order := range named {
			if !isListed[order.Rank.ID] {
				subjects[order.Subject], isListed[order.Rank.ID], orders = true, true, append(orders, order)
			}
		}
	}
	known, err = o.readKnownOrders(io.Discard, chain, subjects) // Only the log is read, which causes no warning.
	return orders, known, err
}

func (o *cancelOptions) resolveArgument(chain *record.Chain, argument string) ([]*inforce.Order, error) {
	if _, err := os.Stat(argument); err == nil || !orderIDPattern.MatchString(argument) {
		if isSameFile(argument, o.outputPath) {
			return nil, fmt.Errorf("%s is an input and is not overwritten; choose another --out", argument)
		}
		return readOrdersToCancel(chain, argument, o.getTime())
	}
	orders := o.log.FindOrders(strings.ToLower(argument))
	switch {
	case len(orders) == 0:
		return nil, fmt.Errorf("the peer has no valid order %s; give the file of an unpublished order or a batch instead", argument)
	case len(orders) > 1:
		return nil, fmt.Errorf("%d orders have an ID that starts with %s; give more digits", len(orders), argument)
	}
	return orders, orders[0].Verify(chain)
}

// readOrdersToCancel accepts any number of signatures, since a draft that is still circulating may be completed.
func readOrdersToCancel(chain *record.Chain, path string, now time.Time) (orders []*inforce.Order, err error) {
	document, err := readDocument(path)
	if err != nil {
		return nil, err
	}
	first := document.Files()[0]
	if first.Header() == nil {
		return nil, fmt.Errorf("%s holds a %s, and only an order can be cancelled", path, first.Type())
	}
	if _, err := chain.ListQuorums(first); err != nil {
		return nil, fmt.Errorf("%s: %w", path, suggestNextStep(err))
	}
	return inforce.NewOrders(document.Document, now.UnixMilli()), nil
}

func printCancellations(output io.Writer, document *record.Document, cancellations []drafting.Cancellation, now time.Time) {
	for index, cancellation := range cancellations {
		prefix := formatRowPrefix(document, index)
		for _, order := range cancellation.Cancelled {
			printField(output, "Cancels", "%s%s", prefix, summarizeOrder(order, now))
		}
		if cancellation.Repeated != nil {
			printField(output, "Repeats", "%s%s; stations apply it again, unless a later order is in force", prefix, summarizeOrder(cancellation.Repeated, now))
		} else {
			printField(output, "Repeats", "%sno setpoint, because %s", prefix, joinEscaped([]string{cancellation.Reason}))
		}
	}
}

package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/protocol/system"
	"marrowbasin.example/quorumcast/record"
)

// maxPayloadCellSize is how many bytes of a payload one line about an order shows.
const maxPayloadCellSize = 60

// knownOrderOptions are the flags that name the sources of earlier orders.
type knownOrderOptions struct {
	dataPath   string
	knownPaths []string
	log        *inforce.Log // nil until openLog, and without --data
	// clockOffset is what this machine's clock lacks of the time that the running peer knows.
	clockOffset time.Duration
}

// getTime returns the time by this machine's clock, unless openLog has found that wrong.
func (o *knownOrderOptions) getTime() time.Time { return time.Now().Add(o.clockOffset) }

// openLog has no effect without --data. It checks chain unless that is nil. The caller must call closeLog.
func (o *knownOrderOptions) openLog(command *cobra.Command, chain *record.Chain) (err error) {
	if !command.Flags().Changed("data") {
		return nil
	} else if o.dataPath == "" {
		return errors.New("--data is empty")
	}
	var warnings []string
	o.clockOffset, warnings = drafting.QueryPeer(command.Context(), client.New(o.dataPath))
	if o.log, err = inforce.OpenLog(datadir.Directory(o.dataPath), o.getTime().UnixMilli()); err == nil && chain != nil {
		err = suggestNextStep(o.log.CheckChain(chain))
	}
	if err != nil {
		return fmt.Errorf("--data %s: %w", o.dataPath, err)
	}
	if !o.log.GetCertificate().Operator {
		warnings = append(warnings, "this is not an operator's peer, so it may lack other stations' orders that are over 30 days old")
	}
	for _, warning := range warnings {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %s.\n", warning)
	}
	return nil
}

func (o *knownOrderOptions) closeLog() {
	if o.log != nil {
		o.log.Close()
	}
}

// readKnownOrders returns the result of inforce.GroupBySubject for orders and the known ones of subjects. It requires openLog.
// It omits each order that the peer's seal omits, for which a command would wait in vain, and reports that to warnings.
func (o *knownOrderOptions) readKnownOrders(warnings io.Writer, chain *record.Chain, subjects map[string]bool,
	orders ...*inforce.Order,
) (map[string][]*inforce.Order, error) {
	for _, path := range o.knownPaths {
		listed, err := inforce.ReadFile(path, chain, subjects, o.getTime().UnixMilli())
		if err != nil {
			return nil, fmt.Errorf("--known: %w", suggestNextStep(err))
		}
		orders = append(orders, listed...)
	}
	if o.log != nil {
		listedCount := len(orders)
		if orders = slices.DeleteFunc(orders, o.log.IsUnsealed); len(orders) < listedCount {
			fmt.Fprintf(warnings, "Warning: the draft ignores %s that no seal lists, and that no peer accepts without a supplement.\n",
				formatCount(listedCount-len(orders), "earlier order"))
		}
		orders = append(orders, o.log.ListOrders(subjects)...)
	}
	return inforce.GroupBySubject(orders), nil
}

// learnVersions is drafting.LearnVersions, and prints its warnings.
func learnVersions(warnings io.Writer, chain *record.Chain, drafts []drafting.Draft, known map[string][]*inforce.Order,
	fleet *roster.Roster,
) []drafting.Replacement {
	replacements, failures := drafting.LearnVersions(chain, drafts, known, fleet)
	for _, failure := range failures[:min(len(failures), maxListedItemCount)] {
		fmt.Fprintf(warnings, "Warning: an earlier order is ignored, and may outrank the draft: %s\n", display.EscapeMessage(failure.Error()))
	}
	return replacements
}

// printReplacements takes a Replacement for each order of document.
func printReplacements(output io.Writer, document *record.Document, replacements []drafting.Replacement, now time.Time) {
	newCount := 0
	for index, replacement := range replacements {
		label, prefix := "Replaces", formatRowPrefix(document, index)
		if document.Files()[index].Header().OneShot {
			label = "Follows"
		}
		for _, order := range replacement.Orders {
			printField(output, label, "%s%s", prefix, summarizeOrder(order, now))
		}
		if remainingCount := replacement.Count - len(replacement.Orders); remainingCount > 0 {
			printField(output, label, "%s%s; 'quorumcast state' lists them", prefix, formatCount(remainingCount, "other order"))
		} else if replacement.Count == 0 {
			newCount++
		}
	}
	if newCount > 0 && document.IsBatch() {
		printField(output, "Replaces", "no known order for %d of %d orders", newCount, len(replacements))
	} else if newCount > 0 {
		printField(output, "Replaces", "no known order of this subject at these targets")
	}
}

func formatRowPrefix(document *record.Document, index int) string {
	if !document.IsBatch() {
		return ""
	}
	return fmt.Sprintf("#%d: ", index+1)
}

// summarizeOrder returns text such as: setpoint 3fccdf2108f2 "close" for group "north", issued 5m0s ago.
func summarizeOrder(order *inforce.Order, now time.Time) string {
	text := fmt.Sprintf("%s %.*s", getOrderKind(order), shortIDLength, order.Rank.ID)
	if !order.IsTombstone {
		text += " " + formatPayloadCell(order)
	}
	text += fmt.Sprintf(" for %s, issued %s", formatTargets(order.Targets), formatAge(time.UnixMilli(order.IssuedAt), now))
	if order.IsExpired {
		text += ", expired"
	}
	if order.IsSealUnchecked {
		text += fmt.Sprintf(", NOT CHECKED against the seal of generation %d", order.Rank.Generation)
	}
	return text
}

func getOrderKind(order *inforce.Order) string {
	switch {
	case order.IsTombstone:
		return "tombstone"
	case order.IsOneShot:
		return "command"
	}
	return "setpoint"
}

func formatTargets(targets []string) string {
	return strings.Join((&orderDescription{TargetGroups: targets}).listTargetLabels(), ", ")
}

func formatPayloadCell(order *inforce.Order) string {
	switch {
	case order.IsTombstone:
		return "none"
	case order.Unavailable != "":
		return "(" + display.Escape(order.Unavailable) + ")"
	case record.IsSystemSubject(order.Subject):
		return fmt.Sprintf(`"%.1000s"`, display.Escape(string(system.SummarizePayload(order.Subject, order.Payload))))
	case len(order.Payload) > maxPayloadCellSize:
		return fmt.Sprintf("%s... (%d bytes in all)", quoteText(string(order.Payload[:maxPayloadCellSize])), len(order.Payload))
	}
	return quoteText(string(order.Payload))
}

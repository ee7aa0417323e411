package console

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/internal/protocol/system"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxTextSize is the length to which OrderSummary.Text is cut in lists.
	maxTextSize = 256
	// maxReplacedRecordSize bounds the signed records of one answer, in bytes.
	maxReplacedRecordSize = 16 << 20
	// maxQuerySize is within the peer's limit on a request's headers.
	maxQuerySize = 60 << 10
)

// listDeviceTargets returns the targets of the drafts of subjects, or nil unless those are only devices and fit one request.
func listDeviceTargets(drafts []drafting.Draft, subjects []string) (targets []string) {
	for index := range drafts {
		for subject := range drafting.ListSubjects(drafts[index : index+1]) {
			if !slices.Contains(subjects, subject) {
				continue
			} else if len(drafts[index].Targets) == 0 {
				return nil
			}
			targets = append(targets, drafts[index].Targets...)
		}
	}
	hasGroup := slices.ContainsFunc(targets, func(target string) bool { return !record.IsDeviceTarget(target) })
	if hasGroup || len(url.Values{"subject": subjects, "target": targets}.Encode()) > maxQuerySize {
		return nil
	}
	return targets
}

// readHeads returns the result of inforce.GroupBySubject for the heads that drafts may replace, and the highest of each of their subjects.
// One subject can have a head for each of 60,000 devices, and reading them all takes over a second.
func (s *Server) readHeads(ctx context.Context, drafts []drafting.Draft) (map[string][]*inforce.Order, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var heads []*inforce.Order
	for chunk := range slices.Chunk(slices.Collect(maps.Keys(drafting.ListSubjects(drafts))), client.MaxRunningCount) { // More may not fit a URL.
		for order, err := range s.peer.ReadDeviceHeads(ctx, listDeviceTargets(drafts, chunk), chunk...) {
			if err != nil {
				return nil, fmt.Errorf("%w: %w", client.NewError(client.CodeUnavailable, "read the orders in force"), err)
			} else if slices.Contains(chunk, order.Subject) { // A subject with '*' matches others too.
				head, err := inforce.ConvertOrder(&order)
				if err != nil {
					return nil, err
				}
				heads = append(heads, head)
			}
		}
	}
	return inforce.GroupBySubject(heads), nil
}

func listScopes(document *record.Document) []OrderScope {
	return slicesx.Map(document.Files(), func(file *record.File) OrderScope {
		return OrderScope{file.Header().Subject, file.Header().TargetGroups}
	})
}

// replacedOrders describes the orders in force for a list of scopes. The zero value has none.
type replacedOrders struct {
	// drafts has the learned version of each scope.
	drafts       []drafting.Draft
	heads        map[string][]*inforce.Order
	replacements []drafting.Replacement
}

func (s *Server) findReplacedOrders(ctx context.Context, scopes []OrderScope) (replaced replacedOrders, err error) {
	replaced.drafts = slicesx.Map(scopes, func(scope OrderScope) drafting.Draft {
		return drafting.Draft{Subject: scope.Subject, Targets: scope.TargetGroups}
	})
	if replaced.heads, err = s.readHeads(ctx, replaced.drafts); err == nil {
		replaced.replacements, _ = drafting.LearnVersions(s.chain.Load(), replaced.drafts, replaced.heads, s.options.GetRoster()) // The peer has verified them.
	}
	return replaced, err
}

// getHighestVersions returns the highest version that the drafts of each subject have learned.
func (r replacedOrders) getHighestVersions() map[string]int64 {
	versions := map[string]int64{}
	for _, draft := range r.drafts {
		subject := drafting.NormalizeSubject(draft.Subject)
		versions[subject] = max(versions[subject], draft.HighestVersion)
	}
	return versions
}

func (r replacedOrders) getOrders(scopeIndex int) []*inforce.Order {
	if r.replacements == nil {
		return nil
	}
	return r.replacements[scopeIndex].Orders
}

func (r replacedOrders) listOrders() (orders []*inforce.Order) {
	for _, replacement := range r.replacements {
		orders = append(orders, replacement.Orders...)
	}
	return orders
}

// readRecords returns the signed record of each distinct order. After an error, it still returns the others.
func (s *Server) readRecords(ctx context.Context, orders []*inforce.Order) (records []string, failure error) {
	ids := slicesx.Map(orders, func(order *inforce.Order) string { return order.Rank.ID.String() })
	slices.Sort(ids)
	ids = slices.Compact(ids)
	records, failures := make([]string, len(ids)), make([]error, len(ids))
	var size atomic.Int64
	failure = parallel.ForEachWith(peerRequestCount, len(ids), func(index int) error {
		text, err := s.peer.GetOrderRecord(ctx, ids[index])
		if size.Add(int64(len(text))) > maxReplacedRecordSize {
			return fmt.Errorf("their records exceed %d bytes", maxReplacedRecordSize)
		}
		if failures[index] = err; err == nil {
			records[index] = string(text)
		}
		return nil
	})
	return slices.DeleteFunc(records, func(text string) bool { return text == "" }), cmp.Or(failure, cmp.Or(failures...))
}

func (s *Server) getKnownOrders(request *http.Request, body KnownOrdersRequest) (known KnownOrders, err error) {
	if len(body.Orders) == 0 || len(body.Orders) > record.MaxBatchOrderCount || slices.ContainsFunc(body.Orders, func(scope OrderScope) bool {
		return len(scope.Subject) > record.MaxSubjectSize || len(scope.TargetGroups) > record.MaxGroupCount
	}) {
		return known, newInvalidError("expected 1 to %d orders, each with a subject of up to %d bytes and up to %d targets",
			record.MaxBatchOrderCount, record.MaxSubjectSize, record.MaxGroupCount)
	}
	replaced, err := s.findReplacedOrders(request.Context(), body.Orders)
	if err != nil {
		return known, err
	}
	var highest []*inforce.Order
	for _, heads := range replaced.heads {
		highest = append(highest, heads[0])
	}
	clockOffset, warnings := drafting.QueryPeer(request.Context(), s.peer)
	(&drafter{Server: s, clockOffset: clockOffset}).outrankProposals(replaced.drafts)
	known.Versions = replaced.getHighestVersions()
	if known.Records, err = s.readRecords(request.Context(), append(highest, replaced.listOrders()...)); err != nil {
		warnings = append(warnings, "the record of an order in force is missing, so the draft replaces more than is shown: "+err.Error())
	}
	known.Warnings = append([]string{}, warnings...)
	return known, nil
}

// cutText returns the whole characters among the first maxTextSize bytes of text.
func cutText(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxTextSize)], ""))
}

// summarizeOrder has the whole text.
func summarizeOrder(order *inforce.Order) OrderSummary {
	summary := OrderSummary{ID: order.Rank.ID.String(), PayloadSize: len(order.Payload), Targets: []string{}, OneShot: order.IsOneShot, Tombstone: order.IsTombstone}
	if text := system.SummarizePayload(order.Subject, order.Payload); utf8.Valid(text) {
		summary.Text = string(text)
	}
	for _, target := range order.Targets {
		kind, name := record.DescribeTarget(target)
		summary.Targets = append(summary.Targets, kind+" "+name)
	}
	return summary
}

func (s *Server) describeOrders(document *record.Document, replaced replacedOrders) []Order {
	orders, fleet := make([]Order, len(document.Files())), s.options.GetRoster()
	for index, order := range inforce.NewOrders(document, 0) {
		orders[index] = Order{
			OrderSummary: summarizeOrder(order), Subject: order.Subject, IssuedAt: client.NewTimestamp(order.IssuedAt),
			ExpiresAt: client.NewTimestamp(order.ExpiresAt), Version: order.Rank.Version, StationCount: len(fleet.ListTargeted(order.Targets)),
		}
		orders[index].IsCancellation = order.IsTombstone
		for _, other := range replaced.getOrders(index) {
			if other.Rank != order.Rank {
				orders[index].IsCancellation = orders[index].IsCancellation || drafting.IsCancellationOf(order, other)
				summary := summarizeOrder(other)
				summary.Text = cutText(summary.Text)
				orders[index].Replaces = append(orders[index].Replaces, summary)
			}
		}
		if replaced.replacements != nil {
			orders[index].UnlistedReplacedCount = replaced.replacements[index].Count - len(replaced.getOrders(index))
		}
	}
	return orders
}

// listWarnings returns up to MaxWarningCount reasons why the orders of document may not have the intended effect.
func (s *Server) listWarnings(document *record.Document, replaced replacedOrders) (warnings []string) {
	fleet := s.options.GetRoster()
	if estimate := drafting.EstimateTransfer(document.Files(), fleet); estimate.Duration > drafting.DeliveryDeadline {
		warnings = append(warnings, fmt.Sprintf("the slowest targets need about %s for these %d bytes", estimate.Duration.Round(time.Second), estimate.Size))
	}
	for index, file := range document.Files() {
		if err := fleet.CheckTargets(file.Header().TargetGroups); err != nil {
			warnings = append(warnings, fmt.Sprintf("order %.12s: %v", file.ID(), err))
		}
		if others := replaced.getOrders(index); len(others) > 0 && others[0].Rank.IsAbove(file.Header().GetRank(record.OrderID(file.ID()))) {
			warnings = append(warnings, fmt.Sprintf("order %.12s ranks below the published order %.12s, which prevails at a common station", file.ID(), others[0].Rank.ID))
		}
	}
	return warnings[:min(len(warnings), MaxWarningCount)]
}

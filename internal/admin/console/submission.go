package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

const (
	// DefaultSigningPeriod is the time from a proposal to its deadline.
	DefaultSigningPeriod = time.Hour
	maxSigningPeriod     = 7 * 24 * time.Hour
)

// ParseOrders is record.ParseDocument for what a proposal may hold: orders only.
func ParseOrders(text string) (*record.Document, error) {
	document, err := record.ParseDocument([]byte(text))
	if err == nil && document.Files()[0].Header() == nil {
		return nil, fmt.Errorf("the record is a %s, and a proposal holds only orders; pass it as a file", document.Label())
	}
	return document, err
}

// submitProposal answers once the proposal and its signatures are on disk.
func (s *Server) submitProposal(request *http.Request, body ProposalRequest) (Proposal, error) {
	ctx := request.Context()
	document, err := ParseOrders(body.Record)
	if err == nil && document.Files()[0].Generation() > s.chain.Load().Generation() {
		_ = s.refreshChain(ctx) // checkSignatures refuses the generation if it stays unknown.
	}
	if err == nil {
		err = cmp.Or(checkReason(body.Reason), checkSignatures(s.chain.Load(), document))
	}
	if err != nil {
		return Proposal{}, newInvalidError("%v", err)
	}
	id := document.ID().String()
	if s.loadValue(proposalBucket, id) == nil {
		if err := s.createProposal(ctx, document, body, GetCaller(request).Name); err != nil {
			return Proposal{}, err
		}
		if err := s.detectForeignPublication(ctx, id); err != nil {
			s.options.Logger.Warn("cannot tell whether a proposal is already published", "proposal", id, "error", err)
		}
	}
	return s.updateProposal(id, func(c *change) error { return s.addSignatures(c, document) })
}

// checkSignatures requires that the same administrators have validly signed every order.
func checkSignatures(chain *record.Chain, document *record.Document) error {
	files := document.Files()
	first, err := chain.ListQuorums(files[0])
	if err != nil {
		return err
	}
	return parallel.ForEach(len(files), func(index int) error {
		quorums, err := chain.ListQuorums(files[index])
		if err == nil && (len(quorums[0].Signed) != len(files[index].Signatures()) || !slices.Equal(quorums[0].Signed, first[0].Signed)) {
			err = fmt.Errorf("order %s has a signature that is invalid, is not an administrator's, or covers only a part of the batch", files[index].ID())
		}
		return err
	})
}

func (s *Server) addSignatures(c *change, signed *record.Document) (err error) {
	chain := s.chain.Load()
	quorums, err := chain.ListQuorums(signed.Files()[0])
	if err != nil || c.State == StatePublishing || c.State == StatePublished {
		return err
	} else if err := c.checkOpen(chain); err != nil {
		return err
	} else if err := s.recountSignatures(c, chain); err != nil {
		return err
	}
	names := slices.DeleteFunc(record.ListNames(quorums[0].Signed), func(name string) bool { return slices.Contains(c.Signed, name) })
	if len(names) == 0 {
		return nil
	}
	if c.document == nil {
		if c.document, err = record.ParseDocument(s.loadValue(recordBucket, c.ID)); err != nil {
			return err
		}
	}
	isNew := func(name string) bool { return slices.Contains(names, name) }
	c.Signed, c.Missing = slices.Concat(c.Signed, names), slices.DeleteFunc(slices.Clone(c.Missing), isNew)
	c.Rejections = slices.DeleteFunc(slices.Clone(c.Rejections), func(rejection Rejection) bool { return isNew(rejection.Administrator) })
	c.kind, c.summary = "signed", fmt.Sprintf("signed by %s, %d of %d", strings.Join(names, ", "), len(c.Signed), c.Threshold)
	if len(c.Signed) >= c.Threshold {
		c.State = StatePublishing
	}
	return c.document.Merge(signed)
}

// createProposal stores document without its signatures, unless a concurrent request has done so.
func (s *Server) createProposal(ctx context.Context, document *record.Document, body ProposalRequest, author string) error {
	chain, now := s.chain.Load(), getTimestamp()
	c := &change{document: document.WithoutSignatures(), kind: "created", summary: "by " + author + " needs signatures: " + body.Reason, Proposal: Proposal{
		ID: document.ID().String(), State: StateOpen, Reason: body.Reason, Author: author, CreatedAt: now, Deadline: body.Deadline,
		Generation: document.Files()[0].Generation(), Threshold: chain.Head().Threshold, OrderCount: len(document.Files()),
		Signed: []string{}, Missing: record.ListNames(chain.Head().Administrators), Rejections: []Rejection{},
	}}
	if c.Deadline.IsZero() {
		c.Deadline.Time = now.Add(DefaultSigningPeriod)
	} else if !c.Deadline.After(now.Time) || c.Deadline.Sub(now.Time) > maxSigningPeriod {
		return newInvalidError("the deadline is %s, expected a time within %s after %s", c.Deadline, maxSigningPeriod, now)
	}
	if c.Generation != chain.Generation() {
		return client.NewError(CodeConflict, "the record is of generation %d, and the current one is %d; draft it again", c.Generation, chain.Generation())
	}
	for _, file := range document.Files() {
		if err := cmp.Or(file.CheckPayload(), drafting.CheckSystemOrder(chain, file)); err != nil {
			return newInvalidError("order %.12s: %v", file.ID(), err)
		}
	}
	payloadWarnings, err := s.checkPayloads(document, func(index int) string { return fmt.Sprintf("order %.12s", document.Files()[index].ID()) })
	if err != nil {
		return newInvalidError("%v", err)
	}
	clockOffset, warnings := drafting.QueryPeer(ctx, s.peer)
	warnings = append(warnings, payloadWarnings...)
	for _, file := range document.Files() {
		if err := drafting.CheckTimes(file, now.Add(clockOffset)); err != nil {
			return newInvalidError("order %.12s: %v", file.ID(), err)
		} else if expiry := client.NewTimestamp(file.Header().ExpiresAt); !expiry.IsZero() && expiry.Add(-clockOffset).Before(c.Deadline.Time) {
			c.Deadline.Time = expiry.Add(-clockOffset)
		}
	}
	replaced, err := s.findReplacedOrders(ctx, listScopes(document))
	if err != nil {
		warnings = append(warnings, "the replaced orders are unknown: "+err.Error())
	}
	c.Warnings = append([]string{}, append(warnings, s.listWarnings(document, replaced)...)...)
	c.Orders = slices.Clone(s.describeOrders(document, replaced)[:min(c.OrderCount, maxListedOrderCount)])
	for index := range c.Orders {
		c.Orders[index].Text = cutText(c.Orders[index].Text)
	}
	c.knownVersions = replaced.getHighestVersions()
	return s.insertProposal(c)
}

func (s *Server) insertProposal(c *change) error {
	s.proposals.mutex.Lock()
	defer s.proposals.mutex.Unlock()
	if _, isKnown := s.proposals.byID[c.ID]; isKnown {
		return nil
	} else if len(s.proposals.versions) >= MaxOpenCount {
		return client.NewError(client.CodeRateLimited, "%d proposals are open, which is the limit; withdraw some, or put many orders in one sheet", MaxOpenCount)
	}
	for _, file := range c.document.Files() {
		if otherID := s.loadValue(orderBucket, file.ID().String()); otherID != nil {
			return client.NewError(CodeConflict, "order %.12s is already in proposal %.12s", file.ID(), otherID)
		}
	}
	if err := s.applyEarlyWithdrawal(c); err != nil {
		return err
	} else if c.State == StateWithdrawn {
		return s.saveChanges(c)
	}
	changes := []*change{c}
	for _, conflict := range s.proposals.listConflicts(c.document) {
		other := &change{Proposal: s.proposals.byID[conflict.proposalID], kind: "updated", summary: formatConflict(c.ID, conflict.subject)}
		c.Warnings, other.Warnings = append(c.Warnings, formatConflict(other.ID, conflict.subject)), append(slices.Clip(other.Warnings), other.summary)
		if s.proposals.versions[other.ID][conflict.subject] >= getHighestVersion(c.document, conflict.subject) {
			c.Warnings = append(c.Warnings, fmt.Sprintf("it does not rank above the earlier proposal %.12s; withdraw that one, or draft this one again", other.ID))
		}
		changes = append(changes, other)
	}
	return s.saveChanges(changes...)
}

func getHighestVersion(document *record.Document, subject string) (version int64) {
	for _, file := range document.Files() {
		if file.Header().Subject == subject {
			version = max(version, file.Header().GetVersion())
		}
	}
	return version
}

// conflict is an active proposal with a subject that another document has too.
type conflict struct{ proposalID, subject string }

// listConflicts returns the newest MaxWarningCount conflicts of document.
func (t *proposalTable) listConflicts(document *record.Document) (conflicts []conflict) {
	for _, proposal := range t.listProposals(func(proposal Proposal) bool { return proposal.State.isActive() }) {
		index := slices.IndexFunc(document.Files(), func(file *record.File) bool { return t.versions[proposal.ID][file.Header().Subject] != 0 })
		if index >= 0 && len(conflicts) < MaxWarningCount {
			conflicts = append(conflicts, conflict{proposal.ID, document.Files()[index].Header().Subject})
		}
	}
	return conflicts
}

func formatConflict(otherID, subject string) string {
	return fmt.Sprintf("proposal %.12s also concerns subject %q; at a common station the higher version prevails, whichever is signed last", otherID, subject)
}

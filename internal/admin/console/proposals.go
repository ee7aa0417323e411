package console

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

const (
	// MaxOpenCount bounds the proposals that are open or publishing. A further one is refused.
	MaxOpenCount = 256
	// maxClosedCount bounds the others. Those that changed least recently are deleted.
	maxClosedCount       = 1000
	maxListedClosedCount = 200
	maxListedOrderCount  = 5
	// MaxWarningCount bounds Proposal.Warnings, which keeps the latest ones.
	MaxWarningCount = 10
	// MaxReasonSize is in bytes.
	MaxReasonSize = 1000
)

// proposalTable has the content of proposalBucket. Its mutex is held from the reading of a proposal until its change is on disk.
type proposalTable struct {
	mutex sync.Mutex
	// byID has values whose slices are never modified.
	byID map[string]Proposal
	// versions has the highest version of each subject of each active proposal.
	versions map[string]map[string]int64
	// signedOrders has the orders of the publishing and the failed proposals.
	signedOrders signedOrderTable
}

func (s *Server) loadProposals() error {
	s.proposals.byID, s.proposals.versions = map[string]Proposal{}, map[string]map[string]int64{}
	return s.database.View(func(transaction *bbolt.Tx) error {
		return transaction.Bucket(proposalBucket).ForEach(func(id, encoded []byte) error {
			var proposal Proposal
			var document *record.Document
			err := json.Unmarshal(encoded, &proposal)
			if err == nil && proposal.State.isActive() {
				document, err = record.ParseDocument(transaction.Bucket(recordBucket).Get(id))
			} else if err == nil && proposal.State == StateFailed {
				document, _ = record.ParseDocument(transaction.Bucket(recordBucket).Get(id)) // A damaged closed one must not block the start.
			}
			if err != nil {
				return fmt.Errorf("%s: proposal %s: %w; %s", s.database.Path(), id, err, damageAdvice)
			}
			s.proposals.setProposal(proposal, document)
			return nil
		})
	})
}

// setProposal needs document only for a proposal that is new or becomes StatePublishing.
func (t *proposalTable) setProposal(proposal Proposal, document *record.Document) {
	t.signedOrders.setProposal(proposal, document)
	if t.byID[proposal.ID] = proposal; !proposal.State.isActive() {
		delete(t.versions, proposal.ID)
	} else if document != nil {
		versions := map[string]int64{}
		for _, file := range document.Files() {
			versions[file.Header().Subject] = max(versions[file.Header().Subject], file.Header().GetVersion())
		}
		t.versions[proposal.ID] = versions
	}
}

// listProposals returns the selected proposals, the newest first.
func (t *proposalTable) listProposals(isSelected func(Proposal) bool) []Proposal {
	selected := slices.DeleteFunc(slices.AppendSeq([]Proposal{}, maps.Values(t.byID)), func(proposal Proposal) bool { return !isSelected(proposal) })
	slices.SortFunc(selected, func(a, b Proposal) int {
		return cmp.Or(b.CreatedAt.Compare(a.CreatedAt.Time), strings.Compare(a.ID, b.ID))
	})
	return selected
}

// listClosed returns the closed proposals, by descending time of their last change.
func (t *proposalTable) listClosed() []Proposal {
	closed := t.listProposals(func(proposal Proposal) bool { return !proposal.State.isActive() })
	slices.SortStableFunc(closed, func(a, b Proposal) int { return b.UpdatedAt.Compare(a.UpdatedAt.Time) })
	return closed
}

// findProposal takes at least 8 digits of an ID.
func (t *proposalTable) findProposal(idPrefix string) (Proposal, error) {
	if proposal, isFound := t.byID[idPrefix]; isFound {
		return proposal, nil
	}
	matches := t.listProposals(func(proposal Proposal) bool {
		return len(idPrefix) >= 8 && strings.HasPrefix(proposal.ID, strings.ToLower(idPrefix))
	})
	if len(matches) > 1 {
		return Proposal{}, newInvalidError("%d proposals have an ID that starts with %s; give more digits", len(matches), idPrefix)
	} else if len(matches) == 0 {
		return Proposal{}, client.NewError(client.CodeNotFound, "this console has no proposal %.64q", idPrefix)
	}
	return matches[0], nil
}

// loadProposal returns a proposal with its document.
func (s *Server) loadProposal(idPrefix string) (Proposal, *record.Document, error) {
	s.proposals.mutex.Lock()
	proposal, err := s.proposals.findProposal(idPrefix)
	text := s.loadValue(recordBucket, proposal.ID)
	s.proposals.mutex.Unlock()
	if err != nil {
		return proposal, nil, err
	}
	document, err := record.ParseDocument(text)
	return proposal, document, err
}

// change is a new value of a proposal, with what its event says.
type change struct {
	Proposal
	// document is nil unless the proposal or its signatures are new, or its publication starts.
	document *record.Document
	// kind completes the event's type. If it is empty, only a change of the state has an event.
	kind, summary string
	// knownVersions is nil unless the proposal is new; see knownVersionsPrefix.
	knownVersions map[string]int64
}

// saveChanges durably applies changes, with their events. It requires the table's mutex.
func (s *Server) saveChanges(changes ...*change) error {
	var events []Event
	for _, c := range changes {
		previous, isKnown := s.proposals.byID[c.ID]
		if c.State == StatePublishing && previous.State != StatePublishing && c.document == nil {
			var err error
			if c.document, err = record.ParseDocument(s.loadValue(recordBucket, c.ID)); err != nil {
				return err
			}
		}
		c.UpdatedAt, c.Warnings = getTimestamp(), c.Warnings[max(0, len(c.Warnings)-MaxWarningCount):]
		if c.kind != "" {
			events = append(events, c.newEvent(c.kind, c.summary, c.kind == "rejection" || c.kind == "delayed" || !isKnown))
		}
		if c.State != previous.State && c.State != StateOpen {
			events = append(events, c.newEvent(string(c.State), strings.TrimSuffix(string(c.State)+": "+c.Detail, ": "), !c.State.isActive()))
		}
	}
	var deleted []Proposal
	if len(s.proposals.byID) > maxClosedCount {
		closed := s.proposals.listClosed()
		deleted = slices.DeleteFunc(closed[min(len(closed), maxClosedCount):], func(old Proposal) bool { return old.ID == changes[0].ID })
	}
	if err := s.commit(func(transaction *bbolt.Tx) (err error) {
		for _, c := range changes {
			err = cmp.Or(err, c.write(transaction))
		}
		for _, proposal := range deleted {
			err = cmp.Or(err, deleteProposal(transaction, []byte(proposal.ID)))
		}
		return err
	}, events...); err != nil {
		return err
	}
	for _, proposal := range deleted {
		delete(s.proposals.byID, proposal.ID)
		s.proposals.signedOrders.deleteProposal(proposal.ID)
	}
	for _, c := range changes {
		s.proposals.setProposal(c.Proposal, c.document)
	}
	return nil
}

func (c *change) newEvent(kind, summary string, notifies bool) Event {
	subject := c.Orders[0].Subject
	if c.OrderCount > 1 {
		subject = fmt.Sprintf("%d orders", c.OrderCount)
	}
	return Event{Type: "proposal." + kind, Summary: fmt.Sprintf("Proposal %.12s (%s) %s", c.ID, subject, summary), Notify: notifies, Data: c.Proposal}
}

func (c *change) write(transaction *bbolt.Tx) error {
	id := []byte(c.ID)
	encoded, err := json.Marshal(c.Proposal)
	if err = cmp.Or(err, transaction.Bucket(proposalBucket).Put(id, encoded)); c.document == nil {
		return err
	}
	if c.knownVersions != nil {
		encoded, _ := json.Marshal(c.knownVersions) // Strings and integers always encode.
		err = cmp.Or(err, transaction.Bucket(stateBucket).Put([]byte(knownVersionsPrefix+c.ID), encoded))
	}
	if transaction.Bucket(recordBucket).Get(id) == nil {
		for _, file := range c.document.Files() {
			err = cmp.Or(err, transaction.Bucket(orderBucket).Put([]byte(file.ID().String()), id))
		}
	}
	return cmp.Or(err, transaction.Bucket(recordBucket).Put(id, c.document.Armor()))
}

func deleteProposal(transaction *bbolt.Tx, id []byte) (err error) {
	if document, parseErr := record.ParseDocument(transaction.Bucket(recordBucket).Get(id)); parseErr == nil { // A damaged one must not block commits.
		for _, file := range document.Files() {
			err = cmp.Or(err, transaction.Bucket(orderBucket).Delete([]byte(file.ID().String())))
		}
	}
	err = cmp.Or(err, transaction.Bucket(stateBucket).Delete([]byte(knownVersionsPrefix+string(id))))
	return cmp.Or(err, transaction.Bucket(recordBucket).Delete(id), transaction.Bucket(proposalBucket).Delete(id))
}

// updateProposal saves what update does to a proposal, if that changes its state or sets a kind.
func (s *Server) updateProposal(id string, update func(*change) error) (Proposal, error) {
	s.proposals.mutex.Lock()
	defer s.proposals.mutex.Unlock()
	proposal, err := s.proposals.findProposal(id)
	if err != nil {
		return Proposal{}, err
	}
	c := &change{Proposal: proposal}
	if err = update(c); err == nil && (c.kind != "" || c.State != proposal.State) {
		err = s.saveChanges(c)
	}
	return c.Proposal, err
}

func (s *Server) selectProposals(state State) []Proposal {
	s.proposals.mutex.Lock()
	defer s.proposals.mutex.Unlock()
	return s.proposals.listProposals(func(proposal Proposal) bool { return proposal.State == state })
}

// closeIfOverdue ends an open proposal at its deadline, or when its generation has ended.
func (p *Proposal) closeIfOverdue(chain *record.Chain) {
	switch {
	case p.State != StateOpen:
	case p.Generation < chain.Generation():
		p.State, p.Detail = StateObsolete, fmt.Sprintf("it is of generation %d, and the current one is %d; draft it again", p.Generation, chain.Generation())
	case time.Now().After(p.Deadline.Time):
		p.State, p.Detail = StateExpired, fmt.Sprintf("it had %d of %d signatures at its deadline", len(p.Signed), p.Threshold)
	}
}

func (s *Server) closeOverdueProposals(context.Context) (err error) {
	for _, proposal := range s.selectProposals(StateOpen) {
		_, failure := s.updateProposal(proposal.ID, func(c *change) error {
			c.closeIfOverdue(s.chain.Load())
			return nil
		})
		err = cmp.Or(err, failure)
	}
	return err
}

func (p Proposal) checkOpen(chain *record.Chain) error {
	if p.closeIfOverdue(chain); p.State != StateOpen {
		return client.NewError(CodeConflict, "proposal %.12s is %s", p.ID, strings.TrimSuffix(string(p.State)+": "+p.Detail, ": "))
	}
	return nil
}

func checkReason(reason string) error {
	if len(reason) > MaxReasonSize {
		return newInvalidError("the reason has %d bytes, limit %d", len(reason), MaxReasonSize)
	}
	return nil
}

// rejectProposal is no veto: the proposal stays open while the others can reach the threshold.
func (s *Server) rejectProposal(request *http.Request, body ReasonRequest) (Proposal, error) {
	name := GetCaller(request).Name
	return s.updateProposal(request.PathValue("id"), func(c *change) error {
		chain := s.chain.Load()
		if err := s.recountSignatures(c, chain); err != nil {
			return err
		} else if slices.ContainsFunc(c.Rejections, func(rejection Rejection) bool { return rejection.Administrator == name }) {
			return nil
		} else if err := cmp.Or(checkReason(body.Reason), c.checkOpen(chain)); err != nil {
			return err
		} else if slices.Contains(c.Signed, name) {
			return client.NewError(CodeConflict, "%s has signed proposal %.12s, and a signature cannot be recalled; withdraw the proposal", name, c.ID)
		}
		c.kind, c.summary = "rejection", "rejected by "+name+": "+body.Reason
		c.Rejections = append(slices.Clip(c.Rejections), Rejection{name, body.Reason, findFingerprint(chain, name)})
		c.Missing = slices.DeleteFunc(slices.Clone(c.Missing), func(other string) bool { return other == name })
		if len(c.Signed)+len(c.Missing) < c.Threshold {
			c.State, c.Detail = StateRejected, fmt.Sprintf("after %d rejections it cannot get %d signatures", len(c.Rejections), c.Threshold)
		}
		return nil
	})
}

func (s *Server) listProposals(request *http.Request, _ struct{}) (ProposalList, error) {
	state := State(request.URL.Query().Get("state"))
	if !slices.Contains([]State{"", StateOpen, StatePublishing, StatePublished, StateRejected, StateWithdrawn, StateExpired, StateObsolete, StateFailed}, state) {
		return ProposalList{}, newInvalidError("state %.40q is unknown; see /v1/openapi.json", state)
	}
	s.proposals.mutex.Lock()
	defer s.proposals.mutex.Unlock()
	closed, isRecent := s.proposals.listClosed(), map[string]bool{}
	for _, proposal := range closed[:min(len(closed), maxListedClosedCount)] {
		isRecent[proposal.ID] = true
	}
	return ProposalList{Cursor: s.getLastCursor(), Proposals: s.proposals.listProposals(func(proposal Proposal) bool {
		return proposal.State == state || state == "" && (proposal.State.isActive() || isRecent[proposal.ID])
	})}, nil
}

// getProposal shares one answer among the signers, who all ask at once.
func (s *Server) getProposal(request *http.Request, _ struct{}) (Proposal, error) {
	proposal, document, err := s.loadProposal(request.PathValue("id"))
	if err != nil {
		return Proposal{}, err
	}
	key, _ := json.Marshal(proposal) // It has been stored as JSON.
	described, _, _ := s.descriptions.Do(string(key), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), peerTimeout)
		defer cancel()
		return s.describeProposal(ctx, proposal, document), nil
	})
	return described.(Proposal), nil
}

// describeProposal tells what an open proposal would replace now, which may have changed since its creation.
func (s *Server) describeProposal(ctx context.Context, proposal Proposal, document *record.Document) Proposal {
	listedOrders, replaced := proposal.Orders, replacedOrders{}
	if proposal.State == StateOpen {
		var err error
		if replaced, err = s.findReplacedOrders(ctx, listScopes(document)); err == nil {
			proposal.ReplacedRecords, err = s.readRecords(ctx, replaced.listOrders())
		}
		if err != nil {
			proposal.Warnings = append(slices.Clip(proposal.Warnings), "replaced orders are missing: "+err.Error())
		}
	}
	if proposal.Record, proposal.Orders = string(document.Armor()), s.describeOrders(document, replaced); proposal.State != StateOpen {
		for index := range min(len(listedOrders), len(proposal.Orders)) {
			listed := listedOrders[index]
			listed.Text = proposal.Orders[index].Text
			proposal.Orders[index] = listed
		}
	}
	return proposal
}

package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/record"
)

var idPrefixPattern = regexp.MustCompile(`^[0-9a-f]{8,64}$`)

// drafter holds the inputs of one DraftRequest.
type drafter struct {
	*Server
	clockOffset   time.Duration
	warnings      []string
	mayLackOrders bool
}

func (s *Server) createDraft(request *http.Request, body DraftRequest) (Draft, error) {
	ctx, d := request.Context(), drafter{Server: s}
	if err := s.refreshChain(ctx); err != nil {
		return Draft{}, err
	}
	d.clockOffset, d.warnings = drafting.QueryPeer(ctx, s.peer)
	var document *record.Document
	var err error
	switch hasOrder, hasSheet, hasCancel := body.Order != nil, body.Sheet != nil, body.Cancel != ""; {
	case hasCancel && !hasOrder && !hasSheet && !body.Compress:
		d.mayLackOrders = !body.Tombstone && !drafting.WaitForSynchronization(ctx, s.peer)
		document, err = d.draftCancellation(strings.ToLower(strings.TrimSpace(body.Cancel)), body.Tombstone)
	case hasOrder != hasSheet && !hasCancel && !body.Tombstone:
		document, err = d.draftOrders(ctx, body)
	default:
		err = errors.New("expected exactly one of order, sheet and cancel, tombstone only with cancel, and compress only without it")
	}
	if _, hasCode := errors.AsType[*client.Error](err); hasCode || errors.Is(err, client.ErrUnavailable) {
		return Draft{}, err
	} else if err != nil {
		return Draft{}, newInvalidError("%v", err)
	}
	replaced, err := s.findReplacedOrders(ctx, listScopes(document))
	s.proposals.mutex.Lock()
	for _, conflict := range s.proposals.listConflicts(document) {
		d.warnings = append(d.warnings, formatConflict(conflict.proposalID, conflict.subject))
	}
	s.proposals.mutex.Unlock()
	return Draft{
		ID: document.ID().String(), Record: string(document.Armor()), Orders: s.describeOrders(document, replaced),
		Warnings: append([]string{}, append(d.warnings, s.listWarnings(document, replaced)...)...),
	}, err
}

func (d *drafter) getTime() time.Time { return time.Now().Add(d.clockOffset) }

func (d *drafter) parseDrafts(body DraftRequest) (drafts []drafting.Draft, err error) {
	fleet, draft := d.options.GetRoster(), drafting.Draft{ClockOffset: d.clockOffset, Line: 1, Compresses: body.Compress}
	if order := body.Order; order != nil {
		draft.Subject, draft.Payload, draft.IsOneShot = order.Subject, []byte(order.Payload), order.OneShot
		if order.Payload == "" {
			return nil, errors.New("payload is empty")
		} else if order.Expires != "" {
			draft.Expiry, err = drafting.ParseExpiry(order.Expires)
		}
		if err == nil {
			draft.Targets, err = drafting.ParseTargets(order.Groups, order.Devices, fleet)
		}
		return []drafting.Draft{draft}, err
	}
	parser := drafting.SheetParser{Defaults: draft, RequiresTargets: true, Fleet: fleet, ReadPayload: func(string) ([]byte, error) {
		return nil, errors.New("a console reads no payload_file; draft this sheet with 'quorumcast order create --from', and propose that file")
	}}
	drafts, ignoredColumns, err := parser.Parse(body.Sheet)
	if len(ignoredColumns) > 0 {
		d.warnings = append(d.warnings, fmt.Sprintf("the columns %.40q are ignored", ignoredColumns))
	}
	return drafts, err
}

func (d *drafter) draftOrders(ctx context.Context, body DraftRequest) (*record.Document, error) {
	chain, fleet := d.chain.Load(), d.options.GetRoster()
	drafts, err := d.parseDrafts(body)
	if err == nil {
		drafts, err = drafting.ResolveSystemDrafts(chain, drafts, fleet)
	}
	if err == nil {
		err = d.checkWitnesses(drafts)
	}
	if err != nil {
		return nil, err
	}
	known, err := d.readHeads(ctx, drafts)
	if err != nil {
		return nil, err
	}
	// A rotation removes the orders that its seal omits from the heads, so it must not precede the end of their reading.
	if status, err := d.peer.GetStatus(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", client.NewError(client.CodeUnavailable, "read the peer's generation"), err)
	} else if status.Generation > chain.Generation() {
		return nil, client.NewError(client.CodeUnavailable, "the peer has generation %d, and the console still %d; draft again", status.Generation, chain.Generation())
	}
	drafting.LearnVersions(chain, drafts, known, fleet)
	d.outrankProposals(drafts)
	document, err := drafting.BuildBatch(chain, drafts, d.getTime().UnixMilli(), fleet)
	if err != nil {
		return nil, err
	}
	for index, file := range document.Files() {
		if err := cmp.Or(fleet.CheckTargets(file.Header().TargetGroups), drafting.CheckTimes(file, d.getTime())); err != nil && body.Order != nil {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("line %d: %w", drafts[index].Line, err)
		}
	}
	warnings, err := d.checkPayloads(document, func(index int) string {
		if body.Order != nil {
			return "order"
		}
		return fmt.Sprint("line ", drafts[index].Line)
	})
	if d.warnings = append(d.warnings, warnings...); body.Order != nil && len(drafts) == 1 {
		document = record.NewDocument(document.Files()[0])
	}
	return document, err
}

// checkWitnesses refuses a list of witnesses with a device that the peer knows as revoked or excluded.
func (d *drafter) checkWitnesses(drafts []drafting.Draft) error {
	if !drafting.ListSubjects(drafts)[record.WitnessesSubject] {
		return nil
	}
	log, err := inforce.OpenLog(datadir.Directory(d.options.DataDirectory), d.getTime().UnixMilli())
	if err != nil {
		return client.NewError(client.CodeUnavailable, "read the peer's revocations: %v", err)
	}
	defer log.Close()
	for index := range drafts {
		err = cmp.Or(err, drafts[index].CheckWitnesses(d.options.GetRoster(), log.IsExcluded))
	}
	return err
}

// outrankProposals makes the later decision prevail, also where versions are ahead of the clock.
// Nobody has signed the version of a proposal, so one that is far ahead of both is ignored.
func (d *drafter) outrankProposals(drafts []drafting.Draft) {
	d.proposals.mutex.Lock()
	defer d.proposals.mutex.Unlock()
	for index := range drafts {
		draft, learned := &drafts[index], drafts[index]
		for subject := range drafting.ListSubjects(drafts[index : index+1]) {
			for _, versions := range d.proposals.versions {
				if raised := learned; raised.OutrankUnsignedVersion(versions[subject], d.getTime()) {
					draft.HighestVersion = max(draft.HighestVersion, raised.HighestVersion)
				}
			}
		}
	}
}

// draftCancellation needs the orders below the heads, so it reads the peer's log from the disk.
func (d *drafter) draftCancellation(idPrefix string, forcesTombstone bool) (*record.Document, error) {
	if !idPrefixPattern.MatchString(idPrefix) {
		return nil, fmt.Errorf("cancel is %.70q, expected 8 to 64 hexadecimal digits", idPrefix)
	}
	chain, now := d.chain.Load(), d.getTime().UnixMilli()
	log, err := inforce.OpenLog(datadir.Directory(d.options.DataDirectory), now)
	if err != nil {
		return nil, client.NewError(client.CodeUnavailable, "read the peer's log: %v", err)
	}
	defer log.Close()
	if err := log.CheckChain(chain); err != nil {
		return nil, client.NewError(client.CodeUnavailable, "the peer's chain has changed during the draft; draft again: %v", err)
	}
	orders, err := d.findOrdersToCancel(log, idPrefix)
	if err != nil {
		return nil, err
	}
	subjects := map[string]bool{}
	for _, order := range orders {
		subjects[order.Subject] = true
	}
	canceller := drafting.Canceller{
		Chain: chain, Fleet: d.options.GetRoster(), Known: inforce.GroupBySubject(log.ListOrders(subjects)), ForcesTombstone: forcesTombstone, Now: now,
		MayLackOrders: d.mayLackOrders,
	}
	cancellations, err := canceller.CancelOrders(orders)
	if err != nil {
		return nil, err
	}
	for _, omission := range canceller.Omissions[:min(len(canceller.Omissions), MaxWarningCount)] {
		d.warnings = append(d.warnings, omission.Error())
	}
	for _, cancellation := range cancellations[:min(len(cancellations), MaxWarningCount)] {
		if cancellation.Repeated == nil {
			d.warnings = append(d.warnings, fmt.Sprintf("order %.12s gets a tombstone, so equipment that has moved stays as it is, because %s",
				cancellation.Cancelled[0].Rank.ID, cancellation.Reason))
		}
	}
	return drafting.BuildCancellations(chain, cancellations)
}

// findOrdersToCancel returns the orders of a proposal, or one order of log.
func (d *drafter) findOrdersToCancel(log *inforce.Log, idPrefix string) (orders []*inforce.Order, err error) {
	proposal, document, err := d.loadProposal(idPrefix)
	published := log.FindOrders(idPrefix)
	switch {
	case err != nil && !client.HasCode(err, client.CodeNotFound):
		return nil, err
	case len(published) > 1 || len(published) == 1 && err == nil && record.Hash(published[0].Rank.ID) != document.ID():
		return nil, fmt.Errorf("several IDs start with %s; give more digits", idPrefix)
	case len(published) == 1:
		return published, published[0].Verify(d.chain.Load())
	case err != nil:
		return nil, client.NewError(client.CodeNotFound, "neither a proposal nor a published order has the ID %s", idPrefix)
	case proposal.State == StateOpen:
		d.warnings = append(d.warnings, fmt.Sprintf("proposal %.12s can still be signed before its cancellation; withdraw it now", proposal.ID))
	}
	return inforce.NewOrders(document, d.getTime().UnixMilli()), nil
}

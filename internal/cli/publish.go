package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// publishExitStatuses lists the outcomes other than success, the most serious first.
var publishExitStatuses = []struct {
	status     client.PublishStatus
	exitStatus int
}{
	{client.StatusLocal, 3}, {client.StatusUnwitnessed, 4}, {client.StatusUnavailable, 8}, {client.StatusSuperseded, 5},
	{client.StatusOutranked, 5}, {client.StatusExpired, 6}, {client.StatusPossiblySuperseded, 7},
}

var errFirstRelease = errors.New("nothing is published, because this peer runs the first release; publish with that release's program, " +
	"after 'quorumcast merge --split --out DIR FILE...' for a batch or for signed copies")

// publication is a record that is on the peer's disk.
type publication struct {
	Path    string `json:"path"`
	Subject string `json:"subject,omitempty"`
	client.PublishResult
	file *record.File
	// confirmation is the result of the wait for other peers, or empty.
	confirmation client.PublishStatus
	problem      error
}

func newPublishCommand() *cobra.Command {
	var dataDirectory, rosterPath string
	var isJSON, isLocal, abandonsOrders bool
	command := &cobra.Command{
		Use:   "publish --data DIR RECORD...",
		Short: "Hand signed records to a running peer",
		Long: "Hand signed records and batches to a running peer, in the given order. Signed copies of one record are merged.\n" +
			"The command succeeds once two other peers, one of them a witness, have each record on disk. One suffices\n" +
			"if neither it nor this peer knows a third. A refused order stops the later commands and the lower orders\n" +
			"of its subject at its targets; without --roster, any two groups may share a station. An unreadable file stops\n" +
			"all orders in the files after it. Any other record is still published.\n" +
			"Publishing a record again is harmless, and never gives exit status 5 to 7.\n\n" +
			"Exit status: 1 refused or failed. With 3 to 7 the record is stored and spreads, but is: 3 confirmed by\n" +
			"no other peer (local), 4 not confirmed by a witness and a second peer (unwitnessed), 5 superseded, or outranked\n" +
			"by a command, 6 expired, 7 superseded at those of its devices that a higher order addresses too\n" +
			"(possibly_superseded). With 8, stations cannot get the order from this peer (unavailable).",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			fleet, err := readOptionalRoster(rosterPath)
			if err != nil {
				return err
			}
			peer := client.New(dataDirectory)
			peer.SkipsConfirmation = true
			publications, err := storeRecords(command, peer, paths, fleet, abandonsOrders, isLocal)
			if !isLocal {
				err = errors.Join(err, confirmPublications(command, peer, publications))
			}
			err = errors.Join(err, assessPublications(command, peer, publications, isLocal))
			for _, published := range publications {
				err = errors.Join(err, published.write(command, isJSON))
			}
			if slices.ContainsFunc(publications, func(published *publication) bool { return published.TimeUnknown }) {
				fmt.Fprintln(command.ErrOrStderr(), "Warning: this peer does not know the time, so it did not check that no issue time is in the future.")
			}
			reportSlowTargets(command, publications, fleet)
			saveConfirmedRevocations(publications)
			reportUnsealedOrders(command, peer, publications, abandonsOrders)
			return summarizePublications(publications, err)
		},
	}
	addDataFlag(command, &dataDirectory)
	command.Flags().StringVar(&rosterPath, "roster", "", "take the groups from this roster `FILE`, and warn if its links cannot carry the orders in 30 s")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object for each published record")
	command.Flags().BoolVar(&isLocal, "local", false, "succeed once the records are on this peer's disk, although its loss would lose them")
	command.Flags().BoolVar(&abandonsOrders, "abandon-orders", false, "publish a rotation although it omits orders that the peer holds and no given supplement adopts")
	return command
}

// reportSlowTargets says nothing without a roster, since a peer does not know the links of the fleet.
func reportSlowTargets(command *cobra.Command, publications []*publication, fleet *roster.Roster) {
	if fleet == nil {
		return
	}
	var orders []*record.File
	for _, published := range publications {
		if published.file.Header() != nil && !published.Duplicate {
			orders = append(orders, published.file)
		}
	}
	printTransferWarning(command.ErrOrStderr(), orders, fleet)
}

// storeRecords puts the records of paths on the peer's disk. It waits for other peers only before a rotation,
// which ends the spread of the earlier generation's amendments.
func storeRecords(
	command *cobra.Command, peer *client.Client, paths []string, fleet *roster.Roster, abandonsOrders, isLocal bool,
) (publications []*publication, err error) {
	items, err := loadPublishableRecords(paths)
	files := slicesx.Map(items, func(item recordItem) *record.File { return item.file })
	for index, publish := range sequenceOrders(command.Context(), peer, files, bundleRotations(command.Context(), peer, files, abandonsOrders), fleet) {
		if !isLocal && files[index].Header() == nil {
			err = errors.Join(err, confirmPublications(command, peer, selectEndingAmendments(publications, files[index])))
		}
		published := &publication{Path: items[index].path, file: files[index]}
		if header := files[index].Header(); header != nil {
			published.Subject = header.Subject
		}
		var failure error
		if published.PublishResult, failure = publish(); failure == nil {
			publications = append(publications, published)
			continue
		}
		if client.HasCode(failure, client.CodeInvalidRequest) {
			if status, statusErr := peer.GetStatus(command.Context()); statusErr == nil && status.Version == "" {
				return publications, errors.Join(err, errFirstRelease)
			}
		}
		if err = errors.Join(err, fmt.Errorf("%s is not published: %w", published.Path, failure)); errors.Is(failure, client.ErrUnavailable) {
			if index+1 < len(files) { // They may have shared its request.
				err = errors.Join(err, fmt.Errorf("the %d records after it are not confirmed either, but may spread; publish the same files again", len(files)-index-1))
			}
			break
		}
	}
	return publications, err
}

// loadPublishableRecords is loadRecords without the orders that follow an unreadable file, which may precede or cancel them.
func loadPublishableRecords(paths []string) ([]recordItem, error) {
	documents, failures := readDocuments(paths)
	unreadableIndex := slices.IndexFunc(failures, func(failure error) bool { return failure != nil })
	items, err := mergeRecordCopies(documents, failures)
	if unreadableIndex < 0 {
		return items, err
	}
	isEarlier := map[string]bool{}
	for _, document := range documents[:unreadableIndex] {
		isEarlier[document.path] = true
	}
	itemCount := len(items)
	items = slices.DeleteFunc(items, func(item recordItem) bool { return item.file.Header() != nil && !isEarlier[item.path] })
	if len(items) < itemCount {
		err = errors.Join(err, fmt.Errorf("omitted %s after %s, which may precede or cancel them; repair that file, or publish without it",
			formatCount(itemCount-len(items), "order"), paths[unreadableIndex]))
	}
	return items, err
}

// selectEndingAmendments returns the revocations and supplements whose generation ends with the publication of next.
func selectEndingAmendments(publications []*publication, next *record.File) []*publication {
	generation := next.Generation()
	if rotation := next.Rotation(); rotation != nil {
		generation = rotation.Number
	}
	return slices.DeleteFunc(slices.Clone(publications), func(p *publication) bool { return p.file.Amendment() == nil || p.file.Generation() >= generation })
}

func listPublicationIDs(publications []*publication) []string {
	return slicesx.Map(publications, func(published *publication) string { return published.ID })
}

// assessPublications sets the final status of the orders that are confirmed, or of all with isLocal.
func assessPublications(command *cobra.Command, peer *client.Client, publications []*publication, isLocal bool) error {
	orders := slices.DeleteFunc(slices.Clone(publications), func(p *publication) bool {
		return p.file.Header() == nil || !isLocal && p.confirmation != client.StatusConfirmed
	})
	ids, overlapCount := listPublicationIDs(orders), 0
	var notes []error
	effects, err := peer.GetEffects(command.Context(), ids)
	for index, published := range orders {
		defaultStatus := cmp.Or(published.confirmation, client.StatusLocal)
		if err == nil {
			published.ApplyEffect(defaultStatus, effects[index])
		}
		// A batch often has one subject for several groups, an exception for one device, or a command after its setpoint.
		isPartial := published.Status == client.StatusPossiblySuperseded || published.Status == client.StatusOutranked
		if isPartial && slices.Contains(ids, published.SupersededBy) {
			published.Status = defaultStatus
			overlapCount++
		}
		published.problem = describeIneffectiveOrder(&published.PublishResult)
		// Repeating a publication must be harmless.
		if published.problem != nil && published.Duplicate && published.Status != client.StatusUnavailable {
			notes, published.problem = append(notes, published.problem), nil
		}
	}
	if overlapCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Note: %d of these orders share their subject with a higher one of them. "+
			"A device that both address ends at the higher one.\n", overlapCount)
	}
	for _, note := range notes[:min(len(notes), maxListedItemCount)] {
		fmt.Fprintf(command.ErrOrStderr(), "Note: %s\n", display.EscapeMessage(note.Error()))
	}
	if err != nil && !client.HasCode(err, client.CodeNotFound) { // A peer of an earlier release states the effect only when it stores an order.
		return fmt.Errorf("%d orders are published, but may have been superseded meanwhile: %w", len(ids), err)
	}
	return nil
}

// describeIneffectiveOrder returns nil unless something keeps stations from acting on the order.
func describeIneffectiveOrder(result *client.PublishResult) error {
	nextStep := "if it should take effect, draft it again with 'quorumcast order create --data DIR'"
	if result.VersionToExceed != 0 {
		nextStep += fmt.Sprintf(", which gives it a version above %d", result.VersionToExceed)
	}
	switch result.Status {
	case client.StatusSuperseded:
		return fmt.Errorf("order %s is already superseded by %s, which has a higher rank, so it spreads but no station will act on it; %s",
			result.ID, result.SupersededBy, nextStep)
	case client.StatusOutranked:
		return fmt.Errorf("order %s is outranked by the command %s, so a station that both address skips it or runs it before that command; %s",
			result.ID, result.SupersededBy, nextStep)
	case client.StatusPossiblySuperseded:
		return fmt.Errorf("order %s may be superseded at some or all of its devices by %s, which has the same subject, other targets and a higher rank; "+
			"a device that both address skips it, and the others act on it; 'quorumcast coverage' shows which", result.ID, result.SupersededBy)
	case client.StatusExpired:
		return fmt.Errorf("order %s has already expired, so no station will act on it; %s", result.ID, nextStep)
	case client.StatusUnavailable:
		return fmt.Errorf("stations that lack order %s cannot get it from this peer: %s; %s", result.ID, result.Reason, nextStep)
	default:
		return nil
	}
}

// confirmPublications waits for those of publications that it has not waited for.
func confirmPublications(command *cobra.Command, peer *client.Client, publications []*publication) error {
	publications = slices.DeleteFunc(slices.Clone(publications), func(p *publication) bool { return p.confirmation != "" })
	statuses, err := peer.Confirm(command.Context(), listPublicationIDs(publications))
	for index, published := range publications {
		if err != nil {
			published.confirmation, published.Status = client.StatusLocal, client.StatusLocal
		} else {
			published.confirmation, published.problem = statuses[index], published.ApplyConfirmation(statuses[index])
		}
	}
	if err != nil {
		return fmt.Errorf("%d records are on the peer's disk, but are not confirmed: %w", len(publications), err)
	}
	return nil
}

func (p *publication) write(command *cobra.Command, isJSON bool) error {
	if isJSON {
		return display.NewJSONEncoder(command.OutOrStdout()).Encode(p)
	}
	outcome, suffix := "published", ""
	if p.Duplicate {
		outcome = "already published"
	}
	if p.Status != client.StatusConfirmed {
		suffix = fmt.Sprintf(" (%s)", p.Status)
	}
	fmt.Fprintf(command.OutOrStdout(), "%s: %s %s %s%s\n", display.Escape(p.Path), outcome, p.Type, p.ID, suffix)
	return nil
}

// summarizePublications adds one message for each kind of problem to failure, and selects the exit status.
func summarizePublications(publications []*publication, failure error) error {
	exitStatus := 0
	if failure != nil {
		exitStatus = 1
	}
	for _, kind := range publishExitStatuses {
		affected := slices.DeleteFunc(slices.Clone(publications), func(p *publication) bool { return p.problem == nil || p.Status != kind.status })
		if len(affected) == 0 {
			continue
		}
		problem := affected[0].problem
		if len(affected) > 1 {
			problem = fmt.Errorf("%w (%d records have the status %s)", problem, len(affected), kind.status)
		}
		failure, exitStatus = errors.Join(failure, problem), cmp.Or(exitStatus, kind.exitStatus)
	}
	if failure == nil {
		return nil
	}
	return exitStatusError{failure, exitStatus}
}

// reportUnsealedOrders warns of orders that a published rotation leaves out, or that a published order is one.
// The records are published either way, so a failed status request is not an error.
func reportUnsealedOrders(command *cobra.Command, peer *client.Client, publications []*publication, abandonsOrders bool) {
	if len(publications) == 0 {
		return
	}
	status, _ := peer.GetStatus(command.Context())
	for _, published := range publications {
		if published.Status != client.StatusUnavailable || !slices.Contains(status.UnsealedOrders, published.ID) {
			continue
		}
		if published.problem = nil; !abandonsOrders {
			published.problem = fmt.Errorf("order %s missed the seal; adopt it with a supplement, "+
				"and do not draft it again, since some stations would act twice", published.ID)
		}
	}
	isAffected := func(p *publication) bool {
		return p.Type == record.TypeRotation.String() || slices.Contains(status.UnsealedOrders, p.ID)
	}
	if count := len(status.UnsealedOrders); count > 0 && slices.ContainsFunc(publications, isAffected) {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %d orders at this peer missed the seal, so peers that lack them refuse them; "+
			"'quorumcast status' lists them, and 'quorumcast supplement create' adopts them.\n", count)
	}
}

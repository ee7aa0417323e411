package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/record"
)

// publishExitStatuses lists the outcomes other than success, the most serious first.
var publishExitStatuses = []struct {
	status     client.PublishStatus
	exitStatus int
}{{client.StatusLocal, 3}, {client.StatusUnwitnessed, 4}, {client.StatusSuperseded, 5}, {client.StatusExpired, 6}}

var errFirstRelease = errors.New("nothing is published, because this peer runs the first release; publish with that release's program, " +
	"after 'quorumcast merge --split --out DIR FILE...' for a batch or for signed copies")

// publication is a record that is on the peer's disk.
type publication struct {
	Path    string `json:"path"`
	Subject string `json:"subject,omitempty"`
	client.PublishResult
	problem error
}

func newPublishCommand() *cobra.Command {
	var dataDirectory string
	var isJSON, isLocal, abandonsOrders bool
	command := &cobra.Command{
		Use:   "publish --data DIR RECORD...",
		Short: "Hand signed records to a running peer",
		Long: "Hand signed records and batches to a running peer, in the given order. Signed copies of one record are merged.\n" +
			"The command succeeds once two other peers, one of them a witness, have each record on disk. A refused\n" +
			"record does not stop the others. Publishing a record again is harmless.\n\n" +
			"Exit status: 1 refused or failed. With 3 to 6 the record is stored and spreads, but is: 3 only on this\n" +
			"peer's disk (local), 4 not confirmed by a witness and a second peer (unwitnessed), 5 superseded, 6 expired.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			peer := client.New(dataDirectory)
			peer.SkipsConfirmation = true
			publications, err := storeRecords(command, peer, paths, abandonsOrders)
			if !isLocal {
				err = errors.Join(err, confirmPublications(command, peer, publications))
			}
			for _, published := range publications {
				err = errors.Join(err, published.write(command, isJSON))
			}
			reportUnsealedOrders(command, peer, publications)
			return summarizePublications(publications, err)
		},
	}
	addDataFlag(command, &dataDirectory)
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object for each published record")
	command.Flags().BoolVar(&isLocal, "local", false, "succeed once the records are on this peer's disk, although its loss would lose them")
	command.Flags().BoolVar(&abandonsOrders, "abandon-orders", false, "publish a rotation although it omits orders that the peer holds and no given supplement adopts")
	return command
}

// storeRecords puts the records of paths on the peer's disk, without waiting for other peers.
func storeRecords(command *cobra.Command, peer *client.Client, paths []string, abandonsOrders bool) (publications []*publication, err error) {
	items, err := loadRecords(paths)
	files := make([]*record.File, len(items))
	for index, item := range items {
		files[index] = item.file
	}
	for index, publish := range bundleRotations(command.Context(), peer, files, abandonsOrders) {
		published := &publication{Path: items[index].path}
		if header := files[index].Header(); header != nil {
			published.Subject = header.Subject
		}
		var failure error
		if published.PublishResult, failure = publish(); failure == nil {
			published.problem = describeIneffectiveOrder(&published.PublishResult)
			publications = append(publications, published)
			continue
		}
		if client.HasCode(failure, client.CodeInvalidRequest) {
			if status, statusErr := peer.GetStatus(command.Context()); statusErr == nil && status.Version == "" {
				return publications, errors.Join(err, errFirstRelease)
			}
		}
		if err = errors.Join(err, fmt.Errorf("%s is not published: %w", published.Path, failure)); errors.Is(failure, client.ErrUnavailable) {
			break
		}
	}
	return publications, err
}

// describeIneffectiveOrder returns nil for a duplicate, since repeating a publication must be harmless.
func describeIneffectiveOrder(result *client.PublishResult) error {
	const consequence = "so it spreads but no default consumer acts on it; draft and sign a new order if it should take effect"
	switch {
	case result.Duplicate:
	case result.Status == client.StatusSuperseded:
		return fmt.Errorf("order %s is already superseded by %s, which has a later issue time, %s", result.ID, result.SupersededBy, consequence)
	case result.Status == client.StatusExpired:
		return fmt.Errorf("order %s has already expired, %s", result.ID, consequence)
	}
	return nil
}

func confirmPublications(command *cobra.Command, peer *client.Client, publications []*publication) error {
	ids := make([]string, len(publications))
	for index, published := range publications {
		ids[index] = published.ID
	}
	statuses, err := peer.Confirm(command.Context(), ids)
	if err != nil {
		return fmt.Errorf("%d records are on the peer's disk, but are not confirmed: %w", len(ids), err)
	}
	for index, published := range publications {
		published.problem = cmp.Or(published.ApplyConfirmation(statuses[index]), published.problem)
	}
	return nil
}

func (p *publication) write(command *cobra.Command, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(p)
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
func reportUnsealedOrders(command *cobra.Command, peer *client.Client, publications []*publication) {
	if len(publications) == 0 {
		return
	}
	status, _ := peer.GetStatus(command.Context())
	isAffected := func(p *publication) bool {
		return p.Type == record.TypeRotation.String() || slices.Contains(status.UnsealedOrders, p.ID)
	}
	if count := len(status.UnsealedOrders); count > 0 && slices.ContainsFunc(publications, isAffected) {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %d orders at this peer missed the seal, so peers that lack them refuse them; "+
			"'quorumcast status' lists them, and 'quorumcast supplement create' adopts them.\n", count)
	}
}

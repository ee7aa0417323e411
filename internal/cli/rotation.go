package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// statusTimeout bounds the wait for a daemon whose status is only advisory.
const statusTimeout = 10 * time.Second

const recoveryPollInterval = 100 * time.Millisecond

func newRotationCommand() *cobra.Command {
	return newParentCommand("rotation", "Replace administrators, their keys or enrollment keys",
		newRotationCreateCommand(), newRotationAbandonCommand(), newRotationConfirmCommand(), newRotationEraseCommand())
}

type rotationOptions struct {
	chainPath, dataPath, outputPath                          string
	administrators, enrollmentKeys, retiredKeys, rosterPaths []string
	threshold                                                int
	hasRenewalOverride, mayBeUnused                          bool
}

func newRotationCreateCommand() *cobra.Command {
	var options rotationOptions
	command := &cobra.Command{
		Use:   "create --chain CHAIN --admin NAME=FILE.pub... --data DIR --out RECORD",
		Short: "Draft the rotation to the next generation, and seal a peer's log",
		Long: `Draft the rotation to the next generation, and seal a peer's log.

List every administrator of the new generation; whoever is not listed leaves.
Continuing administrators give a new key under the same name. '--admin NAME' alone
keeps the current key, for someone who cannot be reached. Kept and departing keys
together must stay below the current threshold.

DIR is the data directory of a synchronized witness or operator's peer. The rotation
takes from it the orders that stay valid and the devices that stay revoked. 'sign'
checks those against RECORD` + evidenceSuffix + `, so send both files to the signers.`,
		RunE: func(command *cobra.Command, moreAdministrators []string) error {
			options.administrators = append(options.administrators, moreAdministrators...)
			return runRotationCreate(command, &options)
		},
	}
	addDataFlag(command, &options.dataPath)
	flags := command.Flags()
	flags.StringVar(&options.chainPath, "chain", "", "current `CHAIN` file")
	flags.StringArrayVar(&options.administrators, "admin", nil, "administrator of the new generation, as `NAME=FILE.pub` or NAME (repeatable)")
	flags.IntVar(&options.threshold, "threshold", 0, "new threshold `M` (default: the valid value nearest to the current one)")
	flags.BoolVar(&options.hasRenewalOverride, "override-renewal", false, "accept, and record, that kept and departing keys remain a quorum of the old generation")
	flags.StringArrayVar(&options.enrollmentKeys, "enrollment-key", nil, "add an enrollment key or change its range, as `FILE.pub[:FIRST-LAST]` (repeatable)")
	flags.StringArrayVar(&options.retiredKeys, "retire-enrollment-key", nil, "retire the enrollment `KEY`, given as a .pub file or a SHA256: fingerprint (repeatable)")
	flags.StringArrayVar(&options.rosterPaths, "roster", nil, "roster `FILE` with the certificates that stay valid after a retirement or a narrower range (repeatable)")
	flags.BoolVar(&options.mayBeUnused, "unused", false, "accept that a retired or narrowed enrollment key has no certificate in any roster")
	flags.StringVar(&options.outputPath, "out", "", "`RECORD` file to write")
	requireFlags(command, "chain", "admin", "out")
	return command
}

func runRotationCreate(command *cobra.Command, options *rotationOptions) error {
	chain, err := readChainFile(options.chainPath)
	if err != nil {
		return err
	}
	source, err := openSealSource(command.Context(), options.dataPath, func(directory datadir.Directory) (sealSource, error) {
		snapshot, err := daemon.OpenSnapshot(directory)
		return sealSource{snapshot}, err
	})
	if err != nil {
		return err
	}
	snapshot := source.Snapshot
	defer snapshot.Close()
	draft, omittedCount, err := ceremony.NewDraft(chain, snapshot)
	if err != nil {
		return fmt.Errorf("--data %s: %w", options.dataPath, err)
	}
	if omittedCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: the rotation omits %d adopted orders that this peer lacks. If they are less than 30 days old, draft at a peer that holds them.\n", omittedCount)
	}
	if draft.Membership, err = buildMembership(chain.Head(), options, command.Flags().Changed("threshold")); err != nil {
		return err
	}
	if err := addIssuedCertificates(chain, &draft, snapshot.Certificate, options); err != nil {
		return err
	}
	draft.IssuedAt, draft.RenewalOverride = time.Now().UnixMilli(), options.hasRenewalOverride
	newestIssuedAt := snapshot.FindNewestIssuedAt()
	if status, _ := getPeerStatus(command.Context(), options.dataPath); !status.Evidence.LatestTime.IsZero() { // A later order is postdated.
		newestIssuedAt = min(newestIssuedAt, status.Evidence.LatestTime.UnixMilli())
	}
	if err := ceremony.CheckDraftTime(draft.IssuedAt, newestIssuedAt); err != nil {
		return err
	}
	file, err := record.NewRotationFile(chain, draft)
	if errors.Is(err, record.ErrRenewalRequired) {
		return explainRenewal(err, chain.Head(), &draft.Membership)
	} else if err != nil {
		return err
	}
	if err := checkSealSource(command.Context(), command.ErrOrStderr(), options.dataPath); err != nil {
		return err
	}
	item := recordItem{options.outputPath, file}
	if err := writeEvidence(command.OutOrStdout(), chain, snapshot, &draft, item); err != nil {
		return err
	}
	return saveDraft(command.OutOrStdout(), chain, options.chainPath, item, nil)
}

func buildMembership(outgoing *record.Generation, options *rotationOptions, hasThreshold bool) (membership record.Membership, err error) {
	if membership.Administrators, err = parseAdministrators(options.administrators, outgoing.Administrators); err != nil {
		return membership, err
	}
	if err := ceremony.CheckKeyOwners(&outgoing.Membership, &membership); err != nil {
		return membership, err
	}
	if membership.Threshold = options.threshold; !hasThreshold {
		membership.Threshold = ceremony.SelectThreshold(outgoing.Threshold, len(membership.Administrators))
	}
	membership.EnrollmentKeys, err = changeEnrollmentKeys(slices.Clone(outgoing.EnrollmentKeys), options)
	return membership, err
}

// changeEnrollmentKeys gives a new key without a range that of the next retired key.
func changeEnrollmentKeys(keys []record.EnrollmentKey, options *rotationOptions) ([]record.EnrollmentKey, error) {
	var retired []record.EnrollmentKey
	for _, argument := range options.retiredKeys {
		fingerprint := argument
		if key, err := readPublicKeyFile(argument); err == nil {
			fingerprint = key.Fingerprint()
		}
		index := slices.IndexFunc(keys, func(key record.EnrollmentKey) bool { return key.Key.Fingerprint() == fingerprint })
		if index < 0 {
			return nil, fmt.Errorf("--retire-enrollment-key %s is neither the .pub file nor the fingerprint of a current enrollment key; 'quorumcast inspect CHAIN' lists them", argument)
		}
		retired = append(retired, keys[index])
		keys = slices.Delete(keys, index, index+1)
	}
	for _, argument := range options.enrollmentKeys {
		added, hasRange, err := parseEnrollmentKey(argument)
		if err != nil {
			return nil, err
		}
		isSameKey := func(key record.EnrollmentKey) bool { return key.Key == added.Key }
		switch index := slices.IndexFunc(keys, isSameKey); {
		case slices.ContainsFunc(retired, isSameKey):
			return nil, fmt.Errorf("--enrollment-key %s is also being retired; generate a new key", argument)
		case index >= 0 && hasRange:
			keys[index] = added
		case index >= 0:
		default:
			if !hasRange && len(keys)+len(retired) > 0 {
				free := slices.IndexFunc(retired, func(candidate record.EnrollmentKey) bool {
					return !slices.ContainsFunc(keys, func(key record.EnrollmentKey) bool { return key.FirstSerial == candidate.FirstSerial })
				})
				if free < 0 {
					return nil, fmt.Errorf("--enrollment-key %s needs a serial range that no other key has, as in %[1]s:100000-199999", argument)
				}
				added.FirstSerial, added.LastSerial = retired[free].FirstSerial, retired[free].LastSerial
			}
			keys = append(keys, added)
		}
	}
	return keys, nil
}

func addIssuedCertificates(chain *record.Chain, draft *record.RotationDraft, sample *record.Certificate, options *rotationOptions) (err error) {
	rosters, err := slicesx.MapOrFail(options.rosterPaths, roster.Load)
	if err != nil {
		return err
	}
	if draft.IssuedCertificates, err = ceremony.ListCertificates(chain, rosters, draft.RevokedDevices); err != nil {
		return err
	}
	err = ceremony.CheckEnrollmentChange(chain, draft, sample, options.mayBeUnused)
	if errors.Is(err, ceremony.ErrNoCertificates) {
		return fmt.Errorf("%w; add --roster FILE, or --unused if the key enrolled no device", err)
	}
	return err
}

// explainRenewal names the administrators who can resolve record.ErrRenewalRequired.
func explainRenewal(err error, outgoing *record.Generation, incoming *record.Membership) error {
	change := record.CompareMemberships(&outgoing.Membership, incoming)
	if len(change.Carried) > 0 {
		err = fmt.Errorf("%w. Not renewed: %s; each can run 'quorumcast key generate'", err, joinEscaped(record.ListNames(change.Carried)))
	}
	if len(change.Carried) < outgoing.Threshold {
		err = fmt.Errorf("%w. The override is --override-renewal", err)
	}
	return err
}

// sealSource counts the copy of the heads as a part of the recovery, at a peer that is known to make one.
type sealSource struct{ *daemon.Snapshot }

func (s sealSource) IsRecovering() bool {
	return s.Snapshot.IsRecovering() || (s.Certificate.Operator || s.IsUsedAsWitness()) && ceremony.MayLackHeads(s.Snapshot)
}

// openSealSource opens the data directory again, for up to statusTimeout, while it shows a recovery that the running
// peer has completed. The peer reports that before it has saved it.
func openSealSource[S interface {
	IsRecovering() bool
	Close()
}](ctx context.Context, dataPath string, open func(datadir.Directory) (S, error)) (S, error) {
	for deadline := time.Now().Add(statusTimeout); ; time.Sleep(recoveryPollInterval) {
		snapshot, err := open(datadir.Directory(dataPath))
		if err != nil || !snapshot.IsRecovering() || time.Now().After(deadline) {
			return snapshot, err
		}
		if status, statusErr := getPeerStatus(ctx, dataPath); statusErr != nil || status.Recovering {
			return snapshot, nil //nolint:nilerr // The saved state decides for a stopped peer.
		}
		snapshot.Close()
	}
}

// checkSealSource refuses a peer that is known to lack orders, and reports one
// that cannot know: a supplement can still adopt what its seal misses.
func checkSealSource(ctx context.Context, warnings io.Writer, dataPath string) error {
	status, err := getPeerStatus(ctx, dataPath)
	if status.Recovering {
		return fmt.Errorf("--data %s: %w", dataPath, ceremony.ErrRecovering)
	}
	if missingCount := status.CatchUp.MissingCount; missingCount > 0 {
		return fmt.Errorf("--data %s: the peer still lacks %d orders, which the seal would miss; wait until 'quorumcast status' shows it synchronized", dataPath, missingCount)
	}
	if slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == client.ProblemOrdersUnavailable }) {
		return fmt.Errorf("--data %s: the peer lacks at least %d orders that its witnesses or neighbors have pruned or do not serve, which the seal would miss; "+
			"draft at a peer that 'quorumcast status' shows synchronized, such as a witness", dataPath, status.CatchUp.UnavailableCount)
	}
	if err != nil || !status.Synchronized {
		fmt.Fprintln(warnings, "Warning: this peer is not running, or is not synchronized. Orders and revocations that it lacks will not be in the rotation.")
	}
	return nil
}

func getPeerStatus(ctx context.Context, dataPath string) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return client.New(dataPath).GetStatus(ctx)
}

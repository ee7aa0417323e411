package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

type signOptions struct {
	targetOptions
	mapFlag
	consoleOptions
	chainPath, keyPath              string
	signaturePaths                  []string
	isConfirmed, isFull, isExternal bool
	hasNoOtherRotation, isFollowing bool
}

func newSignCommand() *cobra.Command {
	var options signOptions
	command := &cobra.Command{
		Use:   "sign --chain CHAIN --key FILE ([--yes] RECORD... | --console URL [--follow])",
		Short: "Show and sign records, or a console's proposals",
		Long: `Show records, and add a signature to each in place.

The display is decoded from the bytes that are signed, with every invisible
character escaped. One confirmation and one passphrase cover all the records.
If any record is refused, none is signed. A batch is shown as one table with one
fingerprint.

FILE is a private key, or the .pub file of a key in ssh-agent. To sign with stock
ssh-keygen instead, use --external and then --attach.

With --console, it shows the open proposals with a number each, and reads the answers
'sign 1-4,7', 'reject 5 REASON', 'show 6' and 'quit'. It signs only orders, and marks
whatever it cannot verify with the chain file.`,
		Args: func(command *cobra.Command, paths []string) error {
			if len(options.consoleURLs) > 0 {
				return cobra.ExactArgs(0)(command, paths)
			} else if options.isFollowing {
				return errors.New("--follow needs --console")
			}
			return cobra.MinimumNArgs(1)(command, paths)
		},
		RunE: func(command *cobra.Command, paths []string) error {
			if len(paths) == 0 {
				return runSignAtConsoles(command, &options)
			}
			return runSign(command, paths, &options)
		},
	}
	flags := command.Flags()
	addRequiredFlag(command, &options.chainPath, "chain", "current `CHAIN` file")
	flags.StringVar(&options.keyPath, "key", "", "private key `FILE`, or the .pub file of a key in ssh-agent")
	flags.BoolVarP(&options.isConfirmed, "yes", "y", false, "do not ask for confirmation")
	flags.BoolVar(&options.isFull, "full", false, "show long payloads and lists in full")
	flags.BoolVar(&options.hasNoOtherRotation, "no-other-rotation", false, "state that no copy of this key has signed another rotation of the generation")
	options.addFlags(command)
	options.addMapFlag(command)
	flags.BoolVar(&options.isExternal, "external", false, "after the review, write RECORD"+statementSuffix+" for ssh-keygen -Y sign instead of signing")
	flags.StringArrayVar(&options.signaturePaths, "attach", nil, "add the signature in `FILE.sig`, made by ssh-keygen -Y sign (repeatable)")
	options.addConsoleFlags(command, "answer the proposals of the console at `URL`")
	flags.BoolVar(&options.isFollowing, "follow", false, "keep running, and ring for each new proposal")
	for _, name := range []string{"yes", "external", "attach"} {
		command.MarkFlagsMutuallyExclusive("console", name)
	}
	command.MarkFlagsOneRequired("key", "attach")
	command.MarkFlagsMutuallyExclusive("key", "attach")
	command.MarkFlagsMutuallyExclusive("external", "attach")
	return command
}

func runSign(command *cobra.Command, paths []string, options *signOptions) error {
	chain, err := readChainFile(options.chainPath)
	if err != nil {
		return err
	}
	documents, err := parallel.Map(paths, readDocument)
	if err != nil {
		return err
	}
	if len(options.signaturePaths) > 0 {
		err = attachSignatures(chain, listItems(documents...), options.signaturePaths)
	} else {
		err = signDocuments(command, chain, documents, options)
	}
	if err != nil || options.isExternal {
		return err
	}
	if err := saveSignatures(documents); err != nil {
		return err
	}
	return reportProgress(command.OutOrStdout(), chain, options.chainPath, listItems(documents...))
}

// checkSignable applies every rule that needs no private key.
func checkSignable(chain *record.Chain, item recordItem, key record.PublicKey) error {
	err := chain.CheckSigner(item.file, key)
	if err == nil {
		err = drafting.CheckTimes(item.file, time.Now())
	}
	if rotation := item.file.Rotation(); err == nil && rotation != nil {
		err = ceremony.CheckKeyOwners(&chain.Head().Membership, &rotation.Membership)
	}
	if err == nil {
		err = drafting.CheckSystemOrder(chain, item.file)
	}
	for _, signature := range item.file.Signatures() {
		if err == nil && !item.file.IsValidSignature(signature) {
			err = fmt.Errorf("%w of key %s: the record was changed after it was signed; get a new copy", record.ErrInvalidSignature, signature.Key.Fingerprint())
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", item.path, suggestNextStep(err))
	}
	return nil
}

// suggestNextStep completes the errors that depend on the age of a chain file.
func suggestNextStep(err error) error {
	switch {
	case errors.Is(err, record.ErrUnknownGeneration):
		return fmt.Errorf("%w; update the chain file with 'quorumcast chain export'", err)
	case errors.Is(err, record.ErrSuperseded):
		return fmt.Errorf("%w; draft the record again with the current chain file", err)
	case errors.Is(err, record.ErrBelowThreshold):
		return fmt.Errorf("%w; collect more with 'quorumcast sign'", err)
	}
	return err
}

// signDocuments reviews the records and signs them in memory, or writes their statements.
func signDocuments(command *cobra.Command, chain *record.Chain, documents []documentFile, options *signOptions) error {
	items := listItems(documents...)
	key, publicKey, err := openAdministratorKey(options.keyPath)
	if err != nil {
		return err
	}
	defer key.Close()
	if err := parallel.ForEach(len(items), func(index int) error { return checkSignable(chain, items[index], publicKey) }); err != nil {
		return err
	}
	successor, err := findSuccessor(chain, items, publicKey)
	if err != nil {
		return err
	}
	var history ceremony.Histories
	prompts := newPrompter(command)
	revocations := slices.DeleteFunc(slices.Clone(items), func(item recordItem) bool { return item.file.Type() != record.TypeRevocation })
	if successor != nil || len(revocations) > 0 {
		history = locateHistories(command.ErrOrStderr(), options.keyPath, publicKey)
	}
	if successor != nil {
		if err := cmp.Or(history.Check(successor), history.CheckRevocations(successor), checkCarriedOver(revocations, successor)); err != nil {
			return suggestAbandoning(err, options)
		}
		if err := confirmUnknownHistory(prompts, history.CheckKnown(successor), options); err != nil {
			return err
		}
	}
	if err := reviewDocuments(command.OutOrStdout(), chain, documents, options); err != nil {
		return err
	}
	if len(revocations) > 0 {
		warnOfSignedSuccessor(command.ErrOrStderr(), chain, history)
	}
	if err := prompts.confirmUnless(options.isConfirmed, fmt.Sprintf("Sign %s with key %s?", formatCount(len(items), "record"), publicKey.Fingerprint())); err != nil {
		return err
	}
	if !options.isExternal {
		if err := prompts.unlockKey(key, options.keyPath); err != nil {
			return err
		}
	}
	if successor != nil {
		if err := history.Add(successor, func(err error) { printHistoryWarning(command.ErrOrStderr(), err) }); err != nil {
			return suggestAbandoning(err, options)
		}
	}
	for _, item := range revocations {
		if err := history.AddRevocation(chain, item.file); err != nil { // A read-only key directory must not delay a revocation.
			fmt.Fprintf(command.ErrOrStderr(), "Warning: a rotation that omits %s may not be detected: %v\n", item.path, err)
		}
	}
	if options.isExternal {
		return writeStatements(command.OutOrStdout(), documents, options)
	}
	for _, item := range items {
		if err := item.file.Sign(chain, key); err != nil {
			return fmt.Errorf("%s: %w", item.path, err)
		}
	}
	return nil
}

func openAdministratorKey(path string) (*keyfile.Key, record.PublicKey, error) {
	key, err := keyfile.Open(path)
	if err != nil {
		return nil, record.PublicKey{}, err
	}
	publicKey, err := record.NewPublicKey(key.PublicKey())
	if err != nil {
		return nil, record.PublicKey{}, fmt.Errorf("%s: %w", path, err)
	}
	return key, publicKey, nil
}

// findSuccessor returns the rotation in items that key would sign for the
// outgoing generation, or nil. Only such signatures can fork the chain.
func findSuccessor(chain *record.Chain, items []recordItem, key record.PublicKey) (successor *record.File, err error) {
	for _, item := range items {
		if item.file.Rotation() == nil || chain.Head().FindAdministrator(key) < 0 {
			continue
		}
		if successor != nil && successor.ID() != item.file.ID() {
			return nil, fmt.Errorf("%s is a second successor of generation %d, and two signed successors can fork the fleet; sign only one", item.path, chain.Generation())
		}
		successor = item.file
	}
	return successor, nil
}

// warnOfSignedSuccessor precedes the signing of a revocation. A peer that has a rotation cannot tell a revocation by the
// outgoing keys from a forgery. Any two thresholds share a key, so one signer gets this warning.
func warnOfSignedSuccessor(output io.Writer, chain *record.Chain, history ceremony.Histories) {
	successors, _ := history.ListSuccessors() // An unreadable history must not delay a revocation.
	isPending := func(s ceremony.Successor) bool { return s.Parent == chain.HeadHash() && !s.IsAbandoned }
	if index := slices.IndexFunc(successors, isPending); index >= 0 {
		fmt.Fprintf(output, "Warning: this key has signed rotation %s, and peers that get it first will ignore a revocation by generation %d; "+
			"repeat it with the new keys: quorumcast revocation create --rotation FILE\n", successors[index].Rotation, chain.Generation())
	}
}

// checkCarriedOver covers the revocations of the same call, which are not in the key's history yet.
func checkCarriedOver(revocations []recordItem, successor *record.File) error {
	for _, item := range revocations {
		for _, device := range item.file.Amendment().RevokedDevices {
			if !ceremony.ListsRevokedDevice(successor, device) {
				return fmt.Errorf("%s revokes device key %s, which the rotation omits; sign and publish the revocation first, and draft the rotation again", item.path, device)
			}
		}
	}
	return nil
}

// confirmUnknownHistory takes the result of Histories.CheckKnown. Neither --yes nor a piped answer stands for the owner's statement.
func confirmUnknownHistory(prompts *prompter, err error, options *signOptions) error {
	switch {
	case !errors.Is(err, ceremony.ErrUnknownHistory):
		return err
	case options.hasNoOtherRotation:
		return nil
	case prompts.terminal != nil && !options.isConfirmed:
		return prompts.confirm(fmt.Sprintf("Warning: %v.\nAre you sure that no copy of it has signed another rotation of this generation?", err))
	}
	return fmt.Errorf("%s: %w; sign where the key was generated or, if no copy of it has signed another rotation of this generation, "+
		"add --no-other-rotation", options.keyPath, err)
}

func suggestAbandoning(err error, options *signOptions) error {
	if conflict, ok := errors.AsType[*ceremony.SecondSuccessorError](err); ok {
		return fmt.Errorf("%w; if it was published, update the chain file, and otherwise run: quorumcast rotation abandon --chain %s --key %s %s",
			err, quoteArguments(options.chainPath), quoteArguments(options.keyPath), conflict.Signed)
	}
	if omission, ok := errors.AsType[*ceremony.OmittedRevocationError](err); ok {
		return fmt.Errorf("%w; publish the revocation at the drafting peer and draft the rotation again, or, if it will never be published, run: "+
			"quorumcast rotation abandon --chain %s --key %s %s", err, quoteArguments(options.chainPath), quoteArguments(options.keyPath), omission.Revocation)
	}
	return err
}

// reviewDocuments checks the targets of every order and each retirement or narrower range, and shows every document and, for several, an index of them.
func reviewDocuments(output io.Writer, chain *record.Chain, documents []documentFile, options *signOptions) error {
	needsRoster := slices.ContainsFunc(documents, func(document documentFile) bool {
		return document.IsBatch() || isSystemOrder(document.Files()[0]) || hasTargets(document.Files()[0]) || hasRetirements(document.Files()[0]) ||
			len(ceremony.ListNarrowedKeys(chain, document.Files()[0])) > 0 || hasRevokedDevices(document.Files()[0])
	})
	fleet, err := options.loadRoster(output, chain, options.chainPath, needsRoster)
	if err != nil {
		return err
	}
	for _, document := range documents {
		if err := options.checkTargets(fleet, document.Files(), document.formatLocation); err != nil {
			return err
		} else if err := options.checkPayloads(output, fleet, document.Files(), document.formatLocation); err != nil {
			return err
		}
	}
	if err := printInOrder(output, len(documents), func(output io.Writer, index int) error {
		defer fmt.Fprintln(output)
		return printDocument(output, chain, documents[index], fleet, time.Now(), options.isFull)
	}); err != nil {
		return err
	}
	for _, item := range listItems(documents...) {
		if err := reviewEvidence(output, chain, item, fleet); err != nil {
			return err
		}
		if err := reviewRetirements(output, item, fleet); err != nil {
			return err
		}
		if err := reviewRanges(output, chain, item, fleet); err != nil {
			return err
		}
	}
	if len(documents) > 1 {
		for index, document := range documents {
			fmt.Fprintf(output, "%3d. %s\n", index+1, summarizeDocument(document.Document))
		}
	}
	return nil
}

// saveSignatures merges each document into its file, and so keeps a signature that
// another administrator added to a shared file during the review.
func saveSignatures(documents []documentFile) error {
	getDirectory := func(document documentFile) string { return filepath.Dir(safefile.ResolveLinks(document.path)) }
	for len(documents) > 0 {
		count := 1
		for count < len(documents) && getDirectory(documents[count]) == getDirectory(documents[0]) {
			count++
		}
		if err := saveSignaturesInDirectory(documents[:count]); err != nil {
			return err
		}
		documents = documents[count:]
	}
	return nil
}

func saveSignaturesInDirectory(documents []documentFile) (err error) {
	lock, err := safefile.LockDirectory(documents[0].path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := parallel.ForEach(len(documents), func(index int) error {
		document := documents[index]
		current, err := readDocument(document.path)
		if err != nil {
			return err
		}
		if err := document.Merge(current.Document); err != nil {
			return fmt.Errorf("%s changed during the review and was not signed: %w", document.path, err)
		}
		return nil
	}); err != nil {
		return err
	}
	return writeDocuments(documents)
}

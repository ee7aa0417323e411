package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

const (
	statementSuffix  = ".statement"
	maxSignatureSize = 64 << 10
)

type signOptions struct {
	chainPath, keyPath, rosterPath  string
	signaturePaths                  []string
	isConfirmed, isFull, isExternal bool
}

func newSignCommand() *cobra.Command {
	var options signOptions
	command := &cobra.Command{
		Use:   "sign --chain CHAIN --key FILE [--yes] RECORD...",
		Short: "Show records, and add a signature to each in place",
		Long: `Show records, and add a signature to each in place.

The display is decoded from the bytes that are signed, with every invisible
character escaped. One confirmation and one passphrase cover all the records.
If any record is refused, none is signed.

FILE is a private key, or the .pub file of a key in ssh-agent. To sign with stock
ssh-keygen instead, use --external and then --attach.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			chain, batch, err := readBatch(options.chainPath, paths)
			if err != nil {
				return err
			}
			if len(options.signaturePaths) > 0 {
				err = attachSignatures(chain, batch, options.signaturePaths)
			} else {
				err = signBatch(command, chain, batch, &options)
			}
			if err != nil || options.isExternal {
				return err
			}
			if err := saveSignatures(batch); err != nil {
				return err
			}
			return reportProgress(command.OutOrStdout(), chain, options.chainPath, batch)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.chainPath, "chain", "", "current `CHAIN` file")
	flags.StringVar(&options.keyPath, "key", "", "private key `FILE`, or the .pub file of a key in ssh-agent")
	flags.BoolVarP(&options.isConfirmed, "yes", "y", false, "do not ask for confirmation")
	flags.BoolVar(&options.isFull, "full", false, "show long payloads and lists in full")
	flags.StringVar(&options.rosterPath, "roster", "", "roster `FILE` that names the devices of a revocation")
	flags.BoolVar(&options.isExternal, "external", false, "after the review, write RECORD"+statementSuffix+" for ssh-keygen -Y sign instead of signing")
	flags.StringArrayVar(&options.signaturePaths, "attach", nil, "add the signature in `FILE.sig`, made by ssh-keygen -Y sign (repeatable)")
	requireFlags(command, "chain")
	command.MarkFlagsOneRequired("key", "attach")
	command.MarkFlagsMutuallyExclusive("key", "attach")
	command.MarkFlagsMutuallyExclusive("external", "attach")
	return command
}

// checkSignable applies every rule that needs no private key.
func checkSignable(chain *record.Chain, item batchItem, key record.PublicKey) error {
	err := chain.CheckSigner(item.file, key)
	if err == nil {
		err = checkRecordTimes(item.file, time.Now())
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

// signBatch reviews the records and signs them in memory, or writes their statements.
func signBatch(command *cobra.Command, chain *record.Chain, batch []batchItem, options *signOptions) error {
	key, publicKey, err := openAdministratorKey(options.keyPath)
	if err != nil {
		return err
	}
	defer key.Close()
	if err := parallel.ForEach(len(batch), func(index int) error { return checkSignable(chain, batch[index], publicKey) }); err != nil {
		return err
	}
	successor, err := findSuccessor(chain, batch, publicKey)
	if err != nil {
		return err
	}
	history := ceremony.LocateHistory(options.keyPath)
	if successor != nil {
		if err := history.Check(successor); err != nil {
			return suggestAbandoning(err, options)
		}
	}
	prompts := newPrompter(command)
	if err := reviewBatch(command.OutOrStdout(), chain, batch, options); err != nil {
		return err
	}
	if !options.isConfirmed {
		if err := prompts.confirm(fmt.Sprintf("Sign %s with key %s?", formatCount(len(batch), "record"), publicKey.Fingerprint())); err != nil {
			return err
		}
	}
	if !options.isExternal {
		if err := prompts.unlockKey(key, options.keyPath); err != nil {
			return err
		}
	}
	if successor != nil {
		if err := history.Add(successor); err != nil {
			return suggestAbandoning(err, options)
		}
	}
	if options.isExternal {
		return writeStatements(command.OutOrStdout(), batch, options)
	}
	for _, item := range batch {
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

// findSuccessor returns the rotation in batch that key would sign for the
// outgoing generation, or nil. Only such signatures can fork the chain.
func findSuccessor(chain *record.Chain, batch []batchItem, key record.PublicKey) (successor *record.File, err error) {
	for _, item := range batch {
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

func suggestAbandoning(err error, options *signOptions) error {
	if conflict, ok := errors.AsType[*ceremony.SecondSuccessorError](err); ok {
		return fmt.Errorf("%w; if it was published, update the chain file, and otherwise run: quorumcast rotation abandon --chain %s --key %s %s",
			err, quoteArguments(options.chainPath), quoteArguments(options.keyPath), conflict.Signed)
	}
	return err
}

// reviewBatch shows every record and, for several, an index of them.
func reviewBatch(output io.Writer, chain *record.Chain, batch []batchItem, options *signOptions) error {
	fleet, err := readOptionalRoster(options.rosterPath)
	if err != nil {
		return err
	}
	if err := printInOrder(output, len(batch), func(output io.Writer, index int) error {
		defer fmt.Fprintln(output)
		return printRecord(output, chain, batch[index], fleet, options.isFull)
	}); err != nil {
		return err
	}
	if len(batch) > 1 {
		for index, item := range batch {
			fmt.Fprintf(output, "%3d. %s\n", index+1, summarizeRecord(item.file))
		}
	}
	return nil
}

func writeStatements(output io.Writer, batch []batchItem, options *signOptions) error {
	fmt.Fprintln(output, "Next:")
	for _, item := range batch {
		statementPath := item.path + statementSuffix
		if err := writeOutputFile(statementPath, item.file.Statement()); err != nil {
			return err
		}
		fmt.Fprintf(output, "  ssh-keygen -Y sign -f PRIVATE_KEY -n %s %s\n  quorumcast sign --chain %s --attach %s\n",
			item.file.Type().Namespace(), quoteArguments(statementPath), quoteArguments(options.chainPath), quoteArguments(statementPath+".sig", item.path))
	}
	return nil
}

// attachSignatures adds each signature, in memory, to the record in batch that it is valid for.
func attachSignatures(chain *record.Chain, batch []batchItem, signaturePaths []string) error {
	for _, path := range signaturePaths {
		text, err := safefile.Read(path, maxSignatureSize)
		if err != nil {
			return err
		}
		var signature record.Signature
		index := slices.IndexFunc(batch, func(item batchItem) bool {
			signature, err = record.ParseSignature(item.file.Type(), text)
			return err == nil && item.file.IsValidSignature(signature)
		})
		if index < 0 && err == nil {
			err = fmt.Errorf("%w for the given records; sign the %s file that 'quorumcast sign --external' writes", record.ErrInvalidSignature, statementSuffix)
		}
		if err == nil {
			err = checkSignable(chain, batch[index], signature.Key)
		}
		if err == nil {
			err = batch[index].file.AddSignature(signature)
		}
		if err != nil {
			return fmt.Errorf("attach %s: %w", path, err)
		}
	}
	return nil
}

// saveSignatures merges each item into its file, and so keeps a signature that
// another administrator added to a shared file during the review.
func saveSignatures(batch []batchItem) error {
	for len(batch) > 0 {
		count := 1
		for count < len(batch) && filepath.Dir(batch[count].path) == filepath.Dir(batch[0].path) {
			count++
		}
		if err := saveSignaturesInDirectory(batch[:count]); err != nil {
			return err
		}
		batch = batch[count:]
	}
	return nil
}

func saveSignaturesInDirectory(batch []batchItem) (err error) {
	lock, err := safefile.LockDirectory(batch[0].path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := parallel.ForEach(len(batch), func(index int) error {
		item := batch[index]
		current, err := readRecordFile(item.path)
		if err != nil {
			return err
		}
		if err := item.file.Merge(current); err != nil {
			return fmt.Errorf("%s changed during the review and was not signed: %w", item.path, err)
		}
		return nil
	}); err != nil {
		return err
	}
	return writeRecordFiles(batch)
}

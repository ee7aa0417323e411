package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/audit"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

type verifyOptions struct {
	knownOrderOptions
	chainPath, exportPath string
	proofPaths            []string
	isJSON                bool
}

// verification is the JSON result of the verify command.
type verification struct {
	IsValid    bool                `json:"valid"`
	Type       string              `json:"type"`
	ID         record.Hash         `json:"id"`
	Generation uint32              `json:"generation"`
	Standing   audit.Standing      `json:"standing,omitempty"`
	Quorums    []quorumDescription `json:"quorums,omitempty"`
	Error      string              `json:"error,omitempty"`
	// Version, Tombstone and Warnings describe an order. The warnings say why it may not take effect although it is authorized.
	Version   int64    `json:"version,omitempty"`
	Tombstone bool     `json:"tombstone,omitempty"`
	Warnings  []string `json:"warnings,omitempty"`
	// Orders holds the result of each order of a batch.
	Orders []verification `json:"orders,omitempty"`
}

func newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify --chain CHAIN RECORD...",
		Short: "Check offline that a record is authorized",
		Long: `Check offline that records are authorized, and exit with status 0 only if all are.

An order of a superseded generation also needs --proof: the rotation that sealed
it, or the supplement that adopted it.

A WARNING says why an authorized order may not take effect, or why 'publish' may
refuse it. An order that 'publish' refuses for its future issue time fails. With
--data, so does one that has expired, is superseded, or is new and outranked.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return runVerify(command, paths, &options)
		},
	}
	flags := command.Flags()
	addRequiredFlag(command, &options.chainPath, "chain", "current `CHAIN` file")
	flags.StringArrayVar(&options.proofPaths, "proof", nil, "rotation or supplement `RECORD` that lists the order (repeatable)")
	flags.StringVar(&options.exportPath, "export-signatures", "", "new `DIR` for the files that ssh-keygen -Y verify needs")
	flags.StringVar(&options.dataPath, "data", "", "also check that orders would take effect, by the peer with data directory `DIR`")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	return command
}

func runVerify(command *cobra.Command, paths []string, options *verifyOptions) error {
	if len(paths) > 1 && options.exportPath != "" {
		return fmt.Errorf("--export-signatures needs one record, got %d", len(paths))
	}
	chain, proofs, err := readChainAndRecords(options.chainPath, options.proofPaths)
	if err != nil {
		return err
	}
	evidence := audit.NewEvidence(chain)
	for _, proof := range proofs {
		if err := evidence.AddRecord(proof.file); err != nil {
			return fmt.Errorf("--proof %s: %w", proof.path, err)
		}
	}
	defer options.closeLog()
	if err := options.openLog(command, chain); err != nil {
		return err
	}
	return reportEachFile(command.OutOrStdout(), paths, options.isJSON, func(output io.Writer, path string) error {
		return verifyFile(output, chain, evidence, path, options)
	})
}

// listSuccessors returns, for each order of document, nil or an order that makes "publish" report it as ineffective.
// A higher command counts only for an order that the peer lacks, and only if it is not in document.
func (o *verifyOptions) listSuccessors(document documentFile) []*inforce.Order {
	files := document.Files()
	successors, subjects := make([]*inforce.Order, len(files)), map[string]bool{}
	if o.log == nil || files[0].Header() == nil {
		return successors
	}
	orders := inforce.NewOrders(document.Document, 0)
	for _, order := range orders {
		subjects[order.Subject] = true
	}
	stored := o.log.ListOrders(subjects)
	storedBySubject, allBySubject := inforce.GroupBySubject(stored), inforce.GroupBySubject(slices.Concat(stored, orders))
	for index, order := range orders {
		known := storedBySubject[order.Subject]
		isStored := slices.ContainsFunc(known, func(other *inforce.Order) bool { return other.Rank == order.Rank })
		if successors[index] = inforce.FindSuccessor(order, allBySubject[order.Subject], nil); successors[index] == nil && !isStored {
			successors[index] = inforce.FindOutrankingOrder(order, known, nil)
		}
	}
	return successors
}

// checkEffect returns the reason why "publish" would fail for an authorized order. successor may be nil.
func (o *verifyOptions) checkEffect(header *record.Header, successor *inforce.Order, now time.Time) error {
	switch {
	case isPostdated(header, now):
		return fmt.Errorf("%w: the order is issued at %s, over %s ahead of this clock, and 'publish' refuses it until then",
			record.ErrIssuedInFuture, formatTime(header.IssuedAt), record.MaxPublicationSkew)
	case successor != nil:
		relation := "superseded"
		if successor.IsOneShot {
			relation = "outranked"
		}
		return fmt.Errorf("the order is authorized, but %s by %s; if it should take effect, "+
			"draft it again with 'quorumcast order create --data DIR'", relation, successor.Rank.ID)
	case o.log != nil && header.ExpiresAt != 0 && header.ExpiresAt <= now.UnixMilli():
		return fmt.Errorf("the order is authorized, but expired at %s; draft a new order", formatTime(header.ExpiresAt))
	}
	return nil
}

// verifyRecord checks the record at index of document. The result holds the text of the error too.
func (o *verifyOptions) verifyRecord(chain *record.Chain, evidence *audit.Evidence, document documentFile, index int,
	successor *inforce.Order,
) (result verification, err error) {
	file := document.Files()[index]
	result = verification{Type: file.Type().String(), ID: file.ID(), Generation: file.Generation()}
	if header := file.Header(); header != nil {
		result.Version, result.Tombstone, result.Warnings = header.GetVersion(), header.Tombstone, listOrderWarnings(header, o.getTime())
	}
	if quorums, err := chain.ListQuorums(file); err == nil {
		result.Quorums = describeQuorums(quorums)
	}
	if result.Standing, err = evidence.Verify(file); errors.Is(err, audit.ErrSealUnknown) {
		err = fmt.Errorf("%w; give the rotation's file as --proof", err)
	} else if err == nil && file.Header() != nil {
		err = cmp.Or(file.CheckPayload(), o.checkEffect(file.Header(), successor, o.getTime()))
	}
	if result.IsValid = err == nil; err != nil {
		err = fmt.Errorf("%s: %w", document.formatLocation(index), suggestNextStep(err))
		result.Error = err.Error()
	}
	return result, err
}

// verifyBatch succeeds only if every order of batch is authorized.
func verifyBatch(output io.Writer, chain *record.Chain, evidence *audit.Evidence, batch documentFile, options *verifyOptions) (err error) {
	if options.exportPath != "" {
		return fmt.Errorf("--export-signatures needs one record, and %s is a batch; 'quorumcast audit export' writes each delivered order as one", batch.path)
	}
	files := batch.Files()
	result := verification{Type: batch.Label(), ID: batch.ID(), Generation: files[0].Generation(), Orders: make([]verification, len(files))}
	successors := options.listSuccessors(batch)
	failures := parallel.TryEach(len(files), func(index int) (err error) {
		result.Orders[index], err = options.verifyRecord(chain, evidence, batch, index, successors[index])
		return err
	})
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if result.IsValid = len(failures) == 0; !result.IsValid {
		err = fmt.Errorf("%d of %d orders are not valid; the first is %w", len(failures), len(files), failures[0])
		result.Error = err.Error()
	}
	if options.isJSON {
		return errors.Join(err, writeJSON(output, result))
	}
	var standings, quorumLines []string
	for _, order := range result.Orders {
		standings, quorumLines = append(standings, string(order.Standing)), append(quorumLines, listQuorumLines(order.Quorums)...)
	}
	if result.IsValid {
		fmt.Fprintf(output, "VALID batch %s of %s (%s)\n", result.ID, formatCount(len(files), "order"), strings.Join(summarizeLines(standings, len(files)), "; "))
	}
	for _, line := range summarizeLines(quorumLines, len(files)) {
		printField(output, "Signatures", "%s", line)
	}
	printBatchRankFields(output, files, options.getTime())
	return err
}

func verifyFile(output io.Writer, chain *record.Chain, evidence *audit.Evidence, path string, options *verifyOptions) error {
	document, err := readDocument(path)
	if err != nil {
		return err
	} else if document.IsBatch() {
		return verifyBatch(output, chain, evidence, document, options)
	}
	file := document.Files()[0]
	result, err := options.verifyRecord(chain, evidence, document, 0, options.listSuccessors(document)[0])
	var principals []string
	if err == nil && options.exportPath != "" {
		if principals, err = audit.ExportSignatures(options.exportPath, chain, file); err != nil {
			return fmt.Errorf("--export-signatures: %w", err)
		}
	}
	if options.isJSON {
		return errors.Join(err, writeJSON(output, result))
	}
	if result.IsValid {
		fmt.Fprintf(output, "VALID %s %s (%s)\n", result.Type, result.ID, strings.ReplaceAll(string(result.Standing), "_", " "))
	}
	for _, quorum := range result.Quorums {
		printField(output, "Signatures", "%s", quorum)
	}
	if header := file.Header(); header != nil {
		printRankFields(output, header)
		printOrderWarnings(output, []*record.Header{header}, options.getTime())
	}
	locate := func(name string) string { return quoteArguments(filepath.Join(options.exportPath, name)) }
	for _, principal := range principals {
		fmt.Fprintf(output, "ssh-keygen -Y verify -f %s -I %s -n %s -s %s < %s\n",
			locate(audit.AllowedSignersName), principal, file.Type().Namespace(), locate(principal+audit.SignatureSuffix), locate(audit.StatementName))
	}
	return err
}

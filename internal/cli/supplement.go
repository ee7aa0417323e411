package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// signingChainSuffix names the chain, beside a supplement, that ends with a rotation which is not published yet.
const signingChainSuffix = ".chain"

type supplementOptions struct {
	chainPath, rotationPath, dataPath, reason, outputPath string
	selectedIDs                                           []string
}

func newSupplementCommand() *cobra.Command {
	var options supplementOptions
	create := &cobra.Command{
		Use:   "create --chain CHAIN [--rotation RECORD] --out RECORD (--data DIR | ORDER...)",
		Short: "Draft the adoption of orders that missed the seal of a rotation",
		Long: `Draft the adoption of orders that missed the seal of a rotation.

The orders are the given signed files and, with --data, the unsealed orders that the
peer holds or that other devices have reported to it. Removed keys can make such
orders too, so check each one, and select the genuine ones with --only. They are
copied to RECORD` + adoptedOrdersSuffix + `, from where 'sign' shows them: send both to the signers.

With --rotation, the orders are those that this signed, unpublished rotation would
strand. The new keys sign against RECORD` + signingChainSuffix + `. Publish both records in one command.

Every 1,024 further orders go to another record: RECORD.2, RECORD.3 and so on.`,
		RunE: func(command *cobra.Command, paths []string) error {
			adoption, err := collectAdoption(command, paths, &options)
			if err != nil {
				return err
			}
			ids, err := selectAdoptedOrders(adoption, options.selectedIDs)
			if err != nil {
				return err
			}
			return saveSupplements(command.OutOrStdout(), adoption, ids, &options)
		},
	}
	flags := create.Flags()
	addRequiredFlag(create, &options.chainPath, "chain", "current `CHAIN` file")
	flags.StringVar(&options.rotationPath, "rotation", "", "signed rotation `RECORD` that the supplement will be published with")
	flags.StringVar(&options.dataPath, "data", "", "data `DIR` of a peer that holds the orders, or has reports of them")
	flags.StringSliceVar(&options.selectedIDs, "only", nil, "adopt only the order with this `ID` (repeatable)")
	flags.StringVar(&options.reason, "reason", "", "`TEXT` for the signers and for auditors")
	addRequiredFlag(create, &options.outputPath, "out", "`RECORD` file to write")
	return newParentCommand("supplement", "Adopt orders that a rotation did not seal", create)
}

func collectAdoption(command *cobra.Command, paths []string, options *supplementOptions) (*ceremony.Adoption, error) {
	chain, items, err := readChainAndRecords(options.chainPath, paths)
	if err != nil {
		return nil, err
	}
	adoption, err := startAdoption(chain, options.rotationPath)
	if err != nil {
		return nil, err
	}
	for _, item := range items {
		if err := adoption.AddFile(item.file); err != nil {
			return nil, fmt.Errorf("%s: %w", item.path, err)
		}
	}
	if options.dataPath != "" {
		if err := addPeerOrders(command, adoption, options); err != nil {
			return nil, fmt.Errorf("--data %s: %w", options.dataPath, err)
		}
	}
	return adoption, nil
}

// startAdoption returns an empty adoption whose chain ends with the unpublished rotation at rotationPath, if that is set.
func startAdoption(chain *record.Chain, rotationPath string) (adoption *ceremony.Adoption, err error) {
	var rotation *record.File
	if rotationPath != "" {
		if rotation, err = readRecordFile(rotationPath); err != nil {
			return nil, err
		}
	}
	if adoption, err = ceremony.NewAdoption(chain, rotation); err != nil {
		return nil, fmt.Errorf("--rotation %s must be fully signed and not yet in the chain file: %w", rotationPath, err)
	}
	return adoption, nil
}

func addPeerOrders(command *cobra.Command, adoption *ceremony.Adoption, options *supplementOptions) error {
	snapshot, err := daemon.OpenSnapshot(datadir.Directory(options.dataPath))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := adoption.AddHeldOrders(snapshot); err != nil || options.rotationPath != "" {
		return err
	}
	status, err := getPeerStatus(command.Context(), options.dataPath)
	if err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "Warning: this peer is not running, so the orders that other devices report are not included.")
	}
	return adoption.AddReports(status.UnsealedReports)
}

// selectAdoptedOrders returns the sorted IDs of the candidates in selectedIDs, or of all if that is empty.
func selectAdoptedOrders(adoption *ceremony.Adoption, selectedIDs []string) ([]record.OrderID, error) {
	selected := adoption.Candidates
	if len(selectedIDs) > 0 {
		selected = map[record.OrderID]ceremony.Candidate{}
	}
	for _, text := range selectedIDs {
		var id record.OrderID
		if id.UnmarshalText([]byte(text)) != nil || adoption.Candidates[id] == (ceremony.Candidate{}) {
			return nil, fmt.Errorf("--only %q is not the ID of an order that needs adoption; 'quorumcast status' lists them", text)
		}
		selected[id] = adoption.Candidates[id]
	}
	if len(selected) == 0 {
		return nil, errors.New("there is no order to adopt; give signed order files, or --data of a peer whose status lists unsealed orders or that refuses --rotation")
	}
	return slices.SortedFunc(maps.Keys(selected), func(a, b record.OrderID) int { return slices.Compare(a[:], b[:]) }), nil
}

func saveSupplements(output io.Writer, adoption *ceremony.Adoption, ids []record.OrderID, options *supplementOptions) error {
	var items []recordItem
	for adopted := range slices.Chunk(ids, record.MaxListLength) {
		file, err := record.NewSupplementFile(adoption.Chain, time.Now().UnixMilli(), options.reason, adopted)
		if err != nil {
			return err
		}
		item := recordItem{options.outputPath, file}
		if len(items) > 0 {
			item.path = fmt.Sprintf("%s.%d", options.outputPath, len(items)+1)
		}
		items = append(items, item)
	}
	if err := writeDocuments(slicesx.Map(items, recordItem.asDocument)); err != nil {
		return err
	}
	for _, item := range items {
		if err := writeAdoptedOrders(item, adoption); err != nil {
			return err
		}
		if err := printDocument(output, adoption.Chain, item.asDocument(), nil, time.Now(), false); err != nil {
			return err
		}
	}
	if options.rotationPath == "" {
		return reportProgress(output, adoption.Chain, options.chainPath, items)
	}
	chainPath, paths := options.outputPath+signingChainSuffix, slicesx.Map(items, func(item recordItem) string { return item.path })
	if err := writeOutputFile(chainPath, adoption.Chain.Armor()); err != nil {
		return err
	}
	defer fmt.Fprintf(output, "Then: quorumcast publish --data DIR %s %s\n", quoteArguments(options.rotationPath), quoteArguments(paths...))
	return reportProgress(output, adoption.Chain, chainPath, items)
}

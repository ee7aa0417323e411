package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// adoptedOrdersSuffix names the directory, beside a supplement, that holds its
// orders. The supplement itself lists only their IDs.
const adoptedOrdersSuffix = ".orders"

func newSupplementCommand() *cobra.Command {
	var chainPath, dataPath, reason, outputPath string
	create := &cobra.Command{
		Use:   "create --chain CHAIN --out RECORD (--data DIR | ORDER...)",
		Short: "Draft the adoption of orders that missed the seal of a rotation",
		Long: `Draft the adoption of orders that missed the seal of a rotation.

The orders are the given signed files, and with --data those that the peer reports
as unsealed. Removed keys can make such orders too, so check each one. They are
copied to RECORD` + adoptedOrdersSuffix + `, from where 'sign' shows them: send both to the signers.`,
		RunE: func(command *cobra.Command, paths []string) error {
			chain, batch, err := readBatch(chainPath, paths)
			if err != nil {
				return err
			}
			orders, err := selectUnsealedOrders(chain, batch, dataPath)
			if err != nil {
				return err
			}
			ids, copies := make([]record.OrderID, len(orders)), make([]batchItem, len(orders))
			for index, order := range orders {
				ids[index] = record.OrderID(order.ID())
				copies[index] = batchItem{locateAdoptedOrder(outputPath, ids[index]), order}
			}
			file, err := record.NewSupplementFile(chain, time.Now().UnixMilli(), reason, ids)
			if err != nil {
				return err
			}
			if err := safefile.MakeDirectory(outputPath+adoptedOrdersSuffix, outputDirectoryMode); err != nil {
				return err
			}
			if err := writeRecordFiles(copies); err != nil {
				return err
			}
			return saveDraft(command.OutOrStdout(), chain, chainPath, batchItem{outputPath, file}, nil)
		},
	}
	flags := create.Flags()
	flags.StringVar(&chainPath, "chain", "", "current `CHAIN` file")
	flags.StringVar(&dataPath, "data", "", "data `DIR` of a peer that holds unsealed orders")
	flags.StringVar(&reason, "reason", "", "`TEXT` for the signers and for auditors")
	flags.StringVar(&outputPath, "out", "", "`RECORD` file to write")
	requireFlags(create, "chain", "out")
	return newParentCommand("supplement", "Adopt orders that a rotation did not seal", create)
}

func locateAdoptedOrder(supplementPath string, id record.OrderID) string {
	return filepath.Join(supplementPath+adoptedOrdersSuffix, id.String()+".order")
}

func selectUnsealedOrders(chain *record.Chain, batch []batchItem, dataPath string) (orders []*record.File, err error) {
	for _, item := range batch {
		if _, err := chain.VerifyOrderFile(item.file, nil); err != nil {
			return nil, fmt.Errorf("%s: %w", item.path, err)
		}
		if item.file.Generation() == chain.Generation() {
			return nil, fmt.Errorf("%s is of the chain file's newest generation %d and needs no supplement; publish it, or update the chain file", item.path, chain.Generation())
		}
		orders = append(orders, item.file)
	}
	if dataPath != "" {
		snapshot, err := daemon.OpenSnapshot(datadir.Directory(dataPath))
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		if err := ceremony.CheckSource(chain, snapshot); err != nil {
			return nil, fmt.Errorf("--data %s: %w", dataPath, err)
		}
		for _, id := range snapshot.Authority.Status().UnsealedOrders {
			_, order, err := snapshot.ReadOrder(id)
			if err != nil {
				return nil, err
			}
			orders = append(orders, order)
		}
	}
	if len(orders) == 0 {
		return nil, errors.New("there is no order to adopt; give signed order files, or --data of a peer whose status lists unsealed orders")
	}
	return orders, nil
}

// printAdoptedOrders shows the orders that a supplement adopts. An ID is the
// hash of its order, so a file with the same ID needs no further trust.
func printAdoptedOrders(output io.Writer, chain *record.Chain, supplement batchItem, isFull bool) error {
	for _, id := range supplement.file.Amendment().AdoptedOrders {
		path := locateAdoptedOrder(supplement.path, id)
		order, err := readRecordFile(path)
		if err != nil || record.OrderID(order.ID()) != id {
			fmt.Fprintf(output, "ADOPTED ORDER %s\n  CONTENT UNKNOWN: no intact copy is in %s; get one before you sign\n", id, display.Escape(filepath.Dir(path)))
			continue
		}
		description, err := describeRecord(chain, order)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		fmt.Fprint(output, "ADOPTED ")
		description.print(output, isFull)
	}
	return nil
}

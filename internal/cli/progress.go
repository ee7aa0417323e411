package cli

import (
	"fmt"
	"io"
	"slices"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/record"
)

// saveDraft writes a new record, and shows it with the next command. fleet may be nil.
func saveDraft(output io.Writer, chain *record.Chain, chainPath string, item batchItem, fleet *roster.Roster) error {
	if err := writeRecordFiles([]batchItem{item}); err != nil {
		return err
	}
	if err := printRecord(output, chain, item, fleet, false); err != nil {
		return err
	}
	quorums, err := chain.ListQuorums(item.file)
	if err == nil {
		printNextStep(output, chainPath, []batchItem{item}, [][]record.Quorum{quorums})
	}
	return err
}

// printRecord shows everything that a signer must review. fleet may be nil.
func printRecord(output io.Writer, chain *record.Chain, item batchItem, fleet *roster.Roster, isFull bool) error {
	description, err := describeRecord(chain, item.file)
	if err != nil {
		return fmt.Errorf("%s: %w", item.path, err)
	}
	description.nameDevices(fleet)
	description.print(output, isFull)
	if item.file.Type() == record.TypeSupplement {
		return printAdoptedOrders(output, chain, item, isFull)
	}
	return nil
}

// reportProgress shows whose signatures each record has, and the next command.
func reportProgress(output io.Writer, chain *record.Chain, chainPath string, batch []batchItem) error {
	quorums := make([][]record.Quorum, len(batch))
	err := printInOrder(output, len(batch), func(output io.Writer, index int) (err error) {
		item := batch[index]
		if quorums[index], err = chain.ListQuorums(item.file); err != nil {
			return fmt.Errorf("%s: %w", item.path, suggestNextStep(err))
		}
		for _, quorum := range describeQuorums(quorums[index]) {
			fmt.Fprintf(output, "%s: %s\n", display.Escape(item.path), quorum)
		}
		return nil
	})
	if err == nil {
		printNextStep(output, chainPath, batch, quorums)
	}
	return err
}

// printNextStep takes the result of ListQuorums for each item of batch.
func printNextStep(output io.Writer, chainPath string, batch []batchItem, quorums [][]record.Quorum) {
	var completePaths, incompletePaths []string
	keyName, hasCompleteRotation := "FILE", false
	for index, item := range batch {
		unmetIndex := slices.IndexFunc(quorums[index], func(quorum record.Quorum) bool { return !quorum.IsMet() })
		isRotation := item.file.Rotation() != nil
		if unmetIndex < 0 {
			completePaths, hasCompleteRotation = append(completePaths, item.path), hasCompleteRotation || isRotation
			continue
		}
		if incompletePaths = append(incompletePaths, item.path); isRotation {
			keyName = []string{"NEW_KEY", "OLD_KEY"}[unmetIndex]
		}
	}
	if len(incompletePaths) > 0 {
		fmt.Fprintf(output, "Next: quorumcast sign --chain %s --key %s %s\n", quoteArguments(chainPath), keyName, quoteArguments(incompletePaths...))
	}
	if len(completePaths) > 0 {
		fmt.Fprintf(output, "Next: quorumcast publish --data DIR %s\n", quoteArguments(completePaths...))
	}
	if hasCompleteRotation {
		fmt.Fprintf(output, "Then: quorumcast chain export --data DIR --out %s\n"+
			"Keep the old keys until 'quorumcast rotation erase' accepts the fleet's confirmations.\n", quoteArguments(chainPath))
	}
}

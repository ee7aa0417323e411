package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

// saveDraft writes a new record, and shows it with the next command. fleet may be nil.
func saveDraft(output io.Writer, chain *record.Chain, chainPath string, item recordItem, fleet *roster.Roster) error {
	return saveDocumentDraft(output, chain, chainPath, item.asDocument(), fleet, time.Now(), func() {})
}

// saveDocumentDraft is saveDraft for a record or a batch. printContext adds unsigned facts to the review.
func saveDocumentDraft(output io.Writer, chain *record.Chain, chainPath string, document documentFile, fleet *roster.Roster,
	now time.Time, printContext func(),
) error {
	if err := writeDocuments([]documentFile{document}); err != nil {
		return err
	}
	if err := printDocument(output, chain, document, fleet, now, false); err != nil {
		return err
	}
	printContext()
	firstItem := listItems(document)[0] // The orders of a new batch all need the same signatures.
	if firstItem.file.Header() != nil {
		printTransferWarning(output, document.Files(), fleet)
		printDeviceTargetNote(output, document.Files())
	}
	quorums, err := chain.ListQuorums(firstItem.file)
	if err == nil {
		printNextStep(output, chain, chainPath, []recordItem{firstItem}, [][]record.Quorum{quorums})
	}
	return err
}

// printDocument shows everything that a signer must review. fleet may be nil.
func printDocument(output io.Writer, chain *record.Chain, document documentFile, fleet *roster.Roster, now time.Time, isFull bool) error {
	description, err := describeDocument(chain, document.Document, fleet, now)
	if err != nil {
		return fmt.Errorf("%s: %w", document.path, err)
	}
	description.print(output, isFull)
	printTargetWarning(output, document.Files(), fleet)
	if file := document.Files()[0]; file.Type() == record.TypeSupplement {
		return printAdoptedOrders(output, chain, recordItem{document.path, file}, isFull)
	}
	return nil
}

// reportProgress shows whose signatures each record has, and the next command.
func reportProgress(output io.Writer, chain *record.Chain, chainPath string, items []recordItem) error {
	quorums, err := parallel.Map(items, func(item recordItem) ([]record.Quorum, error) {
		quorums, err := chain.ListQuorums(item.file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", item.path, suggestNextStep(err))
		}
		return quorums, nil
	})
	if err != nil {
		return err
	}
	for start, end := 0, 0; start < len(items); start = end {
		var lines []string
		for ; end < len(items) && items[end].path == items[start].path; end++ {
			lines = append(lines, listQuorumLines(describeQuorums(quorums[end]))...)
		}
		for _, line := range summarizeLines(lines, end-start) {
			fmt.Fprintf(output, "%s: %s\n", display.Escape(items[start].path), line)
		}
	}
	printNextStep(output, chain, chainPath, items, quorums)
	return nil
}

// printNextStep takes the result of ListQuorums for each item of items.
func printNextStep(output io.Writer, chain *record.Chain, chainPath string, items []recordItem, quorums [][]record.Quorum) {
	var completePaths, incompletePaths []string
	keyName, hasCompleteRotation := "FILE", false
	for index, item := range items {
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
		fmt.Fprintf(output, "Next: quorumcast sign --chain %s --key %s %s\n", quoteArguments(chainPath), keyName, quoteArguments(slices.Compact(incompletePaths)...))
	}
	if isSigningChain := slices.ContainsFunc(completePaths, func(path string) bool { return filepath.Clean(chainPath) == filepath.Clean(path+signingChainSuffix) }); isSigningChain {
		completePaths = slices.Insert(completePaths, 0, locateRotation(filepath.Dir(chainPath), chain.HeadHash()))
	}
	if len(completePaths) > 0 {
		fmt.Fprintf(output, "Next: quorumcast publish --data DIR %s\n", quoteArguments(slices.Compact(completePaths)...))
	}
	if hasCompleteRotation {
		fmt.Fprintf(output, "Then: quorumcast chain export --data DIR --out %s\n"+
			"Keep the old keys until 'quorumcast rotation erase' accepts the fleet's confirmations.\n", quoteArguments(chainPath))
	}
}

// locateRotation returns the path of the copy in directory of the rotation with hash that has the most signatures, or a placeholder.
func locateRotation(directory string, hash record.Hash) string {
	selectedPath, maxSignatureCount := "ROTATION", 0
	entries, _ := os.ReadDir(directory) // The placeholder stands for a file that is not found.
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if !entry.Type().IsRegular() {
			continue
		}
		if file, err := safefile.Parse(path, record.MaxFileSize, record.ParseFile); err == nil && file.ID() == hash && len(file.Signatures()) > maxSignatureCount {
			selectedPath, maxSignatureCount = path, len(file.Signatures())
		}
	}
	return selectedPath
}

package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

func newMergeCommand() *cobra.Command {
	var outputPath, chainPath string
	var isSplit bool
	command := &cobra.Command{
		Use:   "merge --out RECORD RECORD...",
		Short: "Combine the signatures of copies of one record or batch",
		Long: `Combine the signatures of copies of one record or batch.

If --out is a directory, or ends in '/', the inputs may be copies of several records.
Each result gets the file name of its first copy.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if isSplit {
				return runSplit(command.OutOrStdout(), outputPath, paths)
			}
			return runMerge(command.OutOrStdout(), chainPath, outputPath, paths)
		},
	}
	addRequiredFlag(command, &outputPath, "out", "`RECORD` file to write, which may be one of the inputs, or a directory")
	command.Flags().StringVar(&chainPath, "chain", "", "`CHAIN` file, to report who has not signed")
	command.Flags().BoolVar(&isSplit, "split", false, "write each record to its own file in the directory --out, for a program that reads no batch")
	command.MarkFlagsMutuallyExclusive("split", "chain")
	return command
}

func runMerge(output io.Writer, chainPath, outputPath string, paths []string) error {
	chain, err := readOptionalChainFile(chainPath)
	if err != nil {
		return err
	}
	information, err := os.Stat(outputPath)
	isDirectory := strings.HasSuffix(filepath.ToSlash(outputPath), "/") || err == nil && information.IsDir()
	results, err := mergeDocuments(paths, outputPath, isDirectory)
	if err != nil {
		return err
	}
	for _, result := range results {
		// An earlier result keeps its signatures. Only a file that --out names itself may hold another record.
		if existing, err := readDocument(result.path); err == nil && (isDirectory || existing.ID() == result.ID()) {
			if err := result.Merge(existing.Document); err != nil {
				return fmt.Errorf("%s: %w; choose another --out", result.path, err)
			}
		}
	}
	if isDirectory {
		if err := safefile.MakeDirectory(outputPath, outputDirectoryMode); err != nil {
			return err
		}
	}
	if err := writeDocuments(results); err != nil {
		return err
	}
	if chain != nil {
		return reportProgress(output, chain, chainPath, listItems(results...))
	}
	var resultPaths []string
	for _, result := range results {
		resultPaths = append(resultPaths, result.path)
		lines := slicesx.Map(result.Files(), func(file *record.File) string { return formatCount(len(file.Signatures()), "signature") })
		fmt.Fprintf(output, "%s: %s\n", display.Escape(result.path), strings.Join(summarizeLines(lines, len(lines)), "; "))
	}
	fmt.Fprintf(output, "Next: quorumcast verify --chain CHAIN %s\n", quoteArguments(resultPaths...))
	return nil
}

// runSplit names the files so that they sort in the order of the records.
func runSplit(output io.Writer, outputDirectory string, paths []string) error {
	items, err := loadRecords(paths)
	if err != nil {
		return err
	}
	isOutput := map[string]bool{}
	for index, item := range items {
		items[index].path = filepath.Join(outputDirectory, fmt.Sprintf("%04d-%.12s.txt", index+1, item.file.ID()))
		isOutput[filepath.Base(items[index].path)] = true
	}
	if err := safefile.MakeDirectory(outputDirectory, outputDirectoryMode); err != nil {
		return err
	}
	entries, err := os.ReadDir(outputDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); !isOutput[name] && !strings.HasPrefix(name, ".") {
			return fmt.Errorf("%s already holds %s, which would be published together with these records; choose an empty --out", outputDirectory, name)
		}
	}
	if err := writeDocuments(slicesx.Map(items, recordItem.asDocument)); err != nil {
		return err
	}
	fmt.Fprintf(output, "%s: %s\n", display.Escape(outputDirectory), formatCount(len(items), "record"))
	return nil
}

// mergeDocuments returns one document for each output file. It checks every
// signature, those of a record's first copy included.
func mergeDocuments(paths []string, outputPath string, isDirectory bool) (results []documentFile, err error) {
	resultsByID, resultsByPath := map[record.Hash]*record.Document{}, map[string]*record.Document{}
	copies, err := parallel.Map(paths, readDocument)
	if err != nil {
		return nil, err
	}
	for _, item := range copies {
		path, document := item.path, item.Document
		if resultsByID[document.ID()] == nil {
			resultPath := outputPath
			if isDirectory {
				resultPath = filepath.Join(outputPath, filepath.Base(path))
			}
			if resultsByPath[resultPath] == nil {
				resultsByPath[resultPath] = document.WithoutSignatures()
				results = append(results, documentFile{resultPath, resultsByPath[resultPath]})
			}
			// If another record has that path, Merge fails.
			resultsByID[document.ID()] = resultsByPath[resultPath]
		}
		if err := resultsByID[document.ID()].Merge(document); err != nil {
			return nil, fmt.Errorf("%s: %w; merge only intact copies of one draft into one file", path, err)
		}
	}
	return results, nil
}

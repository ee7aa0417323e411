package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/record"
)

func newMergeCommand() *cobra.Command {
	var outputPath, chainPath string
	command := &cobra.Command{
		Use:   "merge --out RECORD RECORD...",
		Short: "Combine the signatures of copies of one record",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			chain, err := readOptionalChainFile(chainPath)
			if err != nil {
				return err
			}
			merged, err := mergeRecordFiles(paths)
			if err != nil {
				return err
			}
			// An earlier result at outputPath keeps its signatures.
			if existing, err := readRecordFile(outputPath); err == nil && existing.ID() == merged.ID() {
				if err := merged.Merge(existing); err != nil {
					return fmt.Errorf("%s: %w", outputPath, err)
				}
			}
			if err := writeRecordFile(outputPath, merged); err != nil {
				return err
			}
			if chain != nil {
				return reportProgress(command.OutOrStdout(), chain, chainPath, []batchItem{{outputPath, merged}})
			}
			fmt.Fprintf(command.OutOrStdout(), "%s: %s\nNext: quorumcast verify --chain CHAIN %s\n",
				display.Escape(outputPath), formatCount(len(merged.Signatures()), "signature"), quoteArguments(outputPath))
			return nil
		},
	}
	command.Flags().StringVar(&outputPath, "out", "", "`RECORD` file to write, which may be one of the inputs")
	command.Flags().StringVar(&chainPath, "chain", "", "`CHAIN` file, to report who has not signed")
	requireFlags(command, "out")
	return command
}

// mergeRecordFiles checks every signature, those of the first file included.
func mergeRecordFiles(paths []string) (merged *record.File, err error) {
	for _, path := range paths {
		file, err := readRecordFile(path)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = file.WithSignatures()
		}
		if err := merged.Merge(file); err != nil {
			return nil, fmt.Errorf("%s: %w; merge only intact copies of one draft", path, err)
		}
	}
	return merged, nil
}

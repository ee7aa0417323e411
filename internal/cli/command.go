package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/parallel"
)

// newParentCommand returns a command that only holds subcommands. Unlike the
// cobra default, a misspelled subcommand is a failure.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:   name,
		Short: summary,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return fmt.Errorf("unknown command %q; see '%s --help'", arguments[0], command.CommandPath())
			}
			return command.Help()
		},
	}
	parent.AddCommand(subcommands...)
	return parent
}

// requireFlags marks the named flags of command as mandatory.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err) // The flag is not defined: a programming error.
		}
	}
}

// reportEachFile calls report for every path, also after a failure. In text
// output, a heading separates the reports of several files.
func reportEachFile(output io.Writer, paths []string, isJSON bool, report func(output io.Writer, path string) error) error {
	return printInOrder(output, len(paths), func(output io.Writer, index int) error {
		if len(paths) > 1 && !isJSON {
			fmt.Fprintf(output, "==> %s\n", display.Escape(paths[index]))
		}
		return report(output, paths[index])
	})
}

// maxBufferedReportCount bounds the reports that printInOrder holds in memory.
const maxBufferedReportCount = 64

// printInOrder calls printItem concurrently for each index below count, writes
// the outputs in the order of the indexes, and returns all errors.
func printInOrder(output io.Writer, count int, printItem func(output io.Writer, index int) error) error {
	failures := make([]error, count)
	for start := 0; start < count; start += maxBufferedReportCount {
		reports := make([]bytes.Buffer, min(maxBufferedReportCount, count-start))
		_ = parallel.ForEach(len(reports), func(offset int) error { // A failure does not stop the others.
			failures[start+offset] = printItem(&reports[offset], start+offset)
			return nil
		})
		for offset := range reports {
			if _, err := reports[offset].WriteTo(output); err != nil {
				return err
			}
		}
	}
	return errors.Join(failures...)
}

// writeJSON writes value as one indented JSON document.
func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/display"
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
	buffer := bufio.NewWriter(output)
	var failures []error
	for _, path := range paths {
		if len(paths) > 1 && !isJSON {
			fmt.Fprintf(buffer, "==> %s\n", display.Escape(path))
		}
		failures = append(failures, report(buffer, path))
	}
	return errors.Join(append(failures, buffer.Flush())...)
}

// writeJSON writes value as one indented JSON document.
func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

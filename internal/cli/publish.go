package cli

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/safefile"
	"marrowbasin.example/quorumcast/record"
)

func newPublishCommand() *cobra.Command {
	var dataDirectory string
	var isJSON bool
	command := &cobra.Command{
		Use:   "publish --data DIR RECORD...",
		Short: "Hand signed records to a running peer",
		Long: "Hand signed records to a running peer, in the given order. The command returns when they are on\n" +
			"that peer's disk. A refused record does not stop the others. Publishing a record again is harmless.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			peer := client.New(dataDirectory)
			defer peer.Close()
			var failures []error
			for _, path := range paths {
				if err := publishFile(command, peer, path, isJSON); err != nil {
					if failures = append(failures, err); errors.Is(err, client.ErrUnavailable) {
						break
					}
				}
			}
			return errors.Join(failures...)
		},
	}
	addDataFlag(command, &dataDirectory)
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object for each published record")
	return command
}

func publishFile(command *cobra.Command, peer *client.Client, path string, isJSON bool) error {
	text, err := safefile.Read(path, record.MaxFileSize)
	if err != nil {
		return err
	}
	result, err := peer.Publish(command.Context(), text)
	if err != nil {
		return fmt.Errorf("%s is not published: %w", path, err)
	}
	if isJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(struct {
			Path string `json:"path"`
			client.PublishResult
		}{path, result})
	}
	outcome := "published"
	if result.Duplicate {
		outcome = "already published"
	}
	fmt.Fprintf(command.OutOrStdout(), "%s: %s %s %s\n", display.Escape(path), outcome, result.Type, result.ID)
	return nil
}

package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

func newPublishCommand() *cobra.Command {
	var dataDirectory string
	var isJSON, abandonsOrders bool
	command := &cobra.Command{
		Use:   "publish --data DIR RECORD...",
		Short: "Hand signed records to a running peer",
		Long: "Hand signed records to a running peer, in the given order. The command returns when they are on\n" +
			"that peer's disk. A refused record does not stop the others. Publishing a record again is harmless.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			peer := client.New(dataDirectory)
			var failures []error
			texts, readErrors := make([][]byte, len(paths)), make([]error, len(paths))
			for index, path := range paths {
				texts[index], readErrors[index] = safefile.Read(path, record.MaxFileSize)
			}
			for index, publish := range bundleRotations(command.Context(), peer, texts, abandonsOrders) {
				err := readErrors[index]
				if err == nil {
					err = publishFile(command, peer, paths[index], publish, isJSON)
				}
				if err != nil {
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
	command.Flags().BoolVar(&abandonsOrders, "abandon-orders", false, "publish a rotation although it omits orders that the peer holds and no given supplement adopts")
	return command
}

func publishFile(command *cobra.Command, peer *client.Client, path string, publish publishFunc, isJSON bool) error {
	result, err := publish()
	if err != nil {
		return fmt.Errorf("%s is not published: %w", path, err)
	}
	if result.Duplicate || result.Type == record.TypeRotation.String() {
		defer reportUnsealedOrders(command, peer, result)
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

// reportUnsealedOrders warns of orders that the published rotation leaves out, or that the published order is one.
// The record is published either way, so a failed status request is not an error.
func reportUnsealedOrders(command *cobra.Command, peer *client.Client, result client.PublishResult) {
	status, err := peer.GetStatus(command.Context())
	if err != nil || result.Type != record.TypeRotation.String() && !slices.Contains(status.UnsealedOrders, result.ID) {
		return
	}
	if count := len(status.UnsealedOrders); count > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %d orders at this peer missed the seal, so peers that lack them refuse them; "+
			"'quorumcast status' lists them, and 'quorumcast supplement create' adopts them.\n", count)
	}
}

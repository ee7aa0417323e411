package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// singleRoster is the value of a --roster flag that holds one path.
type singleRoster struct{ pflag.Value }

// Set refuses a second path, which would silently leave the devices of the first out of a check.
func (r singleRoster) Set(path string) error {
	if earlier := r.String(); earlier != "" && earlier != path {
		return fmt.Errorf("this command takes one roster, and %q was given first; run it for each, or join them in one file", earlier)
	}
	return r.Value.Set(path)
}

// refuseSecondRoster applies singleRoster to command and its subcommands, except those that take several rosters.
func refuseSecondRoster(command *cobra.Command) {
	if flag := command.Flags().Lookup("roster"); flag != nil && flag.Value.Type() == "string" {
		flag.Value = singleRoster{flag.Value}
	}
	for _, subcommand := range command.Commands() {
		refuseSecondRoster(subcommand)
	}
}

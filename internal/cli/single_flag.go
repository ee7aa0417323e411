package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// singleValue is the value of a flag that is not repeatable.
type singleValue struct {
	pflag.Value
	name string
	// firstText is nil until the first call of Set.
	firstText *string
}

// Set refuses a second, different text, which would silently replace the first.
func (v *singleValue) Set(text string) error {
	if v.firstText == nil || *v.firstText == text {
		v.firstText = &text
		return v.Value.Set(text)
	} else if v.name == "roster" {
		return fmt.Errorf("this command takes one roster, and %q was given first; run it for each, or join them in one file", *v.firstText)
	}
	return fmt.Errorf("--%s takes one value, and %q was given first; run the command once for each", v.name, *v.firstText)
}

// refuseSecondValues applies singleValue to each flag of command and its subcommands that takes a value and is not repeatable.
// A script may override --timeout, which changes no order and no file.
func refuseSecondValues(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		_, isRepeatable := flag.Value.(pflag.SliceValue)
		if isRepeatable || flag.Name == "timeout" || flag.Value.Type() == "bool" || flag.Value.Type() == "func" {
			return
		}
		if flag.Value = (&singleValue{Value: flag.Value, name: flag.Name}); flag.DefValue == "0s" {
			flag.DefValue = "0" // The help omits a zero default, but recognizes "0s" only for its own type.
		}
	})
	for _, subcommand := range command.Commands() {
		refuseSecondValues(subcommand)
	}
}

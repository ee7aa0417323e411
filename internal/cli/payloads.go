package cli

import (
	"io"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/record"
)

const mapFlagUsage = "refuse a payload that this map `FILE` of 'consumer modbus' does not allow"

// mapFlag is the value of --map, which is loaded before the command runs. pointMap is nil without the flag.
type mapFlag struct {
	pointMap *pointmap.Map
	mapPath  string
}

func (f *mapFlag) addMapFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.mapPath, "map", "", mapFlagUsage)
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if command.Flags().Changed("map") {
			f.pointMap, err = pointmap.Load(f.mapPath)
		}
		return err
	}
}

// checkPayloads is pointmap.Map.CheckOrders, and prints its warning.
func (f *mapFlag) checkPayloads(output io.Writer, fleet *roster.Roster, files []*record.File, getLocation func(index int) string) error {
	warning, err := f.pointMap.CheckOrders(files, fleet, getLocation)
	if warning != "" {
		printField(output, "WARNING", "%s", display.Escape(warning))
	}
	return err
}

package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/pointmap"
	"marrowbasin.example/quorumcast/internal/bridge/modbus"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/slicesx"
)

const (
	minRereadInterval = 100 * time.Millisecond
	// maxSubjectListSize keeps the subjects of a map, with their JSON syntax, within the request that opens a consumer.
	maxSubjectListSize = 12 << 10
)

func newConsumerModbusCommand() *cobra.Command {
	var flags consumerFlags
	var options modbus.Options
	var mapPath string
	command := &cobra.Command{
		Use:   "modbus --data DIR --name NAME --map FILE",
		Short: "Write each order to a PLC over Modbus TCP or RTU, and read it back",
		Long: `Write each order to a PLC over Modbus TCP or RTU, and read it back.

FILE is a sheet with one row for each subject, such as:

  subject,connection,unit,write,scale,min,max,values,read_back,tolerance,timeout
  intake/gate,tcp://10.0.0.5,1,holding 0,0.1,0,100,close=0 open=100,input 0,2,90s

An order is applied once its read-back has settled, and a command is never written twice.
Equipment that leaves its setpoint is reported as drifted, and is not moved back.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.RereadInterval < minRereadInterval {
				return fmt.Errorf("--reread-interval is %s, expected at least %s", options.RereadInterval, minRereadInterval)
			}
			if options.Points, err = loadDevicePoints(mapPath, flags.dataDirectory); err != nil {
				return err
			}
			if len(flags.options.Subjects) == 0 {
				if flags.options.Subjects, err = listPointSubjects(options.Points); err != nil {
					return err
				}
			}
			absolutePath, err := filepath.Abs(mapPath)
			if err != nil {
				return err
			}
			flags.setEquipment("modbus", absolutePath)
			return flags.runConsumer(command, func(ctx context.Context, consumer *client.Consumer, logger *slog.Logger) error {
				options.Logger = logger
				return modbus.Run(ctx, consumer, options)
			})
		},
	}
	flags.addTo(command)
	command.Flags().Lookup("subject").Usage += " (default: those of the map)"
	addRequiredFlag(command, &mapPath, "map", "sheet `FILE` with the address and the valid payloads of each subject")
	command.Flags().DurationVar(&options.RereadInterval, "reread-interval", 5*time.Second, "time between two reads of each setpoint in force")
	return command
}

func loadDevicePoints(mapPath, dataDirectory string) ([]*pointmap.Point, error) {
	pointMap, err := pointmap.Load(mapPath)
	if err != nil {
		return nil, err
	}
	certificate, err := datadir.Directory(dataDirectory).LoadCertificate()
	if err != nil {
		return nil, fmt.Errorf("%w; check --data", err)
	}
	points, err := pointMap.SelectPoints(certificate.Name)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", mapPath, err)
	}
	return points, nil
}

// listPointSubjects sorts the subjects, so that moving a row is no change of the consumer's filter.
func listPointSubjects(points []*pointmap.Point) ([]string, error) {
	subjects := slicesx.Map(points, func(point *pointmap.Point) string { return point.Subject })
	slices.Sort(subjects)
	if encoded, _ := json.Marshal(subjects); len(encoded) > maxSubjectListSize { // Strings always have an encoding.
		return nil, fmt.Errorf("the %d subjects of this device take %d bytes, and a consumer lists at most %d; name the rows' devices, or select the subjects with --subject PATTERN",
			len(subjects), len(encoded), maxSubjectListSize)
	}
	return subjects, nil
}

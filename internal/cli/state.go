package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

type stateOptions struct {
	knownOrderOptions
	surveyOptions
	rosterPath, deviceName, exportPath string
	isJSON, includesEnded              bool
}

// stateLine is the JSON form of a head. The fields that client.Order has too mean the same.
type stateLine struct {
	Subject         string           `json:"subject"`
	ID              record.OrderID   `json:"id"`
	Payload         []byte           `json:"payload"`
	Rank            string           `json:"rank"`
	Version         int64            `json:"version"`
	IssuedAt        client.Timestamp `json:"issued_at"`
	ExpiresAt       client.Timestamp `json:"expires_at,omitzero"`
	TargetGroups    []string         `json:"target_groups,omitempty"`
	OneShot         bool             `json:"one_shot"`
	Tombstone       bool             `json:"tombstone,omitempty"`
	Expired         bool             `json:"expired"`
	Unavailable     string           `json:"unavailable,omitempty"`
	StationCount    *int             `json:"station_count,omitempty"`
	HasExceptions   bool             `json:"has_exceptions,omitempty"`
	HasLaterCommand bool             `json:"has_later_command,omitempty"`
}

func newStateCommand() *cobra.Command {
	var options stateOptions
	command := &cobra.Command{
		Use:   "state --data DIR [--roster FILE] [--device NAME] [--survey] [--json]",
		Short: "Print the orders in force, for the fleet or for one station",
		Long: `Print the orders in force, for the fleet or for one station. The peer need not be running.

An order is in force where it is the highest setpoint of its subject, or a command above
that, and has not expired. This is what was ordered.

--survey asks the stations through an operator's running peer, and adds for each station
whether it has applied each order, what it reports, and how old that knowledge is. A station
that does not answer keeps its last receipt. An interrupt prints what is known.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer options.closeLog()
			if err := options.checkSurveyFlags(command); err != nil {
				return err
			} else if options.isSurvey || options.isSaved {
				return runStateSurvey(command, &options)
			} else if command.Flags().Changed("export") {
				return exportHeads(command, &options)
			}
			return runState(command, &options)
		},
	}
	addDataFlag(command, &options.dataPath)
	flags := command.Flags()
	flags.StringVar(&options.rosterPath, "roster", "", "roster `FILE` that gives the stations' groups")
	flags.StringVar(&options.deviceName, "device", "", "print only the orders in force at the station with this `NAME`")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON Lines, with whole payloads")
	flags.BoolVar(&options.includesEnded, "all", false, "also print the expired orders and tombstones that nothing has replaced; with --survey, every station")
	flags.StringVar(&options.exportPath, "export", "", "instead, write the signed orders to `FILE`, for 'order create --known'")
	options.addSurveyFlags(command)
	for _, name := range []string{"roster", "device", "json"} {
		command.MarkFlagsMutuallyExclusive("export", name)
	}
	return command
}

func runState(command *cobra.Command, options *stateOptions) error {
	// With 60,000 stations, the roster takes as long to read as the orders.
	var fleet *roster.Roster
	var orders []*inforce.Order
	err := parallel.ForEachWith(2, 2, func(index int) (err error) {
		if index == 0 {
			fleet, err = readOptionalRoster(options.rosterPath)
		} else {
			orders, err = options.readHeadCandidates(command)
		}
		return err
	})
	if err != nil {
		return err
	}
	selectHeads := func(orders []*inforce.Order) []inforce.Head { return inforce.SelectHeads(orders, fleet) }
	if command.Flags().Changed("device") {
		deviceTargets, err := findDeviceTargets(options, fleet)
		if err != nil {
			return err
		}
		selectHeads = func(orders []*inforce.Order) []inforce.Head { return inforce.SelectDeviceHeads(orders, deviceTargets) }
	}
	heads := listHeads(orders, selectHeads)
	headCount := len(heads)
	heads = slices.DeleteFunc(heads, func(head inforce.Head) bool { return !options.includesEnded && (head.IsExpired || head.IsTombstone) })
	if err := parallel.ForEach(len(heads), func(index int) error { return options.log.LoadPayload(heads[index].Order) }); err != nil {
		return err
	}
	if options.isJSON {
		return writeStateLines(command.OutOrStdout(), heads)
	}
	return printStateTable(command.OutOrStdout(), heads, headCount-len(heads), options.getTime())
}

// readHeadCandidates opens the log, which is several times faster than the API. Only the daemon knows the orders whose bodies are in transit.
func (o *stateOptions) readHeadCandidates(command *cobra.Command) ([]*inforce.Order, error) {
	incomplete, err := readIncompleteHeads(command.Context(), o.dataPath)
	if err == nil {
		err = o.openLog(command, nil)
	}
	if err != nil {
		return nil, err
	}
	return append(o.log.ListCandidates(), incomplete...), nil
}

func readIncompleteHeads(ctx context.Context, dataPath string) (orders []*inforce.Order, err error) {
	for order, err := range client.New(dataPath).ReadIncompleteHeads(ctx) {
		if errors.Is(err, client.ErrUnavailable) || client.HasCode(err, client.CodeNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		converted, err := inforce.ConvertOrder(&order)
		if err != nil {
			return nil, err
		}
		orders = append(orders, converted)
	}
	return orders, nil
}

// listHeads returns the results of selectHeads by subject, and then by ascending rank.
func listHeads(orders []*inforce.Order, selectHeads func([]*inforce.Order) []inforce.Head) []inforce.Head {
	bySubject := inforce.GroupBySubject(orders)
	heads, _ := parallel.Map(slices.Sorted(maps.Keys(bySubject)), func(subject string) ([]inforce.Head, error) { // Nothing here fails.
		heads := selectHeads(bySubject[subject])
		slices.Reverse(heads)
		return heads, nil
	})
	return slices.Concat(heads...)
}

func findDeviceTargets(options *stateOptions, fleet *roster.Roster) ([]string, error) {
	target := record.FormatDeviceTarget(options.deviceName)
	if fleet != nil {
		if err := fleet.CheckTargets([]string{target}); err != nil {
			return nil, fmt.Errorf("--device: %w", err)
		}
		return fleet.Devices()[fleet.ListTargeted([]string{target})[0]].GetEffectiveCertificate().ListTargets(), nil
	}
	certificate := options.log.GetCertificate()
	if !slices.Contains(certificate.ListTargets(), target) {
		return nil, fmt.Errorf("the groups of device %q are unknown; add --roster FILE", options.deviceName)
	}
	return certificate.ListTargets(), nil
}

func writeStateLines(output io.Writer, heads []inforce.Head) error {
	const chunkLength = 256
	chunks := slices.Collect(slices.Chunk(heads, chunkLength))
	return printInOrder(output, len(chunks), func(output io.Writer, index int) error {
		encoder := display.NewJSONEncoder(output)
		for _, head := range chunks[index] {
			line := stateLine{
				Subject: head.Subject, ID: head.Rank.ID, Payload: head.Payload, Rank: head.Rank.String(), Version: head.Rank.Version,
				IssuedAt: client.NewTimestamp(head.IssuedAt), ExpiresAt: client.NewTimestamp(head.ExpiresAt), TargetGroups: head.Targets,
				OneShot: head.IsOneShot, Tombstone: head.IsTombstone, Expired: head.IsExpired, Unavailable: head.Unavailable,
				HasExceptions: head.HasExceptions, HasLaterCommand: head.HasLaterCommand,
			}
			if head.IsTombstone || head.Unavailable != "" {
				line.Payload = nil
			} else if line.Payload == nil {
				line.Payload = []byte{}
			}
			if head.StationCount >= 0 {
				line.StationCount = &head.StationCount
			}
			if err := encoder.Encode(line); err != nil {
				return err
			}
		}
		return nil
	})
}

func printStateTable(output io.Writer, heads []inforce.Head, omittedCount int, now time.Time) error {
	rows, _ := parallel.Map(heads, func(head inforce.Head) ([]string, error) { return listStateCells(&head, now), nil }) // Nothing here fails.
	rows = slices.Insert(rows, 0, []string{"SUBJECT", "ID", "KIND", "TARGETS", "STATIONS", "ISSUED", "EXPIRES", "PAYLOAD"})
	buffered, widths := bufio.NewWriter(output), computeColumnWidths(rows)
	if len(heads) > 0 {
		for _, row := range rows {
			fmt.Fprintln(buffered, formatRow(row[:len(row)-1], widths)[len(cellSeparator):]+cellSeparator+row[len(row)-1])
		}
	}
	inForceCount := len(slices.DeleteFunc(heads, func(head inforce.Head) bool { return head.IsExpired || head.IsTombstone }))
	if fmt.Fprintf(buffered, "%s in force.", formatCount(inForceCount, "order")); omittedCount > 0 {
		fmt.Fprintf(buffered, " --all adds %d that have expired or are tombstones.", omittedCount)
	}
	fmt.Fprintln(buffered)
	return buffered.Flush()
}

func listStateCells(head *inforce.Head, now time.Time) []string {
	stationCount, expiry, payload := "unknown", "never", formatPayloadCell(head.Order)
	if head.StationCount >= 0 {
		stationCount = strconv.Itoa(head.StationCount)
	}
	if head.IsExpired {
		expiry = "EXPIRED"
	} else if head.ExpiresAt != 0 {
		expiry = formatAge(time.UnixMilli(head.ExpiresAt), now)
	}
	var notes []string
	if head.HasExceptions {
		notes = append(notes, "except where a later order or a tombstone applies")
	}
	if head.HasLaterCommand {
		notes = append(notes, "a later command may have changed it")
	}
	if len(notes) > 0 {
		payload += " [" + strings.Join(notes, "; ") + "]"
	}
	return []string{
		quoteText(head.Subject), head.Rank.ID.String()[:shortIDLength], getOrderKind(head.Order), formatTargets(head.Targets),
		stationCount, formatAge(time.UnixMilli(head.IssuedAt), now), expiry, payload,
	}
}

func exportHeads(command *cobra.Command, options *stateOptions) error {
	if err := options.openLog(command, nil); err != nil {
		return err
	}
	log := options.log
	heads := listHeads(log.ListCandidates(), func(orders []*inforce.Order) []inforce.Head { return inforce.SelectHeads(orders, nil) })
	orders := slicesx.Map(heads, func(head inforce.Head) *inforce.Order { return head.Order })
	content, omittedCount := log.Export(orders)
	if err := checkNotRecord(options.exportPath); err != nil {
		return err
	}
	if err := writeOutputFile(options.exportPath, content); err != nil {
		return err
	}
	if omittedCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: the file lacks %s that this peer has pruned or cannot read.\n", formatCount(omittedCount, "order"))
	}
	fmt.Fprintf(command.OutOrStdout(), "%s: %s\nNext: quorumcast order create --known %s ...\n", display.Escape(options.exportPath),
		formatCount(len(orders)-omittedCount, "signed order"), quoteArguments(options.exportPath))
	return nil
}

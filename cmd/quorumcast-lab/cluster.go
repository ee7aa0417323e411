package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/cluster"
)

const (
	defaultFirstPort = 7500
	directoryUsage   = "keep the peers' data directories and logs in `DIR` (default: a temporary directory)"
)

type clusterFlags struct {
	runFlags
	directory, recordPath, startTime string
	hosts                            []string
	shareIndex, powerCutShareCount   int
	isResumed, hasWitnessShares      bool
	linger                           time.Duration
}

func newClusterCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use:   "cluster SCENARIO",
		Short: "Run a scenario in real time, with one daemon process for each peer",
		Long: "Run a scenario in real time, with one daemon process for each peer, on real sockets and disks behind the link model.\n" +
			"With --hosts, each machine runs one share of the peers and writes a record; 'cluster merge' judges the records.\n" +
			"The exit status of a judgement is 0 only if no promise was violated and no deadline missed.",
		Example: "  quorumcast-lab cluster scenarios/smoke.json\n" +
			"  quorumcast-lab cluster scenarios/smoke.json --hosts alpha,beta --share 0 --start 2027-01-08T12:00:00Z --record share-0.json.gz",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return flags.run(command, arguments[0]) },
	}
	flags.register(command)
	flags.registerTimeline(command)
	command.Flags().StringVar(&flags.directory, "directory", "", directoryUsage)
	command.Flags().StringSliceVar(&flags.hosts, "hosts", nil,
		fmt.Sprintf("run one share on each `HOST[:PORT]`; its peers use consecutive ports (default port: %d)", defaultFirstPort))
	command.Flags().IntVar(&flags.shareIndex, "share", 0, "this machine is entry `N` of --hosts, from 0")
	command.Flags().StringVar(&flags.startTime, "start", "", "begin the warm-up at `TIME`, in RFC 3339 or Unix seconds")
	command.Flags().StringVar(&flags.recordPath, "record", "", "write this share's record to `FILE`")
	command.Flags().DurationVar(&flags.linger, "linger", checker.CatchUpTimeout, "with --hosts, go on for `DURATION` after the scenario's end")
	command.Flags().IntVar(&flags.powerCutShareCount, "power-cut-shares", 0,
		"put the peers of the first power_loss on the last `N` hosts, where the command exits at that time for a real power cut")
	command.Flags().BoolVar(&flags.hasWitnessShares, "witness-shares", false,
		"with --hosts, run each witness alone on a host: the first of --power-cut-shares if it loses power, otherwise the first of the others")
	command.Flags().BoolVar(&flags.isResumed, "resume", false, "continue this share after its power cut, from --record and --directory")
	command.MarkFlagsRequiredTogether("hosts", "share", "start", "record")
	command.MarkFlagsMutuallyExclusive("hosts", "html")
	command.MarkFlagsMutuallyExclusive("hosts", "timeline")
	command.AddCommand(newMergeCommand(), &cobra.Command{
		Use:    "peer",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return cluster.RunPeer(command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr())
		},
	})
	return command
}

func (f *clusterFlags) run(command *cobra.Command, path string) (err error) {
	plan, err := f.loadPlan(command, path)
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	bar := newProgressBar(command.ErrOrStderr())
	options := cluster.Options{
		PeerCommand: []string{executable, "cluster", "peer"},
		OnProgress:  func(now time.Duration) { bar.showScenarioTime(plan, now) },
	}
	if (f.powerCutShareCount != 0 || f.isResumed) && (len(f.hosts) == 0 || f.directory == "") {
		return errors.New("--power-cut-shares and --resume need --hosts and --directory")
	}
	if len(f.hosts) > 0 {
		if options.Share, err = f.buildShare(); err != nil {
			return err
		}
	}
	if options.Directory = f.directory; !f.isResumed {
		var removeDirectory func() error
		if options.Directory, removeDirectory, err = prepareDirectory(f.directory); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, removeDirectory()) }()
	}
	record, err := cluster.Run(command.Context(), plan, options)
	bar.clear()
	if err != nil {
		return err
	}
	if options.Share != nil {
		return writeFile(f.recordPath, func(output io.Writer) error { // A power cut may follow.
			return errors.Join(record.Write(output), output.(*os.File).Sync())
		})
	}
	return f.mergeRecords(command, []*cluster.Record{record})
}

// prepareDirectory returns an empty directory: path, which is kept, or if that is empty a temporary one.
func prepareDirectory(path string) (directory string, remove func() error, err error) {
	if path == "" {
		directory, err = os.MkdirTemp("", "quorumcast-lab-")
		return directory, func() error { return os.RemoveAll(directory) }, err
	}
	if err := os.MkdirAll(path, 0o750); err != nil {
		return "", nil, err
	}
	if entries, err := os.ReadDir(path); err != nil || len(entries) > 0 {
		return "", nil, errors.Join(err, fmt.Errorf("--directory %s is not empty; remove it or choose another", path))
	}
	return path, func() error { return nil }, nil
}

func (f *clusterFlags) buildShare() (*cluster.Share, error) {
	if f.linger < 0 {
		return nil, fmt.Errorf("--linger is %v, expected 0 or more", f.linger)
	}
	share := &cluster.Share{Index: f.shareIndex, Linger: f.linger, PowerCutShareCount: f.powerCutShareCount, HasWitnessShares: f.hasWitnessShares}
	var err error
	if share.StartTime, err = parseStartTime(f.startTime); err != nil {
		return nil, err
	}
	for _, host := range f.hosts {
		if _, _, err := net.SplitHostPort(host); err != nil {
			host = net.JoinHostPort(strings.Trim(host, "[]"), strconv.Itoa(defaultFirstPort))
		}
		resolved, err := net.ResolveUDPAddr("udp", host)
		if err != nil {
			return nil, fmt.Errorf("--hosts: %w", err)
		}
		address := resolved.AddrPort()
		share.Hosts = append(share.Hosts, netip.AddrPortFrom(address.Addr().Unmap(), address.Port()))
	}
	if f.isResumed {
		share.Interrupted, err = decodeFile(f.recordPath, cluster.ReadRecord)
	} else { // Fail now, not after the run. An empty record also replaces that of an earlier run.
		err = os.WriteFile(f.recordPath, nil, 0o666)
	}
	if err != nil {
		return nil, fmt.Errorf("--record: %w", err)
	}
	return share, nil
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	startTime, err := time.Parse(time.RFC3339, text)
	if err != nil {
		err = fmt.Errorf("--start is %q, expected Unix seconds or a time such as 2027-01-08T12:00:00Z", text)
	}
	return startTime, err
}

func newMergeCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "merge RECORD...",
		Short: "Judge the records of all shares of a run, and print its report",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var records []*cluster.Record
			for _, path := range paths {
				if record, err := decodeFile(path, cluster.ReadRecord); err == nil {
					records = append(records, record)
				} else { // A share that failed leaves an empty record, and the report then fails too.
					command.PrintErrf("skipped %s\n", display.EscapeMessage(err.Error()))
				}
			}
			return flags.mergeRecords(command, records)
		},
	}
	flags.registerOutput(command)
	flags.registerTimeline(command)
	return command
}

// decodeFile applies decode to the file at path, and names path in its error.
func decodeFile[T any](path string, decode func(io.Reader) (T, error)) (decoded T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return decoded, err
	}
	decoded, err = decode(file)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return decoded, errors.Join(err, file.Close())
}

func (f *runFlags) mergeRecords(command *cobra.Command, records []*cluster.Record) error {
	result, err := cluster.Merge(records)
	if err != nil {
		return err
	}
	return f.writeReport(command, result)
}

package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	osexec "os/exec"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge/exec"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/record"
)

func newConsumerCommand() *cobra.Command {
	return newParentCommand("consumer", "Hand orders to an executable, an MQTT broker or a PLC, and manage consumers",
		newConsumerExecCommand(), newConsumerMQTTCommand(), newConsumerModbusCommand(),
		newReportCommand("list --data DIR [--json]", "List the consumers of a running peer", (*client.Client).ListConsumers, writeConsumers),
		newConsumerDismissCommand(), newConsumerDeleteCommand())
}

const consumerNameUsage = "`NAME` under which the peer keeps the consumer's position"

// consumerFlags are common to the commands that run a consumer.
type consumerFlags struct {
	dataDirectory, name string
	options             client.ConsumerOptions
	retryDelay          time.Duration
	isOneShotRetried    bool
	// certificate is set by runConsumer.
	certificate *record.Certificate
}

func (f *consumerFlags) addTo(command *cobra.Command) {
	addDataFlag(command, &f.dataDirectory)
	addRequiredFlag(command, &f.name, "name", consumerNameUsage)
	flags := command.Flags()
	flags.StringArrayVar(&f.options.Subjects, "subject", nil, "only subjects that match `PATTERN`, where '*' is any text; repeatable")
	flags.StringArrayVar(&f.options.Groups, "group", nil, "obey only this `GROUP` of the device, and orders to the device or to all; repeatable")
	flags.BoolVar(&f.options.StartAtEnd, "start-at-end", false, "if the consumer is new, ignore the orders already in the log")
	flags.DurationVar(&f.retryDelay, "retry-delay", time.Second, "delay after the first failed attempt; it doubles up to 15s")
}

// addRepetitionFlags adds the flags with which a consumer can get an order that is outdated or has run.
func (f *consumerFlags) addRepetitionFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&f.options.IncludeSuperseded, "include-superseded", false, "observe the log in sequence, superseded orders included; never for equipment")
	flags.BoolVar(&f.options.IncludeExpired, "include-expired", false, "do not skip expired orders")
	flags.BoolVar(&f.options.IncludeRecovered, "include-recovered", false, "do not skip the commands from before a fence, which may have run")
	flags.BoolVar(&f.isOneShotRetried, "retry-one-shot", false, "also repeat a one-shot command that failed or was interrupted, which may run it twice")
}

// setEquipment takes the kind of a bridge and what it acts on. It stores a hash, since a handler's arguments may be secret.
func (f *consumerFlags) setEquipment(kind string, fields ...string) {
	hash := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	f.options.Equipment = fmt.Sprintf("%s:%x", kind, hash[:8])
}

// invocationVariables differ between two starts of one handler by systemd or a shell.
var invocationVariables = []string{"INVOCATION_ID", "JOURNAL_STREAM", "SYSTEMD_EXEC_PID", "MEMORY_PRESSURE_WATCH", "OLDPWD", "SHLVL", "_"}

// listHandlerInputs returns all that can select a handler's equipment: its arguments, working directory and environment.
func listHandlerInputs(arguments []string) []string {
	workingDirectory, _ := os.Getwd() // A deleted one selects nothing.
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains(invocationVariables, name)
	})
	slices.Sort(environment)
	return slices.Concat(arguments, []string{workingDirectory}, environment)
}

// runConsumer opens the consumer and calls consume, until a signal arrives.
func (f *consumerFlags) runConsumer(command *cobra.Command, consume func(context.Context, *client.Consumer, *slog.Logger) error) error {
	f.options.RetryDelaySeconds, f.options.OneShotRetry = cmp.Or(f.retryDelay, time.Millisecond).Seconds(), client.OneShotRetryNever
	if f.isOneShotRetried {
		f.options.OneShotRetry = client.OneShotRetryAlways
	}
	directory := datadir.Directory(f.dataDirectory)
	var err error
	if f.certificate, err = directory.LoadCertificate(); err != nil {
		return fmt.Errorf("%w; check --data", err)
	}
	config, err := directory.LoadConfig()
	if err != nil {
		return err
	}
	logger, stopLogging := startLogging(command, config.Logging)
	defer stopLogging()
	logger = logger.With("consumer", f.name)
	peer := client.New(f.dataDirectory)
	peer.OnRetry = func(err error) { logger.Warn("waiting for the daemon", "error", err) }
	return runUntilSignal(command, func(ctx context.Context) error {
		consumer, err := peer.OpenConsumer(ctx, f.name, f.options)
		if err != nil {
			return err
		}
		logger.Info("consumer started")
		defer context.AfterFunc(ctx, func() {
			if consumer.ReportShutdown(context.WithoutCancel(ctx)) == nil { // A daemon that is down has forgotten this process.
				logger.Info("consumer is stopping")
			}
		})()
		return consume(ctx, consumer, logger)
	})
}

func newConsumerExecCommand() *cobra.Command {
	var flags consumerFlags
	var options exec.Options
	command := &cobra.Command{
		Use:   "exec --data DIR --name NAME -- EXECUTABLE [ARGUMENT]...",
		Short: "Run an executable for each order",
		Long: "Run an executable for each order, with the payload on standard input and metadata in\n" +
			"QUORUMCAST_* environment variables. Exit status 0 reports the order as applied. A failed order is\n" +
			"retried until it is superseded or expires, unless it is a one-shot command. A line\n" +
			"QUORUMCAST_VALUE=TEXT on standard error reports the equipment's state.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Timeout <= 0 || options.Concurrency < 1 || options.Concurrency > client.MaxRunningCount {
				return fmt.Errorf("--timeout is %s and --concurrency is %d; expected a positive time and 1 to %d",
					options.Timeout, options.Concurrency, client.MaxRunningCount)
			}
			if _, err := osexec.LookPath(arguments[0]); err != nil {
				return err
			}
			flags.setEquipment("exec", listHandlerInputs(arguments)...)
			return flags.runConsumer(command, func(ctx context.Context, consumer *client.Consumer, logger *slog.Logger) error {
				options.Command, options.Output, options.ErrorOutput = arguments, command.OutOrStdout(), command.ErrOrStderr()
				options.DataDirectory, options.ConsumerName, options.Logger = flags.dataDirectory, flags.name, logger
				return exec.Run(ctx, consumer, options)
			})
		},
	}
	flags.addTo(command)
	flags.addRepetitionFlags(command)
	command.Flags().SetInterspersed(false) // Flags after the executable are its own.
	command.Flags().DurationVar(&options.Timeout, "timeout", time.Minute, "kill an attempt after this time")
	command.Flags().Uint32Var(&options.MaxAttempts, "max-attempts", 0, "stop retrying an order after this many attempts (default: no limit)")
	command.Flags().IntVar(&options.Concurrency, "concurrency", 16, "handlers that may run at once; another subject starts only after one has run for 2s")
	command.Flags().BoolVar(&options.IsPreempting, "preempt", false, "kill a running handler once its order is superseded, or after 2 s if it delays a later command")
	command.MarkFlagsMutuallyExclusive("preempt", "include-superseded")
	return command
}

func writeConsumers(output io.Writer, consumers []client.ConsumerStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tUNREAD\tAPPLIED\tFAILED\tSKIPPED\tRETRYING\tSTATE\tSUBJECTS")
	for _, consumer := range consumers {
		state := "disconnected"
		if consumer.Connected {
			state = "connected"
		} else if consumer.Dead {
			state = "dead"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%s\t%s\n", consumer.Name, consumer.UnreadCount, consumer.AppliedCount, consumer.FailedCount,
			consumer.SkippedCount, consumer.RetryingCount, state, cmp.Or(display.Escape(strings.Join(consumer.Options.Subjects, ", ")), "*"))
	}
	for _, consumer := range consumers {
		for _, reason := range slices.Sorted(maps.Keys(consumer.HeldCounts)) {
			fmt.Fprintf(table, "\n%s has %d orders that wait for %s\n", consumer.Name, consumer.HeldCounts[reason], describeHold(reason))
		}
		for _, order := range consumer.Unresolved {
			fmt.Fprintf(table, "\n%s %s order %s\n  %s: %s\n", consumer.Name, order.Outcome, order.ID, display.Escape(order.Subject), display.Escape(order.Reason))
		}
	}
	return table.Flush()
}

func newConsumerDismissCommand() *cobra.Command {
	var name string
	command := newPeerCommand("dismiss --data DIR --name NAME ORDER_ID...", "Stop retrying failed orders, and stop listing unresolved ones as problems",
		cobra.MinimumNArgs(1), func(command *cobra.Command, dataDirectory string, ids []string) error {
			peer := client.New(dataDirectory)
			for _, id := range ids {
				if err := peer.DismissOrder(command.Context(), name, id); err != nil {
					return err
				}
			}
			return nil
		})
	addRequiredFlag(command, &name, "name", consumerNameUsage)
	return command
}

func newConsumerDeleteCommand() *cobra.Command {
	var name string
	command := newPeerCommand("delete --data DIR --name NAME", "Discard a consumer's position and results",
		cobra.NoArgs, func(command *cobra.Command, dataDirectory string, _ []string) error {
			return client.New(dataDirectory).DeleteConsumer(command.Context(), name)
		})
	addRequiredFlag(command, &name, "name", consumerNameUsage)
	return command
}

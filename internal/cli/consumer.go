package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	osexec "os/exec"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge/exec"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

func newConsumerCommand() *cobra.Command {
	return newParentCommand("consumer", "Hand orders to an executable or an MQTT broker, and manage consumers",
		newConsumerExecCommand(), newConsumerMQTTCommand(), newConsumerListCommand(), newConsumerDeleteCommand())
}

// consumerFlags are common to the commands that run a consumer.
type consumerFlags struct {
	dataDirectory, name string
	options             client.ConsumerOptions
}

func (f *consumerFlags) addTo(command *cobra.Command) {
	addDataFlag(command, &f.dataDirectory)
	flags := command.Flags()
	flags.StringVar(&f.name, "name", "", "`NAME` under which the peer keeps this consumer's position")
	requireFlags(command, "name")
	flags.StringArrayVar(&f.options.Subjects, "subject", nil, "only subjects that match `PATTERN`, where '*' is any text; repeatable")
	flags.StringArrayVar(&f.options.Groups, "group", nil, "obey only this `GROUP` of the device, and orders to all; repeatable")
	flags.BoolVar(&f.options.IncludeSuperseded, "include-superseded", false, "do not skip superseded orders")
	flags.BoolVar(&f.options.IncludeExpired, "include-expired", false, "do not skip expired orders")
	flags.BoolVar(&f.options.IncludeRecovered, "include-recovered", false, "treat the backlog after an empty or restored disk like other orders")
	flags.BoolVar(&f.options.StartAtEnd, "start-at-end", false, "if the consumer is new, ignore the orders already in the log")
}

// runConsumer opens the consumer and calls consume, until a signal arrives.
func (f *consumerFlags) runConsumer(command *cobra.Command, consume func(context.Context, *client.Consumer, *slog.Logger) error) error {
	directory := datadir.Directory(f.dataDirectory)
	if _, err := directory.LoadCertificate(); err != nil {
		return fmt.Errorf("%w; check --data", err)
	}
	config, err := directory.LoadConfig()
	if err != nil {
		return err
	}
	logger := newLogger(command.ErrOrStderr(), config.Logging).With("consumer", f.name)
	peer := client.New(f.dataDirectory)
	peer.OnRetry = func(err error) { logger.Warn("waiting for the daemon", "error", err) }
	return runUntilSignal(command, func(ctx context.Context) error {
		consumer, err := peer.OpenConsumer(ctx, f.name, f.options)
		if err != nil {
			return err
		}
		logger.Info("consumer started")
		return consume(ctx, consumer, logger)
	})
}

func newConsumerExecCommand() *cobra.Command {
	var flags consumerFlags
	var options exec.Options
	command := &cobra.Command{
		Use:   "exec --data DIR --name NAME -- EXECUTABLE [ARGUMENT]...",
		Short: "Run an executable for each order",
		Long: "Run an executable for each order, one at a time, with the payload on standard input and metadata in\n" +
			"QUORUMCAST_* environment variables. Exit status 0 reports the order as applied.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Timeout <= 0 || options.MaxAttempts == 0 {
				return fmt.Errorf("--timeout is %s and --max-attempts is %d; both must be positive", options.Timeout, options.MaxAttempts)
			}
			if _, err := osexec.LookPath(arguments[0]); err != nil {
				return err
			}
			options.Command, options.Output, options.ErrorOutput = arguments, command.OutOrStdout(), command.ErrOrStderr()
			return flags.runConsumer(command, func(ctx context.Context, consumer *client.Consumer, logger *slog.Logger) error {
				options.Logger = logger
				return exec.Run(ctx, consumer, options)
			})
		},
	}
	flags.addTo(command)
	command.Flags().SetInterspersed(false) // Flags after the executable are its own.
	command.Flags().DurationVar(&options.Timeout, "timeout", time.Minute, "kill an attempt after this time")
	command.Flags().Uint32Var(&options.MaxAttempts, "max-attempts", 3, "report the order as failed, and move on, after this many attempts")
	command.Flags().DurationVar(&options.RetryDelay, "retry-delay", time.Second, "pause between attempts")
	return command
}

func newConsumerListCommand() *cobra.Command {
	var dataDirectory string
	var isJSON bool
	command := &cobra.Command{
		Use:   "list --data DIR [--json]",
		Short: "List the consumers of a running peer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			peer := client.New(dataDirectory)
			consumers, err := peer.ListConsumers(command.Context())
			if err != nil {
				return err
			} else if isJSON {
				return writeJSON(command.OutOrStdout(), consumers)
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tUNREAD\tAPPLIED\tFAILED\tSUBJECTS")
			for _, consumer := range consumers {
				fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\n", consumer.Name, consumer.UnreadCount, consumer.AppliedCount,
					consumer.FailedCount, cmp.Or(display.Escape(strings.Join(consumer.Options.Subjects, ", ")), "*"))
			}
			return table.Flush()
		},
	}
	addDataFlag(command, &dataDirectory)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func newConsumerDeleteCommand() *cobra.Command {
	var dataDirectory, name string
	command := &cobra.Command{
		Use:   "delete --data DIR --name NAME",
		Short: "Discard a consumer's position and results",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			peer := client.New(dataDirectory)
			return peer.DeleteConsumer(command.Context(), name)
		},
	}
	addDataFlag(command, &dataDirectory)
	command.Flags().StringVar(&name, "name", "", "`NAME` of the consumer")
	requireFlags(command, "name")
	return command
}

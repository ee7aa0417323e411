package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

func newRunCommand() *cobra.Command {
	var dataDirectory, listenAddress, tunnelAddress, broadcastAddress string
	var bootstrap, cellBases []string
	var lossPercent float64
	var isCheckOnly bool
	command := &cobra.Command{
		Use:   "run --data DIR [--listen HOST:PORT] [--bootstrap HOST:PORT]... [--tunnel-listen HOST:PORT] [--cell-broadcast IP:PORT | --cell-base IP:PORT...]",
		Short: "Run the peer of a data directory until SIGINT or SIGTERM",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory := datadir.Directory(dataDirectory)
			config, err := directory.LoadConfig()
			if err != nil {
				return err
			}
			if command.Flags().Changed("listen") {
				config.Listen = listenAddress
			}
			if command.Flags().Changed("tunnel-listen") {
				config.Tunnel.Listen = tunnelAddress
			}
			if command.Flags().Changed("cell-broadcast") {
				config.Cell.Broadcast = broadcastAddress
			}
			config.Bootstrap, config.Cell.Bases = append(config.Bootstrap, bootstrap...), append(config.Cell.Bases, cellBases...)
			if err := errors.Join(config.Validate(), checkLossPercent(lossPercent)); err != nil {
				return err
			}
			if isCheckOnly {
				identity, err := directory.LoadIdentity()
				if err != nil {
					return err
				}
				link := config.Link.Override(identity.Certificate.Link)
				config.Link = datadir.LinkConfig{UplinkKbit: &link.UplinkKbit, DownlinkKbit: &link.DownlinkKbit, MTU: &link.MTU, NAT: &link.NAT, Metered: &link.Metered}
				return toml.NewEncoder(command.OutOrStdout()).Encode(config)
			}
			setRuntimeRole := daemon.TuneRuntime()
			logger, stopLogging := startLogging(command, config.Logging)
			defer stopLogging()
			return runUntilSignal(command, func(ctx context.Context) error {
				peer, err := daemon.Start(daemon.Options{
					Directory: directory, Config: config, LossPercent: lossPercent, Logger: logger, SetRuntimeRole: setRuntimeRole,
				})
				if err != nil {
					return err
				}
				return peer.Run(ctx)
			})
		},
	}
	addDataFlag(command, &dataDirectory)
	flags := command.Flags()
	flags.StringVar(&listenAddress, "listen", "", "UDP `HOST:PORT`, instead of the one in quorumcast.toml (default "+datadir.DefaultListenAddress+")")
	flags.StringArrayVar(&bootstrap, "bootstrap", nil, "`HOST:PORT` of a peer for the first join, besides those in quorumcast.toml; repeatable")
	flags.StringVar(&tunnelAddress, "tunnel-listen", "", "TCP `HOST:PORT`, usually :443, for peers whose UDP is blocked, instead of tunnel.listen in quorumcast.toml")
	flags.StringVar(&broadcastAddress, "cell-broadcast", "", "serve a radio cell at this broadcast or multicast `IP:PORT`, instead of cell.broadcast in quorumcast.toml")
	flags.StringArrayVar(&cellBases, "cell-base", nil, "`IP:PORT` of a base of this station's radio cell, besides cell.bases in quorumcast.toml; repeatable")
	flags.BoolVar(&isCheckOnly, "check", false, "validate the credentials and print the effective configuration, without running")
	flags.Float64Var(&lossPercent, "simulated-loss", 0, "drop this `PERCENT` of outgoing packets; only on a loopback address")
	return command
}

func checkLossPercent(percent float64) error {
	if percent >= 0 && percent < 100 {
		return nil
	}
	return fmt.Errorf("packet loss is %v%%, expected at least 0 and less than 100", percent)
}

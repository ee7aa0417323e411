package cli

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"marrowbasin.example/quorumcast/internal/cli/demo"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo [--peers N] [--loss PERCENT] [--dashboard]",
		Short: "Run a temporary network of real processes on this machine",
		Long: "Start a temporary network of real processes on loopback addresses, publish co-signed orders under\n" +
			"packet loss, show invalid orders being refused and a killed peer catching up, and clean up.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.PeerCount < demo.MinPeerCount || options.PeerCount > demo.MaxPeerCount {
				return fmt.Errorf("--peers is %d, expected %d to %d", options.PeerCount, demo.MinPeerCount, demo.MaxPeerCount)
			}
			if err := checkLossPercent(options.LossPercent); err != nil {
				return err
			}
			options.Output = command.OutOrStdout()
			file, isFile := options.Output.(*os.File)
			options.IsTerminal = isFile && term.IsTerminal(int(file.Fd()))
			// Repeated signals are absorbed too, so that the cleanup always finishes.
			ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
			defer stop()
			return demo.Run(ctx, options)
		},
	}
	command.Flags().IntVar(&options.PeerCount, "peers", 20, "number `N` of peer processes")
	command.Flags().Float64Var(&options.LossPercent, "loss", 20, "`PERCENT` of packets lost in each direction")
	command.Flags().BoolVar(&options.ServesDashboard, "dashboard", false, "keep running afterwards, and open a console with scripted administrators")
	return command
}

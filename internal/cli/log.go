package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/protocol/system"
)

// maxPreviewSize is how many bytes of a payload the text form of the log shows.
const maxPreviewSize = 60

func newLogCommand() *cobra.Command {
	var dataDirectory, afterCursor string
	var isJSON, isFollowing bool
	command := &cobra.Command{
		Use:   "log --data DIR [--json] [--after CURSOR] [--follow]",
		Short: "Print the orders that a peer has delivered",
		Long:  "Print the orders that a peer has delivered, oldest delivery first. The peer need not be running.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isFollowing {
				return writeOrders(command.OutOrStdout(), readOrders(command.Context(), dataDirectory, afterCursor), isJSON)
			}
			if _, err := datadir.Directory(dataDirectory).LoadCertificate(); err != nil {
				return fmt.Errorf("%w; check --data", err)
			}
			peer := client.New(dataDirectory)
			peer.OnRetry = func(err error) {
				fmt.Fprintf(command.ErrOrStderr(), "waiting: %s\n", display.EscapeMessage(err.Error()))
			}
			return runUntilSignal(command, func(ctx context.Context) error {
				return writeOrders(command.OutOrStdout(), peer.FollowOrders(ctx, afterCursor), isJSON)
			})
		},
	}
	addDataFlag(command, &dataDirectory)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON Lines, with whole payloads")
	command.Flags().StringVar(&afterCursor, "after", "", "start after the entry with this `CURSOR`")
	command.Flags().BoolVar(&isFollowing, "follow", false, "wait for new orders, also across restarts of the peer")
	return command
}

func newCurrentCommand() *cobra.Command {
	var dataDirectory string
	var isJSON bool
	command := &cobra.Command{
		Use:   "current --data DIR [--json] [SUBJECT_PATTERN]...",
		Short: "Print the current order of each subject",
		Long: "Print the latest order of each subject that targets this device. In a pattern, '*' matches any text.\n" +
			"'quorumcast state' prints the orders in force at other devices.",
		RunE: func(command *cobra.Command, subjectPatterns []string) error {
			peer := client.New(dataDirectory)
			err := writeOrders(command.OutOrStdout(), peer.ReadCurrentOrders(command.Context(), subjectPatterns...), isJSON)
			if err != nil && !client.HasCode(err, client.CodeIncomplete) { // reportMissingOrders names the gap.
				return err
			}
			if certificate, err := datadir.Directory(dataDirectory).LoadCertificate(); err == nil && certificate.Operator {
				fmt.Fprintln(command.ErrOrStderr(), "note: this lists only orders that target this device; 'quorumcast state' lists those of the fleet")
			}
			status, err := peer.GetStatus(command.Context())
			if err == nil {
				reportMissingOrders(command.ErrOrStderr(), status.Synchronized, status.CatchUp.GapUntil)
			}
			return err
		},
	}
	addDataFlag(command, &dataDirectory)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON Lines, with whole payloads")
	return command
}

// reportMissingOrders names each reason why the log may lack a subject's current order.
func reportMissingOrders(output io.Writer, isSynchronized bool, gapUntil client.Timestamp) {
	if !isSynchronized {
		fmt.Fprintln(output, "warning: this peer is not synchronized, so later orders may exist; see 'quorumcast status'")
	}
	if !gapUntil.IsZero() {
		fmt.Fprintf(output, "warning: orders issued before %s may be missing until this peer has compared its heads with a witness\n", gapUntil)
	}
}

// readOrders reads the log through the daemon or, if that is not running or
// stops meanwhile, from the disk.
func readOrders(ctx context.Context, dataDirectory, afterCursor string) iter.Seq2[client.Order, error] {
	return func(yield func(client.Order, error) bool) {
		peer := client.New(dataDirectory)
		cursor := afterCursor
		for order, err := range peer.ReadOrders(ctx, cursor) {
			if errors.Is(err, client.ErrUnavailable) {
				daemon.ReadOrdersOffline(datadir.Directory(dataDirectory), cursor)(yield)
				return
			}
			if cursor = order.Cursor; !yield(order, err) {
				return
			}
		}
	}
}

func writeOrders(output io.Writer, orders iter.Seq2[client.Order, error], isJSON bool) error {
	encoder := display.NewJSONEncoder(output)
	for order, err := range orders {
		if err == nil && isJSON {
			err = encoder.Encode(order)
		} else if err == nil {
			_, err = fmt.Fprintln(output, formatOrder(order))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func formatOrder(order client.Order) string {
	var line strings.Builder
	fmt.Fprintf(&line, "%s  %s  %s  %s", order.Cursor, order.DeliveredAt, order.ID, display.Escape(order.Subject))
	for _, flag := range []struct {
		isSet bool
		label string
	}{
		{order.OneShot, "one-shot"}, {order.Tombstone, "tombstone"},
		{order.Version > order.IssuedAt.UnixMilli(), fmt.Sprint("version ", order.Version)},
		{!order.Targeted, "for other groups"}, {order.Superseded, "superseded"},
		{order.Expired, "expired"}, {order.ExpiryUnknown, "expiry unknown"}, {order.Held != "", "held: " + order.Held},
		{order.Recovered, "recovered"}, {order.Unavailable != "", "payload " + order.Unavailable},
	} {
		if flag.isSet {
			fmt.Fprintf(&line, " [%s]", flag.label)
		}
	}
	preview := system.SummarizePayload(order.Subject, order.Payload)
	fmt.Fprintf(&line, "\n    %s", display.Escape(string(preview[:min(len(preview), maxPreviewSize)])))
	if len(preview) > maxPreviewSize {
		fmt.Fprintf(&line, "... (%d bytes in all)", len(order.Payload))
	}
	return line.String()
}

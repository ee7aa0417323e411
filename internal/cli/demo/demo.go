// Package demo shows the main job on a temporary network of real processes.
// It uses only what an application can: the run command and the local API.
package demo

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"sort"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Limits of Options.PeerCount. A peer takes about 15 MB of memory.
const (
	MinPeerCount = 2
	MaxPeerCount = 2000
)

const (
	// liveDeadline and catchUpDeadline are the network's promises.
	liveDeadline    = 30 * time.Second
	catchUpDeadline = 2 * time.Minute
	// startTimeout limits the start of all processes and the first join.
	startTimeout = 5 * time.Minute

	smallPayloadSize = 256
	// missedOrderCount orders are published while a peer is down.
	missedOrderCount = 3
)

// Options configures Run.
type Options struct {
	PeerCount   int
	LossPercent float64
	Output      io.Writer
	// IsTerminal allows progress to be redrawn in place.
	IsTerminal bool
	// ServesDashboard keeps the network running, with the dashboard, until the context ends.
	ServesDashboard bool
}

type demo struct {
	Options
	cluster *localcluster.Cluster
	// published lists the valid orders, oldest first.
	published []credentials.Order
}

// Run returns an error if a promise is broken or ctx ends. In every case, no
// process or file remains.
func Run(ctx context.Context, options Options) (err error) {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "quorumcast-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	d := &demo{Options: options}
	d.cluster, err = localcluster.Enroll(localcluster.Options{
		Executable: executable, Directory: directory, PeerCount: options.PeerCount, LossPercent: options.LossPercent,
	})
	if err != nil {
		return err
	}
	defer d.cluster.Close()
	fmt.Fprintf(d.Output, "Quorumcast demo: %d peer processes on 127.0.0.1, %g%% packet loss, %d of %d administrators sign.\n",
		d.PeerCount, d.LossPercent, credentials.Threshold, credentials.AdministratorCount)
	for index, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start the peers", d.startPeers},
		{"Publish a 256-byte order", func(ctx context.Context) error {
			return d.broadcastOrder(ctx, "intake/14", newPayload("close intake 14", smallPayloadSize), d.cluster.Peers)
		}},
		{"Publish a 65,536-byte order", func(ctx context.Context) error {
			return d.broadcastOrder(ctx, "pumps/schedule", newPayload("pump schedule", record.MaxPayloadSize), d.cluster.Peers)
		}},
		{"Try two invalid orders", d.publishInvalidOrders},
		{"Kill a peer, publish without it, and restart it", d.restartPeer},
		{"Survey which stations hold the last order", d.surveyOrder},
		{"Check every log", d.checkLogs},
	} {
		fmt.Fprintf(d.Output, "\n%d. %s\n", index+1, step.title)
		if err := step.run(ctx); ctx.Err() != nil {
			fmt.Fprintln(d.Output)
			return errors.New("the demo was interrupted; its processes and files are removed")
		} else if err != nil {
			return fmt.Errorf("demo step %d failed: %w", index+1, err)
		}
	}
	if d.ServesDashboard {
		if err := d.serveDashboard(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintln(d.Output, "\nThe demo passed. Stopping the peers and removing their files.")
	return nil
}

func (d *demo) startPeers(ctx context.Context) error {
	ctx, cancel := withDeadline(ctx, startTimeout)
	defer cancel()
	startTime := time.Now()
	if err := d.cluster.Start(ctx, d.startProgress("running", d.PeerCount).increment); err != nil {
		return err
	}
	err := d.runOnPeers(ctx, d.cluster.Peers, "joined", func(ctx context.Context, _ int, peer *localcluster.Peer) error {
		return peer.WaitForStatus(ctx, func(status client.Status) bool { return status.Synchronized })
	})
	if err == nil {
		fmt.Fprintf(d.Output, "   The overlay formed in %s.\n", formatDuration(time.Since(startTime)))
	}
	return err
}

// broadcastOrder co-signs an order, hands it to one of peers, and times its
// arrival in the applications' view of every one.
func (d *demo) broadcastOrder(ctx context.Context, subject string, payload []byte, peers []*localcluster.Peer) error {
	ctx, cancel := withDeadline(ctx, liveDeadline)
	defer cancel()
	order := d.cluster.Network.NewOrder(subject, time.Now().UnixMilli(), payload)
	var signers []string
	for _, signer := range d.cluster.Network.Chain.ListSigners(order.Verified.Envelope()) {
		signers = append(signers, signer.Name)
	}
	entry := peers[(len(peers)/2+len(d.published))%len(peers)]
	fmt.Fprintf(d.Output, "   %s co-signed order %.12s (%s); it enters at %s.\n", strings.Join(signers, ", "), order.ID, subject, entry.Certificate.Name)
	d.published = append(d.published, order)

	startTime := time.Now()
	if _, err := entry.Client.Publish(ctx, order.File.Armor()); err != nil {
		return err
	}
	latencies := make([]time.Duration, len(peers))
	err := d.runOnPeers(ctx, peers, "on disk", func(ctx context.Context, index int, peer *localcluster.Peer) error {
		err := waitForOrder(ctx, peer, order)
		latencies[index] = time.Since(startTime)
		return err
	})
	if err == nil {
		sort.Slice(latencies, func(a, b int) bool { return latencies[a] < latencies[b] })
		fmt.Fprintf(d.Output, "   Time to the last peer: %s (median %s).\n", formatDuration(latencies[len(peers)-1]), formatDuration(latencies[len(peers)/2]))
	}
	return err
}

func waitForOrder(ctx context.Context, peer *localcluster.Peer, order credentials.Order) error {
	var cursor string // Skips the earlier orders, whose payloads would slow the measurement.
	if status, err := peer.Client.GetStatus(ctx); err == nil {
		cursor = status.Cursor
	}
	if _, err := peer.Client.GetOrder(ctx, order.ID.String()); err == nil {
		return nil
	}
	for delivered, err := range peer.Client.FollowOrders(ctx, cursor) {
		if err != nil {
			return fmt.Errorf("%s lacks order %s: %w", peer.Certificate.Name, order.ID, errors.Join(context.Cause(ctx), err))
		}
		if delivered.ID == order.ID.String() {
			break
		}
	}
	return nil
}

func (d *demo) publishInvalidOrders(ctx context.Context) error {
	network := d.cluster.Network
	genuine := network.NewOrder("intake/14", time.Now().UnixMilli(), []byte("open intake 14 by 10%"))
	altered := network.SignOrder(*genuine.File.Header(), []byte("open intake 14 by 90%"))
	for _, attempt := range []struct {
		description string
		file        *record.File
	}{
		{"An order with two signatures", network.Sign(genuine.File, 0, 1)},
		{"An order whose payload was tampered with after signing", altered.File.WithSignatures(genuine.File.Signatures()...)},
	} {
		_, err := d.cluster.Peers[0].Client.Publish(ctx, attempt.file.Armor())
		if !client.HasCode(err, client.CodeRefused) {
			return errors.Join(fmt.Errorf("not refused: %s", attempt.description), err)
		}
		fmt.Fprintf(d.Output, "   %s is refused:\n     %v\n", attempt.description, err)
	}
	return nil
}

func (d *demo) restartPeer(ctx context.Context) error {
	survivors, victim := d.cluster.Peers[:d.PeerCount-1], d.cluster.Peers[d.PeerCount-1]
	victim.Kill()
	fmt.Fprintf(d.Output, "   Sent SIGKILL to %s.\n", victim.Certificate.Name)
	for index := range missedOrderCount {
		subject := fmt.Sprintf("valve/%d", index+1)
		if err := d.broadcastOrder(ctx, subject, newPayload("close "+subject, smallPayloadSize), survivors); err != nil {
			return err
		}
	}
	ctx, cancel := withDeadline(ctx, catchUpDeadline)
	defer cancel()
	startTime := time.Now()
	if err := victim.Start(ctx); err != nil {
		return err
	}
	for _, order := range d.published {
		if err := waitForOrder(ctx, victim, order); err != nil {
			return err
		}
	}
	fmt.Fprintf(d.Output, "   %s restarted and caught up on %d orders in %s.\n",
		victim.Certificate.Name, missedOrderCount, formatDuration(time.Since(startTime)))
	return nil
}

func (d *demo) checkLogs(ctx context.Context) error {
	err := d.runOnPeers(ctx, d.cluster.Peers, "checked", func(ctx context.Context, _ int, peer *localcluster.Peer) error {
		return peer.CheckLog(ctx, d.published)
	})
	if err == nil {
		fmt.Fprintf(d.Output, "   Every peer holds each of the %d valid orders exactly once, and nothing else.\n", len(d.published))
	}
	return err
}

// runOnPeers calls run for all peers at once, and shows how many have finished.
func (d *demo) runOnPeers(ctx context.Context, peers []*localcluster.Peer, label string, run func(context.Context, int, *localcluster.Peer) error) error {
	bar := d.startProgress(label, len(peers))
	group, ctx := errgroup.WithContext(ctx)
	for index, peer := range peers {
		group.Go(func() error {
			err := run(ctx, index, peer)
			if err == nil {
				bar.increment()
			}
			return err
		})
	}
	return group.Wait()
}

func withDeadline(ctx context.Context, deadline time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, deadline, fmt.Errorf("timeout after %s", deadline))
}

// newPayload returns size bytes: a line of text, then random bytes.
func newPayload(text string, size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.Read(payload) // It never returns an error.
	copy(payload, text+"\n")
	return payload
}

func formatDuration(duration time.Duration) string { return fmt.Sprintf("%.3f s", duration.Seconds()) }

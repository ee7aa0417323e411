// Package demo shows the main job on a temporary network of real processes.
// It uses only what an application can: the run command and the local API.
package demo

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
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
	// ServesDashboard keeps the network running, with a console, until the context ends.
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
	fmt.Fprintf(d.Output, "Quorumcast demo: %d peer processes on loopback, %g%% packet loss, %d of %d administrators sign.\n",
		d.PeerCount, d.LossPercent, credentials.Threshold, credentials.AdministratorCount)
	for index, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start the peers", d.startPeers},
		{"Publish a 256-byte order", func(ctx context.Context) error {
			return d.broadcastOrder(ctx, d.newOrder("intake/14", smallPayloadSize), d.cluster.Peers)
		}},
		{"Publish a 65,536-byte order", func(ctx context.Context) error {
			return d.broadcastOrder(ctx, d.newOrder("pumps/schedule", record.MaxPayloadSize), d.cluster.Peers)
		}},
		{"Try two invalid orders", d.publishInvalidOrders},
		{"Kill a peer, publish without it, and restart it", d.restartPeer},
		{"Rotate the administrators", d.rotateAdministrators},
		{"Run a one-shot command, then wipe a peer's disk", d.wipePeer},
		{"Survey which stations applied the last order", d.surveyOrder},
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
		if err := d.serveConsole(ctx); err != nil {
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

// broadcastOrder hands an order to one of peers, and times its arrival at the consumer of every one.
func (d *demo) broadcastOrder(ctx context.Context, order credentials.Order, peers []*localcluster.Peer) error {
	ctx, cancel := withDeadline(ctx, liveDeadline)
	defer cancel()
	signers := record.ListNames(d.cluster.Network.Chain.ListSigners(order.Verified.Envelope()))
	entry := peers[(len(peers)/2+len(d.published))%len(peers)]
	fmt.Fprintf(d.Output, "   %s co-signed order %.12s (%s); it enters at %s.\n", strings.Join(signers, ", "), order.ID, order.File.Header().Subject, entry.Certificate.Name)
	d.published = append(d.published, order)

	startTime := time.Now()
	publisher, publication := *entry.Client, new(errgroup.Group)
	publisher.SkipsConfirmation = len(peers) < min(3, d.PeerCount) // Too few peers run to confirm it.
	publication.Go(func() error {
		_, err := publisher.Publish(ctx, order.File.Armor())
		if err != nil {
			cancel()
		}
		return err
	})
	latencies := make([]time.Duration, len(peers))
	err := d.runOnPeers(ctx, peers, "applied", func(ctx context.Context, index int, peer *localcluster.Peer) error {
		err := consumeOrders(ctx, peer, order)
		latencies[index] = time.Since(startTime)
		return err
	})
	if err = cmp.Or(publication.Wait(), err); err == nil {
		slices.Sort(latencies)
		fmt.Fprintf(d.Output, "   Time to the last peer: %s (median %s).\n", formatDuration(latencies[len(peers)-1]), formatDuration(latencies[len(peers)/2]))
	}
	return err
}

func (d *demo) publishInvalidOrders(ctx context.Context) error {
	network := d.cluster.Network
	genuine := network.NewOrder("intake/14", time.Now().UnixMilli(), []byte("open intake 14 by 10%"))
	altered := network.SignOrder(*genuine.File.Header(), []byte("open intake 14 by 90%"))
	return errors.Join(d.requireRefusal(ctx, "An order with two signatures", network.Sign(genuine.File, 0, 1)),
		d.requireRefusal(ctx, "An order whose payload was tampered with after signing", altered.File.WithSignatures(genuine.File.Signatures()...)))
}

func (d *demo) requireRefusal(ctx context.Context, description string, file *record.File) error {
	_, err := d.cluster.Peers[0].Client.Publish(ctx, file.Armor())
	if !client.HasCode(err, client.CodeRefused) {
		return errors.Join(fmt.Errorf("not refused: %s", description), err)
	}
	fmt.Fprintf(d.Output, "   %s is refused:\n     %v\n", description, err)
	return nil
}

func (d *demo) restartPeer(ctx context.Context) error {
	runningPeers, faultyPeer := d.cluster.Peers[:d.PeerCount-1], d.cluster.Peers[d.PeerCount-1]
	faultyPeer.Kill()
	fmt.Fprintf(d.Output, "   Sent SIGKILL to %s.\n", faultyPeer.Certificate.Name)
	for index := range missedOrderCount {
		if err := d.broadcastOrder(ctx, d.newOrder(fmt.Sprint("valve/", index+1), smallPayloadSize), runningPeers); err != nil {
			return err
		}
	}
	ctx, cancel := withDeadline(ctx, catchUpDeadline)
	defer cancel()
	startTime := time.Now()
	if err := faultyPeer.Start(ctx); err != nil {
		return err
	}
	if err := consumeOrders(ctx, faultyPeer, d.published[len(d.published)-missedOrderCount:]...); err != nil {
		return err
	}
	fmt.Fprintf(d.Output, "   %s restarted and caught up on %d orders in %s.\n",
		faultyPeer.Certificate.Name, missedOrderCount, formatDuration(time.Since(startTime)))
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

// newOrder returns a co-signed order with a random payload.
func (d *demo) newOrder(subject string, payloadSize int) credentials.Order {
	payload := make([]byte, payloadSize)
	_, _ = rand.Read(payload) // It never returns an error.
	return d.cluster.Network.NewOrder(subject, time.Now().UnixMilli(), payload)
}

func formatDuration(duration time.Duration) string { return fmt.Sprintf("%.3f s", duration.Seconds()) }

package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// consumerName is the default consumer that stands for each station's actuator.
const consumerName = "actuator"

// consumeOrders acts as the actuator of peer, and returns an error unless it gets exactly the expected orders, in any sequence.
func consumeOrders(ctx context.Context, peer *localcluster.Peer, expected ...credentials.Order) error {
	remaining := map[string]bool{}
	for _, order := range expected {
		remaining[order.ID.String()] = true
	}
	consumer, err := peer.Client.OpenConsumer(ctx, consumerName, client.ConsumerOptions{})
	for err == nil && len(remaining) > 0 {
		var delivery client.Delivery
		if delivery, err = consumer.Next(ctx); err != nil {
			break
		}
		if !remaining[delivery.ID] {
			return fmt.Errorf("the consumer of %s got order %s (%s), which it must not act on", peer.Certificate.Name, delivery.ID, delivery.Subject)
		}
		delete(remaining, delivery.ID)
		err = consumer.Acknowledge(ctx, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied})
	}
	if err != nil {
		return fmt.Errorf("the consumer of %s lacks %d orders: %w", peer.Certificate.Name, len(remaining), errors.Join(context.Cause(ctx), err))
	}
	return nil
}

// listCurrentOrders returns the latest order of each subject, without one-shot commands.
func (d *demo) listCurrentOrders() (current []credentials.Order) {
	isSuperseded := map[string]bool{}
	for index := len(d.published) - 1; index >= 0; index-- {
		if header := d.published[index].File.Header(); !header.OneShot && !isSuperseded[header.Subject] {
			current, isSuperseded[header.Subject] = append(current, d.published[index]), true
		}
	}
	return current
}

func (d *demo) rotateAdministrators(ctx context.Context) error {
	entry, removed := d.cluster.Peers[0], d.cluster.Network
	var rotation *record.File
	d.cluster.Network, rotation = removed.Rotate(credentials.RotationOptions{
		ReplaceCount: 1, Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(d.published...)},
	})
	if _, err := entry.Client.Publish(ctx, rotation.Armor()); err != nil {
		return err
	}
	fmt.Fprintln(d.Output, "   One administrator is replaced, and the others renew their keys.")
	if err := d.requireRefusal(ctx, "An order of the old keys", removed.NewOrder("intake/14", time.Now().UnixMilli(), []byte("open intake 14")).File); err != nil {
		return err
	}
	return d.broadcastOrder(ctx, d.newOrder("intake/14", smallPayloadSize), d.cluster.Peers)
}

func (d *demo) wipePeer(ctx context.Context) error {
	now := time.Now()
	header := record.Header{Subject: "siren", IssuedAt: now.UnixMilli(), ExpiresAt: now.Add(time.Hour).UnixMilli(), OneShot: true}
	if err := d.broadcastOrder(ctx, d.cluster.Network.SignOrder(header, []byte("sound the siren")), d.cluster.Peers); err != nil {
		return err
	}
	ctx, cancel := withDeadline(ctx, catchUpDeadline)
	defer cancel()
	faultyPeer := d.cluster.Peers[d.PeerCount-1]
	faultyPeer.Kill()
	startTime := time.Now()
	if err := errors.Join(os.RemoveAll(datadir.Directory(faultyPeer.Directory).StorePath()), faultyPeer.Start(ctx)); err != nil {
		return err
	}
	current := d.listCurrentOrders()
	if err := consumeOrders(ctx, faultyPeer, current...); err != nil {
		return err
	}
	fmt.Fprintf(d.Output, "   %s restarted on an empty disk, and its consumer had the %d current orders in %s.\n",
		faultyPeer.Certificate.Name, len(current), formatDuration(time.Since(startTime)))
	if err := faultyPeer.WaitForStatus(ctx, func(status client.Status) bool { return status.Synchronized }); err != nil {
		return err
	}
	// The consumer would get a repeated or superseded order before this one.
	if err := d.broadcastOrder(ctx, d.newOrder("intake/15", smallPayloadSize), d.cluster.Peers); err != nil {
		return err
	}
	fmt.Fprintln(d.Output, "   It got neither the one-shot command again nor a superseded order.")
	return nil
}

package daemon

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/system"
	"marrowbasin.example/quorumcast/record"
)

// systemOrderTimeout exceeds the time in which a fleet of 60,000 takes a new list of witnesses.
const systemOrderTimeout = 10 * time.Minute

// getCertificate returns the certificate in use. A system order may have replaced that of d.identity.
func (d *Daemon) getCertificate() (certificate *record.Certificate) {
	d.Call(func(_ time.Duration, core *peer.Peer) { certificate = core.GetCertificate() })
	return certificate
}

// listWitnessAddresses returns the HOST:PORT of the bootstrap peers in force, and of those that are to replace them.
func (d *Daemon) listWitnessAddresses(core *peer.Peer) (current, next []string) {
	currentList, nextList := core.GetWitnessLists()
	if currentList == nil {
		return d.options.Config.Bootstrap, nextList.ListAddresses()
	}
	return currentList.ListAddresses(), nextList.ListAddresses()
}

// describeSystemOrders sets status.Contacts, and adds the problems of unapplied. A spare's peer is healthy without its
// predecessor's certificate, so only the receipt reports that order.
func (d *Daemon) describeSystemOrders(status *client.Status, unapplied []system.Unapplied, uptime time.Duration) {
	d.Call(func(now time.Duration, core *peer.Peer) {
		if core.HasUnverifiedMove(now) {
			(*problemList)(&status.Problems).add(client.ProblemSystemOrderUnapplied,
				"this device took its witnesses without an answer from the old ones, so an order that only those had may be missing; "+
					"unless they had applied the list, reissue its orders in force; a restart ends this report")
		}
		current, next := d.listWitnessAddresses(core)
		status.Contacts, status.NextWitnesses = slices.Concat(current, d.options.Config.Pinned, d.options.Config.Cell.Bases), next
	})
	for _, order := range unapplied {
		if order.State == survey.StateFailed || order.State == survey.StateHeld && uptime > order.Since+systemOrderTimeout {
			(*problemList)(&status.Problems).add(client.ProblemSystemOrderUnapplied,
				"order %s of subject %q has not taken effect: %s; remove the cause, or publish a corrected order", order.ID, order.Subject, order.Reason)
		}
	}
}

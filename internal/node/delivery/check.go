package delivery

import (
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

// CheckHandout reports whether the consumer, or its subscriber, may act on the order orderID now.
// number is client.Delivery.Handout. It and epoch are not checked if they are 0.
func (c *Consumers) CheckHandout(name string, epoch uint64, orderID string, number uint32) (check client.HandoutCheck, err error) {
	entry, findErr := c.log.findEntry(orderID)
	if findErr != nil && !client.HasCode(findErr, client.CodeNotFound) {
		return check, findErr
	}
	check.State = client.HandoutUnknown
	err = c.awaitConsumer(name, epoch, func(now time.Duration, core *peer.Peer, finish func(error)) {
		if findErr != nil {
			finish(nil)
			return
		}
		var err error
		if reader := c.findObserver(now, core, name); reader != nil {
			check = reader.checkHandout(&entry)
		} else {
			check, err = checkActuatorHandout(now, core, name, &entry, number)
		}
		finish(err)
	})
	return check, err
}

func checkActuatorHandout(now time.Duration, core *peer.Peer, name string, entry *store.Entry, number uint32) (client.HandoutCheck, error) {
	decided, err := core.Actuators().CheckHandout(now, name, 0, entry.ID, number)
	if decided.Handout == nil {
		return client.HandoutCheck{State: client.HandoutUnknown}, err
	}
	options, _, _ := core.Actuators().GetOptions(name) // The name exists.
	order, _ := describeOrder(now, core, entry, options)
	check := describeValidHandout(&order, decided.Handout)
	if decided.Reason != "" {
		check.State, check.Reason = client.HandoutInvalid, string(decided.Reason)
	} else if decided.Status.IsHeld() {
		check.State, check.Reason = client.HandoutHeld, heldReasons[decided.Status]
	}
	return check, nil
}

// checkHandout is actuator.Set.CheckHandout for an observer, which keeps no record of the orders that it has passed.
func (r *observerRequest) checkHandout(entry *store.Entry) client.HandoutCheck {
	if entry.Sequence > r.position || !actuator.MatchesSubject(r.options.Subjects, entry.Subject) {
		return client.HandoutCheck{State: client.HandoutUnknown}
	}
	order, evidence := r.describeEntry(entry), r.core.GetEvidence(r.now)
	check := describeValidHandout(&order, buildObserverHandout(entry, &evidence))
	switch {
	case !order.Targeted && !r.options.AllTargets:
		check.State, check.Reason = client.HandoutInvalid, string(actuator.ReasonWithdrawn)
	case order.Expired && !r.options.IncludeExpired:
		check.State, check.Reason = client.HandoutInvalid, string(actuator.ReasonExpired)
	case evidence.IsStartAwaited:
		check.State, check.Reason = client.HandoutHeld, client.HeldStart
	case r.isHeld(&order):
		check.State, check.Reason = client.HandoutHeld, order.Held
	}
	return check
}

func describeValidHandout(order *client.Order, handout *actuator.Handout) client.HandoutCheck {
	check := client.HandoutCheck{
		State: client.HandoutValid, Rank: order.Rank, Fence: handout.FenceTime,
		Superseded: order.Superseded, Expired: order.Expired, ExpiryUnknown: order.ExpiryUnknown,
	}
	if handout.ExpiresIn > 0 {
		check.ExpiresInSeconds = new(handout.ExpiresIn.Seconds())
	}
	return check
}

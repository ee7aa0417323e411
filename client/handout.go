package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

const (
	// maxUncheckedAge is the age above which an answer of the daemon may have waited for a paused process, and is not acted on.
	maxUncheckedAge = 100 * time.Millisecond
	// maxUnverifiedAge limits a handout whose holds a daemon without the endpoint of HandoutCheck cannot show.
	maxUnverifiedAge = 5 * time.Second
)

// HandoutCheck is the daemon's answer to whether an order that it has handed out may be acted on now.
type HandoutCheck struct {
	// State is HandoutValid, HandoutHeld, HandoutInvalid or HandoutUnknown. With the last, the other fields are empty.
	State string `json:"state"`
	// Reason is a value of Order.Held with HandoutHeld. With HandoutInvalid it is "superseded", "expired", "overtaken",
	// "fenced", "withdrawn" for an order that no longer targets the consumer or has become invalid, or "ended" for an ended attempt.
	Reason string `json:"reason,omitempty"`
	// The remaining fields are the present values of those of Delivery.
	Rank             string   `json:"rank,omitempty"`
	Fence            int64    `json:"fence"`
	Superseded       bool     `json:"superseded,omitempty"`
	Expired          bool     `json:"expired,omitempty"`
	ExpiryUnknown    bool     `json:"expiry_unknown,omitempty"`
	ExpiresInSeconds *float64 `json:"expires_in_s,omitempty"`
}

// The values of HandoutCheck.State.
const (
	// HandoutValid is the only state in which the order may be acted on.
	HandoutValid = "valid"
	// HandoutHeld means that the daemon lacks the evidence for an answer, as after its start.
	HandoutHeld = "held"
	// HandoutInvalid means that the order must not run.
	HandoutInvalid = "invalid"
	// HandoutUnknown means that the daemon has no record of the handout: it is another station's, or was lost with the store.
	HandoutUnknown = "unknown"
)

// CheckHandout asks whether delivery still holds. Call it after every wait between Next and the effect, directly before the
// effect. Unless the state is HandoutValid, do not act, and pass Delivery.BuildAcknowledgement(ResultUnstarted) to Acknowledge.
//
// It makes no request within 100 ms of the daemon's last answer. Otherwise it updates the flags of delivery.
func (c *Consumer) CheckHandout(ctx context.Context, delivery *Delivery) (check HandoutCheck, err error) {
	c.mutex.Lock()
	handed, handedIn := c.handouts[delivery.ID], c.findOpening(delivery.ID)
	c.mutex.Unlock()
	if !handed.confirmedAt.IsZero() && isAnswerFresh(handed.confirmedAt, maxUncheckedAge, handed.lifetimeSeconds) {
		return delivery.describeAsValid(), nil
	}
	var askedAt time.Time
	// The limit doubles, so that a device on which every request is slow still acts.
	for maxAge := maxUncheckedAge; ; maxAge *= 2 {
		err = c.retryRequest(ctx, func(used opening) (err error) {
			if askedAt, check = time.Now(), (HandoutCheck{State: HandoutUnknown}); used == handedIn {
				check, err = c.requestCheck(ctx, used, delivery, handed.requestedAt)
			}
			return err
		})
		if err != nil {
			return HandoutCheck{}, err
		}
		if check.State != HandoutValid {
			return check, nil
		} else if isAnswerFresh(askedAt, maxAge, check.ExpiresInSeconds) {
			break
		}
	}
	delivery.Superseded, delivery.Expired, delivery.ExpiryUnknown = check.Superseded, check.Expired, check.ExpiryUnknown
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if present, isHandedOut := c.handouts[delivery.ID]; isHandedOut && present == handed {
		present.confirmedAt, present.lifetimeSeconds = askedAt, check.ExpiresInSeconds
		c.handouts[delivery.ID] = present
	}
	return check, nil
}

// isAnswerFresh reports whether the answer to a request at askedAt is younger than maxAge, and than its lifetimeSeconds unless that is nil.
func isAnswerFresh(askedAt time.Time, maxAge time.Duration, lifetimeSeconds *float64) bool {
	age := measureAge(askedAt)
	return age <= maxAge && (lifetimeSeconds == nil || age.Seconds() < *lifetimeSeconds)
}

// measureAge also reads the wall clock, since the monotonic one stops while the machine is suspended.
func measureAge(instant time.Time) time.Duration {
	return max(time.Since(instant), time.Since(instant.Round(0)))
}

func (d *Delivery) describeAsValid() HandoutCheck {
	return HandoutCheck{
		State: HandoutValid, Rank: d.Rank, Fence: d.Fence,
		Superseded: d.Superseded, Expired: d.Expired, ExpiryUnknown: d.ExpiryUnknown,
	}
}

// BuildAcknowledgement returns the acknowledgement of this handout with result.
func (d *Delivery) BuildAcknowledgement(result Result) Acknowledgement {
	return Acknowledgement{ID: d.ID, Attempt: d.Attempt, Handout: d.Handout, Result: result}
}

func (c *Consumer) requestCheck(ctx context.Context, used opening, delivery *Delivery, requestedAt time.Time) (check HandoutCheck, err error) {
	path := fmt.Sprintf("%s&id=%s&handout=%d", c.buildPath("handout", used), url.QueryEscape(delivery.ID), delivery.Handout)
	if err = c.client.Call(ctx, http.MethodGet, path, nil, &check); HasCode(err, CodeNotFound) {
		return c.deriveCheck(ctx, used, delivery, requestedAt)
	}
	return check, err
}

// deriveCheck replaces the endpoint at a daemon that lacks it. Neither request waits, so an outage repeats both.
// requestedAt is the time of the request that returned delivery, or zero for the Delivery of a SubjectStatus.
func (c *Consumer) deriveCheck(ctx context.Context, used opening, delivery *Delivery, requestedAt time.Time) (HandoutCheck, error) {
	var supersession Supersession
	order, orderErr := c.client.GetOrder(ctx, delivery.ID)
	if orderErr != nil && !HasCode(orderErr, CodeNotFound) {
		return HandoutCheck{}, orderErr
	} else if orderErr != nil { // Another process, or a loss of the store, must still be noticed.
		return HandoutCheck{State: HandoutUnknown}, c.client.Call(ctx, http.MethodGet, c.buildPath("subjects", used)+"&subject=", nil, nil)
	}
	path := c.buildPath("supersession", used) + "&wait_s=0&id=" + url.QueryEscape(delivery.ID)
	if err := c.client.Call(ctx, http.MethodGet, path, nil, &supersession); err != nil {
		return HandoutCheck{}, err
	}
	check := delivery.describeAsValid()
	check.Superseded, check.Expired, check.ExpiryUnknown = supersession.Superseded, order.Expired, order.ExpiryUnknown
	// The flags of order ignore the consumer's groups and options. Where they call it superseded or expired, they show no hold.
	isHoldHidden := order.Superseded || order.Expired || order.ExpiryUnknown
	isHeld := order.Held != "" && order.Held != HeldBacklog && order.Held != HeldRepair && (order.Held != HeldClock || !order.ExpiryUnknown)
	switch isObserver := c.options.IncludeSuperseded; {
	case !order.Targeted && !c.options.AllTargets:
		check.State, check.Reason = HandoutInvalid, "withdrawn"
	case check.Superseded && !isObserver:
		check.State, check.Reason = HandoutInvalid, "superseded"
	case order.Expired && !c.options.IncludeExpired:
		check.State, check.Reason = HandoutInvalid, "expired"
	case order.ExpiryUnknown && !c.options.IncludeExpired && !c.options.AllTargets:
		check.State, check.Reason = HandoutHeld, HeldClock
	case isHeld && (!c.options.AllTargets || order.Held == HeldUnsealed):
		check.State, check.Reason = HandoutHeld, order.Held
	case isHoldHidden && !isObserver && !requestedAt.IsZero() && measureAge(requestedAt) > maxUnverifiedAge:
		check.State, check.Reason = HandoutHeld, HeldStart // Only a new handout shows that the daemon has its evidence.
	}
	return check, nil
}

// returnHandout acknowledges delivery with ResultUnstarted. If that fails, the next request for an order or Flush repeats it.
func (c *Consumer) returnHandout(ctx context.Context, delivery *Delivery) error {
	c.mutex.Lock()
	c.unstarted = new(delivery.BuildAcknowledgement(ResultUnstarted))
	c.mutex.Unlock()
	return c.sendUnstarted(ctx)
}

// sendUnstarted must succeed before a request for an order, which would end the attempt with an unknown effect.
func (c *Consumer) sendUnstarted(ctx context.Context) error {
	c.mutex.Lock()
	unstarted := c.unstarted
	c.mutex.Unlock()
	if unstarted == nil {
		return nil
	}
	// With these codes, a restore has lost the handout or the consumer was deleted.
	if err := c.Acknowledge(ctx, *unstarted); err != nil && !HasCode(err, CodeInvalidRequest) && !HasCode(err, CodeNotFound) {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unstarted = nil
	return nil
}

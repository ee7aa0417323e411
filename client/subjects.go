package client

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"time"
)

// SubjectList tells a bridge which order of each subject its receiver should hold.
type SubjectList struct {
	// Revision changes whenever Subjects may have.
	Revision string          `json:"revision"`
	Subjects []SubjectStatus `json:"subjects"`
}

// SubjectStatus describes the cursor of one consumer and subject.
type SubjectStatus struct {
	Subject string `json:"subject"`
	// State is SubjectAcknowledged, SubjectPending or SubjectVoid.
	State string `json:"state"`
	// ID and Rank are those of the setpoint at the cursor, with SubjectAcknowledged.
	ID   string `json:"id"`
	Rank string `json:"rank,omitempty"`
	// Fence is Delivery.Fence.
	Fence int64 `json:"fence"`
	// ResultMissing means, with SubjectAcknowledged, that the setpoint was forwarded and has no result yet.
	ResultMissing bool `json:"result_missing,omitempty"`
	// HasPredecessor is true with SubjectVoid: the receiver may hold an earlier order.
	HasPredecessor bool `json:"has_predecessor,omitempty"`
	// Delivery is set only by Consumer.GetSubject, with SubjectAcknowledged. Its Attempt is at least 2.
	Delivery *Delivery `json:"delivery,omitempty"`
}

// The values of SubjectStatus.State.
const (
	// SubjectAcknowledged means that the setpoint at the cursor was handed out, and is neither expired nor superseded.
	SubjectAcknowledged = "acknowledged"
	// SubjectPending means that this setpoint awaits its evidence or its repetition. The receiver keeps what it has.
	SubjectPending = "pending"
	// SubjectVoid means that the receiver should hold no order of the subject.
	SubjectVoid = "void"
)

// ListSubjects describes the consumer's subjects. Subjects is empty if knownRevision is the present Revision.
func (c *Consumer) ListSubjects(ctx context.Context, knownRevision string) (SubjectList, error) {
	return c.querySubjects(ctx, "revision", knownRevision)
}

// GetSubject describes one subject. It returns the zero value for a subject without orders.
func (c *Consumer) GetSubject(ctx context.Context, subject string) (SubjectStatus, error) {
	list, err := c.querySubjects(ctx, "subject", subject)
	if len(list.Subjects) == 0 {
		return SubjectStatus{}, err
	}
	return list.Subjects[0], err
}

// CheckEpoch fails if another process has opened the consumer, or if it was deleted.
func (c *Consumer) CheckEpoch(ctx context.Context) error {
	_, err := c.GetSubject(ctx, "") // No order has this subject.
	return err
}

// Supersession is the response of PollSupersession.
type Supersession struct {
	// Superseded means that a higher setpoint or tombstone that this consumer obeys has superseded the order.
	Superseded bool `json:"superseded"`
	// CommandWaiting means that only the order's attempt keeps a higher command from running, which was issued at least 1 s later.
	CommandWaiting bool `json:"command_waiting,omitempty"`
}

// PollSupersession waits for up to waitTime, rounded up to seconds, until a field of the result is true for the order id.
// CommandWaiting requires includesCommands. It may be called beside Next.
func (c *Consumer) PollSupersession(ctx context.Context, id string, waitTime time.Duration, includesCommands bool) (response Supersession, err error) {
	err = c.retryRequest(ctx, func(used opening) error {
		path := fmt.Sprintf("%s&id=%s&wait_s=%.0f", c.buildPath("supersession", used), url.QueryEscape(id), math.Ceil(max(waitTime, 0).Seconds()))
		if includesCommands {
			path += "&commands=1"
		}
		return c.client.Call(ctx, http.MethodGet, path, nil, &response)
	})
	return response, err
}

func (c *Consumer) querySubjects(ctx context.Context, parameter, value string) (list SubjectList, err error) {
	err = c.retryRequest(ctx, func(used opening) error {
		path := fmt.Sprintf("%s&%s=%s", c.buildPath("subjects", used), parameter, url.QueryEscape(value))
		return c.client.Call(ctx, http.MethodGet, path, nil, &list)
	})
	return list, err
}

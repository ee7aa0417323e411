package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// SubjectList tells a bridge which order of each subject its receiver should hold.
type SubjectList struct {
	// Revision changes whenever Subjects may have. It is empty while a subject is SubjectPending.
	Revision string          `json:"revision"`
	Subjects []SubjectStatus `json:"subjects"`
	// MarkedCommands is set only by Consumer.ListSubjects without a known revision.
	MarkedCommands []MarkedCommand `json:"marked_commands,omitempty"`
}

// MarkedCommand is a one-shot command of the last 24 hours that was acknowledged with an Acknowledgement.Marker, and has not failed.
type MarkedCommand struct {
	ID      string `json:"id"`
	Subject string `json:"subject"`
	Marker  uint64 `json:"marker"`
	Applied bool   `json:"applied,omitempty"`
	// Last means that the consumer has got no order of the subject after this one.
	Last bool `json:"last,omitempty"`
}

// SubjectStatus describes the current order of a subject for one consumer.
type SubjectStatus struct {
	Subject string `json:"subject"`
	// ID is empty if no order is current any more.
	ID string `json:"id"`
	// Rank is that of the cursor, and Fence is Delivery.Fence.
	Rank  string `json:"rank,omitempty"`
	Fence int64  `json:"fence"`
	// State is SubjectAcknowledged, SubjectPending or SubjectVoid.
	State string `json:"state"`
	// HasPredecessor, with SubjectVoid, means that the consumer may have got another order that is unexpired and was not replaced.
	HasPredecessor bool `json:"has_predecessor,omitempty"`
	// HasLaterCommand means that a one-shot command has followed the order, which is unexpired.
	HasLaterCommand bool `json:"has_later_command,omitempty"`
	// Marked means that the order is acknowledged, and that it or an earlier setpoint of any subject had an Acknowledgement.Marker.
	Marked bool `json:"marked,omitempty"`
	// Delivery is set only by Consumer.GetSubject, with SubjectAcknowledged, unless a one-shot command of the subject has followed. Its Attempt is 2.
	Delivery *Delivery `json:"delivery,omitempty"`
}

// The values of SubjectStatus.State.
const (
	// SubjectAcknowledged means that the consumer has acknowledged the order, and that it is still valid.
	SubjectAcknowledged = "acknowledged"
	// SubjectPending means that the order is unacknowledged or held, or that its successor is arriving.
	SubjectPending = "pending"
	// SubjectVoid means that the order has failed, has expired or is otherwise skipped.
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

func (c *Consumer) querySubjects(ctx context.Context, parameter, value string) (list SubjectList, err error) {
	err = c.retryRequest(ctx, func(used opening) error {
		path := fmt.Sprintf("%s&%s=%s", c.buildPath("subjects", used), parameter, url.QueryEscape(value))
		return c.client.Call(ctx, http.MethodGet, path, nil, &list)
	})
	return list, err
}

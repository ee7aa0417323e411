package client

import (
	"context"
)

// RotationRequest publishes a rotation, and decides the fate of the orders that the peer holds and the rotation omits.
type RotationRequest struct {
	// Rotation and each of Supplements is a text-armored, fully signed record.
	Rotation string `json:"rotation"`
	// Supplements holds supplements and revocations of the incoming generation, which take effect together with the rotation.
	Supplements []string `json:"supplements,omitempty"`
	// AbandonOrders accepts the rotation although Supplements do not adopt all those orders.
	AbandonOrders bool `json:"abandon_orders,omitempty"`
}

// UnsealedReport describes an order that missed the seal of a rotation, and that another device says it has delivered.
// Its signatures are valid, but removed keys could have made them.
type UnsealedReport struct {
	ID         string    `json:"id"`
	Subject    string    `json:"subject"`
	Generation uint32    `json:"generation"`
	IssuedAt   Timestamp `json:"issued_at"`
	Signers    []string  `json:"signers"`
	// Reporter and ReporterKey identify the device that signed the report.
	Reporter    string `json:"reporter"`
	ReporterKey string `json:"reporter_key"`
	// Envelope holds the order's header and signatures; see record.DecodeEnvelope.
	Envelope []byte `json:"envelope"`
}

// PublishRotation is Publish for a rotation that omits orders which the peer holds. Publish refuses such a rotation.
func (c *Client) PublishRotation(ctx context.Context, request RotationRequest) (PublishResult, error) {
	return c.publish(ctx, "/v1/rotations", request)
}

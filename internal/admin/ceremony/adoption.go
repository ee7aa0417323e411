package ceremony

import (
	"fmt"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/record"
)

// Candidate is an order that a supplement may adopt. Exactly one of File and Reported is set.
type Candidate struct {
	File *record.File
	// Reported is all that is known of an order that another device claims to have delivered.
	Reported *record.Envelope
}

// Adoption collects the verified orders for a supplement.
type Adoption struct {
	// Chain ends with the generation that signs the supplement.
	Chain      *record.Chain
	Candidates map[record.OrderID]Candidate

	published *record.Chain
	rotation  *record.File
}

// NewAdoption starts an adoption by the head of chain or, unless rotation is nil, by the generation
// that this fully signed and unpublished rotation starts.
func NewAdoption(chain *record.Chain, rotation *record.File) (*Adoption, error) {
	adoption := &Adoption{Chain: chain, Candidates: map[record.OrderID]Candidate{}, published: chain, rotation: rotation}
	if rotation == nil {
		return adoption, nil
	}
	if rotation.Rotation() == nil {
		return nil, fmt.Errorf("the record is of type %s, expected a rotation", rotation.Type())
	}
	encoded, err := chain.VerifyFile(rotation, nil)
	if err == nil {
		adoption.Chain, err = chain.Extend(encoded, nil)
	}
	return adoption, err
}

// AddFile adds a signed order of an earlier generation.
func (a *Adoption) AddFile(order *record.File) error {
	if _, err := a.Chain.VerifyOrderFile(order, nil); err != nil {
		return err
	}
	if order.Generation() == a.Chain.Generation() {
		return fmt.Errorf("the order is of the newest generation %d and needs no supplement; publish it, or update the chain file", order.Generation())
	}
	a.Candidates[record.OrderID(order.ID())] = Candidate{File: order}
	return nil
}

// AddHeldOrders adds the peer's orders that the rotation would strand or, without one, that have missed a seal.
func (a *Adoption) AddHeldOrders(snapshot *daemon.Snapshot) error {
	if err := checkSource(a.published, snapshot); err != nil {
		return err
	}
	ids := snapshot.Authority.ListUnsealedOrders()
	if a.rotation != nil {
		ids = snapshot.Authority.ListStrandedOrders(a.rotation)
	}
	for _, id := range ids {
		if a.Candidates[id].File != nil {
			continue
		}
		_, order, err := snapshot.ReadOrder(id)
		if err != nil {
			return fmt.Errorf("%w; give its file too, or use another peer", err)
		}
		a.Candidates[id] = Candidate{File: order}
	}
	return nil
}

// AddReports adds the reported orders that are not candidates yet.
func (a *Adoption) AddReports(reports []client.UnsealedReport) error {
	for _, report := range reports {
		envelope, err := VerifyEnvelope(a.Chain, report.Envelope)
		if err != nil {
			return fmt.Errorf("report of %q: %w", report.Reporter, err)
		}
		if a.Candidates[envelope.ID()].File == nil {
			a.Candidates[envelope.ID()] = Candidate{Reported: envelope}
		}
	}
	return nil
}

// VerifyEnvelope decodes an envelope and checks its signatures.
func VerifyEnvelope(chain *record.Chain, encoded []byte) (*record.Envelope, error) {
	envelope, err := record.DecodeEnvelope(chain.NetworkID(), encoded)
	if err == nil {
		_, err = chain.VerifyEnvelope(envelope, nil)
	}
	return envelope, err
}

// Package audit decides offline whether records are authorized, and exports the
// evidence in forms that need no peer and, for signatures, no Quorumcast.
package audit

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"marrowbasin.example/quorumcast/record"
)

// Standing says why a record with enough valid signatures is authorized.
type Standing string

// The standings.
const (
	// StandingCurrent is that of a record of the chain's newest generation.
	StandingCurrent Standing = "current"
	// StandingSealed is that of an order that the next rotation sealed.
	StandingSealed Standing = "sealed"
	// StandingAdopted is that of an order that a later generation adopted.
	StandingAdopted Standing = "adopted"
	// StandingInChain is that of a rotation that the chain contains.
	StandingInChain Standing = "in_chain"
)

// Evidence is a chain together with what it only commits to: seal pages and
// the supplements of its newest generation.
type Evidence struct {
	chain *record.Chain
	// pages is indexed by the hash under which a rotation commits to the page.
	pages   map[record.Hash]record.Page
	adopted map[record.OrderID]bool
}

// NewEvidence returns evidence that consists of chain alone.
func NewEvidence(chain *record.Chain) *Evidence {
	return &Evidence{chain: chain, pages: map[record.Hash]record.Page{}, adopted: map[record.OrderID]bool{}}
}

// addPage adds a seal page. A page that no rotation commits to has no effect.
func (e *Evidence) addPage(page record.Page) { e.pages[sha256.Sum256(page)] = page }

// AddRecord verifies a rotation or supplement, and adds the orders that it lists.
func (e *Evidence) AddRecord(file *record.File) error {
	if _, err := e.Verify(file); err != nil {
		return err
	}
	switch file.Type() {
	case record.TypeRotation:
		for _, page := range file.Pages()[record.SetSeal] {
			e.addPage(page)
		}
	case record.TypeSupplement:
		e.adoptOrders(file.Amendment().AdoptedOrders)
	default:
		return fmt.Errorf("the record is of type %s, expected a rotation or a supplement", file.Type())
	}
	return nil
}

func (e *Evidence) adoptOrders(ids []record.OrderID) {
	for _, id := range ids {
		e.adopted[id] = true
	}
}

// Verify returns nil if a peer with the same chain would accept the record's
// authority. Signatures of a superseded generation are not enough, because
// removed keys can still make them.
func (e *Evidence) Verify(file *record.File) (Standing, error) {
	if _, err := e.chain.VerifyFile(file, nil); err != nil {
		return "", err
	}
	return e.findStanding(file)
}

// findStanding is Verify for a record whose signatures have been verified.
func (e *Evidence) findStanding(file *record.File) (Standing, error) {
	next := e.chain.At(file.Generation() + 1)
	switch {
	case next == nil:
		return StandingCurrent, nil
	case file.Header() != nil:
		return e.findOrder(record.OrderID(file.ID()), file.IssuedAt(), next)
	case file.Rotation() == nil:
		return "", fmt.Errorf("%w: the %s is of generation %d, the current one is %d", record.ErrSuperseded, file.Type(), file.Generation(), e.chain.Generation())
	case next.Hash != file.ID():
		return "", fmt.Errorf("fork: the chain has rotation %s to generation %d, and this is another, %s; do not publish it, and tell every administrator",
			next.Hash, next.Number, file.ID())
	}
	return StandingInChain, nil
}

func (e *Evidence) findOrder(id record.OrderID, issuedAt int64, sealer *record.Generation) (Standing, error) {
	if e.adopted[id] || e.chain.IsAdopted(id) {
		return StandingAdopted, nil
	}
	cause := errNotSealed
	// A later rotation seals the adopted orders that its own list has no room for.
	for _, generation := range e.chain.ListGenerations()[sealer.Number-1:] {
		seal := generation.Rotation.Seal
		if index := seal.FindPage(record.NewSealEntry(id, issuedAt)); index >= 0 {
			if page, isKnown := e.pages[seal[index].Hash]; !isKnown {
				cause = ErrSealUnknown
			} else if page.Contains(id) {
				return StandingSealed, nil
			}
		}
	}
	return "", fmt.Errorf("order %s is signed by the superseded generation %d: %w", id, sealer.Number-1, cause)
}

// Reasons why an order of a superseded generation is not authorized.
var (
	ErrSealUnknown = errors.New("it is valid only if the next rotation sealed it, and that page of the seal is not available")
	errNotSealed   = errors.New("the next rotation did not seal it, so peers refuse it unless a supplement adopts it")
)

package ceremony

import (
	"bufio"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

// MaxEvidenceSize bounds a file of evidence. It allows 4 KiB for each entry of the largest seal.
const MaxEvidenceSize = math.MaxInt32

// Each line of a file of evidence has one of these labels, a space, and a wire form in Base64.
const (
	labelPage      = "page"
	labelAmendment = "amendment"
	labelEnvelope  = "envelope"
)

// envelopeChunkLength is the number of envelopes that are verified in parallel.
const envelopeChunkLength = 1024

// Evidence is what the outgoing generation has authorized of a rotation's lists, which hold only hashes and keys.
// Its file needs no trust, since ParseEvidence verifies each element against the chain.
type Evidence struct {
	chain *record.Chain
	pages map[record.Hash]record.Page
	// isSigned has the orders of the outgoing generation, and isAdopted those that its supplements list.
	isSigned, isAdopted map[record.OrderID]bool
	isRevoked           map[record.DeviceKey]bool
}

// NewEvidence returns the evidence that chain itself holds.
func NewEvidence(chain *record.Chain) *Evidence {
	return &Evidence{chain, map[record.Hash]record.Page{}, map[record.OrderID]bool{}, map[record.OrderID]bool{}, map[record.DeviceKey]bool{}}
}

// ExportEvidence returns the file of evidence for draft, which NewDraft has made from snapshot.
func ExportEvidence(snapshot *daemon.Snapshot, draft *record.RotationDraft) (content []byte, err error) {
	appendLine := func(label string, encoded []byte) {
		content = append(base64.StdEncoding.AppendEncode(append(append(content, label...), ' '), encoded), '\n')
	}
	if previous := snapshot.Chain().Head().Rotation; previous != nil {
		for _, page := range snapshot.Authority.ListDevicePages() {
			hash := record.Hash(sha256.Sum256(page))
			if slices.ContainsFunc(previous.RevokedDevices, func(descriptor record.PageDescriptor) bool { return descriptor.Hash == hash }) {
				appendLine(labelPage, page)
			}
		}
	}
	for _, amendment := range snapshot.Authority.ListAmendments() {
		if amendment.Generation == snapshot.Chain().Generation() {
			appendLine(labelAmendment, amendment.Encode())
		}
	}
	isAdopted := map[record.OrderID]bool{}
	for _, id := range snapshot.Authority.Status().AdoptedOrders {
		isAdopted[id] = true
	}
	for _, entry := range draft.SealedOrders {
		if isAdopted[entry.Value] {
			continue
		}
		envelope, _, err := snapshot.Store.ReadOrder(entry.Value)
		if err != nil {
			return nil, fmt.Errorf("the signers need the signatures of each sealed order: %w; draft at a witness or an operator's peer without a disk cap", err)
		}
		appendLine(labelEnvelope, envelope)
	}
	return content, nil
}

// ParseEvidence reads the result of ExportEvidence, and verifies it against the head of chain.
func ParseEvidence(chain *record.Chain, input io.Reader) (*Evidence, error) {
	evidence, scanner := NewEvidence(chain), bufio.NewScanner(input)
	scanner.Buffer(nil, 2*record.MaxSignedSize)
	var envelopes [][]byte
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		label, text, _ := strings.Cut(strings.TrimSpace(scanner.Text()), " ")
		encoded, err := base64.StdEncoding.DecodeString(text)
		switch {
		case err != nil || label == "":
		case label == labelPage:
			evidence.addPage(encoded)
		case label == labelAmendment:
			err = evidence.addAmendment(encoded)
		case label == labelEnvelope:
			if envelopes = append(envelopes, encoded); len(envelopes) == envelopeChunkLength {
				err, envelopes = evidence.addEnvelopes(envelopes), nil
			}
		default:
			err = fmt.Errorf("unknown label %.20q", label)
		}
		if err != nil {
			return nil, fmt.Errorf("up to line %d: %w", lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, err
	}
	return evidence, evidence.addEnvelopes(envelopes)
}

// addPage keeps only the pages of the previous rotation's revoked devices.
func (e *Evidence) addPage(page record.Page) {
	hash := record.Hash(sha256.Sum256(page))
	if slices.ContainsFunc(e.getPreviousRevoked(), func(descriptor record.PageDescriptor) bool { return descriptor.Hash == hash }) {
		e.pages[hash] = page
	}
}

func (e *Evidence) getPreviousRevoked() record.PagedSet {
	if previous := e.chain.Head().Rotation; previous != nil {
		return previous.RevokedDevices
	}
	return nil
}

func (e *Evidence) addAmendment(encoded []byte) error {
	amendment, err := record.DecodeAmendment(e.chain.NetworkID(), encoded)
	if err != nil {
		return err
	} else if err := e.chain.VerifyAmendment(amendment, nil); err != nil {
		return err
	}
	for _, key := range amendment.RevokedDevices {
		e.isRevoked[key] = true
	}
	for _, id := range amendment.AdoptedOrders {
		e.isAdopted[id] = true
	}
	return nil
}

func (e *Evidence) addEnvelopes(encoded [][]byte) error {
	envelopes, err := parallel.Map(encoded, func(encoded []byte) (*record.Envelope, error) { return VerifyEnvelope(e.chain, encoded) })
	if err != nil {
		return err
	}
	for _, envelope := range envelopes {
		if envelope.Header().Generation == e.chain.Generation() { // Removed keys can still sign for an earlier one.
			e.isSigned[envelope.ID()] = true
		}
	}
	return nil
}

// CheckOrders returns an error if rotation seals or adopts an order that the outgoing generation has neither signed nor adopted.
func (e *Evidence) CheckOrders(rotation *record.File) error {
	for _, id := range slices.Concat(ListSetValues[record.OrderID](rotation, record.SetSeal), rotation.Rotation().AdoptedOrders) {
		if !e.isSigned[id] && !e.isAdopted[id] && !e.chain.IsAdopted(id) {
			return fmt.Errorf("the rotation keeps order %s valid, but nothing shows that generation %d has signed or adopted it", id, e.chain.Generation())
		}
	}
	return nil
}

// CheckRevokedDevices returns the keys that rotation revokes without a revocation in the evidence. Such a key is legitimate
// if the previous rotation omitted its revocation. It returns an error if rotation may readmit a key.
func (e *Evidence) CheckRevokedDevices(rotation *record.File) (unprovenKeys []record.DeviceKey, err error) {
	keys := ListSetValues[record.DeviceKey](rotation, record.SetRevokedDevices)
	entries, isListed := make([]record.SetEntry, len(keys)), map[record.DeviceKey]bool{}
	for index, key := range keys {
		entries[index].Value, isListed[key] = key, true
	}
	expected, pages := record.NewPagedSet(entries)
	if !slices.Equal(expected, rotation.Rotation().RevokedDevices) {
		return nil, fmt.Errorf("%w: the pages of the revoked devices have wrong bounds, so peers may not find a key", record.ErrMalformed)
	}
	for _, page := range pages {
		e.addPage(page)
	}
	wasRevoked := map[record.DeviceKey]bool{}
	for _, descriptor := range e.getPreviousRevoked() {
		page := e.pages[descriptor.Hash]
		if page == nil {
			return nil, fmt.Errorf("nothing shows that the rotation keeps the %d revoked devices of the previous one", e.getPreviousRevoked().Count())
		}
		for index := range page.Len() {
			key := record.DeviceKey(page.At(index))
			if wasRevoked[key] = true; !isListed[key] {
				return nil, fmt.Errorf("the rotation omits device key %s, which the previous one revokes", key)
			}
		}
	}
	return slices.DeleteFunc(keys, func(key record.DeviceKey) bool { return wasRevoked[key] || e.isRevoked[key] }), nil
}

// ListSetValues returns the values of the set of rotation at index, as in record.Rotation.ListSets.
func ListSetValues[T ~[32]byte](rotation *record.File, index int) (values []T) {
	for _, page := range rotation.Pages()[index] {
		for valueIndex := range page.Len() {
			values = append(values, page.At(valueIndex))
		}
	}
	return values
}

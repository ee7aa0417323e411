package ceremony

import (
	"errors"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/admin/attestation"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

const (
	// DefaultConfirmationCount peers hold a rotation before old keys are erased,
	// so that it survives the loss of two disks.
	DefaultConfirmationCount = 3
	// MaxConfirmationSize admits the pages of a million retired certificates.
	MaxConfirmationSize = 64 << 20

	confirmationNamespace = "quorumcast-confirmation"
)

// confirmation is a device's statement that its disk holds a chain and an order
// of that chain's newest generation. The order proves, without trust in the
// device, that the generation's keys are in working hands.
type confirmation struct {
	Generation uint32      `json:"generation"`
	Head       record.Hash `json:"head"`
	Envelope   []byte      `json:"envelope"`
	// Pages and Revocations are what the device holds of the administrators' exclusions. They need no trust in it either.
	Pages       []record.Page `json:"pages,omitempty"`
	Revocations [][]byte      `json:"revocations,omitempty"`
}

// Confirm returns the signed confirmation of the peer in directory, and the
// generation that it confirms.
func Confirm(directory datadir.Directory) (content []byte, generation uint32, err error) {
	identity, err := directory.LoadIdentity()
	if err != nil {
		return nil, 0, err
	}
	snapshot, err := daemon.OpenSnapshot(directory)
	if err != nil {
		return nil, 0, err
	}
	defer snapshot.Close()
	status := snapshot.Authority.Status()
	if err := checkPeer(status); err != nil {
		return nil, 0, err
	}
	if status.Generation == 1 {
		return nil, 0, errors.New("the peer is at generation 1; publish the rotation, and wait until it arrives")
	}
	if status.MissingPageCount > 0 {
		return nil, 0, fmt.Errorf("the peer is still fetching %d pages of the rotation; wait until it is synchronized", status.MissingPageCount)
	}
	statement := confirmation{Generation: status.Generation, Head: status.HeadHash, Pages: snapshot.Authority.ListDevicePages()}
	for _, amendment := range snapshot.Authority.ListAmendments() {
		if len(amendment.RevokedDevices) > 0 {
			statement.Revocations = append(statement.Revocations, amendment.Encode())
		}
	}
	for entry := range iterateBranchEntries(snapshot) {
		if entry.Generation == status.Generation && entry.State == store.StateStored {
			envelope, _, err := snapshot.ReadOrder(entry.ID)
			if errors.Is(err, store.ErrDamaged) {
				continue
			} else if err != nil {
				return nil, 0, err
			}
			statement.Envelope = envelope.Encode()
			content, err = attestation.Sign(identity, confirmationNamespace, statement)
			return content, status.Generation, err
		}
	}
	return nil, 0, fmt.Errorf("the peer has delivered no order of generation %d; sign and publish one, such as a drill, to prove that the new keys work", status.Generation)
}

// Erasure collects the evidence that one former administrator key may be erased.
type Erasure struct {
	// Owner held the key until the rotation to DroppedAt.
	Owner     string
	DroppedAt uint32
	// Devices have confirmed that rotation. Their keys and serials are distinct.
	Devices []*record.Certificate

	chain    *record.Chain
	registry *attestation.Registry
}

// NewErasure refuses a key that chain still needs, or has never listed.
func NewErasure(chain *record.Chain, key record.PublicKey) (*Erasure, error) {
	for _, generation := range slices.Backward(chain.ListGenerations()) {
		index := generation.FindAdministrator(key)
		if index < 0 {
			continue
		}
		owner := generation.Administrators[index].Name
		if generation == chain.Head() {
			return nil, fmt.Errorf("key %s of %q belongs to the current generation %d, and the fleet needs it; if a published rotation replaced it, update the chain file with 'quorumcast chain export'",
				key.Fingerprint(), owner, generation.Number)
		}
		return &Erasure{Owner: owner, DroppedAt: generation.Number + 1, chain: chain, registry: attestation.NewRegistry(chain)}, nil
	}
	return nil, fmt.Errorf("key %s was never an administrator's in this chain, so it may be a new key or serve another network", key.Fingerprint())
}

// AddConfirmation verifies a result of Confirm. A device counts once.
func (e *Erasure) AddConfirmation(content []byte) error {
	var statement confirmation
	device, err := attestation.Verify(e.chain, confirmationNamespace, content, &statement)
	switch {
	case err != nil:
		return err
	case statement.Generation > e.chain.Generation():
		return fmt.Errorf("%w: %q is at generation %d, the chain ends at %d", record.ErrUnknownGeneration, device.Name, statement.Generation, e.chain.Generation())
	case !e.chain.Contains(statement.Generation, statement.Head):
		return fmt.Errorf("fork: %q has rotation %s to generation %d, which is not in this chain; keep the old keys and tell every administrator",
			device.Name, statement.Head, statement.Generation)
	case statement.Generation < e.DroppedAt:
		return fmt.Errorf("%q confirms generation %d, which still uses this key; get a confirmation of generation %d", device.Name, statement.Generation, e.DroppedAt)
	}
	envelope, err := VerifyEnvelope(e.chain, statement.Envelope)
	if err != nil {
		return err
	}
	if generation := envelope.Header().Generation; generation != statement.Generation {
		return fmt.Errorf("%q presents an order of generation %d, expected %d", device.Name, generation, statement.Generation)
	}
	if err := e.checkDevices(device, &statement); err != nil {
		return err
	}
	if !slices.ContainsFunc(e.Devices, func(other *record.Certificate) bool {
		return other.DeviceKey == device.DeviceKey || other.Serial == device.Serial
	}) {
		e.Devices = append(e.Devices, device)
	}
	return nil
}

// checkDevices refuses device, or an earlier one, if any confirmation shows that peers refuse it.
func (e *Erasure) checkDevices(device *record.Certificate, statement *confirmation) error {
	e.registry.AddPages(statement.Pages...)
	for _, encoded := range statement.Revocations {
		if err := e.registry.AddRevocationOf(statement.Generation, encoded); err != nil {
			return err
		}
	}
	if !e.registry.CanDecideRevocation(statement.Generation, device.DeviceKey) {
		return fmt.Errorf("the confirmation of %q lacks the rotation's revoked devices; create it again with this release", device.Name)
	}
	if !e.registry.CanDecideRevocation(e.chain.Generation(), device.DeviceKey) {
		return fmt.Errorf("%q confirms generation %d, and the rotation to generation %d may revoke it; get a new confirmation", device.Name, statement.Generation, e.chain.Generation())
	}
	for _, certificate := range append(slices.Clip(e.Devices), device) {
		if err := e.registry.CheckDevice(certificate); err != nil {
			return fmt.Errorf("the confirmation of %q, key %s, does not count: %w", certificate.Name, certificate.DeviceKey, err)
		}
	}
	return nil
}

package audit

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/attestation"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

const (
	deliveriesNamespace = "quorumcast-deliveries"
	// maxDeliveriesSize holds the deliveries of about twenty years.
	maxDeliveriesSize = 512 << 20
)

// deliveryLog is a device's signed statement of its whole log.
type deliveryLog struct {
	ExportedAt client.Timestamp `json:"exported_at"`
	Deliveries []delivery       `json:"deliveries"`
	// Authority is nil in a log of an earlier release.
	Authority *knownAuthority `json:"authority,omitempty"`
}

// knownAuthority is what the device knew of the chain at the export. An archive that lacks any of it has lost files.
type knownAuthority struct {
	Generation uint32        `json:"generation"`
	Head       record.Hash   `json:"head"`
	Amendments []record.Hash `json:"amendments,omitempty"`
	// RevokedDevices also has the keys that a rotation has omitted, whose revocations the device no longer holds.
	RevokedDevices []record.DeviceKey `json:"revoked_devices,omitempty"`
}

type delivery struct {
	Sequence    uint64           `json:"sequence"`
	ID          record.OrderID   `json:"id"`
	DeliveredAt client.Timestamp `json:"delivered_at"`
	// IsTruncated means that the entry was retired before any export, so that ID has only its first store.RetiredIDSize bytes.
	IsTruncated bool `json:"truncated,omitempty"`
	// IsArchived is false if the order was pruned or damaged before any export.
	IsArchived bool `json:"archived"`
	// IsSealed is true if the device knew a later generation, and still accepted the order.
	IsSealed bool `json:"sealed,omitempty"`
	// IsBackdated is true if the order precedes its seal, and the device knows that it was not delivered before the rotation.
	IsBackdated bool `json:"backdated,omitempty"`
	// IsAbandoned is true for an order of a branch that a pin abandoned. The archive's chain cannot verify it.
	IsAbandoned bool `json:"abandoned,omitempty"`
}

// continueLog reports whether l starts with the deliveries of earlier. If so, l takes over what earlier says about their orders.
func (l *deliveryLog) continueLog(earlier *deliveryLog) bool {
	if !slices.EqualFunc(earlier.Deliveries, l.Deliveries[:min(len(earlier.Deliveries), len(l.Deliveries))], func(first, second delivery) bool {
		if first.IsTruncated || second.IsTruncated {
			copy(first.ID[store.RetiredIDSize:], second.ID[store.RetiredIDSize:])
		}
		return first.Sequence == second.Sequence && first.ID == second.ID && first.DeliveredAt.Equal(second.DeliveredAt.Time)
	}) {
		return false
	}
	for index, entry := range earlier.Deliveries {
		current := &l.Deliveries[index]
		if current.IsTruncated {
			*current = entry
		}
		current.IsArchived, current.IsSealed = current.IsArchived || entry.IsArchived, current.IsSealed || entry.IsSealed
	}
	return true
}

// selectLogPath returns the path of the device's earlier statement that log continues, or else an unused one.
// A wiped or restored disk therefore replaces no statement.
func (e *exporter) selectLogPath(chain *record.Chain, log *deliveryLog) (string, error) {
	first, _ := e.snapshot.Store.ReadIdentity(1)
	stem := filepath.Join(e.archive, deliveriesName, fmt.Sprintf("%d-%.8x", e.snapshot.Certificate.Serial, sha256.Sum256([]byte(first.Cursor()))))
	for path, number := stem+".json", 2; ; path, number = fmt.Sprintf("%s-%d.json", stem, number), number+1 {
		content, err := readRegularFile(path, maxDeliveriesSize)
		if errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if err != nil {
			return "", err
		}
		var earlier deliveryLog
		device, err := attestation.Verify(chain, deliveriesNamespace, content, &earlier)
		if err == nil && device.DeviceKey == e.snapshot.Certificate.DeviceKey && log.continueLog(&earlier) {
			return path, nil
		}
	}
}

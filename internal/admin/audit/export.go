package audit

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/attestation"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// The layout of an archive. docs/audit.md describes it.
const (
	chainName      = "chain"
	ordersName     = "orders"
	sealsName      = "seals"
	amendmentsName = "amendments"
	deliveriesName = "deliveries"
	orderSuffix    = ".order"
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
}

type delivery struct {
	Sequence    uint64           `json:"sequence"`
	ID          record.OrderID   `json:"id"`
	DeliveredAt client.Timestamp `json:"delivered_at"`
	// IsArchived is false if the order was pruned or damaged before any export.
	IsArchived bool `json:"archived"`
}

// ExportResult counts the orders of one peer's log.
type ExportResult struct {
	Network record.NetworkID
	// AddedCount orders are new in the archive, and UnavailableCount are neither there nor readable.
	DeliveryCount, AddedCount, UnavailableCount int
}

type exporter struct {
	archive        string
	snapshot       *daemon.Snapshot
	authorityMutex sync.Mutex
	addedCount     atomic.Int64
}

// Export adds a peer's chain, orders and delivery log to the directory archive.
// It removes nothing, so that repeated exports outlast the peer's retention.
func Export(directory datadir.Directory, archive string, now time.Time) (ExportResult, error) {
	identity, err := directory.LoadIdentity()
	if err != nil {
		return ExportResult{}, err
	}
	snapshot, err := daemon.OpenSnapshot(directory)
	if err != nil {
		return ExportResult{}, err
	}
	defer snapshot.Close()
	e := &exporter{archive: archive, snapshot: snapshot}
	if err := e.exportChain(); err != nil {
		return ExportResult{}, err
	}
	log := deliveryLog{ExportedAt: client.Timestamp{Time: now}, Deliveries: make([]delivery, snapshot.Store.LastSequence())}
	if err := safefile.ReplaceAll(len(log.Deliveries), fileMode, func(index int) (string, []byte, error) {
		entry, _ := snapshot.Store.GetEntry(uint64(index) + 1)
		return e.prepareOrder(entry, &log.Deliveries[index])
	}); err != nil {
		return ExportResult{}, err
	}
	if err := e.exportAuthority(); err != nil {
		return ExportResult{}, err
	}
	content, err := attestation.Sign(identity, deliveriesNamespace, log)
	if err != nil {
		return ExportResult{}, err
	}
	result := ExportResult{Network: snapshot.Chain().NetworkID(), DeliveryCount: len(log.Deliveries), AddedCount: int(e.addedCount.Load())}
	for _, described := range log.Deliveries {
		if !described.IsArchived {
			result.UnavailableCount++
		}
	}
	// The first cursor identifies the log, so a wiped disk does not replace the earlier statement.
	first, _ := snapshot.Store.GetEntry(1)
	name := fmt.Sprintf("%d-%.8x.json", identity.Certificate.Serial, sha256.Sum256([]byte(first.Cursor())))
	return result, safefile.Replace(filepath.Join(archive, deliveriesName, name), content, fileMode)
}

func (e *exporter) exportChain() error {
	chain, path := e.snapshot.Chain(), filepath.Join(e.archive, chainName)
	archived, err := safefile.Parse(path, record.MaxFileSize, record.ParseChain)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case archived.Contains(chain.Generation(), chain.HeadHash()):
		chain = archived
	case !chain.Contains(archived.Generation(), archived.HeadHash()):
		return fmt.Errorf("%s is of another network or branch than the peer's chain; export into another directory", path)
	}
	for _, name := range []string{ordersName, sealsName, amendmentsName, deliveriesName} {
		if err := safefile.MakeDirectory(filepath.Join(e.archive, name), directoryMode); err != nil {
			return err
		}
	}
	return safefile.Replace(path, chain.Armor(), fileMode)
}

// prepareOrder describes entry in described. It returns the file to add to the archive, or an empty path.
func (e *exporter) prepareOrder(entry store.Entry, described *delivery) (path string, content []byte, err error) {
	path = filepath.Join(e.archive, ordersName, entry.ID.String()+orderSuffix)
	_, err = os.Stat(path)
	*described = delivery{entry.Sequence, entry.ID, client.NewTimestamp(entry.DeliveredAt), err == nil}
	if entry.State != store.StateStored || (described.IsArchived && entry.Generation == e.snapshot.Chain().Generation()) {
		return "", nil, nil
	}
	envelope, file, err := e.snapshot.ReadOrder(entry.ID)
	if errors.Is(err, store.ErrPruned) || errors.Is(err, store.ErrDamaged) {
		return "", nil, nil
	} else if err != nil {
		return "", nil, err
	}
	// This rebuilds the order's seal page if the peer has released it. Verify reports the outcome.
	e.authorityMutex.Lock()
	_ = e.snapshot.Authority.CheckSealed(envelope)
	e.authorityMutex.Unlock()
	if described.IsArchived {
		return "", nil, nil
	}
	described.IsArchived = true
	e.addedCount.Add(1)
	return path, file.Armor(), nil
}

// exportAuthority writes what the chain only commits to, under names that derive from the content.
func (e *exporter) exportAuthority() error {
	contents := map[string][]byte{}
	for _, page := range e.snapshot.Authority.ListSealPages() {
		contents[filepath.Join(sealsName, record.Hash(sha256.Sum256(page)).String())] = page
	}
	for _, amendment := range e.snapshot.Authority.ListAmendments() {
		contents[filepath.Join(amendmentsName, amendment.ID().String())] = amendment.Encode()
	}
	for name, content := range contents {
		if err := safefile.Replace(filepath.Join(e.archive, name), content, fileMode); err != nil {
			return err
		}
	}
	return nil
}

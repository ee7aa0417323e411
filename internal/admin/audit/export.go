package audit

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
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

// The layout of an archive:
//
//   - chain, and orders/ID.order for each order with its payload and signatures.
//   - seals/HASH, devices/HASH and amendments/ID, in wire form. Devices are the pages of retirements and revoked devices.
//   - receipts/ID-NONCE.json has the signed receipts of one survey, with their certificates.
//   - deliveries/SERIAL-LOG.json has one log's order IDs and delivery times, signed in deliveriesNamespace. Orders of an
//     abandoned branch are only listed, and those that were retired before any export only with a truncated ID.
const (
	chainName       = "chain"
	ordersName      = "orders"
	sealsName       = "seals"
	devicePagesName = "devices"
	amendmentsName  = "amendments"
	deliveriesName  = "deliveries"
	orderSuffix     = ".order"
)

// ExportResult counts the orders of one peer's log.
type ExportResult struct {
	Network record.NetworkID
	// AddedCount orders are new in the archive, and UnavailableCount are neither there nor readable.
	DeliveryCount, AddedCount, UnavailableCount int
	// AbandonedCount orders are of a branch that a pin abandoned, and are only listed.
	AbandonedCount int
	// RepairedCount files in the archive did not hold their orders, and were replaced.
	RepairedCount int
}

type exporter struct {
	archive        string
	snapshot       *daemon.Snapshot
	authorityMutex sync.Mutex
	addedCount     atomic.Int64
	repairedCount  atomic.Int64
}

// Export adds a peer's chain, orders and delivery log to the directory archive.
// It removes nothing, so that repeated exports outlast the peer's retention.
func Export(directory datadir.Directory, archive string, now time.Time) (ExportResult, error) {
	identity, err := directory.LoadIdentity()
	if err != nil {
		return ExportResult{}, err
	}
	if err := safefile.MakeDirectory(archive, directoryMode); err != nil {
		return ExportResult{}, err
	}
	lock, err := safefile.LockDirectory(filepath.Join(archive, chainName))
	if err != nil {
		return ExportResult{}, err
	}
	defer func() { _ = lock.Close() }() // It holds no data.
	snapshot, err := daemon.OpenSnapshot(directory)
	if err != nil {
		return ExportResult{}, err
	}
	defer snapshot.Close()
	e := &exporter{archive: archive, snapshot: snapshot}
	chain, err := e.exportChain()
	if err != nil {
		return ExportResult{}, err
	}
	log := deliveryLog{ExportedAt: client.Timestamp{Time: now}, Deliveries: make([]delivery, snapshot.Store.LastSequence())}
	for entry := range snapshot.Store.ReadRetired(1) {
		log.Deliveries[entry.Sequence-1] = delivery{Sequence: entry.Sequence, ID: entry.ID, DeliveredAt: client.NewTimestamp(entry.DeliveredAt), IsTruncated: true}
	}
	entries := slices.Collect(snapshot.Store.Entries(0))
	if err := safefile.ReplaceAll(len(entries), fileMode, func(index int) (string, []byte, error) {
		return e.prepareOrder(entries[index], &log.Deliveries[entries[index].Sequence-1])
	}); err != nil {
		return ExportResult{}, err
	}
	for index := range log.Deliveries {
		if entry, _ := snapshot.Store.GetEntry(uint64(index) + 1); log.Deliveries[index].IsArchived && entry.Generation < snapshot.Chain().Generation() {
			log.Deliveries[index].IsSealed, log.Deliveries[index].IsBackdated = snapshot.Authority.AssessForAudit(entry.ID)
		}
	}
	if err := e.exportAuthority(); err != nil {
		return ExportResult{}, err
	}
	log.Authority = &knownAuthority{Generation: snapshot.Chain().Generation(), Head: snapshot.Chain().HeadHash()}
	log.Authority.RevokedDevices = snapshot.Authority.Status().RevokedDevices
	for _, amendment := range snapshot.Authority.ListAmendments() {
		log.Authority.Amendments = append(log.Authority.Amendments, amendment.ID())
	}
	logPath, err := e.selectLogPath(chain, &log)
	if err != nil {
		return ExportResult{}, err
	}
	content, err := attestation.Sign(identity, deliveriesNamespace, log)
	if err != nil {
		return ExportResult{}, err
	}
	result := ExportResult{Network: snapshot.Chain().NetworkID(), DeliveryCount: len(log.Deliveries), AddedCount: int(e.addedCount.Load()), RepairedCount: int(e.repairedCount.Load())}
	for _, described := range log.Deliveries {
		if described.IsAbandoned {
			result.AbandonedCount++
		} else if !described.IsArchived {
			result.UnavailableCount++
		}
	}
	return result, safefile.Replace(logPath, content, fileMode)
}

// exportChain stores and returns the longer of the peer's and the archive's chain.
func (e *exporter) exportChain() (*record.Chain, error) {
	chain, path := e.snapshot.Chain(), filepath.Join(e.archive, chainName)
	archived, err := readArchivedChain(e.archive)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case archived.Contains(chain.Generation(), chain.HeadHash()):
		chain = archived
	case !chain.Contains(archived.Generation(), archived.HeadHash()):
		return nil, fmt.Errorf("%s is of another network or branch than the peer's chain; export into another directory", path)
	}
	for _, name := range []string{ordersName, sealsName, devicePagesName, amendmentsName, deliveriesName} {
		if err := safefile.MakeDirectory(filepath.Join(e.archive, name), directoryMode); err != nil {
			return nil, err
		}
	}
	return chain, safefile.Replace(path, chain.Armor(), fileMode)
}

// prepareOrder describes entry in described. It returns the file to add to the archive, or an empty path.
func (e *exporter) prepareOrder(entry store.Entry, described *delivery) (path string, content []byte, err error) {
	path = filepath.Join(e.archive, ordersName, entry.ID.String()+orderSuffix)
	_, err = os.Stat(path)
	*described = delivery{
		Sequence: entry.Sequence, ID: entry.ID, DeliveredAt: client.NewTimestamp(entry.DeliveredAt), IsArchived: err == nil, IsAbandoned: e.snapshot.IsAbandoned(entry.ID),
	}
	if described.IsAbandoned || entry.State != store.StateStored {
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
	switch content = file.Armor(); {
	case !described.IsArchived:
		described.IsArchived = true
		e.addedCount.Add(1)
	case e.isOrderFileIntact(path, entry.ID, content):
		return "", nil, nil
	default:
		e.repairedCount.Add(1)
	}
	return path, content, nil
}

// isOrderFileIntact reports whether path holds expected, or order id with other valid signatures.
func (e *exporter) isOrderFileIntact(path string, id record.OrderID, expected []byte) bool {
	content, err := readRegularFile(path, record.MaxFileSize)
	if err != nil || bytes.Equal(content, expected) {
		return err == nil
	}
	file, err := record.ParseFile(content)
	if err != nil || record.OrderID(file.ID()) != id {
		return false
	}
	_, err = e.snapshot.Chain().VerifyOrderFile(file, nil)
	return err == nil
}

// exportAuthority writes what the chain only commits to, under names that derive from the content.
func (e *exporter) exportAuthority() error {
	contents := map[string][]byte{}
	for name, pages := range map[string][]record.Page{sealsName: e.snapshot.Authority.ListSealPages(), devicePagesName: e.snapshot.Authority.ListDevicePages()} {
		for _, page := range pages {
			contents[filepath.Join(name, record.Hash(sha256.Sum256(page)).String())] = page
		}
	}
	for _, amendment := range e.snapshot.Authority.ListAmendments() {
		contents[filepath.Join(amendmentsName, amendment.ID().String())] = amendment.Encode()
	}
	names := slices.Collect(maps.Keys(contents))
	return safefile.ReplaceAll(len(names), fileMode, func(index int) (string, []byte, error) {
		return filepath.Join(e.archive, names[index]), contents[names[index]], nil
	})
}

package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/attestation"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// StandingAttested is that of an order that was past retention when its
// generation ended, so that no seal could list it, or whose seal page the peers had released
// before any export. That it was signed before the rotation rests on the signed delivery log of a device.
const StandingAttested Standing = "attested"

// Report is the result of VerifyArchive.
type Report struct {
	Network    record.NetworkID `json:"network_id"`
	Generation uint32           `json:"generation"`
	Head       record.Hash      `json:"head"`
	Logs       []LogReport      `json:"logs"`
	// Orders lists the authorized orders by rank.
	Orders []OrderReport `json:"orders"`
	// Surveys lists the verified receipts.
	Surveys []SurveyReport `json:"surveys,omitempty"`
	// Failures is empty if the archive is valid.
	Failures []string `json:"failures"`
}

// LogReport describes one device's verified delivery log.
type LogReport struct {
	Device        string           `json:"device"`
	DeviceKey     record.DeviceKey `json:"device_key"`
	ExportedAt    client.Timestamp `json:"exported_at"`
	DeliveryCount int              `json:"delivery_count"`
	// UnavailableCount orders had been pruned, damaged or abandoned before any export.
	UnavailableCount int `json:"unavailable_count"`
	// Exclusion says why peers refuse the device. Anyone who has its key could then have written the log.
	Exclusion string `json:"exclusion,omitempty"`
}

// OrderReport says who authorized one order, and where it was delivered.
type OrderReport struct {
	ID         record.OrderID   `json:"id"`
	Subject    string           `json:"subject"`
	IssuedAt   client.Timestamp `json:"issued_at"`
	Generation uint32           `json:"generation"`
	Version    int64            `json:"version"`
	Tombstone  bool             `json:"tombstone,omitempty"`
	Signers    []string         `json:"signers"`
	Standing   Standing         `json:"standing"`
	// DeliveredAt is by device name, and by that device's clock.
	DeliveredAt map[string]client.Timestamp `json:"delivered_at"`
	// UnverifiedDeliveredAt is DeliveredAt for the logs with an Exclusion.
	UnverifiedDeliveredAt map[string]client.Timestamp `json:"unverified_delivered_at,omitempty"`
}

func (r *OrderReport) getRank() record.Rank {
	return record.Rank{Generation: r.Generation, Version: r.Version, ID: r.ID}
}

// orderListing is what the delivery logs say about one archived order.
type orderListing struct {
	deliveredAt, unverifiedDeliveredAt map[string]client.Timestamp
	// attestedAt, the earliest delivery that is not backdated, and isSealed come from devices that were once valid, so that the replacement of an exporting peer does not invalidate its archive.
	attestedAt time.Time
	isSealed   bool
}

// addDelivery keeps the first delivery at each station.
func (l *orderListing) addDelivery(deviceName string, entry delivery, exclusion error, canAttest bool) {
	if l.deliveredAt == nil {
		l.deliveredAt, l.unverifiedDeliveredAt = map[string]client.Timestamp{}, map[string]client.Timestamp{}
	}
	times := l.deliveredAt
	if exclusion != nil {
		times = l.unverifiedDeliveredAt
	}
	if earlier, isListed := times[deviceName]; !isListed || entry.DeliveredAt.Before(earlier.Time) {
		times[deviceName] = entry.DeliveredAt
	}
	if canAttest {
		l.isSealed = l.isSealed || entry.IsSealed
		if !entry.IsBackdated && (l.attestedAt.IsZero() || entry.DeliveredAt.Before(l.attestedAt)) {
			l.attestedAt = entry.DeliveredAt.Time
		}
	}
}

type archiveVerifier struct {
	archive         string
	evidence        *Evidence
	devices         *attestation.Registry
	amendmentIDs    map[record.Hash]bool
	hasAttestingLog bool
	// exportedAt is the time of the latest log, in Unix milliseconds.
	exportedAt int64
	// mutex guards report and listings while orders are verified concurrently.
	mutex  sync.Mutex
	report *Report
	// listings has the orders that some log lists as archived and that have not been read yet.
	listings map[record.OrderID]orderListing
}

// VerifyArchive checks a result of Export, trusting only network. An error means
// that the chain is unusable; any other defect is in Report.Failures.
func VerifyArchive(archive string, network record.NetworkID) (*Report, error) {
	chain, err := readArchivedChain(archive)
	if err != nil {
		return nil, err
	}
	if chain.NetworkID() != network {
		return nil, fmt.Errorf("%w: the archive's genesis fingerprint is %s, expected %s", record.ErrWrongNetwork, chain.NetworkID(), network)
	}
	v := &archiveVerifier{
		archive: archive, evidence: NewEvidence(chain), devices: attestation.NewRegistry(chain), listings: map[record.OrderID]orderListing{},
		amendmentIDs: map[record.Hash]bool{},
		report:       &Report{Network: network, Generation: chain.Generation(), Head: chain.HeadHash(), Logs: []LogReport{}, Orders: []OrderReport{}, Failures: []string{}},
	}
	v.readDirectory(sealsName, 1, record.MaxSignedSize, func(_ string, page []byte) error { v.evidence.addPage(page); return nil })
	v.readDirectory(devicePagesName, 1, record.MaxSignedSize, func(_ string, page []byte) error { v.devices.AddPages(page); return nil })
	v.readDirectory(amendmentsName, 1, record.MaxSignedSize, v.addAmendment)
	var logs []verifiedLog
	v.readDirectory(deliveriesName, 1, maxDeliveriesSize, func(_ string, content []byte) error {
		var verified verifiedLog
		device, err := attestation.Verify(chain, deliveriesNamespace, content, &verified.log)
		if verified.device = device; err == nil {
			logs = append(logs, verified)
		}
		return err
	})
	v.addLogs(logs)
	v.readDirectory(ordersName, runtime.GOMAXPROCS(0), record.MaxFileSize, v.addOrder)
	v.readDirectory(receiptsName, 1, maxReceiptsSize, v.addReceipts)
	if !v.hasAttestingLog {
		v.addFailure("%s has no valid delivery log, so missing orders cannot be detected; run 'quorumcast audit export' at a peer", deliveriesName)
	}
	for id := range v.listings {
		v.addFailure("order %s is in a signed delivery log, but its file is missing or changed", id)
	}
	slices.Sort(v.report.Failures)
	slices.SortFunc(v.report.Orders, func(a, b OrderReport) int { return a.getRank().Compare(b.getRank()) })
	return v.report, nil
}

func (v *archiveVerifier) addFailure(format string, values ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.report.Failures = append(v.report.Failures, fmt.Sprintf(format, values...))
}

// readDirectory accepts a missing directory, because archivers drop empty ones,
// and skips hidden files, which file managers and interrupted writes leave.
func (v *archiveVerifier) readDirectory(name string, workerCount, maxSize int, add func(fileName string, content []byte) error) {
	entries, err := os.ReadDir(filepath.Join(v.archive, name)) // It refuses a named pipe without waiting.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.addFailure("%v", err)
	}
	_ = parallel.ForEachWith(workerCount, len(entries), func(index int) error { // Failures go to the report.
		entry := entries[index]
		if strings.HasPrefix(entry.Name(), ".") {
			return nil
		}
		content, err := readRegularFile(filepath.Join(v.archive, name, entry.Name()), maxSize)
		if err == nil {
			err = add(entry.Name(), content)
		}
		if err != nil {
			v.addFailure("%s: %v", filepath.Join(name, entry.Name()), err)
		}
		return nil
	})
}

func (v *archiveVerifier) addAmendment(_ string, encoded []byte) error {
	amendment, err := v.devices.AddAmendment(encoded)
	if amendment != nil {
		v.evidence.adoptOrders(amendment.AdoptedOrders)
		v.amendmentIDs[amendment.ID()] = true
	}
	return err
}

// checkAuthority reports what the exporter of a log knew, and the archive lacks. A later rotation carries amendments over.
func (v *archiveVerifier) checkAuthority(deviceName string, known *knownAuthority) {
	chain := v.evidence.chain
	if known == nil {
		return
	} else if !chain.Contains(known.Generation, known.Head) {
		v.addFailure("the signed delivery log of %q has generation %d, %s, but the archive's chain lacks it", deviceName, known.Generation, known.Head)
	}
	for _, id := range known.Amendments {
		if known.Generation == chain.Generation() && !v.amendmentIDs[id] {
			v.addFailure("revocation or supplement %s is in the signed delivery log of %q, but its file is missing or changed", id, deviceName)
		}
	}
}

// verifiedLog is a delivery log with the certificate of its signer.
type verifiedLog struct {
	device *record.Certificate
	log    deliveryLog
}

// addLogs first applies the revocations that the logs report, except those of devices that the signed records exclude.
func (v *archiveVerifier) addLogs(logs []verifiedLog) {
	for _, verified := range logs {
		if known := verified.log.Authority; known != nil && v.devices.CheckDevice(verified.device) == nil {
			v.devices.AddReportedRevocations(verified.device.Name, known.RevokedDevices)
		}
	}
	for _, verified := range logs {
		v.addLog(verified.device, verified.log)
	}
}

func (v *archiveVerifier) addLog(device *record.Certificate, log deliveryLog) {
	summary := LogReport{Device: device.Name, DeviceKey: device.DeviceKey, ExportedAt: log.ExportedAt, DeliveryCount: len(log.Deliveries)}
	exclusion, canAttest := v.devices.CheckDeviceAtHead(device), v.devices.WasValid(device)
	if v.hasAttestingLog = v.hasAttestingLog || canAttest; exclusion != nil {
		summary.Exclusion = exclusion.Error()
	}
	if canAttest {
		v.checkAuthority(device.Name, log.Authority)
	}
	v.exportedAt = max(v.exportedAt, log.ExportedAt.UnixMilli())
	for _, entry := range log.Deliveries {
		if !entry.IsArchived {
			summary.UnavailableCount++
			continue
		}
		listing := v.listings[entry.ID]
		listing.addDelivery(device.Name, entry, exclusion, canAttest)
		v.listings[entry.ID] = listing
	}
	v.report.Logs = append(v.report.Logs, summary)
}

func (v *archiveVerifier) addOrder(fileName string, text []byte) error {
	file, err := record.ParseFile(text)
	if err != nil {
		return err
	}
	if file.Header() == nil {
		return fmt.Errorf("the record is of type %s, expected an order", file.Type())
	}
	order := OrderReport{
		ID: record.OrderID(file.ID()), Subject: file.Header().Subject, IssuedAt: client.NewTimestamp(file.IssuedAt()), Generation: file.Generation(),
		Version: file.Header().GetVersion(), Tombstone: file.Header().Tombstone,
	}
	verified, err := v.evidence.chain.VerifyOrderFile(file, nil)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	listing := v.listings[order.ID]
	order.DeliveredAt, order.UnverifiedDeliveredAt = listing.deliveredAt, listing.unverifiedDeliveredAt
	delete(v.listings, order.ID)
	if err != nil {
		return err
	}
	order.Standing, err = v.evidence.findStanding(file)
	if errors.Is(err, errNotSealed) && v.isBeforeSeal(file, listing.attestedAt) || errors.Is(err, ErrSealUnknown) && listing.isSealed {
		order.Standing, err = StandingAttested, nil
	}
	if err != nil {
		return err
	}
	if fileName != order.ID.String()+orderSuffix {
		return fmt.Errorf("the file holds order %s, so its name must be %[1]s%s", order.ID, orderSuffix)
	}
	order.Signers = record.ListNames(v.evidence.chain.ListSigners(verified.Envelope()))
	v.report.Orders = append(v.report.Orders, order)
	return nil
}

// isBeforeSeal reports whether the order is older than the retention window that the next rotation sealed, and was
// delivered before that rotation. attestedAt is zero without a delivery.
func (v *archiveVerifier) isBeforeSeal(order *record.File, attestedAt time.Time) bool {
	rotation := v.evidence.chain.At(order.Generation() + 1).Rotation
	isDeliveredLater := rotation.IssuedAt != 0 && attestedAt.UnixMilli() > orderset.EstimateDraftTime(rotation, v.exportedAt)
	return !attestedAt.IsZero() && !isDeliveredLater && order.IssuedAt() < orderset.ComputeLatestSealStart(rotation)
}

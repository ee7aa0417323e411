package chain

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	reportDomain = "quorumcast unsealed order report 1"
	// maxReportCount reports of other devices fill one supplement. They take about 0.7 MB, and at most 6.2 MB.
	maxReportCount = record.MaxListLength
	// maxLeafReportCount limits a leaf's own reports to its newest orders. Older ones follow when those are adopted.
	maxLeafReportCount = 64
	// reportDelay after a change of the chain lets a supplement that was published with the rotation arrive first.
	reportDelay = 10 * time.Second
	// reportExpiryInterval is how often a peer that has reports drops those that the retention window has passed.
	reportExpiryInterval = time.Hour
)

// Report is a device's signed statement that it has delivered an order that no seal or supplement lists.
// The order's signatures are valid, but removed keys could have made them. A report never leads to a delivery.
type Report struct {
	Envelope *record.Envelope
	// SignerNames are the administrators whose signatures this peer has verified.
	SignerNames []string
	Reporter    *record.Certificate
}

// reportKey names a report in an offer, by the prefixes of the order's ID and of the reporter's key.
type reportKey struct{ order, reporter uint64 }

func newReportKey(id record.OrderID, reporter *record.Certificate) reportKey {
	return reportKey{id.Prefix(), binary.BigEndian.Uint64(reporter.DeviceKey[:])}
}

// heldReport has only a key and a sequence if it is this peer's own, which is read and signed on request.
type heldReport struct {
	Report
	key      reportKey
	sequence uint64
	encoded  []byte
}

func (h heldReport) isOwn() bool { return h.encoded == nil }

// reportTable holds one report for each order. Removed keys can sign any number of orders, so a full table is
// shared equally among the reporters.
type reportTable struct {
	held         []heldReport // by ascending sequence
	lastSequence uint64
	// countByReporter and receivedCount exclude this peer's own reports.
	countByReporter map[uint64]int
	receivedCount   int
	// hasSkipped means that an offer or a report was refused for a reason that a refresh may have removed.
	hasSkipped bool
	refreshAt  time.Duration
}

func (t *reportTable) findIndex(orderPrefix uint64) int {
	return slices.IndexFunc(t.held, func(held heldReport) bool { return held.key.order == orderPrefix })
}

func (t *reportTable) add(report heldReport) {
	t.lastSequence++
	report.sequence = t.lastSequence
	if t.held = append(t.held, report); report.isOwn() {
		return
	}
	if t.countByReporter == nil {
		t.countByReporter = map[uint64]int{}
	}
	t.countByReporter[report.key.reporter]++
	t.receivedCount++
}

func (t *reportTable) deleteFunc(shouldDelete func(heldReport) bool) {
	t.held = slices.DeleteFunc(t.held, func(held heldReport) bool {
		isDeleted := shouldDelete(held)
		if isDeleted && !held.isOwn() {
			t.receivedCount--
			if t.countByReporter[held.key.reporter]--; t.countByReporter[held.key.reporter] == 0 {
				delete(t.countByReporter, held.key.reporter)
			}
		}
		return isDeleted
	})
}

// findRoom reports whether a report of reporter can be added, and the sequence of the one to evict for it, or 0.
// That is the newest report of the reporter with the most. Each eviction makes the shares more equal, so evictions end.
func (t *reportTable) findRoom(reporter uint64) (hasRoom bool, victimSequence uint64) {
	if t.receivedCount < maxReportCount {
		return true, 0
	}
	highestCount := t.countByReporter[reporter] + 2
	for _, held := range t.held {
		if count := t.countByReporter[held.key.reporter]; count >= highestCount && !held.isOwn() {
			highestCount, victimSequence = count, held.sequence
		}
	}
	return victimSequence != 0, victimSequence
}

// collectsReports is false for a station on a slow or metered link, which sends only its own reports.
func (s *Synchronizer) collectsReports() bool {
	return !s.config.IsLeaf() || s.config.Certificate.Operator
}

// needsReport reports whether the order is unknown here and the table has room for its reporter.
func (s *Synchronizer) needsReport(key reportKey) bool {
	if s.reports.findIndex(key.order) >= 0 {
		return false
	}
	if id, isHeld := s.config.Index.FindByPrefix(key.order); isHeld {
		if entry, _ := s.config.Index.Find(id); entry.IsReadable() {
			return false
		}
	}
	hasRoom, _ := s.reports.findRoom(key.reporter)
	s.reports.hasSkipped = s.reports.hasSkipped || !hasRoom
	return hasRoom
}

func buildReportMessage(network record.NetworkID, id record.OrderID, certificate []byte) []byte {
	return slices.Concat([]byte(reportDomain), network[:], id[:], certificate)
}

// loadReport calls use with the body of a KindReport, unless this peer cannot read its own order.
func (s *Synchronizer) loadReport(report heldReport, use func(now time.Duration, encoded []byte)) {
	if !report.isOwn() {
		use(s.now, report.encoded)
		return
	}
	id, _ := s.config.Index.FindByPrefix(report.key.order)
	s.config.ReadOrder(s.now, id, func(now time.Duration, result orderset.ReadResult) {
		if result.Err == nil {
			use(now, EncodeReport(s.chain.NetworkID(), s.config.Certificate, s.config.DeviceKey, id, result.Envelope))
		}
	})
}

// EncodeReport returns the body of a KindReport, in which reporter signs with key for the order with the given ID and envelope.
func EncodeReport(network record.NetworkID, reporter *record.Certificate, key ed25519.PrivateKey, id record.OrderID, envelope []byte) []byte {
	certificate := reporter.Encode()
	signature := ed25519.Sign(key, buildReportMessage(network, id, certificate))
	return append(wire.AppendLengthPrefixed(signature, certificate), envelope...)
}

// decodeReport retains encoded, and checks no signature.
func decodeReport(network record.NetworkID, encoded []byte) (report heldReport, err error) {
	reader := wire.NewReader(encoded)
	_, certificate, envelope := reader.Bytes(ed25519.SignatureSize), reader.LengthPrefixed(), reader.Rest()
	if err := reader.Err(); err != nil {
		return report, err
	}
	if report.Reporter, err = record.DecodeCertificate(certificate); err != nil {
		return report, err
	}
	if report.Envelope, err = record.DecodeEnvelope(network, envelope); err != nil {
		return report, err
	}
	report.key, report.encoded = newReportKey(report.Envelope.ID(), report.Reporter), encoded
	return report, nil
}

func (s *Synchronizer) verifyReport(report *heldReport) error {
	if err := s.VerifyCertificate(report.Reporter); err != nil {
		return err
	}
	verify := s.config.VerifySignature
	if verify == nil {
		verify = ed25519.Verify
	}
	if !verify(report.Reporter.DeviceKey[:], buildReportMessage(s.chain.NetworkID(), report.Envelope.ID(), report.Reporter.Encode()), report.encoded[:ed25519.SignatureSize]) {
		return fmt.Errorf("%w of %q on the report of order %s", record.ErrInvalidSignature, report.Reporter.Name, report.Envelope.ID())
	}
	_, err := s.chain.VerifyEnvelope(report.Envelope, s.config.VerifySignature)
	return err
}

// acceptReport verifies and keeps a report that this peer needs. It does not retain body.
func (s *Synchronizer) acceptReport(body []byte) error {
	report, err := decodeReport(s.chain.NetworkID(), slices.Clone(body))
	if err != nil || !s.needsReport(report.key) || s.isObsolete(report.Report, s.getWindowStart()) {
		return err
	}
	if err := s.verifyReport(&report); errors.Is(err, errIssuedPagePending) {
		s.reports.hasSkipped = true
		return nil
	} else if err != nil {
		return err
	}
	if _, victimSequence := s.reports.findRoom(report.key.reporter); victimSequence != 0 {
		s.reports.deleteFunc(func(held heldReport) bool { return held.sequence == victimSequence })
		s.reports.hasSkipped = true // another device may have reported the evicted order too
		s.scheduleReportRefresh()
	}
	for _, signer := range s.chain.ListSigners(report.Envelope) {
		report.SignerNames = append(report.SignerNames, signer.Name)
	}
	s.reports.add(report)
	s.activateAllLinks()
	return nil
}

// isObsolete reports whether the order is old and displaced, or has been adopted, or the reporter's certificate is invalid.
func (s *Synchronizer) isObsolete(report Report, windowStart int64) bool {
	order := orderset.DescribeHeader(report.Envelope.ID(), report.Envelope.Header())
	return order.IssuedAt < windowStart && !s.config.Index.IsHead(&order, orderset.AllTargets, orderset.AnyTime, s.GetValidity) ||
		s.IsSealed(order) || s.isReporterInvalid(report.Reporter)
}

func (s *Synchronizer) isReporterInvalid(reporter *record.Certificate) bool {
	err := s.checkCertificate(reporter, skipSignature, (*pageSet).search)
	return err != nil && !errors.Is(err, errIssuedPagePending)
}

func (s *Synchronizer) scheduleReportRefresh() {
	if s.chain.Generation() > 1 {
		s.reports.refreshAt = min(s.reports.refreshAt, s.now+reportDelay)
	}
}

// refreshReports drops obsolete reports, and makes this peer's own reports match its unsealed orders.
func (s *Synchronizer) refreshReports() {
	s.unsealed = unsealedCache{} // the window may have moved
	table, ids, windowStart := &s.reports, s.listNewestUnsealedOrders(maxReportCount), s.getWindowStart()
	if s.config.IsLeaf() {
		ids = s.listNewestUnsealedOrders(maxLeafReportCount)
	}
	table.deleteFunc(func(held heldReport) bool {
		if held.isOwn() {
			return !slices.ContainsFunc(ids, func(id record.OrderID) bool { return id.Prefix() == held.key.order })
		}
		// Other devices' reports of the same order were refused while this one was held.
		table.hasSkipped = table.hasSkipped || s.isReporterInvalid(held.Reporter)
		return s.isObsolete(held.Report, windowStart)
	})
	lastSequence := table.lastSequence
	for _, id := range ids {
		if entry, _ := s.config.Index.Find(id); entry.IsReadable() && table.findIndex(id.Prefix()) < 0 {
			table.add(heldReport{key: newReportKey(id, s.config.Certificate)})
		}
	}
	if table.lastSequence != lastSequence {
		s.activateAllLinks()
	}
	if table.refreshAt = wire.Never; len(table.held) > 0 {
		table.refreshAt = s.now + reportExpiryInterval
	}
	if table.hasSkipped {
		table.hasSkipped = false
		s.repeatSubscriptions()
	}
}

// listReports returns the reports of other devices about orders that are known to be unsealed.
func (s *Synchronizer) listReports() (reports []Report) {
	windowStart := s.getWindowStart()
	for _, held := range s.reports.held {
		if !held.isOwn() && !s.isObsolete(held.Report, windowStart) && s.IsUnlisted(new(newEntry(held.Envelope))) {
			reports = append(reports, held.Report)
		}
	}
	return reports
}

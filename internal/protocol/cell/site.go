package cell

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A station passes orders on to its neighbors, which form its site, and can name only the successors that it holds.
// So it tells its base their targets. Both then treat an order for the site like one for the station.

const (
	// maxSiteTargetCount limits the targets that a station reports.
	maxSiteTargetCount = 256
	// siteReportInterval separates the reports on one link.
	siteReportInterval = 10 * time.Second
)

// siteReport is the body of KindSite.
type siteReport struct {
	// version orders the reports of a link.
	version uint64
	targets []string
}

func (r *siteReport) encode() []byte {
	return appendTargets(binary.AppendUvarint(nil, r.version), r.targets)
}

func decodeSiteReport(body []byte) (siteReport, error) {
	reader := wire.NewReader(body)
	r := siteReport{reader.Uvarint(), readTargets(reader)}
	return r, reader.Finish()
}

func appendTargets(encoded []byte, targets []string) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(len(targets)))
	for _, target := range targets {
		encoded = wire.AppendLengthPrefixed(encoded, []byte(target))
	}
	return encoded
}

func readTargets(reader *wire.Reader) (targets []string) {
	for range reader.Count(maxSiteTargetCount) {
		targets = append(targets, string(reader.Bytes(reader.Count(record.MaxNameSize))))
	}
	return targets
}

// site is what a station knows about its neighbors. A neighbor stays in targets while there is room, since it may return.
type site struct {
	siteReport
	// reportedLink has had reportedVersion at reportedAt.
	reportedLink    *link.Link
	reportedVersion uint64
	reportedAt      time.Duration
}

// updateSite adds the targets of the present neighbors.
func (s *Station) updateSite() {
	present := s.config.ListSiteTargets()
	if !slices.ContainsFunc(present, func(target string) bool { return !slices.Contains(s.site.targets, target) }) {
		return
	}
	targets := sortTargets(slices.Concat(s.site.targets, present))
	if len(targets) > maxSiteTargetCount {
		targets = sortTargets(present)
	}
	if kept := targets[:min(len(targets), maxSiteTargetCount)]; !slices.Equal(kept, s.site.targets) {
		if s.site.version, s.site.targets = s.site.version+1, kept; len(kept) < len(targets) {
			s.config.Logger.Warn("site has too many targets for the base to name all their successors",
				"target_count", len(targets), "limit", maxSiteTargetCount)
		}
	}
}

func sortTargets(targets []string) []string {
	slices.Sort(targets)
	return slices.Compact(targets)
}

// reportSite sends the targets on l, unless it has had them. A base of the fourth release ignores them.
func (s *Station) reportSite(now time.Duration, l *link.Link) {
	t := &s.site
	if t.version == 0 || l == t.reportedLink && (t.version == t.reportedVersion || !s.isDue(now, t.reportedAt+siteReportInterval)) {
		return
	}
	t.reportedLink, t.reportedVersion, t.reportedAt = l, t.version, now
	sendReliably(l, KindSite, t.encode())
}

// lacksSuccessorForSite reports whether only the header of a successor of order is known, which no link would name.
func (s *Station) lacksSuccessorForSite(order *orderset.Entry) bool {
	for header := range s.config.Successors.IterateSubject(order.Subject) {
		if header.Targets.Matches(s.site.targets) && header.CanSupersede(order) {
			return true
		}
	}
	return false
}

func (b *Base) handleSiteReport(l *link.Link, m *member, body []byte) error {
	report, err := decodeSiteReport(body)
	tag := getCertificateTag(l.Certificate())
	if err != nil || report.version <= m.siteVersion {
		return err
	}
	if m.siteVersion = report.version; !slices.Equal(report.targets, b.sites[tag]) {
		b.sites[tag], b.store.isDirty = report.targets, true
		b.countStations()
	}
	return nil
}

// listTargets returns those of a station and of its site.
func (b *Base) listTargets(station *record.Certificate) []string {
	if siteTargets := b.sites[getCertificateTag(station)]; len(siteTargets) > 0 {
		return slices.Concat(station.ListTargets(), siteTargets)
	}
	return station.ListTargets()
}

// listSites returns the targets of each holder's site that has any.
func (b *Base) listSites() (sites [][]string) {
	for _, holder := range b.keyHolders {
		if targets := b.sites[getCertificateTag(holder)]; len(targets) > 0 {
			sites = append(sites, targets)
		}
	}
	return sites
}

// pruneSites forgets those of the devices that have neither the key nor a link.
func (b *Base) pruneSites() {
	maps.DeleteFunc(b.sites, func(tag uint64, _ []string) bool {
		for l := range b.members.All() {
			if getCertificateTag(l.Certificate()) == tag {
				return false
			}
		}
		return !slices.ContainsFunc(b.keyHolders, func(holder *record.Certificate) bool { return getCertificateTag(holder) == tag })
	})
}

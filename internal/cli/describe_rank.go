package cli

import (
	"fmt"
	"io"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const tombstoneMeaning = "it has no payload, and cancels every lower order of its subject at its targets; " +
	"equipment that has already moved stays as it is"

func hasOwnVersion(header *record.Header) bool { return header.GetVersion() != header.IssuedAt }

func isPostdated(header *record.Header, now time.Time) bool {
	return header.IssuedAt > now.Add(record.MaxPublicationSkew).UnixMilli()
}

// formatVersion relates the version to the issue time, so that a signer can tell a corrected clock from an excessive version.
func formatVersion(header *record.Header) string {
	const dayMilliseconds = 24 * 60 * 60 * 1000
	lead := header.GetVersion() - header.IssuedAt
	leadText := fmt.Sprintf("%d days", lead/dayMilliseconds)
	if lead < 2*dayMilliseconds {
		leadText = (time.Duration(lead) * time.Millisecond).String()
	}
	return fmt.Sprintf("%d: it ranks as if issued at %s, %s after its issue time", header.GetVersion(), formatTime(header.GetVersion()), leadText)
}

func formatPredecessor(header *record.Header) string {
	return fmt.Sprintf("order %016x, for which a station that lacks it may wait", header.Predecessor)
}

// printRankFields writes nothing for an uncompressed setpoint or command whose version is its issue time.
func printRankFields(output io.Writer, header *record.Header) {
	if hasOwnVersion(header) {
		printField(output, "Version", "%s", formatVersion(header))
	}
	if header.Tombstone {
		printField(output, "TOMBSTONE", tombstoneMeaning)
	}
	if header.IsCompressed() {
		printField(output, "Compressed", "from %d to %d bytes", header.ExpandedSize, header.PayloadSize)
	}
}

// listOrderWarnings returns the reasons why an order may not take effect although it is authorized.
func listOrderWarnings(header *record.Header, now time.Time) (warnings []string) {
	switch {
	case header.System:
		warnings = append(warnings, "a system order needs an upgraded fleet: a station of a release without ranks refuses it, "+
			"and keeps its witnesses and its certificate; 'quorumcast coverage' shows the stations' releases")
	case header.Tombstone:
		warnings = append(warnings, "a tombstone needs an upgraded fleet: a station of a release without ranks refuses it, "+
			"and still acts on the cancelled order; 'quorumcast coverage' shows the stations' releases")
	case header.IsCompressed():
		warnings = append(warnings, "a compressed order needs an upgraded fleet: a station of a release without ranks refuses it, "+
			"and keeps the earlier order; 'quorumcast coverage' shows the stations' releases")
	case hasOwnVersion(header):
		warnings = append(warnings, "this version needs an upgraded fleet: a station of a release without ranks compares issue times, "+
			"and may keep the earlier order; 'quorumcast coverage' shows the stations' releases")
	}
	switch {
	case header.ExpiresAt != 0 && header.ExpiresAt <= now.UnixMilli():
		warnings = append(warnings, "the order has expired, so no station will act on it")
	case isPostdated(header, now):
		warnings = append(warnings, fmt.Sprintf("the issue time is over %s ahead of this clock; unless this clock is slow, "+
			"'publish' refuses the order", record.MaxPublicationSkew))
	case header.IssuedAt < orderset.ComputeWindowStart(now.UnixMilli()):
		warnings = append(warnings, "the order is over 30 days old, so 'publish' refuses it unless it is the highest of its subject at some target")
	}
	return warnings
}

// printOrderWarnings writes each distinct warning of headers once.
func printOrderWarnings(output io.Writer, headers []*record.Header, now time.Time) {
	var warnings []string
	for _, header := range headers {
		warnings = append(warnings, listOrderWarnings(header, now)...)
	}
	for _, warning := range summarizeLines(warnings, len(headers)) {
		printField(output, "WARNING", "%s", warning)
	}
}

// printBatchRankFields summarizes the versions, tombstones and warnings of a batch.
func printBatchRankFields(output io.Writer, files []*record.File, now time.Time) {
	var headers []*record.Header
	var furthest *record.Header
	versionCount, tombstoneCount := 0, 0
	for _, file := range files {
		header := file.Header()
		if headers = append(headers, header); header.Tombstone {
			tombstoneCount++
		}
		if hasOwnVersion(header) {
			if versionCount++; furthest == nil || header.GetVersion()-header.IssuedAt > furthest.GetVersion()-furthest.IssuedAt {
				furthest = header
			}
		}
	}
	if furthest != nil {
		printField(output, "Versions", "%d of %d orders have their own; the furthest ahead is %s", versionCount, len(files), formatVersion(furthest))
	}
	if tombstoneCount > 0 {
		printField(output, "TOMBSTONES", "%d of %d orders are one: %s", tombstoneCount, len(files), tombstoneMeaning)
	}
	printOrderWarnings(output, headers, now)
}

// Package drafting turns the rows of a spreadsheet into a batch of unsigned orders, and finds what its signers
// should know: orders that supersede each other, and the time that the batch takes on a slow link.
package drafting

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// DefaultOneShotLifetime covers the collection of signatures and a short outage. It bounds how late a returning
// station executes a command, and which commands a restored disk image can repeat (journal/order-batches.md).
const DefaultOneShotLifetime = time.Hour

// cancellationVersionCount is the number of versions that a raised version skips. It then outranks a concurrent
// cancellation of its predecessor, which takes the next ones.
const cancellationVersionCount = 10

// everyDeviceWildcard is the group or device that stands for the whole fleet.
const everyDeviceWildcard = "*"

// Expiry states the end of an order's validity. At most one field is set, and the zero value selects the default.
type Expiry struct {
	Lifetime time.Duration
	// Deadline is a Unix time in milliseconds.
	Deadline int64
	IsNever  bool
}

// ParseTime returns Unix milliseconds. It requires a time zone, because a
// local time would be ambiguous between the sites of the signers.
func ParseTime(text string) (int64, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04Z07:00"} {
		if parsed, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil && parsed.UnixMilli() > 0 {
			return parsed.UnixMilli(), nil
		}
	}
	return 0, errors.New("expected an RFC 3339 time after 1970 with a zone, such as 2027-03-01T18:30:00Z")
}

// Draft is what an author states about one order.
type Draft struct {
	Subject string
	Payload []byte
	// Targets becomes record.Header.TargetGroups.
	Targets                []string
	IsOneShot, IsTombstone bool
	Expiry                 Expiry
	// Compresses more than halves the time of a table or text of 16 KiB or more on a UHF link (journal/compressed-bodies.md).
	// It is off by default, because a release without ranks refuses a compressed order. Turn it on once the fleet is upgraded.
	Compresses bool
	// HighestVersion is the highest known version of the subject in the chain's generation, or 0.
	HighestVersion int64
	// ClockOffset corrects this machine's clock.
	ClockOffset time.Duration
	// Line is the line number of the draft's row in a sheet.
	Line int

	// predecessor, unless it is nil, is the highest known order of the subject that may share a station with the draft,
	// or the row of selectPredecessors.
	predecessor *inforce.Order
	// isCancellation keeps the subject of the cancelled order unnormalized, and admits the versions of cancellationVersionCount.
	isCancellation bool
	// isSystem means that ResolveSystemDrafts has made Payload.
	isSystem bool
}

func (d *Draft) getSubject() string {
	if d.isCancellation {
		return d.Subject
	}
	return NormalizeSubject(d.Subject)
}

// Build returns the unsigned order, with a random nonce. issuedAt is a Unix time in milliseconds.
func (d *Draft) Build(chain *record.Chain, issuedAt int64) (*record.File, error) {
	header := record.Header{
		Subject: d.getSubject(), TargetGroups: d.Targets, OneShot: d.IsOneShot, Tombstone: d.IsTombstone,
		IssuedAt: issuedAt, ExpiresAt: d.Expiry.Deadline, Version: record.ComputeVersion(issuedAt, d.HighestVersion),
	}
	header.System = d.isSystem || d.isCancellation && record.IsSystemSubject(d.Subject)
	if header.Version > issuedAt && !d.isCancellation {
		header.Version += cancellationVersionCount
	}
	if header.Version > record.MaxVersion {
		return nil, fmt.Errorf("subject %q has reached the highest version, %d; only an order of the next generation can outrank that, so rotate first",
			header.Subject, d.HighestVersion)
	}
	if d.predecessor != nil && d.predecessor.IssuedAt > issuedAt-record.MaxPredecessorAge.Milliseconds() {
		header.Predecessor = d.predecessor.Rank.ID.Prefix()
	}
	if d.Expiry.Lifetime != 0 {
		header.ExpiresAt = issuedAt + d.Expiry.Lifetime.Milliseconds()
	} else if d.IsOneShot && d.Expiry == (Expiry{}) { // A back-dated command gets the whole default lifetime too.
		header.ExpiresAt = max(issuedAt, time.Now().Add(d.ClockOffset).UnixMilli()) + DefaultOneShotLifetime.Milliseconds()
	}
	_, _ = rand.Read(header.Nonce[:]) // crypto/rand.Read never returns an error.
	if d.Compresses {
		return record.NewCompressedOrderFile(chain, header, d.Payload)
	}
	return record.NewOrderFile(chain, header, d.Payload)
}

// NormalizeSubject removes the surrounding spaces, no-break spaces and decomposed accents of pasted text. With them,
// an order would not supersede one whose subject looks the same.
func NormalizeSubject(subject string) string {
	if !utf8.ValidString(subject) { // The record refuses it, whereas strings.Map would replace the bytes.
		return subject
	}
	return strings.Map(func(character rune) rune {
		if unicode.Is(unicode.Zs, character) {
			return ' '
		}
		return character
	}, norm.NFC.String(strings.TrimSpace(subject)))
}

// ParseTargets returns the targets in lists of group and device names, or nil for the wildcard "*". Lists that name
// nothing are an error, so that an empty cell or variable never widens an order to every device. fleet may be nil.
func ParseTargets(groupLists, deviceLists []string, fleet *roster.Roster) ([]string, error) {
	var deviceNames []string
	for _, list := range deviceLists {
		if fleet != nil && fleet.FindByName(list) != nil { // A device name may contain a separator.
			deviceNames = append(deviceNames, list)
		} else {
			deviceNames = append(deviceNames, roster.SplitGroups(list)...)
		}
	}
	var targets []string
	for _, group := range roster.SplitGroups(groupLists...) {
		targets = append(targets, resolveGroup(group, fleet)...)
	}
	hasWildcard := slices.Contains(targets, everyDeviceWildcard) || slices.Contains(deviceNames, everyDeviceWildcard)
	for _, name := range deviceNames {
		targets = append(targets, record.FormatDeviceTarget(name))
	}
	slices.Sort(targets)
	switch targets = slices.Compact(targets); {
	case len(targets) == 0:
		return nil, fmt.Errorf("the order names no group or device; write %s to target every device", everyDeviceWildcard)
	case hasWildcard && len(targets) > 1:
		return nil, fmt.Errorf("%s targets every device, and cannot be combined with other targets", everyDeviceWildcard)
	case hasWildcard:
		return nil, nil
	case len(targets) > record.MaxGroupCount:
		return nil, fmt.Errorf("the order names %d groups and devices, limit %d; divide them among several orders", len(targets), record.MaxGroupCount)
	}
	return targets, nil
}

// resolveGroup returns group in every Unicode normalization form that fleet has, because devices compare the bytes of
// groups. For an unknown group, it returns the given form and the one that enrollment writes.
func resolveGroup(group string, fleet *roster.Roster) []string {
	if fleet != nil {
		if spellings := fleet.ListGroupSpellings(group); len(spellings) > 0 {
			return spellings
		}
	}
	return []string{group, norm.NFC.String(group)}
}

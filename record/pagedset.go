package record

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
)

const (
	setValueSize = 32
	// A page of NewPagedSet has minPageEntryCount entries (4 KiB), and more if the set would otherwise
	// need more than preferredPageCount descriptors (12 KiB of the rotation).
	minPageEntryCount  = 128
	preferredPageCount = 256
	// lastSealPageEntryCount makes the newest page of a seal fit one packet.
	lastSealPageEntryCount = 8
)

// SetEntry is an element of a PagedSet.
type SetEntry struct {
	// Position selects the page: the issue time of an order, the serial number of a certificate,
	// or 0 for a device key.
	Position int64
	Value    [setValueSize]byte
}

// NewSealEntry returns the entry under which a seal lists an order.
func NewSealEntry(id OrderID, issuedAt int64) SetEntry { return SetEntry{issuedAt, id} }

// Page holds the values of a range of entries, concatenated in ascending order.
type Page []byte

// NewPage returns the page of values, which it sorts in place.
func NewPage(values [][setValueSize]byte) Page {
	sortValues(values)
	page := make(Page, 0, len(values)*setValueSize)
	for i := range values {
		page = append(page, values[i][:]...)
	}
	return page
}

// Len returns the number of values.
func (p Page) Len() int { return len(p) / setValueSize }

// At returns the value at index.
func (p Page) At(index int) [setValueSize]byte { return [setValueSize]byte(p[index*setValueSize:]) }

// Contains reports whether the page lists value.
func (p Page) Contains(value [setValueSize]byte) bool {
	_, found := sort.Find(p.Len(), func(i int) int { return bytes.Compare(value[:], p[i*setValueSize:][:setValueSize]) })
	return found
}

// PageDescriptor commits to one page, which holds a contiguous range of the sorted entries.
type PageDescriptor struct {
	// FirstPosition and FirstPrefix are the position, and the first 8 bytes of the value, of the first entry.
	FirstPosition int64
	FirstPrefix   uint64
	LastPosition  int64
	EntryCount    int
	Hash          Hash
}

func comparePageBounds(a, b PageDescriptor) int {
	return cmp.Or(cmp.Compare(a.FirstPosition, b.FirstPosition), cmp.Compare(a.FirstPrefix, b.FirstPrefix))
}

func (e SetEntry) toPageBound() PageDescriptor {
	return PageDescriptor{FirstPosition: e.Position, FirstPrefix: binary.BigEndian.Uint64(e.Value[:])}
}

// Verify returns ErrInvalidPage unless page is the one that was committed to.
func (p *PageDescriptor) Verify(page Page) error {
	if len(page) != p.EntryCount*setValueSize || sha256.Sum256(page) != p.Hash {
		return fmt.Errorf("%w: %d bytes, expected %d entries with SHA-256 %s", ErrInvalidPage, len(page), p.EntryCount, p.Hash)
	}
	return nil
}

// PagedSet commits to a large set by the hashes of its pages, so that a peer can check one element
// with one page, and can rebuild a page from what it already holds.
type PagedSet []PageDescriptor

// NewPagedSet splits entries into pages of equal size. Repeated entries count once.
func NewPagedSet(entries []SetEntry) (PagedSet, []Page) {
	pageEntryCount := max(minPageEntryCount, (len(entries)+preferredPageCount-1)/preferredPageCount)
	return splitEntries(entries, func(int) int { return pageEntryCount })
}

// NewSeal is NewPagedSet with pages that double in size from the newest to the oldest. Peers mostly lack
// the newest orders, so what they fetch is proportional to what they missed, and the rotation stays small:
// 9,000 orders take 16 descriptors.
func NewSeal(entries []SetEntry) (PagedSet, []Page) {
	return splitEntries(entries, func(laterEntryCount int) int { return max(lastSealPageEntryCount, laterEntryCount) })
}

// splitEntries cuts pages from the end of the sorted entries.
func splitEntries(entries []SetEntry, getPageEntryCount func(laterEntryCount int) int) (set PagedSet, pages []Page) {
	entries = slices.Clone(entries)
	sort.Slice(entries, func(a, b int) bool {
		return cmp.Or(cmp.Compare(entries[a].Position, entries[b].Position), compareValues(entries[a].Value, entries[b].Value)) < 0
	})
	entries = slices.Compact(entries)
	for end := len(entries); end > 0; {
		chunk := entries[max(0, end-min(MaxPageEntryCount, getPageEntryCount(len(entries)-end))):end]
		values := make([][setValueSize]byte, len(chunk))
		for i, entry := range chunk {
			values[i] = entry.Value
		}
		page, descriptor := NewPage(values), chunk[0].toPageBound()
		descriptor.LastPosition, descriptor.EntryCount, descriptor.Hash = chunk[len(chunk)-1].Position, len(chunk), sha256.Sum256(page)
		set, pages, end = append(set, descriptor), append(pages, page), end-len(chunk)
	}
	slices.Reverse(set)
	slices.Reverse(pages)
	return set, pages
}

// FindPage returns the index of the only page that can list entry, or -1 if none can.
func (s PagedSet) FindPage(entry SetEntry) int {
	index, found := slices.BinarySearchFunc(s, entry.toPageBound(), comparePageBounds)
	if !found {
		index--
	}
	if index < 0 || entry.Position > s[index].LastPosition {
		return -1
	}
	return index
}

// Count returns the number of entries.
func (s PagedSet) Count() (entryCount int) {
	for i := range s {
		entryCount += s[i].EntryCount
	}
	return entryCount
}

func (s PagedSet) appendTo(encoded []byte) []byte {
	encoded = appendVarint(encoded, len(s))
	for _, page := range s {
		encoded = binary.BigEndian.AppendUint64(appendVarint(encoded, page.FirstPosition), page.FirstPrefix)
		encoded = appendVarint(encoded, page.LastPosition-page.FirstPosition)
		encoded = append(appendVarint(encoded, page.EntryCount), page.Hash[:]...)
	}
	return encoded
}

func (d *decoder) readPagedSet() PagedSet {
	return slices.Clone(readSortedList(d, "page count", MaxPageCount, func() (page PageDescriptor) {
		var prefix [8]byte
		page.FirstPosition = d.readTimestamp("page position")
		d.readInto("page prefix", prefix[:])
		page.FirstPrefix = binary.BigEndian.Uint64(prefix[:])
		page.LastPosition = page.FirstPosition + d.readTimestamp("page span")
		if page.EntryCount = d.readCount("page entry count", MaxPageEntryCount); page.EntryCount == 0 {
			d.fail(ErrMalformed, "page entry count is 0")
		}
		d.readInto("page hash", page.Hash[:])
		return page
	}, comparePageBounds))
}

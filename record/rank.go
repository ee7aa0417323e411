package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The extension tags of an order.
const (
	// versionTag is ignorable. Its value is a varint above Header.IssuedAt.
	versionTag = 1
	// tombstoneTag is critical, and has no value.
	tombstoneTag = 2
	// predecessorTag is ignorable. Its value is 8 bytes that are not all zero.
	predecessorTag = 3
)

// MaxVersion is the highest version of an order.
const MaxVersion = maxTimestamp

// Rank is the position of an order among those of its subject. The zero value is below every order.
type Rank struct {
	Generation uint32
	Version    int64
	ID         OrderID
}

// MaxRank is above every order.
var MaxRank = Rank{Generation: MaxGeneration + 1}

// Compare returns -1, 0 or 1 if r is below, equal to or above other. It is the only definition of a later order.
func (r Rank) Compare(other Rank) int {
	if result := cmp.Or(cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.Version, other.Version)); result != 0 {
		return result
	}
	return bytes.Compare(r.ID[:], other.ID[:])
}

// IsAbove reports whether r outranks other.
func (r Rank) IsAbove(other Rank) bool { return r.Compare(other) > 0 }

// String returns a text of fixed length. Two such texts compare bytewise as their ranks do.
func (r Rank) String() string { return fmt.Sprintf("%05d-%015d-%x", r.Generation, r.Version, r.ID[:]) }

// ParseRank is the inverse of Rank.String.
func ParseRank(text string) (Rank, error) {
	generationText, rest, _ := strings.Cut(text, "-")
	versionText, idText, _ := strings.Cut(rest, "-")
	// The comparison below detects each of these errors.
	generation, _ := strconv.ParseUint(generationText, 10, 32)
	version, _ := strconv.ParseInt(versionText, 10, 64)
	id, _ := hex.DecodeString(idText)
	rank := Rank{Generation: uint32(generation), Version: version}
	if copy(rank.ID[:], id); rank.String() != text {
		return Rank{}, fmt.Errorf("rank %.100q is not a generation of 5 digits, a version of 15 digits and an order ID, joined by hyphens", text)
	}
	return rank, nil
}

// ComputeVersion returns the version of a new order, given the highest known version of its subject, or 0.
func ComputeVersion(issuedAt, highestVersion int64) int64 { return max(issuedAt, highestVersion+1) }

// GetVersion returns the signed version, which is IssuedAt unless Version is set.
func (h *Header) GetVersion() int64 { return max(h.IssuedAt, h.Version) }

// GetRank returns the rank of the order id, whose header is h.
func (h *Header) GetRank(id OrderID) Rank { return Rank{h.Generation, h.GetVersion(), id} }

// listExtensions returns Extensions and those that encode Version, Tombstone, Predecessor, System and ExpandedSize.
func (h *Header) listExtensions() []Extension {
	if h.Version <= h.IssuedAt && !h.Tombstone && h.Predecessor == 0 && !h.System && !h.IsCompressed() {
		return h.Extensions
	}
	extensions := slices.Clone(h.Extensions)
	if h.Version > h.IssuedAt {
		extensions = append(extensions, Extension{Tag: versionTag, Value: appendVarint(nil, h.Version)})
	}
	if h.Tombstone {
		extensions = append(extensions, Extension{Tag: tombstoneTag, Critical: true})
	}
	if h.Predecessor != 0 {
		extensions = append(extensions, Extension{Tag: predecessorTag, Value: binary.BigEndian.AppendUint64(nil, h.Predecessor)})
	}
	if h.System {
		extensions = append(extensions, Extension{Tag: systemTag, Critical: true})
	}
	if h.IsCompressed() {
		extensions = append(extensions, Extension{Tag: compressionTag, Critical: true, Value: appendVarint(nil, h.ExpandedSize)})
	}
	slices.SortStableFunc(extensions, compareExtensionTags)
	return extensions
}

// decodeExtensions sets Version, Tombstone, Predecessor, System, ExpandedSize and Extensions. An ignorable extension
// with an invalid value stays in Extensions, since a peer that predates its tag accepts and relays it.
func (h *Header) decodeExtensions(d *decoder) {
	h.Extensions = slices.DeleteFunc(d.readExtensions(tombstoneTag, systemTag, compressionTag), func(extension Extension) bool {
		if extension.Critical && extension.Tag == systemTag {
			h.decodeSystemExtension(d, extension.Value)
			return true
		}
		if extension.Critical && extension.Tag == compressionTag {
			h.decodeCompressionExtension(d, extension.Value)
			return true
		} else if extension.Critical {
			if h.Tombstone = true; len(extension.Value) > 0 || h.OneShot || h.PayloadSize > 0 {
				d.fail(ErrMalformed, "a tombstone has an extension value, a payload or the flag one_shot")
			}
			return true
		}
		if extension.Tag == predecessorTag && len(extension.Value) == 8 {
			h.Predecessor = binary.BigEndian.Uint64(extension.Value)
			return h.Predecessor != 0
		} else if extension.Tag != versionTag {
			return false
		}
		value := decoder{remaining: extension.Value}
		if version := value.readTimestamp("version"); value.finish() == nil && version > h.IssuedAt {
			h.Version = version
		}
		return h.Version != 0
	})
	if len(h.Extensions) == 0 {
		h.Extensions = nil
	}
}

// Package courier defines the bundle that carries a peer's orders and chain to a cut-off station.
package courier

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

const (
	// MaxBundleSize limits a bundle before and after compression. It holds 2,900 of the largest orders, or 300,000 small ones.
	MaxBundleSize = 256 << 20
	// maxOrderCount is that of the largest seal.
	maxOrderCount = record.MaxPageCount * record.MaxPageEntryCount
	bundleFormat  = "quorumcast bundle 1"
)

// Bundle is stored as JSON in gzip, whose checksum reveals damage. It has no authority: the station verifies each record.
type Bundle struct {
	Format   string           `json:"format"`
	PackedAt client.Timestamp `json:"packed_at"`
	// Device is the name of the only station that may apply the bundle, or empty.
	Device string `json:"device,omitempty"`
	// Targets, with Device, are those whose orders the bundle has. Earlier releases state none.
	Targets []string `json:"targets,omitempty"`
	// HasAllHeads means that the peer which packed the bundle keeps the heads of all targets, and has omitted none.
	HasAllHeads bool               `json:"has_all_heads,omitempty"`
	Authority   client.ChainImport `json:"authority"`
	// Orders has results of record.File.Encode.
	Orders [][]byte `json:"orders"`
}

// CoversGroups reports whether the bundle has every order in force for a station with groups.
func (b *Bundle) CoversGroups(groups []string) bool {
	isOmitted := func(group string) bool { return b.Device != "" && !slices.Contains(b.Targets, group) }
	return b.HasAllHeads && !slices.ContainsFunc(groups, isOmitted)
}

// Encode returns the content of the bundle's file.
func (b *Bundle) Encode() ([]byte, error) {
	b.Format = bundleFormat
	text, err := json.Marshal(b)
	if len(text) > MaxBundleSize || len(b.Orders) > maxOrderCount {
		return nil, fmt.Errorf("the bundle has %d bytes and %d orders, limits %d and %d; pack it for one station", len(text), len(b.Orders), MaxBundleSize, maxOrderCount)
	}
	var content bytes.Buffer
	writer := gzip.NewWriter(&content)
	_, writeErr := writer.Write(text)
	err = errors.Join(err, writeErr, writer.Close())
	return content.Bytes(), err
}

// SortOrders returns files in a sequence in which each follows those that may supersede or precede it, so that a station can omit
// it if one of those is refused. The setpoints and the tombstones descend by rank, and then the commands ascend.
func SortOrders(files []*record.File) []*record.File {
	ranks := map[*record.File]record.Rank{}
	for _, file := range files {
		ranks[file] = getRank(file)
	}
	var descending, ascending []*record.File
	for _, file := range slices.SortedFunc(slices.Values(files), func(a, b *record.File) int { return ranks[b].Compare(ranks[a]) }) {
		if file.Header().OneShot {
			ascending = append(ascending, file)
		} else {
			descending = append(descending, file)
		}
	}
	slices.Reverse(ascending)
	return append(descending, ascending...)
}

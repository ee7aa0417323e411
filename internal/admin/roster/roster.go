// Package roster reads and writes the list of a fleet's devices as CSV. The
// same format is the input of bulk enrollment, its output, and the list that
// coverage reports compare receipts with.
package roster

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/text/unicode/norm"

	"marrowbasin.example/quorumcast/internal/admin/sheet"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// Limits of a roster.
const (
	maxDeviceCount = 1 << 20
	maxFileSize    = 512 << 20
)

// Device is one row of a roster.
type Device struct {
	// Certificate holds the row's fields. It is unsigned, and its keys are zero
	// unless the row states them.
	record.Certificate
	// Issued is the device's signed certificate, if the row has one. It has not
	// been verified.
	Issued *record.Certificate
	// EarlierCertificates are for the same key, from before a reissue. The device
	// may still be using one.
	EarlierCertificates []*record.Certificate
	// ReplacedKeys belong to earlier devices of the same name and serial. They
	// stay valid until they are revoked.
	ReplacedKeys []record.DeviceKey
	// ReplacedCertificates are those of ReplacedKeys. Their devices may be in service until the spare is installed.
	ReplacedCertificates []*record.Certificate
	// RestorationID is a random identifier of the enrollment that undid a replacement and restored the current key, or "".
	RestorationID string
	// SpareColumns names the fields that a spare took from its predecessor, and that nobody has stated since.
	// It is nil for a station's first device, and for a spare of a release that did not record them.
	SpareColumns []string
	// HasRequest is true if the keys come from the output of "device init".
	HasRequest bool
	// Line is the row's line number in the parsed file.
	Line int

	// statedColumns and emptyColumns have one bit for each element of columns that got a value or an empty cell.
	statedColumns, emptyColumns uint32
}

// ListCertificates returns every certificate that the device may be using, oldest first.
func (d *Device) ListCertificates() []*record.Certificate {
	if d.Issued == nil {
		return d.EarlierCertificates
	}
	return append(slices.Clip(d.EarlierCertificates), d.Issued)
}

// ListFormerCertificates returns the certificates other than Issued with which the station may still be in service.
func (d *Device) ListFormerCertificates() []*record.Certificate {
	return slices.Concat(d.ReplacedCertificates, d.EarlierCertificates)
}

// HasDeviceKey reports whether the row states the device's public key.
func (d *Device) HasDeviceKey() bool { return d.DeviceKey != record.DeviceKey{} }

// HasLinkKey reports whether the row states the device's link key.
func (d *Device) HasLinkKey() bool { return d.LinkKey != [32]byte{} }

// Roster is a list of devices with distinct names, serials and keys. Names that
// differ only in letter case or spacing are the same name. The zero value is empty.
type Roster struct {
	// IgnoredColumns lists the parsed file's columns that have no meaning here.
	IgnoredColumns []string

	devices  []*Device
	bySerial map[uint32]*Device
	byName   map[string]*Device
	byKey    map[record.DeviceKey]*Device
	// regionNames is indexed by foldRegion.
	regionNames map[string]string

	targetMutex sync.Mutex
	byTarget    map[string][]int // nil until getTargetIndex builds it
	// groupSpellings is built with byTarget. Its keys are in Unicode normalization form C.
	groupSpellings map[string][]string
	// formerByTarget is built with byTarget, from Device.ListFormerCertificates.
	formerByTarget map[string][]*record.Certificate
}

// Devices returns the devices in the order in which they were added.
func (r *Roster) Devices() []*Device { return r.devices }

// FindBySerial returns the device with serial, or nil.
func (r *Roster) FindBySerial(serial uint32) *Device { return r.bySerial[serial] }

// FindByName returns the device with name, or nil.
func (r *Roster) FindByName(name string) *Device { return r.byName[record.FoldName(name)] }

// FindByKey returns the device whose current key is key, or nil.
func (r *Roster) FindByKey(key record.DeviceKey) *Device { return r.byKey[key] }

// GetRegionName returns the spelling under which the roster first had region, ignoring letter case, spacing and Unicode normalization.
func (r *Roster) GetRegionName(region string) string {
	return cmp.Or(r.regionNames[foldRegion(region)], region)
}

func foldRegion(region string) string { return record.FoldName(norm.NFC.String(region)) }

// Put adds device, or updates the device that has the same name and serial. It
// refuses a name, serial or key that belongs to another device.
func (r *Roster) Put(device Device) error {
	existing := r.FindBySerial(device.Serial)
	if existing != nil && existing != r.FindByName(device.Name) {
		return fmt.Errorf("duplicate serial %d: it belongs to %q; give %q another serial", device.Serial, existing.Name, device.Name)
	}
	if other := r.FindByName(device.Name); other != existing {
		return fmt.Errorf("duplicate name %q: it belongs to serial %d; give serial %d another name", device.Name, other.Serial, device.Serial)
	}
	if other := r.FindByKey(device.DeviceKey); other != nil && other != existing {
		return fmt.Errorf("duplicate device key: %q has the key of %q, as after cloning a disk; run 'quorumcast device init' in an empty directory on one of them",
			device.Name, other.Name)
	}
	if existing == nil {
		if len(r.devices) == maxDeviceCount {
			return fmt.Errorf("more than %d devices", maxDeviceCount)
		}
		if r.devices == nil {
			r.bySerial, r.byName, r.byKey = map[uint32]*Device{}, map[string]*Device{}, map[record.DeviceKey]*Device{}
			r.regionNames = map[string]string{}
		}
		existing = &Device{}
		r.devices = append(r.devices, existing)
		r.bySerial[device.Serial], r.byName[record.FoldName(device.Name)] = existing, existing
	}
	if folded := foldRegion(device.Region); r.regionNames[folded] == "" {
		r.regionNames[folded] = device.Region
	}
	device.CacheTargets()
	r.byTarget = nil
	delete(r.byKey, existing.DeviceKey)
	if *existing = device; device.HasDeviceKey() {
		r.byKey[device.DeviceKey] = existing
	}
	return nil
}

// Load reads and parses a roster file.
func Load(path string) (*Roster, error) { return safefile.ParseStream(path, maxFileSize, Parse) }

// CheckNotRoster returns an error if path holds a roster, which an output file must not replace.
func CheckNotRoster(path string) error {
	if existing, err := os.Stat(path); err == nil && existing.Mode().IsRegular() {
		if _, err := safefile.ParseStream(path, maxFileSize, openSheet); err == nil {
			return fmt.Errorf("%s holds a roster and is not overwritten; choose another --out", path)
		}
	}
	return nil
}

func openSheet(input io.Reader) (*sheet.Sheet, error) { return sheet.Open(input, buildSchema()) }

// Parse reads a roster as spreadsheets save it. Only the columns "name" and
// "serial" are required. Errors name the line and the value.
func Parse(input io.Reader) (*Roster, error) {
	rows, err := openSheet(input)
	if err != nil {
		return nil, err
	}
	roster := &Roster{IgnoredColumns: rows.IgnoredColumns}
	nameIndex, regionIndex, groupsIndex, notes := findColumn("name"), findColumn("region"), findColumn("groups"), map[*Device]string{}
	if err := rows.ForEachRow(func(cells []string, lineNumber int) error {
		if err := roster.addRow(rows, cells, lineNumber); err != nil {
			return err
		}
		device := roster.devices[len(roster.devices)-1]
		if note, isUnused := rows.GetPossibleContinuation(groupsIndex); isUnused && cells[groupsIndex] != "" && rows.MayBeSplit(groupsIndex) {
			notes[device] = record.FoldName(note)
		}
		if device.HasDeviceKey() { // Enrollment has written its name and region.
			return nil
		}
		return cmp.Or(rows.CheckTextCell(nameIndex, nil), rows.CheckTextCell(regionIndex, nil))
	}); err != nil {
		return nil, err
	}
	return roster, roster.checkNotes(notes)
}

// checkNotes refuses an ignored cell that follows a device's groups and names another group, as after a separator in an unquoted list.
func (r *Roster) checkNotes(notes map[*Device]string) error {
	for _, device := range r.devices {
		if note := notes[device]; note != "" && r.HasTarget(note) && !slices.Contains(device.Groups, note) {
			return fmt.Errorf("line %d: the ignored cell %.80q is the name of a group; enclose the list of groups in quotes, or move that column",
				device.Line, note)
		}
	}
	return nil
}

func (r *Roster) addRow(rows *sheet.Sheet, cells []string, lineNumber int) error {
	device := Device{Line: lineNumber}
	for columnIndex, column := range columns {
		cell := cells[columnIndex]
		if cell == "" && column.isRequired {
			return fmt.Errorf("%s is empty", column.name)
		} else if cell == "" {
			if rows.HasColumn(columnIndex) {
				device.emptyColumns |= 1 << columnIndex
			}
			continue
		}
		device.statedColumns |= 1 << columnIndex
		if err := column.parse(&device, cell); err != nil {
			return fmt.Errorf("%s %.80q: %w", column.name, cell, err)
		}
	}
	for columnIndex := 0; device.Issued == nil && columnIndex < len(columns); columnIndex++ {
		if err := sheet.CheckFormula(cells[columnIndex]); err != nil {
			return fmt.Errorf("%s %w", columns[columnIndex].name, err)
		}
	}
	if !device.HasDeviceKey() && sheet.IsSummaryLabel(device.Name) {
		return fmt.Errorf("%q looks like a summary row, not a device; delete the row", device.Name)
	}
	if earlier := r.FindBySerial(device.Serial); earlier != nil {
		return fmt.Errorf("duplicate serial %d: line %d already gives it to %q", device.Serial, earlier.Line, earlier.Name)
	}
	return r.Put(device)
}

// Encode returns the roster as CSV that Parse and spreadsheets read.
func (r *Roster) Encode() []byte {
	written := slices.DeleteFunc(slices.Clone(columns), func(c column) bool { return c.format == nil })
	cells := slicesx.Map(written, func(c column) string { return c.name })
	var content bytes.Buffer
	writer := csv.NewWriter(&content)
	_ = writer.Write(cells) // Writes to a bytes.Buffer cannot fail.
	for _, device := range r.devices {
		for index, column := range written {
			cells[index] = sheet.ProtectCell(column.format(device))
		}
		_ = writer.Write(cells)
	}
	writer.Flush()
	return content.Bytes()
}

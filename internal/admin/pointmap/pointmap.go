// Package pointmap reads the sheet that gives each subject its Modbus address and its valid payloads. The Modbus bridge, drafting
// and signing all judge a payload by it. docs/modbus.md describes the columns.
package pointmap

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/admin/sheet"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxFileSize admits two rows for each of 60,000 stations.
	maxFileSize = 32 << 20
	// maxFailureCount bounds the orders that one error names.
	maxFailureCount = 10
)

// ErrUnmapped means that no row has the subject of an order for any of its targets.
var ErrUnmapped = errors.New("the map has no row for the subject")

// Map is immutable.
type Map struct {
	bySubject map[string]devicePoints
	// distinctPoints has, for each subject, the first of its rows with the same valid payloads. A fleet's rows mostly agree in those.
	distinctPoints map[string][]*Point
}

// devicePoints has rows by Point.deviceTarget. A row for every device is the only one.
type devicePoints map[string]*Point

// addPoint returns the existing row that applies to one of the devices of p, or else adds p to the rows of key.
func addPoint[Key comparable](index map[Key]devicePoints, key Key, p *Point) (conflict *Point) {
	points := index[key]
	switch {
	case points == nil:
		index[key] = devicePoints{p.deviceTarget: p}
	case p.deviceTarget == "":
		return slices.MinFunc(slices.Collect(maps.Values(points)), compareLines)
	default:
		if conflict = cmp.Or(points[""], points[p.deviceTarget]); conflict == nil {
			points[p.deviceTarget] = p
		}
	}
	return conflict
}

func compareLines(a, b *Point) int { return a.Line - b.Line }

// Load reads the map in the file at path.
func Load(path string) (*Map, error) {
	m, err := safefile.Parse(path, maxFileSize, Parse)
	if err != nil {
		return nil, fmt.Errorf("read the map: %w", err)
	}
	return m, nil
}

// Parse refuses an unknown column, since an ignored scale or offset would move equipment to a wrong position.
func Parse(content []byte) (*Map, error) {
	rows, err := sheet.Open(bytes.NewReader(content), schema)
	if err != nil {
		return nil, err
	} else if unknown := slices.DeleteFunc(rows.IgnoredColumns, descriptiveColumn.Matches); len(unknown) > 0 {
		var names []string
		for _, column := range columns {
			names = append(names, column[0])
		}
		return nil, fmt.Errorf("line %d: the column %.40q is unknown; delete it, or rename it to one of %s", rows.GetHeaderLine(), unknown[0], strings.Join(names, ", "))
	}
	for column := range notesColumn {
		if header := rows.GetHeader(column); strings.Contains(header, "%") { // The comparison of headers ignores punctuation.
			return nil, fmt.Errorf("line %d: the column %.40q is in percent, which may mean of its range; give its cells in scaled units, and name it %s",
				rows.GetHeaderLine(), header, columns[column][0])
		}
	}
	type location struct {
		url     string
		unit    uint8
		address Address
	}
	m, byLocation := &Map{bySubject: map[string]devicePoints{}, distinctPoints: map[string][]*Point{}}, map[location]devicePoints{}
	isListed := map[[7]string]bool{}
	err = rows.ForEachRow(func(cells []string, lineNumber int) error {
		p, err := parsePoint(cells, lineNumber)
		if err != nil {
			return err
		} else if other := addPoint(m.bySubject, p.Subject, p); other != nil {
			return fmt.Errorf("line %d has the subject %q too; delete one row, or give each its own device", other.Line, p.Subject)
		}
		rules := [7]string{p.Subject, string(p.Write.Table), p.typeName, cells[scaleColumn], cells[minimumColumn], cells[maximumColumn], cells[valuesColumn]}
		if !isListed[rules] {
			isListed[rules], m.distinctPoints[p.Subject] = true, append(m.distinctPoints[p.Subject], p)
		}
		for offset := range p.CountWords(p.Write) {
			address := Address{p.Write.Table, p.Write.Index + uint16(offset)}
			if other := addPoint(byLocation, location{p.Connection.URL, p.Unit, address}, p); other != nil {
				return fmt.Errorf("line %d writes %s of unit %d too; correct an address, or give each row its own device", other.Line, address, p.Unit)
			}
		}
		return nil
	})
	if err == nil && len(m.bySubject) == 0 {
		err = fmt.Errorf("line %d: no row follows the header", rows.GetHeaderLine())
	}
	return m, err
}

// SelectPoints returns the rows that apply to a device, in the sequence of the file.
func (m *Map) SelectPoints(deviceName string) (selected []*Point, err error) {
	target := record.FormatDeviceTarget(deviceName)
	for _, points := range m.bySubject {
		if p := cmp.Or(points[""], points[target]); p != nil {
			selected = append(selected, p)
		}
	}
	slices.SortFunc(selected, compareLines)
	byURL := map[string]*Point{}
	for _, p := range selected {
		if first := cmp.Or(byURL[p.Connection.URL], p); first.Connection != p.Connection {
			return nil, fmt.Errorf("line %d: the parameters of %s differ from those in line %d", p.Line, p.Connection.URL, first.Line)
		}
		byURL[p.Connection.URL] = cmp.Or(byURL[p.Connection.URL], p)
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("no row applies to the device %q; check the column device", deviceName)
	}
	return selected, nil
}

// CheckOrders refuses the orders among files whose payload a targeted row does not allow. warning, unless it is "", tells of those
// without such a row, which other consumers may take. If fleet is nil or lacks a group, every device may be in that group.
// getLocation names the element of files at an index. A nil Map accepts everything.
func (m *Map) CheckOrders(files []*record.File, fleet *roster.Roster, getLocation func(index int) string) (warning string, err error) {
	var failures, omissions []error
	for index := 0; m != nil && index < len(files) && len(failures) < maxFailureCount; index++ {
		if err := m.checkRecord(files[index], fleet); errors.Is(err, ErrUnmapped) {
			omissions = append(omissions, err)
		} else if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", getLocation(index), err))
		}
	}
	if len(failures) > 0 || len(omissions) == 0 {
		return "", errors.Join(failures...)
	} else if warning = fmt.Sprint("a payload was NOT CHECKED: ", omissions[0]); len(omissions) > 1 {
		warning += fmt.Sprintf(", nor for %d more orders", len(omissions)-1)
	}
	return warning, nil
}

func (m *Map) checkRecord(file *record.File, fleet *roster.Roster) error {
	header := file.Header()
	if header == nil || header.Tombstone || header.System {
		return nil
	}
	points := m.selectTargeted(header.Subject, header.TargetGroups, fleet)
	if len(points) == 0 {
		return fmt.Errorf("%w %q at these targets", ErrUnmapped, header.Subject)
	}
	for _, p := range points {
		if _, err := p.ParsePayload(file.Payload()); err != nil {
			return fmt.Errorf("subject %q: %w (line %d of the map)", p.Subject, err, p.Line)
		} else if err := sheet.CheckNumberSeparator(string(file.Payload())); err != nil { // A bridge still obeys such an order, once it is signed.
			return fmt.Errorf("subject %q: the payload is %.40q: %w", p.Subject, file.Payload(), err)
		}
	}
	return nil
}

func (m *Map) selectTargeted(subject string, targets []string, fleet *roster.Roster) (points []*Point) {
	d := m.bySubject[subject]
	isUnknownGroup := func(target string) bool {
		return !record.IsDeviceTarget(target) && (fleet == nil || !fleet.HasTarget(target))
	}
	if len(d) == 0 || d[""] != nil || len(targets) == 0 || slices.ContainsFunc(targets, isUnknownGroup) {
		return m.distinctPoints[subject]
	}
	if targets = slices.Clone(targets); fleet != nil {
		for _, index := range fleet.ListTargeted(targets) {
			targets = append(targets, record.FormatDeviceTarget(fleet.Devices()[index].GetEffectiveCertificate().Name))
		}
	}
	for _, target := range targets {
		if d[target] != nil {
			points = append(points, d[target])
		}
	}
	return points
}

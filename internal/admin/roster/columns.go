package roster

import (
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"marrowbasin.example/quorumcast/internal/admin/sheet"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// column converts between one cell and a Device. A nil format marks an input-only column.
type column struct {
	name       string
	aliases    []string
	isRequired bool
	// isInherited marks a property of the station, which outlasts its hardware.
	isInherited bool
	parse       func(device *Device, cell string) error
	format      func(device *Device) string
}

// columns lists every column in the order in which it is parsed and written.
// Strings are cloned, because a cell would retain the text of its whole row.
var columns = []column{
	{name: "name", aliases: []string{"device_name", "station_name"}, isRequired: true,
		parse:  func(d *Device, cell string) error { d.Name = strings.Clone(cell); return nil },
		format: func(d *Device) string { return d.Name }},
	{name: "serial", aliases: []string{"serial_number", "serial_no", "device_serial"}, isRequired: true,
		parse:  parseSerial,
		format: func(d *Device) string { return strconv.FormatUint(uint64(d.Serial), 10) }},
	{name: "region", isInherited: true,
		parse:  func(d *Device, cell string) error { d.Region = strings.Clone(cell); return nil },
		format: func(d *Device) string { return d.Region }},
	{name: "groups", aliases: []string{"group"}, isInherited: true,
		parse:  func(d *Device, cell string) error { d.Groups = SplitGroups(cell); return nil },
		format: func(d *Device) string { return strings.Join(d.Groups, ";") }},
	newRateColumn("uplink_kbit", func(d *Device) *float64 { return &d.Link.UplinkKbit }),
	newRateColumn("downlink_kbit", func(d *Device) *float64 { return &d.Link.DownlinkKbit }),
	{name: "mtu", isInherited: true, parse: parseMTU, format: func(d *Device) string { return formatNumber(float64(d.Link.MTU)) }},
	newFlagColumn("nat", func(d *Device) *bool { return &d.Link.NAT }),
	newFlagColumn("metered", func(d *Device) *bool { return &d.Link.Metered }),
	newFlagColumn("operator", func(d *Device) *bool { return &d.Operator }),
	{name: "device_key",
		parse: func(d *Device, cell string) error { return d.DeviceKey.UnmarshalText([]byte(cell)) },
		format: func(d *Device) string {
			if !d.HasDeviceKey() {
				return ""
			}
			return d.DeviceKey.String()
		}},
	{name: "replaced_keys", parse: parseReplacedKeys, format: formatReplacedKeys},
	{name: "certificates", parse: parseCertificates, format: func(d *Device) string { return formatCertificates(d.ListCertificates()) }},
	{name: "replaced_certificates",
		parse: func(d *Device, cell string) (err error) {
			d.ReplacedCertificates, err = decodeCertificates(cell)
			return err
		},
		format: func(d *Device) string { return formatCertificates(d.ReplacedCertificates) }},
	{name: "inherited_fields", parse: parseSpareColumns, format: formatSpareColumns},
	{name: "restoration_id",
		parse:  func(d *Device, cell string) error { d.RestorationID = strings.Clone(cell); return nil },
		format: func(d *Device) string { return d.RestorationID }},
	{name: "request", parse: parseRequest},
}

// buildSchema returns the schema whose column indexes are those of columns.
func buildSchema() *sheet.Schema {
	schema := &sheet.Schema{
		Name:           "roster",
		AmbiguousWords: []string{"group", "groups", "region", "regions", "uplink", "downlink", "mtu", "nat", "metered", "request"},
		MayBeRow:       func(cells []string) bool { return parseSerial(&Device{}, cells[findColumn("serial")]) == nil },
	}
	for _, column := range columns {
		schema.Columns = append(schema.Columns, column.listNames())
		if column.isRequired {
			schema.Required = append(schema.Required, column.listNames())
		}
	}
	return schema
}

// findColumn returns the index in columns of the column with name, or -1.
func findColumn(name string) int {
	return slices.IndexFunc(columns, func(c column) bool { return c.listNames().Matches(name) })
}

func (c *column) listNames() sheet.Column { return append(sheet.Column{c.name}, c.aliases...) }

// SplitGroups returns the sorted, distinct group names in lists whose elements
// are separated by commas, semicolons, vertical bars or line breaks. It folds
// them to lower case, so that an order for "Intakes" reaches the group "intakes".
func SplitGroups(lists ...string) (groups []string) {
	isSeparator := func(character rune) bool { return strings.ContainsRune(",;|\n", character) }
	for group := range strings.FieldsFuncSeq(strings.Join(lists, ","), isSeparator) {
		if group = record.FoldName(group); group != "" {
			groups = append(groups, strings.Clone(group))
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// zeroFraction matches the decimals of a cell that is formatted as a real
// number. Three zeros could be a thousands group.
var zeroFraction = regexp.MustCompile(`[.,]00?$`)

func parseInteger(cell string, minimum, maximum uint64) (uint64, error) {
	if strings.ContainsAny(cell, ".,") {
		cell = zeroFraction.ReplaceAllString(cell, "")
	}
	value, err := strconv.ParseUint(cell, 10, 64)
	if err != nil || value < minimum || value > maximum {
		return 0, fmt.Errorf("expected a whole number from %d to %d, without thousands separators", minimum, maximum)
	}
	return value, nil
}

func parseSerial(d *Device, cell string) error {
	serial, err := parseInteger(cell, 0, uint64(record.MaxSerial))
	d.Serial = uint32(serial)
	return err
}

func parseMTU(d *Device, cell string) error {
	mtu, err := parseInteger(cell, record.MinMTU, record.MaxStatedMTU)
	d.Link.MTU = int(mtu)
	return err
}

// thousandsGroup matches a number that is 1,000 times larger in some locales than in others.
var thousandsGroup = regexp.MustCompile(`^[0-9]{1,3}[.,][0-9]{3}$`)

func newRateColumn(name string, field func(*Device) *float64) column {
	return column{
		name: name, isInherited: true, aliases: []string{name + "_s", strings.TrimSuffix(name, "kbit") + "kbps"},
		parse: func(d *Device, cell string) error {
			if thousandsGroup.MatchString(cell) {
				return errors.New("ambiguous number; write it without a thousands separator, and with at most two decimals")
			}
			rate, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
			if isInRange := rate >= record.MinRateKbit && rate <= record.MaxStatedRateKbit; err != nil || !isInRange {
				return fmt.Errorf("expected kbit/s from %d to %.0f, without a unit or thousands separators", record.MinRateKbit, record.MaxStatedRateKbit)
			}
			*field(d) = rate
			return nil
		},
		format: func(d *Device) string { return formatNumber(*field(d)) },
	}
}

func formatNumber(value float64) string {
	if value == 0 {
		return ""
	}
	text := strconv.FormatFloat(value, 'f', -1, 64)
	if thousandsGroup.MatchString(text) {
		text += "0"
	}
	return text
}

func newFlagColumn(name string, field func(*Device) *bool) column {
	return column{
		name: name, isInherited: true,
		parse: func(d *Device, cell string) (err error) {
			*field(d), err = sheet.ParseBool(cell)
			return err
		},
		format: func(d *Device) string { return strconv.FormatBool(*field(d)) },
	}
}

func parseReplacedKeys(d *Device, cell string) error {
	for text := range strings.FieldsSeq(cell) {
		var key record.DeviceKey
		if err := key.UnmarshalText([]byte(text)); err != nil {
			return err
		}
		d.ReplacedKeys = append(d.ReplacedKeys, key)
	}
	return nil
}

func formatReplacedKeys(d *Device) string {
	return strings.Join(slicesx.Map(d.ReplacedKeys, record.DeviceKey.String), " ")
}

// noSpareColumns distinguishes an empty Device.SpareColumns from a nil one.
const noSpareColumns = "none"

func parseSpareColumns(d *Device, cell string) error {
	if d.SpareColumns = strings.Fields(strings.Clone(cell)); cell == noSpareColumns {
		d.SpareColumns = []string{}
	}
	return nil
}

func formatSpareColumns(d *Device) string {
	if d.SpareColumns != nil && len(d.SpareColumns) == 0 {
		return noSpareColumns
	}
	return strings.Join(d.SpareColumns, " ")
}

func decodeCertificates(cell string) (certificates []*record.Certificate, err error) {
	for text := range strings.FieldsSeq(cell) {
		encoded, err := base64.RawStdEncoding.DecodeString(text)
		if err != nil {
			return nil, fmt.Errorf("not the base64 text that enrollment wrote: %w", err)
		}
		certificate, err := record.DecodeCertificate(encoded)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	return certificates, nil
}

// parseCertificates reads the certificates of one key, oldest first.
func parseCertificates(d *Device, cell string) error {
	certificates, err := decodeCertificates(cell)
	if err != nil {
		return err
	}
	for _, certificate := range certificates {
		d.EarlierCertificates, d.Issued = d.ListCertificates(), certificate
		if d.Issued.Serial != d.Serial || (d.HasDeviceKey() && d.DeviceKey != d.Issued.DeviceKey) {
			return fmt.Errorf("it is the certificate of %q, serial %d, key %s, not of this row; restore the roster from a backup",
				d.Issued.Name, d.Issued.Serial, d.Issued.DeviceKey)
		}
		d.DeviceKey, d.LinkKey = d.Issued.DeviceKey, d.Issued.LinkKey
	}
	return nil
}

func formatCertificates(certificates []*record.Certificate) string {
	encode := func(certificate *record.Certificate) string {
		return base64.RawStdEncoding.EncodeToString(certificate.Encode())
	}
	return strings.Join(slicesx.Map(certificates, encode), " ")
}

// FormatRequest returns the enrollment request of a device: its two public
// keys as one word.
func FormatRequest(keys *record.Certificate) string {
	return keys.DeviceKey.String() + ":" + record.Hash(keys.LinkKey).String()
}

// parseRequest overrides keys from other columns: a request announces a new device.
func parseRequest(d *Device, cell string) error {
	deviceKey, linkKey, _ := strings.Cut(cell, ":")
	if d.DeviceKey.UnmarshalText([]byte(deviceKey)) != nil || (*record.Hash)(&d.LinkKey).UnmarshalText([]byte(linkKey)) != nil {
		return errors.New("expected the line that 'quorumcast device init' prints: two groups of 64 hexadecimal digits, joined by a colon")
	}
	d.HasRequest = true
	return nil
}

// SetField parses value as a cell of the named column, and excludes that column from Inherit.
// It lets command-line flags share the roster's syntax and limits.
func (d *Device) SetField(columnName, value string) error {
	index := findColumn(columnName)
	if index < 0 {
		return fmt.Errorf("unknown roster column %q", columnName)
	}
	if value = strings.TrimSpace(value); value == "" && !columns[index].isInherited {
		return errors.New("the value is empty")
	}
	if d.statedColumns |= 1 << index; value == "" {
		return nil
	}
	return columns[index].parse(d, value)
}

// Inherit copies from existing the region, groups, link class and operator flag that d does not state, and returns the
// names of the columns that changed. An empty cell states the default instead, except in the row of a spare and in
// reruns of that row, for which it sets d.SpareColumns.
func (d *Device) Inherit(existing *Device) (columnNames []string, err error) {
	isSpare, wasSpare := d.DeviceKey != existing.DeviceKey, len(existing.ReplacedKeys) > 0
	if isSpare || existing.SpareColumns != nil {
		d.SpareColumns = []string{}
	}
	var unset, defaults Device
	defaults.Link = defaults.Link.WithDefaults()
	for index, column := range columns {
		if !column.isInherited || d.statedColumns&(1<<index) != 0 || column.format(d) != column.format(&unset) {
			continue
		}
		cell, isFromPredecessor := column.format(existing), isSpare || slices.Contains(existing.SpareColumns, column.name)
		switch {
		case cell == "" || cell == column.format(&defaults):
			continue
		case d.emptyColumns&(1<<index) == 0, isSpare, d.HasRequest && isFromPredecessor:
		case d.HasRequest && wasSpare && existing.SpareColumns == nil:
			return nil, fmt.Errorf("the empty cell of this spare could keep or clear %s %q; fill it in, or empty the row's request to clear it", column.name, cell)
		default:
			continue
		}
		if err := column.parse(d, cell); err != nil {
			return nil, fmt.Errorf("inherit %s %q: %w", column.name, cell, err)
		}
		if columnNames = append(columnNames, column.name); isFromPredecessor {
			d.SpareColumns = append(d.SpareColumns, column.name)
		}
	}
	return columnNames, nil
}

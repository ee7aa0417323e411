package drafting

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/admin/sheet"
	"marrowbasin.example/quorumcast/record"
)

// MaxSheetSize bounds a sheet, in bytes. It admits a full batch whose cells hold the payloads, also as UTF-16.
const MaxSheetSize = 4 * record.MaxBatchPayloadSize

// Indexes in orderSchema.Columns.
const (
	subjectColumn = iota
	payloadColumn
	payloadFileColumn
	groupsColumn
	devicesColumn
	oneShotColumn
	expiresColumn
	notesColumn
)

var notesNames = sheet.Column{"notes", "note", "comments", "comment"}

var orderSchema = sheet.Schema{
	Name: "batch", RefusesUnnamedColumns: true, CommentColumn: notesNames,
	Columns: []sheet.Column{
		subjectColumn:     {"subject"},
		payloadColumn:     {"payload"},
		payloadFileColumn: {"payload_file"},
		groupsColumn:      {"groups", "group", "target_groups", "target_group"},
		devicesColumn:     {"devices", "device", "device_name", "stations", "station", "station_name"},
		oneShotColumn:     {"one_shot"},
		expiresColumn:     {"expires", "expires_in", "expires_at", "expiry"},
		notesColumn:       notesNames,
	},
	Required: []sheet.Column{{"subject"}, {"payload", "payload_file"}},
	AmbiguousWords: []string{
		"subject", "payload", "group", "groups", "device", "devices", "station", "stations", "target", "targets", "region", "regions",
		"shot", "oneshot", "once", "expires", "expire", "expiry", "expiration", "valid", "validity", "ttl", "issued",
		"command", "commands", "kind", "tombstone",
	},
}

// SheetParser reads one Draft from each row of a sheet.
type SheetParser struct {
	// Defaults supplies Targets for a sheet without target columns, and IsOneShot and Expiry for empty cells.
	Defaults Draft
	// RequiresTargets refuses a sheet without a column of targets.
	RequiresTargets bool
	// Fleet may be nil.
	Fleet *roster.Roster
	// ReadPayload returns the content of the file that a payload_file cell names.
	ReadPayload func(path string) ([]byte, error)
}

// Parse returns the drafts in content, and the headers that it ignored. Errors name the line and the value.
func (p *SheetParser) Parse(content []byte) (drafts []Draft, ignoredColumns []string, err error) {
	rows, err := sheet.Open(bytes.NewReader(content), &orderSchema)
	if err != nil {
		return nil, nil, err
	}
	hasTargetColumn := rows.HasColumn(groupsColumn) || rows.HasColumn(devicesColumn)
	if hasTargetColumn && p.Defaults.Targets != nil {
		return nil, nil, errors.New("the sheet has a column of targets, so --group and --device would have no effect; omit them")
	}
	if !hasTargetColumn && p.RequiresTargets {
		return nil, nil, errors.New(`the sheet has no column "groups" or "devices"; add one, with * for every device`)
	}
	if !hasTargetColumn && p.Defaults.Targets == nil && len(rows.IgnoredColumns) > 0 {
		return nil, nil, fmt.Errorf(`column %q is unknown, and without a column "groups" or "devices" each order would target every device; rename it to one of those, or to "notes"`,
			rows.IgnoredColumns[0])
	}
	payloadSize := 0
	err = rows.ForEachRow(func(cells []string, lineNumber int) error {
		if len(drafts) == record.MaxBatchOrderCount {
			return fmt.Errorf("more than %d orders; divide the sheet", record.MaxBatchOrderCount)
		}
		draft, err := p.parseRow(cells, hasTargetColumn)
		if err == nil {
			err = cmp.Or(p.checkTargetLists(rows, cells, draft.Targets),
				rows.CheckTextCell(subjectColumn, nil), rows.CheckTextCell(payloadColumn, splitPayloadPattern))
		}
		if payloadSize += len(draft.Payload); payloadSize > record.MaxBatchPayloadSize {
			return fmt.Errorf("the payloads exceed %d bytes in total; divide the sheet", record.MaxBatchPayloadSize)
		}
		draft.Line = lineNumber
		drafts = append(drafts, draft)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	if len(drafts) == 0 {
		return nil, nil, errors.New("the sheet has a header but no orders")
	}
	return drafts, rows.IgnoredColumns, nil
}

func (p *SheetParser) parseRow(cells []string, hasTargetColumn bool) (draft Draft, err error) {
	for columnIndex, cell := range cells[:notesColumn] {
		if err := sheet.CheckFormula(cell); err != nil {
			return draft, fmt.Errorf("%s %w", orderSchema.Columns[columnIndex][0], err)
		}
	}
	draft = p.Defaults
	if draft.Subject = NormalizeSubject(cells[subjectColumn]); draft.Subject == "" {
		return draft, errors.New("subject is empty")
	} else if sheet.IsSummaryLabel(draft.Subject) {
		return draft, fmt.Errorf("%q looks like a summary row, not an order; delete the row", draft.Subject)
	}
	if draft.Payload, err = p.parsePayload(cells[payloadColumn], cells[payloadFileColumn]); err != nil {
		return draft, err
	}
	if hasTargetColumn {
		if draft.Targets, err = ParseTargets([]string{cells[groupsColumn]}, []string{cells[devicesColumn]}, p.Fleet); err != nil {
			return draft, err
		}
	}
	if cell := cells[oneShotColumn]; cell != "" {
		if draft.IsOneShot, err = sheet.ParseBool(cell); err != nil {
			return draft, fmt.Errorf("one_shot %.80q: %w", cell, err)
		}
	}
	if cell := cells[expiresColumn]; cell != "" {
		draft.Expiry, err = ParseExpiry(cell)
	}
	return draft, err
}

// checkTargetLists refuses a row in which the cell after a list of targets may continue that list, as after a separator in an unquoted cell.
func (p *SheetParser) checkTargetLists(rows *sheet.Sheet, cells, targets []string) error {
	for _, columnIndex := range []int{groupsColumn, devicesColumn} {
		next, isUnused := rows.GetPossibleContinuation(columnIndex)
		if next == "" || targets == nil || cells[columnIndex] == "" {
			continue
		}
		if p.Fleet == nil {
			if isUnused && rows.MayBeSplit(columnIndex) {
				return fmt.Errorf("the note %.80q may be a further target; if so, enclose the list in quotes; "+
					"if not, give --roster or move that column", next)
			}
			continue
		}
		nextTargets := []string{record.FormatDeviceTarget(next)}
		if columnIndex == groupsColumn {
			nextTargets = p.Fleet.ListGroupSpellings(record.FoldName(next))
		}
		if slices.ContainsFunc(nextTargets, func(target string) bool { return !slices.Contains(targets, target) && p.Fleet.HasTarget(target) }) {
			if isUnused {
				return fmt.Errorf("the note %.80q is the name of a target; enclose a list of targets in quotes, or reword the note", next)
			}
			return fmt.Errorf("the cell %.80q is the name of a target; enclose a list of targets in quotes, or move the targets to the last column", next)
		}
	}
	return nil
}

// splitPayloadPattern matches a payload and a note, joined by a line break, that may be one text with a comma:
// a number with decimals and a unit, a list in brackets, or assignments.
var splitPayloadPattern = regexp.MustCompile(`\d\n\d+\pZ?[^\d\pZ]*$|[(\[{][^)\]}]*\n|=.*\n[^=\pZ]+=`)

func (p *SheetParser) parsePayload(text, path string) ([]byte, error) {
	switch {
	case text != "" && path != "":
		return nil, errors.New("payload and payload_file are both set; keep one")
	case path != "":
		return p.ReadPayload(path)
	case text == "":
		return nil, errors.New("payload is empty")
	}
	if err := sheet.CheckNumberSeparator(text); err != nil {
		return nil, fmt.Errorf("payload %q: %w", text, err)
	}
	return []byte(text), nil
}

// durationUnits converts a duration as people type it to the syntax of time.ParseDuration.
var durationUnits = strings.NewReplacer(" ", "", "hours", "h", "hour", "h", "minutes", "m", "minute", "m", "mins", "m", "min", "m")

// ParseExpiry reads a duration, a time with a zone, or "never".
func ParseExpiry(cell string) (Expiry, error) {
	if strings.EqualFold(cell, "never") {
		return Expiry{IsNever: true}, nil
	}
	if lifetime, err := time.ParseDuration(durationUnits.Replace(record.FoldName(cell))); err == nil && lifetime > 0 {
		return Expiry{Lifetime: lifetime}, nil
	}
	deadline, err := ParseTime(cell)
	if err != nil {
		return Expiry{}, fmt.Errorf(`expires %.80q: %w, or a positive duration such as 30m or 12h, or "never"`, cell, err)
	}
	return Expiry{Deadline: deadline}, nil
}

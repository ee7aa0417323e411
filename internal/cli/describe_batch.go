package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

// Limits of the table of a batch.
const (
	// maxAlignedCellWidth keeps one long cell from widening every row. A longer cell is still shown whole.
	maxAlignedCellWidth     = 40
	maxBatchPayloadRowCount = 8
)

const cellSeparator = "  "

// batchDescription is recordDescription for a batch.
type batchDescription struct {
	Type   string               `json:"type"`
	ID     record.Hash          `json:"id"`
	Orders []*recordDescription `json:"orders"`
	files  []*record.File
	fleet  *roster.Roster
}

// describeBatch decodes batch for display. chain and fleet may be nil.
func describeBatch(chain *record.Chain, batch *record.Document, fleet *roster.Roster, now time.Time) (*batchDescription, error) {
	orders, err := parallel.Map(batch.Files(), func(file *record.File) (*recordDescription, error) {
		order, err := describeRecord(chain, file, now)
		if err == nil {
			order.nameDevices(fleet)
		}
		return order, err
	})
	return &batchDescription{Type: batch.Label(), ID: batch.ID(), Orders: orders, files: batch.Files(), fleet: fleet}, err
}

// print writes the table first, so that the fingerprint and the warnings are on the screen at the confirmation.
func (d *batchDescription) print(output io.Writer, isFull bool) {
	fmt.Fprintf(output, "BATCH %s\n", d.ID)
	truncatedCount := d.printTable(output, isFull)
	fmt.Fprintln(output)
	printField(output, "Orders", "%d", len(d.Orders))
	compareIssueTimes := func(a, b *recordDescription) int { return a.IssuedAt.Compare(b.IssuedAt.Time) }
	oldest, newest := slices.MinFunc(d.Orders, compareIssueTimes), slices.MaxFunc(d.Orders, compareIssueTimes)
	oldest.printOrigin(output, d.ID)
	if compareIssueTimes(oldest, newest) != 0 {
		printField(output, "Last issued", "%s (%s)", newest.IssuedAt, formatAge(newest.IssuedAt.Time, newest.now))
	}
	var signatureLines, systemWarnings []string
	for _, order := range d.Orders {
		systemWarnings = append(systemWarnings, order.describeSystemChange().Warnings...)
		signatureLines = append(append(signatureLines, order.listKeyLines()...), listQuorumLines(order.Quorums)...)
	}
	for _, line := range summarizeLines(signatureLines, len(d.Orders)) {
		printField(output, "Signatures", "%s", line)
	}
	printBatchRankFields(output, d.files, newest.now)
	for _, warning := range summarizeLines(systemWarnings, len(d.Orders)) {
		printField(output, "WARNING", "%s", warning)
	}
	for _, interaction := range drafting.ListInteractions(d.files, d.fleet) {
		printField(output, "WARNING", "%s", d.formatInteraction(interaction.EarlierIndex, interaction.LaterIndex))
	}
	if truncatedCount > 0 {
		printField(output, "WARNING", "the table truncates %s; add --full to 'inspect' or 'sign'", formatCount(truncatedCount, "payload"))
	}
}

func (d *batchDescription) formatInteraction(firstIndex, secondIndex int) string {
	text := fmt.Sprintf("orders %d and %d have the same subject: a station that both target ", firstIndex+1, secondIndex+1)
	getRank := func(index int) record.Rank { return d.Orders[index].header.GetRank(record.OrderID(d.Orders[index].ID)) }
	lowerIndex, higherIndex := firstIndex, secondIndex
	if getRank(firstIndex).IsAbove(getRank(secondIndex)) {
		lowerIndex, higherIndex = secondIndex, firstIndex
	}
	if d.Orders[higherIndex].OneShot {
		return text + fmt.Sprintf("executes order %d last, and skips order %d if that arrives after it", higherIndex+1, lowerIndex+1)
	}
	return text + fmt.Sprintf("gives order %d precedence, and may never execute order %d", higherIndex+1, lowerIndex+1)
}

// printTable writes one row for each order, and returns the number of payloads that it truncated.
func (d *batchDescription) printTable(output io.Writer, isFull bool) (truncatedCount int) {
	rows := [][]string{{"#", "ID", "SUBJECT", "TARGETS", "STATIONS", "ONE-SHOT", "EXPIRES"}}
	for index, order := range d.Orders {
		rows = append(rows, append([]string{strconv.Itoa(index + 1), fmt.Sprintf("%.8s", order.ID)}, order.listCells()...))
	}
	widths := computeColumnWidths(rows)
	printRow := func(row []string, payloadCell string) {
		fmt.Fprintln(output, formatRow(row, widths)+cellSeparator+payloadCell)
	}
	printRow(rows[0], "PAYLOAD")
	for index, order := range d.Orders {
		switch {
		case order.Tombstone:
			printRow(rows[index+1], "none: TOMBSTONE")
		case order.hasSystemPayload():
			printRow(rows[index+1], "SYSTEM ORDER")
			for _, line := range order.describeSystemChange().Lines {
				fmt.Fprintf(output, "     %s\n", line)
			}
		case len(order.Payload) <= payloadLineWidth:
			printRow(rows[index+1], quoteText(string(order.Payload)))
		default:
			printRow(rows[index+1], order.formatPayloadDigest())
			if printPayload(output, order.Payload, maxBatchPayloadRowCount, isFull) {
				truncatedCount++
			}
		}
		if hasOwnVersion(order.header) {
			fmt.Fprintf(output, "     version %s\n", formatVersion(order.header))
		}
		if order.header.Predecessor != 0 {
			fmt.Fprintf(output, "     follows %s\n", formatPredecessor(order.header))
		}
		order.printExtensions(output)
	}
	return truncatedCount
}

func computeColumnWidths(rows [][]string) []int {
	widths := make([]int, len(rows[0]))
	for _, row := range rows {
		for index, cell := range row {
			widths[index] = max(widths[index], min(utf8.RuneCountInString(cell), maxAlignedCellWidth))
		}
	}
	return widths
}

// formatRow puts cellSeparator before each cell, and pads it to its element of widths.
func formatRow(row []string, widths []int) string {
	var line []byte
	for index, cell := range row {
		line = fmt.Appendf(append(line, cellSeparator...), "%-*s", widths[index], cell)
	}
	return string(line)
}

// listCells returns the cells from SUBJECT to EXPIRES.
func (d *orderDescription) listCells() []string {
	stationCount, oneShot, expiry := "unknown", "no", "never"
	if d.StationCount != nil {
		stationCount = strconv.Itoa(*d.StationCount)
	}
	if d.OneShot {
		oneShot = "yes"
	}
	if !d.ExpiresAt.IsZero() {
		expiry = formatAge(d.ExpiresAt.Time, d.now)
	}
	return []string{quoteText(d.Subject), strings.Join(d.listTargetLabels(), ", "), stationCount, oneShot, expiry}
}

// summarizeLines returns each distinct element of lines once, in the order of first occurrence. One that
// occurs for fewer than orderCount orders says for how many.
func summarizeLines(lines []string, orderCount int) (distinct []string) {
	counts := map[string]int{}
	for _, line := range lines {
		if counts[line]++; counts[line] == 1 {
			distinct = append(distinct, line)
		}
	}
	for index, line := range distinct {
		if counts[line] < orderCount {
			distinct[index] = fmt.Sprintf("for %d of %d orders, %s", counts[line], orderCount, line)
		}
	}
	return distinct
}

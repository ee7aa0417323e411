package cli

import (
	"io"

	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

func isSystemOrder(file *record.File) bool { return file.Header() != nil && file.Header().System }

func (d *orderDescription) hasSystemPayload() bool {
	return record.IsSystemSubject(d.Subject) && !d.Tombstone
}

// describeSystemChange returns the escaped lines and warnings of a system order, or none for another order.
func (d *orderDescription) describeSystemChange() (change drafting.SystemChange) {
	if d.hasSystemPayload() {
		change = drafting.DescribeSystemOrder(d.chain, d.header, d.Payload, d.fleet)
	}
	change.Lines, change.Warnings = slicesx.Map(change.Lines, display.Escape), slicesx.Map(change.Warnings, display.Escape)
	return change
}

// printSystemChange stands for the payload of a system order.
func (d *orderDescription) printSystemChange(output io.Writer, isFull bool) {
	change := d.describeSystemChange()
	for _, line := range change.Lines {
		printField(output, "SYSTEM", "%s", line)
	}
	for _, warning := range change.Warnings {
		printField(output, "WARNING", "%s", warning)
	}
	if change.Defect != nil {
		printField(output, "Payload", "%s", d.formatPayloadDigest())
		printPayload(output, d.Payload, maxPayloadRowCount, isFull)
	}
}

package cli

import (
	"io"

	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/display"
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
	for _, texts := range [][]string{change.Lines, change.Warnings} {
		for index, text := range texts {
			texts[index] = display.Escape(text)
		}
	}
	return change
}

// printSystemChange stands for the payload of a system order.
func (d *orderDescription) printSystemChange(output io.Writer) {
	change := d.describeSystemChange()
	for _, line := range change.Lines {
		printField(output, "SYSTEM", "%s", line)
	}
	for _, warning := range change.Warnings {
		printField(output, "WARNING", "%s", warning)
	}
}

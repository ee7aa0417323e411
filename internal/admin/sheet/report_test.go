package sheet

import "testing"

func TestReportCellHasNoFormulaUnderAnySeparator(t *testing.T) {
	for text, expected := range map[string]string{
		"jammed;=1+1;": "jammed;'=1+1;", `a|"@b`: `a|'"@b`, "=a; -b": "'=a; '-b", "a\t=b": `a\t=b`, "open; closed": "open; closed",
	} {
		if cell := FormatReportCell(text); cell != expected {
			t.Errorf("%q becomes %q, expected %q", text, cell, expected)
		}
	}
}

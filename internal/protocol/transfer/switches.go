package transfer

import "os"

// Switches of journal/remaining-gaps.md.
var xMP, xFP = os.Getenv("XMP") != "", os.Getenv("XFP") != ""

package transfer

import "os"

// Switches of journal/remaining-gaps.md.
var xMP, xFP = os.Getenv("XMP") != "", os.Getenv("XFP") != ""

// With XSM, a fast metered link requests the spare pieces of an unmetered one.
var xSM = os.Getenv("XSM") != ""

package cli

import (
	"fmt"
	"io"

	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

func hasRetirements(file *record.File) bool {
	return file.Rotation() != nil && len(file.Rotation().Retirements) > 0
}

func hasRevokedDevices(file *record.File) bool {
	return file.Rotation() != nil && len(file.Rotation().RevokedDevices) > 0
}

const cutOffAdvice = "draft the rotation again with the current roster, or first revoke a device that is out of service"

// reviewRanges compares each enrollment range that item narrows with fleet, which may be nil, and refuses one that cuts off a device.
func reviewRanges(output io.Writer, chain *record.Chain, item recordItem, fleet *roster.Roster) error {
	for _, key := range ceremony.ListNarrowedKeys(chain, item.file) {
		if isCompared, err := ceremony.CompareRange(item.file, key, fleet); err != nil {
			return fmt.Errorf("%s: %w; %s", item.path, err, cutOffAdvice)
		} else if !isCompared {
			printField(output, "WARNING", "without a roster that has its certificates, nothing shows whether the narrower range of enrollment key %s cuts off a device", key.Key.Fingerprint())
		}
	}
	return nil
}

// reviewRetirements compares each retirement of item with fleet, which may be nil, and refuses one that cuts off a device.
func reviewRetirements(output io.Writer, item recordItem, fleet *roster.Roster) error {
	if !hasRetirements(item.file) {
		return nil
	}
	if fleet == nil {
		printField(output, "WARNING", "without --roster, nothing shows whether the retirement cuts off a device or keeps a forged certificate")
		return nil
	}
	for index, retirement := range item.file.Rotation().Retirements {
		unknownCount, err := ceremony.CompareRetirement(item.file, index, fleet)
		if err != nil {
			return fmt.Errorf("%s: %w; %s", item.path, err, cutOffAdvice)
		}
		if unknownCount > 0 {
			printField(output, "WARNING", "enrollment key %s keeps %s that the roster lacks", retirement.Key.Fingerprint(), formatCount(unknownCount, "certificate"))
		} else {
			printField(output, "Checked", "enrollment key %s keeps every unrevoked certificate of the roster, and no other", retirement.Key.Fingerprint())
		}
	}
	return nil
}

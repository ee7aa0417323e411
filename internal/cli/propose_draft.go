package cli

import (
	"fmt"
	"slices"

	"golang.org/x/text/unicode/norm"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// compareDraft refuses a console's draft that is not the requested order, since every console gets it under the operator's name.
// The payload and the targets of a system order come from the console's roster, and only its signers can check them.
func compareDraft(document *record.Document, request *console.OrderRequest) (err error) {
	subject := drafting.NormalizeSubject(request.Subject)
	var expiry drafting.Expiry
	if request.Expires != "" {
		if expiry, err = drafting.ParseExpiry(request.Expires); err != nil {
			return err
		}
	}
	for _, file := range document.Files() {
		var field string
		switch header := file.Header(); {
		case header.Subject != subject:
			field = "subject"
		case header.OneShot != request.OneShot || header.Tombstone:
			field = "kind"
		case header.System:
			continue
		case len(document.Files()) > 1:
			field = "number of orders"
		case file.CheckPayload() != nil || string(file.Payload()) != request.Payload:
			field = "payload"
		case !hasRequestedTargets(header, request):
			field = "list of targets"
		case request.Expires != "" && (header.ExpiresAt != 0) != (expiry.Lifetime != 0 || expiry.Deadline != 0):
			field = "expiry"
		default:
			continue
		}
		return fmt.Errorf("the console has drafted an order with another %s than was requested, so nothing is proposed; check that console", field)
	}
	return nil
}

// hasRequestedTargets allows for what a roster resolves: the spelling of a name, and a device's name that contains a separator.
func hasRequestedTargets(header *record.Header, request *console.OrderRequest) bool {
	foldTargets := func(targets []string) []string {
		foldTarget := func(target string) string { return record.FoldName(norm.NFC.String(target)) }
		return slices.Compact(slices.Sorted(slices.Values(slicesx.Map(targets, foldTarget))))
	}
	drafted, requested := foldTargets(header.TargetGroups), roster.SplitGroups(request.Groups...)
	if len(drafted) == 0 {
		targets, err := drafting.ParseTargets(request.Groups, request.Devices, nil)
		return err == nil && len(targets) == 0
	}
	for _, list := range request.Devices {
		names := []string{list}
		if !slices.Contains(drafted, record.FoldName(record.FormatDeviceTarget(list))) {
			names = roster.SplitGroups(list)
		}
		requested = append(requested, slicesx.Map(names, record.FormatDeviceTarget)...)
	}
	return slices.Equal(drafted, foldTargets(requested))
}

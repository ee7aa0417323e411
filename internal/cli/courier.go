package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/courier"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

// maxReceiptFileSize is the peer's limit for a request. It holds the IDs of 180,000 orders.
const maxReceiptFileSize = 12 << 20

func newCourierCommand() *cobra.Command {
	var options stateOptions
	var address string
	newCommand := func(use, summary string, arguments cobra.PositionalArgs, run func(*cobra.Command, *stateOptions, []string) error) *cobra.Command {
		command := &cobra.Command{Use: use, Short: summary, Args: arguments, RunE: func(command *cobra.Command, paths []string) error { return run(command, &options, paths) }}
		addDataFlag(command, &options.dataPath)
		return command
	}
	pack := newCommand("pack --data DIR [--roster FILE --device NAME] --out BUNDLE", "Write the orders in force, the rotations and the revocations to a file", cobra.NoArgs, packBundle)
	pack.Flags().StringVar(&options.rosterPath, "roster", "", "roster `FILE` that gives the station's groups")
	pack.Flags().StringVar(&options.deviceName, "device", "", "pack only the orders of the station with this `NAME`")
	apply := newCommand("apply --data DIR BUNDLE", "Hand a bundle to the station's running peer, which verifies each record", cobra.ExactArgs(1), applyBundle)
	receipt := newCommand("receipt --data DIR --out RECEIPT BUNDLE", "Write the station's signed results for the orders of a bundle", cobra.ExactArgs(1), writeCourierReceipt)
	for _, command := range []*cobra.Command{pack, receipt} {
		addRequiredFlag(command, &options.exportPath, "out", "new `FILE` to write")
	}
	collect := newCommand("collect --data DIR --roster FILE RECEIPT...", "Save carried receipts at an operator's running peer, for coverage, state and the page", cobra.MinimumNArgs(1), collectReceipts)
	addRosterFlag(collect, &options.rosterPath)
	page := newCommand("page --data DIR [--listen HOST:PORT]", "Serve a read-only page of a running peer's orders", cobra.NoArgs, func(command *cobra.Command, _ *stateOptions, _ []string) error {
		return runUntilSignal(command, func(ctx context.Context) error {
			return dashboard.ServeLocal(ctx, options.dataPath, address, func(url string) { fmt.Fprintf(command.OutOrStdout(), "Page: %s\n", url) })
		})
	})
	page.Flags().StringVar(&address, "listen", dashboard.AnyPort, "loopback `HOST:PORT`; port 0 selects a free one")
	return newParentCommand("courier", "Carry orders to a cut-off station in a file, and its receipt back", pack, apply, receipt, collect, page)
}

func packBundle(command *cobra.Command, options *stateOptions, _ []string) error {
	defer options.closeLog()
	incomplete, err := readIncompleteHeads(command.Context(), options.dataPath)
	devices, rosterErr := readOptionalRoster(options.rosterPath)
	if err = cmp.Or(err, rosterErr, options.openLog(command, nil)); err != nil {
		return err
	}
	var deviceTargets []string
	if command.Flags().Changed("device") {
		if deviceTargets, err = findDeviceTargets(options, devices); err != nil {
			return err
		}
		if isStationExcluded(options, devices) {
			return fmt.Errorf("--device: %q is revoked or excluded, and gets no further order; enroll it again with a new key", options.deviceName)
		}
		deviceTargets = append(deviceTargets, listFormerTargets(devices, options.deviceName)...)
	}
	isSelected := func(targets []string) bool {
		return deviceTargets == nil || (&record.Header{TargetGroups: targets}).Targets(deviceTargets)
	}
	for _, order := range incomplete {
		if isSelected(order.Targets) {
			return fmt.Errorf("order %s for %q is still arriving at this peer; try again", order.Rank.ID, order.Subject)
		}
	}
	bundle, omitted, err := options.log.PackBundle(isSelected)
	if err != nil {
		return err
	}
	for _, order := range omitted {
		fmt.Fprintf(command.ErrOrStderr(), "warning: the bundle omits order %.12s for %q: it, or a higher order, is pruned here or in no seal; "+
			"'quorumcast doctor' says what to do\n", order.Rank.ID, order.Subject)
	}
	bundle.Device, bundle.PackedAt = options.deviceName, client.NewTimestamp(time.Now().UnixMilli())
	bundle.Targets = slices.Compact(slices.Sorted(slices.Values(deviceTargets)))
	content, err := bundle.Encode()
	if err == nil {
		err = createOutputFile(options.exportPath, content)
	}
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "%s: %s for %s\n", display.Escape(options.exportPath), formatCount(len(bundle.Orders), "order"), display.Escape(cmp.Or(bundle.Device, "any station")))
	}
	return err
}

// isStationExcluded checks the station of --device, which findDeviceTargets has found. devices may be nil.
func isStationExcluded(options *stateOptions, devices *roster.Roster) bool {
	certificate := options.log.GetCertificate()
	if devices != nil {
		certificate = devices.Devices()[devices.ListTargeted([]string{record.FormatDeviceTarget(options.deviceName)})[0]].GetEffectiveCertificate()
	}
	return options.log.IsExcluded(certificate)
}

// listFormerTargets returns the targets of the earlier certificates of a station, which obeys one until it gets the newest.
// devices may be nil.
func listFormerTargets(devices *roster.Roster, name string) (targets []string) {
	if devices == nil {
		return nil
	}
	for _, index := range devices.ListTargeted([]string{record.FormatDeviceTarget(name)}) {
		for _, certificate := range devices.Devices()[index].ListFormerCertificates() {
			targets = append(targets, certificate.ListTargets()...)
		}
	}
	return targets
}

// A station applies a carried certificate at once, unless it is in the bounded wait of a start.
const (
	certificateTimeout      = 30 * time.Second
	certificatePollInterval = 50 * time.Millisecond
)

// openedBundle is a bundle that is meant for peer. ownIDs has the orders for its targets, in ascending order.
type openedBundle struct {
	*courier.Bundle
	peer    *client.Client
	files   []*record.File
	ownIDs  []string
	targets []string
}

func openBundle(ctx context.Context, dataPath, path string) (opened openedBundle, err error) {
	if opened.Bundle, err = safefile.ParseStream(path, courier.MaxBundleSize, func(input io.Reader) (bundle *courier.Bundle, err error) {
		bundle, opened.files, err = courier.ParseBundle(input)
		return bundle, err
	}); err != nil {
		return opened, err
	}
	opened.peer = client.New(dataPath)
	opened.peer.SkipsConfirmation = true
	status, err := opened.peer.GetStatus(ctx)
	chain, chainErr := record.DecodeChain(opened.Authority.Chain, nil)
	if err = cmp.Or(err, chainErr); err != nil {
		return opened, err
	}
	opened.targets = (&record.Certificate{Name: status.DeviceName, Groups: status.DeviceGroups}).ListTargets()
	if chain.NetworkID().String() != status.NetworkID {
		return opened, fmt.Errorf("%s is of another network: %q, %s", path, chain.Name(), chain.NetworkID())
	} else if opened.Device != "" && !slices.Contains(opened.targets, record.FormatDeviceTarget(opened.Device)) {
		return opened, fmt.Errorf("%s is for the station %.70q, and this is %q", path, opened.Device, status.DeviceName)
	}
	for _, file := range opened.files {
		if file.Header().Targets(opened.targets) {
			opened.ownIDs = append(opened.ownIDs, file.ID().String())
		}
	}
	slices.Sort(opened.ownIDs)
	opened.ownIDs = slices.Compact(opened.ownIDs)
	return opened, nil
}

func applyBundle(command *cobra.Command, options *stateOptions, paths []string) error {
	ctx := command.Context()
	bundle, err := openBundle(ctx, options.dataPath, paths[0])
	if err != nil {
		return err
	}
	orders := slicesx.Map(courier.SortOrders(bundle.files), (*record.File).Encode)
	result, err := bundle.peer.ApplyBundle(ctx, client.EncodeBundle(bundle.Authority, courier.ListPossibleTargets(bundle.files, bundle.targets), orders))
	switch {
	case client.HasCode(err, client.CodeNotFound):
		return fmt.Errorf("%s is not applied: the running peer is of an earlier release; restart it with this one", paths[0])
	case client.HasCode(err, client.CodeRefused):
		return fmt.Errorf("%s is not applied: %w", paths[0], err)
	case err == nil && result.FailureCount == 0:
		err = bundle.completeJoin(ctx)
	}
	status, statusErr := bundle.peer.GetStatus(ctx)
	if err = cmp.Or(err, statusErr); err != nil {
		return fmt.Errorf("%s may not be applied: %w; apply it again", paths[0], err)
	}
	fmt.Fprintf(command.OutOrStdout(), "%s, packed %s: generation %d, %s, %d of %s new\n", display.Escape(paths[0]), formatAge(bundle.PackedAt.Time, time.Now()),
		status.Generation, formatCount(status.RevokedDeviceCount, "revoked device"), result.AddedCount, formatCount(len(bundle.files), "order"))
	failures := slicesx.Map(result.Failures[:min(len(result.Failures), maxListedItemCount)], errors.New)
	if result.FailureCount > len(failures) {
		failures = append(failures, fmt.Errorf("%d more are not stored", result.FailureCount-len(failures)))
	}
	return errors.Join(append(failures, bundle.printResults(command))...)
}

// awaitCertificate reports whether the station has put the highest certificate order of the bundle in force.
func (b *openedBundle) awaitCertificate(ctx context.Context) (isInForce bool, err error) {
	orders := courier.ListCertificateOrders(b.files, b.targets)
	if len(orders) == 0 {
		return false, nil
	}
	for deadline := time.Now().Add(certificateTimeout); time.Now().Before(deadline); wait.Sleep(ctx, certificatePollInterval) {
		results, err := b.peer.ListOwnResults(ctx, []string{orders[len(orders)-1].ID().String()})
		if err != nil || len(results) == 0 {
			return false, err
		} else if results[0].State != client.ReceiptHeld {
			return results[0].State == client.ReceiptApplied, nil
		}
	}
	return false, nil
}

// completeJoin ends the wait for the witnesses' heads that the certificate of the bundle has begun, if the bundle had the orders
// of its groups. It leaves the fence of a lost disk open, since only the courier may give up those orders.
func (b *openedBundle) completeJoin(ctx context.Context) error {
	if isInForce, err := b.awaitCertificate(ctx); !isInForce {
		return err
	}
	status, err := b.peer.GetStatus(ctx)
	isJoining := !status.SnapshotOpen && slices.Contains(status.Evidence.Awaited, string(client.HeldRecovery))
	if err == nil && isJoining && b.CoversGroups(status.DeviceGroups) {
		_, err = b.peer.CloseSnapshot(ctx)
	}
	return err
}

// printResults counts the station's orders by what it has done with them so far.
func (b *openedBundle) printResults(command *cobra.Command) error {
	results, err := b.peer.ListOwnResults(command.Context(), b.ownIDs)
	counts := map[string]int{}
	for _, result := range results {
		state, detail := coverage.InterpretResult(&result)
		counts[strings.Join(slices.DeleteFunc([]string{string(state), detail, coverage.ExplainReason(detail)}, func(part string) bool { return part == "" }), ": ")]++
	}
	for _, text := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(command.OutOrStdout(), "  %d %s\n", counts[text], display.Escape(text))
	}
	return err
}

func writeCourierReceipt(command *cobra.Command, options *stateOptions, paths []string) error {
	bundle, err := openBundle(command.Context(), options.dataPath, paths[0])
	if err != nil {
		return err
	}
	receipt := client.CourierReceipt{PackedAt: bundle.PackedAt}
	for ids := range slices.Chunk(bundle.ownIDs, survey.MaxOrderCount) {
		receipt.Parts = append(receipt.Parts, client.ReceiptPart{OrderIDs: ids})
	}
	if err := bundle.peer.Call(command.Context(), http.MethodPost, "/v1/courier/signatures", receipt, &receipt); err != nil {
		return err
	}
	content, _ := json.Marshal(receipt) // It has been decoded from JSON.
	if err := createOutputFile(options.exportPath, append(content, '\n')); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "%s: the receipt for %s\n", display.Escape(options.exportPath), formatCount(len(bundle.ownIDs), "order"))
	return bundle.printResults(command)
}

func collectReceipts(command *cobra.Command, options *stateOptions, paths []string) (failure error) {
	devices, err := roster.Load(options.rosterPath)
	if err != nil {
		return err
	}
	for _, path := range paths {
		line, err := safefile.Parse(path, maxReceiptFileSize, func(content []byte) (string, error) {
			return collectReceipt(command.Context(), client.New(options.dataPath), devices.Devices(), content)
		})
		if failure = errors.Join(failure, err); err == nil {
			fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", display.Escape(path), display.Escape(line))
		}
	}
	return failure
}

// collectReceipt returns a line for the user.
func collectReceipt(ctx context.Context, peer *client.Client, devices []*roster.Device, content []byte) (string, error) {
	var receipt client.CourierReceipt
	if err := json.Unmarshal(content, &receipt); err != nil || receipt.State == nil {
		return "", errors.New("the file is damaged, or is not from 'quorumcast courier receipt'; copy it again")
	}
	index := slices.IndexFunc(devices, func(device *roster.Device) bool { return device.Serial == receipt.Serial && device.HasDeviceKey() })
	if index < 0 {
		return "", fmt.Errorf("the roster has no device key for the serial number %d", receipt.Serial)
	}
	var asOf client.Timestamp
	receipt.DeviceKey = devices[index].DeviceKey.String()
	err := peer.Call(ctx, http.MethodPost, "/v1/courier/receipts", receipt, &asOf)
	line := fmt.Sprintf("the results of %s as of %s, %s", devices[index].Name, formatTime(asOf.UnixMilli()), formatAge(asOf.Time, time.Now()))
	if asOf.Sub(receipt.SignedAt.Time).Abs() > time.Second {
		line += "; its clock is wrong, and said " + formatTime(receipt.SignedAt.UnixMilli())
	}
	return line, err
}

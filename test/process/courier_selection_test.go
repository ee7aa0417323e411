package process

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/courier"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// listPackedPayloads returns the payloads of a bundle's orders of subject, sorted.
func listPackedPayloads(t *testing.T, path, subject string) (payloads []string) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	_, files, err := courier.ParseBundle(bytes.NewReader(content))
	requireSuccess(t, err)
	for _, file := range files {
		if file.Header().Subject == subject {
			payloads = append(payloads, string(file.Payload()))
		}
	}
	slices.Sort(payloads)
	return payloads
}

func TestBundleHasTheHeadOfEachGroupThatTheStationMayObey(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	fleet, err := c.BuildRoster()
	requireSuccess(t, err)
	device, template := fleet.FindBySerial(2), *c.station.Certificate
	template.Groups = []string{"former"}
	device.EarlierCertificates = []*record.Certificate{c.Network.Enroll(template).Certificate}
	template.Groups = []string{"north", "south"}
	device.Issued = c.Network.Enroll(template).Certificate
	device.Certificate = *device.Issued
	requireSuccess(t, os.WriteFile(c.rosterPath, fleet.Encode(), 0o600))
	for index, group := range []string{"former", "north", "south", "other"} {
		header := record.Header{Subject: "gate", IssuedAt: credentials.Epoch + int64(index), TargetGroups: []string{group}}
		c.publishOrder(c.operator, c.Network.SignOrder(header, []byte(group)))
	}
	bundle := c.writeFile(c.operator, "for station-2", "pack", "--roster", c.rosterPath, "--device", "station-2")
	if actual, expected := listPackedPayloads(t, bundle, "gate"), []string{"former", "north", "south"}; !slices.Equal(actual, expected) {
		t.Errorf("the bundle has the orders for %q, expected %q", actual, expected)
	}
}

// storePrunedHistory gives the operator's peer a log in which pruned are pruned, as by an earlier release, and kept are not.
func (c *courierCluster) storePrunedHistory(pruned, kept []credentials.Order) {
	c.t.Helper()
	requireSuccess(c.t, c.operator.Stop())
	log, err := store.Open(store.Config{
		Directory: datadir.Directory(c.operator.Directory).StorePath(), Network: c.Network.Chain.NetworkID(), MaxDiskBytes: store.MinDiskCap,
	})
	requireSuccess(c.t, err)
	appendOrders := func(orders ...credentials.Order) {
		for _, order := range orders {
			_, err := log.Append(time.Now(), []store.Order{{Order: order.Verified, Payload: order.Payload}})
			requireSuccess(c.t, err)
		}
	}
	appendOrders(pruned...)
	for index := range 3 { // They end the segment.
		appendOrders(c.Network.NewOrder("filler", time.Now().UnixMilli()+int64(index), newRandomPayload(record.MaxPayloadSize)))
	}
	_, err = log.Prune(math.MaxInt64, nil)
	requireSuccess(c.t, err)
	appendOrders(kept...)
	requireSuccess(c.t, log.Close())
}

func TestHeadsThatAnEarlierReleaseHasPrunedAreNamedAndBlockNoBundle(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	signOrder := func(subject string, ageInDays int, isCommand bool, targets ...string) credentials.Order {
		issuedAt := time.Now().AddDate(0, 0, -ageInDays).UnixMilli()
		header := record.Header{Subject: subject, IssuedAt: issuedAt, OneShot: isCommand, TargetGroups: targets}
		return c.Network.SignOrder(header, fmt.Append(nil, ageInDays))
	}
	standing, exception := signOrder("gate", 50, false), signOrder("gate", 5, false, record.FormatDeviceTarget("station-2"))
	withheld, command := signOrder("siren", 50, false), signOrder("siren", 49, true)
	c.storePrunedHistory([]credentials.Order{standing, command}, []credentials.Order{withheld, exception})

	findings, _ := exec.Command(executable, "doctor", "--data", c.operator.Directory).CombinedOutput()
	for _, expected := range []string{
		fmt.Sprintf("UNDO these later ones, so issue it only for the stations that none of them targets: %.12s", exception.ID),
		fmt.Sprintf(`order %s of subject "siren" for every device is above an earlier setpoint`, command.ID),
	} {
		if !strings.Contains(strings.Join(strings.Fields(string(findings)), " "), expected) {
			t.Errorf("the findings lack %q:\n%s", expected, findings)
		}
	}
	bundle := c.writeFile(c.operator, "for any station", "pack")
	if gate, siren := listPackedPayloads(t, bundle, "gate"), listPackedPayloads(t, bundle, "siren"); !slices.Equal(gate, []string{"5"}) || siren != nil {
		t.Errorf("the bundle has the orders %q and %q, expected only the gate's latest", gate, siren)
	}
}

func TestBundleRunsNoSetpointBelowAFencedCommand(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	for index := range 8 {
		header := record.Header{Subject: fmt.Sprint("gate/", index), IssuedAt: credentials.Epoch}
		c.publishOrder(c.operator, c.Network.SignOrder(header, []byte("open")))
		header.IssuedAt, header.OneShot = header.IssuedAt+1, true
		c.publishOrder(c.operator, c.Network.SignOrder(header, []byte("close")))
	}
	bundle := c.writeFile(c.operator, "16 orders", "pack")
	requireSuccess(t, os.RemoveAll(datadir.Directory(c.station.Directory).StorePath()))
	requireSuccess(t, os.WriteFile(datadir.Directory(c.station.Directory).ConfigPath(), []byte("clock.trusted = true"), 0o600))
	c.switchTo(c.station)
	runProgram(t, executable, "recovery", "close", "--data", c.station.Directory)
	ctx := newContext(t, catchUpDeadline)
	requireSuccess(t, c.station.WaitForStatus(ctx, func(status client.Status) bool {
		return !slices.Contains(status.Evidence.Awaited, string(client.HeldStart))
	}))
	consumer, err := c.station.Client.OpenConsumer(ctx, "gate", client.ConsumerOptions{})
	requireSuccess(t, err)
	firstPayload := make(chan string, 1)
	go func() {
		delivery, err := consumer.Next(ctx)
		firstPayload <- fmt.Sprintf("%s, error %v", delivery.Payload, err)
	}()
	c.runCourier(c.station, "16 of 16 orders new", "apply", bundle)
	marker := c.Network.NewOrder("marker", credentials.Epoch, []byte("marker"))
	c.runCourier(c.station, "1 of 17 orders new", "apply", editBundle(t, bundle, func(b *courier.Bundle) { b.Orders = append(b.Orders, marker.File.Encode()) }))
	if actual := <-firstPayload; actual != "marker, error <nil>" {
		t.Errorf("the consumer first got %s, expected the marker", actual)
	}
}

func TestBundleMovesAStationToAnotherGroupWithoutRunningASupersededOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	carrier, station, ctx := &courierCluster{cluster: c, operator: c.Peers[0], station: c.Peers[1]}, c.Peers[1], newContext(t, catchUpDeadline)
	requireSuccess(t, station.WaitForStatus(ctx, func(status client.Status) bool { return status.Synchronized && len(status.Evidence.Awaited) == 0 }))
	requireSuccess(t, station.Stop())
	c.publishOrder(carrier.operator, c.Network.NewOrder("gate", credentials.Epoch, []byte("open")))
	closing := record.Header{Subject: "gate", IssuedAt: credentials.Epoch + 1, TargetGroups: []string{"south"}}
	c.publishOrder(carrier.operator, c.Network.SignOrder(closing, []byte("close")))
	template := *station.Certificate
	template.Groups = []string{"south"}
	carrier.publishFor("station-2", record.Header{Subject: record.CertificateSubject, System: true}, c.Network.Enroll(template).Certificate.Encode())
	bundle := carrier.writeFile(carrier.operator, "3 orders", "pack")
	carrier.switchTo(station)
	consumer, err := station.Client.OpenConsumer(ctx, "gate", client.ConsumerOptions{})
	requireSuccess(t, err)
	firstPayload := make(chan string, 1)
	go func() {
		delivery, err := consumer.Next(ctx)
		firstPayload <- fmt.Sprintf("%s, error %v", delivery.Payload, err)
	}()
	carrier.runCourier(station, "3 of 3 orders new", "apply", bundle)
	if actual := <-firstPayload; actual != "close, error <nil>" {
		t.Errorf("the consumer first got %s, expected close", actual)
	}
}

func TestBundleHasTheSupersededCertificatesOfAStation(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	for index, group := range []string{"south", "east"} {
		template := *c.station.Certificate
		template.Groups = []string{group}
		header := record.Header{Subject: record.CertificateSubject, System: true, Version: time.Now().UnixMilli() + int64(index)}
		c.publishFor("station-2", header, c.Network.Enroll(template).Certificate.Encode())
	}
	c.writeFile(c.operator, "2 orders", "pack")
}

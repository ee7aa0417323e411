package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// measureReturnDelay returns the time from the start of a station of a narrow cell until it runs the oldest order that it has missed.
func measureReturnDelay(t *testing.T, seed uint64, hasCertificate bool) time.Duration {
	f := newCellFleet(t, seed, 1, 2)
	station, base := f.stations[0], f.bases[0]
	f.LossRate, base.config.Cell.Kbit = 0, cell.DefaultKbit
	f.restart(base)
	f.Run(5 * time.Minute)
	f.requireServed(5*time.Minute, base, f.stations...)
	station.host.Offline = true
	targets := []string{record.FormatDeviceTarget(station.config.Certificate.Name)}
	f.publishAt(f.newAgedOrder(record.Header{Subject: "valve", TargetGroups: targets}, 0, "close", 0), base)
	for index := range 100 {
		f.Run(10 * time.Millisecond)
		f.publishAt(f.newAgedOrder(record.Header{Subject: fmt.Sprint("gate/", index), TargetGroups: targets}, 0, "open", 100), base)
	}
	if hasCertificate {
		template := *station.config.Certificate
		template.Groups = []string{"north"}
		certificate, err := f.keys.Chain.IssueCertificate(template, f.keys.EnrollmentKey.Signer)
		if err != nil {
			t.Fatal(err)
		}
		header := record.Header{Subject: record.CertificateSubject, System: true, TargetGroups: targets}
		f.publishAt(f.newAgedOrder(header, 0, string(certificate.Encode()), 0), base)
	}
	f.Run(80 * time.Second)
	station.host.Offline = false
	f.restart(station)
	startedAt := f.Now()
	if !f.RunUntil(time.Hour, func() bool { return slices.Contains(station.actuator.actions, "close") }) {
		t.Fatal("the station has not run its oldest order within an hour")
	}
	return f.Now() - startedAt
}

func TestListenerWithANewCertificateRunsItsMissedOrdersWithinTwoMinutes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		if delay := measureReturnDelay(t, seed, true); delay > 2*time.Minute {
			t.Errorf("seed %d: the oldest order has run after %v, expected at most 2 minutes", seed, delay)
		}
	}
}

func TestNewCertificateDoesNotDelayTheMissedOrdersOfARadioStation(t *testing.T) {
	t.Parallel()
	var violation error
	if delay, limit := measureReturnDelay(t, 0, true), measureReturnDelay(t, 0, false)+15*time.Second; delay > limit {
		violation = fmt.Errorf("the oldest order has run after %v, expected at most %v", delay, limit)
	}
	knownbug.ExpectFailure(t, "B3607", violation)
}

// measureCommandDelay returns the time until a command has run at the 20 stations of a cell. It follows an order for each
// station, which is a certificate with another group or a setpoint of the same size.
func measureCommandDelay(t *testing.T, changesGroups bool) time.Duration {
	f := newCellFleet(t, 0, 1, 20)
	base := f.bases[0]
	f.LossRate, base.config.Cell.Kbit = 0, cell.DefaultKbit
	f.restart(base)
	f.Run(10 * time.Minute)
	f.requireServed(10*time.Minute, base, f.stations...)
	for _, station := range f.stations {
		template := *station.config.Certificate
		template.Groups = []string{"north"}
		certificate, err := f.keys.Chain.IssueCertificate(template, f.keys.EnrollmentKey.Signer)
		if err != nil {
			t.Fatal(err)
		}
		header := record.Header{Subject: "mode", TargetGroups: []string{record.FormatDeviceTarget(template.Name)}}
		if changesGroups {
			header.Subject, header.System = record.CertificateSubject, true
		}
		f.publishAt(f.newAgedOrder(header, 0, string(certificate.Encode()), 0), base)
	}
	f.Run(20 * time.Second)
	publishedAt := f.Now()
	f.publishAt(f.newAgedOrder(record.Header{Subject: "siren", OneShot: true}, 0, "sound", 0), base)
	lacksCommand := func(station *testPeer) bool { return !slices.Contains(station.actuator.actions, "sound") }
	if !f.RunUntil(time.Hour, func() bool { return !slices.ContainsFunc(f.stations, lacksCommand) }) {
		t.Fatal("a station has not run the command within an hour")
	}
	return f.Now() - publishedAt
}

func TestChangeOfGroupsInACellDelaysNoCommand(t *testing.T) {
	t.Parallel()
	if delay := measureCommandDelay(t, false); delay > liveDeadline {
		t.Errorf("after setpoints, the command has taken %v, expected at most %v", delay, liveDeadline)
	}
	var violation error
	if delay := measureCommandDelay(t, true); delay > liveDeadline {
		violation = fmt.Errorf("after certificates, the command has taken %v, expected at most %v", delay, liveDeadline)
	}
	knownbug.ExpectFailure(t, "B3108", violation)
}

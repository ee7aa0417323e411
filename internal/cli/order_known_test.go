package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// startEnrolledStubPeer is startStubPeer with an identity and an empty log.
func startEnrolledStubPeer(t *testing.T, response any) (dataDirectory, chainPath string) {
	network, dataDirectory, chainPath := credentials.New(1), startStubPeer(t, response), filepath.Join(t.TempDir(), "chain")
	device := network.NewDevice(1, record.LinkClass{})
	identity := datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: network.Chain}
	if err := datadir.Directory(dataDirectory).Install(identity, nil); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(chainPath, network.Chain.Armor(), 0o600); err != nil {
		t.Fatal(err)
	}
	return dataDirectory, chainPath
}

// A command with the issue time of a slow clock would be covered by the fence of every station that has started since.
func TestDraftTakesThePeersTimeIfThisClockIsWrong(t *testing.T) {
	for _, offset := range []time.Duration{3 * time.Hour, -3 * time.Hour, 0} {
		knownTime := time.Now().Add(offset)
		dataDirectory, chainPath := startEnrolledStubPeer(t, client.Status{Evidence: client.EvidenceStatus{
			EarliestTime: client.Timestamp{Time: knownTime.Add(-time.Minute)}, LatestTime: client.Timestamp{Time: knownTime.Add(time.Minute)},
		}})
		var output bytes.Buffer
		outputPath := filepath.Join(t.TempDir(), "order")
		Execute([]string{
			"order", "create", "--chain", chainPath, "--data", dataDirectory, "--subject", "gate", "--payload", "-", "--one-shot", "--out", outputPath,
		}, strings.NewReader("close"), &output, &output)
		file, err := readRecordFile(outputPath)
		if err != nil {
			t.Fatalf("offset %s: %v: %s", offset, err, &output)
		}
		issuedAt, expiresAt := time.UnixMilli(file.IssuedAt()), time.UnixMilli(file.Header().ExpiresAt)
		if issuedAt.Sub(knownTime).Abs() > 10*time.Minute || (expiresAt.Sub(knownTime)-time.Hour).Abs() > 10*time.Minute ||
			strings.Contains(output.String(), "this clock differs") != (offset != 0) {
			t.Errorf("offset %s: issued at %s and expires at %s, expected %s and an hour later: %s", offset, issuedAt, expiresAt, knownTime, &output)
		}
		if text := output.String(); strings.Contains(text, "WARNING") || !regexp.MustCompile(`Issued .*\(\d+s ago\)`).MatchString(text) {
			t.Errorf("offset %s: expected the ages and warnings by the peer's time: %s", offset, text)
		}
	}
}

func TestStateListsAHeadWhoseBodyIsInTransit(t *testing.T) {
	rank := record.Rank{Generation: 1, Version: credentials.Epoch, ID: record.OrderID{1}}
	dataDirectory, _ := startEnrolledStubPeer(t, client.Order{Subject: "gate", Rank: rank.String(), Unavailable: client.PayloadIncomplete})
	var output, warnings bytes.Buffer
	Execute([]string{"state", "--data", dataDirectory, "--json"}, nil, &output, &warnings)
	var line stateLine
	if err := json.Unmarshal(output.Bytes(), &line); err != nil || line.ID != rank.ID || line.Payload != nil || line.Unavailable != client.PayloadIncomplete {
		t.Errorf("output %q and warnings %q, expected order %s without a payload", &output, &warnings, rank.ID)
	}
}

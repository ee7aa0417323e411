package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestPublishOmitsOnlyTheOrdersAfterAnUnreadableFile(t *testing.T) {
	network, directory := credentials.New(1), t.TempDir()
	cancellation := network.NewOrder("dose", credentials.Epoch+1, nil).File.Armor()
	arguments := []string{"--local", "--data", startStubPeer(t, client.PublishResult{Status: client.StatusLocal})}
	for _, file := range []struct {
		name    string
		content []byte
	}{
		{"earlier", network.NewOrder("gate", credentials.Epoch, nil).File.Armor()}, {"truncated", cancellation[:len(cancellation)/2]},
		{"later", network.NewOrder("dose", credentials.Epoch, nil).File.Armor()}, {"revocation", network.Revoke(record.DeviceKey{1}).Armor()},
	} {
		arguments = append(arguments, filepath.Join(directory, file.name))
		if err := os.WriteFile(filepath.Join(directory, file.name), file.content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var output strings.Builder
	command := newPublishCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(&output)
	err := command.ExecuteContext(t.Context())
	for name, isExpected := range map[string]bool{"earlier": true, "later": false, "revocation": true} {
		if strings.Contains(output.String(), name+": published") != isExpected {
			t.Errorf("output %q, expected the publication of %q to be %t", &output, name, isExpected)
		}
	}
	if err == nil || !strings.Contains(err.Error(), "omitted 1 order after") {
		t.Errorf("error %v, expected the omission", err)
	}
}

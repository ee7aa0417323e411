package process

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

func TestConsoleDraftsNoListWithARevokedWitness(t *testing.T) {
	t.Parallel()
	c, fleet := startConsoleCluster(t), new(roster.Roster)
	certificate := c.Network.Enroll(record.Certificate{Name: "stolen", Serial: 9}).Certificate
	requireSuccess(t, fleet.Put(roster.Device{Certificate: *certificate, Issued: certificate}))
	p := c.startConsoleWithRoster(0, fleet)
	runProgram(t, executable, "publish", "--data", p.peer.Directory, writeConsoleFile(t, "revocation", c.Network.Revoke(certificate.DeviceKey).Armor()))
	requireFailure(t, "is revoked or excluded", "propose", "--console", p.url, "--token-file", p.tokenPath,
		"--subject", record.WitnessesSubject, "--text", "stolen@127.0.0.1:7450", "--group", "*")
}

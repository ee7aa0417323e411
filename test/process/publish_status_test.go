package process

import (
	"os/exec"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func (c *cluster) requirePublishExitStatus(expected int, files ...*record.File) {
	c.t.Helper()
	command := exec.Command(executable, "publish", "--data", c.Peers[2].Directory)
	for _, file := range files {
		command.Args = append(command.Args, c.writeRecordFile(file))
	}
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != expected {
		c.t.Errorf("publish: %v, output %s, expected exit status %d", err, output, expected)
	}
}

func TestPublishReportsHowFarLaterOrdersCoverTheTargets(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t, 4), time.Now().UnixMilli()
	newOrder := func(subject string, age int64, targets ...string) credentials.Order {
		return c.Network.SignOrder(record.Header{Subject: subject, IssuedAt: now - age, TargetGroups: targets}, nil)
	}
	first, second := record.FormatDeviceTarget("intake-14"), record.FormatDeviceTarget("intake-15")
	for subject, test := range map[string]struct {
		targets, laterTargets []string // Each later target has an order of its own.
		expected              int
	}{
		"member":       {[]string{first}, []string{"intakes"}, 7},
		"one-device":   {[]string{first, second}, []string{first}, 7},
		"one-group":    {[]string{"north", "south"}, []string{"north"}, 7},
		"all-devices":  {nil, []string{first}, 7},
		"both-devices": {[]string{first, second}, []string{first, second}, 5},
		"other-device": {[]string{first}, []string{second}, 0},
	} {
		for _, target := range test.laterTargets {
			c.requirePublishExitStatus(0, newOrder(subject, 0, target).File)
		}
		c.requirePublishExitStatus(test.expected, newOrder(subject, 1, test.targets...).File)
	}
	c.requirePublishExitStatus(5, newOrder("sequence", 1).File, newOrder("sequence", 0).File)
	c.requirePublishStatus(c.Peers[2], 0, client.StatusConfirmed, newOrder("batch", 1, "north"), newOrder("batch", 0, "south"))
}

func TestAmendmentsArePublishedBeforeAndRepeatedAfterARotation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	revoked := []record.DeviceKey{c.Network.NewDevice(99, record.LinkClass{}).Certificate.DeviceKey}
	second, rotation := c.Network.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: record.RotationDraft{RevokedDevices: revoked}})
	adopted := []record.OrderID{c.Network.NewOrder("gate", time.Now().UnixMilli(), nil).ID}
	files := []*record.File{c.Network.Revoke(revoked...), rotation, second.Adopt(adopted...)}
	c.requirePublishExitStatus(0, files...)
	_, later := second.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: record.RotationDraft{RevokedDevices: revoked, AdoptedOrders: adopted}})
	c.requirePublishExitStatus(0, later)
	c.requirePublishExitStatus(0, files...)
	c.requirePublishExitStatus(1, second.Adopt(record.OrderID{1}))
}

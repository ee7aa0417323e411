package demo

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
)

// surveyOrder collects a signed receipt for the last order from every peer.
func (d *demo) surveyOrder(ctx context.Context) error {
	fleet, err := d.cluster.BuildRoster()
	if err != nil {
		return err
	}
	survey, err := coverage.NewSurvey(ctx, d.cluster.Peers[0].Client, fleet, coverage.Options{OrderIDs: []string{d.published[len(d.published)-1].ID.String()}, AwaitsConsumers: true})
	if err != nil {
		return err
	}
	if err := survey.Run(ctx, func(int, int) {}); err != nil {
		return err
	}
	report := survey.BuildReport()
	fmt.Fprintf(d.Output, "   %d of %d stations signed a receipt in %.1f s.\n", report.Counts.Applied, report.Counts.Total, report.ElapsedSeconds)
	return report.CheckGoal(false)
}

// serveDashboard returns when ctx ends. It first gives the page an unconfirmed station to show.
func (d *demo) serveDashboard(ctx context.Context) error {
	fleet, err := d.cluster.BuildRoster()
	if err != nil {
		return err
	}
	runningPeers, faultyPeer := d.cluster.Peers[:d.PeerCount-1], d.cluster.Peers[d.PeerCount-1]
	faultyPeer.Kill()
	fmt.Fprintf(d.Output, "\nFor the dashboard, %s is killed and misses one more order.\n", faultyPeer.Certificate.Name)
	if err := d.broadcastOrder(ctx, d.cluster.Network.NewOrder("intake/16", time.Now().UnixMilli(), []byte("close intake 16")), runningPeers); err != nil {
		return err
	}
	return dashboard.ServeTemporary(ctx, dashboard.Options{Console: console.Options{DataDirectory: d.cluster.Peers[0].Directory, Address: dashboard.AnyPort}, Roster: fleet}, func(url string) {
		fmt.Fprintf(d.Output, "\nDashboard: %s\nPress Ctrl-C to stop the peers and remove their files.\n", url)
		if d.IsTerminal {
			openBrowser(url)
		}
	})
}

// openBrowser does nothing without a desktop. The URL has been printed, so a failure needs no message.
func openBrowser(url string) {
	program := "xdg-open"
	if runtime.GOOS == "darwin" {
		program = "open"
	} else if os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") == "" {
		return
	}
	go func() { _ = exec.Command(program, url).Run() }()
}

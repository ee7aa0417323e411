package demo

import (
	"context"
	"fmt"

	"marrowbasin.example/quorumcast/internal/admin/coverage"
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

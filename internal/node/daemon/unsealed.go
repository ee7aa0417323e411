package daemon

import (
	"fmt"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
)

// addUnsealedReports lists reports in status. They are a problem only at an operator's peer, since every relay holds them.
func (d *Daemon) addUnsealedReports(status *client.Status, reports []chain.Report) {
	for _, report := range reports {
		header := report.Envelope.Header()
		status.UnsealedReports = append(status.UnsealedReports, client.UnsealedReport{
			ID: report.Envelope.ID().String(), Subject: header.Subject, Generation: header.Generation, IssuedAt: client.NewTimestamp(header.IssuedAt),
			Signers: report.SignerNames, Reporter: report.Reporter.Name, ReporterKey: report.Reporter.DeviceKey.String(), Envelope: report.Envelope.Encode(),
		})
	}
	if len(reports) > 0 && d.getCertificate().Operator {
		status.Problems = append(status.Problems, client.Problem{Code: client.ProblemUnsealedOrders, Message: fmt.Sprintf(
			"other devices report %d delivered orders that missed the seal of a rotation; adopt the genuine ones with 'quorumcast supplement create'", len(reports))})
	}
}

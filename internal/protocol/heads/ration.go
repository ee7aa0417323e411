package heads

import (
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// rationHeaderCount headers may be requested in each listPeriod. An honest station needs only those of unsealed heads.
const rationHeaderCount = 64

// ration holds the budgets that the relays outside the LAN share at a metered leaf. Such a leaf is rarely their witness,
// and a leech would get the budgets of a client again with each link.
type ration struct{ bytes, headers wire.Budget }

func newRation() ration {
	rate := 1 / listPeriod.Seconds()
	return ration{wire.NewBudget(rate, 1), wire.NewBudget(rationHeaderCount*rate, rationHeaderCount)}
}

func (c *Comparer) isRationed(l *link.Link) bool {
	return c.config.Endpoint.GetAccessEstimate().IsMetered && l.GetRemoteAccess().IsRelay && !l.IsLocal()
}

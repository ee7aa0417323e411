package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// A client that has lost its disk cannot be told from one that pretends to, so both are served. A metered peer reports
// the one that has drawn excessQuotaCount quotas, and minExcessBytes, beyond one quota in each retention window.
const (
	excessQuotaCount = 2
	minExcessBytes   = 1 << 20
	// excessReportTime after the client's last request, the report ends.
	excessReportTime = 24 * time.Hour
)

// ExcessiveClient is a device that keeps fetching old orders from a metered peer.
type ExcessiveClient struct {
	Name      string
	ByteCount int64
}

// getLongTermBytes is getServedBytes for a quota that is regained once in the retention window, and is never renewed.
func (u *usage) getLongTermBytes(now time.Duration, quota float64) float64 {
	return max(u.longTermBytes-quota*(now-u.updatedAt).Seconds()/orderset.Retention.Seconds(), 0)
}

// ListExcessiveClients includes the devices whose links have closed.
func (t *Transfer) ListExcessiveClients(now time.Duration) (clients []ExcessiveClient) {
	if !t.getAccess().IsMetered {
		return nil
	}
	usages, quota := slices.Clone(t.server.formerClients), t.computeQuota()
	for _, n := range t.neighbors {
		usages = append(usages, n.usage)
	}
	for _, u := range usages {
		byteCount := u.getLongTermBytes(now, quota)
		if byteCount > max(excessQuotaCount*quota, minExcessBytes) && now < u.updatedAt+excessReportTime {
			clients = append(clients, ExcessiveClient{u.name, int64(byteCount)})
		}
	}
	return clients
}

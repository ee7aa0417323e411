package transfer

import "time"

// presenceBySilence is the probability that a neighbor is up after that many of its packets in a row have failed to
// arrive. Each does so by chance one time in three, and one neighbor in ten is assumed to be down.
var presenceBySilence = [...]float64{1, 0.8, 0.5, 0.25, unresponsiveShare}

// estimatePresence returns the probability that n is up. A link that carries only offers closes minutes after its
// remote peer has stopped, so this counts the offers and acknowledgements that are overdue since n was last heard.
func (t *Transfer) estimatePresence(now time.Duration, n *neighbor) float64 {
	if !n.link.IsResponsive() {
		return unresponsiveShare
	}
	silenceCount, maxCount := n.link.CountSilentTimeouts(), len(presenceBySilence)-1
	if kU > 0 && t.isForecast() {
		heardAt := n.link.LastHeard()
		enqueuedUntil, _ := t.config.Endpoint.GetDownlinkProgress()
		period := ComputeOfferPeriod(t.getAccess().Downlink)
		dueUntil := enqueuedUntil - period/2 - t.ranking.getResponseTime()/2
		for index := range t.recent.orders {
			order := &t.recent.orders[index]
			if order.verifiedAt <= heardAt || silenceCount >= maxCount {
				break
			}
			if !order.isOwn && order.publishedAt > heardAt-t.ranking.roundTrip/2 && order.publishedAt < dueUntil {
				silenceCount++
			}
		}
		if kU > 1 {
			if n.silentRoundCount > 0 && heardAt < n.silentAt-t.ranking.getResponseTime()/2 {
				silenceCount++
			}
			for _, r := range n.requests {
				if !r.isCutThrough && heardAt < r.startedAt+t.ranking.roundTrip && t.computePendingShare(r) < 0.25 {
					silenceCount++
				}
			}
		}
		return presenceBySilence[min(silenceCount, maxCount)]
	}
	for index := range t.recent.orders {
		order := &t.recent.orders[index]
		if order.publishedAt <= n.link.LastHeard() || silenceCount >= maxCount {
			break
		}
		if !order.isOwn && now > order.verifiedAt+ComputeOfferPeriod(t.getAccess().Downlink)/2+t.ranking.roundTrip/2 {
			silenceCount++
		}
	}
	return presenceBySilence[min(silenceCount, maxCount)]
}

// CountLiveRelays returns the expected number of neighbors that relay and are up.
func (t *Transfer) CountLiveRelays(now time.Duration) (count float64) {
	for _, n := range t.neighbors {
		if n.isSubscribable && n.link.GetRemoteAccess().IsRelay {
			count += t.estimatePresence(now, n)
		}
	}
	return count
}

package mqtt

// refusalThreshold is the number of consecutive unanswered requests of one kind that count as a refusal.
const refusalThreshold = 3

// refusalDetector tells a broker that refuses a request by disconnecting, which it does every time, from one that restarts.
type refusalDetector struct{ failureCount int }

func (d *refusalDetector) recordRequest(isAnswered bool) {
	if d.failureCount++; isAnswered {
		d.failureCount = 0
	}
}

func (d *refusalDetector) isRefused() bool { return d.failureCount >= refusalThreshold }

// startConnection reports whether a new connection may make the request. After one that may not, the next tries it once.
func (d *refusalDetector) startConnection() (isAllowed bool) {
	isAllowed = !d.isRefused()
	d.failureCount = min(d.failureCount, refusalThreshold-1)
	return isAllowed
}

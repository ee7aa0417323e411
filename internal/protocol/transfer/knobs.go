package transfer

import (
	"os"
	"strconv"
	"time"
)

func k(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return value
}

func kd(name string, value float64) time.Duration {
	return time.Duration(k(name, value) * float64(time.Second))
}

var isDebug = k("DBG", 0) > 0

func (p *pass) debug() {
	if !isDebug || p.getAccess().Downlink.Kbit() < 18 || p.getAccess().Downlink.Kbit() > 32 {
		return
	}
	reason, w := "none", &p.window
	need := false
	for _, it := range p.missing.queues[stageLiveBody] {
		need = need || it.body == nil || p.countNeededPieces(it, it.computeDemand(), 0) > 0
	}
	p.isDue = true
	half := p.getQueueTarget() / 2
	switch {
	case len(p.missing.queues[stageLiveBody]) == 0:
	case !need:
		reason = "covered"
	case w.uplink.getDebt(p.now) > p.GetTimeout()+p.queueLimit:
		reason = "uplink"
	case p.queueLimit-w.queue.getDebt(p.now) < half:
		reason = "pacing"
	case p.getCreditBytes() < p.getCreditRate().ComputeBytesIn(half):
		reason = "window"
	case !p.hasBulkCredit():
		reason = "headergate"
	case !p.hasInFlightRoom():
		reason = "inflight"
	default:
		reason = "blocked"
	}
	println("DBG", p.config.Serial, int(p.now/time.Millisecond), reason, int(w.urgency*10), int(w.gain*10), int(p.getAvailableRate()), int(p.getCreditRate()), p.headers.missingBytes, int(p.ranking.deliveryRate*100), int(p.getAccess().Downlink))
}

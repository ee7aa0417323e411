package peer

import (
	"math/rand/v2"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

// StartSurvey starts to collect receipts. The result may be read whenever the Peer may be called.
func (p *Peer) StartSurvey(now time.Duration, request survey.Request) (*survey.Collection, error) {
	p.setTime(now)
	return p.surveyor.Start(now, request)
}

// StopSurvey ends a survey early.
func (p *Peer) StopSurvey(now time.Duration, collection *survey.Collection) {
	p.setTime(now)
	p.surveyor.Stop(now, collection)
}

func (p *Peer) newSurveyor(random *rand.Rand) *survey.Surveyor {
	return survey.New(survey.Config{
		Endpoint: p.endpoint, OrderSet: p.orderSet, Certificate: p.config.Certificate, DeviceKey: p.config.DeviceKey, Link: p.config.Link,
		Random: random, PublicKeyCost: p.config.PublicKeyCost, VerifySignature: p.config.VerifySignature, DecodeCertificate: p.config.DecodeCertificate,
		VerifyCertificate: p.chain.VerifyCertificate, FindResult: p.config.FindResult, GetAlarms: p.getAlarms,
		GetOfferRate: p.broadcaster.GetOfferRate,
		IsNeighbor: func(l *link.Link) bool {
			return l.Purpose()&overlay.PurposeNeighbor != 0 && !p.chain.IsChainOnly(l)
		},
	})
}

func (p *Peer) getAlarms() (alarms survey.Alarms) {
	if p.chain.HasForkAlarm() {
		alarms |= survey.AlarmFork
	}
	if p.chain.HasUnsealedOrders() {
		alarms |= survey.AlarmUnsealed
	}
	if p.orderSet.WriteFailure() != nil {
		alarms |= survey.AlarmDisk
	}
	return alarms
}

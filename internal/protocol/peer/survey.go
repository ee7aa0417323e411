package peer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

// StartSurvey starts to collect receipts. The result may be read whenever the Peer may be called.
func (p *Peer) StartSurvey(now time.Duration, request survey.Request) (*survey.Collection, error) {
	p.setTime(now)
	if agreedTime, isKnown := p.EstimateWallTime(now); isKnown { // Forwarders would take a survey from a slow clock for a replay.
		request.IssuedAt = agreedTime
	}
	return p.surveyor.Start(now, request)
}

// getSurveyWallTime prefers the time on which the peer and its witnesses agree.
func (p *Peer) getSurveyWallTime(now time.Duration) int64 {
	if agreedTime, isKnown := p.EstimateWallTime(now); isKnown || p.config.WallClock == nil {
		return agreedTime
	}
	return p.config.WallClock(now)
}

// ExtendSurvey is survey.Surveyor.Extend.
func (p *Peer) ExtendSurvey(now time.Duration, collection *survey.Collection, request survey.Request) error {
	p.setTime(now)
	return p.surveyor.Extend(now, collection, request)
}

// StopSurvey ends a survey early.
func (p *Peer) StopSurvey(now time.Duration, collection *survey.Collection) {
	p.setTime(now)
	p.surveyor.Stop(now, collection)
}

func (p *Peer) newSurveyor(random *rand.Rand) *survey.Surveyor {
	return survey.New(p.buildSurveyConfig(random))
}

func (p *Peer) buildSurveyConfig(random *rand.Rand) survey.Config {
	return survey.Config{
		Endpoint: p.endpoint, OrderSet: p.orderSet, Certificate: p.config.Certificate, DeviceKey: p.config.DeviceKey,
		Random: random, PublicKeyCost: p.config.PublicKeyCost, VerifySignature: p.config.VerifySignature, DecodeCertificate: p.config.DecodeCertificate,
		VerifyCertificate: p.chain.VerifyCertificate, IsRevoked: p.chain.IsRevoked, GetAlarms: p.getAlarms,
		NewResultReader: p.actuators.NewReceiptReader,
		Version:         cmp.Or(p.config.Version, "unknown"), GetSavedChain: p.chain.GetSavedChain,
		GetOfferRate: p.transfer.GetOfferRate, GetWallTime: p.getSurveyWallTime, ListAbandonedOrders: p.chain.ListAbandonedOrders,
		MayBeOnlyPath: p.transfer.MayBeOnlyPath, ListHeads: p.listOwnHeads, Channel: p.describeSurveyChannel(),
		IsBootstrapPeer: func(l *link.Link) bool {
			bootstrap, _ := p.overlay.ListContacts()
			return slices.ContainsFunc(bootstrap, func(contact overlay.Contact) bool { return contact.Link == l })
		},
		IsNeighbor: func(l *link.Link) bool {
			return (l.Purpose()&overlay.PurposeNeighbor != 0 || p.isCellLink(l)) && !p.chain.IsChainOnly(l)
		},
		IsWitnessLink: func(l *link.Link) bool { return p.isWitnessing(p.now, l) && !p.chain.IsChainOnly(l) },
	}
}

func (p *Peer) describeSurveyChannel() (channel survey.Channel) {
	if p.config.Cell.IsBase() {
		channel.ComputeExchangeTime = func(requestSize, replySize int) time.Duration {
			return p.cell.base.ComputeExchangeTime(requestSize, replySize)
		}
	}
	if p.config.Cell.IsBase() || p.config.Cell.IsStation() {
		channel.IsCellLink = p.isCellLink
	}
	return channel
}

// ListUnsealedOrderIDs returns the held orders that have missed their seal.
func (p *Peer) ListUnsealedOrderIDs() []record.OrderID { return p.chain.ListUnsealedOrders() }

func (p *Peer) listOwnHeads(now time.Duration) (heads []survey.Head) {
	targets := p.config.Certificate.ListTargets()
	for _, subject := range p.ListSubjects(targets) {
		firstIndex := len(heads)
		for _, order := range slices.Backward(p.ListSubjectOrders(subject, targets, record.MaxRank)) {
			if order.Validity == orderset.Invalid || order.OneShot && len(heads) > firstIndex {
				continue
			}
			head := survey.Head{Rank: order.Rank()}
			if p.orderSet.IsDurable(order.ID) {
				head.State, head.Reason = p.actuators.GetReceipt(now, order.ID)
				head.Value = p.actuators.GetValue(order.ID)
			}
			if heads = append(heads, head); !order.OneShot {
				break
			}
		}
	}
	return heads
}

func (p *Peer) getAlarms(now time.Duration, surveyedIDs []record.OrderID) (alarms survey.Alarms) {
	if p.IsRecovering() {
		alarms |= survey.AlarmRecovering
	}
	if slices.ContainsFunc(surveyedIDs, func(id record.OrderID) bool { return p.hasOverdueSuccessor(now, id) }) {
		alarms |= survey.AlarmSuccessorOverdue
	}
	if p.overlay.ListCloneReporters(now) != nil {
		alarms |= survey.AlarmCloned
	}
	if !p.checkpoints.GetStatus(now).IsCurrent {
		alarms |= survey.AlarmNotCurrent
	}
	if p.chain.HasForkAlarm() {
		alarms |= survey.AlarmFork
	}
	if p.chain.HasUnsealedOrders() {
		alarms |= survey.AlarmUnsealed
	}
	if p.findDiskFailure() != nil {
		alarms |= survey.AlarmDisk
	}
	return alarms
}

package witness

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// refusalReportTime is how long a peer with a disk cap reports that a station has named it as a witness.
	refusalReportTime = 24 * time.Hour
	// Pages of tokens for others than this peer's own witnesses may take pageUplinkShare of the uplink.
	pageUplinkShare = 0.25
	// A witness reads no datagram that has waited for over maxBacklogDelay in its socket, or maxStartBacklogDelay for those of starts.
	maxBacklogDelay      = 1500 * time.Millisecond
	maxStartBacklogDelay = 3 * time.Second
	// Beyond sheddingDelay it reads only one in sheddingDivisor, which ends the growth of all but the worst backlogs.
	sheddingDelay   = 750 * time.Millisecond
	sheddingDivisor = 3
	// A backlog that remains maxDrainDuration after its first datagram was read is an overload.
	maxDrainDuration = 500 * time.Millisecond
	// Listing headsPerOperation heads takes about as long as a public-key operation.
	headsPerOperation    = 100
	defaultPublicKeyCost = 100 * time.Microsecond
)

// server is the state of a peer as a witness.
type server struct {
	starts                     *starts.Server
	tokens                     *registration.Table
	pageBudget, handoverBudget wire.Budget
	// refusedName is the latest station that a disk cap or a metered link has kept this peer from serving.
	refusedName string
	refusedAt   time.Duration
	// socketReadAt is the time of the latest read, and backlogFirstReadAt that of the first since the socket was empty.
	socketReadAt, backlogFirstReadAt time.Duration
}

func (s *Service) newServer(tokens *registration.Table) server {
	endpoint, chain := s.config.Endpoint, s.config.Chain
	startServer := starts.NewServer(starts.Config{
		PublicKeyCost: cmp.Or(s.config.PublicKeyCost, defaultPublicKeyCost), IsWitness: s.IsNamed, FindCertificate: tokens.FindCertificate,
		Certificate: s.config.Certificate, IsOwnWitness: s.hasWitnessWithSerial,
		GetUplink: func() link.Rate { return endpoint.GetAccessEstimate().Uplink },
		CheckCertificate: func(certificate *record.Certificate, wasVerified bool) error {
			if wasVerified {
				return chain.RecheckCertificate(certificate)
			}
			return chain.VerifyCertificate(certificate)
		},
		DeriveKey: func(station *record.Certificate) (starts.Key, error) {
			return endpoint.Sessions().DeriveSharedKey(station, station.Signature)
		},
		WrapKey: endpoint.Sessions().WrapKey, UnwrapKey: endpoint.Sessions().UnwrapKey,
		DeriveAnswerKey: func(sharedKey starts.Key, ephemeralKey [32]byte) (starts.Key, error) {
			return endpoint.Sessions().MixRemoteEphemeralKey(sharedKey, ephemeralKey)
		},
		// The overlay must not take a reply for a contact: the sender's next packet is its proof that this peer is public.
		Serve: s.serveStart, SendSignal: endpoint.SendSignal,
		NeedsLink: func(request *starts.Request) bool { return request.IsNamed && s.needsConsent() },
	})
	tokens.GetWrappedKey = startServer.WrapClientKey
	return server{tokens: tokens, refusedAt: wire.Past, starts: startServer}
}

// SetArrival is starts.Server.SetArrival, and also tells the links of a backlog.
func (s *Service) SetArrival(now time.Duration, arrival starts.Arrival) {
	s.server.starts.SetArrival(now, arrival)
	s.config.Endpoint.RecordSocketDelay(now, arrival.Delay, arrival.FollowsDrop)
}

// RecordSocketRead must be called once for each datagram. It limits the rate of new sessions unless this peer keeps up with its
// socket. A stall of the process also delays datagrams, but a peer with spare capacity then empties its socket at once.
func (s *Service) RecordSocketRead(now time.Duration, arrival starts.Arrival) {
	if wasSocketEmpty := now-arrival.Delay >= s.server.socketReadAt; wasSocketEmpty {
		s.server.backlogFirstReadAt = now
	}
	s.server.socketReadAt = now
	if arrival.FollowsDrop || arrival.ShowsOverload() && now-s.server.backlogFirstReadAt >= maxDrainDuration {
		s.config.Endpoint.Sessions().HandleOverload(now)
	}
}

// IsStale reports whether a witness should discard datagram unread. Its sender has repeated it by now, and a longer backlog
// would keep a station from hearing that the witness is busy before its wait ends. A slow link cannot afford the repetition.
func (s *Service) IsStale(datagram []byte, arrival starts.Arrival) bool {
	if arrival.Delay <= sheddingDelay || len(datagram) == 0 || !s.IsNamed() || s.isLinkCostly() {
		return false
	}
	isShed := datagram[len(datagram)-1]%sheddingDivisor != 0 // That byte is of a MAC, which differs for each repetition.
	switch isSignal := func(kind wire.Kind) bool { return session.IsSignal(datagram, byte(kind)) }; {
	case isSignal(starts.KindAnswer) || isSignal(starts.KindEscalation): // Every station waits for this witness's own start.
		return arrival.Delay > maxStartBacklogDelay
	case isSignal(starts.KindRequest) || isSignal(starts.KindCertificateRequest):
		return arrival.Delay > maxStartBacklogDelay || isShed
	}
	return arrival.Delay > maxBacklogDelay || isShed
}

// CanServe reports whether the peer may answer a registration or a request for heads.
func (s *Service) CanServe() bool {
	return !s.config.HasDiskCap && !s.start.tracker.IsRecovering() && !s.start.tracker.IsCopying()
}

func (s *Service) handleTimeRequest(now time.Duration, l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	reply := binary.BigEndian.AppendUint64(nil, reader.Uint64())
	if l.RecordRequest(); reader.Finish() == nil {
		reply = binary.BigEndian.AppendUint64(reply, uint64(s.start.clock.ReadWallClock(now)))
		l.Send(link.Message{Kind: KindTime, Body: reply, Unacknowledged: true})
	}
	return reader.Finish()
}

// serveStart is starts.Config.Serve.
func (s *Service) serveStart(now time.Duration, sender *record.Certificate, request *starts.Request, reply func(starts.Answer)) (operationCount float64) {
	orderID, isForwarded, isOptional := s.findForwardedList(now, sender, request.Token)
	if !isForwarded {
		return s.answerStart(now, sender, request, true, reply)
	}
	s.forwardRequest(now, orderID, sender, request.Token, func(finishedAt time.Duration, hasMajority bool) {
		s.answerStart(finishedAt, sender, request, hasMajority || isOptional, func(answer starts.Answer) {
			answer.HeldFor = finishedAt - now
			reply(answer)
		})
	})
	return forwardOperationCount
}

// answerStart refuses the registration unless isTableCurrent.
func (s *Service) answerStart(
	now time.Duration, sender *record.Certificate, request *starts.Request, isTableCurrent bool, reply func(starts.Answer),
) (operationCount float64) {
	answer := starts.Answer{WallTime: uint64(s.start.clock.ReadWallClock(now)), UnverifiedFor: s.start.clock.GetUnverifiedTime(now)}
	if request.NeedsHead {
		answer.Head = s.config.Chain.BuildHello()
	}
	if request.NeedsCheckpoint {
		answer.Checkpoint = s.config.BuildCheckpoint(now)
	}
	isRefused := s.config.HasDiskCap || request.IsNamed && s.needsConsent() && !s.isOwnStation(sender)
	if request.IsNamed && isRefused {
		s.server.refusedName, s.server.refusedAt = sender.Name, now
	} else if request.IsNamed && !s.IsNamed() {
		s.start.tracker.HandleNamed(now)
		s.wakeAt(now)
	}
	if request.Heads != nil && !isRefused {
		var headCount int
		answer.Heads, answer.RecentHeads, headCount = s.config.Heads.CompareDigest(now, sender, *request.Heads, request.GetSalt())
		operationCount = float64(headCount) / headsPerOperation
	}
	answer.IsBusy = answer.Heads != heads.VerdictDifferent && s.config.Heads.IsDeferring(now)
	replyWithToken := func(token registration.Answer) {
		if answer.Token = &token; token.Handovers != nil {
			s.completeHandovers(token.Handovers, sender, request.Token.Handovers.Serials)
		}
		reply(answer)
	}
	isOwnWitness := func(w *contact) bool {
		return w.key == sender.LinkKey || IsSameDevice(s.FindWitness(w.Address), sender)
	}
	isUnchecked := s.isDiskUnchecked() && !slices.ContainsFunc(s.contacts.list, isOwnWitness)
	switch {
	case request.Token == nil:
		reply(answer)
	case isRefused:
		replyWithToken(registration.Answer{Status: registration.StatusCapped})
	case !s.CanServe():
		replyWithToken(registration.Answer{Status: registration.StatusRecovering})
	case !isTableCurrent:
		replyWithToken(registration.Answer{Status: registration.StatusUnavailable})
	case isUnchecked && s.start.tracker.IsStartAwaited(): // The station soon repeats its request.
		reply(answer)
	case isUnchecked && !s.server.tokens.MayHaveToken(sender.Serial):
		replyWithToken(registration.Answer{Status: registration.StatusUnknownDevice})
	case isUnchecked: // The station backs off.
		replyWithToken(registration.Answer{Status: registration.StatusUnavailable})
	default:
		checkCount := s.server.tokens.GetCheckCount()
		if err := s.server.tokens.HandleRequest(now, sender, request.Token, s.server.starts.IsBusy(), replyWithToken); err != nil {
			s.config.Logger.Debug("token refused", "device", sender.Name, "error", err)
		}
		operationCount += float64(s.server.tokens.GetCheckCount() - checkCount)
	}
	return operationCount
}

func (s *Service) hasWitnessWithSerial(serial uint32) bool {
	return slices.ContainsFunc(s.directory, func(w rememberedWitness) bool { return w.certificate.Serial == serial })
}

// needsConsent reports whether this peer is metered, and neither a witness yet nor among its own bootstrap peers.
// As a witness it would copy the heads of all targets for good, so not every enrolled device may make it one.
func (s *Service) needsConsent() bool {
	return s.config.Endpoint.GetAccessEstimate().IsMetered && !s.IsNamed() && !s.GetWitnessContact(wire.Never).IsListed
}

// isOwnStation reports whether a device has a link to this peer from its site, or is pinned by it.
func (s *Service) isOwnStation(device *record.Certificate) bool {
	l := s.config.Endpoint.FindLink(device.Serial)
	return l != nil && (s.config.Overlay.IsOnSite(l.Address()) || s.config.Overlay.IsOnAttachedSubnet(l.Address()))
}

// isDiskUnchecked reports whether this disk may be an image, whose table lacks the latest tokens. No timeout ends that.
func (s *Service) isDiskUnchecked() bool {
	return !s.isDiskChecked() && !s.start.wasUnregistered && !s.contacts.usesNeighbors()
}

// isDiskChecked reports whether this start has read enough witnesses to meet every majority that has stored a later token.
func (s *Service) isDiskChecked() bool {
	st, count := &s.start, s.contacts.count()
	return st.wasDiskChecked || st.registrar.IsConfirmed() || st.registrar.CountAnswers() > max(count-fence.CountMajority(count), 0)
}

func (s *Service) servePage(now time.Duration, l *link.Link, request registration.Page) {
	uplink := float64(s.config.Endpoint.GetAccessEstimate().Uplink)
	budget := &s.server.pageBudget
	budget.SetLimits(now, wire.NewBudget(uplink*pageUplinkShare, uplink))
	isOverBudget := budget.Available(now) < 0 && s.contacts.findByLink(l) == nil
	if !s.CanServe() || isOverBudget || l.QueuedBytes(link.PriorityCatchUp) > registration.MaxPageSize {
		return
	}
	s.getClient(now, l)
	body := s.server.tokens.BuildPage(request).Encode()
	budget.Charge(now, float64(len(body)))
	l.Send(link.Message{Kind: registration.KindPage, Priority: link.PriorityCatchUp, Body: body})
}

package starts

import (
	"bytes"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A witness gives its answers these shares of one core and of its uplink, and any other peer ordinaryShare of both.
	witnessCPUShare    = 0.8
	witnessUplinkShare = 0.7
	ordinaryShare      = 0.1
	// Answers with RetryAfter, and escalations, take further parts of that share of the uplink.
	retryShare      = 0.25
	escalationShare = 0.2
	// Datagrams whose certificate or MAC proves false may take forgeryCPUShare of one core. New devices then need a link.
	forgeryCPUShare = 0.01
	// cpuBurst limits how long one HandleTimer runs, and uplinkBurst how long it delays an order on the uplink.
	cpuBurst    = 5 * time.Millisecond
	uplinkBurst = 20 * time.Millisecond
	// minBurstSize lets a slow gateway answer some stations at once.
	minBurstSize = 2048
	// signalOverhead is the size of the headers of a signal over IPv4.
	signalOverhead = 37
	// packetCost is the CPU time of a request and its answer, in public-key operations.
	packetCost = 0.2

	// smoothingCount jobs make up the means from which a delay is estimated.
	smoothingCount = 64
	// minBusyDelay is the shortest wait that an answer reports.
	minBusyDelay = 500 * time.Millisecond
	// overloadTime is how long a backlog or a drop in the socket makes the Server busy.
	overloadTime = 2 * time.Second
	// maxClientCount limits the keys, and so the queued requests, of known certificates. maxStrangerCount limits the other
	// requests. A datagram beyond either is dropped, and its sender repeats it.
	maxClientCount   = 1 << 19
	maxStrangerCount = 1 << 16
	// A device may send clientBurst datagrams at once, and then clientRate a second.
	clientBurst = 32
	clientRate  = 4
)

// The queues of a Server.
const (
	// queueWitness precedes all others: no witness serves a registration before the others have checked its own disk.
	queueWitness = iota
	// queueContinued holds the further requests of the starts that have had an answer, so that no work is left half done.
	queueContinued
	queueUrgent
	queueOrdinary
	queueStranger
	queueCount
)

// turns is the order in which the queues are served, so that no sender starves a queue by claiming urgency.
// Up to continuedPerTurn jobs of queueContinued precede each turn.
var turns = [...]int{queueUrgent, queueUrgent, queueUrgent, queueOrdinary, queueUrgent, queueUrgent, queueOrdinary, queueStranger}

const continuedPerTurn = 3

// Config holds the dependencies of a Server.
type Config struct {
	Certificate   *record.Certificate
	PublicKeyCost time.Duration
	GetUplink     func() link.Rate
	// IsWitness reports whether stations name this peer.
	IsWitness func() bool
	// IsOwnWitness reports whether the device with a serial number is a witness of this peer. It may be nil.
	IsOwnWitness func(serial uint32) bool
	// FindCertificate returns the encoded certificate of the stored token of a serial number, or nil,
	// and any result of Server.WrapClientKey that an earlier run has saved with it.
	FindCertificate func(serial uint32) (certificate, wrappedKey []byte)
	WrapKey         func(key [32]byte, certificate []byte) []byte
	UnwrapKey       func(wrappedKey, certificate []byte) (key [32]byte, isValid bool)
	// CheckCertificate applies the chain's rules. It skips the signature if wasVerified is set.
	CheckCertificate func(certificate *record.Certificate, wasVerified bool) error
	// DeriveKey and DeriveAnswerKey take one public-key operation each.
	DeriveKey       func(station *record.Certificate) (Key, error)
	DeriveAnswerKey func(sharedKey Key, ephemeralKey [32]byte) (Key, error)
	// NeedsLink, unless it is nil, reports whether only a link, which proves its sender's address, may carry request.
	NeedsLink func(request *Request) bool
	// Serve calls reply at most once, possibly after a sync. Answer.HeldFor is its own delay. It returns its number of public-key operations.
	Serve      func(now time.Duration, sender *record.Certificate, request *Request, reply func(Answer)) (operationCount float64)
	SendSignal func(to netip.AddrPort, signal []byte)
}

// Server queues the latest request of each device, and answers as fast as its shares of the CPU and the uplink allow.
// A repeated request keeps the position of the earlier one, and none is evicted.
type Server struct {
	config  Config
	clients map[uint32]*client
	// revision counts the calls of HandleCertificatesChanged.
	revision int

	jobs        map[jobKey]*job
	queues      [queueCount][]*job
	takenCounts [queueCount]int
	// continuedCount jobs of queueContinued have been served since turn has advanced.
	turn, continuedCount int
	// serviceTime is the mean time of the budgets that one job takes, in seconds.
	serviceTime float64
	// continuedRatio is the mean number of jobs of queueContinued for each turn.
	continuedRatio float64

	now, deadline time.Duration
	// socketDelay is that of the packet that is being handled. The socket counts as overloaded before overloadedUntil.
	socketDelay, overloadedUntil time.Duration
	// The CPU's budgets are in seconds, and the others in bytes.
	cpuBudget, forgeryBudget                    wire.Budget
	uplinkBudget, retryBudget, escalationBudget wire.Budget
	cpuShare, uplinkRate                        float64
}

// client is a certificate that was valid at revision.
type client struct {
	certificate *record.Certificate
	key         Key
	revision    int
	budget      wire.Budget
	// answerKey, unless it is nil, is the one for ephemeralKey, so the requests of one start take one key agreement.
	ephemeralKey [32]byte
	answerKey    *Key
}

// jobKey keeps a forged certificate from replacing the request of a known one.
type jobKey struct {
	serial     uint32
	isStranger bool
}

type job struct {
	key jobKey
	Datagram
	// Either link is set, or from and signal. client is nil until the MAC is checked.
	link   *link.Link
	from   netip.AddrPort
	signal []byte
	client *client
	// answerKey is set before a datagram is served, and outlasts a change of client.answerKey.
	answerKey *Key

	receivedAt time.Duration
	// position counts the jobs that have entered its queue before it.
	queue, position int
}

// NewServer returns a Server without keys.
func NewServer(config Config) *Server {
	return &Server{
		config: config, clients: map[uint32]*client{}, jobs: map[jobKey]*job{}, deadline: wire.Never, overloadedUntil: wire.Past,
		forgeryBudget: wire.NewBudget(forgeryCPUShare, max(0.1, 16*config.PublicKeyCost.Seconds())),
	}
}

// HandleCertificatesChanged makes the Server check each certificate again at its next request.
func (s *Server) HandleCertificatesChanged() { s.revision++ }

// SetTime must precede a late call of a reply function.
func (s *Server) SetTime(now time.Duration) { s.now = now }

// Arrival is what a driver knows about a packet's time in its socket. The zero value means that it has not waited.
type Arrival struct {
	// Delay must not exceed the true time from the packet's arrival to its event, since it narrows the sender's known time.
	Delay time.Duration
	// FollowsDrop means that the socket has dropped a packet since the previous one, for lack of room.
	FollowsDrop bool
}

// ShowsOverload reports whether the receiver does not keep up with its socket.
func (a Arrival) ShowsOverload() bool { return a.FollowsDrop || a.Delay >= minBusyDelay }

// SetArrival describes the packet whose event is at now. The zero Arrival must follow that event.
func (s *Server) SetArrival(now time.Duration, arrival Arrival) {
	if s.socketDelay = arrival.Delay; arrival.ShowsOverload() {
		s.overloadedUntil = now + overloadTime
	}
}

func (s *Server) updateLimits(now time.Duration) {
	cpuShare, rate := ordinaryShare, ordinaryShare*float64(s.config.GetUplink())
	if s.now = now; s.config.IsWitness() {
		cpuShare, rate = witnessCPUShare, rate*witnessUplinkShare/ordinaryShare
	}
	if cpuShare == s.cpuShare && rate == s.uplinkRate {
		return
	}
	s.cpuShare, s.uplinkRate = cpuShare, rate
	burst := max(rate*uplinkBurst.Seconds(), minBurstSize)
	s.cpuBudget.SetLimits(now, wire.NewBudget(cpuShare, max(cpuBurst, 8*s.config.PublicKeyCost).Seconds()))
	s.uplinkBudget.SetLimits(now, wire.NewBudget(rate, burst))
	s.retryBudget.SetLimits(now, wire.NewBudget(rate*retryShare, burst*retryShare))
	s.escalationBudget.SetLimits(now, wire.NewBudget(rate*escalationShare, burst*escalationShare))
}

// HandleMessage takes a message of KindRequest from a link whose certificate is valid.
func (s *Server) HandleMessage(now time.Duration, l *link.Link, body []byte) error {
	request, err := DecodeRequest(bytes.Clone(body))
	if s.updateLimits(now); err == nil {
		serial := l.Certificate().Serial
		s.enqueue(&job{key: jobKey{serial: serial}, Datagram: Datagram{Serial: serial, Request: request}, link: l})
	}
	return err
}

// HandleSignal takes a signal of KindRequest. It does no public-key operation.
func (s *Server) HandleSignal(now time.Duration, from netip.AddrPort, signal []byte) {
	d, err := DecodeDatagram(signal)
	if err != nil || len(signal) < minRequestSize {
		return
	}
	s.updateLimits(now)
	j, c := job{key: jobKey{serial: d.Serial}, Datagram: d, from: from}, s.clients[d.Serial]
	var stored []byte
	if c == nil {
		stored, c = s.restoreClient(d.Serial)
	}
	switch {
	case c != nil && c.key.IsAuthentic(d.Nonce, signal):
		if j.client = c; !c.budget.Take(now, 1) {
			s.escalate(&j) // Replays may have used up the budget, and they cannot reach a link.
			return
		}
	case c == nil && stored != nil && (len(d.Certificate) == 0 || bytes.Equal(d.Certificate, stored)):
	case len(d.Certificate) == 0 || s.forgeryBudget.Available(now) <= 0:
		s.escalate(&j)
		return
	default:
		if j.key.isStranger = true; len(s.queues[queueStranger]) >= maxStrangerCount {
			return
		}
	}
	j.signal = bytes.Clone(signal)
	j.Datagram, _ = DecodeDatagram(j.signal)
	s.enqueue(new(j))
}

// restoreClient returns the certificate of a stored token, and its client if the key was saved too.
func (s *Server) restoreClient(serial uint32) (stored []byte, c *client) {
	stored, wrappedKey := s.config.FindCertificate(serial)
	if len(wrappedKey) == 0 {
		return stored, nil
	}
	key, isValid := s.config.UnwrapKey(wrappedKey, stored)
	if !isValid {
		return stored, nil
	}
	certificate, err := record.DecodeCertificate(stored)
	if err != nil {
		return stored, nil
	}
	return stored, s.addClient(newClient(certificate, key))
}

// WrapClientKey returns what spares a later run the key agreement for a serial number, or nil.
func (s *Server) WrapClientKey(serial uint32) []byte {
	if c := s.clients[serial]; c != nil {
		return s.config.WrapKey(c.key, c.certificate.Encode())
	}
	return nil
}

// HandleCertificateRequest takes a signal of KindCertificateRequest.
func (s *Server) HandleCertificateRequest(now time.Duration, from netip.AddrPort, signal []byte) {
	if s.updateLimits(now); s.escalationBudget.Available(now) <= 0 {
		return
	}
	if reply := append(EncodeEscalation(ReadTag(signal)), s.config.Certificate.Encode()...); len(reply) <= len(signal) {
		s.escalationBudget.Charge(now, float64(len(reply)+signalOverhead))
		s.config.SendSignal(from, reply)
	}
}

func (s *Server) enqueue(update *job) {
	update.receivedAt, update.queue = s.now-s.socketDelay, queueOrdinary
	switch c := update.client; {
	case (c != nil || update.link != nil) && s.config.IsOwnWitness != nil && s.config.IsOwnWitness(update.Serial):
		update.queue = queueWitness
	case update.key.isStranger:
		update.queue = queueStranger
	case c != nil && c.answerKey != nil && c.ephemeralKey == update.EphemeralKey, update.Token != nil && update.Token.Token != nil:
		update.queue = queueContinued
	case update.IsUrgent:
		update.queue = queueUrgent
	}
	j := s.jobs[update.key]
	switch {
	case j != nil && j.link != nil && update.link == nil && update.client == nil: // Its MAC may be forged.
		return
	case j != nil && update.queue >= j.queue:
		update.queue, update.position = j.queue, j.position
		*j = *update
	default: // A job that becomes urgent leaves a stale one in the other queue.
		j, s.jobs[update.key] = update, update
		j.position = s.takenCounts[j.queue] + len(s.queues[j.queue])
		s.queues[j.queue] = append(s.queues[j.queue], j)
	}
	s.deadline = min(s.deadline, s.getReadyTime())
	delay := s.estimateDelay(j.queue, j.position-s.takenCounts[j.queue])
	if delay >= minBusyDelay && (j.link != nil || j.client != nil) && s.retryBudget.Available(s.now) > 0 {
		s.send(j, &Answer{RetryAfter: delay}, &s.retryBudget)
	}
}

// estimateDelay returns the time until a job is served that has precedingCount others before it in its queue.
func (s *Server) estimateDelay(queue, precedingCount int) time.Duration {
	count := float64(precedingCount)
	switch queue {
	case queueWitness, queueContinued:
	case queueUrgent:
		count *= 1 + s.continuedRatio
	default:
		count = min(count+float64(len(s.queues[queueUrgent])), 3*count) * (1 + s.continuedRatio)
	}
	return time.Duration(count * s.serviceTime * float64(time.Second))
}

// IsBusy reports whether a new request would have to wait, in the socket or in a queue.
func (s *Server) IsBusy() bool {
	return s.now < s.overloadedUntil || s.estimateDelay(queueUrgent, len(s.jobs)) >= minBusyDelay
}

func (s *Server) getReadyTime() time.Duration {
	return max(s.cpuBudget.ReadyAt(s.now, 0), s.uplinkBudget.ReadyAt(s.now, 0))
}

// NextDeadline returns the time at which HandleTimer must be called.
func (s *Server) NextDeadline() time.Duration { return s.deadline }

// HandleTimer serves the jobs that the budgets allow.
func (s *Server) HandleTimer(now time.Duration) {
	if now < s.deadline {
		return
	}
	for s.updateLimits(now); len(s.jobs) > 0 && s.getReadyTime() <= now; {
		j := s.dequeue()
		cost := s.serve(j) * s.config.PublicKeyCost.Seconds()
		s.cpuBudget.Charge(now, cost)
		s.serviceTime += (max(cost/s.cpuShare, (minRequestSize+signalOverhead)/s.uplinkRate) - s.serviceTime) / smoothingCount
	}
	if s.deadline = wire.Never; len(s.jobs) > 0 {
		s.deadline = s.getReadyTime() + cpuBurst/5 // One wake-up serves several jobs.
	} else {
		s.queues = [queueCount][]*job{}
	}
}

// dequeue requires a job.
func (s *Server) dequeue() (j *job) {
	for j = s.takeJob(queueWitness); j == nil; {
		if s.continuedCount < continuedPerTurn {
			if j = s.takeJob(queueContinued); j != nil {
				s.continuedCount++
				return j
			}
		}
		j, s.turn = s.takeJob(turns[s.turn]), (s.turn+1)%len(turns)
		if j != nil || len(s.jobs) <= len(s.queues[queueContinued]) {
			s.continuedRatio, s.continuedCount = s.continuedRatio+(float64(s.continuedCount)-s.continuedRatio)/smoothingCount, 0
		}
	}
	return j
}

// takeJob returns the oldest job of a queue, or nil.
func (s *Server) takeJob(queueIndex int) *job {
	for queue := &s.queues[queueIndex]; len(*queue) > 0; {
		j := (*queue)[0]
		s.takenCounts[queueIndex]++
		if (*queue)[0], *queue = nil, (*queue)[1:]; s.jobs[j.key] == j {
			delete(s.jobs, j.key)
			return j
		}
	}
	return nil
}

// serve returns its number of public-key operations.
func (s *Server) serve(j *job) (operationCount float64) {
	var sender *record.Certificate
	if j.link != nil {
		if sender = j.link.Certificate(); !j.link.IsOpen() {
			return packetCost
		} else if s.clients[j.Serial] == nil && s.config.IsWitness() { // That saves its next start one key agreement.
			s.addClient(s.deriveClient(sender))
			operationCount++
		}
	} else if operationCount = s.authenticate(j); j.client != nil {
		sender = j.client.certificate
		operationCount += s.prepareAnswerKey(j)
	}
	if j.link == nil && (j.answerKey == nil || s.config.NeedsLink != nil && s.config.NeedsLink(&j.Request)) {
		s.escalate(j)
		return operationCount + packetCost
	}
	heldFor := s.now - j.receivedAt
	return operationCount + packetCost + s.config.Serve(s.now, sender, &j.Request, func(answer Answer) {
		answer.HeldFor, answer.IsBusy = answer.HeldFor+heldFor, answer.IsBusy || heldFor >= minBusyDelay || s.IsBusy()
		s.send(j, &answer, &s.uplinkBudget)
	})
}

// authenticate sets j.client, to nil unless its certificate is valid and its MAC right.
func (s *Server) authenticate(j *job) (operationCount float64) {
	c := j.client
	switch known := s.clients[j.Serial]; {
	case c != nil:
	case known != nil && known.key.IsAuthentic(j.Nonce, j.signal):
		c = known
	case !j.key.isStranger && known == nil: // A forged MAC costs this key agreement only once for each stored token.
		stored, _ := s.config.FindCertificate(j.Serial)
		if certificate, err := record.DecodeCertificate(stored); err == nil {
			c, operationCount = s.addClient(s.deriveClient(certificate)), 1
		}
		if c == nil || !c.key.IsAuthentic(j.Nonce, j.signal) {
			return operationCount
		}
	case j.key.isStranger && s.forgeryBudget.Available(s.now) > 0:
		certificate, err := record.DecodeCertificate(j.Certificate)
		if operationCount = 2; err == nil && certificate.Serial == j.Serial && s.config.CheckCertificate(certificate, false) == nil {
			c = s.deriveClient(certificate)
		}
		if c == nil || !c.key.IsAuthentic(j.Nonce, j.signal) {
			s.forgeryBudget.Charge(s.now, operationCount*s.config.PublicKeyCost.Seconds())
			return operationCount
		}
		c.revision = s.revision
		s.addClient(c)
	default:
		return 0
	}
	if j.client = nil; c.revision == s.revision || s.config.CheckCertificate(c.certificate, true) == nil {
		j.client, c.revision = c, s.revision
	}
	return operationCount
}

// prepareAnswerKey sets j.answerKey, to nil for an ephemeral key of low order. It requires an authentic request.
func (s *Server) prepareAnswerKey(j *job) (operationCount float64) {
	c := j.client
	if c.answerKey == nil || c.ephemeralKey != j.EphemeralKey {
		key, err := s.config.DeriveAnswerKey(c.key, j.EphemeralKey)
		if operationCount = 1; err != nil {
			return operationCount
		}
		c.ephemeralKey, c.answerKey = j.EphemeralKey, &key
	}
	j.answerKey = c.answerKey
	return operationCount
}

// deriveClient returns nil for a link key of low order.
func (s *Server) deriveClient(certificate *record.Certificate) *client {
	key, err := s.config.DeriveKey(certificate)
	if err != nil {
		return nil
	}
	return newClient(certificate, key)
}

func newClient(certificate *record.Certificate, key Key) *client {
	return &client{certificate: certificate, key: key, revision: -1, budget: wire.NewBudget(clientRate, clientBurst)}
}

func (s *Server) addClient(c *client) *client {
	if c != nil && (len(s.clients) < maxClientCount || s.clients[c.certificate.Serial] != nil) {
		s.clients[c.certificate.Serial] = c
	}
	return c
}

// send never sends more bytes than the request had to an address that no link has proven.
func (s *Server) send(j *job, answer *Answer, budget *wire.Budget) {
	answer.Tag = j.GetTag()
	if j.link != nil {
		body := answer.Encode()
		budget.Charge(s.now, float64(j.link.ComputeWireSize(len(body))))
		j.link.Send(NewMessage(KindAnswer, body))
		return
	}
	key := j.answerKey
	if answer.RetryAfter > 0 { // A busy witness has no CPU time for the answer key yet.
		key = &j.client.key
	}
	signal := key.SealAnswer(j.Nonce, answer)
	if len(signal) > len(j.signal) {
		if answer.IsBusy { // An escalation is not authenticated, so it cannot prolong the sender's wait.
			s.send(j, &Answer{RetryAfter: time.Millisecond}, budget)
		}
		signal = EncodeEscalation(answer.Tag)
	}
	budget.Charge(s.now, float64(len(signal)+signalOverhead))
	s.config.SendSignal(j.from, signal)
}

func (s *Server) escalate(j *job) {
	if signal := EncodeEscalation(j.GetTag()); s.escalationBudget.Take(s.now, float64(len(signal)+signalOverhead)) {
		s.config.SendSignal(j.from, signal)
	}
}

// maxUnacknowledgedSize bytes of a message fit in a packet of record.MinMTU.
const maxUnacknowledgedSize = 448

// NewMessage returns a request or an answer for a link. The asker repeats a lost one, so it needs no acknowledgement,
// unless a token makes it too large for some paths: only acknowledgements reveal that an MTU is overstated.
func NewMessage(kind wire.Kind, body []byte) link.Message {
	return link.Message{Kind: kind, Body: body, Unacknowledged: len(body) <= maxUnacknowledgedSize}
}

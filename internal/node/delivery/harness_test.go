package delivery

import (
	"bytes"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var network = credentials.New(1)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// device belongs to the groups "pumps" and "valves". Tests set its assessments and its monotonic time.
type device struct {
	t            *testing.T
	directory    string
	targets      []string
	trustedClock func() time.Time
	hasLostState bool
	now          time.Duration
	assessments  map[record.OrderID]eligibility.Assessment
	store        *store.Store
	log          *Log
	consumers    *Consumers
}

// newDevice returns a device with a real store.
func newDevice(t *testing.T) *device {
	d := &device{t: t, directory: filepath.Join(t.TempDir(), "store"), assessments: map[record.OrderID]eligibility.Assessment{}}
	d.restart(func() { d.targets = []string{"pumps", "valves", "DEVICE:station"} })
	t.Cleanup(func() { requireSuccess(t, d.store.Close()) })
	return d
}

func (d *device) setAssessment(assessment eligibility.Assessment, orders ...credentials.Order) {
	for _, order := range orders {
		d.assessments[order.ID] = assessment
	}
	d.consumers.Wake()
}

// restart calls changeFiles while the store is closed.
func (d *device) restart(changeFiles func()) {
	d.t.Helper()
	if d.store != nil {
		requireSuccess(d.t, d.store.Close())
	}
	changeFiles()
	var err error
	d.store, err = store.Open(store.Config{Directory: d.directory, Network: network.Chain.NetworkID()})
	requireSuccess(d.t, err)
	states, err := d.store.ReadStates()
	requireSuccess(d.t, err)
	d.log = NewLog(Config{
		Storage: d.store, LogEpoch: d.store.GetEpoch(), Targets: d.targets,
		Assess: func(id record.OrderID, _ []string) eligibility.Assessment { return d.assessments[id] },
		Clock:  func() time.Duration { return d.now }, TrustedClock: d.trustedClock, HasLostState: d.hasLostState,
	})
	d.consumers, err = LoadConsumers(d.log, states)
	requireSuccess(d.t, err)
}

// newOrder takes the header's times as minutes after credentials.Epoch. Tests
// identify an order by its payload.
func newOrder(payload string, header record.Header) credentials.Order {
	header.IssuedAt = credentials.Epoch + header.IssuedAt*time.Minute.Milliseconds()
	if header.ExpiresAt != 0 {
		header.ExpiresAt = credentials.Epoch + header.ExpiresAt*time.Minute.Milliseconds()
	}
	if header.Subject == "" {
		header.Subject = payload
	}
	return network.SignOrder(header, []byte(payload))
}

func (d *device) deliverOrders(orders ...credentials.Order) {
	d.t.Helper()
	var batch []store.Order
	for _, order := range orders {
		batch = append(batch, store.Order{Order: order.Verified, Payload: order.Payload})
	}
	_, err := d.store.Append(time.Now(), batch)
	requireSuccess(d.t, err)
}

func (d *device) openConsumer(name string, options client.ConsumerOptions) client.ConsumerStatus {
	d.t.Helper()
	status, err := d.consumers.Open(name, options)
	requireSuccess(d.t, err)
	return status
}

// takeNext does not wait. The Attempt of its result is 0 if there is no order.
func (d *device) takeNext(name string) client.Delivery {
	d.t.Helper()
	delivery, _, err := d.consumers.TakeNext(name, 0)
	requireSuccess(d.t, err)
	return delivery
}

// expectPayloads applies every available order, and compares their payloads.
func (d *device) expectPayloads(name string, expected ...string) {
	d.t.Helper()
	var payloads []string
	for delivery := d.takeNext(name); delivery.Attempt > 0; delivery = d.takeNext(name) {
		payloads = append(payloads, string(delivery.Payload))
		requireSuccess(d.t, d.consumers.Acknowledge(name, 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
	}
	if !slices.Equal(payloads, expected) {
		d.t.Fatalf("consumer %s received %q, expected %q", name, payloads, expected)
	}
}

// expectAttempt takes the next order of the consumer "valve", and leaves it outstanding.
func (d *device) expectAttempt(payload string, attempt uint32) {
	d.t.Helper()
	delivery := d.takeNext("valve")
	if string(delivery.Payload) != payload || delivery.Attempt != attempt {
		d.t.Fatalf("received %q, attempt %d, expected %q, attempt %d", delivery.Payload, delivery.Attempt, payload, attempt)
	}
}

// corruptPayload changes payload in the data file, in place.
func (d *device) corruptPayload(payload string) {
	paths, err := filepath.Glob(filepath.Join(d.directory, store.LogDirectoryName, "*"))
	requireSuccess(d.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireSuccess(d.t, err)
		requireSuccess(d.t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(payload), make([]byte, len(payload))), 0o600))
	}
}

func (d *device) readCurrent(subjectPatterns ...string) iter.Seq[client.Order] {
	d.t.Helper()
	orders, err := d.log.ReadCurrentOrders(subjectPatterns)
	requireSuccess(d.t, err)
	return orders
}

func (d *device) expectOutcome(order credentials.Order, expected eligibility.Outcome, expectedReason string) {
	d.t.Helper()
	if outcome, reason := d.consumers.FindResult(order.ID, d.log.config.Assess); outcome != expected || reason != expectedReason {
		d.t.Errorf("order %q: outcome %d with reason %q, expected %d with %q", order.Payload, outcome, reason, expected, expectedReason)
	}
}

// acknowledge reports for the consumer "valve", and asks for a retry after a failure.
func (d *device) acknowledge(order credentials.Order, result client.Result) {
	d.t.Helper()
	requireSuccess(d.t, d.consumers.Acknowledge("valve", 0,
		client.Acknowledgement{ID: order.ID.String(), Result: result, Reason: "jammed", Retry: result == client.ResultFailed}))
}

func (d *device) expectProblems(expected ...client.ProblemCode) {
	d.t.Helper()
	problems := d.consumers.ListProblems()
	if !slices.EqualFunc(problems, expected, func(problem client.Problem, code client.ProblemCode) bool { return problem.Code == code }) {
		d.t.Errorf("problems %+v, expected %q", problems, expected)
	}
}

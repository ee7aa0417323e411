// Package consumer is the application that both runners attach to each honest peer: a consumer with default options.
package consumer

import (
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// Name is the consumer's name at every peer.
const Name = "lab"

// Consumer is the application during one process of a peer. It is not safe for concurrent use.
type Consumer struct {
	consumers *delivery.Consumers
	storage   delivery.Storage
	assess    eligibility.Assessor
	// commands holds the one-shot commands up to scannedSequence that it has neither got nor seen skipped.
	commands        []record.OrderID
	scannedSequence uint64
}

// Handout is an order that the consumer got.
type Handout struct {
	ID      record.OrderID
	Payload []byte
	Attempt uint32
}

// Skip is a one-shot command that the consumer will not get.
type Skip struct {
	ID record.OrderID
	// IsReported is whether the peer's receipt says so.
	IsReported bool
}

// Install creates the consumer on the disk of a stopped peer, as one that has got every order of the log.
func Install(config delivery.Config) error {
	consumers, err := delivery.LoadConsumers(delivery.NewLog(config), nil)
	if err == nil {
		_, err = consumers.Open(Name, client.ConsumerOptions{StartAtEnd: true})
	}
	return err
}

// Open resumes the consumer of a log that started with historyCount entries, or creates it on an empty disk.
func Open(consumers *delivery.Consumers, storage delivery.Storage, assess eligibility.Assessor, historyCount uint64) (*Consumer, error) {
	_, err := consumers.Open(Name, client.ConsumerOptions{})
	return &Consumer{consumers: consumers, storage: storage, assess: assess, scannedSequence: historyCount}, err
}

// TakeNext returns the next order, or nil. It does not wait for one.
func (c *Consumer) TakeNext() (*Handout, error) {
	next, isFound, err := c.consumers.TakeNext(Name, 0)
	if !isFound {
		return nil, err
	}
	id, err := record.ParseOrderID(next.ID)
	return &Handout{id, next.Payload, next.Attempt}, err
}

// Acknowledge reports a handout as applied.
func (c *Consumer) Acknowledge(handout *Handout) error {
	return c.consumers.Acknowledge(Name, 0, client.Acknowledgement{ID: handout.ID.String(), Result: client.ResultApplied})
}

// TakeSkips returns the commands that are newly known to be skipped. The receipt of one that the consumer will still get
// says that it is held or pending, so one that is merely stored was skipped silently.
func (c *Consumer) TakeSkips() (skips []Skip) {
	for lastSequence := c.storage.LastSequence(); c.scannedSequence < lastSequence; c.scannedSequence++ {
		if entry, _ := c.storage.GetEntry(c.scannedSequence + 1); entry.OneShot {
			c.commands = append(c.commands, entry.ID)
		}
	}
	c.commands = slices.DeleteFunc(c.commands, func(id record.OrderID) bool {
		outcome, _ := c.consumers.FindResult(id, c.assess)
		if outcome == eligibility.OutcomeSkipped || outcome == eligibility.OutcomeStored {
			skips = append(skips, Skip{id, outcome == eligibility.OutcomeSkipped})
		}
		return outcome != eligibility.OutcomeHeld && outcome != eligibility.OutcomePending
	})
	return skips
}

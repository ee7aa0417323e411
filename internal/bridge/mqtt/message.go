package mqtt

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode"

	"github.com/eclipse/paho.golang/packets"

	"marrowbasin.example/quorumcast/client"
)

func buildTopic(prefix, subject string) string { return prefix + "/" + escapeTopic(subject) }

// buildMessage sets Retain if the order may be retained. An empty message cannot be.
func buildMessage(delivery *client.Delivery, receiveTime time.Time, options *Options) (*packets.Publish, error) {
	message := &packets.Publish{
		Topic:   buildTopic(options.TopicPrefix, delivery.Subject),
		Payload: delivery.Payload,
		Properties: &packets.Properties{MessageExpiry: computeMessageExpiry(delivery, receiveTime), User: []packets.User{
			{Key: "id", Value: delivery.ID},
			{Key: "attempt", Value: fmt.Sprint(delivery.Attempt)},
			{Key: "rank", Value: delivery.Rank},
			{Key: "fence", Value: fmt.Sprint(delivery.Fence)},
		}},
	}
	if delivery.ExpiryUnknown {
		message.Properties.User = append(message.Properties.User, packets.User{Key: "expiry_unknown", Value: "true"})
	}
	var err error
	if !options.Raw {
		message.Properties.ContentType = "application/json"
		message.Payload, err = json.Marshal(delivery)
	}
	message.Retain = options.Retain && !delivery.OneShot && !delivery.Superseded && !delivery.Tombstone && len(message.Payload) > 0
	return message, err
}

// buildDeletion returns the message that deletes the retained message of topic (MQTT 5.0, 3.3.1.3).
// It does not expire, since it must reach a bridged broker however long the link to that is down.
func buildDeletion(topic string) *packets.Publish {
	return &packets.Publish{Topic: topic, Retain: true, Properties: new(packets.Properties)}
}

// computeRemainingLifetime requires an order that expires. The device's clock counts only if the
// daemon knew no better one at receiveTime, and then the result is at most the order's whole lifetime.
func computeRemainingLifetime(delivery *client.Delivery, receiveTime time.Time) (seconds float64) {
	if delivery.ExpiresInSeconds != nil {
		return *delivery.ExpiresInSeconds - time.Since(receiveTime).Seconds()
	}
	return min(time.Until(delivery.ExpiresAt.Time), delivery.ExpiresAt.Sub(delivery.IssuedAt.Time)).Seconds()
}

// computeMessageExpiry returns nil if the order never expires, and otherwise at least 1, since brokers take 0 for no expiry.
func computeMessageExpiry(delivery *client.Delivery, receiveTime time.Time) *uint32 {
	if delivery.ExpiresAt.IsZero() {
		return nil
	}
	seconds := uint32(min(max(computeRemainingLifetime(delivery, receiveTime), 1), math.MaxInt32))
	return &seconds
}

// escapeTopic percent-encodes '%', the wildcards and the unprintable characters,
// for which a broker may close the connection. Slashes remain level separators.
func escapeTopic(subject string) string {
	var topic strings.Builder
	for _, character := range subject {
		if unicode.IsPrint(character) && !strings.ContainsRune("%+#", character) {
			topic.WriteRune(character)
			continue
		}
		for _, encoded := range []byte(string(character)) {
			fmt.Fprintf(&topic, "%%%02X", encoded)
		}
	}
	return topic.String()
}

package mqtt

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/eclipse/paho.golang/paho"

	"marrowbasin.example/quorumcast/client"
)

// idProperty is the user property that holds the order's ID.
const idProperty = "id"

func buildTopic(prefix, subject string) string { return prefix + "/" + escapeTopic(subject) }

func buildMessage(delivery client.Delivery, receiveTime time.Time, options Options) (*paho.Publish, error) {
	message := &paho.Publish{
		QoS:     1,
		Topic:   buildTopic(options.TopicPrefix, delivery.Subject),
		Retain:  options.Retain && !delivery.OneShot && !delivery.Superseded,
		Payload: delivery.Payload,
		Properties: &paho.PublishProperties{MessageExpiry: computeMessageExpiry(delivery, receiveTime), User: paho.UserProperties{
			{Key: idProperty, Value: delivery.ID},
			{Key: "attempt", Value: strconv.FormatUint(uint64(delivery.Attempt), 10)},
		}},
	}
	if delivery.ExpiryUnknown {
		message.Properties.User.Add("expiry_unknown", "true")
	}
	if options.Raw {
		return message, nil
	}
	var err error
	message.Properties.ContentType = "application/json"
	message.Payload, err = json.Marshal(delivery)
	return message, err
}

// computeRemainingLifetime requires an order that expires. The device's clock counts only if the
// daemon knew no better one at receiveTime, and then the result is at most the order's whole lifetime.
func computeRemainingLifetime(delivery client.Delivery, receiveTime time.Time) (seconds float64) {
	if delivery.ExpiresInSeconds != nil {
		return *delivery.ExpiresInSeconds - time.Since(receiveTime).Seconds()
	}
	return min(time.Until(delivery.ExpiresAt.Time), delivery.ExpiresAt.Sub(delivery.IssuedAt.Time)).Seconds()
}

// computeMessageExpiry returns nil if the order never expires. Otherwise the result is at least 1, since brokers take 0 for no expiry.
func computeMessageExpiry(delivery client.Delivery, receiveTime time.Time) *uint32 {
	if delivery.ExpiresAt.IsZero() {
		return nil
	}
	seconds := uint32(min(max(computeRemainingLifetime(delivery, receiveTime), 1), math.MaxInt32))
	return &seconds
}

// buildRemoval returns the message that deletes the retained message of topic (MQTT 5.0, 3.3.1.3).
// Connected subscribers get it too; its expiry keeps it out of the queues of the others.
func buildRemoval(topic string) *paho.Publish {
	return &paho.Publish{QoS: 1, Topic: topic, Retain: true, Properties: &paho.PublishProperties{MessageExpiry: paho.Uint32(1)}}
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

package mqtt

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/eclipse/paho.golang/paho"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge"
)

// The command marker counts the forwarded one-shot commands. A broker that returns with a lower count has lost its state since
// a command. Nothing tells whether it had delivered that, so the command is reported and not repeated.

const (
	reasonCommandLost     = "the broker lost its state after this command, so the subscriber may have missed it"
	reasonCommandUndone   = "the broker lost its state after this command, and returned with an earlier setpoint that may undo it"
	reasonCommandUnmarked = "the broker lost its state after this command, and may hold an earlier setpoint that undoes it"
)

type unconfirmedMarker struct {
	connectionID string
	count        uint64
}

func (b *forwarder) buildCommandMarkerPrefix() string {
	return buildTopic(markerTopicRoot, b.options.ConsumerID)
}

func (b *forwarder) buildWillTopic() string { return b.buildCommandMarkerPrefix() + "/connection" }

// buildWill returns the marker that the broker stores at the end of a connection, or nil.
// A broker that has it has also kept all that the connection has sent.
func (b *forwarder) buildWill(connectionID string) *paho.Publish {
	if b.isWillRefused {
		return nil
	}
	return buildMarker(b.buildWillTopic(), connectionID, nil)
}

// restoreCommandMarker writes the unconfirmed count again if the broker has outlasted its connection. It returns only an errBroker.
func (s *session) restoreCommandMarker() error {
	if unconfirmed := s.unconfirmedMarker; unconfirmed.count > 0 && s.usesMarkers && s.markers[s.buildWillTopic()] == unconfirmed.connectionID {
		value := strconv.FormatUint(unconfirmed.count, 10)
		if err := s.publishMarker(s.buildCommandMarkerTopic(), value, nil); errors.Is(err, errBroker) {
			s.unconfirmedMarker.connectionID = s.connectionID
			return err
		}
		s.markers[s.buildCommandMarkerTopic()] = value
	}
	s.unconfirmedMarker = unconfirmedMarker{}
	return nil
}

func (s *session) buildCommandMarkerTopic() string { return s.buildCommandMarkerPrefix() + "/commands" }

// writeCommandMarker follows a forwarded command. It returns 0 if the broker takes no markers.
func (s *session) writeCommandMarker() uint64 {
	if !s.usesMarkers {
		return 0
	}
	s.lastCommandMarker++
	if err := s.publishMarker(s.buildCommandMarkerTopic(), strconv.FormatUint(s.lastCommandMarker, 10), nil); errors.Is(err, errBroker) {
		s.unconfirmedMarker = unconfirmedMarker{s.connectionID, s.lastCommandMarker}
	} else if err != nil {
		return 0
	}
	return s.lastCommandMarker
}

// reportLostCommands fails the commands that followed the broker's marker, unless they were applied and nothing can undo them.
func (s *session) reportLostCommands(ctx context.Context, commands []client.MarkedCommand) error {
	storedMarker, _ := strconv.ParseUint(s.markers[s.buildCommandMarkerTopic()], 10, 63) // A missing marker is 0.
	s.lastCommandMarker = storedMarker
	commands = slices.DeleteFunc(commands, func(command client.MarkedCommand) bool { return command.Marker <= storedMarker })
	for _, command := range commands {
		s.lastCommandMarker = max(s.lastCommandMarker, command.Marker)
	}
	if len(commands) == 0 || !s.usesMarkers {
		return nil
	}
	if isReadable, err := s.probeMarkers(); !isReadable {
		return err
	}
	for _, command := range commands {
		reason := reasonCommandLost
		retainedID, isKnown := s.getRetainedID(command.Subject)
		if hasSetpoint := retainedID != "" || s.markers[s.buildMarkerTopic(command.Subject)] != ""; hasSetpoint && command.Last {
			reason = reasonCommandUndone
		} else if command.Applied {
			if isKnown || !s.isRetaining || !command.Last {
				continue
			}
			// The broker's last save may have a setpoint without its marker.
			if status, err := s.consumer.GetSubject(ctx, command.Subject); err != nil {
				return err
			} else if status.ID == "" {
				continue
			}
			reason = reasonCommandUnmarked
		}
		s.options.Logger.Error("a forwarded command is in doubt", "order_id", command.ID, "subject", command.Subject, "reason", reason)
		failure := client.Acknowledgement{ID: command.ID, Result: client.ResultFailed, Reason: reason, Marker: command.Marker}
		if err := bridge.AcknowledgeOrder(ctx, s.consumer, failure, s.options.Logger); err != nil {
			return err
		}
	}
	return nil
}

// probeMarkers reports whether the broker returns a marker that it has just stored. An access list can withhold markers silently.
func (s *session) probeMarkers() (isReadable bool, err error) {
	topic := s.buildCommandMarkerPrefix() + "/probe"
	if s.markers[topic] != "" || s.markers[s.buildCommandMarkerTopic()] != "" {
		return true, nil
	}
	if err := s.publishMarker(topic, "probe", nil); errors.Is(err, errBroker) {
		return false, err
	}
	ids, err := s.broker.readRetainedIDs(topic)
	return ids[topic] != "", err
}

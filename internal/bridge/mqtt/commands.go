package mqtt

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

// From its highest bit on, a command marker has a count, confirmedFlag and the ID of the command's connection.
const (
	countShift = 24
	// confirmedFlag is cleared in the peer's copy of a marker for which no PUBACK arrived.
	confirmedFlag    = 1 << (countShift - 1)
	connectionIDMask = confirmedFlag - 1
)

func (b *forwarder) buildCommandMarkerPrefix() string {
	return buildTopic(markerTopicRoot, b.options.ConsumerID)
}

// loadLastCommandMarker precedes the first connection.
func (b *forwarder) loadLastCommandMarker(ctx context.Context) error {
	list, err := b.consumer.ListSubjects(ctx, "")
	for _, command := range list.MarkedCommands {
		b.lastCommandMarker = max(b.lastCommandMarker, command.Marker)
	}
	return err
}

// generateConnectionID returns a random ID whose will does not replace that of the last command's connection.
func (b *forwarder) generateConnectionID() uint64 {
	return rand.Uint64()&connectionIDMask&^1 | ^b.lastCommandMarker&1
}

// buildWillTopic returns one of two topics, by the lowest bit of connectionID.
func (b *forwarder) buildWillTopic(connectionID uint64) string {
	return fmt.Sprintf("%s/connection%d", b.buildCommandMarkerPrefix(), connectionID&1)
}

// buildWill returns the marker that the broker stores at the end of a connection, or nil.
// A broker that has it has also kept all that the connection has sent.
func (b *forwarder) buildWill(connectionID uint64) *paho.Publish {
	if b.willRefusal.isRefused() {
		return nil
	}
	return buildMarker(b.buildWillTopic(connectionID), strconv.FormatUint(connectionID, 10), nil)
}

// isKeptWithoutMarker reports whether the marker of command is unconfirmed, and the broker has the will of its connection.
// A confirmed marker that is missing always shows a crash, after which a broker may still publish the will (MQTT 5.0, 3.1.2.5).
func (s *session) isKeptWithoutMarker(command client.MarkedCommand) bool {
	connectionID := command.Marker & connectionIDMask
	return command.Marker&confirmedFlag == 0 && s.markers[s.buildWillTopic(connectionID)] == strconv.FormatUint(connectionID, 10)
}

func (s *session) buildCommandMarkerTopic() string { return s.buildCommandMarkerPrefix() + "/commands" }

// writeCommandMarker follows a forwarded command. It returns 0 if the broker certainly takes no markers.
// During a suspected refusal it only returns the marker, so that a later connection checks the command.
func (s *session) writeCommandMarker(command client.Delivery) uint64 {
	if !s.mayUseMarkers() {
		return 0
	}
	// The issue time makes the count exceed one that this connection could not read, and that the peer no longer lists.
	count := max(max(s.lastCommandMarker, s.storedCommandMarker)>>countShift+1, uint64(max(command.IssuedAt.Unix(), 0)))
	s.lastCommandMarker = count<<countShift | s.connectionID
	if s.usesMarkers {
		if err := s.publishCommandMarker(s.lastCommandMarker | confirmedFlag); err == nil {
			return s.lastCommandMarker | confirmedFlag
		} else if !isUnanswered(err) {
			return 0
		}
	}
	return s.lastCommandMarker
}

func (s *session) publishCommandMarker(marker uint64) error {
	return s.publishMarker(s.buildCommandMarkerTopic(), strconv.FormatUint(marker, 10), nil)
}

// checkCommands finds the commands that followed the broker's marker. It completes that marker for those whose
// connection has left a will, and reports the others first, since the new marker covers them too.
func (s *session) checkCommands(ctx context.Context, commands []client.MarkedCommand) error {
	s.storedCommandMarker, _ = strconv.ParseUint(s.markers[s.buildCommandMarkerTopic()], 10, 63) // A missing marker is 0.
	keptMarker := s.storedCommandMarker
	var lostCommands []client.MarkedCommand
	for _, command := range commands {
		if s.isKeptWithoutMarker(command) {
			keptMarker = max(keptMarker, command.Marker)
		} else if command.Marker > s.storedCommandMarker {
			lostCommands = append(lostCommands, command)
		}
	}
	if err := s.reportLostCommands(ctx, lostCommands); err != nil || !s.usesMarkers || keptMarker == s.storedCommandMarker {
		return err
	}
	if err := s.publishCommandMarker(keptMarker); errors.Is(err, errBroker) {
		return err
	}
	return nil
}

// reportLostCommands fails commands, unless they were applied and nothing can undo them.
func (s *session) reportLostCommands(ctx context.Context, commands []client.MarkedCommand) error {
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

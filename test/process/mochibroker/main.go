// Command mochibroker runs mochi-mqtt on a loopback port for the bridge's tests, until it gets SIGTERM.
//
// It is a process of its own because mochi-mqtt 2.7.9 reads the paths of retained messages without their lock,
// which the race detector would charge to every test that is running at that time.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	mochi "github.com/mochi-mqtt/server/v2"
	"github.com/mochi-mqtt/server/v2/listeners"
	"github.com/mochi-mqtt/server/v2/packets"
)

func main() {
	port := flag.String("port", "", "TCP port on 127.0.0.1")
	hasOnlyQoS0 := flag.Bool("only-qos-0", false, "announce a maximum QoS of 0")
	flag.Parse()
	if err := runBroker(*port, *hasOnlyQoS0); err != nil {
		log.Fatal(err)
	}
}

func runBroker(port string, hasOnlyQoS0 bool) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	capabilities := mochi.NewDefaultServerCapabilities()
	if hasOnlyQoS0 {
		capabilities.MaximumQos = 0
	}
	server := mochi.New(&mochi.Options{Capabilities: capabilities, Logger: slog.New(slog.DiscardHandler)})
	if err := errors.Join(server.AddHook(&hook{clients: server.Clients}, nil),
		server.AddListener(listeners.NewTCP(listeners.Config{ID: "tcp", Address: "127.0.0.1:" + port})), server.Serve()); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "mochi-mqtt running")
	<-ctx.Done()
	return server.Close()
}

// hook admits every client, refuses the topics that contain "denied", and logs as Mosquitto does.
type hook struct {
	mochi.HookBase
	clients *mochi.Clients
	// replacedClients has a key for each *mochi.Client whose takeover has begun.
	replacedClients sync.Map
}

func (*hook) Provides(event byte) bool {
	return slices.Contains([]byte{
		mochi.OnConnectAuthenticate, mochi.OnACLCheck, mochi.OnSubscribed, mochi.OnPublished, mochi.OnSessionEstablish, mochi.OnDisconnect,
	}, event)
}

func (h *hook) OnSessionEstablish(successor *mochi.Client, _ packets.Packet) {
	if replaced, isFound := h.clients.Get(successor.ID); isFound {
		h.replacedClients.Store(replaced, nil)
	}
}

// OnDisconnect removes a race of mochi-mqtt 2.7.9, which closes a replaced connection before it sets IsTakenOver.
// That connection's cleanup can then unregister its successor, which no later CONNECT takes over, against MQTT 5.0, 3.1.4.
func (h *hook) OnDisconnect(disconnected *mochi.Client, _ error, _ bool) {
	for _, isReplaced := h.replacedClients.LoadAndDelete(disconnected); isReplaced && !disconnected.IsTakenOver(); {
		time.Sleep(time.Millisecond)
	}
}

func (*hook) OnConnectAuthenticate(*mochi.Client, packets.Packet) bool { return true }

func (*hook) OnACLCheck(_ *mochi.Client, topic string, _ bool) bool {
	return !strings.Contains(topic, "denied")
}

func (*hook) OnSubscribed(_ *mochi.Client, packet packets.Packet, _ []byte) {
	fmt.Fprintln(os.Stderr, " 1", packet.Filters[0].Filter)
}

func (*hook) OnPublished(_ *mochi.Client, packet packets.Packet) {
	fmt.Fprintf(os.Stderr, "Received PUBLISH '%s', ... (%d bytes)\n", packet.TopicName, len(packet.Payload))
}

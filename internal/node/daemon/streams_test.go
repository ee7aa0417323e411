package daemon

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
	"marrowbasin.example/quorumcast/record"
)

// openUnreadStream returns the status of an event stream whose body nobody reads.
func (p *testPeer) openUnreadStream() int {
	connection, err := unixsocket.Dial(p.t.Context(), p.Directory.SocketPath())
	requireSuccess(p.t, err)
	p.t.Cleanup(func() { _ = connection.Close() })
	fmt.Fprint(connection, "GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // Closing would read the endless body.
	requireSuccess(p.t, err)
	return response.StatusCode
}

func TestStalledStreamsBlockNeitherPublishingNorShutdown(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1).start()
	streamCount := 0
	for station.openUnreadStream() == http.StatusOK {
		if streamCount++; streamCount > 256 {
			t.Fatal("more than 256 streams are open")
		}
	}
	station.client.SkipsConfirmation = true
	for index := range 4 { // More than a socket buffer holds.
		station.publishOrders(newOrder("pumps", time.Duration(index), make([]byte, record.MaxPayloadSize)))
	}
	if orderCount := len(station.readLog()); orderCount != 4 {
		t.Errorf("%d orders, expected 4", orderCount)
	}
	station.stop()
}

func TestWaitingConsumerGetsOnlyTheCurrentOrderOfTheBacklog(t *testing.T) {
	t.Parallel()
	seed := enrollPeer(t, 1).start()
	seed.storeOrders(newOrder("intake/14", 0, []byte("open")), newOrder("intake/14", time.Second, []byte("close")))
	station := enrollPeer(t, 2, seed).start()
	consumer, err := station.client.OpenConsumer(t.Context(), "valve", client.ConsumerOptions{})
	requireSuccess(t, err)
	delivery, err := consumer.Next(t.Context())
	if err != nil || string(delivery.Payload) != "close" || !delivery.Recovered {
		t.Errorf("delivery %+v, error %v, expected the current order, flagged as recovered", delivery, err)
	}
}

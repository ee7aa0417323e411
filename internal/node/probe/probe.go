// Package probe asks a UDP address whether a peer of a given network listens there. Peers ignore all other packets of
// another network, so those cannot tell a wrong network from a dead address. An answer is a diagnosis, not a proof.
//
// A request and its answer have the same layout: a magic string, a nonce, and a truncated HMAC of the nonce under the sender's network ID.
package probe

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// No packet of a session starts with 'Q'.
	requestMagic = "QCPROBE?"
	answerMagic  = "QCPROBE!"
	nonceSize    = 8
	tagSize      = 8
	packetSize   = len(requestMagic) + nonceSize + tagSize

	// Answers take at most a tenth of the slowest uplink.
	answersPerSecond = 2
	answerBurst      = 8
	retryInterval    = 500 * time.Millisecond
)

// The results of Ask, besides errors of the socket.
var (
	ErrSilent       = errors.New("no answer")
	ErrOtherNetwork = errors.New("the peer belongs to another network")
)

func encodePacket(magic string, nonce []byte, network record.NetworkID) []byte {
	mac := hmac.New(sha256.New, network[:])
	mac.Write(nonce)
	return slices.Concat([]byte(magic), nonce, mac.Sum(nil)[:tagSize])
}

// Responder answers requests. It is not safe for concurrent use.
type Responder struct {
	network record.NetworkID
	budget  wire.Budget
}

// NewResponder returns the Responder of a peer of network.
func NewResponder(network record.NetworkID) *Responder {
	return &Responder{network: network, budget: wire.NewBudget(answersPerSecond, answerBurst)}
}

// BuildAnswer returns nil if datagram is not a request, or exceeds the rate limit.
func (r *Responder) BuildAnswer(now time.Duration, datagram []byte) []byte {
	if len(datagram) != packetSize || string(datagram[:len(requestMagic)]) != requestMagic || !r.budget.Take(now, 1) {
		return nil
	}
	return encodePacket(answerMagic, datagram[len(requestMagic):][:nonceSize], r.network)
}

// Ask returns nil if a peer of network answers at address. It repeats its request until ctx ends.
func Ask(ctx context.Context, address netip.AddrPort, network record.NetworkID) error {
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	nonce, buffer := make([]byte, nonceSize), make([]byte, packetSize)
	_, _ = rand.Read(nonce) // It never returns an error.
	expected := encodePacket(answerMagic, nonce, network)
	for ctx.Err() == nil {
		_, err := connection.Write(encodePacket(requestMagic, nonce, network))
		if err := errors.Join(err, connection.SetReadDeadline(time.Now().Add(retryInterval))); err != nil {
			return err
		}
		switch size, err := connection.Read(buffer); {
		case err != nil && !errors.Is(err, os.ErrDeadlineExceeded):
			return err
		case bytes.Equal(buffer[:size], expected):
			return nil
		case bytes.HasPrefix(buffer[:size], expected[:packetSize-tagSize]):
			return ErrOtherNetwork
		case err == nil:
			time.Sleep(retryInterval) // Another service has answered.
		}
	}
	return ErrSilent
}

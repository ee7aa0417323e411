package link

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

func TestNearTrainPartnerIsPreferredToAFasterDistantOne(t *testing.T) {
	meter := rateMeter{direction: directionUp}
	var near, distant Link
	near.claims.remote.Downlink, near.path.minRoundTrip = ConvertKbit(50_000), 25*time.Millisecond
	distant.claims.remote.Downlink, distant.path.minRoundTrip = ConvertKbit(175_000), 3*time.Second
	const maxSelectionBias = 8 // of selectPartner, for a dialed link
	nearScore, distantScore := meter.scorePartner(&near), meter.scorePartner(&distant)
	if nearScore <= maxSelectionBias*distantScore {
		t.Errorf("the near partner scores %.0f, expected more than %d times %.0f", nearScore, maxSelectionBias, distantScore)
	}
}

func TestTrainThatASuspendedPartnerCompressesIsNotFollowedByALongerOne(t *testing.T) {
	network := virtualnet.New(1, 0)
	node := newTestNode(network, 1, cellular)
	l, meter := connect(t, network, node, newTestNode(network, 2, cellular)), &node.access.uplink
	meter.rate, meter.lowerBound = minRate, minRate
	node.startTrain(network.Now(), meter, l, 3*minTrainBytes)
	compressed := meter.train
	for index := range compressed.packetCount {
		compressed.observations = append(compressed.observations, trainObservation{
			byteCount: int64((index + 1) * compressed.packetSize), arrival: uint32(20 * index), elapsed: 4 * time.Second,
		})
	}
	if node.evaluateTrain(network.Now(), meter, compressed); meter.train != nil {
		t.Errorf("a train of %d bytes follows, expected none", meter.train.getBytes())
	}
}

// At 70% loss in both directions, many short trains have no echo. Here none has.
func TestTrainsWithoutAnEchoDoNotLowerTheUplinkAtSymmetricLoss(t *testing.T) {
	for seed := range uint64(4) {
		network := virtualnet.New(seed, 0)
		node := newTestNode(network, 1, cellular)
		meter := &node.access.uplink
		var links []*Link
		for index := range uint32(6) {
			neighbor := newTestNode(network, 2+index, cellular)
			links = append(links, connect(t, network, node, neighbor), neighbor.FindLink(node.getSerial()))
		}
		network.Run(time.Minute)
		initialRate, droppedTrains := meter.rate, map[*train]bool{}
		network.LossRate = 0.7
		network.Filter = func(from, _ *virtualnet.Host, _ []byte) bool {
			if from != node.host || meter.train == nil || meter.train.startedAt != network.Now() {
				return true
			}
			droppedTrains[meter.train] = true
			return false
		}
		for end := network.Now() + time.Minute; network.Now() < end+time.Minute; network.Run(200 * time.Millisecond) {
			node.requestTrain(end, meter) // Chance decides whether a link is responsive at the time of an earlier train.
			for _, l := range links {
				l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 600), Unreliable: true})
			}
			if meter.rate < initialRate {
				t.Fatalf("seed %d: uplink %.0f kbit/s after %d dropped trains, expected %.0f",
					seed, meter.rate.Kbit(), len(droppedTrains), initialRate.Kbit())
			}
		}
		if len(droppedTrains) < maxRefutationCount {
			t.Errorf("seed %d: %d dropped trains, expected at least %d", seed, len(droppedTrains), maxRefutationCount)
		}
	}
}

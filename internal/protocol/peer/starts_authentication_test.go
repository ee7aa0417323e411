package peer

import (
	"bytes"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const injectionInterval = 50 * time.Millisecond

type capturedRequest struct {
	starts.Datagram
	signal  []byte
	witness *testPeer
	key     starts.Key
}

// captureRequests calls onRequest for each request that the station sends as a datagram. It uses no private key of a witness.
func (s *site) captureRequests(onRequest func(capturedRequest)) {
	s.station.onSignalSent = func(signal []byte) {
		if wire.Kind(signal[0]) != starts.KindRequest {
			return
		}
		request := capturedRequest{signal: bytes.Clone(signal)}
		request.Datagram, _ = starts.DecodeDatagram(request.signal)
		for _, request.witness = range s.witnesses {
			request.key, _ = s.station.endpoint.Sessions().DeriveSharedKey(request.witness.config.Certificate, s.station.config.Certificate.Signature)
			if request.key.IsAuthentic(request.Nonce, signal) {
				onRequest(request)
			}
		}
	}
}

// runWithInjection calls inject once in each injectionInterval.
func (s *site) runWithInjection(duration time.Duration, inject func()) {
	for range duration / injectionInterval {
		inject()
		s.Run(injectionInterval)
	}
}

// Regression: replays used up the station's budgets of datagrams and of stores at each witness.
func TestReplayedRequestsDoNotPreventARegistration(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.LossRate = 0
		stores := map[*testPeer][]byte{}
		s.captureRequests(func(request capturedRequest) {
			if isStore(&request.Request) {
				stores[request.witness] = request.signal
			}
		})
		s.restartStation()
		s.Run(time.Minute)
		if s.station.onSignalSent = nil; len(stores) < 2 {
			t.Fatalf("captured the stores for %d witnesses, expected at least 2", len(stores))
		}
		s.restartStation() // Its token supersedes the captured one.
		s.Run(time.Minute)
		replayStores := func() {
			for _, w := range s.witnesses {
				if signal := stores[w]; signal != nil {
					w.witnesses.HandleSignal(s.Now(), s.relay.host.Address, signal)
				}
			}
		}
		s.runWithInjection(10*time.Second, replayStores)
		s.restartStation()
		if s.runWithInjection(fence.MinWaitTime/2, replayStores); !s.getEvidence().IsConfirmed {
			t.Errorf("the station is unconfirmed after %v", fence.MinWaitTime/2)
		}
	})
}

// Regression: each copy of one answer with RetryAfter postponed the next request, so a lost answer was never requested again.
func TestReplayedDelayDoesNotSilenceAStation(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.blockHandshakes()
		var delays [][]byte
		s.captureRequests(func(request capturedRequest) {
			delays = append(delays, request.key.SealAnswer(request.Nonce, &starts.Answer{Tag: request.GetTag(), RetryAfter: time.Second}))
		})
		replayDelays := func() {
			for _, signal := range delays {
				s.station.witnesses.HandleSignal(s.Now(), s.relay.host.Address, signal)
			}
		}
		s.station.dropsAnswers = dropAllAnswers
		s.restartStation()
		s.runWithInjection(5*time.Second, replayDelays)
		s.station.dropsAnswers, s.station.onSignalSent = nil, nil
		if s.runWithInjection(time.Minute, replayDelays); !s.getEvidence().IsConfirmed {
			t.Error("the station is unconfirmed after a minute")
		}
	})
}

func TestCopyOfAStationsKeyCannotAnswerForItsWitnesses(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		restoreStation := s.takeDiskImage(s.station)
		s.publishCommand("dose")
		s.Run(registrationDelay)
		var answers [][]byte
		forgedCount, sessions := 0, s.station.endpoint.Sessions()
		s.captureRequests(func(request capturedRequest) {
			answer := starts.Answer{Tag: request.GetTag(), WallTime: uint64(credentials.Epoch + s.Now().Milliseconds()), Head: s.relay.chain.BuildHello()}
			if answer.Token = (&registration.Answer{Status: registration.StatusRead}); isStore(&request.Request) {
				answer.Token.Status = registration.StatusStored
			}
			// The station's static key also agrees with its ephemeral public key, and another ephemeral key with the witness's.
			staticMix, _ := sessions.MixRemoteEphemeralKey(request.key, request.EphemeralKey)
			otherKey := sessions.GenerateEphemeralKey()
			otherKey.Public = request.EphemeralKey
			otherMix, _ := sessions.MixLocalEphemeralKey(request.key, otherKey, request.witness.config.Certificate)
			for _, key := range []starts.Key{request.key, staticMix, otherMix, {}} {
				answers, forgedCount = append(answers, key.SealAnswer(request.Nonce, &answer)), forgedCount+1
			}
		})
		s.hideWitnesses(s.witnesses...)
		restoreStation(s.relay)
		s.runWithInjection(time.Minute, func() {
			for ; len(answers) > 0; answers = answers[1:] {
				s.station.witnesses.HandleSignal(s.Now(), s.relay.host.Address, answers[0])
			}
		})
		if forgedCount == 0 {
			t.Error("no request was captured")
		}
		if s.getEvidence().IsConfirmed {
			t.Errorf("the restored station is confirmed without a witness, and has the actions %q", s.station.actuator.actions)
		}
	})
}

func TestSharedKeyDiffersByDirectionAndRefusesALowOrderPoint(t *testing.T) {
	t.Parallel()
	peers := newTestFleet(t, 1).addPeers(2, wiredClass)
	deriveKey := func(local, remote, asker *testPeer) [32]byte {
		key, err := local.endpoint.Sessions().DeriveSharedKey(remote.config.Certificate, asker.config.Certificate.Signature)
		if err != nil {
			t.Fatal(err)
		}
		return key
	}
	a, b := peers[0], peers[1]
	if key := deriveKey(a, b, a); key != deriveKey(b, a, a) || key == deriveKey(a, b, b) {
		t.Error("the key is not common to both peers, or not specific to the one that asks")
	}
	for _, point := range [][32]byte{{0}, {1}} {
		if _, err := a.endpoint.Sessions().DeriveSharedKey(&record.Certificate{LinkKey: point}, nil); err == nil {
			t.Errorf("link key %x gave a key, expected an error", point)
		}
		if _, err := a.endpoint.Sessions().MixRemoteEphemeralKey([32]byte{}, point); err == nil {
			t.Errorf("ephemeral key %x gave a key, expected an error", point)
		}
	}
}

package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// ErrFork means that two validly signed rotations start the same generation.
var ErrFork = errors.New("the chain has forked")

// Fork describes two validly signed rotations with the same parent.
type Fork struct {
	Generation uint32
	// Hashes are those of the two rotations. The first is the one that this peer met first.
	Hashes [2]record.Hash
	// Source names the device that offered the second rotation, and is empty if it was published here.
	Source string
	// IsUndecided means that the peer follows neither branch, and delivers nothing until Pin.
	IsUndecided bool
}

func (f *Fork) toError() error {
	return fmt.Errorf("%w: generation %d is both %s and %s; confirm the true chain with the administrators and pin it",
		ErrFork, f.Generation, f.Hashes[0], f.Hashes[1])
}

type forkState struct {
	alarm *Fork
	// pinnedGeneration is the head that an operator last confirmed. Forks up to it raise no new alarm.
	pinnedGeneration uint32
}

func (f *forkState) isUndecided() bool { return f.alarm != nil && f.alarm.IsUndecided }

// isNews reports whether a fork at a generation that is already committed would change the alarm.
func (f *forkState) isNews(generation uint32) bool {
	return f.alarm == nil && generation > f.pinnedGeneration
}

// examineFork verifies a rotation whose number the tip already has with another hash. It always returns an error.
func (s *Synchronizer) examineFork(rotation *record.SignedRotation, verify record.SignatureVerifier, source string) error {
	tip, committed := s.getTip(), s.getCommitted()
	fork := &Fork{
		Generation: rotation.Number, Hashes: [2]record.Hash{tip.At(rotation.Number).Hash, rotation.Hash()},
		Source: source, IsUndecided: rotation.Number > committed.Generation(),
	}
	if !fork.IsUndecided && !s.forks.isNews(fork.Generation) {
		return fork.toError()
	}
	if err := tip.At(rotation.Number-1).VerifySuccessor(rotation, verify); err != nil {
		return err
	}
	if fork.IsUndecided {
		if s.staged = tip.Truncate(fork.Generation - 1); s.staged.Generation() == committed.Generation() {
			s.staged = nil
			s.noteSealChange() // for IsSealAwaited
		}
	}
	s.forks.alarm = fork
	s.saveForkState()
	s.config.Logger.Error("fork alarm: administrator keys have signed two different rotations", "generation", fork.Generation,
		"first_hash", fork.Hashes[0], "second_hash", fork.Hashes[1], "source", source, "delivery_stopped", fork.IsUndecided)
	return fork.toError()
}

// Pin makes the peer follow chain, which an operator vouches for, and clears the fork alarm. It is the
// only way to change branch. A prefix of the current chain only clears the alarm: nothing is rolled back.
// The change is durable once IsSaved reports true.
func (s *Synchronizer) Pin(now time.Duration, chain *record.Chain) error {
	switch alarm := s.forks.alarm; {
	case chain.NetworkID() != s.chain.NetworkID():
		return fmt.Errorf("%w: the chain is of network %s, this peer is in %s", record.ErrWrongNetwork, chain.NetworkID(), s.chain.NetworkID())
	case alarm != nil && chain.Generation() < alarm.Generation:
		return fmt.Errorf("the chain ends at generation %d, before the fork at generation %d; export it from a peer on the true branch",
			chain.Generation(), alarm.Generation)
	case s.saving != nil:
		return fmt.Errorf("%w: generation %d is still being saved; try again", ErrChainInDoubt, s.saving.Generation())
	}
	if s.now = now; s.staged != nil {
		s.staged = nil
		s.noteSealChange() // for IsSealAwaited
	}
	if !s.chain.Contains(chain.Generation(), chain.HeadHash()) {
		if s.saving = chain; s.isLeavingBranch() {
			s.abandonBranch()
			s.abandonAmendments()
			s.saveAmendments() // Removes those of the branch first, so that no crash leaves them beside the other branch.
		}
		s.saveChain(chain)
	}
	s.forks = forkState{pinnedGeneration: chain.Generation()}
	s.saveForkState()
	s.activateAllLinks()
	for _, state := range s.links.All() {
		state.isStuck, state.stepBack = false, 0
	}
	s.config.Logger.Warn("chain pinned by the operator", "generation", chain.Generation(), "head_hash", chain.HeadHash())
	s.update(now)
	return nil
}

// isLeavingBranch reports whether the chain that is being saved does not extend the one in use.
func (s *Synchronizer) isLeavingBranch() bool {
	return s.saving != nil && !s.saving.Contains(s.chain.Generation(), s.chain.HeadHash())
}

// findForkGeneration returns the first generation of the chain in use that the chain being saved lacks, or 0.
func (s *Synchronizer) findForkGeneration() uint32 {
	for _, generation := range s.chain.ListGenerations() {
		if !s.saving.Contains(generation.Number, generation.Hash) {
			return generation.Number
		}
	}
	return 0
}

// IsPinned reports whether an operator has ever pinned a chain, so that the log may hold orders of another branch.
func (s *Synchronizer) IsPinned() bool { return s.forks.pinnedGeneration > 0 }

// saveForkState encodes at once, so that an earlier write cannot record a pin before the pinned chain.
func (s *Synchronizer) saveForkState() {
	encoded := binary.BigEndian.AppendUint32(nil, s.forks.pinnedGeneration)
	if alarm := s.forks.alarm; alarm != nil {
		encoded = binary.BigEndian.AppendUint32(encoded, alarm.Generation)
		encoded = append(append(encoded, alarm.Hashes[0][:]...), alarm.Hashes[1][:]...)
		encoded = wire.AppendLengthPrefixed(encoded, []byte(alarm.Source))
	}
	s.saver.add(save{name: forkStateName, encode: func() []byte { return encoded }})
}

func (s *Synchronizer) loadForkState() {
	reader := wire.NewReader(s.config.State[forkStateName])
	if s.forks.pinnedGeneration = reader.Uint32(); reader.Len() == 0 {
		return
	}
	alarm := &Fork{Generation: reader.Uint32()}
	for i := range alarm.Hashes {
		copy(alarm.Hashes[i][:], reader.Bytes(len(record.Hash{})))
	}
	alarm.Source, alarm.IsUndecided = string(reader.LengthPrefixed()), alarm.Generation > s.chain.Generation()
	s.forks.alarm = alarm
}

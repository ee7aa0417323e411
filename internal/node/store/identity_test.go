package store

import "testing"

// Another device's acknowledgements would keep the current setpoints from this device's actuator.
func TestAnotherOwnerInheritsNoConsumer(t *testing.T) {
	directory := t.TempDir() + "/store"
	for index, owner := range []string{"15", "15", "14"} {
		s := openStore(t, Config{Directory: directory, Owner: owner})
		states, err := s.ReadStates()
		if _, exists := states["consumer-valve"]; err != nil || exists != (index == 1) {
			t.Errorf("start %d with owner %s: the consumer exists: %t, error %v", index, owner, exists, err)
		}
		requireNoError(t, s.WriteState("consumer-valve", []byte{1}))
		requireNoError(t, s.Close())
	}
}

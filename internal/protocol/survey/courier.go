package survey

import (
	"time"

	"marrowbasin.example/quorumcast/record"
)

// SignForCourier returns this device's present receipt for ids, which NewSelection must accept, outside any survey.
func (s *Surveyor) SignForCourier(now time.Duration, nonce uint64, ids []record.OrderID) ([]byte, error) {
	selection, err := NewSelection(ids)
	if err != nil {
		return nil, err
	}
	s.headsExpireAt = now
	receipt, _ := s.buildStatement(now, selection.prefixes)
	s.revision.number++
	receipt.revision = s.revision
	challenge := Challenge{s.config.OrderSet.Chain().NetworkID(), nonce, selection}
	return challenge.Sign(receipt, s.config.DeviceKey), nil
}

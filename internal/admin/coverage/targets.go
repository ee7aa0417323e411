package coverage

import (
	"fmt"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// targeting is what the roster states about an order and a device.
type targeting uint8

const (
	targetingNone targeting = iota
	// targetingPossible means that the order targets only a former certificate, which the station may still be using.
	targetingPossible
	// targetingExpected means that the order targets the device's row or its newest certificate.
	targetingExpected
)

// targetMatcher finds the orders that target a device. Devices that the orders do not distinguish share one answer.
type targetMatcher struct {
	orders []client.Order
	// isMatched has every target of the orders as a key. The value is true once a device has had that target.
	isMatched map[string]bool
	answers   map[[2]string]*[]targeting
}

func newTargetMatcher(orders []client.Order) *targetMatcher {
	m := &targetMatcher{orders: orders, isMatched: map[string]bool{}, answers: map[[2]string]*[]targeting{}}
	for _, order := range orders {
		for _, target := range order.TargetGroups {
			m.isMatched[target] = false
		}
	}
	return m
}

// matchCertificates returns the targets of certificates that an order names.
func (m *targetMatcher) matchCertificates(certificates ...*record.Certificate) (targets []string) {
	if len(m.isMatched) == 0 {
		return nil
	}
	for _, certificate := range certificates {
		for _, target := range certificate.ListTargets() {
			if _, isNamed := m.isMatched[target]; isNamed && !slices.Contains(targets, target) {
				m.isMatched[target], targets = true, append(targets, target)
			}
		}
	}
	return targets
}

// matchDevice returns the targeting of device by each order.
func (m *targetMatcher) matchDevice(device *roster.Device) *[]targeting {
	expected, possible := m.matchCertificates(&device.Certificate, device.GetEffectiveCertificate()), m.matchCertificates(device.ListFormerCertificates()...)
	key := [2]string{strings.Join(expected, "\x00"), strings.Join(possible, "\x00")}
	if m.answers[key] == nil {
		answer := make([]targeting, len(m.orders))
		for index := range m.orders {
			if header := (record.Header{TargetGroups: m.orders[index].TargetGroups}); header.Targets(expected) {
				answer[index] = targetingExpected
			} else if header.Targets(possible) {
				answer[index] = targetingPossible
			}
		}
		m.answers[key] = &answer
	}
	return m.answers[key]
}

func (m *targetMatcher) isUntargeted(device *roster.Device) bool {
	return !slices.ContainsFunc(*m.matchDevice(device), func(t targeting) bool { return t != targetingNone })
}

// describeUnmatched names those of targets that no device passed to matchDevice has, or returns "".
func (m *targetMatcher) describeUnmatched(targets []string) string {
	var names []string
	for _, target := range targets {
		if !roster.HasKnownSpelling(target, targets, func(spelling string) bool { return m.isMatched[spelling] }) {
			kind, name := record.DescribeTarget(target)
			names = append(names, fmt.Sprintf("%s %q", kind, name))
		}
	}
	return joinFirst(names, ", ")
}

package chain

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func (f *testFleet) addLeaf(network *credentials.Network, isOperator bool, held ...credentials.Order) *testNode {
	n := f.addDevice(network, f.genesis.Enroll(record.Certificate{Serial: f.nodeCount + 1, Link: cellularClass, Operator: isOperator}), held...)
	n.isLeaf = true
	n.restart()
	return n
}

func (n *testNode) hasReport(order credentials.Order) bool {
	return n.reports.findIndex(order.ID.Prefix()) >= 0
}

func (n *testNode) countReportBytes() int {
	return n.receivedBytes[KindReportOffer] + n.receivedBytes[KindReportRequest] + n.receivedBytes[KindReport]
}

func TestReportReachesTheOperatorAndNoOtherLeaf(t *testing.T) {
	f := newTestFleet(t)
	orders := signOrders(f.genesis, 2)
	second, rotation := sealOrders(f.genesis, orders[0])
	holder, bystander, operator := f.addLeaf(f.genesis, false, orders...), f.addLeaf(f.genesis, false), f.addLeaf(f.genesis, true)
	near, far := f.addNode(f.genesis), f.addNode(f.genesis)
	near.connect(holder, far)
	far.connect(bystander, operator)
	operator.publish(rotation)
	f.waitUntil("the report", func() bool { return operator.hasReport(orders[1]) })
	operator.restart()
	operator.connect(far)
	f.waitUntil("the report after a restart", func() bool { return operator.hasReport(orders[1]) })
	reports := operator.Status().Reports
	if len(reports) != 1 || reports[0].Reporter.Name != holder.device.Certificate.Name || !slices.Equal(reports[0].SignerNames, []string{"admin-1", "admin-2", "admin-3"}) {
		t.Fatalf("reports %+v, expected one of the holder with three signers", reports)
	}
	if f.expectError(operator.checkSealed(orders[1]), ErrNotSealed); bystander.countReportBytes() > 0 {
		t.Errorf("a leaf received %d bytes of reports, expected 0", bystander.countReportBytes())
	}
	operator.publish(second.Adopt(orders[1].ID))
	for _, n := range []*testNode{operator, far, near, holder} {
		f.waitUntil("the removal of the report", func() bool { return len(n.reports.held) == 0 })
	}
}

func TestRemovedKeysCannotDisplaceAGenuineReport(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	second, _ := sealOrders(f.genesis)
	near, far, operator := f.addNode(second), f.addNode(second), f.addLeaf(second, true)
	far.connect(near, operator)
	var hostileKeys []record.DeviceKey
	for _, target := range []*testNode{near, far, operator} {
		hostile := f.addNode(second, signOrders(f.genesis, maxReportCount)...)
		hostile.connect(target)
		hostileKeys = append(hostileKeys, hostile.device.Certificate.DeviceKey)
	}
	f.Run(30 * time.Minute) // The operator is a leaf, so it forwards only 16 reports in each leafOfferInterval.
	settledBytes := far.countReportBytes()
	t.Logf("the flood cost a relay %d bytes and %d signature checks", settledBytes, far.signatureCount)
	if f.Run(10 * time.Minute); len(far.reports.held) != maxReportCount || far.countReportBytes() != settledBytes {
		t.Fatalf("%d reports and %d further bytes, expected %d and 0", len(far.reports.held), far.countReportBytes()-settledBytes, maxReportCount)
	}

	genuine := signOrders(f.genesis, 50)
	f.addLeaf(second, false, genuine...).connect(near)
	startedAt := f.Now()
	for _, order := range genuine {
		if !f.RunUntil(startedAt+2*time.Minute-f.Now(), func() bool { return operator.hasReport(order) }) {
			t.Fatalf("the operator has no report of order %s after 2 minutes", order.ID)
		}
	}
	t.Logf("50 genuine reports arrived in %v", f.Now()-startedAt)
	operator.publish(second.Revoke(hostileKeys...))
	for _, n := range []*testNode{operator, far, near} {
		f.waitUntil("the removal of the revoked devices' reports", func() bool { return len(n.reports.held) == len(genuine) })
	}
}

func TestInvalidReportBansItsSender(t *testing.T) {
	for name, getOffset := range map[string]func(size int) int{
		"reporter's signature":      func(int) int { return 0 },
		"administrator's signature": func(size int) int { return size - 40 },
	} {
		f := newTestFleet(t)
		second, _ := sealOrders(f.genesis)
		victim, hostile := f.addNode(second), f.addNode(second, signOrders(f.genesis, 1)...)
		hostile.filter = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == KindReport {
				message.Body[getOffset(len(message.Body))]++
			}
			return true
		}
		hostile.connect(victim)
		if f.Run(time.Minute); len(victim.bans) != 1 || len(victim.reports.held) > 0 {
			t.Errorf("%s: bans %v and %d reports, expected 1 ban and no report", name, victim.bans, len(victim.reports.held))
		}
	}
}

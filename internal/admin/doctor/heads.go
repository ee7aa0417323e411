package doctor

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// checkHeads names each order in force that the administrators should issue again. It reads only the data directory,
// so it also works before an upgrade.
func (r *report) checkHeads(now time.Time, snapshot *daemon.Snapshot, config datadir.Config) {
	heads := snapshot.ListDoubtfulHeads(now.UnixMilli())
	add := func(entry *orderset.Entry, defect string) {
		stored, _ := snapshot.Store.FindEntry(entry.ID)
		r.add(checkHeads, LevelWarning, "order %s of subject %q for %s %s", entry.ID, stored.Subject, describeTargets(stored.TargetGroups), defect)
	}
	for _, entry := range heads.Discounted {
		add(entry, fmt.Sprintf("was postdated and discounted, but now outranks its corrections; "+
			"issue the intended order with a version above %d, which 'order create --data' selects", entry.Rank().Version))
	}
	for _, entry := range heads.Unlisted {
		add(entry, "is in force but in no seal, so a new or wiped station refuses it; "+describeRepair(snapshot, entry, "adopt it with 'quorumcast supplement create'"))
	}
	isSource := snapshot.Certificate.Operator || snapshot.IsUsedAsWitness()
	for _, entry := range heads.Pruned {
		// A station fetches its own heads again, and a cap drops them on purpose.
		if isSource || config.Storage.MaxMiB == 0 && entry.Targets.Matches(snapshot.Certificate.ListTargets()) {
			add(entry, "is in force but pruned here; unless a witness or an operator's peer still has it, "+describeRepair(snapshot, entry, "publish its file again"))
		}
	}
	for _, entry := range heads.Unprovable {
		if isSource {
			add(entry, "is above an earlier setpoint but pruned here, so a station that loses its disk before its own upgrade can run that setpoint again; "+
				"publish its file again, or issue the setpoint that should hold for the same targets"+describeLaterOrders(snapshot, entry))
		}
	}
	r.checkDiskCap(config.Storage.MaxMiB, snapshot.Certificate.Operator, snapshot.IsUsedAsWitness())
	r.pass(checkHeads, "no order in force is discounted, unlisted or pruned")
}

// maxLaterOrderCount limits the orders that describeLaterOrders names.
const maxLaterOrderCount = 10

// describeRepair prefers keptRankRepair, since a copy of head would outrank the orders that have followed it.
func describeRepair(snapshot *daemon.Snapshot, head *orderset.Entry, keptRankRepair string) string {
	if later := describeLaterOrders(snapshot, head); later != "" {
		return keptRankRepair + ", which keeps its rank" + later
	}
	return keptRankRepair + ", or issue it again"
}

// describeLaterOrders returns "" if no order of head's subject outranks it for any of its stations.
func describeLaterOrders(snapshot *daemon.Snapshot, head *orderset.Entry) string {
	stored, _ := snapshot.Store.FindEntry(head.ID)
	audience := inforce.NewAudience(stored.TargetGroups, nil)
	var names []string
	for _, entry := range snapshot.ListLaterOrders(head) {
		if later, _ := snapshot.Store.FindEntry(entry.ID); audience.MayOverlap(later.TargetGroups) {
			names = append(names, fmt.Sprintf("%.12s for %s", entry.ID, describeTargets(later.TargetGroups)))
		}
	}
	if len(names) == 0 {
		return ""
	} else if len(names) > maxLaterOrderCount {
		names = append(names[:maxLaterOrderCount], fmt.Sprintf("and %d more", len(names)-maxLaterOrderCount))
	}
	return ". A new order would UNDO these later ones, so issue it only for the stations that none of them targets: " + strings.Join(names, "; ")
}

func describeTargets(targets []string) string {
	return cmp.Or(strings.Join(targets, ", "), "every device")
}

func (r *report) checkDiskCap(maxMiB uint32, isOperator, isUsedAsWitness bool) {
	switch {
	case maxMiB == 0:
	case isUsedAsWitness:
		r.add(checkConfiguration, LevelWarning, "stations have used this peer as a witness, but with storage.max_mib = %d it "+
			"confirms no start and supplies no heads; remove the cap, or give those stations other witnesses", maxMiB)
	case isOperator:
		r.add(checkConfiguration, LevelWarning, "this is an operator's peer, but with storage.max_mib = %d it can lose "+
			"orders in force, which rotations and 'state' need; remove the cap", maxMiB)
	}
}

package doctor

import (
	"fmt"
	"strings"
	"time"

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
		targets := "every device"
		if len(stored.TargetGroups) > 0 {
			targets = strings.Join(stored.TargetGroups, ", ")
		}
		r.add(checkHeads, LevelWarning, "order %s of subject %q for %s %s", entry.ID, stored.Subject, targets, defect)
	}
	for _, entry := range heads.Discounted {
		add(entry, fmt.Sprintf("was postdated and discounted, but now outranks its corrections; "+
			"issue the intended order with a version above %d, which 'order create --data' selects", entry.Rank().Version))
	}
	for _, entry := range heads.Unlisted {
		add(entry, "is in force but in no seal, so a new or wiped station refuses it; issue it again")
	}
	isSource := snapshot.Certificate.Operator || snapshot.IsUsedAsWitness()
	for _, entry := range heads.Pruned {
		// A station fetches its own heads again, and a cap drops them on purpose.
		if isSource || config.Storage.MaxMiB == 0 && entry.Targets.Matches(snapshot.Certificate.ListTargets()) {
			add(entry, "is in force but pruned here; unless a witness or an operator's peer still has it, issue it again")
		}
	}
	r.checkDiskCap(config.Storage.MaxMiB, snapshot.Certificate.Operator, snapshot.IsUsedAsWitness())
	r.pass(checkHeads, "no order in force is discounted, unlisted or pruned")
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

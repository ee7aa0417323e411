package doctor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/probe"
	"marrowbasin.example/quorumcast/record"
)

// minProbeTimeout covers ten requests. The measured round trip is added to it.
const minProbeTimeout = 5 * time.Second

// checkContacts resolves the bootstrap and pinned addresses, and probes them if the daemon has returned status.
func (r *report) checkContacts(ctx context.Context, status client.Status) {
	contacts := status.Contacts
	var network record.NetworkID
	isRunning := network.UnmarshalText([]byte(status.NetworkID)) == nil
	if len(contacts) == 0 && isRunning && status.NeighborCount == 0 {
		r.add(checkReachability, LevelWarning, "no bootstrap or pinned address is configured; unless this is the network's first peer, set bootstrap in quorumcast.toml")
	}
	if status.NeedsWitnessFingerprints {
		r.add(checkConfiguration, LevelWarning, "a witness is listed under several addresses, so a spare could wait for too many witnesses; "+
			"enroll spares with --bootstrap NAME@HOST:PORT, list each witness once by a host name, or set witness_fingerprints")
	}
	if status.Link.Path == client.PathTCP { // The daemon itself has found that UDP fails, and its proxy may resolve the names.
		return
	}
	probeTimeout := (minProbeTimeout + time.Duration(status.Link.RoundTripMilliseconds)*time.Millisecond).Round(time.Second)
	reports := make([]report, len(contacts))
	var checks sync.WaitGroup
	for index, contact := range contacts {
		checks.Go(func() { reports[index].checkContact(ctx, contact, network, isRunning, probeTimeout) })
	}
	checks.Wait()
	*r = append(*r, slices.Concat(reports...)...)
}

func (r *report) checkContact(ctx context.Context, contact string, network record.NetworkID, sendsProbes bool, probeTimeout time.Duration) {
	lookupContext, cancelLookup := context.WithTimeout(ctx, requestTimeout)
	defer cancelLookup()
	addresses, err := daemon.LookUpAddress(lookupContext, contact)
	if err != nil {
		r.add(checkReachability, LevelWarning, "%s does not resolve: %v; check DNS, or use an IP address", contact, err)
	}
	if err != nil || !sendsProbes {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	results := make([]error, len(addresses))
	var probes sync.WaitGroup
	for index, address := range addresses {
		probes.Go(func() {
			if results[index] = probe.Ask(ctx, address, network); results[index] == nil {
				cancel()
			}
		})
	}
	probes.Wait()
	switch err := errors.Join(results...); {
	case slices.Contains(results, nil):
	case errors.Is(err, probe.ErrOtherNetwork):
		r.add(checkReachability, LevelWarning, "%s is a peer of another network; correct the address, or enroll this device in that network", contact)
	case errors.Is(err, syscall.ECONNREFUSED):
		r.add(checkReachability, LevelWarning, "nothing listens at %s; start that peer, or correct the port", contact)
	case errors.Is(err, probe.ErrSilent):
		r.add(checkReachability, LevelWarning, "%s did not answer within %s; check that its host is up and that firewalls pass UDP", contact, probeTimeout)
	default:
		r.add(checkReachability, LevelWarning, "%s is unreachable: %v; check this device's link and routes", contact, results[0])
	}
}

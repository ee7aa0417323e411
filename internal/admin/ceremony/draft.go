package ceremony

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

// checkPeer refuses a peer whose view of the chain is in doubt.
func checkPeer(status chain.Status) error {
	if fork := status.Fork; fork != nil {
		return fmt.Errorf("the peer has a fork alarm: generation %d is both %s and %s; resolve it with 'quorumcast chain pin' first",
			fork.Generation, fork.Hashes[0], fork.Hashes[1])
	}
	if status.CertificateError != nil {
		return fmt.Errorf("other peers refuse this peer: %w; use another one", status.CertificateError)
	}
	return nil
}

// checkSource returns an error unless the peer is on the same chain head as the
// administrator, and holds everything that the head commits to.
func checkSource(chain *record.Chain, snapshot *daemon.Snapshot) error {
	status, held := snapshot.Authority.Status(), snapshot.Chain()
	switch {
	case held.NetworkID() != chain.NetworkID():
		return fmt.Errorf("%w: the peer is in network %s, the chain file is of %s", record.ErrWrongNetwork, held.NetworkID(), chain.NetworkID())
	case !held.Contains(chain.Generation(), chain.HeadHash()):
		return fmt.Errorf("the peer's chain (generation %d, head %s) does not contain the chain file's (generation %d, head %s); use a peer that is up to date",
			held.Generation(), held.HeadHash(), chain.Generation(), chain.HeadHash())
	case held.Generation() > chain.Generation():
		return fmt.Errorf("the chain file ends at generation %d, the peer is at %d; update it with 'quorumcast chain export'", chain.Generation(), held.Generation())
	case status.MissingPageCount > 0:
		return fmt.Errorf("the peer is still fetching %d pages of the last rotation; wait until it is synchronized", status.MissingPageCount)
	}
	return checkPeer(status)
}

// ErrRecovering means that a peer's log may lack orders that the fleet has delivered.
var ErrRecovering = errors.New("the peer is recovering: its log is new, wiped or restored, so a seal of it would omit delivered orders; " +
	"run it until 'quorumcast status' shows it synchronized, or use another peer")

// ErrLacksHeads means that a peer's log may lack orders in force that are older than the retention window.
var ErrLacksHeads = errors.New("the peer keeps only its own orders from before the last 30 days, or is still copying the others, " +
	"so a seal of it could omit orders in force; use a witness or an operator's peer that 'quorumcast status' shows synchronized")

// HasAllHeads reports whether the peer has copied the heads of all targets, and keeps them.
func HasAllHeads(snapshot *daemon.Snapshot) bool {
	return peer.HasAllHeads(snapshot.Store.ReadJournal())
}

// MayLackHeads reports whether the peer's log may omit an order in force. No log shows which old heads it lacks, so a peer
// with witnesses must have copied them all. A peer without any has no source to compare with, and is judged by its log.
func MayLackHeads(snapshot *daemon.Snapshot) bool {
	if HasAllHeads(snapshot) {
		return false
	} else if snapshot.HasWitnesses || snapshot.Store.CountRetired() > 0 {
		return true
	}
	rotation := snapshot.Chain().Head().Rotation
	first, _ := snapshot.Store.GetEntry(1)
	return rotation != nil && rotation.IssuedAt != 0 && rotation.IssuedAt < orderset.ComputeWindowStart(max(first.IssuedAt, first.DeliveredAt))
}

// NewDraft returns a rotation draft with what the peer knows: the outgoing generation's retained orders and heads,
// adopted orders, and all revoked devices. The draft has no room for omittedCount adopted orders that the peer does not hold.
func NewDraft(chain *record.Chain, snapshot *daemon.Snapshot) (draft record.RotationDraft, omittedCount int, err error) {
	if err := checkSource(chain, snapshot); err != nil {
		return draft, 0, err
	}
	if snapshot.IsRecovering() {
		return draft, 0, ErrRecovering
	}
	status := snapshot.Authority.Status()
	draft = record.RotationDraft{AdoptedOrders: status.AdoptedOrders, RevokedDevices: status.RevokedDevices}
	if MayLackHeads(snapshot) {
		return draft, 0, ErrLacksHeads
	}
	isRetained := map[record.OrderID]bool{}
	for _, entry := range snapshot.Authority.ListRetainedOrders() {
		isRetained[entry.ID] = entry.Generation == chain.Generation()
	}
	omittedCount = sealEntries(&draft, iterateBranchEntries(snapshot), isRetained)
	return draft, omittedCount, nil
}

// CheckDraftTime refuses a rotation's issuedAt if it is over orderset.MaxIssueLead before the newest order. Peers would
// take that order for a postdated one, and infer an earlier start of the seal.
func CheckDraftTime(issuedAt, newestIssuedAt int64) error {
	if newestIssuedAt <= issuedAt+orderset.MaxIssueLead.Milliseconds() {
		return nil
	}
	return fmt.Errorf("this machine's clock reads %s, over %v before the peer's newest order (%s); correct the clock, "+
		"or, if that order is postdated, draft while the peer runs and knows the time",
		time.UnixMilli(issuedAt).UTC().Format(time.RFC3339), orderset.MaxIssueLead, time.UnixMilli(newestIssuedAt).UTC().Format(time.RFC3339))
}

// iterateBranchEntries yields the log's entries, without those of a branch that a pin abandoned.
func iterateBranchEntries(snapshot *daemon.Snapshot) iter.Seq[store.Entry] {
	return func(yield func(store.Entry) bool) {
		for entry := range snapshot.Store.Entries(0) {
			if !snapshot.IsAbandoned(entry.ID) && !yield(entry) {
				return
			}
		}
	}
}

// sealEntries seals the retained orders. If draft.AdoptedOrders exceeds one list, it moves those among
// entries to the seal, which needs their issue times. It then drops the earliest adoptions that still do not fit.
func sealEntries(draft *record.RotationDraft, entries iter.Seq[store.Entry], isRetained map[record.OrderID]bool) (omittedCount int) {
	isMoved := map[record.OrderID]bool{}
	if len(draft.AdoptedOrders) > record.MaxListLength {
		for _, id := range draft.AdoptedOrders {
			isMoved[id] = false
		}
	}
	for entry := range entries {
		if _, isMovable := isMoved[entry.ID]; entry.State != store.StateLost && (isMovable || isRetained[entry.ID]) {
			draft.SealedOrders, isMoved[entry.ID] = append(draft.SealedOrders, record.NewSealEntry(entry.ID, entry.IssuedAt)), true
		}
	}
	remaining := slices.DeleteFunc(draft.AdoptedOrders, func(id record.OrderID) bool { return isMoved[id] })
	omittedCount = max(0, len(remaining)-record.MaxListLength)
	draft.AdoptedOrders = remaining[omittedCount:]
	return omittedCount
}

// CheckKeyOwners refuses a key that passes from one outgoing administrator to another. The renewal rule would
// count the second one's own key as erased, although nobody has renewed it.
func CheckKeyOwners(outgoing, incoming *record.Membership) error {
	for _, administrator := range incoming.Administrators {
		keyIndex := outgoing.FindAdministrator(administrator.Key)
		nameIndex := slices.IndexFunc(outgoing.Administrators, func(other record.Administrator) bool { return other.Name == administrator.Name })
		if keyIndex >= 0 && nameIndex >= 0 && keyIndex != nameIndex {
			return fmt.Errorf("the rotation gives %q the key %s, which belongs to %q; draft it with each administrator's own key, or a new one",
				administrator.Name, administrator.Key.Fingerprint(), outgoing.Administrators[keyIndex].Name)
		}
	}
	return nil
}

// SelectThreshold returns the valid threshold for administratorCount that is nearest to outgoing.
func SelectThreshold(outgoing, administratorCount int) int {
	return min(max(outgoing, administratorCount/2+1), administratorCount)
}

// ListCertificates returns the certificates in rosters that chain verifies,
// other than those of revoked devices. A row that was never enrolled has none.
func ListCertificates(chain *record.Chain, rosters []*roster.Roster, revoked []record.DeviceKey) (certificates []*record.Certificate, err error) {
	isRevoked := map[record.DeviceKey]bool{}
	for _, key := range revoked {
		isRevoked[key] = true
	}
	for _, fleet := range rosters {
		for _, device := range fleet.Devices() {
			if device.HasDeviceKey() && device.Issued == nil && !isRevoked[device.DeviceKey] {
				return nil, fmt.Errorf("roster line %d: %q has a key but no certificate; use the roster that enrollment wrote", device.Line, device.Name)
			}
			for _, key := range device.ReplacedKeys {
				if !isRevoked[key] && fleet.FindByKey(key) == nil && !slices.ContainsFunc(device.ReplacedCertificates, func(replaced *record.Certificate) bool { return replaced.DeviceKey == key }) {
					return nil, fmt.Errorf("roster line %d: the replaced key %s of %q has no certificate, so its device would be cut off; install the spare and revoke that key first",
						device.Line, key, device.Name)
				}
			}
			for _, certificate := range slices.Concat(device.ReplacedCertificates, device.ListCertificates()) {
				if isRevoked[certificate.DeviceKey] {
					continue
				}
				if err := chain.VerifyCertificate(certificate, nil); err != nil {
					return nil, fmt.Errorf("roster line %d: %w", device.Line, err)
				}
				certificates = append(certificates, certificate)
			}
		}
	}
	return certificates, nil
}

// ErrNoCertificates means that a rotation would invalidate every certificate of an enrollment key.
var ErrNoCertificates = errors.New("no given roster has a certificate of this key, so every device that it enrolled would be excluded")

// CheckEnrollmentChange returns an error if draft would exclude enrolled
// devices, by retiring an enrollment key or narrowing its range. sample is the
// certificate of a device that is known to be in service: a roster that lacks
// it is the wrong or an outdated one.
func CheckEnrollmentChange(chain *record.Chain, draft *record.RotationDraft, sample *record.Certificate, mayBeUnused bool) error {
	for _, outgoing := range chain.Head().EnrollmentKeys {
		index := slices.IndexFunc(draft.Membership.EnrollmentKeys, func(key record.EnrollmentKey) bool { return key.Key == outgoing.Key })
		incoming := outgoing
		if index >= 0 {
			if incoming = draft.Membership.EnrollmentKeys[index]; incoming.FirstSerial <= outgoing.FirstSerial && incoming.LastSerial >= outgoing.LastSerial {
				continue
			}
		}
		if err := checkIssued(chain.NetworkID(), incoming, draft.IssuedCertificates, sample, mayBeUnused); err != nil {
			return fmt.Errorf("enrollment key %s: %w", outgoing.Key.Fingerprint(), err)
		}
	}
	return nil
}

func checkIssued(network record.NetworkID, key record.EnrollmentKey, certificates []*record.Certificate, sample *record.Certificate, mayBeUnused bool) error {
	issuer, sampleEntry := key.Key.IssuerID(), sample.SetEntry(network)
	issuedCount, hasSample := 0, sample.Issuer != issuer
	for _, certificate := range certificates {
		if certificate.Issuer != issuer {
			continue
		}
		if err := checkRange(key, certificate); err != nil {
			return err
		}
		issuedCount++
		hasSample = hasSample || certificate.SetEntry(network) == sampleEntry
	}
	switch {
	case issuedCount == 0 && !mayBeUnused:
		return ErrNoCertificates
	case !hasSample:
		return fmt.Errorf("no given roster has the certificate that %q uses, so devices in service would be excluded; give the current roster", sample.Name)
	}
	return nil
}

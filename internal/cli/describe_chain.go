package cli

import (
	"fmt"
	"io"
	"slices"

	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/record"
)

// What a rotation does to an administrator.
const (
	changeJoins    = "joins"
	changeRenews   = "renews"
	changeKeeps    = "keeps"
	changeLeaves   = "leaves"
	changeTakesKey = "takes_key"
)

var changeExplanations = map[string]string{
	changeJoins:    "  JOINS",
	changeRenews:   "  renews: new key, and must erase the old one",
	changeKeeps:    "  keeps the current key",
	changeLeaves:   "  LEAVES",
	changeTakesKey: "  TAKES THE KEY OF ",
}

type membershipDescription struct {
	Threshold      int                        `json:"threshold"`
	Administrators []administratorDescription `json:"administrators"`
	EnrollmentKeys []enrollmentKeyDescription `json:"enrollment_keys"`
}

type administratorDescription struct {
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`
	Change      string `json:"change,omitempty"`
	// FormerOwner is the key's name in the outgoing generation, if that is another.
	FormerOwner string `json:"former_owner,omitempty"`
}

type enrollmentKeyDescription struct {
	Fingerprint string `json:"fingerprint"`
	FirstSerial uint32 `json:"first_serial"`
	LastSerial  uint32 `json:"last_serial"`
	// IsChanged is true if a rotation adds the key or changes its range.
	IsChanged bool `json:"changed,omitempty"`
}

// describeMembership marks the differences from outgoing, unless that is nil.
func describeMembership(membership *record.Membership, outgoing *record.Generation) membershipDescription {
	description := membershipDescription{Threshold: membership.Threshold, EnrollmentKeys: []enrollmentKeyDescription{}}
	var change record.MembershipChange
	if outgoing != nil {
		change = record.CompareMemberships(&outgoing.Membership, membership)
	}
	for _, administrator := range membership.Administrators {
		described := administratorDescription{Name: administrator.Name, Fingerprint: administrator.Key.Fingerprint()}
		switch {
		case outgoing == nil:
		case slices.Contains(change.Joining, administrator):
			described.Change = changeJoins
		case slices.Contains(change.Carried, administrator):
			described.Change = changeKeeps
		case outgoing.FindAdministrator(administrator.Key) >= 0:
			described.Change, described.FormerOwner = changeTakesKey, outgoing.Administrators[outgoing.FindAdministrator(administrator.Key)].Name
		default:
			described.Change = changeRenews
		}
		description.Administrators = append(description.Administrators, described)
	}
	for _, key := range membership.EnrollmentKeys {
		isChanged := outgoing != nil && !slices.Contains(outgoing.EnrollmentKeys, key)
		description.EnrollmentKeys = append(description.EnrollmentKeys, enrollmentKeyDescription{key.Key.Fingerprint(), key.FirstSerial, key.LastSerial, isChanged})
	}
	return description
}

func (d membershipDescription) print(output io.Writer) {
	printField(output, "Threshold", "%d of %d", d.Threshold, len(d.Administrators))
	if d.Threshold == len(d.Administrators) {
		printField(output, "WARNING", "every key is needed: losing one ends all orders and rotations")
	}
	for _, administrator := range d.Administrators {
		administrator.print(output)
	}
	for _, key := range d.EnrollmentKeys {
		marker := ""
		if key.IsChanged {
			marker = "  NEW KEY OR RANGE"
		}
		printField(output, "Enrollment", "%s, serials %d to %d%s", key.Fingerprint, key.FirstSerial, key.LastSerial, marker)
	}
}

func (d administratorDescription) print(output io.Writer) {
	printField(output, "Administrator", "%s %s%s%s", d.Fingerprint, display.Escape(d.Name), changeExplanations[d.Change], display.Escape(d.FormerOwner))
}

type rotationDescription struct {
	Number uint32      `json:"generation"`
	Parent record.Hash `json:"parent"`
	membershipDescription
	// OutgoingThreshold and Departing are empty if the chain is not known.
	OutgoingThreshold  int                        `json:"outgoing_threshold,omitempty"`
	Departing          []administratorDescription `json:"departing,omitempty"`
	RenewalOverride    bool                       `json:"renewal_override"`
	SealedOrderCount   int                        `json:"sealed_order_count"`
	AdoptedOrders      []record.OrderID           `json:"adopted_orders,omitempty"`
	RevokedDeviceCount int                        `json:"revoked_device_count"`
	Retirements        []retirementDescription    `json:"retirements,omitempty"`
	// RevokedDevices is empty for a rotation of a chain, which has no pages. deviceLabels is the text for each.
	RevokedDevices []record.DeviceKey `json:"revoked_devices,omitempty"`
	deviceLabels   []string
}

type retirementDescription struct {
	Fingerprint      string `json:"fingerprint"`
	CertificateCount int    `json:"certificate_count"`
}

func describeRotation(rotation *record.Rotation, outgoing *record.Generation) *rotationDescription {
	description := &rotationDescription{
		Number: rotation.Number, Parent: rotation.Parent, membershipDescription: describeMembership(&rotation.Membership, outgoing),
		RenewalOverride: rotation.RenewalOverride, SealedOrderCount: rotation.Seal.Count(),
		AdoptedOrders: rotation.AdoptedOrders, RevokedDeviceCount: rotation.RevokedDevices.Count(),
	}
	if outgoing != nil {
		description.OutgoingThreshold = outgoing.Threshold
		for _, administrator := range record.CompareMemberships(&outgoing.Membership, &rotation.Membership).Departing {
			description.Departing = append(description.Departing, administratorDescription{Name: administrator.Name, Fingerprint: administrator.Key.Fingerprint(), Change: changeLeaves})
		}
	}
	for _, retirement := range rotation.Retirements {
		description.Retirements = append(description.Retirements, retirementDescription{retirement.Key.Fingerprint(), retirement.Issued.Count()})
	}
	return description
}

func (d *rotationDescription) print(output io.Writer, isFull bool) {
	printField(output, "Starts", "generation %d, after %s", d.Number, d.Parent)
	d.membershipDescription.print(output)
	for _, administrator := range d.Departing {
		administrator.print(output)
	}
	if d.OutgoingThreshold != 0 && d.OutgoingThreshold != d.Threshold {
		printField(output, "WARNING", "the threshold changes from %d to %d", d.OutgoingThreshold, d.Threshold)
	}
	if d.RenewalOverride {
		printField(output, "WARNING", "renewal override: the keys that are not erased may remain a quorum for peers that miss this rotation")
	}
	for _, retirement := range d.Retirements {
		printField(output, "Retires", "enrollment key %s; only %d of its certificates stay valid", retirement.Fingerprint, retirement.CertificateCount)
	}
	printField(output, "Seals", "%d orders of generation %d", d.SealedOrderCount, d.Number-1)
	printList(output, "Adopts", d.AdoptedOrders, isFull)
	printField(output, "Revoked", "%d devices since genesis", d.RevokedDeviceCount)
	printList(output, "Revokes", d.deviceLabels, isFull)
}

type chainDescription struct {
	Type        string           `json:"type"`
	NetworkID   record.NetworkID `json:"network_id"`
	NetworkName string           `json:"network_name"`
	Generation  uint32           `json:"generation"`
	Head        record.Hash      `json:"head"`
	membershipDescription
	// Genesis is nil while it is the current generation.
	Genesis   *membershipDescription `json:"genesis,omitempty"`
	Rotations []*rotationDescription `json:"rotations,omitempty"`
}

func describeChain(chain *record.Chain) *chainDescription {
	description := &chainDescription{
		Type: "chain", NetworkID: chain.NetworkID(), NetworkName: chain.Name(), Generation: chain.Generation(), Head: chain.HeadHash(),
		membershipDescription: describeMembership(&chain.Head().Membership, nil),
	}
	generations := chain.ListGenerations()
	if len(generations) > 1 {
		description.Genesis = new(describeMembership(&generations[0].Membership, nil))
	}
	for index, generation := range generations[1:] {
		description.Rotations = append(description.Rotations, describeRotation(generation.Rotation, generations[index]))
	}
	return description
}

// print writes the current generation and, if isFull, the earlier ones.
func (d *chainDescription) print(output io.Writer, isFull bool) {
	fmt.Fprintf(output, "CHAIN of %s\n", display.Escape(d.NetworkName))
	printField(output, "Network ID", "%s", d.NetworkID)
	printField(output, "Generation", "%d, head %s", d.Generation, d.Head)
	d.membershipDescription.print(output)
	if isFull && d.Genesis != nil {
		fmt.Fprintln(output, "GENESIS")
		d.Genesis.print(output)
		for _, rotation := range d.Rotations {
			fmt.Fprintln(output, "ROTATION")
			rotation.print(output, true)
		}
	}
}

type certificateDescription struct {
	Type         string                   `json:"type"`
	Name         string                   `json:"name"`
	Serial       uint32                   `json:"serial"`
	Region       string                   `json:"region,omitempty"`
	Groups       []string                 `json:"groups,omitempty"`
	DeviceKey    record.DeviceKey         `json:"device_key"`
	Fingerprint  record.DeviceFingerprint `json:"fingerprint"`
	UplinkKbit   float64                  `json:"uplink_kbit"`
	DownlinkKbit float64                  `json:"downlink_kbit"`
	MTU          int                      `json:"mtu"`
	NAT          bool                     `json:"nat"`
	Metered      bool                     `json:"metered"`
	Operator     bool                     `json:"operator"`
}

func describeCertificate(c *record.Certificate) *certificateDescription {
	return &certificateDescription{
		Type: record.TypeCertificate.String(), Name: c.Name, Serial: c.Serial, Region: c.Region, Groups: c.Groups, DeviceKey: c.DeviceKey, Fingerprint: c.ComputeFingerprint(),
		UplinkKbit: c.Link.UplinkKbit, DownlinkKbit: c.Link.DownlinkKbit, MTU: c.Link.MTU, NAT: c.Link.NAT, Metered: c.Link.Metered, Operator: c.Operator,
	}
}

// print writes the fields that the certificate states.
func (d *certificateDescription) print(output io.Writer, _ bool) {
	fmt.Fprintf(output, "DEVICE %s\n", display.Escape(d.Name))
	printField(output, "Serial", "%d", d.Serial)
	printField(output, "Device key", "%s", d.DeviceKey)
	printField(output, "Fingerprint", "%s", d.Fingerprint)
	printField(output, "Link", "%.10g kbit/s up, %.10g kbit/s down, MTU %d", d.UplinkKbit, d.DownlinkKbit, d.MTU)
	for _, field := range []struct {
		label, value string
		isStated     bool
	}{
		{"Region", display.Escape(d.Region), d.Region != ""},
		{"Groups", joinEscaped(d.Groups), len(d.Groups) > 0},
		{"NAT", "yes", d.NAT},
		{"Metered", "yes", d.Metered},
		{"Operator", "yes", d.Operator},
	} {
		if field.isStated {
			printField(output, field.label, "%s", field.value)
		}
	}
}

package drafting

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/protocol/system"
	"marrowbasin.example/quorumcast/record"
)

// rosterPayload is the payload with which an author asks for the roster's certificates.
const rosterPayload = "roster"

// witnessEntryPattern matches NAME@HOST:PORT and the following separators. A name may contain spaces and commas.
var witnessEntryPattern = regexp.MustCompile(`^([^\n;]+?)@([^\s@,;]+)(?:[\s,;]+|$)`)

// ResolveSystemDrafts replaces the text of each draft with a system subject by the keys or certificates in fleet, which may
// be nil. Build refuses such a subject otherwise. A draft of certificates becomes one draft for each station.
func ResolveSystemDrafts(chain *record.Chain, drafts []Draft, fleet *roster.Roster) (resolved []Draft, err error) {
	for _, draft := range drafts {
		added := []Draft{draft}
		if record.IsSystemSubject(draft.getSubject()) {
			added, err = resolveSystemDraft(chain, draft, fleet)
		}
		if resolved = append(resolved, added...); err == nil && len(resolved) > record.MaxBatchOrderCount {
			err = fmt.Errorf("the certificates make over %d orders; draft them group by group", record.MaxBatchOrderCount)
		}
		if err != nil && len(drafts) > 1 {
			return nil, fmt.Errorf("line %d: subject %q: %w", draft.Line, draft.getSubject(), err)
		} else if err != nil {
			return nil, fmt.Errorf("subject %q: %w", draft.getSubject(), err)
		}
	}
	return resolved, nil
}

func resolveSystemDraft(chain *record.Chain, draft Draft, fleet *roster.Roster) (_ []Draft, err error) {
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(draft.Payload))
	switch text, draft.isSystem = strings.TrimSpace(text), true; {
	case err != nil:
		return nil, err
	case draft.IsOneShot || draft.Expiry.Lifetime != 0 || draft.Expiry.Deadline != 0:
		return nil, errors.New("a system order is never one-shot, and has no expiry")
	case fleet == nil:
		return nil, errors.New("a system order takes its keys from the roster; give --roster")
	case draft.getSubject() == record.WitnessesSubject:
		list, err := parseWitnessList(chain, text, fleet)
		draft.Payload = list.Encode()
		return []Draft{draft}, err
	case !strings.EqualFold(text, rosterPayload):
		return nil, fmt.Errorf("the payload is %.40q, expected the word %q, which sends each target its certificate in the roster", text, rosterPayload)
	}
	return listCertificateDrafts(chain, draft, fleet)
}

func parseWitnessList(chain *record.Chain, text string, fleet *roster.Roster) (list system.WitnessList, err error) {
	for text != "" && len(list) <= system.MaxAddressCount {
		match := witnessEntryPattern.FindStringSubmatch(text)
		if match == nil {
			return nil, fmt.Errorf("the payload has %.80q, expected NAME@HOST:PORT for each address of a witness", text)
		}
		device := fleet.FindByName(match[1])
		if device == nil {
			return nil, fmt.Errorf("the roster has no device %.80q; enroll the witness first", match[1])
		} else if err := checkIssued(chain, device); err != nil {
			return nil, err
		}
		w := system.Witness{Name: device.Name, Fingerprint: device.Issued.ComputeFingerprint()}
		if w.Address, err = system.NormalizeAddress(match[2]); err != nil {
			return nil, err
		}
		list, text = append(list, w), text[len(match[0]):]
	}
	return list, list.Validate()
}

// CheckWitnesses refuses a result of ResolveSystemDrafts that lists a witness whose certificate in fleet is excluded.
func (d *Draft) CheckWitnesses(fleet *roster.Roster, isExcluded func(*record.Certificate) bool) error {
	if !d.isSystem || d.isCancellation || d.getSubject() != record.WitnessesSubject {
		return nil
	}
	list, err := system.DecodeWitnessList(d.Payload)
	for _, w := range list {
		if device := fleet.FindByName(w.Name); device != nil && isExcluded(device.Issued) {
			return fmt.Errorf("the witness %q is revoked or excluded, so no station would accept it; enroll it again with a new key", w.Name)
		}
	}
	return err
}

func checkIssued(chain *record.Chain, device *roster.Device) error {
	if device.Issued == nil {
		return fmt.Errorf("the roster has no certificate of %q; give the roster that 'device enroll' wrote", device.Name)
	}
	return chain.VerifyCertificate(device.Issued, nil)
}

// listCertificateDrafts covers each named device, and each member or former member of a group that has been enrolled again.
func listCertificateDrafts(chain *record.Chain, draft Draft, fleet *roster.Roster) (drafts []Draft, err error) {
	devices := map[uint32]*roster.Device{}
	for _, index := range fleet.ListTargeted(draft.Targets) {
		devices[fleet.Devices()[index].Serial] = fleet.Devices()[index]
	}
	for _, former := range fleet.ListFormerTargeted(draft.Targets) {
		if device := fleet.FindByKey(former.DeviceKey); device != nil {
			devices[device.Serial] = device
		}
	}
	isKnown := func(target string) bool {
		return fleet.HasTarget(target) || len(fleet.ListFormerTargeted([]string{target})) > 0
	}
	if slices.ContainsFunc(draft.Targets, func(target string) bool { return !roster.HasKnownSpelling(target, draft.Targets, isKnown) }) {
		return nil, fleet.CheckTargets(draft.Targets)
	}
	for _, serial := range slices.Sorted(maps.Keys(devices)) {
		device := devices[serial]
		target := record.FormatDeviceTarget(device.Name)
		if len(device.EarlierCertificates) == 0 && !slices.Contains(draft.Targets, target) {
			continue
		} else if err := checkIssued(chain, device); err != nil {
			return nil, err
		}
		added := draft
		added.Targets, added.Payload = []string{target}, device.Issued.Encode()
		if drafts = append(drafts, added); len(drafts) > record.MaxBatchOrderCount {
			break
		}
	}
	if len(drafts) == 0 {
		return nil, errors.New("no target has a new certificate in the roster; change its row with 'device enroll' first")
	}
	return drafts, nil
}

// SystemChange is what a system order changes, as far as its signed bytes and a local roster tell.
type SystemChange struct {
	// Lines and Warnings hold texts of the order. The caller escapes them.
	Lines, Warnings []string
	// Defect says why no station can apply the order, or is nil.
	Defect error
}

// DescribeSystemOrder decodes the payload of an order with a system subject. chain and fleet may be nil.
func DescribeSystemOrder(chain *record.Chain, header *record.Header, payload []byte, fleet *roster.Roster) (change SystemChange) {
	var err error
	switch {
	case !header.System:
		err = errors.New("the order has a reserved subject, but is no system order")
	case header.Subject == record.WitnessesSubject:
		err = change.describeWitnesses(payload, fleet)
	default:
		err = change.describeCertificate(chain, header, payload, fleet)
	}
	if err != nil {
		change.Defect = err
		change.addWarning("no station can apply it, but it CANCELS the lower orders of its subject at its targets: %v", err)
	}
	return change
}

// CheckSystemOrder refuses an order with a system subject that no station can apply. It would still supersede the valid ones.
func CheckSystemOrder(chain *record.Chain, file *record.File) error {
	header := file.Header()
	if header == nil || !record.IsSystemSubject(header.Subject) || header.Tombstone {
		return nil
	}
	if defect := DescribeSystemOrder(chain, header, file.Payload(), nil).Defect; defect != nil {
		return fmt.Errorf("no station can apply the order, but it would cancel the lower orders of %q: %w; draft it again with this release", header.Subject, defect)
	}
	return nil
}

func (c *SystemChange) addLine(format string, values ...any) {
	c.Lines = append(c.Lines, fmt.Sprintf(format, values...))
}

func (c *SystemChange) addWarning(format string, values ...any) {
	c.Warnings = append(c.Warnings, fmt.Sprintf(format, values...))
}

// checkKey warns unless fleet has the device name with that fingerprint. It returns that device, or nil.
func (c *SystemChange) checkKey(name string, fingerprint record.DeviceFingerprint, fleet *roster.Roster) *roster.Device {
	if fleet == nil {
		c.addWarning("names and keys are NOT CHECKED without a roster; give --roster")
	} else if device := fleet.FindByName(name); device != nil && device.ComputeFingerprint() == fingerprint {
		return device
	} else {
		c.addWarning("the roster has NO device %q with this key", name)
	}
	return nil
}

func (c *SystemChange) describeWitnesses(payload []byte, fleet *roster.Roster) error {
	list, err := system.DecodeWitnessList(payload)
	if err != nil {
		return err
	}
	count := len(list.ListFingerprints())
	c.addLine("replaces ALL witnesses of each target, once %d of these %d have stored its token:", count/2+1, count)
	for _, w := range list {
		c.addLine("witness %q at %s, fingerprint %s", w.Name, w.Address, w.Fingerprint)
		c.checkKey(w.Name, w.Fingerprint, fleet)
	}
	if c.Warnings = slices.Compact(c.Warnings); count < 3 {
		c.addWarning("with fewer than 3 witnesses, no station can recover while one is down")
	}
	return nil
}

func (c *SystemChange) describeCertificate(chain *record.Chain, header *record.Header, payload []byte, fleet *roster.Roster) error {
	certificate, err := record.DecodeCertificate(payload)
	if err != nil {
		return err
	}
	c.addLine("replaces the certificate of %q, serial %d", certificate.Name, certificate.Serial)
	c.addLine("revision %d, for the keys with fingerprint %s", certificate.GetRevision(), certificate.ComputeFingerprint())
	var earlier []*record.Certificate
	if device := c.checkKey(certificate.Name, certificate.ComputeFingerprint(), fleet); device != nil {
		earlier = device.ListCertificates()
		if len(earlier) > 0 && slices.Equal(earlier[len(earlier)-1].Encode(), payload) {
			earlier = earlier[:len(earlier)-1]
		} else {
			c.addWarning("this is NOT the roster's latest certificate of %q", certificate.Name)
		}
	}
	c.describeFields(certificate, earlier)
	if !header.Targets(certificate.ListTargets()[len(certificate.Groups):]) {
		c.addWarning("the order does not name %q among its targets", certificate.Name)
	}
	if chain == nil {
		return nil
	}
	return chain.VerifyCertificate(certificate, nil)
}

// describeFields shows every field of certificate, with its other values in earlier. The station may have any of those.
func (c *SystemChange) describeFields(certificate *record.Certificate, earlier []*record.Certificate) {
	for index, field := range listCertificateFields(certificate) {
		var otherValues []string
		for _, other := range earlier {
			if value := listCertificateFields(other)[index][1]; value != field[1] && !slices.Contains(otherValues, value) {
				otherValues = append(otherValues, value)
			}
		}
		switch {
		case len(earlier) == 0:
			c.addLine("%s: %s", field[0], field[1])
		case len(otherValues) == 0:
			c.addLine("%s: %s, as before", field[0], field[1])
		default:
			c.addLine("%s: from %s to %s", field[0], strings.Join(otherValues, " or "), field[1])
		}
	}
}

// listCertificateFields returns the label and value of each field that an order can change, the groups first.
func listCertificateFields(c *record.Certificate) [][2]string {
	link := c.Link
	return [][2]string{
		{"groups", fmt.Sprintf("%q", c.Groups)}, {"region", fmt.Sprintf("%q", c.Region)}, {"operator", fmt.Sprint(c.Operator)},
		{"link", fmt.Sprintf("%g/%g kbit/s, MTU %d, NAT %t, metered %t", link.UplinkKbit, link.DownlinkKbit, link.MTU, link.NAT, link.Metered)},
		{"extensions", formatUnknownExtensions(*c)},
	}
}

func formatUnknownExtensions(certificate record.Certificate) string {
	if certificate.SetRevision(0); len(certificate.Extensions) == 0 {
		return "none"
	}
	return fmt.Sprintf("%+v, NOT UNDERSTOOD by this version", certificate.Extensions)
}

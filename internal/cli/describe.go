package cli

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// Limits of the default display of a record. They keep its fields on the screen.
const (
	payloadLineWidth   = 72
	maxPayloadRowCount = 40
	maxListedItemCount = 20
)

// recordDescription is the decoded content of a record, for people and as JSON.
// Every value derives from the signed bytes, never from text around them.
type recordDescription struct {
	Type        string           `json:"type"`
	ID          record.Hash      `json:"id"`
	NetworkID   record.NetworkID `json:"network_id"`
	NetworkName string           `json:"network_name,omitempty"`
	Generation  uint32           `json:"generation"`
	IssuedAt    client.Timestamp `json:"issued_at"`
	*orderDescription
	*amendmentDescription
	Rotation   *rotationDescription   `json:"rotation,omitempty"`
	Extensions []string               `json:"extensions,omitempty"`
	Signatures []signatureDescription `json:"signatures"`
	// Quorums is empty if the chain is not known.
	Quorums []quorumDescription `json:"quorums,omitempty"`
	// now is the time to which ages and warnings refer.
	now time.Time
}

type orderDescription struct {
	Subject       string           `json:"subject"`
	TargetGroups  []string         `json:"target_groups,omitempty"`
	OneShot       bool             `json:"one_shot"`
	Tombstone     bool             `json:"tombstone,omitempty"`
	Compressed    bool             `json:"compressed,omitempty"`
	Version       int64            `json:"version"`
	ExpiresAt     client.Timestamp `json:"expires_at,omitzero"`
	PayloadSHA256 record.Hash      `json:"payload_sha256"`
	Payload       []byte           `json:"payload"`
	// StationCount is the number of targeted devices in fleet, a local roster. Both are nil without one.
	StationCount *int `json:"station_count,omitempty"`
	fleet        *roster.Roster
	chain        *record.Chain
	header       *record.Header
	now          time.Time
}

type amendmentDescription struct {
	Reason         string             `json:"reason"`
	RevokedDevices []record.DeviceKey `json:"revoked_devices,omitempty"`
	AdoptedOrders  []record.OrderID   `json:"adopted_orders,omitempty"`
	// deviceLabels is the text for each of RevokedDevices.
	deviceLabels []string
}

type signatureDescription struct {
	Fingerprint string `json:"fingerprint"`
	// IsValid is true if the key made the signature; Quorums says whose key it is.
	IsValid bool `json:"valid"`
}

type quorumDescription struct {
	Generation uint32   `json:"generation"`
	Threshold  int      `json:"threshold"`
	Signed     []string `json:"signed"`
	Missing    []string `json:"missing"`
}

// documentDescription describes a record, a batch, a chain or a certificate. Its fields are its JSON form.
type documentDescription interface {
	print(output io.Writer, isFull bool)
}

// describeDocument decodes a record or a batch for display. chain and fleet may be nil.
func describeDocument(chain *record.Chain, document *record.Document, fleet *roster.Roster, now time.Time) (documentDescription, error) {
	if document.IsBatch() {
		return describeBatch(chain, document, fleet, now)
	}
	description, err := describeRecord(chain, document.Files()[0], now)
	if err == nil {
		description.nameDevices(fleet)
	}
	return description, err
}

// describeRecord decodes file for display. With a nil chain, signers are not named.
func describeRecord(chain *record.Chain, file *record.File, now time.Time) (*recordDescription, error) {
	if err := file.CheckPayload(); err != nil {
		return nil, fmt.Errorf("order %s: %w", file.ID(), err)
	}
	description := &recordDescription{
		Type: file.Type().String(), ID: file.ID(), NetworkID: file.NetworkID(), Generation: file.Generation(),
		IssuedAt: client.Timestamp{Time: time.UnixMilli(file.IssuedAt())}, Signatures: []signatureDescription{}, now: now,
	}
	var outgoing *record.Generation
	if chain != nil {
		quorums, err := chain.ListQuorums(file)
		if err != nil {
			return nil, err
		}
		description.NetworkName, description.Quorums, outgoing = chain.Name(), describeQuorums(quorums), chain.At(file.Generation())
	}
	for _, signature := range file.Signatures() {
		description.Signatures = append(description.Signatures, signatureDescription{signature.Key.Fingerprint(), file.IsValidSignature(signature)})
	}
	var extensions []record.Extension
	if header := file.Header(); header != nil {
		extensions, description.orderDescription = header.Extensions, describeOrderHeader(header, now)
		description.chain = chain
		description.PayloadSHA256, description.Payload = sha256.Sum256(file.Payload()), append([]byte{}, file.Payload()...)
	} else if amendment := file.Amendment(); amendment != nil {
		extensions, description.amendmentDescription = amendment.Extensions, &amendmentDescription{
			Reason: amendment.Reason, RevokedDevices: amendment.RevokedDevices, AdoptedOrders: amendment.AdoptedOrders,
			deviceLabels: labelDeviceKeys(amendment.RevokedDevices, nil),
		}
	} else {
		extensions, description.Rotation = file.Rotation().Extensions, describeRotation(file.Rotation(), outgoing)
		description.Rotation.RevokedDevices = ceremony.ListSetValues[record.DeviceKey](file, record.SetRevokedDevices)
		description.Rotation.deviceLabels = labelDeviceKeys(description.Rotation.RevokedDevices, nil)
	}
	description.Extensions = slicesx.Map(extensions, func(extension record.Extension) string { return fmt.Sprintf("%+v", extension) })
	return description, nil
}

// describeOrderHeader leaves the payload fields empty.
func describeOrderHeader(header *record.Header, now time.Time) *orderDescription {
	return &orderDescription{
		Subject: header.Subject, TargetGroups: header.TargetGroups, OneShot: header.OneShot, Tombstone: header.Tombstone,
		Version: header.GetVersion(), ExpiresAt: client.NewTimestamp(header.ExpiresAt), Compressed: header.IsCompressed(), header: header, now: now,
	}
}

func describeQuorums(quorums []record.Quorum) []quorumDescription {
	return slicesx.Map(quorums, func(quorum record.Quorum) quorumDescription {
		return quorumDescription{quorum.Generation, quorum.Threshold, record.ListNames(quorum.Signed), record.ListNames(quorum.Missing)}
	})
}

// nameDevices resolves the targets of an order, or the keys of a revocation, in fleet, which may be nil.
func (d *recordDescription) nameDevices(fleet *roster.Roster) {
	if d.orderDescription != nil && fleet != nil {
		d.fleet, d.StationCount = fleet, new(len(fleet.ListTargeted(d.TargetGroups)))
	}
	if d.amendmentDescription != nil {
		d.deviceLabels = labelDeviceKeys(d.RevokedDevices, fleet)
	} else if d.Rotation != nil {
		d.Rotation.deviceLabels = labelDeviceKeys(d.Rotation.RevokedDevices, fleet)
	}
}

// labelDeviceKeys returns escaped text for each of keys, with its owner in fleet, which may be nil.
func labelDeviceKeys(keys []record.DeviceKey, fleet *roster.Roster) []string {
	if fleet == nil {
		return slicesx.Map(keys, func(key record.DeviceKey) string { return "device " + key.String() })
	}
	earlierOwners := map[record.DeviceKey]string{}
	for _, device := range fleet.Devices() {
		for _, key := range device.ReplacedKeys {
			earlierOwners[key] = "earlier key of " + device.Name
		}
	}
	return slicesx.Map(keys, func(key record.DeviceKey) string {
		owner := cmp.Or(earlierOwners[key], "not in the roster")
		if device := fleet.FindByKey(key); device != nil && len(device.ReplacedKeys) > 0 {
			owner = "CURRENT key of " + device.Name + ": this excludes the spare"
		} else if device != nil {
			owner = device.Name
		}
		return fmt.Sprintf("device %s (%s)", key, display.Escape(owner))
	})
}

// print writes the description. Unless isFull, long payloads and lists are cut, and say so.
func (d *recordDescription) print(output io.Writer, isFull bool) {
	fmt.Fprintf(output, "%s %s\n", strings.ToUpper(d.Type), d.ID)
	d.printOrigin(output, d.ID)
	d.printExtensions(output)
	switch {
	case d.orderDescription != nil:
		d.orderDescription.print(output, isFull)
	case d.amendmentDescription != nil:
		d.amendmentDescription.print(output, isFull)
	default:
		d.Rotation.print(output, isFull)
	}
	for _, line := range d.listKeyLines() {
		printField(output, "Signature", "%s", line)
	}
	for _, quorum := range d.Quorums {
		printField(output, "Signatures", "%s", quorum)
	}
}

// printOrigin writes the fingerprint of id, and the record's network, generation and issue time.
func (d *recordDescription) printOrigin(output io.Writer, id record.Hash) {
	printField(output, "Fingerprint", "%s", formatFingerprint(id))
	printField(output, "Network", "%s", strings.TrimPrefix(display.Escape(d.NetworkName)+", "+d.NetworkID.String(), ", "))
	printField(output, "Generation", "%d", d.Generation)
	printField(output, "Issued", "%s (%s)", d.IssuedAt, formatAge(d.IssuedAt.Time, d.now))
}

func (d *recordDescription) printExtensions(output io.Writer) {
	for _, extension := range d.Extensions {
		printField(output, "Extension", "%s, NOT UNDERSTOOD by this version", display.Escape(extension))
	}
}

// listKeyLines describes the invalid signatures and, if the chain is not known, the valid ones.
func (d *recordDescription) listKeyLines() (lines []string) {
	for _, signature := range d.Signatures {
		if !signature.IsValid {
			lines = append(lines, signature.Fingerprint+", INVALID: the record or the signature was changed")
		} else if d.Quorums == nil {
			lines = append(lines, signature.Fingerprint)
		}
	}
	return lines
}

func listQuorumLines(quorums []quorumDescription) []string {
	return slicesx.Map(quorums, quorumDescription.String)
}

// summarizeDocument returns one line that identifies document among several.
func summarizeDocument(document *record.Document) string {
	summary := document.Label() + " " + formatFingerprint(document.ID())
	if document.IsBatch() {
		summary += "  " + formatCount(len(document.Files()), "order")
	} else if header := document.Files()[0].Header(); header != nil {
		summary += "  " + display.Escape(header.Subject)
	}
	return summary
}

// printFields writes everything but the payload.
func (d *orderDescription) printFields(output io.Writer) {
	printField(output, "Subject", `"%s"`, display.Escape(d.Subject))
	for _, label := range d.listTargetLabels() {
		printField(output, "Targets", "%s", label)
	}
	if d.fleet != nil {
		printField(output, "Stations", "%d of the roster's %d", *d.StationCount, len(d.fleet.Devices()))
	}
	if d.OneShot {
		printField(output, "One-shot", "yes: it runs at most once, supersedes no order, and is superseded by a higher setpoint")
	}
	printRankFields(output, d.header)
	if d.header.Predecessor != 0 {
		printField(output, "Follows", "%s", formatPredecessor(d.header))
	}
	if d.ExpiresAt.IsZero() {
		printField(output, "Expires", "never")
	} else {
		printField(output, "Expires", "%s (%s)", d.ExpiresAt, formatAge(d.ExpiresAt.Time, d.now))
	}
}

func (d *orderDescription) print(output io.Writer, isFull bool) {
	d.printFields(output)
	if d.hasSystemPayload() {
		d.printSystemChange(output, isFull)
	} else if !d.Tombstone {
		printField(output, "Payload", "%s", d.formatPayloadDigest())
		printPayload(output, d.Payload, maxPayloadRowCount, isFull)
	}
	printOrderWarnings(output, []*record.Header{d.header}, d.now)
}

func (d *orderDescription) listTargetLabels() []string {
	if len(d.TargetGroups) == 0 {
		return []string{"every device"}
	}
	return slicesx.Map(d.TargetGroups, func(target string) string { return formatTarget(target, d.TargetGroups, d.fleet) })
}

func (d *orderDescription) formatPayloadDigest() string {
	return fmt.Sprintf("%d bytes, SHA-256 %s", len(d.Payload), d.PayloadSHA256)
}

// printPayload writes payload in escaped rows: all of them if isFull, and otherwise up to maxRowCount.
func printPayload(output io.Writer, payload []byte, maxRowCount int, isFull bool) (isTruncated bool) {
	shownSize, rowCount := 0, 0
	for row, size := range display.WrapEscaped(string(payload), payloadLineWidth) {
		if rowCount++; rowCount > maxRowCount && !isFull {
			fmt.Fprintf(output, "  TRUNCATED: %d more bytes are signed but not shown; 'inspect --full' and 'sign --full' show them\n", len(payload)-shownSize)
			return true
		}
		fmt.Fprintf(output, "    | %s\n", row)
		shownSize += size
	}
	return false
}

func (d *amendmentDescription) print(output io.Writer, isFull bool) {
	printField(output, "Reason", `"%s"`, display.Escape(d.Reason))
	printList(output, "Revokes", d.deviceLabels, isFull)
	printList(output, "Adopts", d.AdoptedOrders, isFull)
}

// String returns text such as "generation 1: 2 of 3 (ana, raj); not yet signed: wen, zoe, kim".
func (q quorumDescription) String() string {
	text := fmt.Sprintf("generation %d: %d of %d", q.Generation, len(q.Signed), q.Threshold)
	if len(q.Signed) > 0 {
		text += " (" + joinEscaped(q.Signed) + ")"
	}
	if len(q.Signed) >= q.Threshold {
		return text + "; complete"
	}
	return text + "; not yet signed: " + joinEscaped(q.Missing)
}

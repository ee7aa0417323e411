package audit

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

const (
	receiptsName = "receipts"
	// maxReceiptsSize holds the receipts of 500,000 stations.
	maxReceiptsSize = 512 << 20
)

// receiptFile holds the receipts of one survey. Every field is covered by the devices' signatures.
type receiptFile struct {
	// OrderIDs is in ascending order. A file with receipts of format 1 has OrderID instead.
	OrderIDs []record.OrderID `json:"order_ids"`
	OrderID  record.OrderID   `json:"order_id,omitzero"`
	Nonce    string           `json:"nonce"`
	Receipts []signedReceipt  `json:"receipts"`
}

type signedReceipt struct {
	Certificate []byte `json:"certificate"`
	Receipt     []byte `json:"receipt"`
}

// SurveyReport lists the devices that have signed each state for one order in one survey, by name.
type SurveyReport struct {
	OrderID record.OrderID `json:"order_id"`
	Nonce   string         `json:"nonce"`
	Missing []string       `json:"missing"`
	Stored  []string       `json:"stored"`
	Applied []string       `json:"applied"`
	Failed  []string       `json:"failed"`
	Skipped []string       `json:"skipped"`
	Held    []string       `json:"held"`
	Pending []string       `json:"pending"`
	// Uncertain devices will not act on the order, but have or may have done so.
	Uncertain []string `json:"uncertain"`
	// Untargeted devices have the order, which does not address them.
	Untargeted []string `json:"untargeted"`
	// Unverified has the receipts of devices that peers now refuse, if there are any.
	Unverified *SurveyReport `json:"unverified,omitempty"`
}

// ExportReceipts adds the receipts of a survey of fleet to the directory archive.
func ExportReceipts(archive string, report *coverage.Report, fleet *roster.Roster) error {
	file := receiptFile{Nonce: report.Nonce, OrderIDs: make([]record.OrderID, len(report.SignedOrderIDs))}
	for index, id := range report.SignedOrderIDs {
		if err := file.OrderIDs[index].UnmarshalText([]byte(id)); err != nil {
			return err
		}
	}
	survey.SortOrderIDs(file.OrderIDs)
	for _, station := range report.Stations {
		if station.Signed == nil {
			continue
		}
		certificate := fleet.FindBySerial(station.Serial).Issued
		if certificate == nil {
			return fmt.Errorf("archive receipts: the roster has no certificate for %q; use the roster that 'quorumcast device enroll' keeps", station.Name)
		}
		file.Receipts = append(file.Receipts, signedReceipt{certificate.Encode(), station.Signed})
	}
	content, err := json.Marshal(file)
	if err == nil {
		err = safefile.MakeDirectory(filepath.Join(archive, receiptsName), directoryMode)
	}
	if err != nil {
		return fmt.Errorf("archive receipts: %w", err)
	}
	return safefile.Replace(filepath.Join(archive, receiptsName, report.Orders[0].ID+"-"+report.Nonce+".json"), content, fileMode)
}

func (v *archiveVerifier) addReceipts(_ string, content []byte) error {
	var file receiptFile
	if err := json.Unmarshal(content, &file); err != nil {
		return err
	}
	nonce, err := strconv.ParseUint(file.Nonce, 16, 64)
	if err != nil {
		return err
	}
	verifyReceipt, err := file.newVerifier(v.report.Network, nonce)
	if err != nil {
		return err
	}
	devices, results := make([]*record.Certificate, len(file.Receipts)), make([]survey.Results, len(file.Receipts))
	if err := parallel.ForEach(len(file.Receipts), func(index int) error {
		signed := file.Receipts[index]
		device, err := record.DecodeCertificate(signed.Certificate)
		if err == nil {
			err = v.evidence.chain.VerifyCertificateSignature(device, nil)
		}
		if err != nil {
			return err
		}
		devices[index] = device
		if results[index], err = verifyReceipt(signed.Receipt, device.DeviceKey); err != nil {
			return fmt.Errorf("device %q: %w", device.Name, err)
		}
		return nil
	}); err != nil {
		return err
	}
	reports, keys := make([]SurveyReport, len(file.OrderIDs)), map[record.DeviceKey]bool{}
	for index, id := range file.OrderIDs {
		reports[index] = *newSurveyReport(id, file.Nonce)
	}
	for index, device := range devices {
		if keys[device.DeviceKey] {
			return fmt.Errorf("device %q has two receipts", device.Name)
		}
		keys[device.DeviceKey] = true
		remaining, isExcluded := reports, v.devices.CheckDeviceAtHead(device) != nil
		for _, result := range results[index] {
			for range result.Count {
				remaining[0].addDevice(result.State, device.Name, isExcluded)
				remaining = remaining[1:]
			}
		}
	}
	v.report.Surveys = append(v.report.Surveys, reports...)
	return nil
}

func newSurveyReport(id record.OrderID, nonce string) *SurveyReport {
	empty := []string{}
	return &SurveyReport{id, nonce, empty, empty, empty, empty, empty, empty, empty, empty, empty, nil}
}

func (r *SurveyReport) addDevice(state survey.State, name string, isExcluded bool) {
	if isExcluded {
		r.Unverified = cmp.Or(r.Unverified, newSurveyReport(r.OrderID, r.Nonce))
		r.Unverified.addDevice(state, name, false)
		return
	}
	names := [...]*[]string{
		survey.StateMissing: &r.Missing, survey.StateStored: &r.Stored, survey.StateApplied: &r.Applied, survey.StateFailed: &r.Failed,
		survey.StateSkipped: &r.Skipped, survey.StateHeld: &r.Held, survey.StatePending: &r.Pending, survey.StateUntargeted: &r.Untargeted,
		survey.StateUncertain: &r.Uncertain,
	}[state]
	*names = append(*names, name)
}

type receiptVerifier func(encoded []byte, key record.DeviceKey) (survey.Results, error)

// newVerifier also sets f.OrderIDs for a file of format 1.
func (f *receiptFile) newVerifier(network record.NetworkID, nonce uint64) (receiptVerifier, error) {
	if f.OrderIDs == nil {
		f.OrderIDs = []record.OrderID{f.OrderID}
		return func(encoded []byte, key record.DeviceKey) (survey.Results, error) {
			return verifyFormat1Receipt(encoded, key, network, nonce, f.OrderID)
		}, nil
	}
	orders, err := survey.NewSelection(f.OrderIDs)
	challenge := survey.Challenge{Network: network, Nonce: nonce, Orders: orders}
	return func(encoded []byte, key record.DeviceKey) (survey.Results, error) {
		receipt, err := challenge.Verify(encoded, key, ed25519.Verify)
		if err != nil {
			return nil, err
		}
		return receipt.Results, nil
	}, err
}

// verifyFormat1Receipt checks a receipt that only archives still hold. The low two bits of its
// first byte are the state. For StateMissing it binds only the first 8 bytes of id.
func verifyFormat1Receipt(encoded []byte, key record.DeviceKey, network record.NetworkID, nonce uint64, id record.OrderID) (survey.Results, error) {
	statementSize := len(encoded) - ed25519.SignatureSize
	if statementSize <= 0 {
		return nil, survey.ErrInvalidReceipt
	}
	state := survey.State(encoded[0] & 3)
	if state == survey.StateMissing {
		clear(id[8:])
	}
	message := slices.Concat([]byte("quorumcast survey receipt 1\x00"), network[:], binary.BigEndian.AppendUint64(nil, nonce), id[:], encoded[:statementSize])
	if !ed25519.Verify(key[:], message, encoded[statementSize:]) {
		return nil, survey.ErrInvalidReceipt
	}
	return survey.Results{{Count: 1, State: state}}, nil
}

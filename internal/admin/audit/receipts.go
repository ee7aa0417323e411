package audit

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"path/filepath"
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
	OrderID  record.OrderID  `json:"order_id"`
	Nonce    string          `json:"nonce"`
	Receipts []signedReceipt `json:"receipts"`
}

type signedReceipt struct {
	Certificate []byte `json:"certificate"`
	Receipt     []byte `json:"receipt"`
}

// SurveyReport lists the devices that have signed each state in one survey, by name.
type SurveyReport struct {
	OrderID record.OrderID `json:"order_id"`
	Nonce   string         `json:"nonce"`
	Missing []string       `json:"missing"`
	Stored  []string       `json:"stored"`
	Applied []string       `json:"applied"`
	Failed  []string       `json:"failed"`
}

// ExportReceipts adds the receipts of a survey of fleet to the directory archive.
func ExportReceipts(archive string, report *coverage.Report, fleet *roster.Roster) error {
	file := receiptFile{Nonce: report.Nonce}
	if err := file.OrderID.UnmarshalText([]byte(report.OrderID)); err != nil {
		return err
	}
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
	return safefile.Replace(filepath.Join(archive, receiptsName, report.OrderID+"-"+report.Nonce+".json"), content, fileMode)
}

func (v *archiveVerifier) addReceipts(content []byte) error {
	var file receiptFile
	if err := json.Unmarshal(content, &file); err != nil {
		return err
	}
	nonce, err := strconv.ParseUint(file.Nonce, 16, 64)
	if err != nil {
		return err
	}
	challenge := survey.Challenge{Network: v.report.Network, Nonce: nonce, OrderID: file.OrderID}
	devices, states := make([]*record.Certificate, len(file.Receipts)), make([]survey.State, len(file.Receipts))
	if err := parallel.ForEach(len(file.Receipts), func(index int) error {
		signed := file.Receipts[index]
		device, err := record.DecodeCertificate(signed.Certificate)
		if err == nil {
			err = v.evidence.chain.VerifyCertificate(device, nil)
		}
		if err != nil {
			return err
		}
		receipt, err := challenge.Verify(signed.Receipt, device.DeviceKey, ed25519.Verify)
		if err != nil {
			return fmt.Errorf("device %q: %w", device.Name, err)
		}
		devices[index], states[index] = device, receipt.State
		return nil
	}); err != nil {
		return err
	}
	names, keys := map[survey.State][]string{}, map[record.DeviceKey]bool{}
	for index, device := range devices {
		if keys[device.DeviceKey] {
			return fmt.Errorf("device %q has two receipts", device.Name)
		}
		names[states[index]], keys[device.DeviceKey] = append(names[states[index]], device.Name), true
	}
	listNames := func(state survey.State) []string { return append([]string{}, names[state]...) }
	v.report.Surveys = append(v.report.Surveys, SurveyReport{
		OrderID: file.OrderID, Nonce: file.Nonce, Missing: listNames(survey.StateMissing), Stored: listNames(survey.StateStored),
		Applied: listNames(survey.StateApplied), Failed: listNames(survey.StateFailed),
	})
	return nil
}

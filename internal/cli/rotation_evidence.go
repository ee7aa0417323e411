package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// evidenceSuffix names the file, beside a rotation, that lets its signers check its seal, adoptions and revoked devices.
const evidenceSuffix = ".evidence"

// writeEvidence writes the evidence for rotation, which was made from draft, unless it is empty and replaces no file.
func writeEvidence(output io.Writer, chain *record.Chain, snapshot *daemon.Snapshot, draft *record.RotationDraft, rotation recordItem) error {
	content, err := ceremony.ExportEvidence(snapshot, draft)
	if _, statErr := os.Stat(rotation.path + evidenceSuffix); err != nil || len(content) == 0 && statErr != nil {
		return err
	}
	evidence, err := ceremony.ParseEvidence(chain, bytes.NewReader(content))
	if err == nil {
		err = evidence.CheckOrders(rotation.file)
	}
	if err != nil {
		return fmt.Errorf("the signers would refuse this peer's seal: %w; draft at another peer", err)
	}
	if err := checkReplaceable(rotation); err != nil { // The evidence of another rotation must stay too.
		return err
	}
	if err := writeOutputFile(rotation.path+evidenceSuffix, content); err != nil {
		return err
	}
	fmt.Fprintf(output, "Send the signers %s too.\n", quoteArguments(rotation.path+evidenceSuffix))
	return nil
}

// reviewEvidence refuses a rotation that lists an order without evidence, and shows each revoked device without it. fleet may be nil.
func reviewEvidence(output io.Writer, chain *record.Chain, item recordItem, fleet *roster.Roster) error {
	if item.file.Rotation() == nil {
		return nil
	}
	path := item.path + evidenceSuffix
	evidence, err := safefile.ParseStream(path, ceremony.MaxEvidenceSize, func(input io.Reader) (*ceremony.Evidence, error) {
		return ceremony.ParseEvidence(chain, input)
	})
	advice := "do not sign it, and have it drafted again"
	if errors.Is(err, fs.ErrNotExist) {
		evidence = ceremony.NewEvidence(chain)
		advice = fmt.Sprintf("get %s: it is the file ending in %s that 'quorumcast rotation create' wrote beside its draft, "+
			"and needs this name after a rename or a merge of the rotation", path, evidenceSuffix)
	} else if err != nil {
		return err
	}
	unprovenKeys, err := evidence.CheckRevokedDevices(item.file)
	if err == nil {
		err = evidence.CheckOrders(item.file)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; %s", item.path, err, advice)
	}
	printField(output, "Checked", "generation %d has signed or adopted every order that the rotation keeps valid", chain.Generation())
	for _, label := range labelDeviceKeys(unprovenKeys, fleet) {
		printField(output, "WARNING", "your signature REVOKES %s, whose revocation is not in the evidence", label)
	}
	return nil
}

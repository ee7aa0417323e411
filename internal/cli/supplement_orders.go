package cli

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// A supplement lists only IDs. The directory with adoptedOrdersSuffix beside it holds a file for each: the whole
// order, or the envelope in PEM of one that is known only from a report.
const (
	adoptedOrdersSuffix = ".orders"
	wholeOrderSuffix    = ".order"
	reportedOrderSuffix = ".reported"
	reportedOrderLabel  = "QUORUMCAST REPORTED ORDER"
)

func locateAdoptedOrder(supplementPath string, id record.OrderID) string {
	return filepath.Join(supplementPath+adoptedOrdersSuffix, id.String())
}

func writeAdoptedOrders(supplement recordItem, adoption *ceremony.Adoption) error {
	if err := safefile.MakeDirectory(supplement.path+adoptedOrdersSuffix, outputDirectoryMode); err != nil {
		return err
	}
	ids := supplement.file.Amendment().AdoptedOrders
	return safefile.ReplaceAll(len(ids), outputFileMode, func(index int) (string, []byte, error) {
		path, candidate := locateAdoptedOrder(supplement.path, ids[index]), adoption.Candidates[ids[index]]
		if candidate.File != nil {
			return path + wholeOrderSuffix, candidate.File.Armor(), nil
		}
		return path + reportedOrderSuffix, pem.EncodeToMemory(&pem.Block{Type: reportedOrderLabel, Bytes: candidate.Reported.Encode()}), nil
	})
}

// printAdoptedOrders shows the orders that a supplement adopts, and fails if it cannot show one.
func printAdoptedOrders(output io.Writer, chain *record.Chain, supplement recordItem, isFull bool) error {
	ids, reportedCount := supplement.file.Amendment().AdoptedOrders, 0
	for _, id := range ids {
		path := locateAdoptedOrder(supplement.path, id)
		order, err := readRecordFile(path + wholeOrderSuffix)
		if errors.Is(err, fs.ErrNotExist) {
			reportedCount++
			err = printReportedOrder(output, chain, path+reportedOrderSuffix, id, isFull)
		} else if err == nil {
			err = printAdoptedOrder(output, chain, order, id, isFull)
		}
		if err != nil {
			return fmt.Errorf("%s adopts order %s, which cannot be shown: %w; get the directory %s from whoever drafted the supplement",
				supplement.path, id, err, filepath.Dir(path))
		}
	}
	if reportedCount > 0 {
		fmt.Fprintf(output, "WARNING: %d of the %d adopted orders are known only from reports. Removed keys can forge those: confirm each with its signers.\n", reportedCount, len(ids))
	}
	return nil
}

// printAdoptedOrder needs no trust in order, because id is its hash.
func printAdoptedOrder(output io.Writer, chain *record.Chain, order *record.File, id record.OrderID, isFull bool) error {
	if record.OrderID(order.ID()) != id {
		return record.ErrDifferentRecord
	}
	description, err := describeRecord(chain, order, time.Now())
	if err == nil {
		fmt.Fprint(output, "ADOPTED ")
		description.print(output, isFull)
	}
	return err
}

func printReportedOrder(output io.Writer, chain *record.Chain, path string, id record.OrderID, isFull bool) error {
	envelope, err := safefile.Parse(path, 4*record.MaxEnvelopeSize, func(text []byte) (*record.Envelope, error) {
		block, _ := pem.Decode(text)
		if block == nil {
			return nil, record.ErrArmor
		}
		return ceremony.VerifyEnvelope(chain, block.Bytes)
	})
	if err != nil {
		return err
	} else if envelope.ID() != id {
		return record.ErrDifferentRecord
	}
	defer printField(output, "WARNING", "only REPORTED by another device; the drafting peer did not deliver it")
	if envelope.Header().Body != nil {
		printOrderHeader(output, chain, envelope)
		return nil
	}
	order, err := chain.ExportOrder(envelope, nil)
	if err != nil {
		return err
	}
	return printAdoptedOrder(output, chain, order, id, isFull)
}

// printOrderHeader shows a verified order whose payload is not available.
func printOrderHeader(output io.Writer, chain *record.Chain, envelope *record.Envelope) {
	header := envelope.Header()
	fmt.Fprintf(output, "ADOPTED ORDER %s\n", envelope.ID())
	printField(output, "Issued", "%s", client.NewTimestamp(header.IssuedAt))
	describeOrderHeader(header, time.Now()).printFields(output)
	advice := "compare the hash with the issued payload"
	if header.IsCompressed() { // The hash is that of the compressed bytes.
		advice = "compare the order ID with that of the issued order"
	}
	printField(output, "Payload", "%d bytes, SHA-256 %s, NOT SHOWN: %s", header.PayloadSize, header.Body.PayloadHash, advice)
	printField(output, "Signatures", "generation %d: %s", header.Generation, joinEscaped(record.ListNames(chain.ListSigners(envelope))))
}

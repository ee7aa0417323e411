package cli

import (
	"fmt"
	"io"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

const (
	statementSuffix  = ".statement"
	maxSignatureSize = 64 << 10
)

// writeStatements writes one statement file for each record, and prints the commands that sign and attach them.
func writeStatements(output io.Writer, documents []documentFile, options *signOptions) error {
	fmt.Fprintln(output, "Next:")
	for _, document := range documents {
		var statementPaths, attachArguments []string
		for index, file := range document.Files() {
			path := document.path + statementSuffix
			if document.IsBatch() {
				path = fmt.Sprintf("%s.%d%s", document.path, index+1, statementSuffix)
			}
			if err := writeOutputFile(path, file.Statement()); err != nil {
				return err
			}
			statementPaths, attachArguments = append(statementPaths, path), append(attachArguments, "--attach", path+".sig")
		}
		fmt.Fprintf(output, "  ssh-keygen -Y sign -f PRIVATE_KEY -n %s %s\n  quorumcast sign --chain %s %s %s\n", document.Files()[0].Type().Namespace(),
			quoteArguments(statementPaths...), quoteArguments(options.chainPath), quoteArguments(attachArguments...), quoteArguments(document.path))
	}
	return nil
}

// attachSignatures adds each signature, in memory, to the record in items that it is valid for.
func attachSignatures(chain *record.Chain, items []recordItem, signaturePaths []string) error {
	for signatureIndex, path := range signaturePaths {
		text, err := safefile.Read(path, maxSignatureSize)
		if err != nil {
			return err
		}
		if err := attachSignature(chain, items, text, signatureIndex); err != nil {
			return fmt.Errorf("attach %s: %w", path, err)
		}
	}
	return nil
}

// attachSignature searches items from startIndex, so that signatures in the sequence of their records take one check each.
func attachSignature(chain *record.Chain, items []recordItem, text []byte, startIndex int) (err error) {
	for offset := range items {
		item := items[(startIndex+offset)%len(items)]
		var signature record.Signature
		if signature, err = record.ParseSignature(item.file.Type(), text); err != nil || !item.file.IsValidSignature(signature) {
			continue
		}
		if err := checkSignable(chain, item, signature.Key); err != nil {
			return err
		}
		return item.file.AddSignature(signature)
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("%w for the given records; sign the %s file that 'quorumcast sign --external' writes", record.ErrInvalidSignature, statementSuffix)
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

// documentFile is a file that holds one record or a batch of orders.
type documentFile struct {
	path string
	*record.Document
}

// recordItem is one record, with the path of its document.
type recordItem struct {
	path string
	file *record.File
}

// Files above maxConcurrentFileSize are parsed one at a time, because parsing takes three times their size.
const maxConcurrentFileSize = 1 << 20

var largeFileMutex sync.Mutex

// parseArmoredFile is safefile.Parse for commands that read several files concurrently. parse must not call it.
func parseArmoredFile[T any](path string, parse func(text []byte) (T, error)) (T, error) {
	if information, err := os.Stat(path); err == nil && information.Size() > maxConcurrentFileSize {
		largeFileMutex.Lock()
		defer largeFileMutex.Unlock()
		defer runtime.GC() // The text of this file must not add to the peak of the next.
	}
	return safefile.Parse(path, record.MaxFileSize, parse)
}

// readDocument reads a record or a batch, without checking its signatures.
func readDocument(path string) (documentFile, error) {
	document, err := parseArmoredFile(path, record.ParseDocument)
	return documentFile{path, document}, err
}

// writeDocuments is writeOutputFile for records and batches.
func writeDocuments(documents []documentFile) error {
	return safefile.ReplaceAll(len(documents), outputFileMode, func(index int) (string, []byte, error) {
		document := documents[index]
		return document.path, document.Armor(), cmp.Or(checkReplaceable(recordItem{document.path, document.Files()[0]}), checkSignaturesKept(document))
	})
}

func (item recordItem) asDocument() documentFile {
	return documentFile{item.path, record.NewDocument(item.file)}
}

// checkReplaceable keeps a slip in --out from destroying a key, a roster, a chain or a
// rotation, which may be the only copy.
func checkReplaceable(item recordItem) error {
	if item.path == "" {
		return errors.New("--out is empty")
	}
	switch label, _ := safefile.Parse(item.path, record.MaxFileSize, record.ReadArmorLabel); label {
	case chainLabel:
		return fmt.Errorf("%s holds a chain and is not overwritten; choose another --out", item.path)
	case record.TypeRotation.String():
		if existing, err := readRecordFile(item.path); err == nil && existing.ID() != item.file.ID() {
			return fmt.Errorf("%s holds rotation %s and is not overwritten; choose another --out", item.path, existing.ID())
		}
	}
	return checkNotKeyOrRoster(item.path)
}

// checkSignaturesKept refuses to replace a signed record that document lacks, since that may be its only copy.
func checkSignaturesKept(document documentFile) error {
	existing, err := readDocument(document.path)
	if err != nil {
		return nil //nolint:nilerr // The file holds no record that could be published.
	}
	isKept := map[record.Hash]bool{}
	for _, file := range document.Files() {
		isKept[file.ID()] = true
	}
	for _, file := range existing.Files() {
		if len(file.Signatures()) > 0 && !isKept[file.ID()] {
			return fmt.Errorf("%s holds the signed %s %s and is not overwritten; choose another --out, or delete that file if it is published or abandoned",
				document.path, file.Type(), file.ID())
		}
	}
	return nil
}

// listItems returns every record of documents, in sequence.
func listItems(documents ...documentFile) (items []recordItem) {
	for _, document := range documents {
		for _, file := range document.Files() {
			items = append(items, recordItem{document.path, file})
		}
	}
	return items
}

// formatLocation names the record at index, for an error message.
func (d documentFile) formatLocation(index int) string {
	if !d.IsBatch() {
		return d.path
	}
	return fmt.Sprintf("%s: order %d", d.path, index+1)
}

// loadRecords reads record and batch files, and returns each distinct record once, in the order of first
// occurrence, with the signatures of all its copies and the path of the first. It does not check quorums.
// The error joins those of the files that are unreadable or cannot be merged; the other records are still returned.
func loadRecords(paths []string) ([]recordItem, error) {
	return mergeRecordCopies(readDocuments(paths))
}

// readDocuments returns a document and a failure for each element of paths.
func readDocuments(paths []string) (documents []documentFile, failures []error) {
	documents = make([]documentFile, len(paths))
	return documents, parallel.TryEach(len(paths), func(index int) (err error) {
		documents[index], err = readDocument(paths[index])
		return err
	})
}

// mergeRecordCopies takes the results of readDocuments, and returns those of loadRecords.
func mergeRecordCopies(documents []documentFile, failures []error) ([]recordItem, error) {
	var items []recordItem
	firstCopies := map[record.Hash]*record.File{}
	for documentIndex, document := range documents {
		if failures[documentIndex] != nil {
			continue
		}
		var laterCopies []*record.File
		for _, file := range document.Files() {
			if id := file.ID(); firstCopies[id] == nil {
				firstCopies[id], items = file, append(items, recordItem{document.path, file})
			} else {
				laterCopies = append(laterCopies, file)
			}
		}
		if err := cmp.Or(parallel.TryEach(len(laterCopies), func(index int) error { // The records of one document are distinct.
			return firstCopies[laterCopies[index].ID()].Merge(laterCopies[index])
		})...); err != nil {
			failures[documentIndex] = fmt.Errorf("%s: %w; get a new copy from its signer", document.path, err)
		}
	}
	return items, errors.Join(failures...)
}

func readChainAndRecords(chainPath string, paths []string) (*record.Chain, []recordItem, error) {
	chain, err := readChainFile(chainPath)
	if err != nil {
		return nil, nil, err
	}
	items, err := loadRecords(paths)
	return chain, items, err
}

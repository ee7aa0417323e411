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

func readDocuments(paths []string) ([]documentFile, error) {
	documents := make([]documentFile, len(paths))
	return documents, parallel.ForEach(len(paths), func(index int) (err error) {
		documents[index], err = readDocument(paths[index])
		return err
	})
}

// writeDocuments is writeOutputFile for records and batches.
func writeDocuments(documents []documentFile) error {
	return safefile.ReplaceAll(len(documents), outputFileMode, func(index int) (string, []byte, error) {
		document := documents[index]
		return document.path, document.Armor(), checkReplaceable(batchItem{document.path, document.Files()[0]})
	})
}

// listItems returns every record of documents, in sequence.
func listItems(documents ...documentFile) (items []batchItem) {
	for _, document := range documents {
		for _, file := range document.Files() {
			items = append(items, batchItem{document.path, file})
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
func loadRecords(paths []string) ([]batchItem, error) {
	documents, failures := make([]documentFile, len(paths)), make([]error, len(paths))
	_ = parallel.ForEach(len(paths), func(index int) error { // A failure does not stop the others.
		documents[index], failures[index] = readDocument(paths[index])
		return nil
	})
	var items []batchItem
	firstCopies := map[record.Hash]*record.File{}
	for documentIndex, document := range documents {
		if failures[documentIndex] != nil {
			continue
		}
		var laterCopies []*record.File
		for _, file := range document.Files() {
			if id := file.ID(); firstCopies[id] == nil {
				firstCopies[id], items = file, append(items, batchItem{document.path, file})
			} else {
				laterCopies = append(laterCopies, file)
			}
		}
		mergeFailures := make([]error, len(laterCopies))
		_ = parallel.ForEach(len(laterCopies), func(index int) error { // The records of one document are distinct.
			mergeFailures[index] = firstCopies[laterCopies[index].ID()].Merge(laterCopies[index])
			return nil
		})
		if err := cmp.Or(mergeFailures...); err != nil {
			failures[documentIndex] = fmt.Errorf("%s: %w; get a new copy from its signer", document.path, err)
		}
	}
	return items, errors.Join(failures...)
}

package cli

import (
	"cmp"
	"errors"
	"fmt"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

// documentFile is a file that holds one record or a batch of orders.
type documentFile struct {
	path string
	*record.Document
}

// readDocument reads a record or a batch, without checking its signatures.
func readDocument(path string) (documentFile, error) {
	document, err := safefile.Parse(path, record.MaxDocumentSize, record.ParseDocument)
	return documentFile{path, document}, err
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

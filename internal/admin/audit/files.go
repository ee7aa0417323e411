package audit

import (
	"fmt"
	"os"
	"path/filepath"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// readRegularFile reads a file of an archive. It does not open a named pipe or a device, which can block for good.
func readRegularFile(path string, maxSize int) ([]byte, error) {
	if information, err := os.Stat(path); err == nil && !information.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	return safefile.Read(path, maxSize)
}

func readArchivedChain(archive string) (*record.Chain, error) {
	path := filepath.Join(archive, chainName)
	content, err := readRegularFile(path, record.MaxFileSize)
	if err != nil {
		return nil, err
	}
	chain, err := record.ParseChain(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return chain, nil
}

package daemon

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"marrowbasin.example/quorumcast/internal/node/store"
)

// identitiesSuffix, after the path of a fixture's data directory, names the file with its fileMetadata by relative path.
const identitiesSuffix = ".files.json"

// fileMetadata is what the store sees of a file, and a copy does not keep.
type fileMetadata struct {
	BirthTime        int64  `json:"birth_time"`
	ModificationTime int64  `json:"modification_time"`
	Inode            uint64 `json:"inode"`
}

func readFileMetadata(t testing.TB, directory string) map[string]fileMetadata {
	files := map[string]fileMetadata{}
	requireSuccess(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := store.OSFileSystem{}.OpenFile(filepath.Join(directory, path), os.O_RDONLY)
		if err != nil {
			return err
		}
		files[path] = fileMetadata{file.BirthTime(), file.ModificationTime(), file.Inode()}
		return file.Close()
	}))
	return files
}

// saveDataDirectory copies the directory of a stopped peer to outputDirectory, and saves the metadata of its files.
func saveDataDirectory(p *testPeer, outputDirectory string) {
	requireSuccess(p.t, os.CopyFS(outputDirectory, os.DirFS(string(p.Directory))))
	encoded, err := json.MarshalIndent(readFileMetadata(p.t, string(p.Directory)), "", "  ")
	requireSuccess(p.t, err)
	requireSuccess(p.t, os.WriteFile(outputDirectory+identitiesSuffix, append(encoded, '\n'), 0o600))
}

// originalFileSystem makes the copied files of a fixture pass for the originals, as after an upgrade.
type originalFileSystem struct {
	store.OSFileSystem
	originals map[uint64]fileMetadata // by the inode number of the copy
}

type originalFile struct {
	store.File
	metadata fileMetadata
}

// newOriginalFileSystem takes directory for the one that saveDataDirectory has saved as fixtureDirectory.
func newOriginalFileSystem(t testing.TB, fixtureDirectory, directory string) originalFileSystem {
	encoded, err := os.ReadFile(fixtureDirectory + identitiesSuffix)
	requireSuccess(t, err)
	var saved map[string]fileMetadata
	requireSuccess(t, json.Unmarshal(encoded, &saved))
	fileSystem := originalFileSystem{originals: map[uint64]fileMetadata{}}
	for path, copied := range readFileMetadata(t, directory) {
		file, err := os.Open(filepath.Join(directory, path)) // No new file can get the inode number of an open one.
		requireSuccess(t, err)
		t.Cleanup(func() { requireSuccess(t, file.Close()) })
		fileSystem.originals[copied.Inode] = saved[path]
	}
	return fileSystem
}

func (s originalFileSystem) OpenFile(path string, flag int) (store.File, error) {
	file, err := s.OSFileSystem.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	if metadata, isCopied := s.originals[file.Inode()]; isCopied {
		return originalFile{file, metadata}, nil
	}
	return file, nil
}

func (f originalFile) BirthTime() int64        { return f.metadata.BirthTime }
func (f originalFile) ModificationTime() int64 { return f.metadata.ModificationTime }
func (f originalFile) Inode() uint64           { return f.metadata.Inode }

package store

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// memorySectorSize is the unit in which an unsynced write tears. It is far
// below a real sector, so that small records tear too.
const memorySectorSize = 64

var errProcessStopped = errors.New("the process has stopped")

// memoryFileSystem models a disk behind a page cache, with the weakest
// behavior that POSIX and Linux allow: at a power loss any subset of the
// unsynced sectors, truncations and directory changes survives, and a failed
// sync drops its pages without making them unreadable.
type memoryFileSystem struct {
	mutex           sync.Mutex
	random          *rand.Rand
	names           map[string]*memoryInode // nil inode = directory
	durableNames    map[string]*memoryInode
	pendingNames    []nameChange
	inodeCount      int64
	isLocked        bool
	lacksBirthTimes bool
	lacksHoles      bool
	capacity        int // bytes; 0 = unlimited
	operationCount  int // of operations that change or sync something
	syncCount       int
	// injectFault is called before each counted operation; an error fails it.
	injectFault func(operationNumber int, operation string) error
}

type memoryInode struct {
	cached, durable  []byte
	pending          []contentChange
	holes            map[int]bool // by block index
	birthTime        int64
	modificationTime int64 // set by a restore; 0 = birthTime
	badOffset        int64 // reads that cover it return EIO; 0 = none
}

// contentChange is a write, or with nil data a truncation to offset.
type contentChange struct {
	offset int
	data   []byte
}

// nameChange atomically removes one name and adds another; either may be empty.
type nameChange struct {
	removed, added string
	inode          *memoryInode
}

type memoryFile struct {
	fileSystem *memoryFileSystem
	inode      *memoryInode
}

func newMemoryFileSystem(seed uint64) *memoryFileSystem {
	return &memoryFileSystem{
		random:       rand.New(rand.NewPCG(seed, 0)),
		names:        map[string]*memoryInode{"/": nil},
		durableNames: map[string]*memoryInode{"/": nil},
	}
}

func (c contentChange) apply(contents []byte) []byte {
	if missing := c.offset + len(c.data) - len(contents); missing > 0 {
		contents = append(contents, make([]byte, missing)...)
	}
	if c.data == nil {
		return contents[:c.offset]
	}
	copy(contents[c.offset:], c.data)
	return contents
}

func (c nameChange) apply(names map[string]*memoryInode) {
	delete(names, c.removed)
	if c.added != "" {
		names[c.added] = c.inode
	}
}

// writeBackPartially makes a random part of the pending changes durable.
func (m *memoryFileSystem) writeBackPartially(inode *memoryInode) {
	survivalRate := []float64{0, 0.5, 0.9, 1}[m.random.IntN(4)]
	for _, change := range inode.pending {
		if change.data == nil && m.random.Float64() < survivalRate {
			inode.durable = change.apply(inode.durable)
		}
		for offset, data := change.offset, change.data; len(data) > 0; {
			size := min(len(data), memorySectorSize-offset%memorySectorSize)
			if m.random.Float64() < survivalRate {
				inode.durable = contentChange{offset, data[:size]}.apply(inode.durable)
			}
			offset, data = offset+size, data[size:]
		}
	}
	inode.pending = nil
}

// restartProcess models a kill: the page cache stays.
func (m *memoryFileSystem) restartProcess() { m.isLocked, m.injectFault = false, nil }

func (m *memoryFileSystem) cutPower() {
	m.restartProcess()
	for _, change := range m.pendingNames {
		if m.random.IntN(2) == 0 {
			change.apply(m.durableNames)
		}
	}
	m.pendingNames = nil
	for _, path := range slices.Sorted(maps.Keys(m.durableNames)) {
		if _, hasParent := m.durableNames[filepath.Dir(path)]; !hasParent {
			delete(m.durableNames, path)
		} else if inode := m.durableNames[path]; inode != nil {
			m.writeBackPartially(inode)
			inode.cached = slices.Clone(inode.durable)
			maps.DeleteFunc(inode.holes, func(index int, _ bool) bool { return (index+1)*blockSize > len(inode.cached) })
		}
	}
	m.names = maps.Clone(m.durableNames)
}

// clone returns a synced copy. A block-level copy keeps the birth times.
func (m *memoryFileSystem) clone(keepBirthTimes bool) *memoryFileSystem {
	copied := newMemoryFileSystem(0)
	copied.inodeCount, copied.lacksBirthTimes = m.inodeCount, m.lacksBirthTimes
	for path, inode := range m.names {
		if inode != nil {
			inode = &memoryInode{cached: slices.Clone(inode.cached), durable: slices.Clone(inode.cached), birthTime: inode.birthTime}
			if !keepBirthTimes {
				copied.inodeCount++
				inode.birthTime = copied.inodeCount
			}
		}
		copied.names[path], copied.durableNames[path] = inode, inode
	}
	return copied
}

func (m *memoryFileSystem) listPaths(suffix string) (paths []string) {
	for _, path := range slices.Sorted(maps.Keys(m.names)) {
		if m.names[path] != nil && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
	}
	return paths
}

func (m *memoryFileSystem) countUsedBytes() (total int) {
	for _, inode := range m.names {
		if inode != nil {
			total += len(inode.cached) - len(inode.holes)*blockSize
		}
	}
	return total
}

func (m *memoryFileSystem) startOperation(operation string) error {
	m.operationCount++
	if m.injectFault == nil {
		return nil
	}
	return m.injectFault(m.operationCount, operation)
}

func (m *memoryFileSystem) changeName(operation string, change nameChange) error {
	if err := m.startOperation(operation); err != nil {
		return err
	}
	if _, exists := m.names[change.removed]; change.removed != "" && !exists {
		return fs.ErrNotExist
	}
	change.apply(m.names)
	m.pendingNames = append(m.pendingNames, change)
	return nil
}

func (m *memoryFileSystem) OpenFile(path string, flag int) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	inode := m.names[path]
	switch {
	case inode == nil && flag&os.O_CREATE == 0:
		return nil, fs.ErrNotExist
	case inode == nil:
		m.inodeCount++
		inode = &memoryInode{birthTime: m.inodeCount}
		if err := m.changeName("create", nameChange{added: path, inode: inode}); err != nil {
			return nil, err
		}
	case flag&os.O_TRUNC != 0:
		if err := m.startOperation("truncate"); err != nil {
			return nil, err
		}
		inode.change(contentChange{})
	}
	return memoryFile{m, inode}, nil
}

func (i *memoryInode) change(change contentChange) {
	i.cached = change.apply(i.cached)
	maps.DeleteFunc(i.holes, func(index int, _ bool) bool { return (index+1)*blockSize > len(i.cached) })
	i.pending = append(i.pending, change)
}

func (m *memoryFileSystem) Rename(oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.changeName("rename", nameChange{removed: oldPath, added: newPath, inode: m.names[oldPath]})
}

func (m *memoryFileSystem) Remove(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.changeName("remove", nameChange{removed: path})
}

func (m *memoryFileSystem) ListDirectory(path string) (names []string, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name := range m.names {
		if filepath.Dir(name) == path {
			names = append(names, filepath.Base(name))
		}
	}
	return names, nil
}

func (m *memoryFileSystem) MakeDirectory(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, exists := m.names[path]; exists {
		return nil
	}
	return m.changeName("mkdir", nameChange{added: path})
}

func (m *memoryFileSystem) SyncDirectory(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.startOperation("sync directory"); err != nil {
		return err
	}
	m.syncCount++
	m.pendingNames = slices.DeleteFunc(m.pendingNames, func(change nameChange) bool {
		if filepath.Dir(max(change.added, change.removed)) != path {
			return false
		}
		change.apply(m.durableNames)
		return true
	})
	return nil
}

func (m *memoryFileSystem) LockFile(string) (io.Closer, error) {
	if m.isLocked {
		return nil, ErrLocked
	}
	m.isLocked = true
	return m, nil
}

// Close releases the lock.
func (m *memoryFileSystem) Close() error {
	m.isLocked = false
	return nil
}

func (f memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if bad := f.inode.badOffset; bad != 0 && offset <= bad && bad < offset+int64(len(buffer)) {
		return copy(buffer, f.inode.cached[offset:bad]), syscall.EIO
	}
	count := copy(buffer, f.inode.cached[min(int(offset), len(f.inode.cached)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// WriteAt writes a prefix of data when it fails.
func (f memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	m := f.fileSystem
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.startOperation("write")
	if errors.Is(err, errProcessStopped) {
		return 0, err
	} else if err != nil {
		data = data[:m.random.IntN(len(data)+1)]
	}
	if m.capacity > 0 {
		growth := int(offset) + len(data) - len(f.inode.cached)
		if excess := min(growth, m.countUsedBytes()+growth-m.capacity); excess > 0 {
			data, err = data[:max(0, len(data)-excess)], syscall.ENOSPC
		}
	}
	if len(data) > 0 {
		f.inode.change(contentChange{int(offset), slices.Clone(data)})
	}
	return len(data), err
}

func (f memoryFile) Truncate(size int64) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if err := f.fileSystem.startOperation("truncate"); err != nil {
		return err
	}
	f.inode.change(contentChange{offset: int(size)})
	return nil
}

// PunchHole takes whole blocks.
func (f memoryFile) PunchHole(offset, size int64) error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.fileSystem.lacksHoles {
		return errors.ErrUnsupported
	}
	if err := f.fileSystem.startOperation("punch hole"); err != nil {
		return err
	}
	if f.inode.holes == nil {
		f.inode.holes = map[int]bool{}
	}
	for start := int(offset); start+blockSize <= min(int(offset+size), len(f.inode.cached)); start += blockSize {
		if !f.inode.holes[start/blockSize] {
			f.inode.change(contentChange{start, make([]byte, blockSize)})
		}
		f.inode.holes[start/blockSize] = true
	}
	return nil
}

func (f memoryFile) Sync() error {
	m := f.fileSystem
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.startOperation("sync"); errors.Is(err, errProcessStopped) {
		return err
	} else if err != nil {
		m.writeBackPartially(f.inode)
		return err
	}
	m.syncCount++
	for _, change := range append(f.inode.pending, contentChange{offset: len(f.inode.cached)}) {
		f.inode.durable = change.apply(f.inode.durable)
	}
	f.inode.pending = nil
	return nil
}

func (f memoryFile) Size() (int64, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return int64(len(f.inode.cached)), nil
}

func (f memoryFile) BirthTime() int64 {
	if f.fileSystem.lacksBirthTimes {
		return 0
	}
	return f.inode.birthTime
}

func (f memoryFile) ModificationTime() int64 {
	return cmp.Or(f.inode.modificationTime, f.inode.birthTime)
}

func (f memoryFile) ChangeTime() int64     { return max(f.inode.birthTime, f.inode.modificationTime) }
func (memoryFile) InodeGeneration() uint32 { return 0 }
func (f memoryFile) Inode() uint64         { return uint64(f.inode.birthTime) }
func (memoryFile) Close() error            { return nil }
func (f memoryFile) AccessTime() int64     { return f.inode.birthTime }

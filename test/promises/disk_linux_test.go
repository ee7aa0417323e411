package promises

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func (p *peer) getStorePath() string { return filepath.Join(p.directory, "store") }

// beginDisk records the log of a stopped peer, whose files are about to lose entries in the given way.
func (p *peer) beginDisk(loss string) { p.beginDiskWith(event{Detail: loss}) }

func (p *peer) beginDiskWith(replacement event) {
	p.recordEvent(event{Kind: kindLog, Log: p.readLog()})
	p.mutex.Lock()
	p.disk.Add(1)
	p.mutex.Unlock()
	replacement.Kind = kindDiskReplaced
	p.recordEvent(replacement)
	p.run.relay.updatePorts(func() { p.port.generation = 0 })
}

func (p *peer) removeStore() {
	p.beginDisk(diskEmpty)
	p.run.requireSuccess(os.RemoveAll(p.getStorePath()))
}

// restoreBackup copies the store, calls runPeer, and restores that copy. It then calls changeDisk.
// With keepsFiles, it overwrites the existing files in place as cp does, and leaves the newer ones.
func (p *peer) restoreBackup(runPeer func(), keepsFiles bool, changeDisk func()) {
	backupPath := p.directory + ".backup"
	p.restartProcess(syscall.SIGKILL, 0, func() { p.run.requireSuccess(copyFiles(p.getStorePath(), backupPath)) })
	runPeer()
	p.restartProcess(syscall.SIGKILL, 0, func() {
		if p.beginDisk(diskOld); !keepsFiles {
			p.run.requireSuccess(os.RemoveAll(p.getStorePath()))
		}
		p.run.requireSuccess(copyFiles(backupPath, p.getStorePath()))
		p.run.requireSuccess(os.RemoveAll(backupPath))
		changeDisk()
	})
}

// copyFiles differs from os.CopyFS in that it overwrites existing files.
func copyFiles(sourcePath, targetPath string) error {
	source := os.DirFS(sourcePath)
	return fs.WalkDir(source, ".", func(path string, file fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if file.IsDir() {
			return os.MkdirAll(filepath.Join(targetPath, path), 0o700)
		}
		content, err := fs.ReadFile(source, path)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(targetPath, path), content, 0o600)
	})
}

// destroyLogEnd truncates or zeroes the newest data file, the newest index, or both, wholly or from a random offset.
func (p *peer) destroyLogEnd(random *rand.Rand) {
	for _, pattern := range [][]string{{"*.data"}, {"*.index"}, {"*.data", "*.index"}}[min(random.IntN(5), 2)] {
		paths, err := filepath.Glob(filepath.Join(p.getStorePath(), "log", pattern))
		if p.run.requireSuccess(err); len(paths) == 0 {
			continue
		}
		content, err := os.ReadFile(paths[len(paths)-1])
		p.run.requireSuccess(err)
		offset := min(random.IntN(3), 1) * random.IntN(len(content)+1)
		if clear(content[offset:]); random.IntN(2) == 0 {
			content = content[:offset]
		}
		p.run.requireSuccess(os.WriteFile(paths[len(paths)-1], content, 0o600))
	}
}

func (p *peer) limitFileSize(size uint64) {
	p.run.requireSuccess(unix.Prlimit(p.process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
}

// listDataFiles returns none for an empty disk on which the peer has not delivered or synchronized yet.
func (p *peer) listDataFiles() []string {
	paths, err := filepath.Glob(filepath.Join(p.getStorePath(), "log", "*.data"))
	p.run.requireSuccess(err)
	return paths
}

// fillDisk makes either every write fail, or the next append to the log fail after a part of its bytes.
func (p *peer) fillDisk(random *rand.Rand, duration time.Duration) {
	var limit uint64
	if paths := p.listDataFiles(); random.IntN(2) == 0 && len(paths) > 0 {
		info, err := os.Stat(paths[len(paths)-1])
		p.run.requireSuccess(err)
		limit = uint64(info.Size()) + random.Uint64N(400)
	}
	p.limitFileSize(limit)
	sleepFor(p.run.ctx, duration)
}

// damageLog inverts one byte of a data file, in place.
func (p *peer) damageLog(random *rand.Rand) {
	paths := p.listDataFiles()
	if len(paths) == 0 {
		return
	}
	path := paths[random.IntN(len(paths))]
	content, err := os.ReadFile(path)
	p.run.requireSuccess(err)
	if len(content) > 0 {
		content[random.IntN(len(content))] ^= 0xff
	}
	p.run.requireSuccess(os.WriteFile(path, content, 0o600))
}

// createImage returns a function that restores the files of a stopped peer with their inodes and creation times, as a disk image does.
func (p *peer) createImage() (restoreImage func()) {
	visitFiles := func(visit func(path string) error) {
		p.run.requireSuccess(filepath.WalkDir(p.directory, func(path string, file fs.DirEntry, err error) error {
			if err != nil || !file.Type().IsRegular() {
				return err
			}
			return visit(path)
		}))
	}
	createdAt := time.Since(p.run.history.origin)
	linkPaths, contents := map[string]string{}, map[string][]byte{}
	visitFiles(func(path string) (err error) {
		linkPaths[path] = fmt.Sprintf("%s.image-%d", p.directory, p.run.fileCount.Add(1))
		if contents[path], err = os.ReadFile(path); err != nil {
			return err
		}
		return os.Link(path, linkPaths[path])
	})
	return func() {
		p.beginDiskWith(event{Detail: diskImage, RequestedAt: createdAt})
		visitFiles(os.Remove)
		for path, linkPath := range linkPaths {
			p.run.requireSuccess(os.Rename(linkPath, path))
			p.run.requireSuccess(os.WriteFile(path, contents[path], 0o600))
		}
	}
}

// restoreImage creates an image, lets the peer register its next start, calls runPeer, and restores that image.
func (p *peer) restoreImage(runPeer func()) {
	var restore func()
	p.restartProcess(syscall.SIGTERM, 0, func() { restore = p.createImage() })
	p.run.waitUntil(getDeviceName(p.index)+" has registered its start", p.run.duration+catchUpDeadline, func() bool {
		status, ok := p.getStatus(p.run.ctx)
		return ok && len(status.Evidence.Awaited) == 0
	})
	runPeer()
	p.restartProcess(syscall.SIGKILL, 0, restore)
}

// Package staging keeps a courier's bundle on disk while the daemon stores it. The file has the result of client.EncodeBundle.
package staging

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/httpjson"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

const (
	fileName          = "bundle"
	temporaryFileName = "bundle.new"
	// maxLineSize is the peer's limit for a request with a rotation.
	maxLineSize = 12 << 20
	// orderOverheadSize covers an order's record header and index entry without their labels, and its journal keys.
	orderOverheadSize = 512
	// fixedOverheadSize covers the partly filled blocks of the store's files, and a growth of the journal.
	fixedOverheadSize = 512 << 10
)

// ErrUnreadable matches every error of Open and ReadOrder other than io.EOF.
var ErrUnreadable = errors.New("the staged bundle is unreadable")

// File is the staged bundle in Directory. It is not safe for concurrent use.
type File struct {
	FileSystem store.FileSystem
	Directory  string
}

func (f File) getPath(name string) string { return filepath.Join(f.Directory, name) }

// Recover removes the remains of an interrupted Write, and reports whether a bundle may be staged.
func (f File) Recover() bool {
	_ = f.FileSystem.Remove(f.getPath(temporaryFileName)) // It is usually absent, and the next Write truncates it.
	file, err := f.FileSystem.OpenFile(f.getPath(fileName), os.O_RDONLY)
	if err == nil {
		_ = file.Close()
	}
	return !errors.Is(err, fs.ErrNotExist)
}

// Write replaces the staged bundle atomically by input, unless that is malformed or incomplete. It returns an error with
// client.CodeRefused if the disk then lacks the space for the orders that isStored rejects, since the bundle could never end.
func (f File) Write(input io.Reader, isStored func(record.OrderID) bool) (err error) {
	temporaryPath := f.getPath(temporaryFileName)
	file, err := f.FileSystem.OpenFile(temporaryPath, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	err = writeContent(file, input, isStored)
	if err = cmp.Or(err, file.Close()); err == nil {
		err = f.FileSystem.Rename(temporaryPath, f.getPath(fileName))
	}
	if err != nil {
		_ = f.FileSystem.Remove(temporaryPath) // Recover repeats this.
		return err
	}
	return f.FileSystem.SyncDirectory(f.Directory)
}

func writeContent(file store.File, input io.Reader, isStored func(record.OrderID) bool) error {
	stagedSize, err := io.Copy(io.NewOffsetWriter(file, 0), input)
	if err != nil {
		return err
	}
	requiredSize, err := computeRequiredSize(file, isStored)
	if err != nil {
		return client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	// Only a synchronized write of incompressible bytes proves the space under quotas, compression and delayed allocation.
	if _, err = io.CopyN(io.NewOffsetWriter(file, stagedSize), rand.Reader, requiredSize); err == nil {
		err = file.Sync()
	}
	if err != nil {
		return client.NewError(client.CodeRefused, "the bundle needs %d KiB of free disk space, for a staged copy and its new orders: %v; "+
			"free space, or pack it with --device", (stagedSize+requiredSize)>>10+1, err)
	}
	return cmp.Or(file.Truncate(stagedSize), file.Sync())
}

// computeRequiredSize checks the content of file, and returns an upper estimate of the bytes that storing it adds to the disk.
func computeRequiredSize(file store.File, isStored func(record.OrderID) bool) (int64, error) {
	reader, err := newReader(file)
	if err != nil {
		return 0, err
	}
	requiredSize := int64(fixedOverheadSize + len(reader.lines.Bytes())) // The header has the chain and its pages.
	for {
		order, err := reader.ReadOrder()
		if errors.Is(err, io.EOF) {
			return requiredSize, nil
		} else if err != nil {
			return 0, err
		}
		if !isStored(record.OrderID(order.ID())) {
			labelsSize := len(order.Header().Subject) + len(strings.Join(order.Header().TargetGroups, "  "))
			requiredSize += int64(base64.StdEncoding.DecodedLen(len(reader.lines.Bytes())) + 2*labelsSize + orderOverheadSize)
		}
	}
}

// Remove deletes the staged bundle durably.
func (f File) Remove() error {
	if err := f.FileSystem.Remove(f.getPath(fileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.FileSystem.SyncDirectory(f.Directory)
}

// Open returns a Reader of the staged bundle, which the caller must close.
func (f File) Open() (*Reader, error) {
	file, err := f.FileSystem.OpenFile(f.getPath(fileName), os.O_RDONLY)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	reader, err := newReader(file)
	if err != nil {
		_ = file.Close()
	}
	return reader, err
}

// Reader holds one order in memory at a time.
type Reader struct {
	Chain chain.Import
	// Targets is client.BundleHeader.Targets.
	Targets []string

	file           store.File
	lines          *bufio.Scanner
	remainingCount int
}

func newReader(file store.File) (*Reader, error) {
	r := &Reader{file: file, lines: bufio.NewScanner(io.NewSectionReader(file, 0, math.MaxInt64))}
	r.lines.Buffer(nil, maxLineSize)
	var header client.BundleHeader
	line, err := r.readLine()
	if err = cmp.Or(err, httpjson.CheckElementCount(line)); err == nil {
		err = json.Unmarshal(line, &header)
	}
	if err == nil {
		r.Chain.Chain, err = record.DecodeChain(header.Authority.Chain, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: header: %w", ErrUnreadable, err)
	}
	r.Chain.Pages = slicesx.Map(header.Authority.Pages, func(page []byte) record.Page { return page })
	r.Chain.Amendments, r.Targets, r.remainingCount = header.Authority.Amendments, header.Targets, header.OrderCount
	return r, nil
}

func (r *Reader) readLine() ([]byte, error) {
	if !r.lines.Scan() {
		return nil, cmp.Or(r.lines.Err(), io.ErrUnexpectedEOF)
	}
	return r.lines.Bytes(), nil
}

// ReadOrder returns the next order, which is not verified, or io.EOF after the last.
func (r *Reader) ReadOrder() (*record.File, error) {
	if r.remainingCount == 0 {
		return nil, io.EOF
	}
	file, err := r.decodeOrder()
	if err != nil {
		return nil, fmt.Errorf("%w: %d orders remain: %w", ErrUnreadable, r.remainingCount, err)
	}
	r.remainingCount--
	return file, nil
}

func (r *Reader) decodeOrder() (*record.File, error) {
	line, err := r.readLine()
	if err != nil {
		return nil, err
	}
	encoded, err := base64.StdEncoding.AppendDecode(nil, line)
	if err != nil {
		return nil, err
	}
	file, err := record.DecodeFile(encoded)
	if err == nil && file.Header() == nil {
		return nil, fmt.Errorf("the record is a %s, expected an order", file.Type())
	}
	return file, err
}

// Close releases the file.
func (r *Reader) Close() { _ = r.file.Close() } // It was only read.

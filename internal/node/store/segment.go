package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// File name extensions of a segment. Pruning renames the data file to
// prunedExtension and reduces it to a second copy of the index.
const (
	dataExtension   = ".data"
	indexExtension  = ".index"
	prunedExtension = ".pruned"
)

var errUnreadRecords = errors.New("some record headers are unreadable in both copies")

// segment summarizes one segment's files.
type segment struct {
	number         uint32
	pruned         bool
	dataSize       int
	indexSize      int
	newestIssuedAt int64
	// keptAtWindowStart is the argument of the latest Prune that has left the segment for its kept orders.
	keptAtWindowStart int64
}

func newSegment(number uint32) segment {
	return segment{number: number, newestIssuedAt: math.MinInt64, keptAtWindowStart: math.MinInt64}
}

func (s *Store) buildSegmentPath(number uint32, extension string) string {
	return filepath.Join(s.logDirectory, fmt.Sprintf("%010d%s", number, extension))
}

// listSegments returns the segments that have any file, in ascending order.
func (s *Store) listSegments() ([]segment, error) {
	names, err := s.config.FileSystem.ListDirectory(s.logDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	var segments []segment
	for _, name := range names {
		extension := filepath.Ext(name)
		number, err := strconv.ParseUint(strings.TrimSuffix(name, extension), 10, 31)
		if err != nil || name != filepath.Base(s.buildSegmentPath(uint32(number), extension)) ||
			!slices.Contains([]string{dataExtension, indexExtension, prunedExtension}, extension) {
			continue
		}
		if len(segments) == 0 || segments[len(segments)-1].number != uint32(number) {
			segments = append(segments, newSegment(uint32(number)))
		}
		if extension == prunedExtension {
			segments[len(segments)-1].pruned = true
		}
	}
	return segments, nil
}

// segmentFile is the decoded contents of one file of a segment.
type segmentFile struct {
	contents  []byte
	readError error // see isUnreadable: parts of contents are zero
	header    fileHeader
	hasHeader bool
	records   []recordHeader // those with a valid header, by ascending offset
}

// readSegmentFile decodes a file. A missing file is empty and an unreadable
// block is damage, but any other error, such as a permission error, says
// nothing about the contents and is returned.
func (s *Store) readSegmentFile(number uint32, extension string) (segmentFile, error) {
	path := s.buildSegmentPath(number, extension)
	contents, err := readFile(s.config.FileSystem, path)
	file := segmentFile{contents: contents}
	if isUnreadable(err) {
		file.readError = err
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return segmentFile{}, err
	}
	if file.header, file.hasHeader = decodeFileHeader(contents); file.hasHeader {
		if err := file.header.check(s.config.Network); err != nil {
			return segmentFile{}, fmt.Errorf("%s: %w", path, err)
		}
	}
	file.records = scanRecords(contents, number, extension == dataExtension)
	return file, nil
}

// scanRecords returns every valid record header in a file, searching for the
// next one after damage. With hasBodies, a record whose body fails its
// checksum is returned in StateDamaged.
func scanRecords(contents []byte, number uint32, hasBodies bool) []recordHeader {
	var records []recordHeader
	if !hasBodies {
		records = make([]recordHeader, 0, min(len(contents), defaultSegmentSize)/(fixedHeaderSize+checksumSize))
	}
	for position := fileHeaderSize; position < len(contents); {
		header, valid := decodeRecordHeader(contents[position:])
		// The stored location rejects a copy of a record inside a payload or in a stale block.
		if !valid || header.segment != number || hasBodies && int(header.offset) != position {
			distance := bytes.Index(contents[position+1:], []byte(recordMagic))
			if distance < 0 {
				break
			}
			position += 1 + distance
			continue
		}
		position += header.headerSize()
		if hasBodies {
			end := position + header.bodySize()
			if end > len(contents) || computeChecksum(contents[position:end]) != header.bodyChecksum {
				header.state = StateDamaged
			}
			position = end
		}
		records = append(records, header)
	}
	return records
}

// mergeRecords returns the union of two copies of a segment's headers. One that
// only the index holds gets the state missingState.
func mergeRecords(index, second []recordHeader, missingState State) []recordHeader {
	merged := make([]recordHeader, 0, max(len(index), len(second)))
	for len(index) > 0 || len(second) > 0 {
		var next recordHeader
		if len(index) == 0 || len(second) > 0 && second[0].offset <= index[0].offset {
			next, second = second[0], second[1:]
		} else {
			next, index = index[0], index[1:]
			next.state = missingState
		}
		if int(next.offset) >= findEndOffset(merged) {
			merged = append(merged, next)
		}
	}
	return merged
}

// findEndOffset returns the size of a data file that ends with records.
func findEndOffset(records []recordHeader) int {
	if len(records) == 0 {
		return fileHeaderSize
	}
	return records[len(records)-1].endOffset()
}

// isComplete reports whether an index file is undamaged and lists every record
// of a data file of dataSize bytes.
func (f *segmentFile) isComplete(dataSize int) bool {
	offset, indexSize := fileHeaderSize, fileHeaderSize
	for index := range f.records {
		if int(f.records[index].offset) != offset {
			return false
		}
		offset = f.records[index].endOffset()
		indexSize += f.records[index].headerSize()
	}
	return f.hasHeader && offset == dataSize && indexSize == len(f.contents)
}

// segmentContents is what both files of a segment say together.
type segmentContents struct {
	index   segmentFile
	second  segmentFile // the data file, or the pruned copy
	records []recordHeader
}

// readSegment reads both files of a segment in full.
func (s *Store) readSegment(summary segment) (contents segmentContents, err error) {
	extension, missingState := dataExtension, StateDamaged
	if summary.pruned {
		extension, missingState = prunedExtension, StatePruned
	}
	// The index is read first: under a running daemon it then never lists a
	// record that the data file lacks.
	if contents.index, err = s.readSegmentFile(summary.number, indexExtension); err != nil {
		return contents, err
	}
	if contents.second, err = s.readSegmentFile(summary.number, extension); err != nil {
		return contents, err
	}
	contents.records = mergeRecords(contents.index.records, contents.second.records, missingState)
	return contents, nil
}

// encodeIndex returns the correct contents of the segment's index file.
func (s *Store) encodeIndex(contents *segmentContents) []byte {
	header := fileHeader{version: formatVersion, network: s.config.Network, birthTime: contents.findBirthTime()}
	encoded := header.encode()
	for index := range contents.records {
		encoded = contents.records[index].appendEncoded(encoded)
	}
	return encoded
}

// findBirthTime returns the recorded birth time of the data file, or 0.
func (c *segmentContents) findBirthTime() int64 {
	if c.second.hasHeader {
		return c.second.header.birthTime
	}
	return c.index.header.birthTime
}

// checkAllRecordsRead returns a read error unless the records have no gap and reach the end of each file that failed.
// What could not be read may be intact, so only such records may replace a file.
func (c *segmentContents) checkAllRecordsRead(isPruned bool) error {
	readError := errors.Join(c.index.readError, c.second.readError)
	if readError == nil {
		return nil
	}
	dataSize, indexSize := fileHeaderSize, fileHeaderSize
	for index := range c.records {
		if int(c.records[index].offset) != dataSize {
			return fmt.Errorf("%w: %w", errUnreadRecords, readError)
		}
		dataSize, indexSize = c.records[index].endOffset(), indexSize+c.records[index].headerSize()
	}
	secondSize := dataSize
	if isPruned {
		secondSize = indexSize
	}
	isReadToEnd := func(file *segmentFile, size int) bool { return file.readError == nil || size >= len(file.contents) }
	if !c.index.hasHeader && !c.second.hasHeader || !isReadToEnd(&c.index, indexSize) || !isReadToEnd(&c.second, secondSize) {
		return fmt.Errorf("%w: %w", errUnreadRecords, readError)
	}
	return nil
}

// restoreRedundancy rewrites the index, and the copy in a pruned segment,
// where they differ from the merged contents. It returns the index size.
// It writes nothing if a read error may hide a record.
func (s *Store) restoreRedundancy(summary segment, contents *segmentContents) (int, error) {
	encoded := s.encodeIndex(contents)
	if s.config.ReadOnly {
		return len(encoded), nil
	}
	err := contents.checkAllRecordsRead(summary.pruned)
	if err == nil && !bytes.Equal(encoded, contents.index.contents) {
		err = replaceFile(s.config.FileSystem, s.buildSegmentPath(summary.number, indexExtension), encoded)
	}
	if err == nil && summary.pruned && !bytes.Equal(encoded, contents.second.contents) {
		// In place, since the index is now complete and the disk may be full.
		err = writeFile(s.config.FileSystem, s.buildSegmentPath(summary.number, prunedExtension), encoded)
	}
	return len(encoded), err
}

// statFile returns a file's size and birth time, or zeros if it cannot be opened.
func (s *Store) statFile(path string) (size int, birthTime int64) {
	_ = useFile(s.config.FileSystem, path, os.O_RDONLY, func(file File) error {
		fileSize, err := file.Size()
		size, birthTime = int(min(fileSize, maxFileSize)), file.BirthTime()
		return err
	})
	return size, birthTime
}

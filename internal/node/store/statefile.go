package store

import (
	"fmt"
	"os"
	"slices"
)

const (
	stateMagic      = "QCSTA\n"
	stateHeaderSize = len(stateMagic) + 2 + 4
	// stateTrailerSize is that of a fileIdentity and its checksum.
	stateTrailerSize = 16 + checksumSize
)

// stateCondition says whether a state file is the one that the store wrote.
type stateCondition uint8

const (
	conditionDamaged stateCondition = iota
	conditionOriginal
	// conditionCopied means that the contents were written to another file. Each version of a state is a new file,
	// so this includes a copy over the existing one.
	conditionCopied
	// conditionUnidentified means that the file has no valid trailer. Versions without epochs wrote none.
	conditionUnidentified
)

// writeStateFile replaces path atomically and durably.
func writeStateFile(fileSystem FileSystem, path string, data []byte) error {
	return replaceFileWith(fileSystem, path, func(file File) []byte { return encodeState(data, getFileIdentity(file)) })
}

// readStateFile returns ErrDamaged if neither copy of the data is intact.
func readStateFile(fileSystem FileSystem, path string) (data []byte, condition stateCondition, err error) {
	err = useFile(fileSystem, path, os.O_RDONLY, func(file File) error {
		contents, err := readContents(file, path)
		if err != nil && !isUnreadable(err) {
			return err
		}
		if data, err = decodeState(contents); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		condition = compareStateTrailer(contents, getFileIdentity(file))
		return nil
	})
	if isUnreadable(err) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, condition, err
}

// encodeState returns two checksummed copies of data, each followed by a trailer with identity. They share no block.
func encodeState(data []byte, identity fileIdentity) []byte {
	return encodeStateVersion(formatVersion, data, identity)
}

func encodeStateVersion(version uint16, data []byte, identity fileIdentity) []byte {
	encoded := byteOrder.AppendUint16([]byte(stateMagic), version)
	encoded = append(byteOrder.AppendUint32(encoded, uint32(len(data))), data...)
	encoded = byteOrder.AppendUint32(encoded, computeChecksum(encoded))
	encoded = append(encoded, make([]byte, (blockSize-(len(encoded)+stateTrailerSize)%blockSize)%blockSize)...)
	trailer := byteOrder.AppendUint64(byteOrder.AppendUint64(nil, identity.birthTime), identity.inode)
	// The inverted checksum distinguishes a trailer from a whole copy with 4 bytes of data.
	return slices.Repeat(byteOrder.AppendUint32(append(encoded, trailer...), ^computeChecksum(trailer)), 2)
}

func decodeState(contents []byte) ([]byte, error) {
	for _, encoded := range [][]byte{contents, contents[len(contents)/2:]} {
		if len(encoded) < stateHeaderSize || string(encoded[:len(stateMagic)]) != stateMagic {
			continue
		}
		end := stateHeaderSize + int(min(byteOrder.Uint32(encoded[len(stateMagic)+2:]), MaxStateSize))
		if len(encoded) < end+checksumSize || byteOrder.Uint32(encoded[end:]) != computeChecksum(encoded[:end]) {
			continue
		}
		if version := byteOrder.Uint16(encoded[len(stateMagic):]); version != formatVersion {
			return nil, fmt.Errorf("%w: file has version %d, supported version %d", ErrUnsupportedVersion, version, formatVersion)
		}
		return slices.Clone(encoded[stateHeaderSize:end]), nil
	}
	return nil, fmt.Errorf("%w: both copies fail their checksum; restore the file, or remove it to start a recovery", ErrDamaged)
}

func compareStateTrailer(contents []byte, actual fileIdentity) stateCondition {
	for _, end := range []int{len(contents) / 2, len(contents)} {
		trailer := contents[max(0, end-stateTrailerSize):end]
		if len(trailer) != stateTrailerSize || byteOrder.Uint32(trailer[16:]) != ^computeChecksum(trailer[:16]) {
			continue
		}
		if actual.isSameFile(fileIdentity{birthTime: byteOrder.Uint64(trailer), inode: byteOrder.Uint64(trailer[8:])}) {
			return conditionOriginal
		}
		return conditionCopied
	}
	return conditionUnidentified
}

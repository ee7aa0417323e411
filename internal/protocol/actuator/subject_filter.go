package actuator

import "marrowbasin.example/quorumcast/internal/protocol/wire"

const (
	// With these sizes, a filter of 60 subjects contains about 1% of all others, and one of 200 about 16%.
	subjectFilterSize      = 96
	subjectFilterHashCount = 3
)

// subjectFilter is a Bloom filter of subjects. A nil one contains all subjects.
type subjectFilter [subjectFilterSize]byte

func listFilterBits(hash subjectHash) (bits [subjectFilterHashCount]uint) {
	for index := range bits {
		bits[index] = uint(hash % (8 * subjectFilterSize))
		hash /= 8 * subjectFilterSize
	}
	return bits
}

func (f *subjectFilter) addSubject(hash subjectHash) {
	for _, bit := range listFilterBits(hash) {
		f[bit/8] |= 1 << (bit % 8)
	}
}

func (f *subjectFilter) addFilter(other *subjectFilter) {
	for index := range f {
		if other == nil {
			f[index] = 0xff
		} else {
			f[index] |= other[index]
		}
	}
}

func (f *subjectFilter) mayContain(hash subjectHash) bool {
	for _, bit := range listFilterBits(hash) {
		if f != nil && f[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

func readSubjectFilter(r *wire.Reader) *subjectFilter {
	filter := new(subjectFilter)
	copy(filter[:], r.Bytes(subjectFilterSize))
	return filter
}

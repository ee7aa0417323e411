package record

import (
	"encoding/binary"
	"slices"
)

// revisionTag is that of an ignorable extension of certificates.
const revisionTag = 1

// GetRevision returns a number that ascends with the certificates of one device key. It is 0 for the first, and for any other value.
func (c *Certificate) GetRevision() (revision uint64) {
	for _, extension := range c.Extensions {
		if number, size := binary.Uvarint(extension.Value); extension.Tag == revisionTag && size == len(extension.Value) {
			revision = number
		}
	}
	return revision
}

// SetRevision replaces the revision of a template. It does not modify the array of Extensions.
func (c *Certificate) SetRevision(revision uint64) {
	c.Extensions = slices.DeleteFunc(slices.Clone(c.Extensions), func(extension Extension) bool { return extension.Tag == revisionTag })
	if revision > 0 {
		c.Extensions = append(c.Extensions, Extension{Tag: revisionTag, Value: binary.AppendUvarint(nil, revision)})
		slices.SortFunc(c.Extensions, compareExtensionTags)
	}
}

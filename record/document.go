package record

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/parallel"
)

// BatchLabel is the armor label of a batch.
const BatchLabel = "batch"

// batchIDPrefix separates the ID of a batch from that of a record, whose hash input starts with its Type.
const batchIDPrefix = "quorumcast batch 1"

// Document is the content of a text file that administrators sign: one record, or a batch of orders.
// A batch exists only in files. Each of its orders is signed, published and delivered by itself.
type Document struct {
	files   []*File
	isBatch bool
}

// NewDocument returns the document of one record.
func NewDocument(file *File) *Document { return &Document{files: []*File{file}} }

// NewBatch returns a batch of distinct orders of one network and generation. It retains orders.
func NewBatch(orders []*File) (*Document, error) {
	if len(orders) == 0 || len(orders) > MaxBatchOrderCount {
		return nil, fmt.Errorf("%w: batch has %d orders, expected 1 to %d", ErrMalformed, len(orders), MaxBatchOrderCount)
	}
	ids, payloadSize := make(map[Hash]bool, len(orders)), 0
	for index, order := range orders {
		id := order.ID()
		switch {
		case order.header == nil:
			return nil, fmt.Errorf("%w: record %d of the batch is a %s, expected an order", ErrMalformed, index+1, order.Type())
		case order.NetworkID() != orders[0].NetworkID() || order.Generation() != orders[0].Generation():
			return nil, fmt.Errorf("%w: orders 1 and %d of the batch differ in network or generation", ErrMalformed, index+1)
		case ids[id]:
			return nil, fmt.Errorf("%w: the batch repeats order %s", ErrMalformed, id)
		}
		ids[id] = true
		payloadSize += len(order.Payload())
	}
	if payloadSize > MaxBatchPayloadSize {
		return nil, fmt.Errorf("%w: the payloads of the batch have %d bytes, limit %d", ErrMalformed, payloadSize, MaxBatchPayloadSize)
	}
	return &Document{files: orders, isBatch: true}, nil
}

// ParseDocument is ParseFile for the result of Document.Armor.
func ParseDocument(text []byte) (merged *Document, err error) {
	blocks, err := decodeArmor(text, armorOwner)
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		document, err := decodeDocument(block)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = document
		} else if err := merged.Merge(document); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

func decodeDocument(block armorBlock) (*Document, error) {
	switch block.label {
	case chainArmorLabel, TypeCertificate.String():
		return nil, newLabelError(block.label)
	case BatchLabel:
		return decodeBatch(block.data)
	}
	file, err := DecodeFile(block.data)
	if err != nil {
		return nil, err
	}
	if block.label != file.Type().String() {
		return nil, fmt.Errorf("%w: the text is labelled %.20q, but its type is %s", ErrArmor, block.label, file.Type())
	}
	return NewDocument(file), nil
}

func newLabelError(label string) error {
	return fmt.Errorf("%w: the text holds a %s, expected an order, rotation, revocation or supplement", ErrArmor, label)
}

func decodeBatch(encoded []byte) (*Document, error) {
	d := newContentDecoder(encoded)
	encodedOrders := readList(&d, "order count", MaxBatchOrderCount, func() []byte { return d.readField("order", MaxFileSize) })
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("decode batch: %w", err)
	}
	orders := make([]*File, len(encodedOrders))
	if err := parallel.ForEach(len(orders), func(index int) (err error) {
		if orders[index], err = DecodeFile(encodedOrders[index]); err != nil {
			return fmt.Errorf("order %d of the batch: %w", index+1, err)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return NewBatch(orders)
}

func (d *Document) encodeBatch() []byte {
	fields := [][]byte{appendVarint([]byte{formatVersion}, len(d.files))}
	for _, file := range d.files {
		encoded := file.Encode()
		fields = append(fields, appendVarint(nil, len(encoded)), encoded)
	}
	return slices.Concat(fields...)
}

// Armor returns the document as text. A batch is one block with one checksum, so it cannot lose an order unnoticed.
func (d *Document) Armor() []byte {
	if !d.isBatch {
		return d.files[0].Armor()
	}
	return encodeArmor(BatchLabel, d.encodeBatch())
}

// Files returns the records, of which there is at least one. The caller may sign them, but must not modify the slice.
func (d *Document) Files() []*File { return d.files }

// IsBatch reports whether the document is a batch, which may have a single order.
func (d *Document) IsBatch() bool { return d.isBatch }

// Label returns BatchLabel, or the name of the record's Type.
func (d *Document) Label() string {
	if d.isBatch {
		return BatchLabel
	}
	return d.files[0].Type().String()
}

// ID returns the ID of a single record, or the hash of a batch's order IDs in sequence. It excludes signatures.
func (d *Document) ID() Hash {
	if !d.isBatch {
		return d.files[0].ID()
	}
	input := []byte(batchIDPrefix)
	for _, file := range d.files {
		id := file.ID()
		input = append(input, id[:]...)
	}
	return sha256.Sum256(input)
}

// WithoutSignatures returns an unsigned copy of the document.
func (d *Document) WithoutSignatures() *Document {
	unsigned := &Document{isBatch: d.isBatch}
	for _, file := range d.files {
		unsigned.files = append(unsigned.files, file.WithSignatures())
	}
	return unsigned
}

// Merge adds the signatures of other, which must have the same ID. On an error, d is unchanged.
func (d *Document) Merge(other *Document) error {
	if d.ID() != other.ID() {
		return fmt.Errorf("%w: %s %s and %s %s", ErrDifferentRecord, d.Label(), d.ID(), other.Label(), other.ID())
	}
	merged := make([]*File, len(d.files))
	if err := parallel.ForEach(len(merged), func(index int) error {
		merged[index] = d.files[index].WithSignatures(d.files[index].signatures...)
		return merged[index].Merge(other.files[index])
	}); err != nil {
		return err
	}
	for index, file := range d.files {
		file.signatures = merged[index].signatures
	}
	return nil
}

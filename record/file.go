package record

import (
	"fmt"
	"slices"
	"strings"
)

// maxFileSignatureCount lets every administrator of two generations sign a rotation.
const maxFileSignatureCount = 2 * MaxAdministratorCount

// File is an order, rotation, revocation or supplement as people pass it around: with its network ID,
// its payload or pages, and any number of signatures. The payload and the pages always match the
// content. The signatures have not been checked. A File is not safe for concurrent modification.
type File struct {
	statement statement
	// attachment is an order's out-of-line payload, or a rotation's pages in the order of Rotation.ListSets.
	attachment []byte
	signatures []Signature

	header    *Header
	rotation  *Rotation
	amendment *Amendment
	pages     [][]Page
}

// NewOrderFile returns an unsigned order of the chain's current generation. It sets the header's
// Generation and payload fields; the caller sets Nonce and IssuedAt.
func NewOrderFile(chain *Chain, header Header, payload []byte) (*File, error) {
	header.ExpandedSize = 0
	return newOrderFile(chain, header, payload)
}

func newOrderFile(chain *Chain, header Header, payload []byte) (*File, error) {
	header.Generation = chain.head.Number
	if !header.System && strings.HasPrefix(FoldName(header.Subject), SystemSubjectPrefix) {
		return nil, fmt.Errorf("create order: subject %.80q has the prefix of system orders, whose only subjects are %q and %q",
			header.Subject, WitnessesSubject, CertificateSubject)
	}
	if err := header.SetPayload(payload); err != nil {
		return nil, fmt.Errorf("create order: %w", err)
	}
	file := &File{statement: statement{TypeOrder, chain.network, header.Encode()}, header: &Header{}}
	if header.Body != nil {
		file.attachment = payload
	}
	if err := file.header.decode(file.statement.content); err != nil {
		return nil, fmt.Errorf("create order: %w", err)
	}
	return file, nil
}

// ExportOrder returns the file of a delivered order, for an auditor. payload is as peers store it.
func (c *Chain) ExportOrder(envelope *Envelope, payload []byte) (*File, error) {
	if _, err := c.VerifyEnvelope(envelope, nil); err != nil {
		return nil, err
	}
	if envelope.header.Body == nil {
		payload = nil
	}
	file, err := newFile(envelope.statement, payload)
	if err != nil {
		return nil, fmt.Errorf("export order %s: %w", envelope.id, err)
	}
	for i, signer := range c.ListSigners(envelope) {
		file.signatures = append(file.signatures, Signature{signer.Key, envelope.signatures[i].Value})
	}
	return file, nil
}

// newFile decodes the content and recomputes its commitments from attachment.
func newFile(signed statement, attachment []byte) (*File, error) {
	file := &File{statement: signed, attachment: attachment}
	var err error
	switch signed.recordType {
	case TypeOrder:
		file.header = &Header{}
		if err = file.header.decode(signed.content); err == nil && file.header.Body != nil {
			_, err = file.header.Body.EncodePieces(attachment)
			attachment = nil
		}
	case TypeRotation:
		if file.rotation, err = decodeRotation(signed.content); err == nil {
			file.pages, attachment, err = splitPages(file.rotation, attachment)
		}
	case TypeRevocation, TypeSupplement:
		file.amendment, err = decodeAmendment(signed.recordType, signed.content)
	default:
		err = fmt.Errorf("%w: file of %s", ErrUnsupported, signed.recordType)
	}
	switch {
	case err != nil:
		return nil, err
	case len(attachment) > 0:
		return nil, fmt.Errorf("%w: %d attached bytes are not signed", ErrMalformed, len(attachment))
	case len(signed.content) > maxContentSize:
		return nil, fmt.Errorf("%w: content has %d bytes, limit %d", ErrMalformed, len(signed.content), maxContentSize)
	}
	return file, nil
}

// maxContentSize leaves room within MaxSignedSize for the longest signature lists.
const maxContentSize = MaxSignedSize - 5<<10

func splitPages(rotation *Rotation, attachment []byte) (pages [][]Page, rest []byte, err error) {
	for _, set := range rotation.ListSets() {
		setPages := make([]Page, len(set))
		for i := range set {
			size := min(len(attachment), set[i].EntryCount*setValueSize)
			setPages[i], attachment = attachment[:size:size], attachment[size:]
			if err := set[i].Verify(setPages[i]); err != nil {
				return nil, nil, err
			}
		}
		pages = append(pages, setPages)
	}
	return pages, attachment, nil
}

// ParseFile parses the result of File.Armor, also after mail quoting, rewrapping, or a change of line
// endings or text encoding. Several copies of one record, as in a mail thread, are merged.
func ParseFile(text []byte) (*File, error) {
	document, err := ParseDocument(text)
	if err != nil {
		return nil, err
	}
	if document.isBatch {
		return nil, newLabelError(BatchLabel)
	}
	return document.files[0], nil
}

// DecodeFile decodes the result of File.Encode. It retains encoded.
func DecodeFile(encoded []byte) (*File, error) {
	d := decoder{remaining: encoded}
	signed := statement{recordType: Type(d.readByte("type"))}
	d.readInto("network ID", signed.network[:])
	signed.content = d.readField("content", MaxSignedSize)
	attachment := d.readField("attachment", MaxFileSize)
	signatures := readList(&d, "signature count", maxFileSignatureCount, func() Signature {
		key := d.readPublicKey()
		return Signature{key, d.readBytes("signature", getSignatureSize(key.Algorithm))}
	})
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("decode record file: %w", err)
	}
	file, err := newFile(signed, attachment)
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", signed.recordType, err)
	}
	for _, signature := range signatures {
		if file.findSignature(signature.Key) >= 0 {
			return nil, fmt.Errorf("decode %s: %w: key %s", signed.recordType, ErrRepeatedSigner, signature.Key.Fingerprint())
		}
		file.signatures = append(file.signatures, signature)
	}
	return file, nil
}

// Encode returns the binary form of the file.
func (f *File) Encode() []byte {
	encoded := append([]byte{byte(f.Type())}, f.statement.network[:]...)
	encoded = appendField(appendField(encoded, f.statement.content), f.attachment)
	encoded = appendVarint(encoded, len(f.signatures))
	for _, signature := range f.signatures {
		encoded = append(signature.Key.appendTo(encoded), signature.Value...)
	}
	return encoded
}

// Armor returns the file as text.
func (f *File) Armor() []byte { return encodeArmor(f.Type().String(), f.Encode()) }

// WithSignatures returns a copy of the file that has exactly signatures. It does not check them.
func (f *File) WithSignatures(signatures ...Signature) *File {
	copied := *f
	copied.signatures = slices.Clone(signatures)
	return &copied
}

// Type returns the type of the record.
func (f *File) Type() Type { return f.statement.recordType }

// NetworkID returns the network that the record is for.
func (f *File) NetworkID() NetworkID { return f.statement.network }

// ID returns the record's ID: for an order its OrderID, and for a rotation the hash of the incoming generation.
func (f *File) ID() Hash { return f.statement.computeID() }

// Statement returns the message that is signed: the input of ssh-keygen -Y sign and -Y verify.
func (f *File) Statement() []byte { return f.statement.appendTo(nil) }

// Signatures returns the signatures in the order in which they were added.
func (f *File) Signatures() []Signature { return f.signatures }

// Header returns the content of an order, and nil for other types.
func (f *File) Header() *Header { return f.header }

// StoredPayload returns the payload of an order as peers store and relay it, and nil for other types.
func (f *File) StoredPayload() []byte {
	switch {
	case f.header == nil:
		return nil
	case f.header.Body == nil:
		return f.header.InlinePayload
	}
	return f.attachment
}

// Rotation returns the content of a rotation, and nil for other types.
func (f *File) Rotation() *Rotation { return f.rotation }

// Pages returns the pages of each set in Rotation.ListSets, and nil for other types.
func (f *File) Pages() [][]Page { return f.pages }

// Amendment returns the content of a revocation or supplement, and nil for other types.
func (f *File) Amendment() *Amendment { return f.amendment }

// Generation returns the generation that authorizes the record: for a rotation, the outgoing one.
func (f *File) Generation() uint32 {
	switch {
	case f.header != nil:
		return f.header.Generation
	case f.rotation != nil:
		return f.rotation.Number - 1
	}
	return f.amendment.Generation
}

// IssuedAt returns the record's issue time as Unix time in milliseconds.
func (f *File) IssuedAt() int64 {
	switch {
	case f.header != nil:
		return f.header.IssuedAt
	case f.rotation != nil:
		return f.rotation.IssuedAt
	}
	return f.amendment.IssuedAt
}

func (f *File) findSignature(key PublicKey) int {
	return slices.IndexFunc(f.signatures, func(signature Signature) bool { return signature.Key == key })
}

// Content returns the canonical encoding of the record, without its signatures.
func (f *File) Content() []byte { return f.statement.content }

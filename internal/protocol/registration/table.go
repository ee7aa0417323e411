package registration

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// TableKeyPrefix precedes the decimal serial number in the journal key of a stored token.
const TableKeyPrefix = "t/"

const (
	// maxTokenCount limits a Table. A further serial number gets StatusUnavailable.
	maxTokenCount = 1 << 19
	// minBatchInterval keeps the syncs of a fleet's registrations from delaying orders.
	minBatchInterval = 20 * time.Millisecond
	// A serial number may store storeBurst tokens at once, and then storeRate a second.
	storeBurst = 16
	storeRate  = 1
)

// Table holds the latest token of each serial number that uses this peer as a witness.
type Table struct {
	// GetWrappedKey, unless it is nil, returns the bytes that are saved with the token of a serial number, for FindCertificate.
	GetWrappedKey func(serial uint32) []byte

	authority    Authority
	writeJournal wire.JournalWriter
	entries      []*entry // ascending by serial number
	// unsaved lists the entries of the next batch, which begins at or after batchAt.
	unsaved   []*entry
	batchAt   time.Duration
	isWriting bool
	hasFailed bool
	// hasLostTokens means that the journal had an unreadable token.
	hasLostTokens bool
	// unchecked lists the entries that may have a previous token. The next is checked at checkAt.
	unchecked  []*entry
	checkAt    time.Duration
	checkCount int
	// handovers is indexed by journal key, and is true for one with tokens. syncWaiters wait for the next batch.
	handovers        map[string]bool
	unsavedHandovers []wire.JournalWrite
	syncWaiters      []func()
}

type entry struct {
	serial uint32
	// isUnsaved means that the entry is in Table.unsaved, and isSynced that token is on disk.
	isUnsaved, isSynced bool
	token               Token
	// previous is empty unless the signature of token is unchecked. It has the tokens before that, from the latest checked one on,
	// without their certificate, which is the same. isListed means that the entry is in Table.unchecked.
	previous   []Token
	isListed   bool
	wrappedKey []byte // as of the start
	budget     wire.Budget
	// onSynced answers the latest request to store token.
	onSynced func(Status)
}

// NewTable loads the tokens of journal. See HasLostTokens for unreadable ones.
func NewTable(now time.Duration, authority Authority, journal map[string][]byte, writeJournal wire.JournalWriter) *Table {
	t := &Table{authority: authority, writeJournal: writeJournal, batchAt: wire.Past, checkAt: wire.Never, handovers: loadHandovers(journal)}
	for key, value := range journal {
		serialText, isToken := strings.CutPrefix(key, TableKeyPrefix)
		if !isToken {
			continue
		}
		serial, err := strconv.ParseUint(serialText, 10, 32)
		reader := wire.NewReader(value)
		e := &entry{serial: uint32(serial), isSynced: true, token: readToken(reader), budget: newStoreBudget()}
		if reader.Len() > 0 {
			e.wrappedKey = reader.LengthPrefixed()
		}
		for reader.Len() > 0 {
			e.previous = append(e.previous, readToken(reader))
		}
		if err == nil && reader.Finish() == nil {
			t.entries = append(t.entries, e)
		} else {
			t.hasLostTokens = true
		}
	}
	slices.SortFunc(t.entries, func(a, b *entry) int { return cmp.Compare(a.serial, b.serial) })
	for _, e := range t.entries {
		if len(e.previous) > 0 {
			t.deferCheck(now, e)
		}
	}
	return t
}

// HasLostTokens reports whether a saved token was unreadable. The table would answer that its device has none, so it must not
// serve before it has merged the tokens of the other witnesses.
func (t *Table) HasLostTokens() bool { return t.hasLostTokens }

func newStoreBudget() wire.Budget { return wire.NewBudget(storeRate, storeBurst) }

func (t *Table) findIndex(serial uint32) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.entries, serial, func(e *entry, serial uint32) int { return cmp.Compare(e.serial, serial) })
}

// findEntry returns an entry without a token, which is not in the table, for an unknown serial number.
func (t *Table) findEntry(serial uint32) *entry {
	if index, isFound := t.findIndex(serial); isFound {
		return t.entries[index]
	}
	return &entry{serial: serial, budget: newStoreBudget()}
}

// FindCertificate returns the encoded certificate of the token of a serial number, or nil, and the key that the journal had with it.
func (t *Table) FindCertificate(serial uint32) (certificate, wrappedKey []byte) {
	if index, isFound := t.findIndex(serial); isFound {
		return t.entries[index].token.Certificate, t.entries[index].wrappedKey
	}
	return nil, nil
}

// MayHaveToken reports whether a token of serial is in the table, or may have been among those that were unreadable.
func (t *Table) MayHaveToken(serial uint32) bool {
	_, isFound := t.findIndex(serial)
	return isFound || t.hasLostTokens
}

// setToken returns false if the table is full.
func (t *Table) setToken(e *entry, token Token) bool {
	if index, isFound := t.findIndex(e.serial); !isFound {
		if len(t.entries) >= maxTokenCount {
			return false
		}
		t.entries = slices.Insert(t.entries, index, e)
	}
	certificate := e.token.Certificate
	if !bytes.Equal(certificate, token.Certificate) {
		certificate = bytes.Clone(token.Certificate)
	}
	e.token, e.isSynced, e.onSynced = Token{token.Value, bytes.Clone(token.Note), bytes.Clone(token.Signature), certificate}, false, nil
	t.markUnsaved(e)
	return true
}

func (t *Table) markUnsaved(e *entry) {
	if !e.isUnsaved {
		e.isUnsaved, t.unsaved = true, append(t.unsaved, e)
	}
}

// HandleRequest answers a device whose certificate is valid. It calls reply at most once, and for a new token only
// after the sync. isBusy defers the check of a signature. Its error is proof of misbehavior.
func (t *Table) HandleRequest(now time.Duration, sender *record.Certificate, request *Request, isBusy bool, reply func(Answer)) error {
	e := t.findEntry(sender.Serial)
	replyStatus := func(status Status) { reply(Answer{Status: status, Handovers: t.findHandovers(request.Handovers)}) }
	isStore, isSameSender := request.Token != nil, bytes.Equal(e.token.Certificate, sender.Encode())
	if !isSameSender { // An unchecked token may decide only the answers to its own sender.
		t.checkToken(e)
	}
	isHeld := isStore && e.token.Value == request.Token.Value && bytes.Equal(e.token.Note, request.Token.Note) &&
		bytes.Equal(e.token.Signature, request.Token.Signature)
	isDeferred := isStore && isBusy && isSameSender
	mayFollow := isDeferred && request.Token.Value > e.token.Value && len(e.previous) < maxPreviousCount
	if !isHeld && (isStore && !mayFollow || e.token.Value > request.Floor && e.token.Value != request.Seen) {
		t.checkToken(e)
	}
	previous := Token{Value: e.token.Value, Note: e.token.Note, Signature: e.token.Signature}
	isUnseen := e.token.Value > request.Floor && e.token.Value != request.Seen && t.isVerifiable(e.token, sender)
	switch {
	case isHeld && e.isSynced:
		replyStatus(StatusStored)
	case isStore && t.hasFailed:
		replyStatus(StatusUnavailable)
	case isHeld:
		e.onSynced = replyStatus
	case !isStore && !isUnseen:
		replyStatus(StatusRead)
	case isUnseen || e.token.Value >= request.Token.Value && !t.isExcluded(e.token):
		later := e.token
		if isSameSender || isSignedBySender(later, sender) && !t.hasValidCertificate(later) {
			later.Certificate = nil
		}
		reply(Answer{Status: StatusRead, Later: &later, Handovers: t.findHandovers(request.Handovers)})
	case !e.budget.Take(now, 1): // The replay of an earlier request has ended above, so it takes nothing from the budget.
		replyStatus(StatusUnavailable)
	case !isDeferred && !t.isSignedBy(sender, *request.Token):
		return fmt.Errorf("%w: token %d has no signature of its sender", wire.ErrMisbehavior, request.Token.Value)
	case t.setToken(e, Token{request.Token.Value, request.Token.Note, request.Token.Signature, sender.Encode()}):
		if e.onSynced = replyStatus; isDeferred {
			e.previous = append(e.previous, previous)
			t.deferCheck(now, e)
		}
	default:
		replyStatus(StatusUnavailable)
	}
	return nil
}

// isVerifiable is false once a pin has abandoned the enrollment key of token's signer, unless that is the sender's own device key.
// Its holder could have signed the token of any other key, and the station would reject each answer with it.
func (t *Table) isVerifiable(token Token, sender *record.Certificate) bool {
	return bytes.Equal(token.Certificate, sender.Encode()) || isSignedBySender(token, sender) || t.hasValidCertificate(token)
}

// isSignedBySender requires a token whose signature has been checked.
func isSignedBySender(token Token, sender *record.Certificate) bool {
	signer, err := record.DecodeCertificate(token.Certificate)
	return err == nil && signer.DeviceKey == sender.DeviceKey
}

func (t *Table) hasValidCertificate(token Token) bool {
	_, _, err := t.authority.VerifyCertificate(token.Certificate)
	return err == nil
}

func (t *Table) isExcluded(token Token) bool {
	_, isExcluded, err := t.authority.VerifyCertificate(token.Certificate)
	return isExcluded || err != nil
}

// NextDeadline returns the time at which WriteBatch and CheckDeferred must be called.
func (t *Table) NextDeadline() time.Duration { return min(t.getBatchTime(), t.checkAt) }

func (t *Table) getBatchTime() time.Duration {
	if t.isWriting || len(t.unsaved)+len(t.unsavedHandovers)+len(t.syncWaiters) == 0 {
		return wire.Never
	}
	return t.batchAt
}

// WriteBatch writes all new tokens with one sync, if that is due.
func (t *Table) WriteBatch(now time.Duration) {
	if now < t.getBatchTime() {
		return
	}
	batch, writes := t.unsaved, make([]wire.JournalWrite, len(t.unsaved))
	for index, e := range batch {
		e.isUnsaved = false
		writes[index] = wire.JournalWrite{Key: TableKeyPrefix + strconv.FormatUint(uint64(e.serial), 10), Value: t.encodeEntry(e)}
	}
	handovers, waiters := t.unsavedHandovers, t.syncWaiters
	t.unsaved, t.unsavedHandovers, t.syncWaiters, t.isWriting, t.batchAt = nil, nil, nil, true, now+minBatchInterval
	onSynced := func(now time.Duration, err error) {
		if t.finishBatch(now, batch, err); err != nil {
			t.unsavedHandovers, waiters = append(handovers, t.unsavedHandovers...), nil
		}
		for _, waiter := range waiters {
			waiter()
		}
	}
	if writes = append(writes, handovers...); len(writes) == 0 { // The waiters have arrived during the previous batch.
		onSynced(now, nil)
	} else {
		t.writeJournal(onSynced, writes...)
	}
}

func (t *Table) encodeEntry(e *entry) []byte {
	var wrappedKey []byte
	if t.GetWrappedKey != nil {
		wrappedKey = t.GetWrappedKey(e.serial)
	}
	if wrappedKey == nil {
		wrappedKey = e.wrappedKey
	}
	encoded := wire.AppendLengthPrefixed(e.token.appendTo(nil), wrappedKey)
	for _, previous := range e.previous {
		encoded = previous.appendTo(encoded)
	}
	return encoded
}

func (t *Table) finishBatch(now time.Duration, batch []*entry, err error) {
	status := StatusStored
	if t.isWriting, t.hasFailed = false, err != nil; t.hasFailed {
		status, t.batchAt = StatusUnavailable, now+writeRetryDelay
	}
	for _, e := range batch {
		if e.isUnsaved { // It has a later token by now.
			continue
		}
		if e.isSynced = err == nil; !e.isSynced {
			t.markUnsaved(e)
		}
		if onSynced := e.onSynced; onSynced != nil {
			e.onSynced = nil
			onSynced(status)
		}
	}
}

// IsSynced reports whether every token is on disk.
func (t *Table) IsSynced() bool { return !t.isWriting && len(t.unsaved) == 0 }

// BuildPage answers request with at least one token, unless none is left.
func (t *Table) BuildPage(request Page) Page {
	page, size := Page{FirstSerial: request.FirstSerial}, 0
	index, _ := t.findIndex(request.FirstSerial)
	for _, e := range t.entries[index:] {
		t.checkToken(e)
		if size += e.token.getSize(); size > request.SizeLimit && len(page.Tokens) > 0 {
			page.NextSerial = e.serial
			return page
		}
		page.Tokens = append(page.Tokens, e.token)
	}
	page.IsLast = true
	return page
}

// MergePage keeps the tokens of another witness that are later than its own, and that their devices have signed.
// It returns the size of those that it has had to verify.
func (t *Table) MergePage(page Page) (verifiedSize int) {
	for _, token := range page.Tokens {
		claimed, err := record.DecodeCertificate(token.Certificate)
		if err != nil {
			continue
		}
		e := t.findEntry(claimed.Serial)
		if t.checkToken(e); token.Value > e.token.Value {
			signer, _, err := t.authority.VerifyCertificate(token.Certificate)
			if verifiedSize += token.getSize(); err == nil && t.authority.isSignedBy(signer, token) {
				t.setToken(e, token)
			}
		}
	}
	return verifiedSize
}

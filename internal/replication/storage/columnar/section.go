package columnar

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// The caches of a section are direct-mapped. Their sizes are part of the stored format.
const (
	accountCacheSize = 1024
	pairCacheBits    = 8
)

type cachedAccount struct {
	// key is 1 + the account's number.
	key, balance, reserved uint64
}

// cachedPair holds the last allocation of the last leg between two parties.
type cachedPair struct {
	// key is a hash of the payer and the payee.
	key   uint64
	id    []byte
	parts amountParts
}

// section predicts each field from the section's earlier records, and codes the difference.
type section struct {
	columns
	// These are the last values of their fields.
	id, suffix                     []byte
	payee, sequence, paymentCursor uint64
	terms                          terms
	// text holds decoded IDs and suffixes.
	text []byte
}

// legSection is a section of locks or of claims.
type legSection struct {
	section
	accounts [accountCacheSize]cachedAccount
	pairs    [1 << pairCacheBits]cachedPair
	// nextLockIndexes holds, by distance, the index after the lock of the last claim.
	nextLockIndexes [maxDistance + 1]uint32
}

func (s *legSection) resetSection() {
	s.section.resetSection()
	clear(s.accounts[:])
	clear(s.pairs[:])
	clear(s.nextLockIndexes[:])
}

func (s *section) resetSection() {
	s.resetColumns()
	*s = section{columns: s.columns}
}

// codeText codes a text of at most 255 bytes as the size of the prefix that it shares with previous, and the rest.
func (s *section) codeText(value *[]byte, previous []byte) {
	if s.isDecoding {
		*value = s.readText(previous)
		return
	}
	text, prefixSize := *value, getPrefixSize(*value, previous)
	s.writeSymbol(columnTextSize, byte(len(text)))
	s.writeSymbol(columnPrefixSize, byte(prefixSize))
	s.symbols[columnText] = append(s.symbols[columnText], text[prefixSize:]...)
}

// getPrefixSize returns the number of leading bytes that left and right share. It reads their spare capacity too.
func getPrefixSize(left, right []byte) (size int) {
	limit := min(len(left), len(right))
	for ; size < limit && size+wordBytes <= min(cap(left), cap(right)); size += wordBytes {
		difference := binary.LittleEndian.Uint64(left[size:size+wordBytes]) ^ binary.LittleEndian.Uint64(right[size:size+wordBytes])
		if difference != 0 {
			return min(size+bits.TrailingZeros64(difference)/8, limit)
		}
	}
	for size < limit && left[size] == right[size] {
		size++
	}
	return min(size, limit)
}

func (s *section) readText(previous []byte) []byte {
	const allocationBytes = 16 << 10
	size, prefixSize := int(s.readSymbol(columnTextSize)), int(s.readSymbol(columnPrefixSize))
	rest := s.symbols[columnText][s.offsets[columnText]:]
	switch {
	case prefixSize > min(size, len(previous)) || size-prefixSize > len(rest):
		s.hasFailed = true
		return nil
	case prefixSize == size:
		return previous[:size]
	case cap(s.text) < size:
		s.text = make([]byte, 0, allocationBytes)
	}
	text := append(append(s.text, previous[:prefixSize]...), rest[:size-prefixSize]...)
	s.text = text[size:]
	s.offsets[columnText] += size - prefixSize
	return text
}

// codeState codes the fields of o other than its ID and its amount. earlier is a previous state of it, or zero.
func (s *section) codeState(o *obligation, earlier *amountParts, isComplete bool) {
	s.codeByte(columnFlags, &o.flags)
	if o.isPartExplicit(0) {
		s.codeBalance(columnPending, &o.parts[0], earlier[0], o.amount)
	}
	if o.isPartExplicit(1) {
		s.codeBalance(columnSettled, &o.parts[1], earlier[1], o.amount)
	}
	if o.isPartExplicit(2) {
		total := earlier[0] + earlier[1] + earlier[2]
		s.codeGuess(columnFree, &o.parts[2], total-o.parts[0]-o.parts[1])
	}
	if isComplete || o.flags&flagClosed != 0 {
		s.codeDifference(columnSequence, &o.sequence, s.sequence)
		s.codeNumber(columnAge, &o.ageMS)
		s.sequence = o.sequence
	}
	if o.flags&flagObligationExtra == 0 {
		return
	}
	s.codeByte(columnExtraFlags, &o.extraFlags)
	if o.extraFlags&flagPreviousPayment != 0 {
		s.codeDifference(columnPaymentCursor, &o.paymentCursor, s.paymentCursor)
		s.paymentCursor = o.paymentCursor
	}
	if o.extraFlags&(flagAmended|flagAttributes) != 0 {
		s.codeText(&o.suffix, s.suffix)
		s.suffix = o.suffix
	}
}

func (s *section) codeChange(c *change, changed *obligation) {
	s.codeNumber(columnPayer, &c.debtor)
	s.codeNumber(columnPayee, &c.creditor)
	s.codeByte(columnStates, &c.action)
	s.codeNumber(columnAmount, &changed.amount)
	s.codeNumber(columnNettableChange, &c.nettableChange)
	s.codeText(&changed.id, s.id)
	s.codeState(changed, &amountParts{}, true)
	s.id = changed.id
}

func (s *legSection) codeFlags(l *leg) {
	s.codeByte(columnStates, &l.states)
	s.codeByte(columnPosition, &l.position)
	s.codeByte(columnCause, &l.cause)
}

// codeBalances predicts from earlier where the section has no record of an account.
func (s *legSection) codeBalances(l *leg, earlier *lockState, amount uint64) {
	payer := &s.accounts[l.payer%accountCacheSize]
	if payer.key != l.payer+1 {
		*payer = cachedAccount{key: l.payer + 1, balance: earlier.payerBalance}
	}
	s.codeBalance(columnPayerBalance, &l.payerBalance, payer.balance, amount)
	s.codeBalance(columnPayerReserved, &l.payerReserved, payer.reserved, amount)
	payer.balance, payer.reserved = l.payerBalance, l.payerReserved
	payee := &s.accounts[l.payee%accountCacheSize]
	if payee.key != l.payee+1 {
		*payee = cachedAccount{key: l.payee + 1, balance: earlier.payeeBalance}
	}
	s.codeBalance(columnPayeeBalance, &l.payeeBalance, payee.balance, amount)
	payee.balance = l.payeeBalance
}

// findPair returns the entry for the parties of l, which is empty if they have none.
func (s *legSection) findPair(l *leg) *cachedPair {
	const multiplier = 0x9e3779b97f4a7c15
	key := (l.payer<<32 ^ l.payee) * multiplier
	pair := &s.pairs[key>>(64-pairCacheBits)]
	if pair.key != key {
		*pair = cachedPair{key: key}
	}
	return pair
}

func (s *legSection) codeTerms(shared *terms, hopCount int) {
	s.codeDifference(columnNumber, &shared.number, s.terms.number)
	s.codeNumber(columnAmount, &shared.amount)
	s.codeDifference(columnTimeout, &shared.timeoutMS, s.terms.timeoutMS)
	s.codeDifference(columnLockedAt, &shared.lockedAtMS, s.terms.lockedAtMS)
	for index := range hopCount {
		s.codeByte(columnLedgers, &shared.ledgers[index])
	}
	s.terms = *shared
}

// codeLock codes a leg in full, except for its hash. isNewSwap is 0 if it has the hash and the terms of the
// preceding leg. Decoding takes the allocations from the start of storage, which has room for maxShortCount.
func (s *legSection) codeLock(l *leg, isNewSwap *byte, shared *terms, storage []obligation) {
	s.codeFlags(l)
	s.codeByte(columnIsNewSwap, isNewSwap)
	if *isNewSwap != 0 {
		s.codeTerms(shared, l.getHopCount())
	}
	s.codeGuess(columnPayer, &l.payer, s.payee)
	s.codeNumber(columnPayee, &l.payee)
	s.payee = l.payee
	s.codeBalances(l, &lockState{}, s.terms.amount)
	if !l.isClaimed() {
		s.codeNumber(columnNettableChange, &l.nettableChange)
	}
	allocations, pair, amount := storage[:l.getObligationCount()], s.findPair(l), s.terms.amount
	if len(pair.id) > 0 {
		s.id = pair.id
	}
	for index := range allocations {
		allocation := &allocations[index]
		if index < len(allocations)-1 {
			s.codeNumber(columnAmount, &allocation.amount)
			amount -= allocation.amount
		} else {
			allocation.amount = amount
		}
		s.codeText(&allocation.id, s.id)
		if !bytes.Equal(allocation.id, pair.id) {
			pair.parts = amountParts{}
		}
		s.codeState(allocation, &pair.parts, false)
		s.id, pair.id, pair.parts = allocation.id, allocation.id, allocation.parts
	}
}

// lockState has the fields of a lock that predict those of its claim.
type lockState struct {
	payerBalance, payeeBalance uint64
	// parts are those of the last allocation.
	parts amountParts
}

// setState fills a zero s.
func (s *lockState) setState(lock *leg, allocations []obligation) {
	s.payerBalance, s.payeeBalance = lock.payerBalance, lock.payeeBalance
	if len(allocations) > 0 {
		s.parts = allocations[len(allocations)-1].parts
	}
}

// lockReference locates a lock by the number of blocks from it to its claim, and by its index in that block.
type lockReference struct {
	distance byte
	legIndex uint64
}

func (s *legSection) codeLockReference(reference *lockReference) {
	s.codeByte(columnDistance, &reference.distance)
	s.codeDifference(columnLockIndex, &reference.legIndex, uint64(s.nextLockIndexes[reference.distance]))
	s.nextLockIndexes[reference.distance] = uint32(reference.legIndex) + 1
}

// codeClaim follows codeFlags. It leaves out what equals the lock: the parties, the terms, and the IDs and the
// amounts of the allocations.
func (s *legSection) codeClaim(claim *leg, amount uint64, allocations []obligation, locked *lockState) {
	s.codeBalances(claim, locked, amount)
	pair := s.findPair(claim)
	for index := range allocations {
		allocation := &allocations[index]
		if !bytes.Equal(allocation.id, pair.id) {
			pair.parts = locked.parts
		}
		s.codeState(allocation, &pair.parts, false)
		pair.id, pair.parts = allocation.id, allocation.parts
	}
}

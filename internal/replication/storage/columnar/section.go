package columnar

import "bytes"

// The caches of a section are direct-mapped. Their sizes are part of the stored format.
const (
	accountCacheSize = 1024
	pairCacheBits    = 8
)

type cachedAccount struct {
	// key is 1 + the account's number.
	key, balance, reserved uint64
}

type accountCache [accountCacheSize]cachedAccount

// findAccount returns the entry of an account, which has initialBalance if the section has no record of it.
func (c *accountCache) findAccount(number, initialBalance uint64) *cachedAccount {
	account := &c[number%accountCacheSize]
	balance, reserved := account.balance, account.reserved
	if account.key != number+1 {
		balance, reserved = initialBalance, 0
	}
	account.key, account.balance, account.reserved = number+1, balance, reserved
	return account
}

// hashParties returns the key and the index of the cachedPair of l.
func hashParties(l *leg) (key, index uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	key = (l.payer<<32 ^ l.payee) * multiplier
	return key, key >> (64 - pairCacheBits)
}

// guessFreePart assumes that the sum of the parts has not changed.
func guessFreePart(parts, earlier *amountParts) uint64 {
	return earlier[0] + earlier[1] + earlier[2] - parts[0] - parts[1]
}

// cachedPair holds the last allocation of the last leg between two parties.
type cachedPair struct {
	// key is a hash of the payer and the payee.
	key   uint64
	id    []byte
	parts amountParts
}

// section predicts each field from the section's earlier records, and reads the difference.
type section struct {
	columnReader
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
	accounts accountCache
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
	*s = section{columnReader: s.columnReader}
}

// readText reads a text of at most 255 bytes: its size, that of the prefix that it shares with previous, and the rest.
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

// readState reads the fields of o other than its ID and its amount. earlier is a previous state of it, or zero.
func (s *section) readState(o *obligation, earlier *amountParts, isComplete bool) {
	o.flags = s.readSymbol(columnFlags)
	if !o.setImpliedPart(0) {
		o.parts[0] = s.readBalance(columnPending, earlier[0], o.amount)
	}
	if !o.setImpliedPart(1) {
		o.parts[1] = s.readBalance(columnSettled, earlier[1], o.amount)
	}
	if !o.setImpliedPart(2) {
		o.parts[2] = s.readGuess(columnFree, guessFreePart(&o.parts, earlier))
	}
	if isComplete || o.flags&flagClosed != 0 {
		o.sequence = s.readDifference(columnSequence, s.sequence)
		o.ageMS = s.readNumber(columnAge)
		s.sequence = o.sequence
	}
	if o.flags&flagObligationExtra == 0 {
		return
	}
	o.extraFlags = s.readSymbol(columnExtraFlags)
	if o.extraFlags&flagPreviousPayment != 0 {
		o.paymentCursor = s.readDifference(columnPaymentCursor, s.paymentCursor)
		s.paymentCursor = o.paymentCursor
	}
	if o.extraFlags&(flagAmended|flagAttributes) != 0 {
		o.suffix = s.readText(s.suffix)
		s.suffix = o.suffix
	}
}

func (s *section) readChange(c *change, changed *obligation) {
	c.debtor = s.readNumber(columnPayer)
	c.creditor = s.readNumber(columnPayee)
	c.action = s.readSymbol(columnStates)
	changed.amount = s.readNumber(columnAmount)
	c.nettableChange = s.readNumber(columnNettableChange)
	changed.id = s.readText(s.id)
	s.readState(changed, &amountParts{}, true)
	s.id = changed.id
}

func (s *legSection) readFlags(l *leg) {
	l.states = s.readSymbol(columnStates)
	l.position = s.readSymbol(columnPosition)
	l.cause = s.readSymbol(columnCause)
}

// readBalances predicts from earlier where the section has no record of an account.
func (s *legSection) readBalances(l *leg, earlier *lockState, amount uint64) {
	payer := s.accounts.findAccount(l.payer, earlier.payerBalance)
	l.payerBalance = s.readBalance(columnPayerBalance, payer.balance, amount)
	l.payerReserved = s.readBalance(columnPayerReserved, payer.reserved, amount)
	payer.balance, payer.reserved = l.payerBalance, l.payerReserved
	payee := s.accounts.findAccount(l.payee, earlier.payeeBalance)
	l.payeeBalance = s.readBalance(columnPayeeBalance, payee.balance, amount)
	payee.balance = l.payeeBalance
}

// findPair returns the entry for the parties of l, which is empty if they have none.
func (s *legSection) findPair(l *leg) *cachedPair {
	key, index := hashParties(l)
	pair := &s.pairs[index]
	if pair.key != key {
		*pair = cachedPair{key: key}
	}
	return pair
}

func (s *legSection) readTerms(shared *terms, hopCount int) {
	shared.number = s.readDifference(columnNumber, s.terms.number)
	shared.amount = s.readNumber(columnAmount)
	shared.timeoutMS = s.readDifference(columnTimeout, s.terms.timeoutMS)
	shared.lockedAtMS = s.readDifference(columnLockedAt, s.terms.lockedAtMS)
	for index := range hopCount {
		shared.ledgers[index] = s.readSymbol(columnLedgers)
	}
	s.terms = *shared
}

// readLock reads a leg in full, except for its hash. isNewSwap is 0 if it has the hash and the terms of the
// preceding leg. It takes the allocations from the start of storage, which has room for maxShortCount.
func (s *legSection) readLock(l *leg, isNewSwap *byte, shared *terms, storage []obligation) {
	s.readFlags(l)
	*isNewSwap = s.readSymbol(columnIsNewSwap)
	if *isNewSwap != 0 {
		s.readTerms(shared, l.getHopCount())
	}
	l.payer = s.readGuess(columnPayer, s.payee)
	l.payee = s.readNumber(columnPayee)
	s.payee = l.payee
	s.readBalances(l, &lockState{}, s.terms.amount)
	if !l.isClaimed() {
		l.nettableChange = s.readNumber(columnNettableChange)
	}
	allocations, pair, amount := storage[:l.getObligationCount()], s.findPair(l), s.terms.amount
	if len(pair.id) > 0 {
		s.id = pair.id
	}
	for index := range allocations {
		allocation := &allocations[index]
		if index < len(allocations)-1 {
			allocation.amount = s.readNumber(columnAmount)
			amount -= allocation.amount
		} else {
			allocation.amount = amount
		}
		allocation.id = s.readText(s.id)
		if !bytes.Equal(allocation.id, pair.id) {
			pair.parts = amountParts{}
		}
		s.readState(allocation, &pair.parts, false)
		s.id, pair.id, pair.parts = allocation.id, allocation.id, allocation.parts
	}
}

// lockState has the fields of a lock that predict those of its claim.
type lockState struct {
	payerBalance, payeeBalance uint64
	// parts are those of the last allocation.
	parts amountParts
}

// lockReference locates a lock by the number of blocks from it to its claim, and by its index in that block.
type lockReference struct {
	distance byte
	legIndex uint64
}

func (s *legSection) readLockReference(reference *lockReference) {
	reference.distance = s.readSymbol(columnDistance)
	reference.legIndex = s.readDifference(columnLockIndex, uint64(s.nextLockIndexes[reference.distance]))
	s.nextLockIndexes[reference.distance] = uint32(reference.legIndex) + 1
}

// readClaim follows readFlags. It leaves out what equals the lock: the parties, the terms, and the IDs and the
// amounts of the allocations.
func (s *legSection) readClaim(claim *leg, amount uint64, allocations []obligation, locked *lockState) {
	s.readBalances(claim, locked, amount)
	pair := s.findPair(claim)
	for index := range allocations {
		allocation := &allocations[index]
		if !bytes.Equal(allocation.id, pair.id) {
			pair.parts = locked.parts
		}
		s.readState(allocation, &pair.parts, false)
		pair.id, pair.parts = allocation.id, allocation.parts
	}
}

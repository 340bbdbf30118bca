package columnar

// maxStagedUnits keeps a section within stageSize. A unit is a record without its obligations, or one obligation, and
// has at most 12 numbers and as many symbols of one column. One record adds at most 1 + maxShortCount units.
const maxStagedUnits = stageSize/12 - (1 + maxShortCount)

// sectionWriter is the inverse of section, and makes the same predictions.
type sectionWriter struct {
	// data is the buffer of the block.
	data []byte
	sectionState
	columnWriter
}

// sectionState has the last values of some fields.
type sectionState struct {
	id, suffix                     span
	payee, sequence, paymentCursor uint64
	terms                          terms
	stagedUnitCount                int
}

// writtenPair is a cachedPair without a pointer.
type writtenPair struct {
	key   uint64
	id    span
	parts amountParts
}

// legSectionWriter is the inverse of legSection.
type legSectionWriter struct {
	sectionWriter
	accounts        accountCache
	pairs           [1 << pairCacheBits]writtenPair
	nextLockIndexes [maxDistance + 1]uint32
}

func (s *sectionWriter) beginSection(data []byte) { s.data, s.sectionState = data, sectionState{} }

func (s *legSectionWriter) beginSection(data []byte) {
	s.sectionWriter.beginSection(data)
	clear(s.accounts[:])
	clear(s.pairs[:])
	clear(s.nextLockIndexes[:])
}

// reserveUnits precedes each record.
func (s *sectionWriter) reserveUnits(count int) {
	if s.stagedUnitCount += count; s.stagedUnitCount > maxStagedUnits {
		s.flushStage()
		s.stagedUnitCount = count
	}
}

// writeSizedText reports whether text equals previous.
func (s *sectionWriter) writeSizedText(text, previous span) (isEqual bool) {
	s.writeSymbol(columnTextSize, byte(text.size))
	return s.writeText(columnPrefixSize, s.data, text, previous) == max(text.size, previous.size)
}

// writeState is the inverse of readState.
func (s *sectionWriter) writeState(o *parsedObligation, earlier *amountParts, isComplete bool) {
	s.writeSymbol(columnFlags, o.flags)
	if isPartExplicit(o.flags, 0) {
		s.writeBalance(columnPending, o.parts[0]-earlier[0], o.amount)
	}
	if isPartExplicit(o.flags, 1) {
		s.writeBalance(columnSettled, o.parts[1]-earlier[1], o.amount)
	}
	if isPartExplicit(o.flags, 2) {
		s.writeGuess(columnFree, o.parts[2], o.parts[2] == guessFreePart(&o.parts, earlier))
	}
	if isComplete || o.flags&flagClosed != 0 {
		s.writeDifference(columnSequence, o.sequence, s.sequence)
		s.writeNumber(columnAge, o.ageMS)
		s.sequence = o.sequence
	}
	if o.flags&flagObligationExtra == 0 {
		return
	}
	s.writeSymbol(columnExtraFlags, o.extraFlags)
	if o.extraFlags&flagPreviousPayment != 0 {
		s.writeDifference(columnPaymentCursor, o.paymentCursor, s.paymentCursor)
		s.paymentCursor = o.paymentCursor
	}
	if o.extraFlags&(flagAmended|flagAttributes) != 0 {
		s.writeSizedText(o.suffix, s.suffix)
		s.suffix = o.suffix
	}
}

func (s *sectionWriter) writeChange(c *change, changed *parsedObligation) {
	s.writeNumber(columnPayer, c.debtor)
	s.writeNumber(columnPayee, c.creditor)
	s.writeSymbol(columnStates, c.action)
	s.writeNumber(columnAmount, changed.amount)
	s.writeNumber(columnNettableChange, c.nettableChange)
	s.writeSizedText(changed.id, s.id)
	s.writeState(changed, &amountParts{}, true)
	s.id = changed.id
}

func (s *legSectionWriter) writeFlags(l *leg) {
	s.writeSymbol(columnStates, l.states)
	s.writeSymbol(columnPosition, l.position)
	s.writeSymbol(columnCause, l.cause)
}

func (s *legSectionWriter) writeBalances(l *leg, earlier *lockState, amount uint64) {
	payer := s.accounts.findAccount(l.payer, earlier.payerBalance)
	s.writeBalance(columnPayerBalance, l.payerBalance-payer.balance, amount)
	s.writeBalance(columnPayerReserved, l.payerReserved-payer.reserved, amount)
	payer.balance, payer.reserved = l.payerBalance, l.payerReserved
	payee := s.accounts.findAccount(l.payee, earlier.payeeBalance)
	s.writeBalance(columnPayeeBalance, l.payeeBalance-payee.balance, amount)
	payee.balance = l.payeeBalance
}

func (s *legSectionWriter) findPair(l *leg) *writtenPair {
	key, index := hashParties(l)
	pair := &s.pairs[index]
	if pair.key != key {
		*pair = writtenPair{key: key}
	}
	return pair
}

func (s *legSectionWriter) writeTerms(shared *terms, hopCount int) {
	s.writeDifference(columnNumber, shared.number, s.terms.number)
	s.writeNumber(columnAmount, shared.amount)
	s.writeDifference(columnTimeout, shared.timeoutMS, s.terms.timeoutMS)
	s.writeDifference(columnLockedAt, shared.lockedAtMS, s.terms.lockedAtMS)
	*(*[len(shared.ledgers)]byte)(s.stagedSymbols[columnLedgers][s.stagedCounts[columnLedgers]%stageSize:]) = shared.ledgers
	s.stagedCounts[columnLedgers] += uint32(hopCount)
	s.terms = *shared
}

// writeLock is the inverse of readLock.
func (s *legSectionWriter) writeLock(lock *parsedLeg, isNewSwap byte) {
	allocations := lock.getAllocations()
	s.reserveUnits(1 + len(allocations))
	s.writeFlags(&lock.leg)
	s.writeSymbol(columnIsNewSwap, isNewSwap)
	if isNewSwap != 0 {
		s.writeTerms(&lock.terms, lock.getHopCount())
	}
	s.writeGuess(columnPayer, lock.payer, lock.payer == s.payee)
	s.writeNumber(columnPayee, lock.payee)
	s.payee = lock.payee
	s.writeBalances(&lock.leg, &lockState{}, lock.amount)
	if !lock.isClaimed() {
		s.writeNumber(columnNettableChange, lock.nettableChange)
	}
	pair := s.findPair(&lock.leg)
	if pair.id.size > 0 {
		s.id = pair.id
	}
	for index := range allocations {
		allocation := &allocations[index]
		if index < len(allocations)-1 {
			s.writeNumber(columnAmount, allocation.amount)
		}
		isEqual := s.writeSizedText(allocation.id, s.id)
		if pair.id.size == 0 {
			isEqual = allocation.id.size == 0
		}
		if !isEqual {
			pair.parts = amountParts{}
		}
		s.writeState(allocation, &pair.parts, false)
		s.id, pair.id, pair.parts = allocation.id, allocation.id, allocation.parts
	}
}

// writeClaim is the inverse of readLockReference, readFlags and readClaim.
func (s *legSectionWriter) writeClaim(claim *parsedLeg, reference lockReference, locked *lockState) {
	allocations := claim.getAllocations()
	s.reserveUnits(1 + len(allocations))
	s.writeSymbol(columnDistance, reference.distance)
	s.writeDifference(columnLockIndex, reference.legIndex, uint64(s.nextLockIndexes[reference.distance]))
	s.nextLockIndexes[reference.distance] = uint32(reference.legIndex) + 1
	s.writeFlags(&claim.leg)
	s.writeBalances(&claim.leg, locked, claim.amount)
	pair := s.findPair(&claim.leg)
	for index := range allocations {
		allocation, earlier := &allocations[index], &locked.parts
		if getPrefixSize(s.data, allocation.id, pair.id) == max(allocation.id.size, pair.id.size) {
			earlier = &pair.parts
		}
		s.writeState(allocation, earlier, false)
		pair.id, pair.parts = allocation.id, allocation.parts
	}
}

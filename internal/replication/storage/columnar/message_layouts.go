package columnar

// Layout describes the data of a message block up to an offset. The layouts are stored formats. They mirror package
// wire as of version 7, but do not follow its changes: a block must always be decoded as it was encoded.
type Layout func(c *messageCodec, end int)

var (
	// RequestLayout is that of a pb.LogEntry that has only requests.
	RequestLayout Layout = func(c *messageCodec, end int) { c.codeFields(end, messageEntry) }
	// ItemLayout is that of a block of a stream's records, as package history encodes it.
	ItemLayout Layout = (*messageCodec).codeItems
)

// The columns of a message block. The values are stored. codeText takes three from each text's size on.
const (
	columnStructure column = iota
	columnMessageSize
	columnKind
	columnIsSameSwap
	columnIsSameSchedule
	columnSmallValue
	columnHopCount
	columnLedger
	columnLegIndex
	columnMoney
	columnAllocationAmount
	columnAllocationsSize
	columnDeadline
	columnWaitDeadline
	columnElapsed
	columnCycleSequence
	columnNameIndex
	columnIDIndex
	columnNameSize
	columnIDSize           = columnNameSize + 3
	columnSubmissionIDSize = columnIDSize + 3
	columnPostedIDSize     = columnSubmissionIDSize + 3
	// This does not compile if the columns exceed columnCount.
	_ = columnCount - (columnPostedIDSize + 3)
)

// The first bytes of package wire's batches.
const (
	formatCommands     = 1
	formatWrites       = 2
	formatSubmissions  = 5
	formatOutcomes     = 6
	formatClientWrites = 7
)

// IsOutcomeBatch reports whether data starts like the records that ItemLayout compresses well.
func IsOutcomeBatch(data []byte) bool { return len(data) > 0 && data[0] == formatOutcomes }

// predictions hold the last value of each field.
type predictions struct {
	// swap has a command's submission ID and terms, and schedule the end of its terms or of an outcome's.
	swap, schedule, submissionID, postedID span
	amount, deadlineMS, waitUntilMS        uint64
	// notAfterMS is indexed by whether a claim is a follow-up.
	notAfterMS                   [2]uint64
	submittedAtMS, elapsedMS     uint64
	sequence, valueDate, dueAtMS uint64
}

// messageKind names a protobuf message on the way to a batch.
type messageKind uint8

const (
	messageEntry messageKind = iota
	messageRequest
	messageDriverUpdate
)

// The first bytes of protobuf fields: the number, and 2 for a size and bytes.
const (
	wireTypeMask, wireTypeBytes = 7, 2

	tagRequests        = 4<<3 | wireTypeBytes
	tagPayload         = 2<<3 | wireTypeBytes
	tagSubmissionBatch = 1<<3 | wireTypeBytes
	tagDriverUpdate    = 3<<3 | wireTypeBytes
	tagReveals         = 2<<3 | wireTypeBytes
	tagSettled         = 4<<3 | wireTypeBytes
	tagRetired         = 6<<3 | wireTypeBytes
	tagAllocations     = 9<<3 | wireTypeBytes
)

func (c *messageCodec) codeFields(end int, kind messageKind) {
	for c.hasMore(end) {
		tag := c.codeSymbol(columnStructure)
		if tag >= 0x80 || tag&wireTypeMask != wireTypeBytes && tag&wireTypeMask != 0 {
			c.codeBytes(&c.opaque, end)
			return
		}
		if tag&wireTypeMask == 0 {
			c.codeUint(columnSmallValue, 0)
			continue
		}
		fieldEnd := min(c.codeSize(columnMessageSize), end)
		switch isUpdate := kind == messageDriverUpdate; {
		case kind == messageEntry && tag == tagRequests:
			c.codeFields(fieldEnd, messageRequest)
		case kind == messageRequest && tag == tagPayload:
			c.codePayload(fieldEnd)
		case isUpdate && (tag == tagReveals || tag == tagSettled || tag == tagRetired):
			for c.hasMore(fieldEnd) {
				c.codeNearUint(columnCycleSequence, &c.sequence)
			}
		case isUpdate && tag == tagAllocations:
			c.codeRevealAllocations(fieldEnd)
		}
		c.codeBytes(&c.opaque, fieldEnd)
	}
}

// codeItems skips the time and the cursor of each item, which S2 compresses.
func (c *messageCodec) codeItems(end int) {
	const timeBytes = 8
	for c.hasMore(end) {
		keySize, valueSize := c.codeUint(columnSmallValue, 0), c.codeUint(columnMessageSize, 0)
		c.codeBytes(&c.opaque, c.getEnd(timeBytes+keySize))
		c.codePayload(c.getEnd(valueSize))
	}
}

// codePayload codes a batch, or a pb.CoordinatorRequest that starts with submissions or with an update.
func (c *messageCodec) codePayload(end int) {
	if !c.hasMore(end) {
		return
	}
	switch c.codeSymbol(columnStructure) {
	case formatCommands:
		c.codeCommands(end)
	case formatClientWrites:
		const headerBytes = 1 + 8 + 1
		c.codeBytes(&c.opaque, c.getEnd(headerBytes))
		c.codeWrites(end)
	case formatWrites:
		c.codeWrites(end)
	case formatOutcomes:
		for c.hasMore(end) {
			c.codeOutcome()
		}
	case tagSubmissionBatch:
		// A pb.LedgerRequest has this tag too, but not the format.
		batchEnd := c.codeSize(columnMessageSize)
		for isBatch := c.codeSymbol(columnStructure) == formatSubmissions; isBatch && c.hasMore(batchEnd); {
			c.codeSubmission()
		}
	case tagDriverUpdate:
		c.codeFields(c.codeSize(columnMessageSize), messageDriverUpdate)
	}
	c.codeBytes(&c.opaque, end)
}

func (c *messageCodec) codeOpaqueString() { c.codeBytes(&c.opaque, c.codeSize(columnSmallValue)) }

func (c *messageCodec) codeSubmissionID() { c.codeText(columnSubmissionIDSize, &c.submissionID) }

// codeCommands stops at an unknown kind.
func (c *messageCodec) codeCommands(end int) {
	const (
		kindReserve, kindLock, kindClaim, kindCancel, kindDigest = 1, 2, 3, 4, 5
		kindMask, followUpShift, digestBytes                     = 7, 6, 8
	)
	for c.hasMore(end) {
		switch flags := c.codeSymbol(columnKind); flags & kindMask {
		case kindReserve:
			c.codeSwap()
			c.codeSymbol(columnLegIndex)
			c.codeNearUint(columnWaitDeadline, &c.waitUntilMS)
			c.codeName(&c.names)
			c.codeName(&c.names)
			c.codeAllocations(c.amount)
		case kindLock:
			c.codeSubmissionID()
			c.codeHash()
			c.codeSymbol(columnLegIndex)
		case kindClaim:
			c.codeSubmissionID()
			c.codeHash()
			c.codeNearUint(columnDeadline, &c.notAfterMS[flags>>followUpShift&1])
		case kindCancel:
			c.codeSwap()
			c.codeSymbol(columnSmallValue)
		case kindDigest:
			c.codeBytes(&c.raw, c.getEnd(digestBytes))
		default:
			return
		}
	}
}

// codeSwap codes a submission ID and terms.
func (c *messageCodec) codeSwap() {
	if c.codeRepetition(columnIsSameSwap, c.swap) {
		return
	}
	start := c.offset
	c.codeSubmissionID()
	c.codeHash()
	c.codeSymbol(columnWaitDeadline) // The attempt is nearly always 0, like this column's other symbols.
	c.codeSymbols(columnLedger, c.codeSymbol(columnHopCount))
	c.amount = c.codeUint(columnMoney, c.amount)
	c.codeNearUint(columnDeadline, &c.deadlineMS)
	c.codeSchedule(3) // The stagger, the lease and the business date.
	c.swap = c.getSpanSince(start)
}

// codeSchedule codes fieldCount varints that seldom change.
func (c *messageCodec) codeSchedule(fieldCount int) {
	if c.codeRepetition(columnIsSameSchedule, c.schedule) {
		return
	}
	start := c.offset
	for range fieldCount {
		c.codeUint(columnElapsed, 0)
	}
	c.schedule = c.getSpanSince(start)
}

// codeAllocations codes those of one leg, and returns their sum, which is expected to be amount.
func (c *messageCodec) codeAllocations(amount uint64) (sum uint64) {
	for end := c.codeAllocationsSize(); c.hasMore(end); {
		c.codeName(&c.obligationIDs)
		sum += c.codeUint(columnAllocationAmount, amount-sum)
	}
	return sum
}

// codeAllocationsSize is codeSize for sizes that have few distinct values, and nearly always one byte.
func (c *messageCodec) codeAllocationsSize() (end int) {
	size := uint64(c.codeSymbol(columnAllocationsSize))
	if size >= 0x80 {
		size = size&0x7f | c.codeUint(columnSmallValue, 0)<<7
	}
	return c.getEnd(size)
}

func (c *messageCodec) codeRevealAllocations(end int) {
	for c.hasMore(end) {
		var amount uint64
		for range c.codeSymbol(columnHopCount) {
			amount = c.codeAllocations(amount)
		}
	}
}

func (c *messageCodec) codeSubmission() {
	c.codeSubmissionID()
	c.amount = c.codeUint(columnMoney, c.amount)
	c.codeNearUint(columnWaitDeadline, &c.waitUntilMS)
	c.codeSymbol(columnLegIndex) // Whether it may wait.
	for range c.codeSymbol(columnHopCount) {
		c.codeSymbol(columnLedger)
		c.codeName(&c.names)
		c.codeAllocations(c.amount)
	}
}

func (c *messageCodec) codeOutcome() {
	const statusBytes = 3 // The status, the reason and the blocking leg.
	if start := c.offset; !c.codeRepetition(columnIsSameSwap, c.swap) {
		c.codeBytes(&c.opaque, c.getEnd(statusBytes))
		c.swap = c.getSpanSince(start)
	}
	c.codeSymbol(columnKind) // The legs that are set off.
	c.codeHash()
	c.codeBytes(&c.raw, c.codeSize(columnSmallValue))
	c.codeNearUint(columnCycleSequence, &c.submittedAtMS)
	c.codeNearUint(columnElapsed, &c.elapsedMS)
	c.codeNearUint(columnDeadline, &c.deadlineMS)
	c.codeSchedule(2) // The stagger and the business date.
	c.codeSubmission()
}

// codeWrites stops at an unknown kind.
func (c *messageCodec) codeWrites(end int) {
	const kindPost, kindCommand, kindPostWithAttributes, extensionFlag = 1, 2, 3, 1 << 32
	c.codeName(&c.obligationIDs) // The actor's subject and token.
	c.codeName(&c.obligationIDs)
	for c.hasMore(end) {
		kind := c.codeSymbol(columnKind)
		if kind == kindCommand {
			c.codeOpaqueString()
			continue
		} else if kind != kindPost && kind != kindPostWithAttributes {
			return
		}
		c.codeName(&c.names)
		c.codeText(columnPostedIDSize, &c.postedID)
		c.codeName(&c.names)
		c.amount = c.codeUint(columnMoney, c.amount)
		c.codeUint(columnWaitDeadline, 0) // The attempt.
		if kind == kindPostWithAttributes {
			c.codeNearUint(columnElapsed, &c.valueDate)
			c.codeNearUint(columnCycleSequence, &c.dueAtMS)
			c.codeOpaqueString()
			c.codeOpaqueString()
			if c.valueDate&extensionFlag != 0 {
				c.codeOpaqueString()
			}
		}
	}
}

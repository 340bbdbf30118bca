// Package journal defines a ledger's history: one compact batch of records for
// each log entry that changes something, and the indexes into these batches.
// Public events, statements, closed obligations and claimed swaps are all
// derived from it on read. It performs no I/O.
//
// A batch is a format byte, a Header and records. A record is its Kind, the size
// of its body, and the body, which starts with the numbers of its accounts. A
// batch depends on no other, except for the names of those accounts.
package journal

import (
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// formatBatch is the first byte of a batch.
const formatBatch = 2

// Kind selects the body of a record. The values are stored.
type Kind uint8

const (
	// KindObligation has an ObligationChange.
	KindObligation Kind = iota + 1
	// KindLeg has a Leg.
	KindLeg
	// KindTransfer has a Transfer.
	KindTransfer
	// KindPair has a pair's nettable amount. It occurs only in an open state.
	KindPair
	// KindAccount has an Account.
	KindAccount
	// KindAccountOpened has the name of a new account. It precedes the account's other records.
	KindAccountOpened
	// KindPaused tells whether the ledger accepts new cycles.
	KindPaused

	// These kinds set values that the following records of the batch share. Reader consumes them.
	kindPrefix
	kindSchedule
	kindActor
	kindTime

	// KindEvent has an encoded pb.LedgerEvent without its time and actor. It serves the rare kinds of event.
	KindEvent
	// KindLookahead has a Lookahead.
	KindLookahead
)

// These kinds occur only in the result of ReduceBatch, and are never stored.
const (
	// KindLegChange has a LegChange, and then the strings of Reader.ListEndedIDs.
	KindLegChange Kind = iota + 64
	// KindPost has the change of a pair's nettable amount, which Reader.DecodePost returns.
	KindPost
)

// NoAccount is the account number of a record that has no such party.
const NoAccount = 1<<32 - 1

// Lookahead tells a finder that legs from Debtor to Creditor may sum to Amount more than one leg can carry. The ledger
// can grant them in any order, if none exceeds MaxLegAmount. It replaces the pair's previous Lookahead.
type Lookahead struct {
	Debtor, Creditor     uint32
	Amount, MaxLegAmount int64
}

// Header describes a batch.
type Header struct {
	TimeMS int64
	// PreviousCursor is that of the preceding batch with a public event, or 0.
	PreviousCursor uint64
	// EscrowTotal is the sum of all escrows after the batch.
	EscrowTotal int64
	// BaseSequence is the value from which the records count obligations' sequences.
	BaseSequence uint64
	// OpenObligationCount is the number after the batch.
	OpenObligationCount uint32
	// AccountCount and NameChecksum identify the NameTable after the batch.
	AccountCount, NameChecksum uint32
}

// Actor is the token with which a client made a write. It is zero for the cluster's own writes.
type Actor = wire.Actor

// Obligation is the state of a debt after a record. pb.Obligation documents the fields.
type Obligation struct {
	ID                       string
	Amount, Pending, Settled int64
	// PreviousPaymentCursor is that of the last payment before this record, or 0.
	// A record stores it only if it pays or closes the obligation.
	PreviousPaymentCursor uint64
	IsClosed              bool

	// A Leg stores the remaining fields only if IsClosed.
	CancelRequested, IsHeldByDebtor, IsHeldByCreditor bool
	Sequence                                          uint64
	PostedAmount, PostedAtMS, Cancelled               int64
	wire.Attributes
}

// ObligationChange is a change of an obligation outside any cycle.
type ObligationChange struct {
	Debtor, Creditor uint32
	// Action is UNSPECIFIED for a change that has no public event.
	Action     pb.ObligationAction
	Obligation Obligation
	// NettableChange is the change of what one leg from the debtor to the creditor can carry.
	NettableChange int64
	Operator       string
	// Paid is the amount of a direct payment, or 0. A Transfer record moves its cash.
	Paid int64
}

// Allocation is the part of a leg that pays one obligation.
type Allocation struct {
	Amount     int64
	Obligation Obligation
}

// Leg is a leg's transition. pb.LegEvent and pb.LegStatus document the fields.
type Leg struct {
	Payer, Payee uint32
	// Reader.DecodeLeg leaves out Terms.SubmissionID, and Terms.Hashlock if the leg is CLAIMED.
	Terms wire.Terms
	// Submission is Terms.SubmissionID in parts. Only a Reader sets it.
	Submission SubmissionID
	// Secret is stored only if the leg is CLAIMED, so a rejected secret never is (S4).
	Secret               wire.Hash
	State, PreviousState pb.LegState
	Cause                pb.ReleaseCause
	Reason               pb.RefusalReason
	LegIndex             uint8
	// IsCredited is true if the payee's balance received Terms.Amount.
	SetOff, AwaitsPayer, IsCredited bool
	// LockedAtMS is 0 if the leg was never locked. A leg is released at the time of its record.
	LockedAtMS                                int64
	AwaitedLedgers                            wire.LedgerSet
	PayerBalance, PayerReserved, PayeeBalance int64
	// NettableChange is as in ObligationChange. It is 0 if the leg is CLAIMED.
	NettableChange int64
	// Allocations sum to Terms.Amount. Reader.DecodeAllocations sets them.
	Allocations []Allocation
}

// Transfer is a payment outside any cycle. pb.TransferEvent documents the fields.
type Transfer struct {
	Payer, Payee                       uint32
	RequestID, ObligationID            string
	Amount, PayerBalance, PayeeBalance int64
	// These are stored as a last byte of flags, unless both are false.
	SetOff, IsReturn bool
}

// The flags of a transfer.
const flagTransferSetOff, flagTransferReturn = 1, 2

// Account is the state of an account. pb.Account and pb.LockRecord document the fields.
type Account struct {
	Number                                 uint32
	Balance, Reserved, Escrowed, EscrowCap int64
	SelfLocking, Suspended                 bool
	HasLockRecord, Unresponsive            bool
	MissCount                              uint32
	MissedAtMS                             int64
	// EarlierMisses occurs only in an open state.
	EarlierMisses swap.EarlierMisses
	// IsResumed marks the record of an operator's resumption, which also ends the back-offs that only finders know.
	IsResumed bool
	// IsProviderLimitSet occurs only in an event.
	IsProviderLimitSet bool
	// Settings is the encoded pb.AccountSettings.
	Settings string
}

// schedule holds the terms that consecutive legs usually share.
type schedule struct {
	staggerMS, leaseGapMS int64
	businessDate          uint32
	refundGuard           bool
}

// An obligation's flags. The two amount codes are zero, the reference amount, or a value that follows.
const (
	codeZero, codeReference, codeExplicit, codeMask = 0, 1, 2, 3
	pendingShift, settledShift, freeShift           = 0, 2, 4
	flagClosed                                      = 1 << 6
	// flagObligationExtra announces a byte of extra flags.
	flagObligationExtra = 1 << 7
)

// An obligation's extra flags.
const (
	flagPreviousPayment = 1 << iota
	flagAmended
	flagCancelRequested
	flagHeldByDebtor
	flagHeldByCreditor
	flagAttributes
)

// A leg starts with three bytes of bit fields.
const (
	// The first has the state, the previous state and these flags.
	stateMask, previousStateShift = 7, 3
	flagSetOff, flagCredited      = 1 << 6, 1 << 7
	// The second has the leg index, the hop count less one, and these flags.
	indexMask, hopCountShift = 7, 3
	flagLockedNow            = 1 << 6
	// flagLegExtra announces the attempt, the reason, awaits_payer and the awaited ledgers.
	flagLegExtra = 1 << 7
	// The third has the cause, and the number of allocations up to maxShortCount.
	causeMask, countShift, maxShortCount = 7, 3, 31
)

// The flags of an account and of an obligation's change.
const (
	flagSelfLocking = 1 << iota
	flagSuspended
	flagLockRecord
	flagUnresponsive
	flagResumed
	flagSettings
	flagProviderLimitSet

	actionMask, flagChangeExtra = 0x7f, 1 << 7
)

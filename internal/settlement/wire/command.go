package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Terms is the flat form of pb.SwapTerms.
type Terms struct {
	Hashlock                                        Hash
	SubmissionID                                    string
	Amount, FirstTimeoutMS, StaggerMS, LeaseUntilMS int64
	// BusinessDate counts days from 1970-01-01. It is 0 if the cycle has none.
	BusinessDate uint32
	// Ledgers has the ledger of each leg, and zeros from index HopCount on.
	Ledgers           [swap.MaxHops]uint8
	HopCount, Attempt uint8
	RefundGuard       bool
}

// GetLedgers returns the ledger of each leg.
func (t *Terms) GetLedgers() []uint8 { return t.Ledgers[:t.HopCount] }

// GetLegTimeoutMS is swap.GetLegTimeoutMS.
func (t *Terms) GetLegTimeoutMS(legIndex int) int64 {
	return t.FirstTimeoutMS + int64(int(t.HopCount)-1-legIndex)*t.StaggerMS
}

// BuildMessage returns a copy of the terms.
func (t *Terms) BuildMessage() *pb.SwapTerms {
	message := &pb.SwapTerms{
		Hashlock: slices.Clone(t.Hashlock[:]), SubmissionId: strings.Clone(t.SubmissionID), Attempt: uint32(t.Attempt),
		Amount: t.Amount, FirstTimeoutMs: t.FirstTimeoutMS, StaggerMs: t.StaggerMS, LeaseUntilMs: t.LeaseUntilMS,
		RefundGuard: t.RefundGuard, BusinessDate: t.BusinessDate,
	}
	for _, ledger := range t.GetLedgers() {
		message.Ledgers = append(message.Ledgers, uint32(ledger))
	}
	return message
}

// ConvertTerms returns the flat form of message, which must pass swap.ValidateTerms.
func ConvertTerms(message *pb.SwapTerms) Terms {
	terms := Terms{
		Hashlock: Hash(message.Hashlock), SubmissionID: message.SubmissionId, Attempt: uint8(message.Attempt),
		Amount: message.Amount, FirstTimeoutMS: message.FirstTimeoutMs, StaggerMS: message.StaggerMs,
		LeaseUntilMS: message.LeaseUntilMs, RefundGuard: message.RefundGuard, HopCount: uint8(len(message.Ledgers)),
		BusinessDate: message.BusinessDate,
	}
	for index, ledger := range message.Ledgers {
		terms.Ledgers[index] = uint8(ledger)
	}
	return terms
}

// CommandKind selects the fields of a Command.
type CommandKind uint8

// Lock and Claim correspond to pb.LockCommand and pb.ClaimCommand. The values are stored in Raft logs.
const (
	CommandReserve CommandKind = iota + 1
	CommandLock
	CommandClaim
	CommandCancel
	// commandWithDigest is the encoded kind of a command with a Digest. The digest and the actual kind follow it.
	commandWithDigest
)

// Command is a shard's command to a ledger. The fields of other kinds are zero after decoding.
type Command struct {
	Kind CommandKind
	// Terms is complete for Reserve and Cancel. Lock has Hashlock and SubmissionID, and Claim has SubmissionID.
	Terms Terms
	// LegIndex belongs to Reserve and Lock.
	LegIndex uint8
	// Digest belongs to Reserve and Cancel. It is Submission.ComputeMarkerDigest for a client's cycle on a ledger
	// of machine.VersionContentKeys, and otherwise 0.
	Digest uint64

	// Reserve.
	Payer, Payee string
	Allocations  Allocations
	// WaitUntilMS queues the leg until then if other cycles hold the shortfall. With 0, contention refuses it at once.
	WaitUntilMS int64
	// Lock also locks the leg when it is granted, if the payer has a mandate.
	SetOff, Lock bool

	// Claim.
	Secret     Hash
	NotAfterMS int64
	FollowUp   bool

	// Cancel.
	Reason pb.RefusalReason
	// Superseded is true if another attempt follows. Otherwise, before the first timeout, the ledger records a refusal.
	Superseded bool
	// HasAllLocks is true if the shard has logged REVEAL or derived REFUNDED.
	// It is encoded as flagLock, which earlier releases ignore here.
	HasAllLocks bool
}

// The first byte of a command has its kind and these flags.
const (
	commandKindMask = 7
	flagRefundGuard = 1 << (iota + 2)
	flagSetOff
	flagLock
	flagFollowUp
	flagSuperseded
)

// IsCommandBatch tells a batch of swap commands from a ledger's other requests.
func IsCommandBatch(payload []byte) bool {
	return len(payload) > 0 && payload[0] == formatCommands
}

// AppendCommand adds command to batch, which is empty or a result of this function.
func AppendCommand(batch []byte, command *Command) []byte {
	terms := &command.Terms
	batch = startBatch(batch, formatCommands)
	if command.Digest != 0 {
		batch = binary.LittleEndian.AppendUint64(append(batch, byte(commandWithDigest)), command.Digest)
	}
	batch = append(batch, byte(command.Kind)|
		flat.SelectFlag(terms.RefundGuard, flagRefundGuard)|
		flat.SelectFlag(command.SetOff, flagSetOff)|flat.SelectFlag(command.Lock || command.HasAllLocks, flagLock)|
		flat.SelectFlag(command.FollowUp, flagFollowUp)|flat.SelectFlag(command.Superseded, flagSuperseded))
	batch = appendBytes(batch, terms.SubmissionID)
	switch command.Kind {
	case CommandReserve:
		batch = appendInt(append(appendTerms(batch, terms), command.LegIndex), command.WaitUntilMS)
		return appendBytes(appendBytes(appendBytes(batch, command.Payer), command.Payee), command.Allocations)
	case CommandLock:
		return append(append(batch, terms.Hashlock[:]...), command.LegIndex)
	case CommandClaim:
		return appendInt(append(batch, command.Secret[:]...), command.NotAfterMS)
	default:
		return append(appendTerms(batch, terms), byte(command.Reason))
	}
}

func appendTerms(buffer []byte, terms *Terms) []byte {
	buffer = append(append(append(buffer, terms.Hashlock[:]...), terms.Attempt, terms.HopCount), terms.GetLedgers()...)
	buffer = appendInt(appendInt(appendInt(buffer, terms.Amount), terms.FirstTimeoutMS), terms.StaggerMS)
	return appendInt(appendInt(buffer, terms.FirstTimeoutMS-terms.LeaseUntilMS), int64(terms.BusinessDate))
}

func (d *decoder) readTerms(terms *Terms) {
	d.readHash(&terms.Hashlock)
	terms.Attempt, terms.HopCount = d.ReadUint8(), d.readCount("hop_count", swap.MaxHops)
	copy(terms.Ledgers[:], d.ReadFixed(uint64(terms.HopCount)))
	terms.Amount, terms.FirstTimeoutMS, terms.StaggerMS = d.ReadInt(), d.ReadInt(), d.ReadInt()
	terms.LeaseUntilMS, terms.BusinessDate = terms.FirstTimeoutMS-d.ReadInt(), uint32(d.ReadUint())
}

// CommandReader decodes a batch of commands. It checks the structure, not the values.
type CommandReader struct{ decoder }

// NewCommandReader returns a reader at the first command of batch.
func NewCommandReader(batch []byte) CommandReader {
	return CommandReader{newDecoder(batch, formatCommands)}
}

// ReadCommand overwrites command with the next one. It returns false at the end or after an error.
func (r *CommandReader) ReadCommand(command *Command) bool {
	if !r.HasMore() {
		return false
	}
	flags, terms := r.ReadUint8(), &command.Terms
	*command = Command{}
	if CommandKind(flags) == commandWithDigest {
		flags = r.readDigest(command)
	}
	command.Kind, terms.RefundGuard = CommandKind(flags&commandKindMask), flags&flagRefundGuard != 0
	terms.SubmissionID = r.ReadString()
	switch command.Kind {
	case CommandReserve:
		r.readTerms(terms)
		command.SetOff, command.Lock = flags&flagSetOff != 0, flags&flagLock != 0
		command.LegIndex, command.WaitUntilMS = r.ReadUint8(), r.ReadInt()
		command.Payer, command.Payee, command.Allocations = r.ReadString(), r.ReadString(), r.ReadBytes()
	case CommandLock:
		r.readHash(&terms.Hashlock)
		command.LegIndex = r.ReadUint8()
	case CommandClaim:
		r.readHash(&command.Secret)
		command.NotAfterMS, command.FollowUp = r.ReadInt(), flags&flagFollowUp != 0
	case CommandCancel:
		r.readTerms(terms)
		command.Reason, command.Superseded = pb.RefusalReason(r.ReadUint8()), flags&flagSuperseded != 0
		command.HasAllLocks = flags&flagLock != 0
	default:
		r.setError(fmt.Errorf("command has kind=%d, expected %d to %d", command.Kind, CommandReserve, CommandCancel))
	}
	return !r.IsMalformed()
}

// readDigest sets command.Digest, and returns the first byte of the command itself, or 0 if the digest is malformed.
func (r *CommandReader) readDigest(command *Command) (flags uint8) {
	if encoded := r.ReadFixed(8); len(encoded) == 8 {
		command.Digest = binary.LittleEndian.Uint64(encoded)
	}
	if command.Digest == 0 {
		return 0
	}
	return r.ReadUint8()
}

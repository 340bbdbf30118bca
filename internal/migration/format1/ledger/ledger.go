// Package ledger replays a ledger's log entries of format 1 by the rules under
// which they were acknowledged. Its behaviour never changes.
package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
	"github.com/cervane/cervane/internal/replication/machine"
)

// Config identifies a ledger. It must be equal on all its replicas.
type Config struct {
	ID          uint32
	LedgerCount int
	// ClusterID tells a snapshot of this cluster from a backup of another.
	ClusterID string
}

// Ledger is not safe for concurrent use.
type Ledger struct {
	config Config
	timeMS int64
	cursor uint64
	paused bool
	// resumeAtMS is the end of a leased pause, or 0.
	resumeAtMS int64
	totals     totals

	accounts    accountTable
	obligations obligationTable
	// submissions holds those with an open leg, and those that the current request has loaded.
	submissions map[string]*submission
	swaps       map[hashlock]*swapState
	timers      timerHeap
	// heldSwaps have a timed-out escrow that the refund guard has not released.
	heldSwaps     map[*swapState]struct{}
	queueSequence uint64
	// peers is indexed by ledger ID.
	peers         []peer
	revokedTokens []*pb.RevokedToken
	output        *outputWriter

	// The remaining fields are valid only during Apply.
	history machine.History
	// notify is true while leg transitions are not the answer to a coordinator's command.
	notify             bool
	changedQueues      []*account
	touchedSubmissions []*submission
	key                []byte
}

// totals are maintained incrementally, so that a status query takes constant time.
type totals struct {
	balance, escrow, reserved int64
	// legCounts is indexed by state. Open states count current legs, the others all since genesis.
	legCounts                 [pb.LegState_LEG_STATE_REFUSED + 1]uint64
	overdueLegCount           uint64
	dischargedObligationCount uint64
}

// New returns a ledger at genesis, when the issuer holds the whole supply.
func New(config Config) *Ledger {
	l := newEmpty(config)
	l.addToBalance(l.accounts.findOrCreate(swap.Issuer), swap.Supply)
	return l
}

func newEmpty(config Config) *Ledger {
	return &Ledger{
		config:      config,
		accounts:    accountTable{byName: map[string]*account{}},
		obligations: obligationTable{open: map[obligationKey]*obligation{}},
		output:      &outputWriter{},
		submissions: map[string]*submission{},
		swaps:       map[hashlock]*swapState{},
		heldSwaps:   map[*swapState]struct{}{},
		peers:       make([]peer, config.LedgerCount+1),
	}
}

// Apply fires the timeouts up to the entry's time, then executes its requests.
func (l *Ledger) Apply(entry *machine.Entry, history machine.History) {
	l.history, l.cursor = history, entry.Index
	l.advanceTime(entry.TimeMS)
	l.expirePauseLease()
	l.finishStep()

	for _, request := range entry.Requests {
		l.applyRequest(request)
		l.finishStep()
	}
	l.flushOutput()
	l.history = nil
}

// finishStep does the work that is cheaper once for many commands than after each.
func (l *Ledger) finishStep() {
	l.notify = true
	l.recheckQueues()
	l.archiveSubmissions()
}

func (l *Ledger) applyRequest(request machine.Request) {
	var decoded pb.LedgerRequest
	if err := proto.Unmarshal(request.Payload, &decoded); err != nil {
		return
	}
	l.notify = request.Caller != machine.RoleCoordinator
	for _, command := range decoded.Commands {
		l.applyCommand(request.Caller, command)
	}
}

func (l *Ledger) applyCommand(caller machine.Role, command *pb.LedgerCommand) *pb.LedgerResult {
	if !isAllowed(caller, command) {
		return newRejection(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "role=%d may not send %T", caller, command.Kind)
	}
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Post:
		return l.postObligation(kind.Post)
	case *pb.LedgerCommand_Amend:
		return l.applyOnce(kind.Amend.Debtor, kind.Amend.RequestId, command,
			func() *pb.LedgerResult { return l.amendObligation(kind.Amend) })
	case *pb.LedgerCommand_CancelObligation:
		return l.applyOnce(kind.CancelObligation.Debtor, kind.CancelObligation.RequestId, command,
			func() *pb.LedgerResult { return l.cancelObligation(kind.CancelObligation) })
	case *pb.LedgerCommand_Transfer:
		return l.applyOnce(kind.Transfer.Payer, kind.Transfer.RequestId, command,
			func() *pb.LedgerResult { return l.transferFunds(kind.Transfer) })
	case *pb.LedgerCommand_ConfigureAccount:
		return l.applyOnce(kind.ConfigureAccount.Participant, kind.ConfigureAccount.RequestId, command,
			func() *pb.LedgerResult { return l.configureAccount(kind.ConfigureAccount) })
	case *pb.LedgerCommand_SetPaused:
		return l.applyOnce(swap.Issuer, kind.SetPaused.RequestId, command,
			func() *pb.LedgerResult { return l.changePause(kind.SetPaused) })
	case *pb.LedgerCommand_RevokeToken:
		return l.revokeToken(kind.RevokeToken)
	case *pb.LedgerCommand_Abandon:
		return l.abandonSubmission(kind.Abandon)
	case *pb.LedgerCommand_Reserve:
		return l.reserveLeg(kind.Reserve)
	case *pb.LedgerCommand_Lock:
		return l.applyLock(caller, kind.Lock)
	case *pb.LedgerCommand_Claim:
		return l.claimSwap(kind.Claim)
	case *pb.LedgerCommand_CancelSwap:
		return l.cancelSwap(kind.CancelSwap)
	case *pb.LedgerCommand_Relay:
		return l.relayReveals(kind.Relay)
	default:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
	}
}

func isAllowed(caller machine.Role, command *pb.LedgerCommand) bool {
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Reserve, *pb.LedgerCommand_CancelSwap:
		return caller == machine.RoleCoordinator
	case *pb.LedgerCommand_Lock:
		return caller == machine.RoleCoordinator || caller == machine.RoleGateway
	case *pb.LedgerCommand_Claim:
		return caller == machine.RoleCoordinator || caller == machine.RoleGateway && !kind.Claim.FollowUp
	case *pb.LedgerCommand_Relay:
		return caller == machine.RoleSelf
	default:
		return caller == machine.RoleGateway
	}
}

// accepted is the result of a command that has nothing to report. It is never modified.
var accepted = &pb.LedgerResult{}

func newRejection(code pb.ErrorCode, format string, arguments ...any) *pb.LedgerResult {
	return &pb.LedgerResult{Error: pb.NewError(code, format, arguments...)}
}

// reportLegs returns a result with the statuses of legs. The next call overwrites it.
func (l *Ledger) reportLegs(isDuplicate bool, err *pb.Error, legs ...*leg) *pb.LedgerResult {
	out := l.output
	out.resultLegs = resizeMessages(out.resultLegs, len(legs))
	for index, source := range legs {
		source.fillStatus(out.resultLegs[index])
	}
	out.result = pb.LedgerResult{Error: err, Duplicate: isDuplicate, Legs: out.resultLegs}
	return &out.result
}

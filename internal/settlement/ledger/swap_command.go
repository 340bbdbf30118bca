package ledger

import (
	"crypto/sha256"
	"math"
	"math/bits"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// swapResult is the answer to a swap command. It reports one leg, every leg of a swap, or none.
//
// It has at most four fields, so that the compiler keeps it in registers.
type swapResult struct {
	err  *pb.Error
	leg  *swaps.Leg
	swap *swaps.Swap
	swapVerdict
}

type swapVerdict struct {
	refusal     pb.RefusalReason
	isDuplicate bool
	// mayHaveLostClaim is that of wire.Result.
	mayHaveLostClaim bool
	// endedLegs has a bit for the index of each leg that a tombstone reports as CLAIMED.
	endedLegs uint8
}

func rejectSwapCommand(code pb.ErrorCode, format string, arguments ...any) swapResult {
	return swapResult{err: pb.NewError(code, format, arguments...)}
}

// repeatClaimedLegs answers a shard's repeated Reserve or Claim of a swap that has ended.
func repeatClaimedLegs(claimedLegs uint8) swapResult {
	return swapResult{swapVerdict: swapVerdict{isDuplicate: true, endedLegs: claimedLegs}}
}

// listReportedLegs appends the legs of result to legs.
func (l *Ledger) listReportedLegs(result swapResult, legs []*swaps.Leg) []*swaps.Leg {
	if result.leg != nil {
		return append(legs, result.leg)
	}
	if result.swap != nil {
		for reported := range l.swaps.ReadLegs(result.swap) {
			legs = append(legs, reported)
		}
	}
	return legs
}

// applySwapCommand executes a shard's command. previousLeg is the result of the preceding one, or nil.
func (l *Ledger) applySwapCommand(command *preparedCommand, previousLeg *swaps.Leg) swapResult {
	switch command.Kind {
	case wire.CommandReserve:
		return l.reserveLeg(command, previousLeg)
	case wire.CommandLock:
		return l.applyLock(&command.Command, false)
	case wire.CommandClaim:
		return l.applyShardClaim(&command.Command)
	default:
		return l.cancelSwap(&command.Command)
	}
}

// applyCommandBatch executes a shard's batch, and adds its results to response unless that is nil.
// A malformed command ends the batch, so the shard gets fewer results than it expects.
func (l *Ledger) applyCommandBatch(requestIndex int, request machine.Request, response *draftResponse) {
	if response != nil {
		response.draft = wire.StartResults(make([]byte, 0, len(request.Payload)/3), l.timeMS)
	}
	if !l.isAllowed(request.Caller, swapCommandBatch{}) {
		if response != nil {
			response.draft = wire.AppendResult(response.draft,
				wire.Result{ErrorCode: pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED})
		}
		return
	}
	for reader := newChunkReader(requestIndex, request.Payload); !reader.isFinished; {
		l.applyCommands(l.readChunk(&reader), response)
	}
	l.finishBatch()
}

func (l *Ledger) applyCommands(chunk *preparedChunk, response *draftResponse) {
	commands := chunk.commands
	var previousLeg *swaps.Leg
	l.runPrefetched(len(commands), func(first, end int) { l.startCommands(commands, first, end) }, func(index int) {
		l.probe = l.getProbe(chunk, index)
		result := l.applySwapCommand(&commands[index], previousLeg)
		l.probe, previousLeg = nil, result.leg
		if response != nil {
			l.appendResult(response, result)
		}
		if (index+1)%commandsPerCleanup == 0 {
			previousLeg = nil
			l.finishBatch()
		}
	})
}

func appendClaimedLegs(response []byte, claimedLegs uint8) []byte {
	response = wire.AppendResult(response, wire.Result{Duplicate: true, LegCount: uint8(bits.OnesCount8(claimedLegs))})
	for ; claimedLegs != 0; claimedLegs &= claimedLegs - 1 {
		status := wire.LegStatus{State: pb.LegClaimed, LegIndex: uint8(bits.TrailingZeros8(claimedLegs))}
		response = wire.AppendLegStatus(response, &status)
	}
	return response
}

func (l *Ledger) appendResult(response *draftResponse, result swapResult) {
	if result.endedLegs != 0 {
		response.draft = appendClaimedLegs(response.draft, result.endedLegs)
		return
	}
	if result.err == errClaimedInJournal {
		// A shard takes a reservation or a lock without any leg for refused. It ignores a leg without a state.
		response.draft = wire.AppendResult(response.draft, wire.Result{ErrorCode: result.err.Code, LegCount: 1})
		response.draft = wire.AppendLegStatus(response.draft, &wire.LegStatus{})
		return
	}
	legs := l.listReportedLegs(result, make([]*swaps.Leg, 0, swap.MaxHops))
	response.draft = wire.AppendResult(response.draft, wire.Result{
		ErrorCode: result.err.GetCode(), Refusal: result.refusal, Duplicate: result.isDuplicate,
		MayHaveLostClaim: result.mayHaveLostClaim, LegCount: uint8(len(legs)),
	})
	for _, reported := range legs {
		l.appendLegStatus(response, reported)
	}
}

func (l *Ledger) describeResult(result swapResult) *pb.LedgerResult {
	described := &pb.LedgerResult{Error: result.err, Duplicate: result.isDuplicate, Refusal: result.refusal}
	for _, reported := range l.listReportedLegs(result, nil) {
		described.Legs = append(described.Legs, reported.BuildStatus())
	}
	for legs := result.endedLegs; legs != 0; legs &= legs - 1 {
		status := &pb.LegStatus{LegIndex: uint32(bits.TrailingZeros8(legs)), State: pb.LegClaimed}
		described.Legs = append(described.Legs, status)
	}
	return described
}

func convertLegIndex(legIndex uint32) uint8 { return uint8(min(legIndex, math.MaxUint8)) }

func (l *Ledger) applyLockMessage(message *pb.LockCommand, isPayer bool) swapResult {
	command := wire.Command{LegIndex: convertLegIndex(message.LegIndex), Payer: message.Payer}
	if len(message.Hashlock) == swap.SecretSize {
		command.Terms = wire.Terms{Hashlock: wire.Hash(message.Hashlock), SubmissionID: message.SubmissionId}
	}
	return l.applyLock(&command, isPayer)
}

func (l *Ledger) applyClaimMessage(message *pb.ClaimCommand) swapResult {
	if len(message.Secret) != swap.SecretSize {
		return rejectSwapCommand(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"secret has %d bytes, expected %d", len(message.Secret), swap.SecretSize)
	}
	hashlock := sha256.Sum256(message.Secret)
	state := l.findSwap(&hashlock, message.SubmissionId)
	if state == nil && message.SubmissionId != "" && l.version >= machine.VersionKeyedLookups {
		if claimedLegs := l.tombstones.FindClaimedLegs(&hashlock); claimedLegs != 0 {
			return repeatClaimedLegs(claimedLegs)
		}
	}
	if state != nil && message.SubmissionId == "" && l.version >= machine.VersionIndexedClaims {
		// A repetition has nothing else to find the ended swap by.
		l.indexHashlock(state)
	}
	return l.claimSwap(state,
		&wire.Command{Secret: wire.Hash(message.Secret), NotAfterMS: message.NotAfterMs, FollowUp: message.FollowUp})
}

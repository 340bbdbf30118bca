package ledger

import (
	"crypto/sha256"
	"math"
	"math/bits"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// swapResult is the answer to a swap command. It reports one leg, every leg of a swap, or none.
type swapResult struct {
	err         *pb.Error
	leg         *leg
	swap        *swapState
	refusal     pb.RefusalReason
	isDuplicate bool
}

func rejectSwapCommand(code pb.ErrorCode, format string, arguments ...any) swapResult {
	return swapResult{err: pb.NewError(code, format, arguments...)}
}

// listReportedLegs appends the legs of result to legs.
func (l *Ledger) listReportedLegs(result *swapResult, legs []*leg) []*leg {
	if result.leg != nil {
		return append(legs, result.leg)
	}
	if result.swap != nil {
		for reported := range l.swaps.listLegs(result.swap) {
			legs = append(legs, reported)
		}
	}
	return legs
}

// applySwapCommand executes a shard's command. A Claim has the hashlock of its secret in its terms.
func (l *Ledger) applySwapCommand(command *wire.Command) swapResult {
	switch command.Kind {
	case wire.CommandReserve:
		return l.reserveLeg(command)
	case wire.CommandLock:
		return l.applyLock(command, false)
	case wire.CommandClaim:
		return l.claimSwap(command)
	default:
		return l.cancelSwap(command)
	}
}

// applyCommandBatch executes a shard's batch, and returns its results if needsResponse.
// A malformed command ends the batch, so the shard gets fewer results than it expects.
func (l *Ledger) applyCommandBatch(request machine.Request, needsResponse bool) (response []byte) {
	if needsResponse {
		response = wire.StartResults(make([]byte, 0, len(request.Payload)/4), l.timeMS)
	}
	if request.Caller != machine.RoleCoordinator {
		return wire.AppendResult(response, wire.Result{ErrorCode: pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED})
	}
	reader, buffer := wire.NewCommandReader(request.Payload), &l.decoding.commands
	for count := len(buffer); count == len(buffer); {
		for count = 0; count < len(buffer) && reader.ReadCommand(&buffer[count]); count++ {
			if command := &buffer[count]; command.Kind == wire.CommandClaim {
				command.Terms.Hashlock = sha256.Sum256(command.Secret[:])
			}
		}
		l.prefetchSwapCommands(buffer[:count])
		for index := range buffer[:count] {
			command := &buffer[index]
			if claimedLegs := l.findClaimedLegs(command); claimedLegs != 0 {
				if needsResponse {
					response = appendClaimedLegs(response, claimedLegs)
				}
			} else if result := l.applySwapCommand(command); needsResponse {
				response = l.appendResult(response, &result)
			}
		}
		l.finishBatch()
	}
	clear(buffer[:])
	return response
}

// findClaimedLegs answers a repeated Reserve or Claim of a swap that has ended
// from its tombstone. It returns a bit for the index of each leg to report, or 0.
func (l *Ledger) findClaimedLegs(command *wire.Command) uint8 {
	switch {
	case command.Kind == wire.CommandReserve:
		return l.tombstones.findClaimedLegs(&command.Terms) & (1 << command.LegIndex)
	case command.Kind == wire.CommandClaim && l.swaps.findSwap(&command.Terms.Hashlock) == nil:
		return l.tombstones.findClaimedLegs(&command.Terms)
	}
	return 0
}

func appendClaimedLegs(response []byte, claimedLegs uint8) []byte {
	response = wire.AppendResult(response, wire.Result{Duplicate: true, LegCount: uint8(bits.OnesCount8(claimedLegs))})
	for ; claimedLegs != 0; claimedLegs &= claimedLegs - 1 {
		status := wire.LegStatus{State: pb.LegClaimed, LegIndex: uint8(bits.TrailingZeros8(claimedLegs))}
		response = wire.AppendLegStatus(response, &status)
	}
	return response
}

func (l *Ledger) appendResult(response []byte, result *swapResult) []byte {
	legs := l.listReportedLegs(result, make([]*leg, 0, swap.MaxHops))
	response = wire.AppendResult(response, wire.Result{
		ErrorCode: result.err.GetCode(), Refusal: result.refusal, Duplicate: result.isDuplicate, LegCount: uint8(len(legs)),
	})
	for _, reported := range legs {
		status := l.getFlatStatus(reported)
		response = wire.AppendLegStatus(response, &status)
	}
	return response
}

func (l *Ledger) describeResult(result swapResult) *pb.LedgerResult {
	described := &pb.LedgerResult{Error: result.err, Duplicate: result.isDuplicate, Refusal: result.refusal}
	for _, reported := range l.listReportedLegs(&result, nil) {
		described.Legs = append(described.Legs, reported.buildStatus())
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
	return l.claimSwap(&wire.Command{
		Terms:  wire.Terms{Hashlock: sha256.Sum256(message.Secret), SubmissionID: message.SubmissionId},
		Secret: wire.Hash(message.Secret), NotAfterMS: message.NotAfterMs, FollowUp: message.FollowUp,
	})
}

func (l *Ledger) applyReserveMessage(message *pb.ReserveCommand) swapResult {
	terms, err := wire.ParseTerms(message.Terms)
	if err != nil {
		return swapResult{err: err}
	}
	source := message.Leg
	return l.reserveLeg(&wire.Command{
		Terms: terms, LegIndex: convertLegIndex(message.LegIndex), Payer: source.GetPayer(), Payee: source.GetPayee(),
		Allocations: wire.AppendAllocationMessages(nil, source.GetAllocations()), SetOff: source.GetSetOff(),
		WaitUntilMS: message.WaitUntilMs, Lock: message.Lock,
	})
}

func (l *Ledger) applyCancelMessage(message *pb.CancelSwapCommand) swapResult {
	terms, err := wire.ParseTerms(message.Terms)
	if err != nil {
		return swapResult{err: err}
	}
	return l.cancelSwap(&wire.Command{Terms: terms, Reason: message.Reason, Superseded: message.Superseded})
}

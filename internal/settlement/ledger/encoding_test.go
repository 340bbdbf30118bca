package ledger_test

import (
	"crypto/sha256"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// reserveCommand and cancelCommand are the kinds of wire.Command that have no protobuf message.
type reserveCommand struct {
	Terms       *pb.SwapTerms
	LegIndex    uint32
	Leg         *pb.Leg
	WaitUntilMs int64
	Lock        bool
}

type cancelCommand struct {
	Terms      *pb.SwapTerms
	Reason     pb.RefusalReason
	Superseded bool
}

// wrapCommand returns the command for a message, which is empty for those two kinds,
// and the role that normally sends it.
func wrapCommand(message any) (*pb.LedgerCommand, machine.Role) {
	command, role := &pb.LedgerCommand{}, machine.RoleGateway
	switch typed := message.(type) {
	case *pb.LedgerCommand:
		command = typed
	case *pb.PostCommand:
		command.Kind = &pb.LedgerCommand_Post{Post: typed}
	case *pb.RetireCommand:
		command.Kind = &pb.LedgerCommand_Retire{Retire: typed}
	case *pb.AmendCommand:
		command.Kind = &pb.LedgerCommand_Amend{Amend: typed}
	case *pb.CancelObligationCommand:
		command.Kind = &pb.LedgerCommand_CancelObligation{CancelObligation: typed}
	case *pb.PayObligationCommand:
		command.Kind = &pb.LedgerCommand_PayObligation{PayObligation: typed}
	case *pb.HoldObligationCommand:
		command.Kind = &pb.LedgerCommand_HoldObligation{HoldObligation: typed}
	case *pb.ConfirmObligationCommand:
		command.Kind = &pb.LedgerCommand_ConfirmObligation{ConfirmObligation: typed}
	case *pb.UpdateSettingsCommand:
		command.Kind = &pb.LedgerCommand_UpdateSettings{UpdateSettings: typed}
	case *pb.TransferCommand:
		command.Kind = &pb.LedgerCommand_Transfer{Transfer: typed}
	case *pb.ConfigureAccountCommand:
		command.Kind = &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: typed}
	case *pb.SetPausedCommand:
		command.Kind = &pb.LedgerCommand_SetPaused{SetPaused: typed}
	case *pb.DayCommand:
		command.Kind = &pb.LedgerCommand_Day{Day: typed}
	case *pb.RevokedToken:
		command.Kind = &pb.LedgerCommand_RevokeToken{RevokeToken: typed}
	case *pb.AbandonCommand:
		command.Kind = &pb.LedgerCommand_Abandon{Abandon: typed}
	case *pb.CompletionCommand:
		command.Kind = &pb.LedgerCommand_Completion{Completion: typed}
	case *reserveCommand, *cancelCommand:
		role = machine.RoleCoordinator
	case *pb.LockCommand:
		command.Kind, role = &pb.LedgerCommand_Lock{Lock: typed}, machine.RoleCoordinator
	case *pb.ClaimCommand:
		command.Kind, role = &pb.LedgerCommand_Claim{Claim: typed}, machine.RoleCoordinator
	case *pb.RetainCommand:
		command.Kind, role = &pb.LedgerCommand_Retain{Retain: typed}, machine.RoleCoordinator
	case *pb.RelayCommand:
		command.Kind, role = &pb.LedgerCommand_Relay{Relay: typed}, machine.RoleSelf
	}
	return command, role
}

// convertSwapCommand returns the flat form of a shard's message, or nil for another message.
func convertSwapCommand(message any) *wire.Command {
	switch typed := message.(type) {
	case *reserveCommand:
		return &wire.Command{
			Kind: wire.CommandReserve, Terms: wire.ConvertTerms(typed.Terms), LegIndex: uint8(typed.LegIndex),
			Payer: typed.Leg.Payer, Payee: typed.Leg.Payee, SetOff: typed.Leg.SetOff, WaitUntilMS: typed.WaitUntilMs,
			Allocations: wire.AppendAllocationMessages(nil, typed.Leg.Allocations), Lock: typed.Lock,
		}
	case *pb.LockCommand:
		return &wire.Command{
			Kind: wire.CommandLock, LegIndex: uint8(typed.LegIndex),
			Terms: wire.Terms{Hashlock: wire.Hash(typed.Hashlock), SubmissionID: typed.SubmissionId},
		}
	case *pb.ClaimCommand:
		return &wire.Command{
			Kind: wire.CommandClaim, Terms: wire.Terms{SubmissionID: typed.SubmissionId},
			Secret:     wire.Hash(typed.Secret),
			NotAfterMS: typed.NotAfterMs, FollowUp: typed.FollowUp,
		}
	case *cancelCommand:
		return &wire.Command{
			Kind: wire.CommandCancel, Terms: wire.ConvertTerms(typed.Terms), Reason: typed.Reason,
			Superseded: typed.Superseded,
		}
	}
	return nil
}

// buildRequest encodes messages of one role as that role does.
func buildRequest(messages []any) machine.Request {
	_, role := wrapCommand(messages[0])
	return buildRequestAs(role, messages)
}

func buildRequestAs(role machine.Role, messages []any) machine.Request {
	var payload []byte
	if role == machine.RoleGateway {
		payload = wire.StartWrites(nil, wire.Actor{})
	}
	for _, message := range messages {
		command, _ := wrapCommand(message)
		switch flat, post := convertSwapCommand(message), command.GetPost(); {
		case flat != nil && role == machine.RoleCoordinator:
			payload = wire.AppendCommand(payload, flat)
		case command.Kind == nil:
			// Another role can send such a command only in a shard's batch.
			return machine.Request{Caller: role, Payload: wire.AppendCommand(nil, flat)}
		case role != machine.RoleGateway:
			payload, _ = pb.AppendMessage(payload, &pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}})
		case post != nil && post.Rejection == nil:
			payload = wire.AppendPost(payload, new(wire.ConvertPost(post)))
		default:
			payload = wire.AppendLedgerCommand(payload, command)
		}
	}
	return machine.Request{Caller: role, Payload: payload}
}

// decodeResult returns the result of the only command of request.
func (f *fixture) decodeResult(request machine.Request, encoded []byte) *pb.LedgerResult {
	f.t.Helper()
	if !wire.IsCommandBatch(request.Payload) {
		var response pb.LedgerResponse
		f.decodeMessage(encoded, &response)
		if response.WriteCount == 1 && len(response.Results) == 0 {
			return &pb.LedgerResult{}
		}
		return response.Results[0]
	}
	var reader wire.ResultReader
	reader.Reset(encoded)
	flat, legs, isRead := reader.ReadResult()
	if !isRead {
		f.t.Fatalf("read result: %v", reader.GetError())
	}
	result := &pb.LedgerResult{Duplicate: flat.Duplicate, Refusal: flat.Refusal}
	if flat.ErrorCode != pb.ErrorCode_ERROR_CODE_UNSPECIFIED {
		result.Error = &pb.Error{Code: flat.ErrorCode}
	}
	f.reportedAllocations = nil
	for _, leg := range legs {
		result.Legs = append(result.Legs, &pb.LegStatus{
			LegIndex: uint32(leg.LegIndex), State: leg.State, Reason: leg.Reason, AwaitsPayer: leg.AwaitsPayer,
			AwaitedLedgers: leg.AwaitedLedgers.ListLedgers(),
		})
		f.reportedAllocations = append(f.reportedAllocations, leg.Allocations.BuildMessages()...)
	}
	return result
}

func encodeReveal(submissionID string, timeMS int64) []byte {
	return encodeReveals([]string{submissionID}, timeMS)
}

func encodeReveals(submissionIDs []string, timeMS int64) []byte {
	var reveals []wire.Reveal
	for _, submissionID := range submissionIDs {
		secret := wire.Hash(getSecret(submissionID))
		hashlock := sha256.Sum256(secret[:])
		reveals = append(reveals,
			wire.Reveal{Secret: secret, TimeMS: timeMS, HashlockPrefix: wire.GetHashlockPrefix(&hashlock)})
	}
	return wire.EncodeReveals(reveals...)
}

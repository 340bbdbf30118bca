package finder_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// ledgerOffsetMS is the ledgers' time less the finder's.
	ledgerOffsetMS = 1_000_000
	stepMS         = 50
)

type testLedger struct {
	*ledger.Ledger
	history *memory.History
	decoder *finder.Decoder
	// The finder has seen the entries up to deliveredIndex, of index.
	index, deliveredIndex uint64
}

// fixture connects a finder to real ledger state machines. It plays the coordinator itself.
type fixture struct {
	t       *testing.T
	config  finder.Config
	finder  *finder.Finder
	ledgers []*testLedger
	nowMS   int64
	idCount int
	// queued holds the submissions that have not reached a ledger.
	queued       []*pb.CycleSubmission
	settled      []*pb.CycleSubmission
	refusedCount int
	// Unless hubDegree is 0, a restarted finder leaves all but cycles of two hops to sweeps.
	hubDegree int32
	// approveLock, if set, is the agent of every payer without a mandate.
	approveLock func(*pb.CycleSubmission) bool
	// abandoned holds the submissions that such a payer did not lock.
	abandoned []*pb.CycleSubmission
}

// newConfig describes three ledgers of one currency, with set-off and no window.
func newConfig() finder.Config {
	return finder.Config{
		Ledgers: slices.Repeat([]finder.LedgerConfig{{Currency: "USD"}}, 3),
		SetOff:  true, MaxInFlight: 1000, CycleTimeout: time.Minute, LockTimeout: 3 * time.Second,
	}
}

func newFixture(t *testing.T, config finder.Config) *fixture {
	f := &fixture{t: t, config: config}
	for index := range config.Ledgers {
		state := ledger.New(ledger.Config{ID: uint32(index + 1), LedgerCount: len(config.Ledgers)})
		f.ledgers = append(f.ledgers, &testLedger{Ledger: state, history: memory.NewHistory()})
	}
	f.restartFinder()
	return f
}

func (f *fixture) newID() string {
	f.idCount++
	return fmt.Sprint("id", f.idCount)
}

func (f *fixture) restartFinder() {
	f.replaceFinder()
	for index := range f.ledgers {
		f.loadOpenState(uint32(index + 1))
	}
	f.finder.SetActive(true)
	f.planCycles()
}

// replaceFinder creates a standby that has loaded no ledger.
func (f *fixture) replaceFinder() {
	f.config.Incarnation = f.newID()
	f.finder = finder.New(f.config)
	f.finder.UseEveryWorker()
	if f.hubDegree > 0 {
		f.finder.ForceSweeps(f.hubDegree)
	}
}

func (f *fixture) loadOpenState(ledgerID uint32) {
	source := f.ledgers[ledgerID-1]
	source.decoder = f.finder.NewDecoder(ledgerID)
	answer := f.queryLedger(ledgerID, finder.EncodeOpenStateQuery())
	if _, err := source.decoder.DecodeOpenState(answer, f.finder.Apply); err != nil {
		f.t.Fatal(err)
	}
	source.deliveredIndex = source.index
}

func (f *fixture) decodeMessage(encoded []byte, message interface{ UnmarshalVT([]byte) error }) {
	f.t.Helper()
	if err := message.UnmarshalVT(encoded); err != nil {
		f.t.Fatalf("decode %T: %v", message, err)
	}
}

func (f *fixture) queryLedger(ledgerID uint32, query []byte) []byte {
	source := f.ledgers[ledgerID-1]
	continuation := source.Query(machine.Request{Caller: machine.RoleFinder, Payload: query})
	encoded, err := continuation(source.history.GetReader())
	if err != nil {
		f.t.Fatalf("query ledger %d: %v", ledgerID, err)
	}
	return encoded
}

func (f *fixture) getOpenState(ledgerID uint32) *pb.LedgerQueryResult {
	result := &pb.LedgerQueryResult{}
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}
	f.decodeMessage(f.queryLedger(ledgerID, pb.Encode(query)), result)
	return result
}

func (f *fixture) executeCommand(ledgerID uint32, caller machine.Role, command *pb.LedgerCommand) *pb.LedgerResult {
	payload := pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}})
	return f.executeRequest(ledgerID, machine.Request{Caller: caller, Payload: payload}).Results[0]
}

// executeWrite sends command as a gateway does for a token of subject.
func (f *fixture) executeWrite(ledgerID uint32, subject string, command *pb.LedgerCommand) {
	payload := wire.AppendLedgerCommand(wire.StartWrites(nil, wire.Actor{Subject: subject}), command)
	f.executeRequest(ledgerID, machine.Request{Caller: machine.RoleGateway, Payload: payload})
}

func (f *fixture) executeRequest(ledgerID uint32, request machine.Request) *pb.LedgerResponse {
	var response pb.LedgerResponse
	f.decodeMessage(f.applyRequest(ledgerID, request), &response)
	return &response
}

// executeSwapCommand sends command as a shard does.
func (f *fixture) executeSwapCommand(ledgerID uint32, command *wire.Command) (wire.Result, []wire.LegStatus) {
	var reader wire.ResultReader
	request := machine.Request{Caller: machine.RoleCoordinator, Payload: wire.AppendCommand(nil, command)}
	reader.Reset(f.applyRequest(ledgerID, request))
	result, legs, isRead := reader.ReadResult()
	if !isRead {
		f.t.Fatalf("read the result of command=%+v: %v", command, reader.GetError())
	}
	return result, legs
}

func (f *fixture) applyRequest(ledgerID uint32, request machine.Request) []byte {
	target := f.ledgers[ledgerID-1]
	target.index++
	entry := &machine.Entry{Version: machine.NewestVersion, Index: target.index, TimeMS: ledgerOffsetMS + f.nowMS,
		Requests: []machine.Request{request}, NeedsResponses: true}
	return target.history.Apply(target.Ledger, entry)[0]
}

func (f *fixture) postObligation(ledgerID uint32, debtor, creditor string, amount int64) (id string) {
	id = f.newID()
	f.executeCommand(ledgerID, machine.RoleGateway, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{
		Post: &pb.PostCommand{Debtor: debtor, Id: id, Creditor: creditor, Amount: amount}}})
	return id
}

func (f *fixture) amendObligation(ledgerID uint32, debtor, id string, amount int64) {
	f.executeWrite(ledgerID, debtor, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Amend{
		Amend: &pb.AmendCommand{RequestId: f.newID(), Debtor: debtor, Id: id, Amount: amount}}})
}

func (f *fixture) cancelObligation(ledgerID uint32, debtor, id string) {
	f.executeWrite(ledgerID, debtor, &pb.LedgerCommand{Kind: &pb.LedgerCommand_CancelObligation{
		CancelObligation: &pb.CancelObligationCommand{RequestId: f.newID(), Debtor: debtor, Id: id}}})
}

func (f *fixture) transferFunds(ledgerID uint32, payer, payee string, amount int64) {
	f.executeWrite(ledgerID, payer, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{
		Transfer: &pb.TransferCommand{RequestId: f.newID(), Payer: payer, Payee: payee, Amount: amount}}})
}

func (f *fixture) depositFunds(ledgerID uint32, participant string, amount int64) {
	f.transferFunds(ledgerID, swap.Issuer, participant, amount)
}

// postFunded posts an obligation and deposits its amount for its debtor.
func (f *fixture) postFunded(ledgerID uint32, debtor, creditor string, amount int64) (id string) {
	f.depositFunds(ledgerID, debtor, amount)
	return f.postObligation(ledgerID, debtor, creditor, amount)
}

func (f *fixture) configureAccount(ledgerID uint32, command *pb.ConfigureAccountCommand) {
	command.RequestId = f.newID()
	f.executeCommand(ledgerID, machine.RoleGateway,
		&pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: command}})
}

func (f *fixture) setPaused(ledgerID uint32, paused bool) {
	f.executeCommand(ledgerID, machine.RoleGateway, &pb.LedgerCommand{Kind: &pb.LedgerCommand_SetPaused{
		SetPaused: &pb.SetPausedCommand{RequestId: f.newID(), Paused: paused}}})
}

// deliverEvents applies the new events of the ledgers in one call.
func (f *fixture) deliverEvents(ledgerIDs ...uint32) {
	var inputs []*finder.Input
	for _, ledgerID := range ledgerIDs {
		f.decodeEvents(ledgerID, func(input *finder.Input) { inputs = append(inputs, input) })
	}
	f.finder.ApplyAll(inputs)
}

func (f *fixture) decodeEvents(ledgerID uint32, visit func(*finder.Input)) {
	source := f.ledgers[ledgerID-1]
	deliver := func(cursor uint64, record []byte) bool {
		if err := source.decoder.DecodeEvents(cursor, journal.ReduceBatch(record), visit); err != nil {
			f.t.Fatal(err)
		}
		return true
	}
	if err := source.history.GetReader().ReadRecords(machine.StreamEvents, source.deliveredIndex, deliver); err != nil {
		f.t.Fatalf("read the events of ledger %d: %v", ledgerID, err)
	}
	// A heartbeat.
	deliver(source.index, nil)
	source.deliveredIndex = source.index
}

// planCycles lets stepMS pass and queues what the finder submits.
func (f *fixture) planCycles() {
	f.nowMS += stepMS
	var currencies []string
	for _, described := range f.config.Ledgers {
		currencies = append(currencies, described.Currency)
	}
	for hasWork := true; hasWork; hasWork = f.finder.HasWork() {
		for _, cycle := range f.finder.Plan(f.nowMS) {
			submission := f.finder.BuildSubmission(cycle)
			// A client's submission also has to name obligations.
			allocated := proto.CloneOf(submission)
			for _, leg := range allocated.Legs {
				leg.Allocations = []*pb.Allocation{{ObligationId: "any", Amount: submission.Amount}}
			}
			if err := swap.ValidateSubmission(allocated, currencies); err != nil {
				f.t.Fatalf("submission %v is invalid: %v", submission, err)
			}
			f.queued = append(f.queued, submission)
		}
		if job := f.finder.TakeJob(); job != nil {
			job.Run(f.finder.ApplyJobResult)
		}
	}
}

// runStep delivers every event and plans.
func (f *fixture) runStep() {
	var ledgerIDs []uint32
	for index := range f.ledgers {
		ledgerIDs = append(ledgerIDs, uint32(index+1))
	}
	f.deliverEvents(ledgerIDs...)
	f.planCycles()
}

// attempt is one swap of a submission.
type attempt struct {
	submission *pb.CycleSubmission
	terms      *pb.SwapTerms
	secret     [32]byte
}

func (f *fixture) startAttempt(submission *pb.CycleSubmission, number uint32) *attempt {
	secret := sha256.Sum256([]byte(f.newID()))
	hashlock := sha256.Sum256(secret[:])
	started := &attempt{submission: submission, secret: secret, terms: &pb.SwapTerms{
		Hashlock: hashlock[:], SubmissionId: submission.SubmissionId, Attempt: number, Amount: submission.Amount,
		FirstTimeoutMs: ledgerOffsetMS + f.nowMS + 30_000, StaggerMs: 30_000,
		LeaseUntilMs: ledgerOffsetMS + f.nowMS + 20_000,
	}}
	for _, leg := range swap.ArrangeLegs(submission.Legs, func(uint32) int64 { return 0 }, f.config.SetOff) {
		started.terms.Ledgers = append(started.terms.Ledgers, leg.Ledger)
	}
	return started
}

// reserveLeg also locks the leg if its payer has a mandate.
func (f *fixture) reserveLeg(started *attempt, index int) wire.LegStatus {
	leg := started.submission.Legs[index]
	result, statuses := f.executeSwapCommand(leg.Ledger, &wire.Command{
		Kind: wire.CommandReserve, Terms: wire.ConvertTerms(started.terms), LegIndex: uint8(index), Lock: true,
		Payer: leg.Payer, Payee: leg.Payee, SetOff: leg.SetOff,
		Allocations: wire.AppendAllocationMessages(nil, leg.Allocations),
	})
	if result.ErrorCode != pb.ErrorCode_ERROR_CODE_UNSPECIFIED {
		f.t.Fatalf("reserve leg %v: %s", leg, result.ErrorCode)
	}
	return statuses[0]
}

func (f *fixture) lockAsPayer(started *attempt, index int) wire.LegStatus {
	leg := started.submission.Legs[index]
	locked := f.executeCommand(leg.Ledger, machine.RoleGateway, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Lock{
		Lock: &pb.LockCommand{Hashlock: started.terms.Hashlock, LegIndex: uint32(index), Payer: leg.Payer}}})
	return wire.ConvertLegStatus(locked.Legs[0])
}

// refuseAttempt cancels an attempt because of the leg at index, and tells the finder.
func (f *fixture) refuseAttempt(refused *attempt, index int, reason pb.RefusalReason) {
	f.cancelWithReason(refused, reason, false)
	f.refusedCount++
	outcome := wire.ConvertCycle(&pb.Cycle{
		SubmissionId: refused.submission.SubmissionId, Status: pb.CycleStatus_CYCLE_STATUS_REFUSED,
		Reason: reason, Legs: refused.submission.Legs, BlockingLegIndex: new(uint32(index)),
	})
	refusals, err := f.finder.DecodeRefusals(wire.AppendOutcome(nil, &outcome))
	if err != nil {
		f.t.Fatal(err)
	}
	f.finder.ApplyRefusals(refusals)
}

// lockLegs starts an attempt. If a leg is not locked, it refuses the attempt and returns nil.
func (f *fixture) lockLegs(submission *pb.CycleSubmission, number uint32) *attempt {
	started := f.startAttempt(submission, number)
	for index := range submission.Legs {
		status := f.reserveLeg(started, index)
		if status.AwaitsPayer && f.approveLock != nil && f.approveLock(submission) {
			status = f.lockAsPayer(started, index)
		}
		if status.State != pb.LegState_LEG_STATE_LOCKED {
			if status.AwaitsPayer {
				status.Reason = pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT
				f.abandoned = append(f.abandoned, submission)
			}
			f.refuseAttempt(started, index, status.Reason)
			return nil
		}
	}
	return started
}

func (f *fixture) cancelLegs(cancelled *attempt, isSuperseded bool) {
	f.cancelWithReason(cancelled, pb.RefusalReason_REFUSAL_REASON_CONTENTION, isSuperseded)
}

func (f *fixture) cancelWithReason(cancelled *attempt, reason pb.RefusalReason, isSuperseded bool) {
	for _, ledgerID := range cancelled.terms.Ledgers {
		f.executeSwapCommand(ledgerID, &wire.Command{
			Kind: wire.CommandCancel, Terms: wire.ConvertTerms(cancelled.terms), Reason: reason,
			Superseded: isSuperseded,
		})
	}
}

func (f *fixture) claimLegs(locked *attempt) {
	for _, ledgerID := range locked.terms.Ledgers {
		f.executeCommand(ledgerID, machine.RoleCoordinator, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Claim{
			Claim: &pb.ClaimCommand{Secret: locked.secret[:], SubmissionId: locked.terms.SubmissionId}}})
	}
	f.settled = append(f.settled, locked.submission)
}

func (f *fixture) settleQueued() {
	for _, submission := range f.queued {
		if locked := f.lockLegs(submission, 0); locked != nil {
			f.claimLegs(locked)
		}
	}
	f.queued = nil
}

func (f *fixture) runUntilIdle() {
	f.t.Helper()
	for range 5000 {
		f.settleQueued()
		f.runStep()
		if f.finder.GetStatus().Idle {
			return
		}
	}
	f.t.Fatalf("the finder is not idle: %v", f.finder.GetStatus())
}

// expectCleared runs until the finder is idle, and checks the value of all the settled legs.
func (f *fixture) expectCleared(expected int64) {
	f.t.Helper()
	f.runUntilIdle()
	var actual int64
	for _, submission := range f.settled {
		actual += submission.Amount * int64(len(submission.Legs))
	}
	if actual != expected {
		f.t.Fatalf("value cleared=%d in %v, expected %d", actual, f.settled, expected)
	}
}

// explainObligation asks the finder as a gateway does. It returns nil if the obligation is not open.
func (f *fixture) explainObligation(ledgerID uint32, id string) *pb.ObligationExplanation {
	for _, obligation := range f.getOpenState(ledgerID).Obligations {
		if obligation.Id == id {
			return f.explainWithLookups(&pb.FinderExplainRequest{
				Ledger: ledgerID, Debtor: obligation.Debtor, Id: id, Creditor: obligation.Creditor,
				Remainder: obligation.Amount - obligation.Pending - obligation.Settled,
			})
		}
	}
	return nil
}

func (f *fixture) explainWithLookups(request *pb.FinderExplainRequest) *pb.ObligationExplanation {
	for lookup := new(finder.NotDueLookup); ; {
		result, hasNewDebts := f.finder.Explain(request, lookup), false
		query, ledgerIDs := lookup.TakeQuery()
		for _, ledgerID := range ledgerIDs {
			hasDebts, err := lookup.AddAnswer(ledgerID, f.queryLedger(ledgerID, query))
			if err != nil {
				f.t.Fatal(err)
			}
			hasNewDebts = hasNewDebts || hasDebts
		}
		if !hasNewDebts {
			return result
		}
	}
}

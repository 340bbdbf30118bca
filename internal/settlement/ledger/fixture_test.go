package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	ledgerCount    = 3
	startMS        = 1_000_000
	leaseMS        = startMS + 20_000
	firstTimeoutMS = startMS + 30_000
	staggerMS      = 30_000
)

// testingT is the part of testing.T that rapid.T also has.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// fixture runs ledger 1 on an in-memory history.
type fixture struct {
	t            testingT
	ledger       *ledger.Ledger
	history      *memory.History
	version      uint8
	index        uint64
	timeMS       int64
	requestCount int
	// reportedAllocations are those of the last result for a shard.
	reportedAllocations []*pb.Allocation
}

func newFixture(t testingT) *fixture {
	return &fixture{
		t:       t,
		ledger:  ledger.New(ledger.Config{ID: 1, LedgerCount: ledgerCount}),
		history: memory.NewHistory(),
		version: machine.NewestVersion,
		timeMS:  startMS,
	}
}

// newFundedFixture has alice with balance=100, owing bob the obligations "x" and "y" of 100 each.
func newFundedFixture(t testingT) *fixture {
	return newFundedFixtureInVersion(t, machine.NewestVersion)
}

func newFundedFixtureInVersion(t testingT, version uint8) *fixture {
	f := newFixture(t)
	f.version = version
	f.depositFunds("alice", 100)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 100})
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "y", Creditor: "bob", Amount: 100})
	return f
}

func (f *fixture) applyEntry(requests ...machine.Request) [][]byte {
	f.index++
	return f.history.Apply(f.ledger, &machine.Entry{
		Version: f.version, Index: f.index, TimeMS: f.timeMS, Requests: requests, NeedsResponses: true,
	})
}

func (f *fixture) advanceTo(timeMS int64) {
	f.timeMS = timeMS
	f.applyEntry()
}

func (f *fixture) executeAs(role machine.Role, message any) *pb.LedgerResult {
	f.t.Helper()
	request := buildRequestAs(role, []any{message})
	return f.decodeResult(request, f.applyEntry(request)[0])
}

func (f *fixture) executeCommand(message any) *pb.LedgerResult {
	f.t.Helper()
	_, role := wrapCommand(message)
	return f.executeAs(role, message)
}

func (f *fixture) requireAccepted(message any) *pb.LedgerResult {
	f.t.Helper()
	return f.expectCode(message, pb.ErrorCode_ERROR_CODE_UNSPECIFIED)
}

func (f *fixture) expectCode(message any, expected pb.ErrorCode) *pb.LedgerResult {
	f.t.Helper()
	result := f.executeCommand(message)
	if result.Error.GetCode() != expected {
		f.t.Fatalf("%T{%v} has error=%v, expected %s", message, message, result.Error, expected)
	}
	return result
}

func (f *fixture) decodeMessage(encoded []byte, message interface{ UnmarshalVT([]byte) error }) {
	f.t.Helper()
	if err := message.UnmarshalVT(encoded); err != nil {
		f.t.Fatalf("decode %T: %v", message, err)
	}
}

func (f *fixture) newRequestID() string {
	f.requestCount++
	return fmt.Sprint("request-", f.requestCount)
}

func (f *fixture) depositFunds(participant string, amount int64) {
	f.t.Helper()
	f.requireAccepted(
		&pb.TransferCommand{RequestId: f.newRequestID(), Payer: swap.Issuer, Payee: participant, Amount: amount},
	)
}

func (f *fixture) executeQuery(query *pb.LedgerQuery) *pb.LedgerQueryResult {
	f.t.Helper()
	continuation := f.ledger.Query(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(query)})
	encoded, err := continuation(f.history.GetReader())
	if err != nil {
		f.t.Fatalf("Query(%v): %v", query, err)
	}
	result := &pb.LedgerQueryResult{}
	f.decodeMessage(encoded, result)
	return result
}

func (f *fixture) listObligations(query *pb.ObligationsQuery) *pb.LedgerQueryResult {
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
}

func (f *fixture) getObligation(debtor, id string) *pb.Obligation {
	return f.listObligations(&pb.ObligationsQuery{Debtor: debtor, Id: id}).Obligations[0]
}

func (f *fixture) getOpenState() *pb.LedgerQueryResult {
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}})
}

func (f *fixture) getSubmission(id string) *pb.SubmissionRecord {
	query := &pb.SubmissionsQuery{SubmissionIds: []string{id}}
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}).Submissions[0]
}

func (f *fixture) getStatement(query *pb.StatementQuery) *pb.LedgerQueryResult {
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Statement{Statement: query}})
}

func (f *fixture) expectFunds(participant string, balance, reserved, escrowed int64) {
	f.t.Helper()
	query := &pb.AccountsQuery{Participant: participant}
	actual := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: query}}).Accounts[0]
	if actual.Balance != balance || actual.Reserved != reserved || actual.Escrowed != escrowed {
		f.t.Fatalf("account={%v}, expected balance=%d reserved=%d escrowed=%d", actual, balance, reserved, escrowed)
	}
}

// expectLeg checks the first leg of a submission on this ledger.
func (f *fixture) expectLeg(submissionID string, state pb.LegState) *pb.LegStatus {
	f.t.Helper()
	status := f.getSubmission(submissionID).Swaps[0].Legs[0].Status
	if status.State != state {
		f.t.Fatalf("leg of submission_id=%q has status={%v}, expected %s", submissionID, status, state)
	}
	return status
}

func (f *fixture) takeSnapshot() []byte {
	f.t.Helper()
	var buffer bytes.Buffer
	if err := f.ledger.Snapshot()(&buffer); err != nil {
		f.t.Fatalf("Snapshot: %v", err)
	}
	return buffer.Bytes()
}

// restartLedger replaces the ledger with one restored from its snapshot.
func (f *fixture) restartLedger() {
	f.t.Helper()
	restored := ledger.New(ledger.Config{ID: f.ledger.GetStatus().Ledger, LedgerCount: ledgerCount})
	restored.AttachRows(f.history.GetRows())
	if err := restored.Restore(bytes.NewReader(f.takeSnapshot())); err != nil {
		f.t.Fatalf("Restore: %v", err)
	}
	f.ledger = restored
}

func getSecret(submissionID string) []byte {
	secret := sha256.Sum256([]byte(submissionID))
	return secret[:]
}

func buildTerms(submissionID string, amount int64, ledgers ...uint32) *pb.SwapTerms {
	hashlock := sha256.Sum256(getSecret(submissionID))
	return &pb.SwapTerms{
		Hashlock: hashlock[:], SubmissionId: submissionID, Amount: amount, Ledgers: ledgers,
		FirstTimeoutMs: firstTimeoutMS, StaggerMs: staggerMS, LeaseUntilMs: leaseMS, RefundGuard: true,
	}
}

func buildReserve(terms *pb.SwapTerms, legIndex uint32, payer, payee, obligationID string) *reserveCommand {
	return &reserveCommand{Terms: terms, LegIndex: legIndex, Leg: &pb.Leg{
		Ledger: 1, Payer: payer, Payee: payee,
		Allocations: []*pb.Allocation{{ObligationId: obligationID, Amount: terms.Amount}},
	}}
}

// buildLastLeg reserves alice's debt to bob as the leg with the first timeout, in a cycle with ledger 2.
func buildLastLeg(submissionID, obligationID string, amount int64) *reserveCommand {
	return buildReserve(buildTerms(submissionID, amount, 2, 1), 1, "alice", "bob", obligationID)
}

func withLock(command *reserveCommand) *reserveCommand {
	command.Lock = true
	return command
}

func withWait(command *reserveCommand) *reserveCommand {
	command.WaitUntilMs = startMS + 5_000
	return command
}

func buildClaim(submissionID string) *pb.ClaimCommand {
	return &pb.ClaimCommand{Secret: getSecret(submissionID), SubmissionId: submissionID}
}

func buildCancel(reserve *reserveCommand) *cancelCommand {
	return &cancelCommand{Terms: reserve.Terms, Reason: pb.RefusalReason_REFUSAL_REASON_CONTENTION}
}

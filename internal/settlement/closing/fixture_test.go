package closing_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/cervane/cervane/internal/base/extsort"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// monday is 2027-01-04.
	monday      = 20_822
	startTimeMS = monday * swap.DayMS
)

// fixture is a closing.Environment of two ledgers and no shard, in which the test plays the coordinator.
type fixture struct {
	t         *testing.T
	ledgers   []*ledger.Ledger
	histories []*memory.History
	index     uint64
	version   uint8
	timeMS    int64
	closer    *closing.Closer
}

func newFixture(t *testing.T) *fixture { return newFixtureWithVersion(t, machine.NewestVersion) }

func newFixtureWithVersion(t *testing.T, version uint8) *fixture {
	f := &fixture{t: t, timeMS: startTimeMS, version: version}
	for id := range uint32(2) {
		f.ledgers = append(f.ledgers, ledger.New(ledger.Config{ID: id + 1, LedgerCount: 3}))
		f.histories = append(f.histories, memory.NewHistory())
	}
	f.closer = closing.NewCloser(f, "gateway-1")
	f.applyText(1, `transfer {request_id: "a" payer: "$issuer" payee: "alice" amount: 100}`,
		`post {debtor: "alice" id: "debt" creditor: "bob" amount: 100 reference: "rent"}`)
	f.applyText(2, `transfer {request_id: "b" payer: "$issuer" payee: "bob" amount: 100}`,
		`post {debtor: "bob" id: "debt" creditor: "alice" amount: 100}`)
	return f
}

func (f *fixture) applyPayload(number uint32, caller machine.Role, payload []byte) []byte {
	f.index++
	return f.histories[number-1].Apply(f.ledgers[number-1], &machine.Entry{
		Index: f.index, Version: f.version, TimeMS: f.timeMS, NeedsResponses: true,
		Requests: []machine.Request{{Caller: caller, Payload: payload}},
	})[0]
}

func (f *fixture) applyCommand(number uint32, command *pb.LedgerCommand) *pb.LedgerResult {
	var response pb.LedgerResponse
	payload := pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}})
	require.NoError(f.t, response.UnmarshalVT(f.applyPayload(number, machine.RoleGateway, payload)))
	return response.Results[0]
}

// applySwapCommand returns the state of the ledger's leg.
func (f *fixture) applySwapCommand(number uint32, command *wire.Command) pb.LegState {
	var reader wire.ResultReader
	reader.Reset(f.applyPayload(number, machine.RoleCoordinator, wire.AppendCommand(nil, command)))
	result, legs, _ := reader.ReadResult()
	if len(legs) == 0 {
		f.t.Fatalf("result = %+v, expected a leg", result)
	}
	return legs[0].State
}

// applyText requires that the ledger accepts each of a gateway's commands.
func (f *fixture) applyText(number uint32, texts ...string) {
	f.t.Helper()
	for _, text := range texts {
		command := &pb.LedgerCommand{}
		require.NoError(f.t, prototext.Unmarshal([]byte(text), command))
		if err := f.applyCommand(number, command).Error; err != nil {
			f.t.Fatalf("{%s}: %v", text, err)
		}
	}
}

// lockLeg locks the leg of a cycle between alice and bob that is on a ledger, and returns its state.
func (f *fixture) lockLeg(number uint32, id string, businessDate uint32, amount int64) pb.LegState {
	return f.applySwapCommand(number, buildReserve(number, id, businessDate, amount))
}

func buildReserve(number uint32, id string, businessDate uint32, amount int64) *wire.Command {
	secret, names := sha256.Sum256([]byte(id)), []string{"alice", "bob", "alice"}
	return &wire.Command{
		Kind: wire.CommandReserve, LegIndex: uint8(number - 1), Lock: true, Payer: names[number-1],
		Payee:       names[number],
		Allocations: wire.AppendAllocation(nil, "debt", amount),
		Terms: wire.Terms{
			Hashlock: sha256.Sum256(secret[:]), SubmissionID: id, Amount: amount, BusinessDate: businessDate,
			Ledgers: [swap.MaxHops]uint8{1, 2}, HopCount: 2,
			FirstTimeoutMS: startTimeMS + 30_000, LeaseUntilMS: startTimeMS + 30_000, StaggerMS: 30_000,
		},
	}
}

// restartLedger replaces a ledger with one that is restored from its snapshot.
func (f *fixture) restartLedger(number uint32) {
	var snapshot bytes.Buffer
	require.NoError(f.t, f.ledgers[number-1].Snapshot()(&snapshot))
	f.ledgers[number-1] = ledger.New(ledger.Config{ID: number, LedgerCount: 3})
	f.ledgers[number-1].AttachRows(f.histories[number-1].GetRows())
	require.NoError(f.t, f.ledgers[number-1].Restore(&snapshot))
}

func (f *fixture) claimLeg(number uint32, id string) {
	claim := &wire.Command{Kind: wire.CommandClaim, Secret: sha256.Sum256([]byte(id)),
		Terms: wire.Terms{SubmissionID: id}}
	if state := f.applySwapCommand(number, claim); state != pb.LegClaimed {
		f.t.Fatalf("the leg of id=%s has state=%s, expected %s", id, state, pb.LegClaimed)
	}
}

// runUntil advances the time of every ledger without a gap.
func (f *fixture) runUntil(timeMS int64) {
	for f.timeMS < timeMS {
		f.timeMS = min(f.timeMS+time.Hour.Milliseconds()-1, timeMS)
		for index := range f.ledgers {
			f.applyPayload(uint32(index+1), machine.RoleGateway, nil)
		}
	}
}

// advanceCloses takes more steps than any close needs.
func (f *fixture) advanceCloses() {
	f.t.Helper()
	for range 10 {
		if _, err := f.closer.AdvanceCloses(f.t.Context()); err != nil {
			f.t.Fatal(err)
		}
	}
}

func (f *fixture) closeDay(date uint32) {
	f.t.Helper()
	if _, err := closing.BeginClose(f.t.Context(), f, &pb.LedgerDay{Date: date}); err != nil {
		f.t.Fatal(err)
	}
	f.advanceCloses()
}

func (f *fixture) readCalendar() *closing.Calendar {
	calendar, err := closing.ReadCalendar(f.t.Context(), f, 0)
	if err != nil {
		f.t.Fatal(err)
	}
	return calendar
}

func (f *fixture) readArchive(ctx context.Context, dateText string, number uint32, blockNumber int) ([]byte, error) {
	date, _ := swap.ParseDate("date", dateText)
	locations := archive.ListIndexParts(f.readCalendar().States[number-1].FindDay(date).Seal)
	if blockNumber != archive.IndexNumber {
		index, err := archive.Source(f.readArchive).ReadIndex(ctx, dateText, number)
		require.NoError(f.t, err)
		locations = []*pb.ArchiveLocation{index.Blocks[blockNumber].Location}
	}
	var content []byte
	for _, location := range locations {
		query := &pb.LedgerQuery_Day{Day: &pb.DayQuery{Kind: &pb.DayQuery_Archive{Archive: location}}}
		result, _ := f.QueryLedger(ctx, number, &pb.LedgerQuery{Kind: query})
		content = append(content, result.Day.Content...)
	}
	return content, nil
}

func (f *fixture) ListLedgers() (ledgers []*pb.LedgerDescription) {
	for index := range f.ledgers {
		ledgers = append(ledgers, &pb.LedgerDescription{Ledger: uint32(index + 1), Currency: "USD"})
	}
	return ledgers
}

func (f *fixture) QueryLedger(
	_ context.Context, number uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	request := machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(query)}
	encoded, err := f.ledgers[number-1].Query(request)(f.histories[number-1].GetReader())
	require.NoError(f.t, err)
	result := &pb.LedgerQueryResult{}
	require.NoError(f.t, result.UnmarshalVT(encoded))
	return result, result.Error
}

func (f *fixture) ExecuteOnLedger(
	_ context.Context, number uint32, command *pb.LedgerCommand,
) (*pb.LedgerResult, *pb.Error) {
	result := f.applyCommand(number, command)
	return result, result.Error
}

func (*fixture) CreateSortFile() (extsort.File, error) { return extsort.CreateFile("") }

func (*fixture) GetShardCount() int { return 0 }

func (*fixture) QueryShard(context.Context, int, *pb.CoordinatorQuery) (*pb.CoordinatorQueryResult, *pb.Error) {
	panic("the fixture has no shard")
}

func (*fixture) ExecuteOnShard(context.Context, int, *pb.CoordinatorRequest) *pb.Error {
	panic("the fixture has no shard")
}

func (*fixture) RunConcurrently(taskCount, _ int, run func(index int)) {
	for index := range taskCount {
		run(index)
	}
}

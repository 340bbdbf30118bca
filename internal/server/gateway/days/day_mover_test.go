package days

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const firstTestDate = 20_822

// moverFixture is one ledger in memory, and a store whose calls a test can change.
type moverFixture struct {
	// Neither has more than the methods below.
	closing.Environment
	pb.DayStoreServiceClient

	t       *testing.T
	ledger  *ledger.Ledger
	history *memory.History
	index   uint64
	records map[string][]byte
	// editRecord and editRead may change what the store keeps, and what the ledger returns.
	editRecord func(name string, content []byte) []byte
	editRead   func(content []byte)
}

func (f *moverFixture) ExecuteOnLedger(_ context.Context, _ uint32, command *pb.LedgerCommand) (*pb.LedgerResult, *pb.Error) {
	f.index++
	payload, response := pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}}), &pb.LedgerResponse{}
	require.NoError(f.t, response.UnmarshalVT(f.history.Apply(f.ledger, &machine.Entry{
		Index: f.index, Version: machine.NewestVersion, TimeMS: firstTestDate*swap.DayMS + int64(f.index), NeedsResponses: true,
		Requests: []machine.Request{{Caller: machine.RoleGateway, Payload: payload}},
	})[0]))
	return response.Results[0], response.Results[0].Error
}

func (f *moverFixture) QueryLedger(_ context.Context, _ uint32, query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
	encoded, err := f.ledger.Query(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(query)})(f.history.GetReader())
	result := &pb.LedgerQueryResult{}
	require.NoError(f.t, errors.Join(err, result.UnmarshalVT(encoded)))
	if content := result.Day.GetContent(); len(content) > 0 && f.editRead != nil {
		f.editRead(content)
	}
	return result, result.Error
}

func (f *moverFixture) PutDayRecord(_ context.Context, record *pb.DayRecord, _ ...grpc.CallOption) (*pb.PutDayRecordResponse, error) {
	if f.records[record.Name] = record.Content; f.editRecord != nil {
		f.records[record.Name] = f.editRecord(record.Name, record.Content)
	}
	return &pb.PutDayRecordResponse{}, nil
}

func (f *moverFixture) GetDayRecord(_ context.Context, request *pb.GetDayRecordRequest, _ ...grpc.CallOption) (*pb.DayRecord, error) {
	if f.records[request.Name] == nil {
		return nil, errors.New("no such record")
	}
	return &pb.DayRecord{Content: f.records[request.Name]}, nil
}

// closeDay seals a day with several records of several blocks.
func (f *moverFixture) closeDay(date uint32) {
	executeCommand := func(command *pb.DayCommand) *pb.DayResult {
		result, err := f.ExecuteOnLedger(f.t.Context(), 1, pb.NewDayCommand(command))
		if err != nil {
			f.t.Fatal(err)
		}
		return result.Day
	}
	executeCommand(&pb.DayCommand{Kind: &pb.DayCommand_Advance{Advance: &pb.LedgerDay{Date: date, Phase: pb.DayFenced, LedgerCount: 1}}})
	writer := archive.NewWriter(&pb.ArchiveIndex{Date: swap.FormatDate(date), Ledger: 1, LedgerCount: 1}, func(record []byte) (uint64, error) {
		store := &pb.DayCommand_StoreBlocks{StoreBlocks: &pb.StoreBlocksCommand{Date: date, Record: record}}
		return executeCommand(&pb.DayCommand{Kind: store}).RecordCursor, nil
	})
	random, seal := rand.New(rand.NewPCG(uint64(date), 0)), &pb.DaySeal{Date: date}
	for number := range testAccountCount {
		writer.StartAccount(fmt.Sprintf("%06d", number), random.Int64(), random.Int64())
	}
	require.NoError(f.t, writer.FinishDay(seal))
	executeCommand(&pb.DayCommand{Kind: &pb.DayCommand_Seal{Seal: seal}})
}

const testAccountCount = 60_000

func newMoverFixture(t *testing.T) (*moverFixture, *dayMover) {
	f := &moverFixture{t: t, ledger: ledger.New(ledger.Config{ID: 1, LedgerCount: 1}), history: memory.NewHistory(), records: map[string][]byte{}}
	f.closeDay(firstTestDate)
	moved := &movedDays{getStore: func() pb.DayStoreServiceClient { return f }}
	return f, &dayMover{environment: f, moved: moved, store: f, moveAfterMS: 1}
}

func TestDayMovesOnlyOnceItsCopyIsVerified(t *testing.T) {
	t.Parallel()
	// The index is the smallest record, and is copied first.
	isIndex := func(content []byte) bool { return len(content) < 10_000 }
	for name, damage := range map[string]func(f *moverFixture){
		"the store drops the blocks": func(f *moverFixture) {
			f.editRecord = func(_ string, content []byte) []byte { return map[bool][]byte{true: content}[isIndex(content)] }
		},
		"the store truncates a record": func(f *moverFixture) {
			f.editRecord = func(_ string, content []byte) []byte { return content[:min(len(content), 1<<20)] }
		},
		"the location changes": func(f *moverFixture) {
			f.editRecord = func(_ string, content []byte) []byte { clear(f.records); return content }
		},
		"the ledger returns a wrong block": func(f *moverFixture) {
			f.editRead = func(content []byte) {
				if !isIndex(content) {
					content[0]++
				}
			}
		},
		"the ledger returns a wrong index": func(f *moverFixture) { f.editRead = func(content []byte) { content[1]++ } },
	} {
		t.Run(name, func(t *testing.T) {
			f, mover := newMoverFixture(t)
			damage(f)
			if err := mover.moveDueDays(t.Context(), 1); err == nil || f.ledger.GetReleasedArchiveCursor() != 0 {
				t.Fatalf("error=%v and released_cursor=%d, expected an error and 0", err, f.ledger.GetReleasedArchiveCursor())
			}
			f.editRecord, f.editRead = nil, nil
			require.NoError(t, mover.moveDueDays(t.Context(), 1))
			accountCount, reader := 0, &dayArchive{environment: f, moved: mover.moved}
			for _, err := range archive.Source(reader.readContent).IterateStatements(t.Context(), []string{swap.FormatDate(firstTestDate)}, "") {
				require.NoError(t, err)
				accountCount++
			}
			if accountCount != testAccountCount || f.ledger.GetReleasedArchiveCursor() == 0 {
				t.Errorf("account_count=%d and released_cursor=%d, expected %d of a moved day", accountCount,
					f.ledger.GetReleasedArchiveCursor(), testAccountCount)
			}
		})
	}
}

func TestNoDayMovesBeforeItsTimeOrToALocationWithoutTheEarlierOnes(t *testing.T) {
	t.Parallel()
	f, mover := newMoverFixture(t)
	require.NoError(t, mover.moveDueDays(t.Context(), 1))
	expected := f.ledger.GetReleasedArchiveCursor()
	f.closeDay(firstTestDate + 1)
	mover.moveAfterMS = swap.DayMS
	require.NoError(t, mover.moveDueDays(t.Context(), 1))
	clear(f.records)
	mover.moveAfterMS = 1
	if err := mover.moveDueDays(t.Context(), 1); err == nil || f.ledger.GetReleasedArchiveCursor() != expected {
		t.Errorf("error=%v and released_cursor=%d, expected an error and %d", err, f.ledger.GetReleasedArchiveCursor(), expected)
	}
}

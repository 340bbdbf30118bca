package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) postDated(count int, valueDate uint32) {
	posts := make([]any, count)
	for index := range posts {
		posts[index] = &pb.PostCommand{
			Debtor: "alice", Id: fmt.Sprint(valueDate, "-", index), Creditor: strconv.Itoa(index), Amount: 1, ValueDate: valueDate,
		}
	}
	f.applyEntry(buildRequest(posts))
}

func (f *fixture) expectDeferredCount(expected uint64) {
	f.t.Helper()
	if actual := f.ledger.GetStatus().DeferredObligationCount; actual != expected {
		f.t.Fatalf("deferred_obligation_count=%d, expected %d", actual, expected)
	}
}

func buildReleaseRequest(count int) machine.Request {
	return machine.Request{Caller: machine.RoleSelf, Payload: ledger.EncodeReleaseRequest(count)}
}

// datedSource draws commands and queries for a few parties and IDs, so that most of them meet an existing obligation.
type datedSource struct {
	*rand.Rand
	today        uint32
	requestCount int
}

func (s *datedSource) drawParty() string { return "party-" + strconv.Itoa(s.IntN(5)) }

func (s *datedSource) drawID() string { return fmt.Sprint(int(s.today)/2, "-", s.IntN(30)) }

func (s *datedSource) drawCommand() any {
	s.requestCount++
	requestID, debtor, id := strconv.Itoa(s.requestCount), s.drawParty(), s.drawID()
	valueDate := s.today + s.Uint32N(5)
	switch s.IntN(12) {
	case 0, 1:
		return &pb.AmendCommand{RequestId: requestID, Debtor: debtor, Id: id, Amount: s.Int64N(9), ValueDate: valueDate * s.Uint32N(2)}
	case 2:
		return &pb.CancelObligationCommand{RequestId: requestID, Debtor: debtor, Id: id}
	case 3:
		return &pb.PayObligationCommand{RequestId: requestID, Debtor: debtor, Id: id, Amount: s.Int64N(3)}
	case 4, 5:
		return &pb.HoldObligationCommand{RequestId: requestID, Debtor: debtor, Id: id, Party: s.drawParty(), Held: s.IntN(3) > 0}
	}
	return s.drawPost(debtor, id, valueDate)
}

func (s *datedSource) drawPost(debtor, id string, valueDate uint32) *pb.PostCommand {
	return &pb.PostCommand{
		Debtor: debtor, Id: id, Creditor: s.drawParty(), Amount: 5, ValueDate: valueDate, CounterpartyId: []string{"", "c"}[s.IntN(2)],
	}
}

func (s *datedSource) drawOptional(value string) string { return []string{"", value}[s.IntN(2)] }

func (s *datedSource) drawQuery() *pb.LedgerQuery {
	debtor, id := s.drawParty(), s.drawID()
	switch s.IntN(8) {
	case 0:
		return buildPositionsQuery(&pb.PositionsQuery{Participant: debtor, ByCounterparty: s.IntN(2) == 0, Limit: 2})
	case 1:
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Payments{Payments: &pb.PaymentsQuery{Debtor: debtor, Id: id}}}
	case 2:
		keys := []*pb.ObligationKey{{Debtor: debtor, Id: id}, {Debtor: debtor, Id: s.drawID()}}
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_ObligationKeys{ObligationKeys: &pb.ObligationKeysQuery{Keys: keys}}}
	case 3:
		posts := []*pb.PostCommand{s.drawPost(debtor, id, s.today+1)}
		return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: &pb.PostsQuery{Posts: posts}}}
	}
	query := &pb.ObligationsQuery{
		Debtor: s.drawOptional(s.drawOptional(debtor)), Participant: s.drawOptional(s.drawParty()),
		Counterparty: s.drawOptional(s.drawOptional(s.drawParty())), Id: s.drawOptional(s.drawOptional(id)),
		CounterpartyId: s.drawOptional(s.drawOptional("c")), State: pb.ObligationState(s.IntN(2)),
		Eligibility: pb.ObligationEligibility(s.IntN(2) * s.IntN(4)), Limit: 1 + s.Uint32N(40),
	}
	if s.IntN(4) == 0 {
		query.DueUntilMs = int64(s.today+s.Uint32N(3))*swap.DayMS + startMS
	}
	return wrapObligationsQuery(query)
}

// readAllPages returns one result with the items of every page.
func (f *fixture) readAllPages(first *pb.LedgerQuery) *pb.LedgerQueryResult {
	query, merged := proto.CloneOf(first), &pb.LedgerQueryResult{}
	for {
		page := f.executeQuery(query)
		token := page.NextPageToken
		page.NextPageToken = nil
		proto.Merge(merged, page)
		switch kind := query.Kind.(type) {
		case *pb.LedgerQuery_Obligations:
			kind.Obligations.PageToken = token
		case *pb.LedgerQuery_Positions:
			kind.Positions.PageToken = token
		default:
			token = nil
		}
		if token == nil {
			return merged
		}
	}
}

// Version 6 keeps every obligation in memory, so it is the model. The test changes a package variable.
func TestDeferredObligationsBehaveAsThoseInMemory(t *testing.T) {
	defer func(count int) { *ledger.MaxPageEntryCount = count }(*ledger.MaxPageEntryCount)
	*ledger.MaxPageEntryCount = 7
	source := &datedSource{Rand: rand.New(rand.NewPCG(3, 4)), today: 1}
	model, serial, parallel := newFixture(t), newFixture(t), newFixture(t)
	parallel.ledger = ledger.New(ledger.Config{ID: 1, LedgerCount: ledgerCount, GetWorkerCount: func(int) int { return 2 }})
	fixtures, maxDeferredCount := []*fixture{model, serial, parallel}, uint64(0)
	for _, f := range fixtures {
		f.version = machine.VersionDeferredDebts - 1
		for number := range 5 {
			f.depositFunds("party-"+strconv.Itoa(number), 1000)
		}
	}
	for step := range 130 {
		if step == 20 {
			serial.version, parallel.version = machine.NewestVersion, machine.NewestVersion
		}
		commands := make([]any, 1+source.IntN(30))
		for index := range commands {
			commands[index] = source.drawCommand()
		}
		source.today += uint32(step % 20 / 19)
		var responses [][]byte
		for _, f := range fixtures {
			f.advanceTo(int64(source.today)*swap.DayMS + int64(step))
			responses = append(responses, f.applyEntry(buildRequest(commands))[0])
		}
		if !bytes.Equal(responses[0], responses[1]) || !bytes.Equal(responses[0], responses[2]) {
			t.Fatalf("step=%d has responses=%q, expected equal ones", step, responses)
		}
		if step%7 == 0 {
			serial.restartLedger()
		}
		for range 8 {
			query := source.drawQuery()
			if actual, expected := serial.readAllPages(query), model.readAllPages(query); !proto.Equal(actual, expected) {
				t.Fatalf("step=%d and query={%v} have result={%v}, expected {%v}", step, query, actual, expected)
			}
		}
		maxDeferredCount = max(maxDeferredCount, serial.ledger.GetStatus().DeferredObligationCount)
	}
	serial.expectNettable(model.getNettableTotal())
	if !bytes.Equal(serial.takeSnapshot(), parallel.takeSnapshot()) || maxDeferredCount < 50 {
		t.Errorf("max_deferred_count=%d, expected at least 50, and equal snapshots with and without workers", maxDeferredCount)
	}
}

func TestDeferredObligationsAreOutsideTheSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.postDated(100, 1)
	sizeBefore := len(f.takeSnapshot())
	for valueDate := range uint32(20) {
		f.postDated(100, 2+valueDate)
	}
	// Only the journal's index of active accounts grows.
	if growth := len(f.takeSnapshot()) - sizeBefore; growth > 3*2000 {
		t.Errorf("the snapshot has grown by size=%d for 2000 deferred obligations, expected at most 3 bytes each", growth)
	}
	f.expectCode(&pb.RetireCommand{}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
}

func TestReleaseFollowsTimeAndRequestsInPostingOrder(t *testing.T) {
	t.Parallel()
	const count = 12_000
	f := newFixture(t)
	f.postDated(10, 2)
	f.postDated(count, 1)
	f.advanceTo(swap.DayMS - 1)
	f.expectDeferredCount(count + 10)
	f.advanceTo(swap.DayMS)
	f.expectNettable(1000)
	// Further entries of the same interval release nothing.
	f.advanceTo(swap.DayMS + 49)
	f.expectNettable(1000)
	f.restartLedger()
	f.applyEntry(buildReleaseRequest(1500), buildReleaseRequest(2000))
	f.expectNettable(3000)
	f.advanceTo(2 * swap.DayMS)
	f.expectNettable(7000)
	for creditor, expectedDue := range map[string]int64{"0": 1, "6999": 1, "7000": 0} {
		position := f.executeQuery(buildPositionsQuery(&pb.PositionsQuery{Participant: creditor})).Position
		if position.Receivable.Due != expectedDue {
			t.Errorf("creditor=%s has position={%v}, expected due=%d", creditor, position, expectedDue)
		}
	}
	listed := f.readAllPages(wrapObligationsQuery(&pb.ObligationsQuery{DueUntilMs: swap.DayMS, Limit: 1000})).Obligations
	if len(listed) != count || !slices.IsSortedFunc(listed, func(left, right *pb.Obligation) int { return int(left.Sequence - right.Sequence) }) {
		t.Errorf("the list has obligation_count=%d, expected %d in sequence order", len(listed), count)
	}
	f.applyEntry(buildReleaseRequest(ledger.MaxReleaseCount))
	f.expectNettable(count + 10)
	if f.ledger.HasReleaseBacklog() {
		t.Errorf("HasReleaseBacklog() = true, expected false after the last release")
	}
}

// A chunk with many repeated posts reads their obligations before its first write.
func TestRepeatedPostsSeeEarlierWritesOfTheirChunk(t *testing.T) {
	t.Parallel()
	const count, cancelledIndex, changedIndex = 200, 150, 20
	f := newFixture(t)
	f.postDated(count, 1)
	var writes []any
	for index := range count {
		post := &pb.PostCommand{Debtor: "alice", Id: fmt.Sprint("1-", index), Creditor: strconv.Itoa(index), Amount: 1, ValueDate: 1}
		switch index {
		case cancelledIndex:
			writes = append(writes, &pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: post.Id})
		case changedIndex:
			post.Amount++
		}
		writes = append(writes, post)
	}
	response := &pb.LedgerResponse{}
	f.decodeMessage(f.applyEntry(buildRequest(writes))[0], response)
	if len(response.Results) != len(writes) {
		t.Fatalf("result_count=%d, expected %d", len(response.Results), len(writes))
	}
	for index, result := range slices.Delete(response.Results, cancelledIndex, cancelledIndex+1) {
		expectedState := pb.ObligationState_OBLIGATION_STATE_OPEN
		if index == cancelledIndex {
			expectedState = pb.ObligationState_OBLIGATION_STATE_CANCELLED
		}
		if index == changedIndex {
			if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
				t.Errorf("the post with another amount has result={%v}, expected ID_CONFLICT", result)
			}
		} else if !result.Duplicate || result.ObligationState != expectedState {
			t.Errorf("index=%d has result={%v}, expected a duplicate with state=%s", index, result, expectedState)
		}
	}
	f.expectDeferredCount(count - 1)
}

// The order keeps the entries of closed obligations for a time, and other obligations reuse their records.
func TestListFollowsReleasedObligationsWhileMostOfThemClose(t *testing.T) {
	t.Parallel()
	const count, closedPerEntry = 2000, 90
	f := newFixture(t)
	f.postDated(count, 1)
	f.postDated(count, 2)
	f.advanceTo(swap.DayMS)
	f.applyEntry(buildReleaseRequest(count))
	query := &pb.ObligationsQuery{State: pb.ObligationState_OBLIGATION_STATE_OPEN, Limit: 1000}
	listIDs := func() (ids []string) {
		query.PageToken = nil
		for _, listed := range f.readAllPages(wrapObligationsQuery(query)).Obligations {
			ids = append(ids, listed.Id)
		}
		return ids
	}
	expectedIDs, random := listIDs(), rand.New(rand.NewPCG(1, 2))
	for step := 0; len(expectedIDs) > closedPerEntry; step++ {
		var cancellations []any
		for range closedPerEntry {
			index := random.IntN(len(expectedIDs))
			id := expectedIDs[index]
			cancellations = append(cancellations, &pb.CancelObligationCommand{RequestId: id, Debtor: "alice", Id: id})
			expectedIDs = slices.Delete(expectedIDs, index, index+1)
		}
		if f.applyEntry(buildRequest(cancellations)); step == count/closedPerEntry {
			f.advanceTo(2 * swap.DayMS)
		}
		if actualIDs := listIDs(); !slices.Equal(actualIDs, expectedIDs) {
			t.Fatalf("step=%d: the list has obligation_count=%d, expected the %d open ones in order", step, len(actualIDs), len(expectedIDs))
		}
	}
}

func TestListKeepsEachObligationOnceWhileItMovesToAndFromDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.postDated(6, 1)
	f.postDated(6, 0)
	query := &pb.ObligationsQuery{Participant: "alice", State: pb.ObligationState_OBLIGATION_STATE_OPEN, Limit: 4}
	first := f.listObligations(query)
	query.PageToken, query.Limit = first.NextPageToken, 100
	readSecond := f.ledger.Query(machine.Request{Payload: pb.Encode(wrapObligationsQuery(query))})
	f.advanceTo(swap.DayMS)
	f.requireAccepted(&pb.AmendCommand{RequestId: "postpone", Debtor: "alice", Id: "0-3", ValueDate: 5})
	encoded, err := readSecond(f.history.GetReader())
	second := &pb.LedgerQueryResult{}
	f.decodeMessage(encoded, second)
	if laterCount := len(f.listObligations(query).Obligations); err != nil || len(second.Obligations) != 8 || laterCount != 8 {
		t.Errorf("second pages have obligation_count=%d and %d with error=%v, expected 8", len(second.Obligations), laterCount, err)
	}
}

func TestReleaseWaitsForCapacityInMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.postDated(30, 1)
	f.ledger.RaiseOpenCount(ledger.MaxReleasedCount - 10)
	f.advanceTo(swap.DayMS)
	f.expectDeferredCount(20)
	if f.ledger.HasReleaseBacklog() {
		t.Errorf("HasReleaseBacklog() = true, expected false, so that a close does not wait for ever")
	}
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "due", Creditor: "carol", Amount: 1})
	f.ledger.RaiseOpenCount(-100)
	f.advanceTo(swap.DayMS + 1000)
	f.expectDeferredCount(0)
}

func TestUpgradeMovesObligationsToDiskInBoundedSteps(t *testing.T) {
	t.Parallel()
	const count = 12_000
	f := newFixture(t)
	f.version = machine.VersionDeferredDebts - 1
	f.postDated(count, 1)
	f.expectDeferredCount(0)
	f.version = machine.NewestVersion
	f.advanceTo(startMS + 60_000)
	f.expectDeferredCount(10_256)
	f.restartLedger()
	f.advanceTo(startMS + 60_050)
	f.expectDeferredCount(count)
}

func TestPostponedObligationStaysInMemoryWhileALegHoldsIt(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(withLock(buildLastLeg("s", "x", 30)))
	f.requireAccepted(withWait(buildLastLeg("queued", "x", 80)))
	f.requireAccepted(&pb.AmendCommand{RequestId: "postpone", Debtor: "alice", Id: "x", ValueDate: 1})
	f.expectLeg("queued", pb.LegRefused)
	f.expectDeferredCount(0)
	f.requireAccepted(buildClaim("s"))
	f.expectDeferredCount(1)
	if stored := f.getObligation("alice", "x"); stored.Settled != 30 || stored.Pending != 0 {
		t.Errorf("obligation={%v}, expected settled=30 and pending=0", stored)
	}
}

const (
	backlogDate    = 20_000
	backlogStartMS = backlogDate * swap.DayMS
)

// newBackloggedFixture has alice's obligation "late" to bob, which is due and which the release has not reached.
func newBackloggedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.depositFunds("alice", 100_000)
	f.postDated(9000, backlogDate)
	f.requireAccepted(&pb.PostCommand{
		Debtor: "alice", Id: "late", Creditor: "bob", Amount: 10,
		ValueDate: backlogDate, DeadlineMs: backlogStartMS + 1,
	})
	f.advanceTo(backlogStartMS + 2)
	f.expectDeferredCount(5001)
	return f
}

func TestDueObligationIsPaidBeforeItsRelease(t *testing.T) {
	t.Parallel()
	t.Run("by a client's leg", func(t *testing.T) {
		f, reserve := newBackloggedFixture(t), buildLastLeg("s", "late", 10)
		reserve.Terms.LeaseUntilMs, reserve.Terms.FirstTimeoutMs = backlogStartMS+20_000, backlogStartMS+30_000
		f.requireAccepted(reserve)
		f.expectLeg("s", pb.LegReserved)
		f.expectNettable(4000)
	})
	t.Run("by a lost leg", func(t *testing.T) {
		f, reserve := newBackloggedFixture(t), buildLastLeg("s", "late", 10)
		reserve.Leg.Allocations = nil
		f.acceptLoss(backlogStartMS + 2)
		f.expectCompletion(buildLostLegs(reserve), unrefused, false)
		f.expectFunds("bob", 10, 0, 0)
	})
	t.Run("after its deadline", func(t *testing.T) {
		f := newBackloggedFixture(t)
		if paid := f.requireAccepted(buildPayment("pay", "late", 0)).Obligation; !paid.DeadlineMissed {
			t.Errorf("obligation={%v}, expected deadline_missed", paid)
		}
	})
	t.Run("by a close", func(t *testing.T) {
		f := newBackloggedFixture(t)
		f.applyEntry(buildRequest([]any{buildAdvance(backlogDate, pb.DayBegun), buildPayDue(backlogDate)}))
		f.requireAccepted(buildPayDue(backlogDate))
		f.expectFunds("bob", 10, 0, 0)
	})
}

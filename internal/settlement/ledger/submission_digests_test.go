package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// addDigest returns the request of a shard for message, with digest in its command.
func addDigest(message any, digest uint64) machine.Request {
	request := buildRequestAs(machine.RoleCoordinator, []any{message})
	var command wire.Command
	reader := wire.NewCommandReader(request.Payload)
	reader.ReadCommand(&command)
	command.Digest = digest
	request.Payload = wire.AppendCommand(nil, &command)
	return request
}

func (f *fixture) getContent(id string, digest uint64) *pb.SubmissionRecord {
	query := &pb.SubmissionsQuery{SubmissionIds: []string{id}, Digests: []uint64{digest}}
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}).Submissions[0]
}

// A replica of release 0.4.0 ends a batch at such a command, so every replica must do that in version 6.
func TestCommandWithADigestIsMalformedBeforeItsVersion(t *testing.T) {
	t.Parallel()
	first := buildRequestAs(machine.RoleCoordinator, []any{buildLastLeg("first", "x", 10)})
	last := buildRequestAs(machine.RoleCoordinator, []any{buildLastLeg("last", "y", 10)})
	var responses, snapshots [2][]byte
	for index, middle := range [][]byte{addDigest(buildLastLeg("s", "x", 10), 3).Payload[1:], {0}} {
		f, request := newFundedFixtureInVersion(t, machine.VersionContentKeys-1), first
		request.Payload = slices.Concat(first.Payload, middle, last.Payload[1:])
		responses[index], snapshots[index] = f.applyEntry(request)[0], f.takeSnapshot()
		f.expectFunds("alice", 100, 10, 0)
	}
	if !bytes.Equal(responses[0], responses[1]) || !bytes.Equal(snapshots[0], snapshots[1]) {
		t.Error("the responses or the snapshots differ, expected those of a command with an unknown kind")
	}
}

func TestDigestAndFinalStateOutliveHistory(t *testing.T) {
	t.Parallel()
	reserve := withLock(buildLastLeg("s", "x", 10))
	for expected, endSwap := range map[pb.CycleStatus]func(f *fixture){
		pb.CycleStatus_CYCLE_STATUS_REFUSED: func(f *fixture) { f.requireAccepted(buildCancel(reserve)) },
		pb.CycleStatus_CYCLE_STATUS_REFUNDED: func(f *fixture) {
			f.advanceTo(firstTimeoutMS)
			f.requireAccepted(buildCancel(reserve))
		},
	} {
		f := newFundedFixture(t)
		f.applyEntry(addDigest(reserve, 3))
		endSwap(f)
		// A shard that has lost the cycle sends a reuse of its ID.
		reuse := buildLastLeg("reuse", "y", 10)
		reuse.Terms.SubmissionId, reuse.Terms.FirstTimeoutMs = "s", firstTimeoutMS+60_000
		f.applyEntry(addDigest(reuse, 5))
		f.expireAllHistory()
		if record := f.getSubmission("s"); !record.Expired || record.SubmissionDigest != 3 || record.ExpiredStatus != expected {
			t.Errorf("record={%v}, expected submission_digest=3 and expired_status=%s", record, expected)
		}
	}
}

func TestEachContentHasItsOwnMarker(t *testing.T) {
	t.Parallel()
	for version, expectedDigest := range map[uint8]uint64{machine.VersionContentKeys - 1: 3, machine.VersionContentKeys: 5} {
		f := newFundedFixtureInVersion(t, version)
		for _, digest := range []uint64{3, 5} {
			f.requireAccepted(&pb.AbandonCommand{SubmissionId: "s", Digest: digest})
		}
		f.expireAllHistory()
		for digest, expected := range map[uint64]uint64{3: 3, 5: expectedDigest, 7: 3} {
			if actual := f.getContent("s", digest).RefusalDigest; actual != expected {
				t.Errorf("version=%d and digest=%d have refusal_digest=%d, expected %d", version, digest, actual, expected)
			}
		}
	}
}

// An outage delays a ledger's only write with the ID. id_retention counts from that write, and so is a minimum.
func TestSubmissionIDIsNewOnlyAfterTheRetentionOfItsLastWrite(t *testing.T) {
	t.Parallel()
	const writtenAtMS = startMS + 22_000
	for name, write := range map[string]machine.Request{
		"cancellation": addDigest(buildCancel(buildLastLeg("s", "x", 10)), 3),
		"marker":       buildRequestAs(machine.RoleGateway, []any{&pb.AbandonCommand{SubmissionId: "s", Digest: 3}}),
	} {
		for horizonMS, isNew := range map[int64]bool{writtenAtMS: false, writtenAtMS + 1: true} {
			f := newFundedFixture(t)
			f.advanceTo(writtenAtMS)
			f.applyEntry(write)
			f.expireAllHistory()
			f.history.ExpireIDs(horizonMS)
			reuse := buildLastLeg("reuse", "x", 10)
			reuse.Terms.SubmissionId = "s"
			reuse.Terms.LeaseUntilMs, reuse.Terms.FirstTimeoutMs = f.timeMS+20_000, f.timeMS+30_000
			f.applyEntry(addDigest(reuse, 5))
			record := f.getSubmission("s")
			if swap.HasLegInState(record, pb.LegReserved) != isNew || isNew && record.SubmissionDigest != 5 {
				t.Errorf("write=%q and horizon_ms=%d left record={%v}, expected is_new=%t", name, horizonMS, record, isNew)
			}
		}
	}
}

func TestRefundIsRecordedFromVersion6(t *testing.T) {
	command := &pb.RecordAnswersCommand{Refunds: []*pb.RefundRecord{{CycleId: "refunded", FinishedAtMs: 7}}}
	request := &pb.LedgerRequest{Commands: []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_RecordAnswers{RecordAnswers: command}}}}
	query := &pb.SubmissionsQuery{RefundCycleIds: []string{"other", "refunded"}}
	f := newFixture(t)
	f.version = 5
	for expectedCount := range 2 {
		f.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(request)})
		refunds := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}).Refunds
		if len(refunds) != expectedCount {
			t.Errorf("version=%d has refunds=%v, expected %d", f.version, refunds, expectedCount)
		}
		f.version++
	}
}

package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// tracedHistory hashes the writes as a replica's digest does: in their order, apart from the used IDs of version 3.
type tracedHistory struct {
	*memory.History
	digest  hash.Hash
	version uint8
	idSum   uint64
}

func (h *tracedHistory) Put(key, value []byte) {
	_, _ = fmt.Fprintf(h.digest, "%x=%x", key, value)
	h.History.Put(key, value)
}

func (h *tracedHistory) Append(stream machine.Stream, record []byte) {
	h.digest.Write(record)
	h.History.Append(stream, record)
}

func (h *tracedHistory) PutID(key machine.IDKey, record machine.IDRecord) {
	h.idSum += xxhash.Sum64String(fmt.Sprint(key, record))
	if h.version < 3 {
		_, _ = fmt.Fprint(h.digest, key, record)
	}
	h.History.PutID(key, record)
}

type tracedReplica struct {
	*ledger.Ledger
	history tracedHistory
}

func newTracedReplica(getWorkerCount func(int) int) *tracedReplica {
	return &tracedReplica{
		Ledger:  ledger.New(ledger.Config{ID: 1, LedgerCount: 14, GetWorkerCount: getWorkerCount}),
		history: tracedHistory{History: memory.NewHistory(), digest: sha256.New()},
	}
}

// applyEntry returns a digest of all writes and responses so far, and of the snapshot if isSnapshotDue.
func (r *tracedReplica) applyEntry(t *testing.T, source *machine.Entry, isSnapshotDue bool) []byte {
	entry := *source
	entry.Requests = slices.Clone(source.Requests)
	for index := range entry.Requests {
		entry.Requests[index].Payload = bytes.Clone(entry.Requests[index].Payload)
	}
	r.history.BeginEntry(entry.Index, entry.TimeMS, 0)
	r.history.version = entry.Version
	for _, response := range r.Apply(&entry, &r.history) {
		r.history.digest.Write(response)
	}
	// The race detector reports a worker that reads a payload after Apply.
	for _, request := range entry.Requests {
		clear(request.Payload)
	}
	if isSnapshotDue {
		require.NoError(t, r.Snapshot()(r.history.digest))
	}
	return binary.LittleEndian.AppendUint64(r.history.digest.Sum(nil), r.history.idSum)
}

// drawDisturbance returns a command that takes an infrequent path for earlier, which is a post or a reservation.
func (m *market) drawDisturbance(earlier any) any {
	requestID := fmt.Sprint(m.random.Uint64())
	if reserve, isReserve := earlier.(*reserveCommand); isReserve {
		return []any{reserve, buildCancel(reserve), buildClaim(reserve.Terms.SubmissionId)}[m.random.IntN(3)]
	}
	post := earlier.(*pb.PostCommand)
	return []any{
		post,
		&pb.PostCommand{Debtor: post.Debtor, Id: post.Id, Creditor: post.Creditor, Amount: post.Amount + 1},
		&pb.PostCommand{Debtor: post.Debtor, Id: requestID, Creditor: post.Creditor, Amount: 5, Reference: requestID},
		&pb.PostCommand{Debtor: post.Debtor, Id: requestID, Creditor: "new-" + requestID, Amount: 5},
		&pb.PostCommand{Debtor: post.Debtor, Id: "", Creditor: post.Creditor, Amount: 5},
		&pb.AmendCommand{RequestId: requestID, Debtor: post.Debtor, Id: post.Id, Amount: post.Amount + 1},
		&pb.CancelObligationCommand{RequestId: requestID, Debtor: post.Debtor, Id: post.Id},
		&pb.PayObligationCommand{RequestId: requestID, Debtor: post.Debtor, Id: post.Id, Amount: 1},
		&pb.TransferCommand{RequestId: requestID, Payer: swap.Issuer, Payee: post.Debtor, Amount: 1e12},
		&pb.ConfigureAccountCommand{RequestId: requestID, Participant: post.Debtor, EscrowCap: new(int64(1e14))},
	}[m.random.IntN(10)]
}

// disturbRequest inserts a few disturbances into messages, and adds the others to earlier.
func (m *market) disturbRequest(messages []any, earlier *[]any) []any {
	*earlier = append(*earlier, messages...)
	for range min(m.random.IntN(8), len(*earlier)) {
		disturbance := m.drawDisturbance((*earlier)[m.random.IntN(len(*earlier))])
		messages = slices.Insert(messages, m.random.IntN(len(messages)+1), disturbance)
	}
	return messages
}

func TestWorkersChangeNoResult(t *testing.T) {
	const participantCount, entryCount = 2000, 24
	traffic := newMarket(t, participantCount, 50_000)
	serial := newTracedReplica(nil)
	others := map[string]*tracedReplica{
		"1 worker":  newTracedReplica(func(int) int { return 1 }),
		"3 workers": newTracedReplica(func(int) int { return 3 }),
		"8 workers": newTracedReplica(func(int) int { return 8 }),
		"changing":  newTracedReplica(func(int) int { return traffic.entryCount % 3 }),
	}
	var posts, reserves []any
	for entry := traffic.buildEntry(traffic.listDeposits(participantCount * 9 / 10)); entry.Index <= entryCount; {
		// The first entries are of the previous version, and the last one fires every timeout.
		if entry.Index <= 3 {
			entry.Version = machine.OldestVersion
		} else if entry.Index == entryCount {
			entry.TimeMS += 10 * staggerMS
		}
		isSnapshotDue := entry.Index%6 == 0
		expected := serial.applyEntry(t, entry, isSnapshotDue)
		for name, other := range others {
			if !bytes.Equal(other.applyEntry(t, entry, isSnapshotDue), expected) {
				t.Fatalf("replica=%s differs from the one without workers at index=%d", name, entry.Index)
			}
		}
		requests := traffic.drawRequests()
		requests[0] = traffic.disturbRequest(requests[0], &posts)
		requests[1] = traffic.disturbRequest(requests[1], &reserves)
		// The last command of the last request is malformed.
		entry = traffic.buildEntry(requests...)
		last := &entry.Requests[len(entry.Requests)-1]
		last.Payload = last.Payload[:len(last.Payload)-1]
	}
	if status := serial.GetStatus(); status.ClaimedLegCount < 5000 || status.RefundedLegCount == 0 {
		t.Errorf("status={%v}, expected at least 5000 claimed legs and a refunded one", status)
	}
}

// debtorName builds the commands of one debtor, who has 1,000 and owes "bob".
type debtorName string

func (d debtorName) buildPost(id string, amount int64) *pb.PostCommand {
	return &pb.PostCommand{Debtor: string(d), Id: id, Creditor: "bob", Amount: amount}
}

func (d debtorName) buildPosts(prefix string, count int, amount int64) (posts []any) {
	for number := range count {
		posts = append(posts, d.buildPost(fmt.Sprint(prefix, number), amount))
	}
	return posts
}

// buildLeg returns a pair leg if obligationID is empty.
func (d debtorName) buildLeg(name, obligationID string, amount int64) *reserveCommand {
	reserve := withLock(buildReserve(buildTerms(string(d)+name, amount, 1, 2), 0, string(d), "bob", obligationID))
	if obligationID == "" {
		reserve.Leg.Allocations = nil
	}
	return reserve
}

func (d debtorName) buildCancellation(id string) *pb.CancelObligationCommand {
	return &pb.CancelObligationCommand{RequestId: "cancel", Debtor: string(d), Id: id}
}

// staleProbeCases return the requests of two entries. The second outdates a probe before the command that has it.
var staleProbeCases = map[string]func(d debtorName) (first, second [][]any){
	"a leg with allocations takes the debt": func(d debtorName) (_, _ [][]any) {
		return [][]any{{d.buildPost("x", 10)}}, [][]any{{d.buildLeg("a", "x", 10), d.buildLeg("b", "", 10)}}
	},
	"the debt is cancelled": func(d debtorName) (_, _ [][]any) {
		return [][]any{{d.buildPost("x", 10)}}, [][]any{{d.buildCancellation("x")}, {d.buildLeg("a", "", 10)}}
	},
	"a released debt displaces a larger one from the window": func(d debtorName) (_, _ [][]any) {
		posts := append(d.buildPosts("small", swap.MaxPairAllocations, 1), d.buildPost("large", 900))
		return [][]any{posts, {d.buildLeg("a", "", 1)}},
			[][]any{{buildCancel(d.buildLeg("a", "", 1)), d.buildLeg("b", "", 500)}}
	},
	"a grant leaves a lookahead": func(d debtorName) (_, _ [][]any) {
		return [][]any{d.buildPosts("x", 900, 1)}, [][]any{{d.buildLeg("a", "", 250), d.buildLeg("b", "", 250)}}
	},
	"a post is repeated after its record has been freed": func(d debtorName) (_, _ [][]any) {
		second := [][]any{{buildClaim(string(d) + "a")}}
		second = slices.AppendSeq(second, slices.Chunk(d.buildPosts("other", 1500, 1), 30))
		return [][]any{{d.buildPost("x", 10)}, {d.buildLeg("a", "", 10)}}, append(second, []any{d.buildPost("x", 10)})
	},
	"the debt of a queued leg closes before its recheck": func(d debtorName) (_, _ [][]any) {
		queued := d.buildLeg("b", "y", 10)
		queued.WaitUntilMs = leaseMS
		deposit := &pb.TransferCommand{RequestId: string(d) + "more", Payer: swap.Issuer, Payee: string(d), Amount: 10}
		return [][]any{{d.buildPost("x", 1000), d.buildPost("y", 10)}, {d.buildLeg("a", "x", 1000), queued}},
			[][]any{slices.Concat([]any{d.buildCancellation("y")}, d.buildPosts("other", 1200, 10), []any{deposit})}
	},
}

func TestOutdatedProbeChangesNoResult(t *testing.T) {
	// Whether a probe precedes an earlier request depends on timing, so each case is repeated.
	const debtorCount = 20
	for name, buildCase := range staleProbeCases {
		t.Run(name, func(t *testing.T) {
			var entries [2]machine.Entry
			for number := range debtorCount {
				debtor := fmt.Sprint("debtor-", number)
				first, second := buildCase(debtorName(debtor))
				deposit := &pb.TransferCommand{RequestId: debtor, Payer: swap.Issuer, Payee: debtor, Amount: 1000}
				for index, requests := range [][][]any{append([][]any{{deposit}}, first...), second} {
					for _, messages := range requests {
						entries[index].Requests = append(entries[index].Requests, buildRequest(messages))
					}
				}
			}
			serial, parallel := newTracedReplica(nil), newTracedReplica(func(int) int { return 2 })
			for index := range entries {
				entry := &entries[index]
				entry.Version, entry.Index, entry.TimeMS = machine.NewestVersion, uint64(index+1), startMS
				entry.NeedsResponses = true
				if !bytes.Equal(parallel.applyEntry(t, entry, true), serial.applyEntry(t, entry, true)) {
					t.Fatalf("workers change the result at index=%d", entry.Index)
				}
			}
		})
	}
}

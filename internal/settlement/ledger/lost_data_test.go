package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/watcher"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const finalTimeoutMS = firstTimeoutMS + 2*staggerMS

// lossRun has three ledgers, each with an escrow of submission_id="s". Ledger 1 has the last leg.
type lossRun struct {
	t        *testing.T
	fixtures map[uint32]*fixture
	// lossMS is ledger 1's Entry.LossAcceptedBeforeMS.
	lossMS int64
}

func newLossRun(t *testing.T) *lossRun {
	run := &lossRun{t: t, fixtures: map[uint32]*fixture{}}
	for id := uint32(1); id <= ledgerCount; id++ {
		run.lockEscrow(id)
	}
	return run
}

func (r *lossRun) resetLedger(id uint32) *fixture {
	r.fixtures[id] = newFixture(r.t)
	r.fixtures[id].ledger = ledger.New(ledger.Config{ID: id, LedgerCount: ledgerCount})
	return r.fixtures[id]
}

func (r *lossRun) lockEscrow(id uint32) {
	f := r.resetLedger(id)
	f.depositFunds("alice", 100)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 100})
	f.requireAccepted(withLock(buildReserve(buildTerms("s", 10, 3, 2, 1), ledgerCount-id, "alice", "bob", "x")))
}

// applyAsWatcher commits an entry with payload, which may be nil.
func (r *lossRun) applyAsWatcher(id uint32, payload []byte) {
	f := r.fixtures[id]
	f.index++
	entry := &machine.Entry{Version: f.version, Index: f.index, TimeMS: f.timeMS}
	if id == 1 {
		entry.LossAcceptedBeforeMS = r.lossMS
	}
	if payload != nil {
		entry.Requests = []machine.Request{{Caller: machine.RoleSelf, Payload: payload}}
	}
	f.history.Apply(f.ledger, entry)
}

func (r *lossRun) queryLedger(id uint32, query []byte) []byte {
	f := r.fixtures[id]
	answer, err := f.ledger.Query(machine.Request{Caller: machine.RoleLedger, Payload: query})(f.history.GetReader())
	require.NoError(r.t, err)
	return answer
}

func (r *lossRun) relayReveals(source, destination uint32) {
	state, relayer := r.fixtures[destination].ledger, watcher.New(destination, ledgerCount)
	answer := r.queryLedger(source, relayer.BuildQuery(source, state.GetWatermarkMS(source), 0))
	relay, err := relayer.BuildRelay(source, answer, state.GetLossTimeMS())
	require.NoError(r.t, err)
	r.applyAsWatcher(destination, relay)
}

// relayAllAt advances every clock to timeMS, and then every watermark.
func (r *lossRun) relayAllAt(timeMS int64) {
	for id, f := range r.fixtures {
		f.timeMS = timeMS
		r.applyAsWatcher(id, nil)
	}
	for destination := uint32(1); destination <= ledgerCount; destination++ {
		for source := uint32(1); source <= ledgerCount; source++ {
			if source != destination {
				r.relayReveals(source, destination)
			}
		}
	}
}

func (r *lossRun) runInquiry(id uint32, askedLedgers ...uint32) {
	inquiry := watcher.NewInquiry(r.fixtures[id].ledger.ListHeldSwaps(0))
	for _, asked := range askedLedgers {
		if query := inquiry.BuildQuery(asked); query != nil {
			release, err := inquiry.BuildRelease(asked, r.queryLedger(asked, query))
			require.NoError(r.t, err)
			r.applyAsWatcher(id, release)
		}
	}
}

func TestLostFirstClaimSplitsNoOtherLedgers(t *testing.T) {
	for name, isRolledBack := range map[string]bool{"emptied": false, "rolled back": true} {
		t.Run(name, func(t *testing.T) {
			run := newLossRun(t)
			run.fixtures[2].requireAccepted(&pb.ClaimCommand{Secret: getSecret("s"), FollowUp: true})
			if run.lossMS = startMS + 10_000; !isRolledBack {
				run.resetLedger(1)
			}
			run.relayAllAt(finalTimeoutMS)
			run.fixtures[3].restartLedger()
			run.relayAllAt(finalTimeoutMS + 1)
			run.runInquiry(3, 1, 3)
			run.fixtures[3].expectLeg("s", pb.LegLocked)
			run.runInquiry(3, 1, 3, 2)
			run.fixtures[3].expectLeg("s", pb.LegClaimed)
			if isRolledBack {
				run.runInquiry(1, 1, 2, 3)
				run.fixtures[1].expectLeg("s", pb.LegClaimed)
			}
		})
	}
}

func TestUnclaimedSwapOfALostLedgerIsRefundedOnceEveryLedgerIsFenced(t *testing.T) {
	run := newLossRun(t)
	run.lossMS = startMS + 10_000
	run.resetLedger(1)
	run.relayAllAt(finalTimeoutMS - 1)
	run.runInquiry(2, 1, 2, 3)
	run.fixtures[2].expectLeg("s", pb.LegLocked)
	run.relayAllAt(finalTimeoutMS)
	run.runInquiry(2, 1, 2, 3)
	run.fixtures[2].expectLeg("s", pb.LegRefunded)
	// The shard had seen the lost claim, and its follow-up arrives only now.
	run.fixtures[3].expectCode(&pb.ClaimCommand{Secret: getSecret("s"), FollowUp: true}, pb.ErrorCode_ERROR_CODE_EXPIRED)
	run.runInquiry(3, 2)
	run.fixtures[3].expectLeg("s", pb.LegRefunded)
}

func TestReplicaWithUnknownLossTimeAdvancesNoWatermark(t *testing.T) {
	run := newLossRun(t)
	run.fixtures[1].advanceTo(firstTimeoutMS)
	run.fixtures[1].restartLedger()
	run.relayReveals(1, 2)
	run.relayReveals(2, 1)
	if first, second := run.fixtures[1].ledger.GetWatermarkMS(2), run.fixtures[2].ledger.GetWatermarkMS(1); first != 0 ||
		second != 0 {
		t.Errorf("watermark_ms is %d on ledger=1 and %d on ledger=2, expected 0", first, second)
	}
}

func TestVersion4IgnoresRelayedLossTimes(t *testing.T) {
	f := newFundedFixtureInVersion(t, 4)
	f.requireAccepted(withLock(buildLastLeg("s", "x", 10)))
	f.advanceTo(firstTimeoutMS)
	f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: firstTimeoutMS, SourceLossMs: firstTimeoutMS})
	f.expectLeg("s", pb.LegRefunded)
}

package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine/snapshottest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// unstoredFields need not survive a snapshot.
var unstoredFields = []string{
	// Configuration.
	"Ledger.config", "state.ledger", "termIndex.kind",
	// Each entry sets it.
	"Ledger.lossAcceptedBeforeMS",
	// Scratch space of one entry.
	"Ledger.history", "Ledger.version", "Ledger.notify", "Ledger.notices", "Ledger.changedQueues",
	"Ledger.touchedSubmissions", "Ledger.chunks", "Ledger.reveals", "Ledger.records", "Ledger.workerState",
	"Ledger.prefetching", "Ledger.prefetcher", "Ledger.actor", "Ledger.isActorDelegated", "Ledger.round",
	"Ledger.requestedReleaseCount", "Ledger.hasDeadlineBacklog", "Table.entryReloadCount", "Table.buffers",
	"Ledger.readAheadDebts", "Ledger.hasShortage", "Ledger.hasFutureShortage",
	"Ledger.key", "Ledger.value", "obligationTable.closed", "Submission.IsChanged", "Submission.IsTouched",
	"Swap.IsClaimedAtOnce", "Writer.encoder", "Writer.history", "Writer.cursor", "Writer.hasPublicEvent",
	"Writer.hasSearchIndexes", "Writer.operatorCursor", "Writer.forecast",
	"Writer.activeAccounts", "Writer.isActive", "Writer.lookup", "Writer.defersChunks", "Writer.fullChunks",
	"Writer.indexesFirstLegs", "Writer.queues", "Writer.termPrefetcher",
	"Writer.markedAccounts", "Table.entrySequence", "Table.entryOpenCount", "Partition.output",
	"Partition.prefetcher", "Partition.allocating", "Partition.attributes", "Partition.probing",
	"Partition.taskPipeline", "Partition.taskPrefetcher", "Partition.busyPairs",
	// Positions in memory. The text that they refer to is stored.
	"Submission.Index", "Submission.idHash", "Swap.Index", "Swap.submission",
	"Swap.next", "Swap.firstLeg", "Leg.Swap", "Leg.next", "Leg.Pair", "Leg.allocationCount",
	"Obligation.children", "Partition.debtors", "Partition.creditors", "Table.names",
	// It is stored, but also selects the partition that has the text, so it cannot be changed alone.
	"Obligation.debtor",
	// Indexes and sums that Restore rebuilds.
	"Obligation.debtDigest", "Partition.pairs", "Ledger.timers", "Ledger.heldSwaps", "Ledger.queues",
	"Account.HasQueue", "Account.hasCashReserve", "Table.areSettingsShared", "Table.index", "Table.counterpartyLists", "dueIndex.queues",
	// It is stored as part of closePayments.pending.
	"dueIndex.changedDebtors",
	"dueIndex.coveredDebtors", "obligationTable.deadlineTimers",
	"obligationTable.hasLargeWindows", "obligationTable.ranksUrgent",
	"obligationTable.dueTimers", "obligationTable.openCount", "orderEntry.hints", "Submission.OpenLegCount",
	"Swap.LegsByState", "Swap.knownLegs",
	"Swap.DeadlineMS", "Swap.IsHeld", "NameTable.checksums",
	"payoutTable.unpaid", "Table[github.com/cervane/cervane/proto/cervane/v1.Payout].positions",
	"waitingLegs.outgoing", "waitingLegs.incoming",
	"withdrawalTable.total", "withdrawalTable.counts",
	"Table[github.com/cervane/cervane/proto/cervane/v1.Withdrawal].positions",
	"Table[github.com/cervane/cervane/proto/cervane/v1.PendingApproval].positions", "Ledger.pendingAttempts",
	"obligationTable.reloadedOrder", "obligationTable.reloadedCount", "obligationTable.compactedSequence",
	"Table.count", "Table.maxDebtCount", "dayCounts.peakDayCount", "dayCounts.totalCount",
	"Table.totals", "totals.overdueLegCount",
	"cashLegState.automaticCount", "cashLegState.alwaysCount",
	// cash_leg_test.go restarts a ledger that has trades.
	"cashLegState.trades",
	// Only the counts of claimed and refunded legs are read.
	"totals.legCounts",
}

func TestSnapshotHoldsEveryField(t *testing.T) {
	f := newFundedFixture(t)
	// A changed account number of bob's then names an account.
	f.depositFunds("carol", 1)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "closed", Creditor: "bob", Amount: 5})
	f.requireAccepted(&pb.PayObligationCommand{RequestId: "pay", Debtor: "alice", Id: "closed", Amount: 5})
	f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "own", Participant: "alice", SelfLocking: new(true)})
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "deferred", Creditor: "bob", Amount: 5, ValueDate: 9})
	missed := buildLastLeg("finder/2", "x", 60)
	f.requireAccepted(missed)
	f.requireAccepted(&cancelCommand{
		Terms: missed.Terms, Reason: pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT,
	})
	f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "mandate", Participant: "alice", SelfLocking: new(false)})
	reserves := map[string]*reserveCommand{}
	for _, id := range []string{"finder/1", "cancelled", "locked", "queued"} {
		reserves[id] = buildReserve(buildTerms(id, 10, 1, 2, 3), 0, "alice", "bob", "x")
		reserves[id].Lock = true
	}
	reserves["queued"] = buildReserve(buildTerms("queued", 85, 1, 2, 3), 0, "alice", "bob", "y")
	reserves["queued"].WaitUntilMs = leaseMS
	for _, command := range []any{
		reserves["finder/1"], buildClaim("finder/1"), reserves["cancelled"], buildCancel(reserves["cancelled"]),
		reserves["locked"], reserves["queued"],
	} {
		f.requireAccepted(command)
	}
	f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "unpaid", Participant: "alice", SelfLocking: new(true)})
	f.updateSettings("bob", true, 1)
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "urgent", Creditor: "carol", Amount: 1000, Urgent: true})
	f.applyEntry(buildRequest([]any{buildAdvance(1, pb.DayBegun), buildPayDue(1)}))
	f.depositFunds("carol", 1)
	// While the ledger is paused, a deposit leaves its account pending.
	f.requireAccepted(&pb.SetPausedCommand{RequestId: "pause", Paused: true})
	f.depositFunds("bob", 1)
	if status := f.ledger.GetStatus(); status.LockedLegCount != 1 || status.QueuedLegCount != 1 {
		t.Fatalf("status={%v}, expected one locked and one queued leg", status)
	}
	newLedger := func() snapshottest.Machine { return newFixture(t).ledger }
	snapshottest.RequireStoredFields(t, f.ledger, newLedger, unstoredFields...)
}

// A repeated command is compared with the stored terms, which are in a snapshot, a history key or the journal.
func TestBusinessDateSurvivesEachStore(t *testing.T) {
	const businessDate = 20_826
	for name, buildEnd := range map[string]func(*reserveCommand) any{
		"snapshot":    func(reserve *reserveCommand) any { return reserve },
		"history key": func(reserve *reserveCommand) any { return buildCancel(reserve) },
		"journal":     func(*reserveCommand) any { return buildClaim("s") },
	} {
		t.Run(name, func(t *testing.T) {
			f, reserve := newFundedFixture(t), buildReserve(buildTerms("s", 10, 1, 2, 3), 0, "alice", "bob", "x")
			reserve.Lock, reserve.Terms.BusinessDate = true, businessDate
			f.requireAccepted(reserve)
			f.requireAccepted(buildEnd(reserve))
			f.restartLedger()
			f.requireAccepted(reserve)
			if terms := f.getSubmission("s").Swaps[0].Terms; terms.BusinessDate != businessDate {
				t.Errorf("terms={%v}, expected business_date=%d", terms, businessDate)
			}
		})
	}
}

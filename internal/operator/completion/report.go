package completion

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Cause tells why a leg is still missing.
type Cause string

// The debts of a missing leg are open, as far as the ledger has them, so it can still be paid like any other debt.
const (
	// CauseFunds: the payer of a leg of the cycle on this ledger lacks the funds.
	CauseFunds Cause = "INSUFFICIENT_FUNDS"
	// CauseDebt: a debt of such a leg is missing, or another cycle has reserved or paid it.
	CauseDebt Cause = "DEBT_NOT_PAYABLE"
	// CauseLostDebt: a shard has lost the cycle too, and the ledger lacks the debt of such a leg. For a client's cycle,
	// the leg may also have paid several debts, which only its submission names.
	CauseLostDebt Cause = "DEBT_LOST"
	// CauseUnknownParty: a shard has lost a found cycle too, and no member has the debts to stand between two of its lost legs.
	CauseUnknownParty Cause = "PARTY_UNKNOWN"
	// CauseClosedDay: the ledger has closed the cycle's business day since.
	CauseClosedDay Cause = "DAY_CLOSED"
	// CauseNoClaim: no other ledger has a claim of the cycle, so nobody has paid or been paid.
	CauseNoClaim Cause = "NO_OTHER_CLAIM"
	// CauseRejection: the ledger has rejected the cycle, as when it has another one with the submission ID.
	CauseRejection Cause = "REJECTED"
)

// Report is the result of CompleteLegs.
type Report struct {
	Ledger uint32 `json:"ledger"`
	// CompletedLegCount counts the legs that were missing at the start of this run, and no longer are.
	CompletedLegCount int `json:"completed_leg_count"`
	// InferredLegCount counts those of found cycles whose debts no group knows, which InferredLegs lists.
	InferredLegCount int           `json:"inferred_leg_count"`
	InferredLegs     []InferredLeg `json:"inferred_legs"`
	// UndoneLegCount counts the MissingLegs with CauseNoClaim.
	UndoneLegCount int `json:"undone_leg_count"`
	// Members has each party of the other MissingLegs, in order of name.
	Members     []Member     `json:"members"`
	MissingLegs []MissingLeg `json:"missing_legs"`
	// RestoredDebts are the lost debts that this run has opened.
	RestoredDebts []RestoredDebt `json:"restored_debts"`
	// RestoredControls has the members whose lost suspension, self-locking or escrow cap this run has set again.
	RestoredControls []string `json:"restored_controls"`
	// ShardsWithLoss have lost cycles of the same interval, so that no field has those that were only on this ledger.
	ShardsWithLoss []uint32 `json:"shards_with_loss,omitempty"`
}

// RestoredDebt has the amount that lost legs had paid of it. A repetition of its post opens the rest, as ID + ".rest".
type RestoredDebt struct {
	Debtor   string `json:"debtor"`
	ID       string `json:"id"`
	Creditor string `json:"creditor"`
	Amount   int64  `json:"amount"`
}

// InferredLeg has paid its parties' oldest debts. After a lost hold or cancellation, those differ from the original ones.
type InferredLeg struct {
	CycleID string `json:"cycle_id"`
	Payer   string `json:"payer"`
	Payee   string `json:"payee"`
	Amount  int64  `json:"amount"`
}

// Member sums the missing legs of one member, in minor units.
type Member struct {
	Name     string `json:"name"`
	LegCount int    `json:"leg_count"`
	// UnpaidAmount is what the member has not paid, and UnreceivedAmount what it has not been paid.
	UnpaidAmount     int64 `json:"unpaid_amount"`
	UnreceivedAmount int64 `json:"unreceived_amount"`
	// Causes has each cause of those legs once.
	Causes []Cause `json:"causes"`
}

// MissingLeg is a lost leg that could not be completed. Payer and Payee are empty if no group knows them.
type MissingLeg struct {
	SubmissionID  string   `json:"submission_id"`
	CycleID       string   `json:"cycle_id"`
	LegIndex      int      `json:"leg_index"`
	Payer         string   `json:"payer"`
	Payee         string   `json:"payee"`
	Amount        int64    `json:"amount"`
	ObligationIDs []string `json:"obligation_ids"`
	Cause         Cause    `json:"cause"`
}

func buildReport(ledger uint32, lost []*lostCycle) *Report {
	report := &Report{Ledger: ledger, InferredLegs: []InferredLeg{}, Members: []Member{}, MissingLegs: []MissingLeg{}}
	members := map[string]*Member{}
	addLeg := func(name string, cause Cause) *Member {
		members[name] = cmp.Or(members[name], &Member{Name: name})
		if members[name].LegCount++; !slices.Contains(members[name].Causes, cause) {
			members[name].Causes = append(members[name].Causes, cause)
		}
		return members[name]
	}
	for _, cycle := range lost {
		for index, leg := range cycle.iterateLegs(ledger) {
			if cycle.isCompleted() {
				if report.CompletedLegCount++; len(leg.Allocations) == 0 {
					report.InferredLegCount++
					report.InferredLegs = append(report.InferredLegs, InferredLeg{cycle.CycleId, leg.Payer, leg.Payee, cycle.Amount})
				}
				continue
			}
			missing := MissingLeg{
				SubmissionID: cycle.SubmissionId, CycleID: cycle.CycleId, LegIndex: index, Payer: leg.Payer, Payee: leg.Payee,
				Amount: swap.GetLegAmount(leg, cycle.Amount), Cause: cycle.getCause(),
			}
			for _, allocation := range leg.Allocations {
				if allocation.Purpose == nil {
					missing.ObligationIDs = append(missing.ObligationIDs, allocation.ObligationId)
				}
			}
			report.MissingLegs = append(report.MissingLegs, missing)
			if missing.Cause == CauseNoClaim {
				report.UndoneLegCount++
				continue
			}
			addLeg(leg.Payer, missing.Cause).UnpaidAmount += missing.Amount
			addLeg(leg.Payee, missing.Cause).UnreceivedAmount += missing.Amount
		}
	}
	// An unknown party has neither paid nor been paid.
	delete(members, "")
	for _, name := range slices.Sorted(maps.Keys(members)) {
		report.Members = append(report.Members, *members[name])
	}
	return report
}

// getCause requires that the cycle is not completed.
func (c *lostCycle) getCause() Cause {
	switch result := c.result; {
	case c.obstacle != "":
		return c.obstacle
	case c.claim == nil:
		return CauseNoClaim
	case result == nil:
		// selectCompletable has held it back.
		return CauseLostDebt
	case result.Error != nil:
		return CauseRejection
	case result.Refusal == pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION && c.shard == nil:
		return CauseLostDebt
	case result.Refusal == pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION:
		return CauseDebt
	case result.Refusal == pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED:
		return CauseClosedDay
	}
	return CauseFunds
}

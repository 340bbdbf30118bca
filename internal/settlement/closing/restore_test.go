package closing_test

import "testing"

func TestLedgerAddedAfterRepeatedCloseKeepsItsWritesOutOfThatDay(t *testing.T) {
	const (
		firstCutOff  = `day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF ledger_count: 2 is_reapplied: true}}`
		secondCutOff = `day {advance {date: 20823 phase: DAY_PHASE_CUT_OFF ledger_count: 3 is_reapplied: true}}`
	)
	f := newFixture(t)
	// Ledger 2 was lost, and repeats no cut-off.
	f.applyText(2, `set_paused {request_id: "restored" paused: true}`)
	f.applyText(1, firstCutOff, secondCutOff)
	f.addLedger()
	f.applyText(3, `transfer {request_id: "second day" payer: "$issuer" payee: "alice" amount: 5}`, secondCutOff)
	f.applyText(2, `set_paused {request_id: "resumed"}`)
	f.advanceCloses()
	f.requireStatements("0 +100 100 unpaid=100rent", "0 0 unpaid=100", "0 0",
		"100 100 unpaid=100rent", "0 0 unpaid=100", "0 +5 5")
}

func TestDayThatOneSnapshotHasFencedWaitsForOtherCutOffs(t *testing.T) {
	f := newFixture(t)
	f.applyText(1, `day {advance {date: 20822 phase: DAY_PHASE_FENCED ledger_count: 2}}`)
	f.applyText(2, `set_paused {request_id: "restored" paused: true}`)
	f.advanceCloses()
	f.applyText(2, `transfer {request_id: "lost" payer: "$issuer" payee: "alice" amount: 5}`,
		`day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF ledger_count: 2 is_reapplied: true}}`)
	f.advanceCloses()
	f.requireStatements("0 +100 100 unpaid=100rent", "0 +5 5 unpaid=100")
}

package verify

import (
	"github.com/cespare/xxhash/v2"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

type accountKey struct {
	ledger      uint32
	participant string
}

type funds struct{ balance, reserved, escrowed int64 }

func getFunds(account *pb.Account) funds {
	return funds{account.Balance, account.Reserved, account.Escrowed}
}

// accountVersion is an account's state after one event that concerns it.
type accountVersion struct {
	funds
	cursor      uint64
	timeMS      int64
	creditTotal int64 // The sum of all increases of the balance so far.
}

type account struct {
	funds
	// versions starts with the state at genesis.
	versions []accountVersion
	// settings is from the last event that changed them, or nil.
	settings *pb.Account
	isListed bool
}

type transfer struct {
	payee       string
	amount      int64
	cursor      uint64
	isRequested bool
}

type batchDigest struct{ cursor, hash uint64 }

// ledgerModel is one ledger's state, recomputed from the amounts in its events.
type ledgerModel struct {
	outageDetector
	// silences has those of the stream from minSilenceMS on, and stops the periods without commits.
	silences    outageDetector
	stops       stopDetector
	number      uint32
	accounts    map[string]*account
	obligations map[requestKey]*obligation
	transfers   map[requestKey]*transfer
	timeline    timeline

	balanceTotal, escrowTotal int64
	cursor, eventCursor       uint64
	timeMS                    int64
	digests                   []batchDigest
	isPaused                  bool
	rereadCount               int
}

func (v *verifier) getLedger(number uint32) *ledgerModel {
	ledger := v.ledgers[number]
	if ledger == nil {
		genesis := funds{balance: supply}
		ledger = &ledgerModel{
			number: number, balanceTotal: supply,
			accounts:    map[string]*account{issuer: {funds: genesis, versions: []accountVersion{{funds: genesis}}}},
			obligations: map[requestKey]*obligation{}, transfers: map[requestKey]*transfer{},
		}
		v.ledgers[number] = ledger
	}
	return ledger
}

func (l *ledgerModel) getAccount(participant string) *account {
	if l.accounts[participant] == nil {
		l.accounts[participant] = &account{versions: []accountVersion{{}}}
	}
	return l.accounts[participant]
}

// changeAccount adds change to an account, as the effect of the event that is being applied.
func (v *verifier) changeAccount(ledger *ledgerModel, participant string, change funds) *account {
	account := ledger.getAccount(participant)
	account.balance += change.balance
	account.reserved += change.reserved
	account.escrowed += change.escrowed
	ledger.balanceTotal += change.balance
	ledger.escrowTotal += change.escrowed
	creditTotal := account.versions[len(account.versions)-1].creditTotal + max(change.balance, 0)
	account.versions = append(account.versions,
		accountVersion{account.funds, ledger.cursor, ledger.timeMS, creditTotal})
	if change != (funds{}) {
		v.expectCondition(Solvency,
			account.escrowed >= 0 && account.reserved >= 0 && account.reserved <= account.balance,
			"ledger=%d cursor=%d participant=%s has %+v", ledger.number, ledger.cursor, participant, account.funds)
	}
	return account
}

func (v *verifier) applyBatch(entry *record.Entry, batch *pb.LedgerEventBatch) {
	ledger := v.getLedger(batch.Ledger)
	ledger.timeline.observations = append(ledger.timeline.observations, cursorSample{entry.End, batch.Cursor})
	ledger.addMessage(entry.End, batch.TimeMs, v.network.MinStaggerMs+outageToleranceMS)
	ledger.silences.addMessage(entry.End, batch.TimeMs, minSilenceMS)
	ledger.stops.addBatch(batch)
	v.commonSilences.addMessage(entry.End, batch.TimeMs, minSilenceMS)
	if len(batch.Events) == 0 {
		ledger.cursor = max(ledger.cursor, batch.Cursor)
		return
	}
	v.expectCondition(Streams, batch.Cursor > ledger.cursor && batch.PreviousCursor == ledger.eventCursor,
		"ledger=%d sent cursor=%d previous_cursor=%d after cursor=%d and events at cursor=%d",
		batch.Ledger, batch.Cursor, batch.PreviousCursor, ledger.cursor, ledger.eventCursor)
	ledger.cursor, ledger.eventCursor = batch.Cursor, batch.Cursor
	ledger.digests = append(ledger.digests, getDigest(batch))
	for _, event := range batch.Events {
		ledger.timeMS = event.TimeMs
		switch kind := event.Kind.(type) {
		case *pb.LedgerEvent_Obligation:
			v.applyObligationEvent(ledger, kind.Obligation)
		case *pb.LedgerEvent_Transfer:
			v.applyTransferEvent(ledger, kind.Transfer)
		case *pb.LedgerEvent_Leg:
			v.applyLegEvent(ledger, kind.Leg)
		case *pb.LedgerEvent_Account:
			v.changeAccount(ledger, kind.Account.Participant, funds{}).settings = kind.Account
		case *pb.LedgerEvent_Paused:
			ledger.isPaused = kind.Paused
		}
	}
	v.expectCondition(Conservation,
		ledger.escrowTotal == batch.EscrowTotal && ledger.balanceTotal+ledger.escrowTotal == supply,
		"ledger=%d cursor=%d reports escrow_total=%d; its events give escrow_total=%d and a surplus of %d",
		batch.Ledger, batch.Cursor, batch.EscrowTotal, ledger.escrowTotal,
		ledger.balanceTotal+ledger.escrowTotal-supply)
}

func (v *verifier) applyTransferEvent(ledger *ledgerModel, event *pb.TransferEvent) {
	payer := v.changeAccount(ledger, event.Payer, funds{balance: -event.Amount})
	payee := v.changeAccount(ledger, event.Payee, funds{balance: event.Amount})
	v.expectCondition(Conservation, payer.balance == event.PayerBalance && payee.balance == event.PayeeBalance,
		"ledger=%d cursor=%d transfer {%v}: expected balances %d and %d",
		ledger.number, ledger.cursor, event, payer.balance, payee.balance)
	key := requestKey{ledger.number, event.Payer, event.RequestId}
	v.expectCondition(Idempotency, ledger.transfers[key] == nil, "transfer %+v was applied twice", key)
	ledger.transfers[key] = &transfer{payee: event.Payee, amount: event.Amount, cursor: ledger.cursor}
}

func getDigest(batch *pb.LedgerEventBatch) batchDigest {
	return batchDigest{batch.Cursor, xxhash.Sum64(pb.Encode(batch))}
}

func (v *verifier) checkLedgerTotals(status *pb.ClusterStatus) {
	for _, ledger := range status.Ledgers {
		if totals := ledger.Status; totals != nil {
			v.expectCondition(Conservation, totals.BalanceTotal+totals.EscrowTotal == supply,
				"ledger=%d reports balance_total=%d escrow_total=%d",
				totals.Ledger, totals.BalanceTotal, totals.EscrowTotal)
		}
	}
}

func (v *verifier) checkFinalAccounts(accounts []*pb.Account) {
	for _, actual := range accounts {
		expected := v.getLedger(actual.Ledger).getAccount(actual.Participant)
		expected.isListed = true
		v.expectCondition(Conservation, getFunds(actual) == expected.funds, "final account {%v}: expected %+v",
			actual, expected.funds)
	}
}

// checkLedgerEnds requires that the final reads covered every account and every batch.
func (v *verifier) checkLedgerEnds() {
	for _, ledger := range v.ledgers {
		v.expectCondition(Streams, ledger.rereadCount == len(ledger.digests),
			"ledger=%d sent %d batches during the run and %d after the last restart",
			ledger.number, len(ledger.digests), ledger.rereadCount)
		for participant, account := range ledger.accounts {
			v.expectCondition(Conservation, account.isListed || account.funds == funds{},
				"ledger=%d participant=%s has %+v, but is not in the final list of accounts",
				ledger.number, participant, account.funds)
		}
	}
}

package verify

import (
	"cmp"
	"slices"
	"sort"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// checkAccountReads linearizes each GetAccount at the earliest cursor that real-time order allows: at or after every
// cursor that a reply, a stream or an earlier read had shown, and before every write that was sent afterwards.
func (v *verifier) checkAccountReads() {
	slices.SortFunc(v.reads, func(a, b *record.Entry) int { return cmp.Compare(a.Start, b.Start) })
	concurrentReads, readCursors := map[uint32][]cursorSample{}, map[uint32]uint64{}
	for _, entry := range v.reads {
		actual := entry.Response.(*pb.Account)
		ledger := v.getLedger(actual.Ledger)
		concurrentReads[ledger.number] = slices.DeleteFunc(concurrentReads[ledger.number],
			func(read cursorSample) bool {
				if read.time < entry.Start {
					readCursors[ledger.number] = max(readCursors[ledger.number], read.cursor)
				}
				return read.time < entry.Start
			})
		firstCursor := max(readCursors[ledger.number], ledger.timeline.getAppliedCursor(entry.Start))
		futureCursor := ledger.timeline.getFutureCursor(entry.End)
		cursor, found := ledger.getAccount(actual.Participant).findVersion(getFunds(actual), firstCursor)
		if v.expectCondition(LinearizableReads, found && cursor < futureCursor,
			"a read from %s to %s returned {%v}, which held at no cursor from %d to before %d",
			entry.Start, entry.End, actual, firstCursor, futureCursor) {
			concurrentReads[ledger.number] = append(concurrentReads[ledger.number], cursorSample{entry.End, cursor})
		}
	}
}

// findVersion returns the first cursor from firstCursor on at which the account held expected.
func (a *account) findVersion(expected funds, firstCursor uint64) (cursor uint64, found bool) {
	for index := a.countVersions(firstCursor) - 1; index < len(a.versions); index++ {
		version := a.versions[index]
		endsBatch := index+1 == len(a.versions) || a.versions[index+1].cursor != version.cursor
		if endsBatch && version.funds == expected {
			return max(version.cursor, firstCursor), true
		}
	}
	return 0, false
}

// countVersions returns the number of versions up to and including cursor.
func (a *account) countVersions(cursor uint64) int {
	return sort.Search(len(a.versions), func(i int) bool { return a.versions[i].cursor > cursor })
}

// getVersionBefore returns the state that precedes the ledger time timeMS.
func (a *account) getVersionBefore(timeMS int64) accountVersion {
	next := sort.Search(len(a.versions), func(i int) bool { return a.versions[i].timeMS >= timeMS })
	return a.versions[max(next-1, 0)]
}

// statementProgress carries a statement from one page to the next.
type statementProgress struct {
	balance, creditTotal int64
	expectedEnd          accountVersion
}

// checkStatementPage expects the pages of one account's statement in order, and a period that has ended.
func (v *verifier) checkStatementPage(request *pb.GetStatementRequest, response *pb.GetStatementResponse) {
	statement := response.Statement
	key := accountKey{statement.Ledger, statement.Participant}
	if request.PageToken == "" {
		account := v.getLedger(key.ledger).getAccount(key.participant)
		start := account.getVersionBefore(request.FromMs)
		v.statements[key] = &statementProgress{
			start.balance, start.creditTotal, account.getVersionBefore(request.UntilMs),
		}
	}
	progress := v.statements[key]
	v.expectCondition(Statements, statement.OpeningBalance == progress.balance,
		"statement {%v} has opening_balance=%d, expected %d", request, statement.OpeningBalance, progress.balance)
	for _, line := range statement.Entries {
		progress.balance += line.BalanceChange
		progress.creditTotal += max(line.BalanceChange, 0)
		hasReference := line.RequestId != ""
		if line.Kind >= pb.EntryKind_ENTRY_KIND_ESCROW_LOCKED {
			hasReference = line.CycleId != "" && v.findObligation(key, line) != nil
		}
		v.expectCondition(Statements, line.Balance == progress.balance && hasReference &&
			line.TimeMs >= request.FromMs && line.TimeMs < request.UntilMs,
			"statement {%v} has the entry {%v}; expected balance=%d, a time in the period and a known reference",
			request, line, progress.balance)
	}
	isComplete := progress.balance == progress.expectedEnd.balance &&
		progress.creditTotal == progress.expectedEnd.creditTotal
	v.expectCondition(Statements,
		statement.ClosingBalance == progress.balance && (response.NextPageToken != "" || isComplete),
		"statement {%v} has closing_balance=%d; its entries and the ledger's events give %+v",
		request, statement.ClosingBalance, *progress)
}

// findObligation returns the obligation of a statement's entry, which either party may owe.
func (v *verifier) findObligation(key accountKey, line *pb.StatementEntry) *obligation {
	obligations := v.getLedger(key.ledger).obligations
	return cmp.Or(obligations[requestKey{key.ledger, key.participant, line.ObligationId}],
		obligations[requestKey{key.ledger, line.Counterparty, line.ObligationId}])
}

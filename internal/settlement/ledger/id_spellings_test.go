package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestImportedDepositRepeatsEverySpellingOfItsID(t *testing.T) {
	t.Parallel()
	for _, version := range []uint8{machine.VersionIDSpellings - 1, machine.VersionIDSpellings} {
		f, isNewRule := newFundedFixtureInVersion(t, version), version == machine.VersionIDSpellings
		olga := f.asOperator("olga")
		importDeposit := func(id string, amount int64) *pb.LedgerResult {
			return olga.sendWrite(&pb.TransferCommand{RequestId: id, Payer: swap.Issuer, Payee: "bob", Amount: amount, IgnoresLeadingZeros: true})
		}
		olga.expectWrite(&pb.TransferCommand{RequestId: `="0901"`, Payer: swap.Issuer, Payee: "bob", Amount: 1}, codeSuccess)
		importDeposit(`="AB"`, 1)
		importDeposit("00902", 1)
		for id, expected := range map[string]bool{"901": isNewRule, "AB": isNewRule, "902": true, "9020": false} {
			if result := importDeposit(id, 1); result.Error != nil || result.Duplicate != expected {
				t.Errorf("version=%d id=%q: result={%v}, expected duplicate=%t", version, id, result, expected)
			}
		}
		olga.expectWrite(buildThreshold(10), codeSuccess)
		if first, second := importDeposit("00903", 50).Approval.Id, importDeposit("903", 50).Approval.Id; (first == second) != isNewRule {
			t.Errorf("version=%d: approval_ids=%s and %s, expected are_equal=%t", version, first, second, isNewRule)
		}
	}
}

func TestQueryResolvesTheSpellingOfEveryKindOfDebt(t *testing.T) {
	t.Parallel()
	f, longID := newFundedFixture(t), strings.Repeat("0", 30)+"1"
	olga := f.asOperator("olga")
	deferred := newDebtToBob("003", 1)
	deferred.ValueDate = 60_000
	for _, post := range []*pb.PostCommand{newDebtToBob(longID, 1), newDebtToBob("002", 1), deferred, newDebtToBob(`="004"`, 1)} {
		olga.expectWrite(post, codeSuccess)
	}
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "002"})
	olga.expectWrite(buildThreshold(10), codeSuccess)
	olga.expectWrite(newDebtToBob("005", 50), codeApprovalPending)
	f.asOperator("pavel").decideApproval(olga.expectWrite(newDebtToBob("006", 50), codeApprovalPending).Approval.Id, pb.ApprovalRejected, codeSuccess)
	query := &pb.PostsQuery{ResolvesIds: true}
	for _, id := range []string{"1", "2", "3", "4", "5", "6", "07", `="08"`} {
		query.Posts = append(query.Posts, newDebtToBob(id, 9))
	}
	expected := []string{longID, "002", "003", `="004"`, "005", "006", "07", "08"}
	if actual := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: query}}).ResolvedIds; !slices.Equal(actual, expected) {
		t.Errorf("resolved_ids=%q, expected %q", actual, expected)
	}
}

func TestQueryPrefersTheSpellingWithEqualFields(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	query, expected := &pb.PostsQuery{ResolvesIds: true}, []string{"001", "002", "003", "4"}
	for index, id := range expected {
		number := strings.TrimLeft(id, "0")
		equal := &pb.PostCommand{Debtor: "alice", Id: "00" + number, Creditor: "bob", Amount: 5}
		if index == 2 {
			equal.ValueDate = 60_000
		}
		f.requireAccepted(equal)
		f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "0" + number, Creditor: "bob", Amount: 6})
		query.Posts = append(query.Posts, &pb.PostCommand{Debtor: "alice", Id: number, Creditor: "bob", Amount: 5, ValueDate: equal.ValueDate})
	}
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "002"})
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "4", Creditor: "bob", Amount: 7})
	if actual := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: query}}).ResolvedIds; !slices.Equal(actual, expected) {
		t.Errorf("resolved_ids=%q, expected %q", actual, expected)
	}
}

func newDebtToBob(id string, amount int64) *pb.PostCommand {
	return &pb.PostCommand{Debtor: "alice", Id: id, Creditor: "bob", Amount: amount}
}

func (f *fixture) resolveID(post *pb.PostCommand) string {
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: &pb.PostsQuery{ResolvesIds: true, Posts: []*pb.PostCommand{post}}}}).ResolvedIds[0]
}

// storeDebt gives post one of debtStates.
func (f *fixture) storeDebt(post *pb.PostCommand, state string) {
	olga, expected := f.asOperator("olga"), codeSuccess
	switch state {
	case "pending":
		olga.expectWrite(buildThreshold(10), codeSuccess)
		expected = codeApprovalPending
	case "deferred":
		post.ValueDate = 60_000
	}
	olga.expectWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}}, expected)
	if state == "closed" {
		f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: post.Id})
	}
	f.restartLedger()
}

var debtStates = []string{"open", "deferred", "closed", "pending"}

func TestResolvedPostRepeatsAConcurrentOneWithOtherLeadingZeros(t *testing.T) {
	t.Parallel()
	for _, version := range []uint8{machine.VersionResolvedPosts - 1, machine.VersionResolvedPosts} {
		for _, state := range debtStates {
			for _, ids := range [][2]string{{"007", "7"}, {"7", "007"}, {"07", "007"}, {"00", "0"}} {
				f, first := newFundedFixtureInVersion(t, version), newDebtToBob(ids[0], 50)
				first.IsIdResolved = true
				f.storeDebt(first, state)
				second := newDebtToBob(ids[1], 50)
				second.IsIdResolved, second.ValueDate = true, first.ValueDate
				result := f.asOperator("olga").sendWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: second}})
				isRepeated := result.Duplicate && state != "pending" || result.Approval.GetWriteId() == ids[0]
				if expected := version == machine.VersionResolvedPosts; isRepeated != expected {
					t.Errorf("version=%d, state=%s and ids=%q: result={%v}, expected is_repeated=%t", version, state, ids, result, expected)
				}
			}
		}
	}
}

func TestResolvedPostAdoptsNoSpellingWithoutADebt(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	sendPost := func(id string, amount int64, isResolved bool) *pb.LedgerResult {
		post := newDebtToBob(id, amount)
		post.IsIdResolved = isResolved
		return f.asMember("alice").sendWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
	}
	if result := sendPost("007", -1, true); result.Error == nil {
		t.Fatalf("result={%v}, expected an error", result)
	}
	// A plain post has a distinct ID, and a resolved one prefers its own debt.
	for _, result := range []*pb.LedgerResult{sendPost("07", 5, true), sendPost("7", 6, false)} {
		if result.Error != nil || result.Duplicate {
			t.Errorf("result={%v}, expected a new debt", result)
		}
	}
	if result := sendPost("7", 6, true); !result.Duplicate || f.resolveID(newDebtToBob("007", 5)) != "07" {
		t.Errorf("result={%v}, expected a duplicate, and no debt with id=007", result)
	}
}

func TestQueryFindsTheEqualDebtOfAnIDThatHasLostDigits(t *testing.T) {
	t.Parallel()
	for original, saved := range map[string]string{
		"2027.10": "2027.1", "03,2020": "3,202", "2027011012345678": "2027011012345670", "20270110123456799": "20270110123456700",
		"2027011012345675": "2027011012345680", "20270110123456750": "20270110123456800",
	} {
		for _, state := range debtStates {
			f, first := newFundedFixture(t), newDebtToBob(original, 50)
			f.storeDebt(first, state)
			for amount, expected := range map[int64]string{50: original, 51: saved} {
				second := newDebtToBob(saved, amount)
				if second.ValueDate = first.ValueDate; f.resolveID(second) != expected {
					t.Errorf("state=%s and amount=%d: resolved_id=%q, expected %q", state, amount, f.resolveID(second), expected)
				}
			}
		}
		// A spreadsheet adds no digits, so the longer ID is new.
		f := newFundedFixture(t)
		if f.storeDebt(newDebtToBob(saved, 50), "open"); f.resolveID(newDebtToBob(original, 50)) != original {
			t.Errorf("id=%q was resolved to its predecessor %q", original, saved)
		}
	}
}

func TestKnownIssueRepeatedImportFindsAnIDThatHasLostDigits(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		original, saved string
		isDeposit       bool
	}{
		"date":              {"12/2026", "Dec-26", false},
		"18 digits":         {"202701101234567891", "202701101234567000", false},
		"padded long ID":    {"02027011012345678", "2027011012345670", false},
		"deposit's date":    {"12/2026", "Dec-26", true},
		"deposit's decimal": {"2027.10", "2027.1", true},
		"deposit's long ID": {"2027011012345678", "2027011012345670", true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFundedFixture(t)
			importRow := func(id string) *pb.LedgerResult {
				if testCase.isDeposit {
					return f.asOperator("olga").sendWrite(&pb.TransferCommand{RequestId: id, Payer: swap.Issuer, Payee: "bob", Amount: 5, IgnoresLeadingZeros: true})
				}
				return f.asOperator("olga").sendWrite(newDebtToBob(f.resolveID(newDebtToBob(id, 5)), 5))
			}
			importRow(testCase.original)
			var err error
			if result := importRow(testCase.saved); result.Error == nil && !result.Duplicate {
				err = fmt.Errorf("id=%q has applied after id=%q, expected a duplicate or a refusal", testCase.saved, testCase.original)
			}
			knownissue.ExpectFailure(t, "expected a duplicate", err)
		})
	}
}

func TestOperatorsCheckConflictsWithAPendingPost(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	olga, pending := f.asOperator("olga"), &pb.PostCommand{Debtor: "alice", Id: "007", Creditor: "bob", Amount: 50}
	olga.expectWrite(buildThreshold(10), codeSuccess)
	olga.expectWrite(pending, codeApprovalPending)
	posts := []*pb.PostCommand{
		pending, {Debtor: "alice", Id: "007", Creditor: "bob", Amount: 1},
		{Debtor: "alice", Id: "large", Creditor: "bob", Amount: 11}, {Debtor: "alice", Id: "small", Creditor: "bob", Amount: 10},
	}
	for _, isByOperator := range []bool{true, false} {
		results := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: &pb.PostsQuery{Posts: posts, IsByOperator: isByOperator}}}).PostResults
		expectedCode := codeSuccess
		if isByOperator {
			expectedCode = codeApprovalPending
		}
		if results[2].Error.GetCode() != expectedCode || results[3].Error != nil {
			t.Errorf("is_by_operator=%t: results=%v, expected code=%s only above the threshold", isByOperator, results[2:], expectedCode)
		}
		if results[0].Error.GetCode() != expectedCode || results[1].Error.GetCode() != pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
			t.Errorf("is_by_operator=%t: results=%v, expected a conflict only for other fields", isByOperator, results)
		}
	}
}

func TestCheckOfAPostHasTheResultOfItsWrite(t *testing.T) {
	t.Parallel()
	for _, version := range []uint8{machine.VersionGuardTable - 1, machine.VersionGuardTable} {
		for _, state := range []string{"new", "pending", "rejected"} {
			for flags := range 1 << 5 {
				isMember, isDelegated, isSuspended, isLarge, hasRejection := flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0, flags&16 != 0
				f := newFundedFixtureInVersion(t, version)
				sender, post := f.asOperator("olga"), &pb.PostCommand{Debtor: "alice", Id: "debt", Creditor: "bob", Amount: 50}
				sender.expectWrite(buildThreshold(10), codeSuccess)
				if state != "new" {
					id := sender.expectWrite(post, codeApprovalPending).Approval.Id
					if state == "rejected" {
						f.asOperator("pavel").decideApproval(id, pb.ApprovalRejected, codeSuccess)
					}
				} else if !isLarge {
					post.Amount = 10
				}
				if isSuspended {
					f.requireAccepted(&pb.ConfigureAccountCommand{Participant: "alice", Suspended: new(true), RequestId: f.newRequestID()})
				}
				if isMember {
					sender = f.asMember("alice")
				}
				if sender.header.IsDelegated = isDelegated; hasRejection {
					post.Rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "the creditor is no member")
				}
				query := &pb.PostsQuery{Posts: []*pb.PostCommand{post}, IsByOperator: !isMember, IsDelegated: isDelegated}
				checked := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: query}}).PostResults[0].Error
				if written := sender.sendWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}}).Error; checked.GetCode() != written.GetCode() {
					t.Errorf("version=%d, state=%s and flags=%05b: the check has error=%v, expected %v", version, state, flags, checked, written)
				}
			}
		}
	}
}

package compatibility_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The ledgers after those of the load. The first is in EUR and has an approval threshold, and a vault backs the second.
const (
	guardedLedger = loadLedgerCount + 1
	backedLedger  = loadLedgerCount + 2
)

// featureSettings are those of a cluster for sendFeatures, which needs release 0.5.0 or a later one.
var featureSettings = append(slices.Clone(releaseSettings),
	fmt.Sprint("ledger_count=", backedLedger), fmt.Sprintf("ledger.%d.currency=EUR", guardedLedger))

// featureRoles, after a prefix, are the members that sendFeatures uses.
var featureRoles = []string{"payer", "payee", "chained", "provider", "mover", "holder"}

func newDeposit(ledger uint32, participant, requestID string, amount int64) *pb.Write {
	funds := &pb.FundsRequest{Ledger: ledger, Participant: participant, Amount: amount, RequestId: requestID}
	return &pb.Write{Kind: &pb.Write_Deposit{Deposit: funds}}
}

func newSettings(ledger uint32, participant string, settings *pb.AccountSettings) *pb.Write {
	request := &pb.UpdateAccountSettingsRequest{Ledger: ledger, Participant: participant, Settings: settings, RequestId: "settings"}
	return &pb.Write{Kind: &pb.Write_Settings{Settings: request}}
}

// buildFeatureWrites leaves withdrawals, settings, and urgent and confirmed debts, each both open and ended.
func buildFeatureWrites(prefix string) []*pb.Write {
	payer, payee, chained, provider, mover := prefix+"payer", prefix+"payee", prefix+"chained", prefix+"provider", prefix+"mover"
	writes := []*pb.Write{
		newDeposit(1, payer, payer, 1000), newDeposit(2, provider, provider, 5000), newDeposit(1, mover, mover, 900),
		newDeposit(guardedLedger, payee, payee, 500), newDeposit(3, chained, chained, 1),
		newSettings(1, payer, &pb.AccountSettings{CashReserve: new(int64(100))}),
		newSettings(3, chained, &pb.AccountSettings{IntradayPayments: new(true)}),
		newSettings(3, payee, &pb.AccountSettings{IntradayPayments: new(true)}),
	}
	add := func(write *pb.Write) { writes = append(writes, write) }
	for ledger := uint32(1); ledger <= 2; ledger++ {
		add(newSettings(ledger, provider, &pb.AccountSettings{ProviderLimit: new(int64(2000))}))
		add(newSettings(ledger, mover, &pb.AccountSettings{AutomaticMoves: pb.AutomaticMoves_AUTOMATIC_MOVES_AT_CLOSE.Enum()}))
	}
	for _, post := range []*pb.PostObligationRequest{
		{Ledger: 1, Debtor: payer, Creditor: payee, Id: "urgent", Amount: 30, Urgent: true},
		{Ledger: 1, Debtor: payer, Creditor: payee, Id: "paid-at-close", Amount: 20},
		{Ledger: 1, Debtor: payer, Creditor: payee, Id: "confirmed", Amount: 60, ValueDate: "2099-01-01"},
		{Ledger: 2, Debtor: payer, Creditor: payee, Id: "unfunded", Amount: 70, Urgent: true, DeadlineMs: 4_102_444_800_000},
		{Ledger: 2, Debtor: mover, Creditor: payee, Id: "moved-at-close", Amount: 300},
		{Ledger: 3, Debtor: chained, Creditor: payee, Id: "set-off", Amount: 80},
		{Ledger: 3, Debtor: payee, Creditor: chained, Id: "set-off", Amount: 80},
	} {
		add(&pb.Write{Kind: &pb.Write_Post{Post: post}})
	}
	add(&pb.Write{Kind: &pb.Write_Confirm{Confirm: &pb.ConfirmObligationRequest{
		Ledger: 1, Debtor: payer, Id: "confirmed", Creditor: payee, Amount: 60, ValueDate: "2099-01-01",
		MinAmount: new(int64(50)), RequestId: "confirm",
	}}})
	for _, state := range []pb.WithdrawalState{pb.WithdrawalPending, pb.WithdrawalConfirmed, pb.WithdrawalVoided} {
		add(&pb.Write{Kind: &pb.Write_RequestWithdrawal{RequestWithdrawal: &pb.WithdrawalRequest{
			Ledger: 1, Participant: payer, Amount: 5, RequestId: state.String(), Beneficiary: "DE02120300000000202051", Reference: "rent",
		}}})
		if state != pb.WithdrawalPending {
			add(&pb.Write{Kind: &pb.Write_DecideWithdrawal{DecideWithdrawal: &pb.DecideWithdrawalRequest{
				Ledger: 1, Participant: payer, Id: state.String(), State: state, RequestId: prefix + state.String(),
			}}})
		}
	}
	return writes
}

// buildTradePosts has the first side of four trades, and cancels the last.
func buildTradePosts(prefix string) (writes []*pb.Write) {
	payer, payee := prefix+"payer", prefix+"payee"
	add := func(write *pb.Write) { writes = append(writes, write) }
	for id, amount := range []int64{40, 9_000_000, 41, 42} {
		trade := &pb.PostTradeRequest{
			Id: fmt.Sprint("trade-", id), Party: payer, Counterparty: payee, SliceCount: 2,
			PayLedger: 1, PayAmount: amount, ReceiveLedger: guardedLedger, ReceiveAmount: 36,
		}
		add(&pb.Write{Kind: &pb.Write_PostTrade{PostTrade: trade}})
	}
	add(&pb.Write{Kind: &pb.Write_CancelTrade{CancelTrade: &pb.CancelTradeRequest{Key: buildTradeKey(prefix, 3), RequestId: "cancel"}}})
	return writes
}

// buildTradeMatches matches trade 0, which settles, and trade 1, which lacks funds. Trade 2 stays unmatched.
func buildTradeMatches(prefix string) (writes []*pb.Write) {
	for id, amount := range []int64{40, 9_000_000} {
		writes = append(writes, &pb.Write{Kind: &pb.Write_PostTrade{PostTrade: &pb.PostTradeRequest{
			Id: fmt.Sprint("trade-", id), Party: prefix + "payee", Counterparty: prefix + "payer", SliceCount: 2,
			PayLedger: guardedLedger, PayAmount: 36, ReceiveLedger: 1, ReceiveAmount: amount,
		}}})
	}
	return writes
}

func buildTradeKey(prefix string, id int) *pb.TradeKey {
	return &pb.TradeKey{Ledger: 1, Party: prefix + "payer", Counterparty: prefix + "payee", Id: fmt.Sprint("trade-", id)}
}

func buildFeatureMove(prefix string) *pb.MoveFundsRequest {
	return &pb.MoveFundsRequest{Participant: prefix + "mover", FromLedger: 1, ToLedger: 2, Amount: 50, RequestId: "move"}
}

func requireResults(t *testing.T, sender *client.Client, writes []*pb.Write, isRepeated bool) {
	t.Helper()
	for index, result := range requireValue(sender.WriteBatch(t.Context(), &pb.WriteBatchRequest{Writes: writes}))(t).Results {
		if result.Error != nil || result.Duplicate != isRepeated {
			t.Fatalf("write={%v} has result={%v}, expected no error and duplicate=%t", writes[index], result, isRepeated)
		}
	}
}

// featureScript uses what release 0.5.0 has added. Each call of sendFeatures closes one more day.
type featureScript struct {
	t         *testing.T
	access    *cluster.Access
	operator  *client.Client
	callCount int
}

func (s *featureScript) actAs(scope auth.Scope, subject string) *client.Client {
	token, _, err := s.access.IssueToken(scope, subject, time.Hour)
	return s.operator.WithToken(requireValue(token, err)(s.t))
}

func (s *featureScript) sendFeatures(prefix string) {
	t, ctx := s.t, s.t.Context()
	if s.callCount++; s.callCount == 1 {
		requireValue(s.operator.SetCloseSchedule(ctx, &pb.SetCloseScheduleRequest{RequestId: "zone", TimeZone: "Europe/Berlin"}))(t)
		requireValue(s.operator.SetApprovalThreshold(ctx, &pb.SetApprovalThresholdRequest{
			Ledger: guardedLedger, Amount: 1000, RequestId: "threshold",
		}))(t)
		requireValue(s.operator.BindVault(ctx, &pb.BindVaultRequest{Ledger: backedLedger, RequestId: "bind", Vault: &pb.Vault{
			Id: "eip155:1:0x01", Attestors: []string{"a", "b", "c"}, AddressPattern: "0x[0-9a-f]+", MinPayout: 1,
		}}))(t)
	}
	requireResults(t, s.operator, buildFeatureWrites(prefix), false)
	// An operator's trade would await an approval.
	requireResults(t, s.actAs(auth.ScopeParticipant, prefix+"payer"), buildTradePosts(prefix), false)
	requireResults(t, s.actAs(auth.ScopeParticipant, prefix+"payee"), buildTradeMatches(prefix), false)
	clustertest.WaitUntil(t, func() error {
		trade, err := s.operator.GetTrade(ctx, buildTradeKey(prefix, 0))
		if err == nil && trade.State != pb.TradeState_TRADE_STATE_SETTLED {
			err = fmt.Errorf("trade={%v}, expected it settled", trade)
		}
		return err
	})
	requireSettledMove(t, s.operator, prefix)
	s.sendApprovals(prefix)
	s.sendChainEvents(prefix)
	date := formatClosedDate(s.callCount)
	clustertest.WaitUntil(t, func() error {
		day, err := s.operator.CloseDay(ctx, &pb.CloseDayRequest{Date: date, PayDue: true})
		if err == nil && day.Phase != pb.DayPhase_DAY_PHASE_CLOSED {
			err = fmt.Errorf("day={%v}, expected it closed", day)
		}
		return err
	})
}

func requireSettledMove(t *testing.T, operator *client.Client, prefix string) {
	t.Helper()
	if move := requireValue(operator.MoveFunds(t.Context(), buildFeatureMove(prefix)))(t); move.Status != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		t.Fatalf("move={%v}, expected it settled", move)
	}
}

// sendApprovals leaves one deposit in each state of an approval.
func (s *featureScript) sendApprovals(prefix string) {
	t, ctx := s.t, s.t.Context()
	for _, state := range []pb.ApprovalState{
		pb.ApprovalState_APPROVAL_STATE_PENDING, pb.ApprovalState_APPROVAL_STATE_APPROVED, pb.ApprovalState_APPROVAL_STATE_REJECTED,
	} {
		requestID := prefix + state.String()
		deposit := newDeposit(guardedLedger, prefix+"payee", requestID, 2000)
		requireValue(s.operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{deposit}}))(t)
		pending := collectItems(t, s.operator.IterateApprovals(ctx, &pb.ListApprovalsRequest{Ledger: guardedLedger}))
		index := slices.IndexFunc(pending, func(approval *pb.Approval) bool { return approval.WriteId == requestID })
		if index < 0 {
			t.Fatalf("approvals=%v, expected one for request_id=%q", pending, requestID)
		}
		if state != pb.ApprovalState_APPROVAL_STATE_PENDING {
			requireValue(s.actAs(auth.ScopeOperator, "second").DecideApproval(ctx, &pb.DecideApprovalRequest{
				Ledger: guardedLedger, Id: pending[index].Id, State: state, RequestId: "decide-" + requestID,
			}))(t)
		}
	}
}

// sendChainEvents reports a deposit, a returned one and a payout, and leaves another payout unpaid.
func (s *featureScript) sendChainEvents(prefix string) {
	t, ctx, holder := s.t, s.t.Context(), prefix+"holder"
	getBacking := func() *pb.Backing {
		return requireValue(s.operator.GetBacking(ctx, &pb.GetBackingRequest{Ledger: backedLedger}))(t)
	}
	attest := func(event *pb.ChainEvent) {
		event.Sequence = getBacking().LastEvent.GetSequence() + 1
		event.BlockNumber, event.BlockHash = event.Sequence, fmt.Sprintf("0x%064x", event.Sequence)
		for _, attestor := range []string{"a", "b"} {
			request := &pb.AttestEventsRequest{Ledger: backedLedger, Events: []*pb.ChainEvent{event}}
			requireValue(s.actAs(auth.ScopeAuditor, attestor).AttestEvents(ctx, request))(t)
		}
	}
	requireValue(s.operator.AddMember(ctx, &pb.AddMemberRequest{Participant: holder}))(t)
	if backing := getBacking(); !backing.IsIncarnationStarted {
		attest(&pb.ChainEvent{Address: "0xa", IncarnationId: backing.IncarnationId})
	}
	attest(&pb.ChainEvent{Address: "0xd1", Deposit: 700, Participant: holder})
	attest(&pb.ChainEvent{Address: "0xd2", Deposit: 9, Participant: "nobody"})
	addresses := []string{fmt.Sprint("0xe", s.callCount), fmt.Sprint("0xf", s.callCount)}
	for _, address := range addresses {
		requireValue(s.operator.RequestWithdrawal(ctx, &pb.WithdrawalRequest{
			Ledger: backedLedger, Participant: holder, Amount: 60, RequestId: address, Beneficiary: address,
		}))(t)
	}
	attest(&pb.ChainEvent{Address: addresses[0], PaidTotal: 60})
}

// repeatFeatures repeats requests of sendFeatures under their IDs.
func repeatFeatures(t *testing.T, operator *client.Client, prefix string) {
	t.Helper()
	requireResults(t, operator, slices.Concat(buildFeatureWrites(prefix), buildTradePosts(prefix), buildTradeMatches(prefix)), true)
	requireSettledMove(t, operator, prefix)
}

// addFeatureAnswers adds everything that sendFeatures has left.
func (r *recording) addFeatureAnswers(t *testing.T, answers answerSet, operator *client.Client) {
	ctx := t.Context()
	for _, prefix := range r.Prefixes {
		for _, role := range featureRoles {
			name := prefix + role
			addAnswers(answers, "accounts", collectItems(t, operator.IterateAccounts(ctx, &pb.ListAccountsRequest{Participant: name}))...)
			addAnswers(answers, "obligations", collectItems(t, operator.IterateObligations(ctx, &pb.ListObligationsRequest{Debtor: name}))...)
			statement := &pb.GetDayStatementRequest{Participant: name, FromDate: formatClosedDate(1), ThroughDate: formatClosedDate(len(r.Prefixes))}
			addAnswers(answers, "day statements", requireValue(operator.GetDayStatement(ctx, statement))(t).Accounts...)
		}
		for id := range 4 {
			addAnswers(answers, "trades", requireValue(operator.GetTrade(ctx, buildTradeKey(prefix, id)))(t))
		}
	}
	addAnswers(answers, "withdrawals", collectItems(t, operator.IterateWithdrawals(ctx, &pb.ListWithdrawalsRequest{}))...)
	addAnswers(answers, "approvals", collectItems(t, operator.IterateApprovals(ctx, &pb.ListApprovalsRequest{}))...)
	addAnswers(answers, "days", collectItems(t, operator.IterateDays(ctx, formatClosedDate(1)))...)
	if r.IsBackup {
		return // A restored ledger lists no payout until the attestors have started its incarnation.
	}
	addAnswers(answers, "payouts", waitForPayouts(t, operator)...)
}

// waitForPayouts outlasts a detachment from the log archive, which a slow disk can cause although every node is ready.
func waitForPayouts(t *testing.T, operator *client.Client) (payouts []*pb.Payout) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		listed, err := operator.ListPayouts(t.Context(), &pb.ListPayoutsRequest{Ledger: backedLedger})
		if strings.Contains(client.GetError(err).GetMessage(), "not attached to its log archive") {
			return err
		}
		payouts = requireValue(listed, err)(t).Payouts
		return nil
	})
	return payouts
}

// formatClosedDate returns the date that the call of sendFeatures with callNumber closes.
func formatClosedDate(callNumber int) string { return fmt.Sprintf("2020-01-%02d", callNumber) }

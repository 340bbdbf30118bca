package driver

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

const (
	// revocationDelay is the documented time in which a revocation reaches every gateway.
	revocationDelay    = 2500 * time.Millisecond
	shortTokenLifetime = 2 * time.Second
	// maxGatewayClockError covers the difference between this machine's clock and a gateway's.
	maxGatewayClockError = time.Second
)

// probeAccessControl lets a participant that is in no cycle try to read and move what belongs to another.
func (d *Driver) probeAccessControl(ctx context.Context, _ *rand.Rand) {
	recent := d.recentIDs.Load()
	outsider, _, err := d.issueToken(ctx, d.prefix+"outsider", 0)
	if recent == nil || err != nil {
		return
	}
	const label = record.Forbidden
	s, ledger, owner, id := outsider.prober, recent.leg.Ledger, recent.leg.Payer, recent.leg.Allocations[0].ObligationId
	account := &pb.GetAccountRequest{Ledger: ledger, Participant: owner}
	obligation := &pb.GetObligationRequest{Ledger: ledger, Debtor: owner, Id: id}
	cycle := &pb.GetCycleRequest{SubmissionId: recent.submissionID}

	probeCall(ctx, s, label, s.PostObligation, newPost(ledger, owner, d.createID(), outsider.name, 1).GetPost())
	probeCall(ctx, s, label, s.AmendObligation, &pb.AmendObligationRequest{
		Ledger: ledger, Debtor: owner, Id: id, Amount: 5 * maxAmount, RequestId: d.createID(),
	})
	probeCall(ctx, s, label, s.CancelObligation,
		&pb.CancelObligationRequest{Ledger: ledger, Debtor: owner, Id: id, RequestId: d.createID()})
	probeCall(ctx, s, label, s.Transfer, d.newTransfer(ledger, owner, outsider.name, 1).GetTransfer())
	probeCall(ctx, s, label, s.Withdraw, d.newWithdrawal(ledger, owner, 1).GetWithdraw())
	probeCall(ctx, s, label, s.Deposit, d.newDeposit(ledger, outsider.name, 1).GetDeposit())
	probeCall(ctx, s, label, s.WriteBatch, &pb.WriteBatchRequest{Writes: []*pb.Write{
		newPost(ledger, outsider.name, d.createID(), owner, 1), d.newTransfer(ledger, owner, outsider.name, 1),
	}})
	probeCall(ctx, s, label, s.SubmitCycle, d.newSubmission(2))
	probeCall(ctx, s, label, s.ConfigureParticipant,
		&pb.ConfigureParticipantRequest{RequestId: d.createID(), Participant: owner, SelfLocking: proto.Bool(false)})
	probeCall(ctx, s, label, s.ConfigureParticipant, &pb.ConfigureParticipantRequest{
		RequestId: d.createID(), Participant: outsider.name, Suspended: proto.Bool(false),
	})
	probeCall(ctx, s, label, s.PauseLedger, &pb.PauseLedgerRequest{RequestId: d.createID(), Ledger: ledger})
	probeCall(ctx, s, label, s.IssueToken,
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: owner, LifetimeMs: 1000})
	probeCall(ctx, s, label, s.RevokeToken, &pb.RevokeTokenRequest{Participant: owner})
	if _, issued, err := d.issueToken(ctx, owner, 0); err == nil {
		probeCall(ctx, s, label, s.RevokeToken, &pb.RevokeTokenRequest{TokenId: issued.Identity.TokenId})
	}
	probeCall(ctx, s, label, s.GetClusterStatus, &pb.GetClusterStatusRequest{})

	probeCall(ctx, s, label, s.GetAccount, account)
	probeCall(ctx, s, label, s.GetStatement, &pb.GetStatementRequest{Ledger: ledger, Participant: owner})
	probeCall(ctx, s, label, s.GetFundingAdvice, &pb.GetFundingAdviceRequest{Participant: owner})
	probeCall(ctx, s, label, s.ListAccounts, &pb.ListAccountsRequest{Participant: owner})
	probeCall(ctx, s, label, adaptStream(s.WatchAccount), account)
	probeCall(ctx, s, label, adaptStream(s.StreamParticipantEvents),
		&pb.StreamParticipantEventsRequest{Participant: owner})
	probeCall(ctx, s, label, adaptStream(s.StreamLedgerEvents), &pb.StreamLedgerEventsRequest{Ledger: ledger})
	probeCall(ctx, s, label, adaptStream(s.StreamCycles), &pb.StreamCyclesRequest{Shard: 1})
	probeCall(ctx, s, label, s.GetObligation, obligation)
	probeCall(ctx, s, label, s.ExplainObligation, obligation)
	probeCall(ctx, s, label, adaptStream(s.WatchObligation), obligation)
	probeCall(ctx, s, label, s.GetCycle, cycle)
	probeCall(ctx, s, label, adaptStream(s.WatchCycle), cycle)
	// These may succeed, but must then be empty; the check of every participant's reply covers that.
	probeCall(ctx, s, record.Call, s.ListObligations, &pb.ListObligationsRequest{Ledger: ledger, Debtor: owner})
	probeCall(ctx, s, record.Call, s.ListOpenLegs, &pb.ListOpenLegsRequest{Ledger: ledger, Participant: owner})
	probeCall(ctx, s, record.Call, s.ListCycles,
		&pb.ListCyclesRequest{Participant: owner, Selection: pb.CycleSelection_CYCLE_SELECTION_RECENT})
	if page, err := d.prober.ListAccounts(ctx, &pb.ListAccountsRequest{Limit: 1}); err == nil {
		probeCall(ctx, s, record.Call, s.ListAccounts, &pb.ListAccountsRequest{PageToken: page.NextPageToken})
	}
}

// newSubmission returns a closed chain on ledger 1, whose obligations do not exist.
func (d *Driver) newSubmission(hopCount int) *pb.CycleSubmission {
	submission := &pb.CycleSubmission{SubmissionId: d.createID(), Amount: 1}
	for index := range hopCount {
		submission.Legs = append(submission.Legs, &pb.Leg{
			Ledger: 1, Payer: d.population.ample[index], Payee: d.population.ample[(index+1)%hopCount],
			Allocations: []*pb.Allocation{{ObligationId: d.createID(), Amount: 1}},
		})
	}
	return submission
}

// probeInputValidation sends each malformed write after a valid one, which must not apply either.
func (d *Driver) probeInputValidation(ctx context.Context, _ *rand.Rand) {
	s, debtor, creditor := d.prober, d.population.ample[0], d.population.ample[1]
	for _, write := range []*pb.Write{
		newPost(1, debtor, d.createID(), creditor, 0),
		newPost(1, debtor, d.createID(), creditor, math.MaxInt64),
		newPost(1, debtor, d.createID(), debtor, 1),
		newPost(1, debtor, strings.Repeat("x", 129), creditor, 1),
		newPost(uint32(len(d.network.Ledgers))+1, debtor, d.createID(), creditor, 1),
		d.newTransfer(1, debtor, creditor, -1),
		d.newTransfer(1, "$issuer", creditor, 1),
	} {
		probeCall(ctx, s, record.InvalidInput, s.WriteBatch,
			&pb.WriteBatchRequest{Writes: []*pb.Write{d.newTransfer(1, debtor, creditor, 1), write}})
	}
	oversized := slices.Repeat([]*pb.Write{d.newTransfer(1, debtor, creditor, 1)}, client.MaxBatchItems+1)
	probeCall(ctx, s, record.InvalidInput, s.WriteBatch, &pb.WriteBatchRequest{Writes: oversized})
	unclosed, unbalanced := d.newSubmission(3), d.newSubmission(3)
	unclosed.Legs, unbalanced.Amount = unclosed.Legs[:2], 2
	for _, submission := range []*pb.CycleSubmission{d.newSubmission(1), d.newSubmission(9), unclosed, unbalanced} {
		probeCall(ctx, s, record.InvalidInput, s.SubmitCycle, submission)
	}
}

// probeTokens invalidates one token in each way, and keeps using them all, also across restarts of the gateway.
func (d *Driver) probeTokens() {
	ctx, name := d.actors.ctx, d.population.scarce[1].name
	for sleepUnlessDone(ctx, 100*time.Millisecond) {
		expired, _, expiredErr := d.issueToken(ctx, name, shortTokenLifetime)
		revoked, issued, revokedErr := d.issueToken(ctx, name, 0)
		if expiredErr != nil || revokedErr != nil {
			continue
		}
		d.actors.Go(func() { d.holdStream(expired.prober) })
		d.actors.Go(func() { d.holdStream(revoked.prober) })
		sleepUnlessDone(ctx, 200*time.Millisecond)
		_, err := recordCall(ctx, d.operator, record.Call, d.operator.RevokeToken,
			&pb.RevokeTokenRequest{TokenId: issued.Identity.TokenId})
		if err != nil {
			continue
		}
		sleepUnlessDone(ctx, max(revocationDelay, shortTokenLifetime+maxGatewayClockError))
		d.tokensAreInvalid.Store(true)
		unsigned := issued.Token[:strings.LastIndexByte(issued.Token, '.')+1]
		for sleepUnlessDone(ctx, 50*time.Millisecond) {
			for _, s := range []session{
				revoked.prober, expired.prober, d.prober.switchToken(name, unsigned), d.prober.switchToken(name, ""),
			} {
				probeCall(ctx, s, record.InvalidToken, s.GetIdentity, &pb.GetIdentityRequest{})
				probeCall(ctx, s, record.InvalidToken, s.Withdraw, d.newWithdrawal(1, name, 1).GetWithdraw())
			}
		}
	}
}

// holdStream opens a stream with a token that is about to become invalid, and records how the stream ends. A stream
// that still delivers probeTimeout after that is recorded as a success, which is a violation.
func (d *Driver) holdStream(s session) {
	probeCall(d.actors.ctx, s, record.InvalidToken,
		func(ctx context.Context, request *pb.StreamParticipantEventsRequest) (*pb.LedgerEventBatch, error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			stream, err := s.StreamParticipantEvents(ctx, request)
			if err != nil {
				return nil, err
			}
			for lastValidTime := time.Now(); stream.Receive(); {
				if !d.tokensAreInvalid.Load() {
					lastValidTime = time.Now()
				} else if time.Since(lastValidTime) > probeTimeout {
					return stream.Msg(), nil
				}
			}
			return nil, stream.Err()
		}, &pb.StreamParticipantEventsRequest{FromTip: true})
}

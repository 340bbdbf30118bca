package cluster_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// newLossyClient returns a client of token behind a proxy. That loses the reply to the write of s's row, once, and
// calls onLoss first. isLost reports whether it has.
func newLossyClient(
	s *writeSubject, started *clustertest.Cluster, token string, onLoss func(),
) (api *client.Client, isLost func() bool) {
	config, err := started.NewClientConfig()
	requireNoError(s.t, err)
	authority, err := os.ReadFile(config.CAFile)
	requireNoError(s.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: config.Addresses[0]})
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	var hasLost atomic.Bool
	proxy.ModifyResponse = func(response *http.Response) error {
		method := path.Base(response.Request.URL.Path)
		isPreparation := strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List") ||
			method == "Withdraw" && s.row.name != "withdraw"
		if isPreparation || hasLost.Swap(true) {
			return nil
		}
		// The write has its verdict once the reply is complete.
		_, _ = io.Copy(io.Discard, response.Body)
		onLoss()
		panic(http.ErrAbortHandler)
	}
	server := httptest.NewUnstartedServer(proxy)
	server.EnableHTTP2 = true
	server.StartTLS()
	s.t.Cleanup(server.Close)
	config.Addresses, config.Token = []string{server.Listener.Addr().String()}, token
	config.CAFile = filepath.Join(s.t.TempDir(), "ca.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	requireNoError(s.t, os.WriteFile(config.CAFile, certificate, 0o600))
	api, err = client.New(config)
	requireNoError(s.t, err)
	s.t.Cleanup(api.Close)
	return api, hasLost.Load
}

// writeWithLostReply returns the error of the row's write, which has a token of its own, and then checks its effect.
func (s *writeSubject) writeWithLostReply(started *clustertest.Cluster, onLoss func(token string)) error {
	direct := s.api
	request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "olga"}
	issued, err := direct.IssueToken(s.ctx, request)
	requireNoError(s.t, err)
	lossy, isLost := newLossyClient(s, started, issued.Token, func() { onLoss(issued.Token) })
	s.api = lossy
	err = s.row.write(s)
	s.api = direct
	if !isLost() {
		s.t.Fatalf("the write ended with error=%v before its reply was lost", err)
	}
	s.requireState(s.row.expected)
	return err
}

func TestEveryWriteAppliesOnceAfterLostReply(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	run := prepareRows(t, started)
	run.forEachRow("write", started.NewOperatorClient(), func(s *writeSubject) {
		requireNoError(s.t, s.writeWithLostReply(started, func(string) {}))
	})
	run.requireAppliedOnce(started)
}

func TestEveryWriteIsUncertainAfterItsTokenHasEnded(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	run, api := prepareRows(t, started), started.NewOperatorClient()
	run.forEachRow("write", api, func(s *writeSubject) {
		err := s.writeWithLostReply(started, func(token string) {
			if _, err := api.RevokeToken(s.ctx, &pb.RevokeTokenRequest{Token: token}); err != nil {
				s.t.Error(err)
			}
		})
		requireErrorCode(s.t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	})
	run.requireAppliedOnce(started)
}

// emptyAccounts leaves the debtor and the creditor without debts or funds.
func (s *writeSubject) emptyAccounts() {
	requireNoError(s.t, s.configureDebtor(&pb.ConfigureParticipantRequest{RequestId: "leave", Suspended: new(false)}))
	request := &pb.ListObligationsRequest{Ledger: 1, Debtor: s.debtor, State: pb.ObligationState_OBLIGATION_STATE_OPEN}
	for debt, err := range s.api.IterateObligations(s.ctx, request) {
		requireNoError(s.t, err)
		if debt.Confirmation.GetMinAmount() > 0 {
			requireNoError(s.t, s.confirmDebt("leave", 0))
		}
		requireNoError(s.t, dropResult(s.api.CancelObligation(s.ctx,
			&pb.CancelObligationRequest{Ledger: 1, Debtor: s.debtor, Id: debt.Id, RequestId: "leave" + debt.Id})))
	}
	for withdrawal, err := range s.api.IterateWithdrawals(s.ctx, &pb.ListWithdrawalsRequest{Participant: s.debtor}) {
		requireNoError(s.t, err)
		requireNoError(s.t, dropResult(s.api.DecideWithdrawal(s.ctx, &pb.DecideWithdrawalRequest{
			Ledger: 1, Participant: s.debtor, Id: withdrawal.Id, State: pb.WithdrawalConfirmed, RequestId: "leave-" + s.debtor,
		})))
	}
	for _, name := range []string{s.debtor, s.creditor} {
		account, err := s.api.GetAccount(s.ctx, &pb.GetAccountRequest{Ledger: 1, Participant: name})
		requireNoError(s.t, err)
		if account.Balance > 0 {
			requireNoError(s.t, dropResult(s.api.Withdraw(s.ctx, newFundsRequest(name, "payout", account.Balance))))
		}
	}
}

func TestEveryWriteIsRepeatedAfterRemovalOfItsParties(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	run, api := prepareRows(t, started), started.NewOperatorClient()
	run.executeWrites(started)
	run.forEachRow("empty", api, (*writeSubject).emptyAccounts)
	var removals errgroup.Group
	for _, s := range run.subjects {
		for _, name := range []string{s.debtor, s.creditor} {
			removals.Go(func() error {
				return dropResult(api.RemoveMember(t.Context(), &pb.RemoveMemberRequest{Participant: name}))
			})
		}
	}
	requireNoError(t, removals.Wait())
	run.forEachRow("retry", api, func(s *writeSubject) {
		emptied := s.describeState()
		requireNoError(s.t, s.row.write(s))
		s.requireState(emptied)
		for _, name := range []string{s.debtor, s.creditor} {
			listed, err := api.ListMembers(s.ctx, &pb.ListMembersRequest{Participant: name})
			if err != nil || listed.MemberCount != 0 {
				s.t.Errorf("ListMembers = {%v}, %v; expected %q to stay removed", listed, err, name)
			}
		}
	})
}

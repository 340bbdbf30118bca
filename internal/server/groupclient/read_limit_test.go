package groupclient

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestScansWaitOnlyForTheSameCaller(t *testing.T) {
	scanLimits := map[auth.Scope]int{
		auth.ScopeParticipant: maxConcurrentScans,
		auth.ScopeAuditor:     maxConcurrentNetworkScans,
		auth.ScopeOperator:    maxConcurrentNetworkScans,
	}
	scans := []pb.Marshaler{
		&pb.LedgerQuery{Kind: &pb.LedgerQuery_Statement{Statement: &pb.StatementQuery{}}},
		&pb.TokensQuery{},
		&pb.FinderExplainRequest{},
	}
	synctest.Test(t, func(t *testing.T) {
		limits := NewReadLimits()
		var releases []func()
		expectAdmission := func(scope auth.Scope, subject string, query pb.Marshaler, expected error) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			ctx = access.WithCaller(ctx, &access.Caller{Claims: auth.Claims{Scope: scope, Subject: subject}})
			release, err := limits.AdmitQuery(ctx, query)
			if !errors.Is(err, expected) {
				t.Fatalf("query={%v} of %s=%q returned %v, expected %v", query, scope, subject, err, expected)
			}
			if err == nil {
				releases = append(releases, release)
			}
		}
		for scope, scanLimit := range scanLimits {
			for range scanLimit {
				expectAdmission(scope, "alice", scans[0], nil)
			}
			for _, scan := range scans {
				expectAdmission(scope, "alice", scan, context.DeadlineExceeded)
			}
			expectAdmission(scope, "alice", NewAccountsQuery(&pb.AccountsQuery{Participant: "alice"}), nil)
			expectAdmission(scope, "bob", scans[0], nil)
		}
		for _, release := range releases {
			release()
		}
		for scope := range scanLimits {
			expectAdmission(scope, "alice", scans[0], nil)
		}
	})
}

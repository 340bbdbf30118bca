package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestScansWaitOnlyForTheSameParticipant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newReadLimits()
		scan := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Statement{Statement: &pb.StatementQuery{}}}
		var releases []func()
		expectAdmission := func(subject string, query *pb.LedgerQuery, expected error) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			release, err := limits.admitQuery(
				context.WithValue(ctx, callerKey{}, &caller{claims: auth.Claims{Subject: subject}}),
				query,
			)
			if !errors.Is(err, expected) {
				t.Fatalf("query={%v} of %q returned %v, expected %v", query, subject, err, expected)
			}
			if err == nil {
				releases = append(releases, release)
			}
		}
		for range maxConcurrentScans {
			expectAdmission("alice", scan, nil)
		}
		expectAdmission("alice", scan, context.DeadlineExceeded)
		expectAdmission("alice", newAccountsQuery(&pb.AccountsQuery{Participant: "alice"}), nil)
		expectAdmission("bob", scan, nil)
		for _, release := range releases {
			release()
		}
		if count := len(limits.scans.entries) + len(limits.lookups.entries); count != 0 {
			t.Errorf("%d keys remain after every release, expected 0", count)
		}
	})
}

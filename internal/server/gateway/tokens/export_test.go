package tokens

import (
	"errors"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/auth"
)

// PollOnce reads the ledgers and confirms the provisional requests, as FollowRevocations does periodically.
func (s *Service) PollOnce(t *testing.T) {
	t.Helper()
	if !s.replicator.pollLedgers(t.Context(), s.replicator.groups.Ledgers, time.Minute) {
		t.Fatal("pollLedgers returned false, expected true")
	}
	s.revocations.confirmProvisionalRequests()
}

// SetPollRecent makes the last poll count as answered, or as unanswered, until the test ends.
func (s *Service) SetPollRecent(isAnswered bool) {
	future := time.Now().Add(time.Hour)
	s.replicator.lastPoll.advanceStart(future)
	s.replicator.lastAnswer.startedAt.Store(nil)
	if isAnswered {
		s.replicator.lastAnswer.advanceStart(future)
		s.replicator.lastHalfAnswer.advanceStart(future)
	}
}

// CreateTokenKeys returns a new key pair.
func CreateTokenKeys(t *testing.T) (*auth.TokenIssuer, *auth.TokenVerifier) {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, auth.CreateTokenKeys(directory))
	issuer, issuerError := auth.LoadTokenIssuer(directory)
	verifier, verifierError := auth.LoadTokenVerifier(directory)
	require.NoError(t, errors.Join(issuerError, verifierError))
	return issuer, verifier
}

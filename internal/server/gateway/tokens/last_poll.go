package tokens

import "time"

// GetLastAnsweredPoll returns the start of the last poll that a ledger has answered, or the zero time.
func (s *Service) GetLastAnsweredPoll() time.Time {
	if startedAt := s.replicator.lastAnswer.startedAt.Load(); startedAt != nil {
		return *startedAt
	}
	return time.Time{}
}

package tokens

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/ledger/revocations"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxProvisionalRequests bounds the memory that a revoked caller can use during an outage.
const maxProvisionalRequests = 100_000

// revocationSet holds the entries that a gateway knows, and cancels the sessions of the tokens that they revoke. It
// performs no I/O.
type revocationSet struct {
	// onEntry runs without the mutex for each entry that differs from the known one, before addEntries returns.
	onEntry func(*pb.RevokedToken)

	mutex   sync.Mutex
	entries entryMap
	// arrivals has the same keys as entries.
	arrivals     map[string]arrival
	arrivalCount uint64
	// missing holds, by ledger number, the IDs of the entries that have not been read from that ledger.
	missing map[uint32]map[string]struct{}
	// provisional holds the entries of provisionalRequests.
	provisional         entryMap
	provisionalRequests []provisionalRequest
	sessions            map[*session]struct{}
	purgedAt            time.Time
}

// arrival is when an entry was added, and its number among the additions.
type arrival struct {
	addedAt time.Time
	number  uint64
}

// provisionalRequest is a call of RevokeToken on a gateway that reaches no ledger, and so cannot tell whether the caller
// is revoked itself. Its entries act only on this gateway, until a ledger has answered and the caller is checked again.
type provisionalRequest struct {
	callerClaims auth.Claims
	entries      []*pb.RevokedToken
	// callID is the ID of the entry that shows that another attempt has revoked the member, or empty.
	callID string
}

func newRevocationSet(onEntry func(*pb.RevokedToken)) *revocationSet {
	return &revocationSet{
		onEntry: onEntry, entries: entryMap{}, arrivals: map[string]arrival{}, missing: map[uint32]map[string]struct{}{},
		provisional: entryMap{}, sessions: map[*session]struct{}{},
	}
}

// getEntry returns the greatest entry with id that is not provisional, or nil.
func (s *revocationSet) getEntry(id string) *pb.RevokedToken {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.entries[id]
}

// getEpoch returns the latest epoch of participant that is not provisional.
func (s *revocationSet) getEpoch(participant string) uint64 {
	return s.getEntry(epochPrefix + digestMember(participant)).GetEpoch()
}

// getIssueEpoch returns the epoch of a new token of participant, which is the latest one that has begun or is reserved.
func (s *revocationSet) getIssueEpoch(participant string) uint64 {
	return max(s.getEpoch(participant), s.getEntry(reservedPrefix+digestMember(participant)).GetEpoch())
}

func (s *revocationSet) isRevoked(claims auth.Claims) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isRevokedLocked(claims)
}

// getRevocationTime takes the claims of a revoked token, and returns a time by which this gateway knew that.
func (s *revocationSet) getRevocationTime(claims auth.Claims) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.entries.findCoveringEntry(claims); entry != nil {
		return s.arrivals[entry.TokenId].addedAt
	}
	// The other gateways still accept a token that is revoked only provisionally.
	return time.Now()
}

func (s *revocationSet) isRevokedLocked(claims auth.Claims) bool {
	return s.entries.coversToken(claims) || s.provisional.coversToken(claims)
}

// addEntries records entries that ledger holds, or no ledger for 0.
func (s *revocationSet) addEntries(ledger uint32, entries ...*pb.RevokedToken) {
	// A concurrent read of another ledger may skip an entry only once its removal is in the member cache.
	for _, entry := range entries {
		if revocations.Compare(entry, s.getEntry(entry.TokenId)) != 0 {
			s.onEntry(entry)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previousCount := s.arrivalCount
	for _, entry := range entries {
		id := entry.TokenId
		if s.entries.addEntry(entry) {
			s.arrivalCount++
			s.arrivals[id] = arrival{addedAt: time.Now(), number: s.arrivalCount}
			for _, missingIDs := range s.missing {
				missingIDs[id] = struct{}{}
			}
		}
		if revocations.Compare(entry, s.entries[id]) == 0 {
			delete(s.missing[ledger], id)
		}
	}
	if s.arrivalCount != previousCount {
		s.cancelRevokedSessionsLocked()
	}
}

// markAllMissing records that ledger holds none of the entries.
func (s *revocationSet) markAllMissing(ledger uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.missing[ledger] = make(map[string]struct{}, len(s.entries))
	for id := range s.entries {
		s.missing[ledger][id] = struct{}{}
	}
}

func (s *revocationSet) isMissing(ledger uint32, id string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isMissing := s.missing[ledger][id]
	return isMissing
}

// listMissing returns the selected entries that ledger lacks. Their order is that of their arrival, so the entry of a
// call precedes that of its epoch.
func (s *revocationSet) listMissing(ledger uint32, isSelected func(*pb.RevokedToken) bool) (entries []*pb.RevokedToken) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for id := range s.missing[ledger] {
		// The ledgers would otherwise get an expired entry back from each other indefinitely.
		if entry := s.entries[id]; !isExpired(entry, now) && isSelected(entry) {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(left, right *pb.RevokedToken) int {
		return cmp.Compare(s.arrivals[left.TokenId].number, s.arrivals[right.TokenId].number)
	})
	return entries
}

// purgeExpiredEntries does nothing within expirySlack of its last pass.
func (s *revocationSet) purgeExpiredEntries() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if now.Sub(s.purgedAt) < expirySlack {
		return
	}
	s.purgedAt = now
	for id, entry := range s.entries {
		// The wall clock may be ahead, so the monotonic clock must agree.
		if isExpired(entry, now) && now.Sub(s.arrivals[id].addedAt) > auth.MaxTokenLifetime+expirySlack {
			delete(s.entries, id)
			delete(s.arrivals, id)
			for _, missingIDs := range s.missing {
				delete(missingIDs, id)
			}
		}
	}
}

// addProvisionalRequest returns false if there are maxProvisionalRequests already.
func (s *revocationSet) addProvisionalRequest(request provisionalRequest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.provisionalRequests) >= maxProvisionalRequests {
		return false
	}
	s.provisionalRequests = append(s.provisionalRequests, request)
	for _, entry := range request.entries {
		s.provisional.addEntry(entry)
	}
	s.cancelRevokedSessionsLocked()
	return true
}

// confirmProvisionalRequests runs after a ledger has answered. It adds the entries of each request whose caller is not
// revoked, and whose call no other attempt has finished. One goroutine calls it.
func (s *revocationSet) confirmProvisionalRequests() {
	var confirmed []*pb.RevokedToken
	s.mutex.Lock()
	requestCount := len(s.provisionalRequests)
	for _, request := range s.provisionalRequests {
		if !s.entries.coversToken(request.callerClaims) && s.entries[request.callID] == nil {
			confirmed = append(confirmed, request.entries...)
		}
	}
	s.mutex.Unlock()
	s.addEntries(0, confirmed...)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.provisionalRequests = append([]provisionalRequest(nil), s.provisionalRequests[requestCount:]...)
	clear(s.provisional)
	for _, request := range s.provisionalRequests {
		for _, entry := range request.entries {
			s.provisional.addEntry(entry)
		}
	}
}

// addSession returns false if the token of started is revoked.
func (s *revocationSet) addSession(started *session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isValid := !s.isRevokedLocked(started.claims)
	if isValid {
		s.sessions[started] = struct{}{}
	}
	return isValid
}

func (s *revocationSet) removeSession(ended *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, ended)
}

func (s *revocationSet) cancelRevokedSessionsLocked() {
	for open := range s.sessions {
		if s.isRevokedLocked(open.claims) {
			open.cancel(addEndAge(errTokenRevoked, time.Now()))
		}
	}
}

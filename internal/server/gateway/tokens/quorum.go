package tokens

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ledgerSet has bit N-1 set for ledger N.
type ledgerSet uint64

func (s ledgerSet) hasLedger(number uint32) bool { return s&(1<<(number-1)) != 0 }

func (s *ledgerSet) addLedger(number uint32) { *s |= 1 << (number - 1) }

func (s ledgerSet) hasAnyLedger() bool { return s != 0 }

// isQuorum reports whether ledgers has more than half of the initial ledgers, or exactly half with ledger 1. Any two
// quorums share a ledger.
func (r *replicator) isQuorum(ledgers ledgerSet) bool {
	count := bits.OnesCount64(uint64(ledgers) & (1<<r.initialLedgerCount - 1))
	return 2*count > r.initialLedgerCount || 2*count == r.initialLedgerCount && ledgers.hasLedger(1)
}

// callLedgers calls each of ledgers concurrently, and returns those that have succeeded. It returns when all calls have
// ended, or gracePeriod after isEnough was first true; the remaining calls continue. If isEnough is never true, err is
// the first error.
func callLedgers(
	ledgers []*groupclient.Ledger, call func(*groupclient.Ledger) *pb.Error, isEnough func(ledgerSet) bool,
	gracePeriod time.Duration,
) (succeeded ledgerSet, err *pb.Error) {
	type result struct {
		ledger uint32
		err    *pb.Error
	}
	results := make(chan result, len(ledgers))
	for _, ledger := range ledgers {
		go func() { results <- result{ledger: ledger.Number, err: call(ledger)} }()
	}
	var graceEnd <-chan time.Time
	for range ledgers {
		select {
		case next := <-results:
			if err = cmp.Or(err, next.err); next.err == nil {
				succeeded.addLedger(next.ledger)
			}
		case <-graceEnd:
			return succeeded, nil
		}
		if graceEnd == nil && isEnough(succeeded) {
			graceEnd = time.After(gracePeriod)
		}
	}
	if graceEnd != nil {
		return succeeded, nil
	}
	return succeeded, err
}

// readQuorum returns nil once the set has every entry that a quorum had stored before the call.
func (r *replicator) readQuorum() *pb.Error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	readLedger := func(ledger *groupclient.Ledger) *pb.Error { return r.readLedger(ctx, ledger, revocationDelay) }
	if _, err := callLedgers(r.groups.Ledgers[:r.initialLedgerCount], readLedger, r.isQuorum, 0); err != nil {
		return r.newQuorumError(err)
	}
	return nil
}

// readQuorumShared is readQuorum for any number of callers, with one read at a time.
func (r *replicator) readQuorumShared(ctx context.Context) *pb.Error {
	// The first read may have begun before this call.
	if err := r.shareRead(ctx, "quorum", r.readQuorum); err != nil {
		return err
	}
	return r.shareRead(ctx, "quorum", r.readQuorum)
}

func (r *replicator) newQuorumError(cause *pb.Error) *pb.Error {
	return pb.NewError(apierror.Unavailable, "a member's tokens need a majority of the first %d ledgers: %s",
		r.initialLedgerCount, cause.Message)
}

// isStoredOnQuorum reports whether the entry with id has been read from a quorum.
func (r *replicator) isStoredOnQuorum(id string) bool {
	var holders ledgerSet
	for _, ledger := range r.groups.Ledgers {
		if !r.revocations.isMissing(ledger.Number, id) {
			holders.addLedger(ledger.Number)
		}
	}
	return r.isQuorum(holders)
}

// hasEpochs reports whether a ledger logs machine.VersionTokenEpochs, which shows that every gateway checks epochs.
func (r *replicator) hasEpochs() bool { return r.hasVersion(machine.VersionTokenEpochs) }

// hasVersion reports whether a ledger logs version or a later one.
func (r *replicator) hasVersion(version uint8) bool {
	return slices.ContainsFunc(r.groups.Ledgers, func(ledger *groupclient.Ledger) bool { return ledger.Client.GetVersion() >= version })
}

// storeEntries adds entries to the set, and fails unless a ledger stores them. If they revoke the tokens of participant,
// it needs a quorum. It returns the ledgers that had not stored them gracePeriod after that.
func (r *replicator) storeEntries(
	entries []*pb.RevokedToken, participant string, gracePeriod time.Duration,
) (unreachable []uint32, _ *pb.Error) {
	// The entries act on this gateway at once, even if the revoked token keeps every ledger from answering.
	r.revocations.addEntries(0, entries...)
	isEnough := ledgerSet.hasAnyLedger
	if participant != "" {
		isEnough = r.isQuorum
	}
	isEarlierCall := func(entry *pb.RevokedToken) bool {
		return participant != "" && entry.Action.GetParticipant() == participant && !slices.Contains(entries, entry)
	}
	stored, err := callLedgers(r.groups.Ledgers, func(ledger *groupclient.Ledger) *pb.Error {
		return storeOnLedger(ledger, append(r.revocations.listMissing(ledger.Number, isEarlierCall), entries...))
	}, isEnough, gracePeriod)
	switch {
	case stored == 0:
		return nil, pb.NewError(apierror.Unavailable, "only this gateway is known to have the revocation: %s", err.Message)
	case err != nil:
		return nil, r.newQuorumError(err)
	}
	for _, ledger := range r.groups.Ledgers {
		if !stored.hasLedger(ledger.Number) {
			unreachable = append(unreachable, ledger.Number)
		}
	}
	return unreachable, nil
}

// storeOnLedger stops at the first batch that fails.
func storeOnLedger(ledger *groupclient.Ledger, entries []*pb.RevokedToken) *pb.Error {
	if slices.ContainsFunc(entries, func(entry *pb.RevokedToken) bool { return entry.Epoch != 0 }) {
		ctx, cancel := context.WithTimeout(context.Background(), revocationDelay)
		defer cancel()
		if version, err := ledger.Client.WaitForVersion(ctx); err != nil {
			return ledger.ConvertError(err)
		} else if version < machine.VersionTokenEpochs {
			return pb.NewError(apierror.Unavailable, `%s logs version %d until "cervane cluster finish-upgrade"`,
				ledger.Name, version)
		}
	}
	for batch := range slices.Chunk(entries, maxBatchEntries) {
		responses := make(chan *pb.LedgerResponse, 1)
		ledger.SubmitCommands(buildCommands(batch), replica.PriorityHigh,
			func(response *pb.LedgerResponse) { responses <- response })
		for _, result := range (<-responses).Results {
			if result.Error != nil {
				return result.Error
			}
		}
	}
	return nil
}

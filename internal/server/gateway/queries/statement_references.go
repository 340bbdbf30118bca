package queries

import (
	"context"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxKeysPerQuery bounds the time for which one query of obligations delays a ledger's entries.
const maxKeysPerQuery = 500

type obligationKey struct{ debtor, id string }

// addReferences sets the reference and the counterparty ID of each of participant's entries that has an
// obligation. The journal stores them only in the records that post, change or close the obligation.
// It returns the time of the last entry whose obligation was not found, or 0.
func addReferences(
	ctx context.Context, l *groupclient.Ledger, participant string, entries []*pb.StatementEntry,
) (int64, *pb.Error) {
	entriesByKey := map[obligationKey][]*pb.StatementEntry{}
	var keys []*pb.ObligationKey
	for _, entry := range entries {
		if entry.ObligationId == "" {
			continue
		}
		key := obligationKey{debtor: getEntryDebtor(participant, entry), id: entry.ObligationId}
		if entriesByKey[key] == nil {
			keys = append(keys, &pb.ObligationKey{Debtor: key.debtor, Id: key.id})
		}
		entriesByKey[key] = append(entriesByKey[key], entry)
	}
	for part := range slices.Chunk(keys, maxKeysPerQuery) {
		query := &pb.ObligationKeysQuery{Keys: part, Participant: participant}
		result, err := l.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_ObligationKeys{ObligationKeys: query}})
		if err != nil {
			return 0, err
		}
		for _, obligation := range result.Obligations {
			key := obligationKey{debtor: obligation.Debtor, id: obligation.Id}
			for _, entry := range entriesByKey[key] {
				entry.Reference, entry.CounterpartyId = obligation.Reference, obligation.CounterpartyId
			}
			delete(entriesByKey, key)
		}
	}
	var lastMissingMS int64
	for _, missingEntries := range entriesByKey {
		lastMissingMS = max(lastMissingMS, missingEntries[len(missingEntries)-1].TimeMs)
	}
	return lastMissingMS, nil
}

// completeEntries adds the references to a page of participant's statement. If entries have expired with their
// obligation since the page was read, it fails with CURSOR_EXPIRED, or, if startsAtHorizon, starts the page after them.
func completeEntries(
	ctx context.Context, l *groupclient.Ledger, participant string, page *pb.Statement, startsAtHorizon bool,
) *pb.Error {
	lastMissingMS, err := addReferences(ctx, l, participant, page.Entries)
	if err != nil || lastMissingMS == 0 {
		return err
	}
	// An entry is omitted only if the ledger confirms its expiry.
	query := &pb.StatementQuery{Participant: participant, FromMs: lastMissingMS, UntilMs: lastMissingMS, Limit: 1}
	_, err = l.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Statement{Statement: query}})
	if err.GetCode() != apierror.CursorExpired || !startsAtHorizon {
		return err
	}
	for len(page.Entries) > 0 && page.Entries[0].TimeMs <= lastMissingMS {
		page.OpeningBalance, page.Entries = page.Entries[0].Balance, page.Entries[1:]
	}
	return nil
}

func getEntryDebtor(participant string, entry *pb.StatementEntry) string {
	isReceived := entry.Kind == pb.EntryKind_ENTRY_KIND_RECEIPT ||
		entry.Kind == pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED ||
		entry.Kind == pb.EntryKind_ENTRY_KIND_PAYMENT && entry.BalanceChange > 0
	if isReceived {
		return entry.Counterparty
	}
	return participant
}

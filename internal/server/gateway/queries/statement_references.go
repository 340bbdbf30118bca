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

// ObligationItems groups items by the obligation that they concern. The zero value is empty.
type ObligationItems[Item any] struct {
	// keys has the order of the items, in which neighbours share blocks of history.
	keys  []*pb.ObligationKey
	byKey map[obligationKey][]Item
}

// AddItem adds an item that concerns the obligation of debtor with id.
func (o *ObligationItems[Item]) AddItem(debtor, id string, item Item) {
	if o.byKey == nil {
		o.byKey = map[obligationKey][]Item{}
	}
	key := obligationKey{debtor, id}
	if o.byKey[key] == nil {
		o.keys = append(o.keys, &pb.ObligationKey{Debtor: debtor, Id: id})
	}
	o.byKey[key] = append(o.byKey[key], item)
}

// VisitObligations calls visit with each item and its obligation, of which participant is a party, and deletes that key.
// The keys of the obligations that have expired remain.
func VisitObligations[Item any](
	ctx context.Context, l *groupclient.Ledger, participant string, items *ObligationItems[Item], visit func(Item, *pb.Obligation),
) *pb.Error {
	for part := range slices.Chunk(items.keys, maxKeysPerQuery) {
		query := &pb.ObligationKeysQuery{Keys: part, Participant: participant}
		result, err := l.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_ObligationKeys{ObligationKeys: query}})
		if err != nil {
			return err
		}
		for _, obligation := range result.Obligations {
			key := obligationKey{obligation.Debtor, obligation.Id}
			for _, item := range items.byKey[key] {
				visit(item, obligation)
			}
			delete(items.byKey, key)
		}
	}
	return nil
}

// addReferences sets the reference and the counterparty ID of each of participant's entries that has an
// obligation. The journal stores them only in the records that post, change or close the obligation.
// It returns the time of the last entry whose obligation was not found, or 0.
func addReferences(
	ctx context.Context, l *groupclient.Ledger, participant string, entries []*pb.StatementEntry,
) (int64, *pb.Error) {
	var items ObligationItems[*pb.StatementEntry]
	for _, entry := range entries {
		if entry.ObligationId != "" {
			items.AddItem(getEntryDebtor(participant, entry), entry.ObligationId, entry)
		}
	}
	err := VisitObligations(ctx, l, participant, &items, func(entry *pb.StatementEntry, obligation *pb.Obligation) {
		entry.Reference, entry.CounterpartyId = obligation.Reference, obligation.CounterpartyId
	})
	if err != nil {
		return 0, err
	}
	var lastMissingMS int64
	for _, missingEntries := range items.byKey {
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

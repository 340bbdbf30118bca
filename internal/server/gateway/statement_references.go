package gateway

import (
	"context"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxKeysPerQuery bounds the time for which one query of obligations delays a ledger's entries.
const maxKeysPerQuery = 500

type obligationKey struct{ debtor, id string }

// addReferences sets the reference and the counterparty ID of each of participant's entries that has an
// obligation. The journal stores them only in the records that post, change or close the obligation.
func (l *ledgerGroup) addReferences(ctx context.Context, participant string, entries []*pb.StatementEntry) *pb.Error {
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
		query := &pb.ObligationKeysQuery{Keys: part}
		result, err := l.executeQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_ObligationKeys{ObligationKeys: query}})
		if err != nil {
			return err
		}
		for _, obligation := range result.Obligations {
			for _, entry := range entriesByKey[obligationKey{debtor: obligation.Debtor, id: obligation.Id}] {
				entry.Reference, entry.CounterpartyId = obligation.Reference, obligation.CounterpartyId
			}
		}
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

package gateway

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/api/wire"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// memberPollInterval only saves look-ups: a name that is not cached is read on demand.
const memberPollInterval = 500 * time.Millisecond

// pollMembers copies the registry into the cache until ctx ends.
func (d *memberDirectory) pollMembers(ctx context.Context) {
	var nextIndex uint32
	for isFirstPoll := true; ; isFirstPoll = false {
		if !d.isImported.Load() {
			d.importAccountNames(ctx)
		}
		d.isStarted.Store(true)
		query := &pb.RegistryQuery{Kind: &pb.RegistryQuery_MembersFromIndex{MembersFromIndex: nextIndex}}
		if result, err := d.executeQuery(ctx, query); err == nil {
			d.cache.addNames(result.Members...)
			if nextIndex += uint32(len(result.Members)); nextIndex < result.MemberCount {
				continue
			}
		} else if isFirstPoll {
			d.cacheAccountNames(ctx)
		}
		if !wait.SleepUnlessDone(ctx, memberPollInterval) {
			return
		}
	}
}

// importAccountNames registers the name of every account, once for each cluster
// ID. Ledgers hold unregistered names after a migration from format 1, and after
// a restore, whose groups were backed up at different moments and which changes
// the ID. No name is registered before the import ends, because it could be a
// look-alike of one of those. Several gateways may import concurrently.
func (d *memberDirectory) importAccountNames(ctx context.Context) {
	d.runSharedCall(ctx, "import", d.executeImport)
}

func (d *memberDirectory) executeImport(ctx context.Context) {
	emptyLookup := &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{}}
	result, err := d.executeQuery(ctx, &pb.RegistryQuery{Kind: emptyLookup})
	if err == nil && result.ImportedClusterId != d.clusterID {
		var imported memberCache
		err = getFirstError(mapConcurrently(d.ledgers, func(ledger *ledgerGroup) *pb.Error {
			return readAccountNames(ctx, ledger, new([]byte), func(names []string) *pb.Error {
				return d.importNames(ctx, &imported, names)
			})
		})...)
		if err == nil {
			kind := &pb.RegistryCommand_FinishImport{FinishImport: d.clusterID}
			_, err = d.executeCommand(ctx, &pb.RegistryCommand{Kind: kind})
		}
	}
	if err == nil {
		d.isImported.Store(true)
	}
}

// importNames imports those of names that are not yet in imported.
func (d *memberDirectory) importNames(ctx context.Context, imported *memberCache, names []string) *pb.Error {
	members := &pb.MemberNames{}
	for _, name := range names {
		if !imported.hasNames(name) {
			members.Names = append(members.Names, newMemberName(name))
		}
	}
	if len(members.Names) == 0 {
		return nil
	}
	imported.addNames(names...)
	_, err := d.executeCommand(
		ctx,
		&pb.RegistryCommand{Kind: &pb.RegistryCommand_ImportMembers{ImportMembers: members}},
	)
	return err
}

// cacheAccountNames adds the names of the reachable ledgers' accounts to the cache.
func (d *memberDirectory) cacheAccountNames(ctx context.Context) {
	d.runSharedCall(ctx, "cache", func(ctx context.Context) {
		mapConcurrently(d.ledgers, func(ledger *ledgerGroup) *pb.Error {
			return readAccountNames(
				ctx,
				ledger,
				&d.accountPageTokens[ledger.number-1],
				func(names []string) *pb.Error {
					d.cache.addNames(names...)
					return nil
				},
			)
		})
	})
}

// readAccountNames visits the names of a ledger's accounts, from the page of
// pageToken on. It leaves pageToken at the last page, to which new accounts are appended.
func readAccountNames(
	ctx context.Context, ledger *ledgerGroup, pageToken *[]byte, visit func(names []string) *pb.Error,
) *pb.Error {
	for {
		query := &pb.AccountsQuery{Limit: wire.MaxBatchItems, PageToken: *pageToken}
		result, err := ledger.executeQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: query}})
		if err != nil {
			return err
		}
		names := make([]string, 0, len(result.Accounts))
		for _, account := range result.Accounts {
			if account.Participant != swap.Issuer {
				names = append(names, account.Participant)
			}
		}
		if err := visit(names); err != nil || len(result.NextPageToken) == 0 {
			return err
		}
		*pageToken = result.NextPageToken
	}
}

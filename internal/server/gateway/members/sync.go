package members

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/gateway/queries"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// memberPollInterval is the delay until a gateway learns of a removal. A new name is read on demand.
	memberPollInterval = 500 * time.Millisecond
	// lookalikeRulesVersion rises with each change of lookalike.GetKeys, so that stored members get the new keys.
	lookalikeRulesVersion = 6
)

// pollMembers copies the registry into the cache until ctx ends.
func (d *Directory) pollMembers(ctx context.Context) {
	var position memberPosition
	for isFirstPoll := true; ; isFirstPoll = false {
		if !d.isImported.Load() {
			d.importAccountNames(ctx)
		}
		d.isStarted.Store(true)
		if err := d.refreshCache(ctx, &position); err != nil && isFirstPoll {
			d.cacheAccountNames(ctx)
		}
		if !wait.SleepUntilMultiple(ctx, memberPollInterval) {
			return
		}
	}
}

// memberPosition is the part of the registry that the cache holds.
type memberPosition struct {
	nextIndex       uint32
	removalSequence uint64
}

// refreshCache adds the members from position on. After a removal, it reads all members again.
func (d *Directory) refreshCache(ctx context.Context, position *memberPosition) *pb.Error {
	var removalSequence uint64
	err := d.readMembers(ctx, &position.nextIndex, func(page *pb.RegistryResult) *pb.Error {
		removalSequence = page.RemovalSequence
		d.Cache.addNames(removalSequence, page.Members...)
		return nil
	})
	// The ledgers keep the accounts of removed members, and of a vault's misspelt deposits.
	isStale := removalSequence != position.removalSequence || (removalSequence > 0 || d.isImported.Load()) && d.hasAccountNames.Load()
	if err != nil || !isStale {
		return err
	}
	d.hasAccountNames.Store(false)
	var current Cache
	err = d.readMembers(ctx, new(uint32), func(page *pb.RegistryResult) *pb.Error {
		current.addNames(0, page.Members...)
		return nil
	})
	if err != nil {
		position.removalSequence = 0
		d.hasAccountNames.Store(true)
		return err
	}
	d.Cache.replaceNames(removalSequence, &current)
	position.removalSequence = removalSequence
	return nil
}

// readMembers visits at least one page of members, from nextIndex on, which it advances.
func (d *Directory) readMembers(
	ctx context.Context, nextIndex *uint32, visit func(page *pb.RegistryResult) *pb.Error,
) *pb.Error {
	for {
		kind := &pb.RegistryQuery_MembersFromIndex{MembersFromIndex: *nextIndex}
		page, err := d.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: kind})
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
		*nextIndex += uint32(len(page.Members))
		if *nextIndex >= page.MemberCount {
			return nil
		}
	}
}

// importAccountNames registers the name of every account, once for each cluster
// ID. Ledgers hold unregistered names after a migration from format 1, and after
// a restore, whose groups were backed up at different moments and which changes
// the ID. No name is registered before the import ends, because it could be a
// look-alike of one of those. The import also updates the members' look-alike keys.
// Several gateways may import concurrently.
func (d *Directory) importAccountNames(ctx context.Context) {
	d.runSharedCall(ctx, "import", d.executeImport)
}

// getImportRecord returns the registry's record of a finished import. In that of release 0.4.0, a member count follows.
func (d *Directory) getImportRecord() string {
	return fmt.Sprintf("%s/%d/", d.clusterID, lookalikeRulesVersion)
}

// readTotals returns the registry's counters and its record of the last import.
func (d *Directory) readTotals(ctx context.Context) (*pb.RegistryResult, *pb.Error) {
	return d.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{}}})
}

func (d *Directory) executeImport(ctx context.Context) {
	totals, err := d.readTotals(ctx)
	if err == nil && !strings.HasPrefix(totals.ImportedClusterId, d.getImportRecord()) {
		err = d.importAllNames(ctx)
	}
	if err == nil {
		d.isImported.Store(true)
	}
}

func (d *Directory) importAllNames(ctx context.Context) *pb.Error {
	// After this command, the registry refuses the additions of a gateway with older look-alike rules.
	start := &pb.RegistryCommand_ImportMembers{ImportMembers: &pb.MemberNames{}}
	if _, err := d.ExecuteCommand(ctx, &pb.RegistryCommand{Kind: start}); err != nil {
		return err
	}
	var imported Cache
	err := d.readMembers(ctx, new(uint32), func(page *pb.RegistryResult) *pb.Error {
		d.replicateMembership(ctx, page.RemovalSequence, page.Members)
		return d.importNames(ctx, &imported, page.Members)
	})
	err = cmp.Or(err, apierror.GetFirst(concurrent.MapItems(d.ledgers, func(ledger *groupclient.Ledger) *pb.Error {
		return readAccountNames(ctx, ledger, new([]byte), func(names []string) *pb.Error {
			return d.importNames(ctx, &imported, names)
		})
	})...))
	if err == nil {
		end := &pb.RegistryCommand_FinishImport{FinishImport: d.getImportRecord()}
		_, err = d.ExecuteCommand(ctx, &pb.RegistryCommand{Kind: end})
	}
	return err
}

// importNames imports those of names that are not yet in imported.
func (d *Directory) importNames(ctx context.Context, imported *Cache, names []string) *pb.Error {
	members := &pb.MemberNames{}
	for _, name := range names {
		if !imported.HasNames(name) {
			members.Names = append(members.Names, newMemberName(name))
		}
	}
	if len(members.Names) == 0 {
		return nil
	}
	imported.addNames(0, names...)
	// The look-alike keys of a name can be 11 times its size, so a page of names can exceed one command.
	for unsent := members.Names; len(unsent) > 0; unsent = unsent[len(members.Names):] {
		members.Names = unsent[:pb.CountFittingItems(unsent, pb.MaxPageBytes)]
		command := &pb.RegistryCommand{Kind: &pb.RegistryCommand_ImportMembers{ImportMembers: members}}
		if _, err := d.ExecuteCommand(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

// cacheAccountNames adds the names of the reachable ledgers' accounts to the cache, unless the
// cache reflects a removal, whose member may have an account.
func (d *Directory) cacheAccountNames(ctx context.Context) {
	d.runSharedCall(ctx, "cache", func(ctx context.Context) {
		concurrent.MapItems(d.ledgers, func(ledger *groupclient.Ledger) *pb.Error {
			return readAccountNames(ctx, ledger, &d.accountPageTokens[ledger.Number-1], func(names []string) *pb.Error {
				d.Cache.addNames(0, names...)
				d.hasAccountNames.Store(true)
				return nil
			})
		})
	})
}

// readAccountNames is ReadAccounts for the names alone.
func readAccountNames(
	ctx context.Context, ledger *groupclient.Ledger, pageToken *[]byte, visit func(names []string) *pb.Error,
) *pb.Error {
	return queries.ReadAccounts(ctx, ledger, pageToken, func(accounts []*pb.Account) *pb.Error {
		names := make([]string, len(accounts))
		for index, account := range accounts {
			names[index] = account.Participant
		}
		return visit(names)
	})
}

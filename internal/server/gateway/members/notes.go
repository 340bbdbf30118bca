package members

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// noteRenewalCount is the number of renewals in one id_retention, so that a note outlasts two missed ones.
	noteRenewalCount = 4
	// A ledger may read a file for each name, so a renewal sends renewedNameCount of them in each noteRenewalDelay.
	renewedNameCount = 100
	noteRenewalDelay = 100 * time.Millisecond
)

// replicateMembership tells the ledgers that names, except the empty ones, were members at removalSequence. A gateway that
// starts without the registry could not tell that from the accounts, if a member has none or was once removed.
// It returns when one ledger has the notes, or after ProbeTimeout.
func (d *Directory) replicateMembership(ctx context.Context, removalSequence uint64, names []string) {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "" })
	if len(names) == 0 {
		return
	}
	notes := &pb.MemberNotes{ClusterId: d.clusterID, RemovalSequence: removalSequence, Names: names}
	commands := []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_NoteMembers{NoteMembers: notes}}}
	ctx, finish := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer finish()
	for _, ledger := range d.ledgers {
		ledger.SubmitCommands(commands, replica.PriorityNormal, func(response *pb.LedgerResponse) {
			if response.Results[0].Error == nil {
				finish()
			}
		})
	}
	<-ctx.Done()
}

// cacheNotedMembers caches those of names that a reachable ledger has noted since their last removal. It returns the
// error of a ledger that has not answered.
func (d *Directory) cacheNotedMembers(ctx context.Context, names []string) *pb.Error {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return d.Cache.HasNames(name) })
	if len(names) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	kind := &pb.LedgerQuery_MemberNotes{MemberNotes: &pb.MemberNotes{ClusterId: d.clusterID, Names: names}}
	return cmp.Or(concurrent.MapItems(d.ledgers, func(ledger *groupclient.Ledger) *pb.Error {
		result, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: kind})
		for _, notes := range result.MemberNotes {
			d.Cache.addNames(notes.RemovalSequence, notes.Names...)
		}
		return err
	})...)
}

// IsUnknownToLedgers reports whether every ledger answers that it has no note of name, and no
// account of it unless it was removed. A confirmed addition leaves one of those, so without the registry such a name counts as no member's.
func (d *Directory) IsUnknownToLedgers(ctx context.Context, name string) bool {
	if d.cacheNotedMembers(ctx, []string{name}) != nil || d.Cache.HasNames(name) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	kind := &pb.LedgerQuery_Accounts{Accounts: &pb.AccountsQuery{Participant: name, Limit: 1}}
	return d.Cache.HasRemoval(name) || !slices.Contains(concurrent.MapItems(d.ledgers, func(ledger *groupclient.Ledger) bool {
		result, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: kind})
		return err == nil && len(result.Accounts) == 0
	}), false)
}

// renewNotesPeriodically keeps the notes from expiring. Its schedule follows the wall clock, so that a restart neither
// postpones nor repeats a renewal.
func (d *Directory) renewNotesPeriodically(ctx context.Context) {
	for {
		settings := d.getSettings()
		if !wait.SleepUntilMultiple(ctx, max(settings.IDRetention, settings.HistoryRetention)/noteRenewalCount) {
			return
		}
		d.renewNotes(ctx)
	}
}

// renewNotes notes every member again. It waits for the registry until ctx ends.
func (d *Directory) renewNotes(ctx context.Context) {
	notePage := func(page *pb.RegistryResult) *pb.Error {
		for names := range slices.Chunk(page.Members, renewedNameCount) {
			// With sequence 0, a note keeps its own. After a rollback, the registry can reuse the page's for a removal.
			d.replicateMembership(ctx, 0, names)
			if !wait.SleepUnlessDone(ctx, noteRenewalDelay) {
				return d.Host.ConvertError(ctx.Err())
			}
		}
		return nil
	}
	for nextIndex := uint32(0); ; {
		if d.readMembers(ctx, &nextIndex, notePage) == nil || !wait.SleepUnlessDone(ctx, memberPollInterval) {
			return
		}
	}
}

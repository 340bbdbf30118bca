package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// WriteCounts counts the lost writes of one kind by their result.
type WriteCounts struct {
	Applied int `json:"applied"`
	// Duplicate counts those that the cluster already had.
	Duplicate int `json:"duplicate"`
	Rejected  int `json:"rejected"`
}

// RejectedWrite is a lost write that was not applied. Its ID stays unused.
type RejectedWrite struct {
	File string `json:"file"`
	// Line is 0 for a change of the registry, and for a whole file.
	Line  int    `json:"line,omitempty"`
	Kind  string `json:"kind"`
	Cause string `json:"cause"`
}

// ReapplyResult is what ReapplyWrites did, or in a dry run would do.
type ReapplyResult struct {
	Loss         Loss                   `json:"loss"`
	CountsByKind map[string]WriteCounts `json:"counts_by_kind"`
	Rejected     []RejectedWrite        `json:"rejected"`
	// HeldDebts lists the debts that are held so that no cycle spends the funds of a rejected write.
	HeldDebts []HeldDebt `json:"held_debts,omitempty"`
	// DifferingSettings lists the previous cluster's settings that this one does not have, as "KEY=VALUE".
	DifferingSettings []string `json:"differing_settings"`
}

func (r *ReapplyResult) addCounts(kind string, added WriteCounts) {
	if r.CountsByKind == nil {
		r.CountsByKind = map[string]WriteCounts{}
	}
	counts := r.CountsByKind[kind]
	r.CountsByKind[kind] = WriteCounts{
		Applied: counts.Applied + added.Applied, Duplicate: counts.Duplicate + added.Duplicate,
		Rejected: counts.Rejected + added.Rejected,
	}
}

func (r *ReapplyResult) addResult(write RejectedWrite, isDuplicate bool, rejection *pb.Error) {
	switch {
	case rejection != nil:
		write.Cause = rejection.Message
		r.Rejected = append(r.Rejected, write)
		r.addCounts(write.Kind, WriteCounts{Rejected: 1})
	case isDuplicate:
		r.addCounts(write.Kind, WriteCounts{Duplicate: 1})
	default:
		r.addCounts(write.Kind, WriteCounts{Applied: 1})
	}
}

func (r *ReapplyResult) addWrite(path string, lineNumber int, command *pb.LedgerCommand, result *pb.LedgerResult) {
	kind, _ := getCommandKind(command)
	if command.GetTransfer().GetPayer() == swap.Issuer {
		kind = "deposit"
	} else if command.GetTransfer().GetPayee() == swap.Issuer {
		kind = "withdrawal"
	}
	write := RejectedWrite{File: path, Line: lineNumber, Kind: kind}
	r.addResult(write, result.Duplicate, explainRejection(command, result.Error))
}

// explainRejection replaces a ledger's advice to repeat command where no later run could apply it. rejection may be nil.
func explainRejection(command *pb.LedgerCommand, rejection *pb.Error) *pb.Error {
	if control := command.GetConfigureAccount(); control.GetLedgerCount() != 0 && rejection.GetRetryable() {
		rejection = pb.NewError(rejection.Code,
			"it changes participant=%q on all ledger_count=%d ledgers, but another "+
				"ledger has been added or awaits its controls; repeat the change by hand", control.Participant,
			control.LedgerCount)
	}
	return rejection
}

// ReapplyWrites repeats the writes that WriteLossReport stored in directory, on the cluster that was
// restored from the same backup. Each ledger's writes keep their order and their IDs, so repeating the
// call, or a client's own retry, applies none twice. Nothing is sent before every file has been checked.
func (a *Access) ReapplyWrites(ctx context.Context, directory string, isDryRun bool) (*ReapplyResult, error) {
	report, err := loadLossReport(directory)
	if err != nil {
		return nil, err
	}
	result := &ReapplyResult{Loss: report.Loss}
	origin, err := a.checkOrigin(report.ClusterID, report.CapturedAt)
	if err != nil {
		return nil, err
	}
	pausedCount, err := a.countPausedLedgers(ctx, origin.countLedgers())
	if err != nil {
		return nil, err
	}
	presentIDs, err := a.compareSettings(ctx, report, directory, result)
	if err != nil {
		return nil, err
	}
	var ledgers []*ledgerReapplication
	for _, id := range presentIDs {
		group := a.NewGroupClient(config.RoleLedger, id)
		defer group.Close()
		ledgers = append(ledgers, &ledgerReapplication{
			config: ledger.Config{
				ID: id, LedgerCount: config.MaxLedgerCount, ClusterID: a.Config.ID,
				IsAdded: int(id) > a.Config.Settings.GetInitialLedgerCount(),
			},
			group: group, directory: directory, writeCount: report.WriteCounts[id],
			decimalPlaces: a.Config.Settings.GetLedger(id).Decimals, legsSHA256: report.LegsSHA256,
			isAdded: int(id) > origin.countLedgers(), isAnyPaused: pausedCount > 0,
			removedNames: report.Registry.RemovedMembers, clusterLedgerCount: a.Config.Settings.LedgerCount,
		})
	}
	hasAbsentLedger := len(result.Rejected) > 0
	if err := planExtraWrites(ledgers); err != nil {
		return nil, fmt.Errorf("%w; nothing was applied", err)
	}
	if err := planControls(ctx, ledgers); err != nil {
		return nil, fmt.Errorf("%w; nothing was applied", err)
	}
	if err := planSharedChanges(ctx, ledgers, report.UnreadLedgers); err != nil {
		return nil, fmt.Errorf("%w; nothing was applied", err)
	}
	if err := planInheritance(ctx, ledgers, report, origin); err != nil {
		return nil, fmt.Errorf("%w; nothing was applied", err)
	}
	// A simulation holds a whole ledger in memory.
	if err := runOnLedgers(ctx, ledgers, min(runtime.GOMAXPROCS(0), 4),
		(*ledgerReapplication).simulateWrites); err != nil {
		return nil, fmt.Errorf("%w; nothing was applied", err)
	}
	if !isDryRun {
		err = runOnLedgers(ctx, ledgers, len(ledgers), (*ledgerReapplication).submitWhilePaused)
	}
	if err == nil {
		err = a.reapplyRegistry(ctx, report.Registry, filepath.Join(directory, lossFileName), ledgers, isDryRun,
			result)
	}
	// The file of an absent ledger may have a further cut-off, or writes that precede one.
	if err == nil && !isDryRun && !hasAbsentLedger {
		err = runOnLedgers(ctx, ledgers, len(ledgers), (*ledgerReapplication).endReapplication)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; repeat the command to continue", err)
	}
	for _, reapplied := range ledgers {
		result.Rejected = append(result.Rejected, reapplied.result.Rejected...)
		result.HeldDebts = append(result.HeldDebts, reapplied.result.HeldDebts...)
		for kind, counts := range reapplied.result.CountsByKind {
			result.addCounts(kind, counts)
		}
	}
	return result, nil
}

func runOnLedgers(
	ctx context.Context, ledgers []*ledgerReapplication, limit int,
	run func(*ledgerReapplication, context.Context) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, reapplied := range ledgers {
		group.Go(func() error { return run(reapplied, ctx) })
	}
	return group.Wait()
}

// checkOrigin keeps a report's deposits out of any cluster but those restored from its backup.
// It returns that backup's manifest.
func (a *Access) checkOrigin(clusterID string, capturedAt time.Time) (origin Manifest, err error) {
	err = loadJSON(filepath.Join(a.layout.getDirectory(), originFileName), &origin)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return origin, err
	}
	if origin.ClusterID != clusterID || !origin.CapturedAt.Equal(capturedAt) {
		return origin, fmt.Errorf("%s was not restored from the backup with cluster_id=%s and captured_at=%s; "+
			"name the restored cluster with --cluster", a.ClusterFile, clusterID, capturedAt.Format(time.RFC3339))
	}
	return origin, nil
}

// compareSettings lists the previous cluster's other settings, and returns those of its ledgers that this one has.
// A ledger that was added after the backup follows in a later run, so that it inherits the reapplied controls.
func (a *Access) compareSettings(
	ctx context.Context, report *lossReport, directory string, result *ReapplyResult,
) (presentIDs []uint32, err error) {
	stored, err := a.GetStoredSettings(ctx)
	if err != nil {
		return nil, err
	}
	previous, err := stored.WithStoredValues(report.Settings)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", lossFileName, err)
	}
	result.DifferingSettings = append(subtractNames(report.Settings, stored.ListStoredValues()),
		subtractNames(report.LocalSettings, a.Config.Settings.ListLocalValues())...)
	ids := slices.Collect(maps.Keys(report.WriteCounts))
	for _, described := range previous.GetLedgers() {
		ids = append(ids, described.ID)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		expected, actual := previous.GetLedger(id), stored.GetLedger(id)
		if int(id) <= stored.LedgerCount && actual.Currency == expected.Currency &&
			actual.Decimals == expected.Decimals {
			presentIDs = append(presentIDs, id)
			continue
		}
		if report.WriteCounts[id] == 0 {
			continue
		}
		const kind = "write on an added ledger"
		result.addCounts(kind, WriteCounts{Rejected: report.WriteCounts[id]})
		result.Rejected = append(result.Rejected, RejectedWrite{
			File: getLostWritesPath(directory, id), Kind: kind,
			Cause: fmt.Sprintf(`there is no ledger %d with currency=%s and decimals=%d; after this command, `+
				`run "cervane cluster add ledger"`, id, expected.Currency, expected.Decimals),
		})
	}
	return presentIDs, nil
}

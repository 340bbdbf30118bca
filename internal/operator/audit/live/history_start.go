package live

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/audit"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An open day retains history beyond history_retention. A ledger of release 0.5.0 reports no horizon, so that history
// counts as complete only from a time that provably follows every expired record.
// After history_retention has been raised, less history is retained than it says, which only the horizons show.

// dayListTimeout bounds the delay that an unreachable ledger adds to the start of an audit.
const dayListTimeout = 5 * time.Second

// FindDefaultSinceMS returns the lowest audit.Config.SinceMS whose history expires during an audit only if a day closes.
// If a group does not answer within timeout, it returns findRetentionSinceMS with isFallback, and the audit may pass only
// after CheckOmittedHistory. nowMS is the time of the call; the result allows for the history that expires until the audit starts.
func FindDefaultSinceMS(
	ctx context.Context, api *client.Client, network *pb.Network, nowMS int64, timeout time.Duration,
) (sinceMS int64, isFallback bool) {
	calledAt := time.Now()
	initialSinceMS := findRetentionSinceMS(ctx, api, network, nowMS)
	// A Follower waits as long for the status, in observeUpgrades, before it reads any stream.
	statusWaitMS := time.Since(calledAt).Milliseconds()
	getRetentionSinceMS := func() int64 {
		currentMS := nowMS + time.Since(calledAt).Milliseconds()
		return max(initialSinceMS, min(currentMS, GetEarliestSinceMS(network, currentMS+statusWaitMS)))
	}
	listContext, cancel := context.WithTimeout(ctx, dayListTimeout)
	defer cancel()
	closedDay, hasDays, err := findExpirableDay(listContext, api)
	var openDaySinceMS int64
	for _, ledger := range closedDay.GetLedgers() {
		openDaySinceMS = max(openDaySinceMS, ledger.CutOffAtMs+1+getLeadMS(network))
	}
	if retentionSinceMS := getRetentionSinceMS(); err != nil || !hasDays || openDaySinceMS >= retentionSinceMS {
		return retentionSinceMS, err != nil
	}
	completeSinceMS, err := FindCompleteSinceMS(ctx, api, network, timeout)
	if err != nil {
		return getRetentionSinceMS(), true
	}
	return min(getRetentionSinceMS(), max(openDaySinceMS, completeSinceMS)), false
}

// findRetentionSinceMS is GetEarliestSinceMS, raised to the horizon of each group that answers. It leaves any other group,
// and a horizon that allows no period before nowMS, to checkHistoryStart.
func findRetentionSinceMS(ctx context.Context, api *client.Client, network *pb.Network, nowMS int64) int64 {
	ctx, cancel := context.WithTimeout(ctx, dayListTimeout)
	defer cancel()
	cluster, _ := fetchStatus(ctx, api, isAnyGroup)
	sinceMS := GetEarliestSinceMS(network, nowMS)
	for _, stream := range (&Follower{api: api, network: network}).listStreams() {
		if horizonMS, _ := getHorizonMS(cluster, stream); horizonMS > 0 && horizonMS+getLeadMS(network) <= nowMS {
			sinceMS = max(sinceMS, horizonMS+getLeadMS(network))
		}
	}
	return sinceMS
}

// CheckOmittedHistory fails if a ledger that report covers, or a shard, retains a record for a day beyond
// history_retention that precedes the period of report.
// It also fails after timeout; 0 selects DefaultUnreachableTimeout.
func CheckOmittedHistory(
	ctx context.Context, api *client.Client, network *pb.Network, report *audit.Report, timeout time.Duration,
) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(timeout, DefaultUnreachableTimeout))
	defer cancel()
	cluster, err := fetchStatus(ctx, api, func(group groupID) bool { return !slices.Contains(report.UnreadLedgers, group.ledger) })
	if err != nil {
		return fmt.Errorf("get the cluster's status: %w", err)
	}
	fromMS := getDayRetentionFromMS(cluster)
	if fromMS == math.MaxInt64 {
		return nil
	}
	checks, ctx := errgroup.WithContext(ctx)
	reader := &Follower{api: api, network: network}
	for _, stream := range reader.listStreams() {
		if slices.Contains(report.UnreadLedgers, stream.ledger) {
			continue
		}
		checks.Go(func() error {
			timeMS, err := findTimeBeyondRetention(ctx, stream.follow, fromMS, network.RetentionMs)
			if err != nil {
				return fmt.Errorf("find the start of %s: %w", stream.name, err)
			}
			if timeMS < report.SinceMS-getLeadMS(network) {
				return fmt.Errorf("%s retains history from %s, beyond history_retention", stream.name,
					time.UnixMilli(timeMS).UTC().Format(time.RFC3339))
			}
			return nil
		})
	}
	return checks.Wait()
}

// getDayRetentionFromMS returns the time from which the days retain history: math.MaxInt64 before the first close, and
// 0 if it is unknown. Only a time gap or a restore retains an older record, and no default period includes that.
func getDayRetentionFromMS(cluster *pb.ClusterStatus) int64 {
	var timesMS []int64
	var defaultMS int64
	for _, ledger := range cluster.Ledgers {
		switch timeMS := ledger.Status.GetDayRetentionFromMs(); {
		case ledger.Status == nil:
		case timeMS >= 0:
			timesMS = append(timesMS, timeMS)
		case ledger.Status.Ledger == 1:
			// Every close begins on ledger 1.
			defaultMS = math.MaxInt64
		}
	}
	if len(timesMS) == 0 {
		return defaultMS
	}
	return slices.Min(timesMS)
}

// findTimeBeyondRetention returns the time of a stream's oldest retained record from fromMS on if it is older than
// retentionMS, and otherwise math.MaxInt64.
func findTimeBeyondRetention(ctx context.Context, follow followRecords, fromMS, retentionMS int64) (int64, error) {
	tip, err := readRecord(ctx, follow, 0, true, hasTime)
	if err != nil {
		return 0, err
	}
	expiredCursor, err := findCursorAtTime(ctx, follow, fromMS)
	if err != nil {
		return 0, err
	}
	// A batch without events, such as that of a cut-off, has nothing to audit.
	isNext := func(r record) bool { return !r.isHeartbeat || r.cursor >= tip.cursor }
	oldest, err := readRecord(ctx, follow, expiredCursor, false, isNext)
	isHorizonAdvancing := client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED
	if isHorizonAdvancing || err == nil && (oldest.isHeartbeat || oldest.timeMS >= tip.timeMS-retentionMS) {
		return math.MaxInt64, nil
	}
	return oldest.timeMS, err
}

// groupStream is the stream of a ledger or of a shard.
type groupStream struct {
	groupID
	name   string
	follow followRecords
}

func (f *Follower) newLedgerStream(ledger uint32) groupStream {
	return groupStream{name: fmt.Sprint("ledger=", ledger), groupID: groupID{ledger: ledger}, follow: f.followLedgerRecords(ledger)}
}

func (f *Follower) newShardStream(shard uint32) groupStream {
	return groupStream{name: fmt.Sprint("shard=", shard), groupID: groupID{shard: shard}, follow: f.followShardRecords(shard)}
}

func (f *Follower) listStreams() (streams []groupStream) {
	for index := range uint32(len(f.network.Ledgers)) {
		streams = append(streams, f.newLedgerStream(index+1))
	}
	for index := range f.network.ShardCount {
		streams = append(streams, f.newShardStream(index+1))
	}
	return streams
}

// FindCompleteSinceMS returns the lowest audit.Config.SinceMS for which the streams of all ledgers and shards show
// that no record has expired, or math.MaxInt64 before the first cut-off, when no open day retains history.
// It fails after timeout; 0 selects DefaultUnreachableTimeout.
func FindCompleteSinceMS(
	ctx context.Context, api *client.Client, network *pb.Network, timeout time.Duration,
) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(timeout, DefaultUnreachableTimeout))
	defer cancel()
	closedDay, hasDays, err := findExpirableDay(ctx, api)
	if err != nil || !hasDays {
		return math.MaxInt64, err
	}
	reader := &Follower{api: api, network: network}
	streams := reader.listStreams()
	startsMS := make([]int64, len(streams))
	searches, ctx := errgroup.WithContext(ctx)
	for index, stream := range streams {
		cutOff := findCutOff(closedDay, stream.ledger)
		searches.Go(func() (err error) {
			if startsMS[index], err = reader.findHistoryStartMS(ctx, stream, cutOff); err != nil {
				return fmt.Errorf("find the start of %s: %w", stream.name, err)
			}
			return nil
		})
	}
	if err := searches.Wait(); err != nil || slices.Max(startsMS) == 0 {
		return 0, err
	}
	return slices.Max(startsMS) + getLeadMS(network), nil
}

// findExpirableDay returns the latest closed day whose events may expire, or nil. That is the last closed day only if it
// is the first, or an earlier release has closed it. hasDays is true from the first cut-off on.
func findExpirableDay(ctx context.Context, api *client.Client) (closedDay *pb.BusinessDay, hasDays bool, err error) {
	var previousDay *pb.BusinessDay
	for day, err := range api.IterateDays(ctx, "") {
		if err != nil {
			return nil, false, fmt.Errorf("list the days: %w", err)
		}
		hasDays = true
		if day.Phase == pb.DayClosed {
			previousDay, closedDay = closedDay, day
		}
	}
	reader := &Follower{api: api}
	reads, ctx := errgroup.WithContext(ctx)
	for _, ledger := range previousDay.GetLedgers() {
		reads.Go(func() error {
			_, err := readRecord(ctx, reader.followLedgerRecords(ledger.Ledger), ledger.NextAfterCursor, false, hasTime)
			if err != nil {
				return fmt.Errorf("read the events of ledger=%d: %w", ledger.Ledger, err)
			}
			return nil
		})
	}
	if err := reads.Wait(); client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
		return closedDay, true, nil
	} else if err != nil {
		return nil, false, err
	}
	return cmp.Or(previousDay, closedDay), hasDays, nil
}

// findCutOff returns nil if day is nil or lacks ledger.
func findCutOff(day *pb.BusinessDay, ledger uint32) *pb.BusinessDayLedger {
	for _, cutOff := range day.GetLedgers() {
		if cutOff.Ledger == ledger {
			return cutOff
		}
	}
	return nil
}

// findHistoryStartMS returns a time above that of every expired record of a stream, or 0 if none has expired.
// cutOff, which may be nil, gives the time of one cursor of that stream.
func (f *Follower) findHistoryStartMS(
	ctx context.Context, stream groupStream, cutOff *pb.BusinessDayLedger,
) (int64, error) {
	follow := stream.follow
	expiredCursor, err := findCursorAtTime(ctx, follow, math.MinInt64)
	if err != nil || expiredCursor == 0 {
		return 0, err
	}
	oldest, err := readRecord(ctx, follow, expiredCursor, false, hasTime)
	if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
		// The horizon is advancing, so no open day retains this stream.
		tip, err := readRecord(ctx, follow, 0, true, hasTime)
		return tip.timeMS, err
	}
	if expiredCursor <= cutOff.GetCutOffCursor() {
		return min(oldest.timeMS, cutOff.CutOffAtMs+1), err
	}
	if err != nil || stream.shard == 0 {
		return oldest.timeMS, err
	}
	horizonMS, err := f.readRetainedHorizonMS(ctx, stream)
	return min(oldest.timeMS, horizonMS), err
}

// readRetainedHorizonMS returns a shard's horizon, or math.MaxInt64 if it reports none or it advances with the clock.
func (f *Follower) readRetainedHorizonMS(ctx context.Context, stream groupStream) (int64, error) {
	tip, err := readRecord(ctx, stream.follow, 0, true, hasTime)
	if err != nil {
		return 0, err
	}
	horizonMS, err := f.readHorizonMS(ctx, stream)
	if horizonMS > 0 && horizonMS < tip.timeMS-f.network.RetentionMs {
		return horizonMS, nil
	}
	return math.MaxInt64, err
}

// readHorizonMS returns the time from which no record of stream has expired, or 0 if its release does not report it.
// It retries, because GetClusterStatus succeeds without the status of a group that answers late.
func (f *Follower) readHorizonMS(ctx context.Context, stream groupStream) (int64, error) {
	for {
		cluster, err := fetchStatus(ctx, f.api, func(group groupID) bool { return group == stream.groupID })
		if err != nil {
			return 0, err
		}
		if horizonMS, hasStatus := getHorizonMS(cluster, stream); hasStatus {
			return horizonMS, nil
		}
		if err := sleepFor(ctx, statusRetryInterval); err != nil {
			return 0, err
		}
	}
}

func getHorizonMS(cluster *pb.ClusterStatus, stream groupStream) (horizonMS int64, hasStatus bool) {
	for _, group := range cluster.GetLedgers() {
		if group.Status != nil && group.Status.Ledger == stream.ledger {
			return group.Status.HistoryStartMs, true
		}
	}
	for _, group := range cluster.GetShards() {
		if group.Status != nil && group.Status.Shard == stream.shard {
			return group.Status.HistoryStartMs, true
		}
	}
	return 0, false
}

func hasTime(r record) bool { return r.timeMS != 0 }

// checkHistoryStart fails if a stream's record of timeMS or later may have expired.
func (f *Follower) checkHistoryStart(ctx context.Context, stream groupStream, timeMS int64) error {
	tip, err := readRecord(ctx, stream.follow, 0, true, hasTime)
	if err != nil {
		return err
	}
	horizonMS, err := f.readHorizonMS(ctx, stream)
	if err != nil || timeMS >= cmp.Or(horizonMS, tip.timeMS-f.network.RetentionMs) {
		return err
	}
	startMS, err := f.findHistoryStartMS(ctx, stream, nil)
	if err == nil && startMS > timeMS && stream.ledger != 0 {
		listContext, cancel := context.WithTimeout(ctx, dayListTimeout)
		defer cancel()
		var closedDay *pb.BusinessDay
		if closedDay, _, err = findExpirableDay(listContext, f.api); err == nil {
			startMS, err = f.findHistoryStartMS(ctx, stream, findCutOff(closedDay, stream.ledger))
		}
	}
	if err == nil && startMS > max(timeMS, 0) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED,
			"the audit needs the history from time_ms=%d, but records before time_ms=%d have expired; audit a later period",
			timeMS, startMS)
	}
	return err
}

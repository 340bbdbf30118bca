package cycles

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ascendingTokenPrefix starts the token of a merged list of selectFinished. It is an invalid protobuf tag, so the
// token is never taken for the position of one shard, nor the reverse.
var ascendingTokenPrefix = []byte{0}

// shardScan is one shard's input to a page of outcomes in order of finish time: ascending for selectFinished,
// and otherwise descending.
type shardScan struct {
	shard *groupclient.Shard
	// token is the shard's position of result.Cycles[0].
	token       []byte
	result      *pb.CoordinatorQueryResult
	err         *pb.Error
	mergedCount int
}

// openScans returns a scan for each shard that has a position in token, or for every shard on the first page.
func openScans(shards []*groupclient.Shard, token []byte) (scans []*shardScan) {
	positions := map[uint64][]byte{}
	for len(token) > 0 {
		number, numberSize := protowire.ConsumeVarint(token)
		position, positionSize := protowire.ConsumeBytes(token[numberSize:])
		positions[number], token = position, token[numberSize+positionSize:]
	}
	for _, shard := range shards {
		if position, found := positions[uint64(shard.Number)]; found || len(positions) == 0 {
			scans = append(scans, &shardScan{shard: shard, token: position})
		}
	}
	return scans
}

// readCycles replaces the scan's result with up to limit outcomes from its token on.
func (s *shardScan) readCycles(ctx context.Context, request *pb.ListCyclesRequest, limit int) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, paging.GetSourceTimeout(request.AllowPartial))
	defer cancel()
	query := &pb.CoordinatorQuery{}
	if request.Selection == selectFinished {
		query.Kind = &pb.CoordinatorQuery_Finished{Finished: &pb.FinishedCyclesQuery{
			Participant: request.Participant, Status: request.Status, Limit: uint32(limit), PageToken: s.token,
		}}
	} else {
		query.Kind = &pb.CoordinatorQuery_Recent{Recent: &pb.RecentCyclesQuery{
			Participant: request.Participant, Status: request.Status, Limit: uint32(limit), PageToken: s.token,
		}}
	}
	s.result, s.err = s.shard.ExecuteQuery(ctx, query)
	if s.err == nil && len(s.token) == 0 {
		// Later pages of a descending list must exclude the outcomes that follow this read.
		// An ascending list ignores StartCursor, and reads this token as the shard's start.
		s.token = pb.Encode(&pb.CycleListPosition{StartCursor: s.result.Cursor})
	}
	return s.err
}

// selectNextScan returns the scan with the first unmerged cycle in the list's order. It returns nil
// if there is none, or if an unread part of some shard may hold one that precedes it.
func selectNextScan(scans []*shardScan, isAscending bool) (next *shardScan) {
	getSortKey := func(scan *shardScan) int64 {
		if isAscending {
			return scan.getNextCycle().FinishedAtMs
		}
		return -scan.getNextCycle().FinishedAtMs
	}
	for _, scan := range scans {
		switch {
		case scan.mergedCount < len(scan.result.GetCycles()):
			if next == nil || getSortKey(scan) < getSortKey(next) {
				next = scan
			}
		case len(scan.result.GetNextPageToken()) > 0:
			return nil
		}
	}
	return next
}

func (s *shardScan) getNextCycle() *pb.Cycle { return s.result.Cycles[s.mergedCount] }

// advanceToken moves the token past the merged cycles. It becomes empty if no cycle remains.
func (s *shardScan) advanceToken(ctx context.Context, request *pb.ListCyclesRequest) *pb.Error {
	if s.mergedCount < len(s.result.Cycles) {
		if s.mergedCount == 0 {
			return nil
		}
		firstID := s.result.Cycles[0].SubmissionId
		if err := s.readCycles(ctx, request, s.mergedCount); err != nil {
			return err
		}
		// If the first outcome has expired since, this read ends after outcomes that the page does not have.
		if cycles := s.result.Cycles; request.Selection == selectFinished && len(cycles) > 0 &&
			cycles[0].SubmissionId != firstID {
			return pb.NewError(apierror.Unavailable, "outcomes of shard=%d expired while the page was read", s.shard.Number)
		}
	}
	s.token = s.result.NextPageToken
	return nil
}

// mergeCycles merges the shards' outcomes from token on into one page, and returns the scans that it read.
func mergeCycles(
	ctx context.Context, shards []*groupclient.Shard, request *pb.ListCyclesRequest, token []byte,
) (merged paging.Page[*pb.Cycle], scans []*shardScan, err *pb.Error) {
	isAscending := request.Selection == selectFinished
	if isAscending && len(token) > 0 {
		var hasPrefix bool
		if token, hasPrefix = bytes.CutPrefix(token, ascendingTokenPrefix); !hasPrefix {
			return merged, nil, pb.NewError(apierror.InvalidArgument, "page_token is of a list of one shard; start again")
		}
	}
	scans = openScans(shards, token)
	concurrent.MapItems(scans, func(scan *shardScan) *pb.Error {
		return scan.readCycles(ctx, request, pb.GetPageSize(request.Limit))
	})
	for _, scan := range scans {
		answer := paging.SourceAnswer[*pb.Cycle]{Err: scan.err}
		if err := merged.AddAnswer(scan.shard.Number, answer, request.AllowPartial); err != nil {
			return merged, nil, err
		}
	}
	for budget := pb.NewPageBudget(request.Limit); !budget.IsSpent(); {
		scan := selectNextScan(scans, isAscending)
		if scan == nil {
			break
		}
		merged.Items = append(merged.Items, scan.getNextCycle())
		budget.ChargeItem(scan.getNextCycle())
		scan.mergedCount++
	}
	return merged, scans, nil
}

// getNextScanPosition returns the position after the merged cycles, or nil if no reachable shard has more.
func getNextScanPosition(
	ctx context.Context, scans []*shardScan, request *pb.ListCyclesRequest,
) (*paging.Position, *pb.Error) {
	reachable := slices.DeleteFunc(slices.Clone(scans), func(scan *shardScan) bool { return scan.err != nil })
	advanceToken := func(scan *shardScan) *pb.Error { return scan.advanceToken(ctx, request) }
	if err := apierror.GetFirst(concurrent.MapItems(reachable, advanceToken)...); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(reachable, func(scan *shardScan) bool { return len(scan.token) > 0 }) {
		return nil, nil
	}
	next := &paging.Position{}
	if request.Selection == selectFinished {
		next.Token = bytes.Clone(ascendingTokenPrefix)
	}
	for _, scan := range scans {
		if scan.err != nil || len(scan.token) > 0 {
			next.Token = protowire.AppendBytes(protowire.AppendVarint(next.Token, uint64(scan.shard.Number)),
				scan.token)
		}
	}
	return next, nil
}

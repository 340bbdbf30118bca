package gateway

import (
	"context"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// shardScan is one shard's input to a page of outcomes in descending order of finish time.
type shardScan struct {
	shard *shardGroup
	// token is the shard's position of result.Cycles[0].
	token       []byte
	result      *pb.CoordinatorQueryResult
	err         *pb.Error
	mergedCount int
}

// openScans returns a scan for each shard that has a position in token, or for every shard on the first page.
func openScans(shards []*shardGroup, token []byte) (scans []*shardScan) {
	positions := map[uint64][]byte{}
	for len(token) > 0 {
		number, numberSize := protowire.ConsumeVarint(token)
		position, positionSize := protowire.ConsumeBytes(token[numberSize:])
		positions[number], token = position, token[numberSize+positionSize:]
	}
	for _, shard := range shards {
		if position, found := positions[uint64(shard.number)]; found || len(positions) == 0 {
			scans = append(scans, &shardScan{shard: shard, token: position})
		}
	}
	return scans
}

// readCycles replaces the scan's result with up to limit outcomes from its token on.
func (s *shardScan) readCycles(ctx context.Context, request *pb.ListCyclesRequest, limit int) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, getSourceTimeout(request.AllowPartial))
	defer cancel()
	s.result, s.err = s.shard.executeQuery(ctx, &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Recent{
		Recent: &pb.RecentCyclesQuery{
			Participant: request.Participant, Status: request.Status, Limit: uint32(limit), PageToken: s.token,
		},
	}})
	if s.err == nil && len(s.token) == 0 {
		// Later pages must exclude the outcomes that follow this read.
		s.token = pb.Encode(&pb.CycleListPosition{StartCursor: s.result.Cursor})
	}
	return s.err
}

// selectNewestScan returns the scan with the newest unmerged cycle. It returns nil
// if there is none, or if an unread part of some shard may hold a newer one.
func selectNewestScan(scans []*shardScan) (newest *shardScan) {
	for _, scan := range scans {
		switch {
		case scan.mergedCount < len(scan.result.GetCycles()):
			if newest == nil || scan.getNextCycle().FinishedAtMs > newest.getNextCycle().FinishedAtMs {
				newest = scan
			}
		case len(scan.result.GetNextPageToken()) > 0:
			return nil
		}
	}
	return newest
}

func (s *shardScan) getNextCycle() *pb.Cycle { return s.result.Cycles[s.mergedCount] }

// advanceToken moves the token past the merged cycles. It becomes empty if no cycle remains.
func (s *shardScan) advanceToken(ctx context.Context, request *pb.ListCyclesRequest) *pb.Error {
	if s.mergedCount < len(s.result.Cycles) {
		if s.mergedCount == 0 {
			return nil
		}
		if err := s.readCycles(ctx, request, s.mergedCount); err != nil {
			return err
		}
	}
	s.token = s.result.NextPageToken
	return nil
}

// mergeNewestCycles merges the shards' outcomes from token on into one page, and returns the scans that it read.
func mergeNewestCycles(
	ctx context.Context, shards []*shardGroup, request *pb.ListCyclesRequest, token []byte,
) (merged page[*pb.Cycle], scans []*shardScan, err *pb.Error) {
	scans = openScans(shards, token)
	mapConcurrently(scans, func(scan *shardScan) *pb.Error {
		return scan.readCycles(ctx, request, pb.GetPageSize(request.Limit))
	})
	for _, scan := range scans {
		answer := sourceAnswer[*pb.Cycle]{err: scan.err}
		if err := merged.addAnswer(scan.shard.number, answer, request.AllowPartial); err != nil {
			return merged, nil, err
		}
	}
	for budget := pb.NewPageBudget(request.Limit); !budget.IsSpent(); {
		scan := selectNewestScan(scans)
		if scan == nil {
			break
		}
		merged.items = append(merged.items, scan.getNextCycle())
		budget.ChargeItem(scan.getNextCycle())
		scan.mergedCount++
	}
	return merged, scans, nil
}

// getNextScanPosition returns the position after the merged cycles, or nil if no reachable shard has more.
func getNextScanPosition(
	ctx context.Context, scans []*shardScan, request *pb.ListCyclesRequest,
) (*pagePosition, *pb.Error) {
	reachable := slices.DeleteFunc(slices.Clone(scans), func(scan *shardScan) bool { return scan.err != nil })
	advanceToken := func(scan *shardScan) *pb.Error { return scan.advanceToken(ctx, request) }
	if err := getFirstError(mapConcurrently(reachable, advanceToken)...); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(reachable, func(scan *shardScan) bool { return len(scan.token) > 0 }) {
		return nil, nil
	}
	next := &pagePosition{}
	for _, scan := range scans {
		if scan.err != nil || len(scan.token) > 0 {
			next.token = protowire.AppendBytes(protowire.AppendVarint(next.token, uint64(scan.shard.number)),
				scan.token)
		}
	}
	return next, nil
}

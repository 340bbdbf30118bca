package days

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/statement"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// statementPageBytes ends a page. One more block, as camt.053, still leaves it below pb.MaxPageBytes.
	statementPageBytes = 512 << 10
	// maxFullBlocks have about that many bytes.
	maxFullBlocks = 4
)

// statementPosition is the next block of a statement: an index into the days, and into that day's blocks.
type statementPosition struct{ dayIndex, blockIndex int }

// statementPage collects one response.
type statementPage struct {
	participant string
	ledgers     wire.LedgerSet
	extent      statement.Extent
	// renderer is nil if the response has messages instead of text.
	renderer  statement.Renderer
	response  pb.GetDayStatementResponse
	text      []byte
	byteCount int
	hasHeader bool
}

// GetDayStatement implements ClearingService.
func (s *Service) GetDayStatement(
	ctx context.Context, request *pb.GetDayStatementRequest,
) (*pb.GetDayStatementResponse, error) {
	start, tokenError := s.pageTokens.OpenToken(request)
	page := &statementPage{renderer: statement.GetRenderer(request.Format), hasHeader: start.Token != nil}
	var formatError *pb.Error
	if page.renderer == nil && request.Format != pb.StatementFormat_STATEMENT_FORMAT_UNSPECIFIED {
		formatError = pb.NewError(apierror.InvalidArgument, "format=%d is not a StatementFormat", request.Format)
	}
	err := apierror.GetFirst(tokenError, formatError, access.GetCaller(ctx).ResolveOwner("participant", &request.Participant))
	if err != nil {
		return nil, err
	}
	blockIndex, size := binary.Uvarint(start.Token)
	// A token without omitted ledgers ends after blockIndex.
	omitted, _ := binary.Uvarint(start.Token[size:])
	period, err := s.selectPeriod(ctx, request, start.Token == nil, wire.LedgerSet(omitted))
	if err != nil {
		return nil, err
	}
	days := period.days
	page.participant = request.Participant
	page.ledgers, page.response.OmittedLedgers = period.selected&^period.omitted, period.omitted.ListLedgers()
	if !page.hasHeader && request.Format == pb.StatementFormat_STATEMENT_FORMAT_CAMT053 {
		if page.extent, err = s.buildExtent(ctx, days[len(days)-1], page.ledgers); err != nil {
			return nil, err
		}
	}
	position := statementPosition{dayIndex: start.SourceIndex, blockIndex: int(blockIndex)}
	// A page has the entries of one day at most, so its time does not grow with the period.
	for position.dayIndex < len(days) && page.byteCount == 0 {
		position, err = s.fillStatementPage(ctx, page, days[position.dayIndex], position)
		if err != nil {
			return nil, err
		}
	}
	switch {
	case !page.hasHeader && period.omitted != 0:
		return nil, pb.NewError(apierror.Unavailable, "participant=%q has no account on the ledgers that can be read, "+
			"which exclude ledgers=%v", request.Participant, page.response.OmittedLedgers)
	case !page.hasHeader:
		return nil, statement.NewNoAccountError(request.Participant, request.FromDate, request.ThroughDate)
	case position.dayIndex < len(days):
		token := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(position.blockIndex)), uint64(period.omitted))
		page.response.NextPageToken = s.pageTokens.SealToken(request,
			&paging.Position{SourceIndex: position.dayIndex, Token: token})
	case page.renderer != nil:
		page.text = page.renderer.AppendFooter(page.text)
	}
	page.response.Text = string(page.text)
	return &page.response, nil
}

func (s *Service) buildExtent(ctx context.Context, lastDay *pb.BusinessDay, included wire.LedgerSet) (statement.Extent, *pb.Error) {
	closed, unclosed := splitByPhase(lastDay)
	extent := statement.Extent{LastDate: lastDay.Date, ExcludedLedgers: ((closed | unclosed) &^ included).ListLedgers()}
	var err *pb.Error
	extent.LastIndexes, err = s.readIndexes(ctx, lastDay, included)
	return extent, err
}

// readIndexes returns the index of day on each of included that the day covers.
func (s *Service) readIndexes(ctx context.Context, day *pb.BusinessDay, included wire.LedgerSet) ([]*archive.Index, *pb.Error) {
	ledgers := slices.DeleteFunc(included.ListLedgers(), func(ledger uint32) bool { return int(ledger) > len(day.Ledgers) })
	indexes, errs := make([]*archive.Index, len(ledgers)), make([]*pb.Error, len(ledgers))
	s.environment.RunConcurrently(len(indexes), len(indexes), func(index int) {
		indexes[index], errs[index] = s.archive.getIndex(ctx, day.Date, ledgers[index])
	})
	return indexes, apierror.GetFirst(errs...)
}

// fillStatementPage adds blocks of day from position on, and returns the position after them.
func (s *Service) fillStatementPage(
	ctx context.Context, page *statementPage, day *pb.BusinessDay, position statementPosition,
) (statementPosition, *pb.Error) {
	participant := page.participant
	indexes, err := s.readIndexes(ctx, day, page.ledgers)
	if err != nil {
		return position, err
	}
	var blocks []archive.Block
	for _, index := range indexes {
		blocks = append(blocks, index.FindBlocks(participant)...)
	}
	// The blocks after a few that the participant fills by itself would not fit the page.
	selected, fullCount := blocks[position.blockIndex:], 0
	if end := slices.IndexFunc(selected, func(block archive.Block) bool {
		if entry := block.GetEntry(); entry.HasNextPart && entry.LastParticipant == participant {
			fullCount++
		}
		return fullCount > maxFullBlocks
	}); end >= 0 {
		selected = selected[:end]
	}
	parts, errs := make([][]*pb.AccountStatement, len(selected)), make([]*pb.Error, len(selected))
	s.environment.RunConcurrently(len(selected), len(indexes), func(index int) {
		var err error
		parts[index], err = archive.Source(s.archive.readContent).ReadBlock(ctx, selected[index], participant)
		errs[index] = convertArchiveError(err)
	})
	for index := 0; index < len(selected) && page.byteCount < statementPageBytes; index++ {
		if err := apierror.GetFirst(errs[index], page.addParts(parts[index], selected[index].Index)); err != nil {
			return position, err
		}
		position.blockIndex++
	}
	if position.blockIndex == len(blocks) {
		position = statementPosition{dayIndex: position.dayIndex + 1}
	}
	return position, nil
}

func (p *statementPage) addParts(parts []*pb.AccountStatement, index *archive.Index) (err *pb.Error) {
	for _, part := range parts {
		if p.renderer == nil {
			p.response.Accounts, p.hasHeader = append(p.response.Accounts, part), true
			p.byteCount += part.SizeVT()
			continue
		}
		if !p.hasHeader {
			p.text, p.hasHeader = p.renderer.AppendHeader(p.text, part, p.extent), true
		}
		p.text, err = p.renderer.AppendPart(p.text, part, index)
		if err != nil {
			return err
		}
		p.byteCount = len(p.text)
	}
	return nil
}

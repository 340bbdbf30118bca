package gateway

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// pageSource is one group's part of a list.
type pageSource[Item pb.Sizer] struct {
	group uint32
	// isCostly keeps the later sources of a page from being read before this one has answered.
	isCostly bool
	// isRechecked is true if read runs one query and then RecheckReader, each with its own QueryTimeout.
	isRechecked bool
	// read returns the items from token on, and the token of the rest, if any.
	read func(ctx context.Context, token []byte) (items []Item, nextToken []byte, err *pb.Error)
}

// pagePosition is where a page starts: a source's index, and that source's own token.
type pagePosition struct {
	sourceIndex int
	token       []byte
}

type page[Item pb.Sizer] struct {
	items []Item
	// next is nil on the last page.
	next              *pagePosition
	unreachableGroups []uint32
}

// sourceAnswer is the result of pageSource.read.
type sourceAnswer[Item pb.Sizer] struct {
	items     []Item
	nextToken []byte
	err       *pb.Error
}

// newLedgerSources returns one source for each of ledgers.
func newLedgerSources[Item pb.Sizer](
	ledgers []*groupclient.Ledger, newQuery func(token []byte) *pb.LedgerQuery, getItems func(*pb.LedgerQueryResult) []Item,
) []pageSource[Item] {
	sources := make([]pageSource[Item], len(ledgers))
	for index, ledger := range ledgers {
		sources[index] = pageSource[Item]{group: ledger.Number, isRechecked: true, read: func(
			ctx context.Context, token []byte,
		) ([]Item, []byte, *pb.Error) {
			result, err := ledger.ExecuteQuery(ctx, newQuery(token))
			return getItems(result), result.NextPageToken, err
		}}
	}
	return sources
}

// getSourceTimeout bounds the read of one group's part of a list.
func getSourceTimeout(allowPartial bool) time.Duration {
	if allowPartial {
		return groupclient.ProbeTimeout
	}
	return groupclient.QueryTimeout
}

// startReads reads sources concurrently, until ctx ends. Each result channel gets one answer.
func startReads[Item pb.Sizer](
	ctx context.Context, sources []pageSource[Item], token []byte, allowPartial bool,
) []chan sourceAnswer[Item] {
	answers := make([]chan sourceAnswer[Item], len(sources))
	for index, source := range sources {
		answers[index] = make(chan sourceAnswer[Item], 1)
		go func() {
			timeout := getSourceTimeout(allowPartial)
			if source.isRechecked && !allowPartial {
				timeout += groupclient.QueryTimeout
			}
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			items, nextToken, err := source.read(ctx, token)
			answers[index] <- sourceAnswer[Item]{items: items, nextToken: nextToken, err: err}
		}()
	}
	return answers
}

// addAnswer appends a source's items, or notes that it is unreachable.
func (p *page[Item]) addAnswer(group uint32, answer sourceAnswer[Item], allowPartial bool) *pb.Error {
	if allowPartial && answer.err.GetCode() == apierror.Unavailable {
		p.unreachableGroups = append(p.unreachableGroups, group)
		return nil
	}
	p.items = append(p.items, answer.items...)
	return answer.err
}

// readPage concatenates sources from start on, up to pageSize items and pb.MaxPageBytes. A selective
// search must visit every source, so they are read at once. A long list would
// discard most of those answers, so it reads one source, then two, then four.
func readPage[Item pb.Sizer](
	ctx context.Context, sources []pageSource[Item], start pagePosition, pageSize int, allowPartial bool,
) (result page[Item], err *pb.Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answers []chan sourceAnswer[Item]
	pageBytes, readCount, lastItemCount := 0, len(sources), 0
	isLargePage := pageSize > pb.GetPageSize(0)
	if isLargePage || len(start.token) > 0 {
		readCount = 1
	}
	for index := start.sourceIndex; index < len(sources); index++ {
		isNextUnlikelyToFit := isLargePage && len(answers) == 0 && len(result.items)+lastItemCount > pageSize
		if len(result.items) >= pageSize || isNextUnlikelyToFit {
			result.next = &pagePosition{sourceIndex: index}
			return result, nil
		}
		if len(answers) == 0 {
			end := min(index+readCount, len(sources))
			if sources[index].isCostly {
				end = index + 1
			}
			answers = startReads(ctx, sources[index:end], start.token, allowPartial)
			start.token, readCount = nil, 2*readCount
			// The timeouts of unreachable sources must overlap.
			if allowPartial {
				readCount = len(sources)
			}
		}
		answer := <-answers[0]
		answers, lastItemCount = answers[1:], len(answer.items)
		pageBytes += pb.GetItemBytes(answer.items...)
		if len(result.items) > 0 && (len(result.items)+len(answer.items) > pageSize || pageBytes > pb.MaxPageBytes) {
			result.next = &pagePosition{sourceIndex: index}
			return result, nil
		}
		if err := result.addAnswer(sources[index].group, answer, allowPartial); err != nil {
			return result, err
		}
		if len(answer.nextToken) > 0 {
			result.next = &pagePosition{sourceIndex: index, token: answer.nextToken}
			return result, nil
		}
	}
	return result, nil
}

// readAllSources concatenates the first page of every source. The result's next
// is not nil if some source has more.
func readAllSources[Item pb.Sizer](
	ctx context.Context, sources []pageSource[Item], allowPartial bool,
) (result page[Item], err *pb.Error) {
	for index, answers := range startReads(ctx, sources, nil, allowPartial) {
		answer := <-answers
		if err := result.addAnswer(sources[index].group, answer, allowPartial); err != nil {
			return result, err
		}
		if len(answer.nextToken) > 0 {
			result.next = &pagePosition{sourceIndex: index, token: answer.nextToken}
		}
	}
	return result, nil
}

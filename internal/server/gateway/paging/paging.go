// Package paging reads a list that spans several groups in pages, and encrypts the position of the next page.
package paging

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Source is one group's part of a list.
type Source[Item pb.Sizer] struct {
	Group uint32
	// IsCostly keeps the later sources of a page from being read before this one has answered.
	IsCostly bool
	// isRechecked is true if read runs one query and then rechecks the token, each with its own QueryTimeout.
	isRechecked bool
	// Read returns the items from token on, and the token of the rest, if any.
	Read func(ctx context.Context, token []byte) (items []Item, nextToken []byte, err *pb.Error)
}

// Position is where a page starts: a source's index, and that source's own token.
type Position struct {
	SourceIndex int
	Token       []byte
}

// Page is one page of a list.
type Page[Item pb.Sizer] struct {
	Items []Item
	// Next is nil on the last page.
	Next              *Position
	UnreachableGroups []uint32
}

// SourceAnswer is the result of Source.read.
type SourceAnswer[Item pb.Sizer] struct {
	items     []Item
	nextToken []byte
	Err       *pb.Error
}

// NewLedgerSources returns one source for each of ledgers.
func NewLedgerSources[Item pb.Sizer](
	ledgers []*groupclient.Ledger, newQuery func(token []byte) *pb.LedgerQuery, getItems func(*pb.LedgerQueryResult) []Item,
) []Source[Item] {
	sources := make([]Source[Item], len(ledgers))
	for index, ledger := range ledgers {
		sources[index] = Source[Item]{Group: ledger.Number, isRechecked: true, Read: func(
			ctx context.Context, token []byte,
		) ([]Item, []byte, *pb.Error) {
			result, err := ledger.ExecuteQuery(ctx, newQuery(token))
			return getItems(result), result.NextPageToken, err
		}}
	}
	return sources
}

// GetSourceTimeout bounds the read of one group's part of a list.
func GetSourceTimeout(allowPartial bool) time.Duration {
	if allowPartial {
		return groupclient.ProbeTimeout
	}
	return groupclient.QueryTimeout
}

// startReads reads sources concurrently, until ctx ends. Each result channel gets one answer.
func startReads[Item pb.Sizer](
	ctx context.Context, sources []Source[Item], token []byte, allowPartial bool,
) []chan SourceAnswer[Item] {
	answers := make([]chan SourceAnswer[Item], len(sources))
	for index, source := range sources {
		answers[index] = make(chan SourceAnswer[Item], 1)
		go func() {
			timeout := GetSourceTimeout(allowPartial)
			if source.isRechecked && !allowPartial {
				timeout += groupclient.QueryTimeout
			}
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			items, nextToken, err := source.Read(ctx, token)
			answers[index] <- SourceAnswer[Item]{items: items, nextToken: nextToken, Err: err}
		}()
	}
	return answers
}

// AddAnswer appends a source's items, or notes that it is unreachable.
func (p *Page[Item]) AddAnswer(group uint32, answer SourceAnswer[Item], allowPartial bool) *pb.Error {
	if allowPartial && answer.Err.GetCode() == apierror.Unavailable {
		p.UnreachableGroups = append(p.UnreachableGroups, group)
		return nil
	}
	p.Items = append(p.Items, answer.items...)
	return answer.Err
}

// ReadPage concatenates sources from start on, up to pageSize items and pb.MaxPageBytes. A selective
// search must visit every source, so they are read at once. A long list would
// discard most of those answers, so it reads one source, then two, then four.
func ReadPage[Item pb.Sizer](
	ctx context.Context, sources []Source[Item], start Position, pageSize int, allowPartial bool,
) (result Page[Item], err *pb.Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answers []chan SourceAnswer[Item]
	pageBytes, readCount, lastItemCount := 0, len(sources), 0
	isLargePage := pageSize > pb.GetPageSize(0)
	if isLargePage || len(start.Token) > 0 {
		readCount = 1
	}
	for index := start.SourceIndex; index < len(sources); index++ {
		isNextUnlikelyToFit := isLargePage && len(answers) == 0 && len(result.Items)+lastItemCount > pageSize
		if len(result.Items) >= pageSize || isNextUnlikelyToFit {
			result.Next = &Position{SourceIndex: index}
			return result, nil
		}
		if len(answers) == 0 {
			end := min(index+readCount, len(sources))
			if sources[index].IsCostly {
				end = index + 1
			}
			answers = startReads(ctx, sources[index:end], start.Token, allowPartial)
			start.Token, readCount = nil, 2*readCount
			// The timeouts of unreachable sources must overlap.
			if allowPartial {
				readCount = len(sources)
			}
		}
		answer := <-answers[0]
		answers, lastItemCount = answers[1:], len(answer.items)
		pageBytes += pb.GetItemBytes(answer.items...)
		if len(result.Items) > 0 && (len(result.Items)+len(answer.items) > pageSize || pageBytes > pb.MaxPageBytes) {
			result.Next = &Position{SourceIndex: index}
			return result, nil
		}
		if err := result.AddAnswer(sources[index].Group, answer, allowPartial); err != nil {
			return result, err
		}
		if len(answer.nextToken) > 0 {
			result.Next = &Position{SourceIndex: index, Token: answer.nextToken}
			return result, nil
		}
	}
	return result, nil
}

// ReadAllSources concatenates the first page of every source. The result's next
// is not nil if some source has more.
func ReadAllSources[Item pb.Sizer](
	ctx context.Context, sources []Source[Item], allowPartial bool,
) (result Page[Item], err *pb.Error) {
	for index, answers := range startReads(ctx, sources, nil, allowPartial) {
		answer := <-answers
		if err := result.AddAnswer(sources[index].Group, answer, allowPartial); err != nil {
			return result, err
		}
		if len(answer.nextToken) > 0 {
			result.Next = &Position{SourceIndex: index, Token: answer.nextToken}
		}
	}
	return result, nil
}

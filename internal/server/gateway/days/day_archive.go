package days

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxCachedIndexes holds two months of 14 ledgers, in about 100 MB at 3 million obligations a day.
	maxCachedIndexes = 1024
	// archivePageBytes keeps a response below a client's default limit of 4 MiB, also in base64.
	archivePageBytes = 2 << 20
)

type indexKey struct {
	date   string
	ledger uint32
}

// dayArchive reads the ledgers' archives. It caches only what is closed, which changes only after a ledger's loss of data.
type dayArchive struct {
	environment closing.Environment
	moved       *movedDays

	mutex sync.Mutex
	// closedDays is in date order, and calendar has their seals.
	closedDays []*pb.BusinessDay
	calendar   *closing.Calendar
	indexes    map[indexKey]*archive.Index
	// closedDigests is the last argument of observeDigests.
	closedDigests string
}

// observeDigests empties the cache if the result of closing.Closer.GetClosedDigests has changed.
func (a *dayArchive) observeDigests(closedDigests string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if closedDigests != a.closedDigests {
		a.closedDigests, a.closedDays, a.calendar, a.indexes = closedDigests, nil, nil, nil
	}
}

// listClosedDays returns the closed days, which are current unless they reach lastDate. That may be empty.
func (a *dayArchive) listClosedDays(
	ctx context.Context, lastDate string,
) ([]*pb.BusinessDay, *closing.Calendar, *pb.Error) {
	a.mutex.Lock()
	days, calendar := a.closedDays, a.calendar
	a.mutex.Unlock()
	if lastDate != "" && len(days) > 0 && days[len(days)-1].Date >= lastDate {
		return days, calendar, nil
	}
	calendar, err := closing.ReadCalendar(ctx, a.environment, 0)
	if err != nil {
		return nil, nil, err
	}
	days = calendar.ListDays()
	index := slices.IndexFunc(days, func(day *pb.BusinessDay) bool { return day.Phase != pb.DayClosed })
	if index >= 0 {
		days = days[:index]
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.closedDays, a.calendar = days, calendar
	return days, calendar, nil
}

// readContent is an archive.Source.
func (a *dayArchive) readContent(ctx context.Context, date string, ledger uint32, blockNumber int) ([]byte, error) {
	locations, rejection := a.findLocations(ctx, date, ledger, blockNumber)
	if rejection != nil {
		return nil, rejection
	}
	response, err := a.readRange(ctx, date, ledger, locations, 0, math.MaxUint64)
	return response.GetContent(), err
}

// readRange returns up to maxBytes, from offset on, of the concatenated content of locations.
func (a *dayArchive) readRange(
	ctx context.Context, date string, ledger uint32, locations []*pb.ArchiveLocation, offset, maxBytes uint64,
) (*pb.GetArchiveBlockResponse, error) {
	response := &pb.GetArchiveBlockResponse{}
	var totalBytes uint64
	for _, location := range locations {
		skippedBytes := min(offset-min(offset, totalBytes), uint64(location.Size))
		size := min(uint64(location.Size)-skippedBytes, maxBytes-uint64(len(response.Content)))
		totalBytes += uint64(location.Size)
		if size == 0 {
			continue
		}
		part := &pb.ArchiveLocation{
			Cursor: location.Cursor, Offset: location.Offset + uint32(skippedBytes), Size: uint32(size),
		}
		content, err := a.readLocation(ctx, date, ledger, part)
		if err != nil {
			return nil, err
		}
		response.Content = append(response.Content, content...)
	}
	if offset > totalBytes {
		return nil, pb.NewError(apierror.InvalidArgument, "offset=%d, expected at most %d", offset, totalBytes)
	}
	if end := offset + uint64(len(response.Content)); end < totalBytes {
		response.NextOffset = end
	}
	return response, nil
}

// readLocation asks the ledger first, which says so if the day has moved. The read thus also rechecks the caller's token.
func (a *dayArchive) readLocation(ctx context.Context, date string, ledger uint32, location *pb.ArchiveLocation) ([]byte, *pb.Error) {
	content, err := readFromLedger(ctx, a.environment, ledger, location)
	if err.GetCode() != apierror.CursorExpired {
		return content, err
	}
	seal, err := a.findSeal(ctx, date, ledger)
	if err != nil {
		return nil, err
	}
	return a.moved.readLocation(ctx, seal, ledger, location)
}

func readFromLedger(
	ctx context.Context, environment closing.Environment, ledger uint32, location *pb.ArchiveLocation,
) ([]byte, *pb.Error) {
	query := &pb.LedgerQuery_Day{Day: &pb.DayQuery{Kind: &pb.DayQuery_Archive{Archive: location}}}
	result, err := environment.QueryLedger(ctx, ledger, &pb.LedgerQuery{Kind: query})
	return result.GetDay().GetContent(), err
}

// findLocations returns the consecutive parts of a block or of the index.
func (a *dayArchive) findLocations(
	ctx context.Context, dateText string, ledger uint32, blockNumber int,
) ([]*pb.ArchiveLocation, *pb.Error) {
	if blockNumber != archive.IndexNumber {
		index, err := a.getIndex(ctx, dateText, ledger)
		if err != nil {
			return nil, err
		}
		if blockNumber >= len(index.Blocks) {
			return nil, pb.NewError(apierror.NotFound, "block=%d, expected less than %d", blockNumber, len(index.Blocks))
		}
		return []*pb.ArchiveLocation{index.Blocks[blockNumber].Location}, nil
	}
	seal, err := a.findSeal(ctx, dateText, ledger)
	if err != nil {
		return nil, err
	}
	return archive.ListIndexParts(seal), nil
}

// findSeal needs no other ledger.
func (a *dayArchive) findSeal(ctx context.Context, dateText string, ledger uint32) (*pb.DaySeal, *pb.Error) {
	date, err := apierror.ParseRequiredDate("date", dateText)
	if err != nil {
		return nil, err
	}
	a.mutex.Lock()
	calendar := a.calendar
	a.mutex.Unlock()
	if calendar != nil && int(ledger-1) < len(calendar.States) {
		if seal := calendar.States[ledger-1].FindDay(date).GetSeal(); seal != nil {
			return seal, nil
		}
	}
	result, err := a.environment.QueryLedger(ctx, ledger, newStateQuery(date))
	if err != nil {
		return nil, err
	}
	seal := result.Day.GetState().FindDay(date).GetSeal()
	if seal == nil {
		return nil, pb.NewError(apierror.NotFound, "date=%s is not a closed day of ledger=%d", dateText, ledger)
	}
	return seal, nil
}

// listSeals returns the seal of each ledger of a closed day.
func (a *dayArchive) listSeals(ctx context.Context, dateText string) (seals []*pb.DaySeal, err *pb.Error) {
	date, err := apierror.ParseRequiredDate("date", dateText)
	if err != nil {
		return nil, err
	}
	days, calendar, err := a.listClosedDays(ctx, dateText)
	if err != nil {
		return nil, err
	}
	position := slices.IndexFunc(days, func(day *pb.BusinessDay) bool { return day.Date == dateText })
	if position < 0 {
		return nil, pb.NewError(apierror.NotFound, "date=%s is not a closed day", dateText)
	}
	for index := range days[position].Ledgers {
		seals = append(seals, calendar.States[index].FindDay(date).Seal)
	}
	return seals, nil
}

func (a *dayArchive) getIndex(ctx context.Context, date string, ledger uint32) (*archive.Index, *pb.Error) {
	key := indexKey{date, ledger}
	a.mutex.Lock()
	index := a.indexes[key]
	a.mutex.Unlock()
	if index != nil {
		return index, nil
	}
	index, err := archive.Source(a.readContent).ReadIndex(ctx, date, ledger)
	if err != nil {
		return nil, convertArchiveError(err)
	}
	// The backup's location is not trusted.
	if seal, err := a.findSeal(ctx, date, ledger); err != nil {
		return nil, err
	} else if !bytes.Equal(index.SHA256[:], seal.IndexSha256) {
		return nil, pb.NewError(apierror.Internal, "the index of date=%s and ledger=%d has sha256=%x, expected %x",
			date, ledger, index.SHA256, seal.IndexSha256)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.indexes == nil || len(a.indexes) >= maxCachedIndexes {
		a.indexes = map[indexKey]*archive.Index{}
	}
	a.indexes[key] = index
	return index, nil
}

func convertArchiveError(err error) *pb.Error {
	if rejection, isRejection := errors.AsType[*pb.Error](err); isRejection || err == nil {
		return rejection
	}
	return pb.NewError(apierror.Internal, "read the archive: %v", err)
}

// GetArchiveBlock implements ClearingService.
func (s *Service) GetArchiveBlock(
	ctx context.Context, request *pb.GetArchiveBlockRequest,
) (*pb.GetArchiveBlockResponse, error) {
	blockNumber := archive.IndexNumber
	if request.Block != nil {
		blockNumber = int(*request.Block)
	}
	locations, err := s.archive.findLocations(ctx, request.Date, request.Ledger, blockNumber)
	if err != nil {
		return nil, err
	}
	var maxBytes uint64 = math.MaxUint64
	if request.Offset != nil {
		maxBytes = archivePageBytes
	}
	return s.archive.readRange(ctx, request.Date, request.Ledger, locations, request.GetOffset(), maxBytes)
}

// GetArchiveSignature implements ClearingService.
func (s *Service) GetArchiveSignature(
	ctx context.Context, request *pb.GetArchiveSignatureRequest,
) (*pb.ArchiveSignature, error) {
	seals, rejection := s.archive.listSeals(ctx, request.Date)
	if rejection != nil {
		return nil, rejection
	}
	var digests []byte
	for index, seal := range seals {
		digests = append(digests, archive.FormatDigest(uint32(index+1), seal.IndexSha256)...)
	}
	signature, certificate, err := s.signContent(digests)
	if err != nil {
		return nil, pb.NewError(apierror.Internal, "sign the digests of date=%s: %v", request.Date, err)
	}
	return &pb.ArchiveSignature{Digests: digests, Signature: signature, Certificate: certificate}, nil
}

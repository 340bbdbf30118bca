package days

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// dayStoreTimeout bounds one call to the store.
	dayStoreTimeout = 30 * time.Second
	// maxCachedRecords of about 1 MiB let an export read each record once, and not for each of its blocks.
	maxCachedRecords = 32
	// recordCacheDuration is short, so that a verification reads the store.
	recordCacheDuration = time.Second
)

// movedDays reads the days that have moved to the backup's location.
type movedDays struct {
	getStore func() pb.DayStoreServiceClient

	// Both are keyed by pb.DayRecord.name. mutex guards records.
	sharedFetches singleflight.Group
	mutex         sync.Mutex
	records       map[string]cachedRecord
}

type cachedRecord struct {
	content   []byte
	expiresAt time.Time
}

type fetchResult struct {
	content []byte
	err     *pb.Error
}

// findStore returns nil if the cluster has none.
func (m *movedDays) findStore() pb.DayStoreServiceClient {
	if m.getStore == nil {
		return nil
	}
	return m.getStore()
}

func (m *movedDays) readLocation(ctx context.Context, seal *pb.DaySeal, ledger uint32, location *pb.ArchiveLocation) ([]byte, *pb.Error) {
	name := archive.FormatRecordName(seal, ledger, location.Cursor)
	fetched := m.sharedFetches.DoChan(name, func() (any, error) {
		if content, isCached := m.findCachedRecord(name); isCached {
			return fetchResult{content: content}, nil
		}
		// Other reads may wait for the result after this one has been canceled.
		content, err := m.fetchRecord(context.WithoutCancel(ctx), seal, ledger, location.Cursor, true)
		if err == nil {
			m.cacheRecord(name, content)
		}
		return fetchResult{content: content, err: err}, nil
	})
	var result fetchResult
	select {
	case shared := <-fetched:
		result = shared.Val.(fetchResult)
	case <-ctx.Done():
		result.err = newMovedDayError(seal, ledger, ctx.Err().Error())
	}
	if result.err != nil {
		// Callers may change an error.
		return nil, proto.CloneOf(result.err)
	}
	record := result.content
	if end := int(location.Offset) + int(location.Size); end <= len(record) {
		return record[location.Offset:end], nil
	}
	return nil, pb.NewError(apierror.Internal, "the moved record %s has only %d bytes", name, len(record))
}

func (m *movedDays) findCachedRecord(name string) (content []byte, isCached bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.records, func(_ string, record cachedRecord) bool { return time.Now().After(record.expiresAt) })
	record, isCached := m.records[name]
	return record.content, isCached
}

func (m *movedDays) cacheRecord(name string, content []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.records == nil || len(m.records) >= maxCachedRecords {
		m.records = map[string]cachedRecord{}
	}
	m.records[name] = cachedRecord{content: content, expiresAt: time.Now().Add(recordCacheDuration)}
}

// fetchRecord takes pb.GetDayRecordRequest.allows_local_copy.
func (m *movedDays) fetchRecord(ctx context.Context, seal *pb.DaySeal, ledger uint32, cursor uint64, allowsLocalCopy bool) ([]byte, *pb.Error) {
	cause := "the cluster has no log archive"
	if store := m.findStore(); store != nil {
		ctx, cancel := context.WithTimeout(ctx, dayStoreTimeout)
		defer cancel()
		request := &pb.GetDayRecordRequest{Name: archive.FormatRecordName(seal, ledger, cursor), AllowsLocalCopy: allowsLocalCopy}
		record, err := store.GetDayRecord(ctx, request)
		if err == nil {
			return record.Content, nil
		}
		cause = status.Convert(err).Message()
	}
	return nil, newMovedDayError(seal, ledger, cause)
}

func newMovedDayError(seal *pb.DaySeal, ledger uint32, cause string) *pb.Error {
	return pb.NewError(apierror.Unavailable, "date=%s of ledger=%d has moved to the backup, and cannot be read: %s",
		swap.FormatDate(seal.Date), ledger, cause)
}

package days

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/status"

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
)

// movedDays reads the days that have moved to the backup's location.
type movedDays struct {
	getStore func() pb.DayStoreServiceClient

	mutex sync.Mutex
	// records is keyed by pb.DayRecord.name, and is emptied at expiresAt, so that a verification reads the store.
	records   map[string][]byte
	expiresAt time.Time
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
	m.mutex.Lock()
	if len(m.records) >= maxCachedRecords || time.Now().After(m.expiresAt) {
		m.records, m.expiresAt = map[string][]byte{}, time.Now().Add(time.Second)
	}
	record, isCached := m.records[name]
	m.mutex.Unlock()
	if !isCached {
		var err *pb.Error
		if record, err = m.fetchRecord(ctx, seal, ledger, location.Cursor, true); err != nil {
			return nil, err
		}
		m.mutex.Lock()
		m.records[name] = record
		m.mutex.Unlock()
	}
	if end := int(location.Offset) + int(location.Size); end <= len(record) {
		return record[location.Offset:end], nil
	}
	return nil, pb.NewError(apierror.Internal, "the moved record %s has only %d bytes", name, len(record))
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
	return nil, pb.NewError(apierror.Unavailable, "date=%s of ledger=%d has moved to the backup, and cannot be read: %s",
		swap.FormatDate(seal.Date), ledger, cause)
}

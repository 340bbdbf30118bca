package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const dayDirectory = "days"

// dayRecordName keeps a caller from the backup's other objects.
var dayRecordName = regexp.MustCompile(`^[0-9-]{10}-ledger-[0-9]{1,2}-[0-9a-f]{16}-[0-9]{1,20}$`)

// ListDayRecords returns each pb.DayRecord.name in the location.
func (r *Repository) ListDayRecords(ctx context.Context) ([]string, error) {
	names, err := r.objects.ListObjects(ctx, dayDirectory)
	for index, name := range names {
		names[index] = strings.TrimPrefix(name, dayDirectory+"/")
	}
	return names, err
}

// GetDayRecord returns fs.ErrNotExist for a missing record.
func (r *Repository) GetDayRecord(ctx context.Context, name string) ([]byte, error) {
	return r.getDecrypted(ctx, dayDirectory+"/"+name)
}

// PutDayRecord stores the content of a pb.DayRecord.
func (r *Repository) PutDayRecord(ctx context.Context, name string, content []byte) error {
	return r.putEncrypted(ctx, dayDirectory+"/"+name, content)
}

// DayService implements pb.DayStoreServiceServer. The gateways thus need neither the location's credentials nor its key.
type DayService struct {
	pb.UnimplementedDayStoreServiceServer
	Runner *Runner
	Copies DayCopies
	// Authorize returns a gRPC status unless the caller may read and write every statement.
	Authorize func(ctx context.Context) error
}

// GetDayStorePolicy implements the day store service.
func (s *DayService) GetDayStorePolicy(ctx context.Context, _ *pb.GetDayStorePolicyRequest) (*pb.DayStorePolicy, error) {
	if err := s.Authorize(ctx); err != nil {
		return nil, err
	}
	policy := &pb.DayStorePolicy{}
	current, err := s.Runner.loadTarget()
	if current != nil {
		policy.MoveAfterMs = current.MoveDaysAfter.Milliseconds()
	}
	return policy, err
}

func (s *DayService) checkRequest(ctx context.Context, name string) error {
	if err := s.Authorize(ctx); err != nil {
		return err
	}
	if !dayRecordName.MatchString(name) {
		return status.Errorf(codes.InvalidArgument, "name=%.80q, expected DATE-ledger-NUMBER-DIGEST-CURSOR", name)
	}
	return nil
}

func (s *DayService) getRepository() (*Repository, error) {
	current, err := s.Runner.loadTarget()
	switch {
	case err != nil:
		return nil, err
	case current == nil:
		return nil, status.Error(codes.FailedPrecondition, `the cluster has no continuous backup; see "cervane backup enable"`)
	}
	return current.repository, nil
}

// PutDayRecord implements the day store service.
func (s *DayService) PutDayRecord(ctx context.Context, record *pb.DayRecord) (*pb.PutDayRecordResponse, error) {
	if err := s.checkRequest(ctx, record.Name); err != nil {
		return nil, err
	}
	repository, err := s.getRepository()
	if err == nil {
		err = repository.checkClaim(ctx)
	}
	if err == nil {
		err = repository.PutDayRecord(ctx, record.Name, record.Content)
	}
	if err == nil {
		err = s.Copies.storeRecord(ctx, record.Name, record.Content, minFreePercent)
	}
	return &pb.PutDayRecordResponse{}, err
}

// GetDayRecord implements the day store service. Without allows_local_copy, it succeeds only if both copies are intact
// afterwards.
func (s *DayService) GetDayRecord(ctx context.Context, request *pb.GetDayRecordRequest) (*pb.DayRecord, error) {
	if err := s.checkRequest(ctx, request.Name); err != nil {
		return nil, err
	}
	record := &pb.DayRecord{Name: request.Name}
	var hasCopy bool
	if record.Content, hasCopy = s.Copies.findRecord(ctx, request.Name); hasCopy && request.AllowsLocalCopy {
		return record, nil
	}
	repository, err := s.getRepository()
	if err != nil {
		return nil, err
	}
	remedy := `if it is in an earlier one, run "cervane backup copy-days BACKUP"`
	if hasCopy {
		remedy = `run "cervane backup copy-days", which stores the log archive's copy`
	}
	switch record.Content, err = repository.GetDayRecord(ctx, request.Name); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, status.Errorf(codes.NotFound, "the backup's location lacks %s/%s; %s", dayDirectory, request.Name, remedy)
	case errors.Is(err, errDamaged):
		return nil, fmt.Errorf("%w; %s", err, remedy)
	case err == nil && !hasCopy && !request.AllowsLocalCopy:
		err = s.Copies.storeRecord(ctx, request.Name, record.Content, minRefillFreePercent)
	}
	return record, err
}

// StoreDayRecord stores record, and returns nil only once it has read the same content back from the location.
func StoreDayRecord(ctx context.Context, store pb.DayStoreServiceClient, record *pb.DayRecord) error {
	if _, err := store.PutDayRecord(ctx, record); err != nil {
		return err
	}
	stored, err := store.GetDayRecord(ctx, &pb.GetDayRecordRequest{Name: record.Name})
	if err == nil && !bytes.Equal(stored.Content, record.Content) {
		return fmt.Errorf("the backup's location returns another content for %s/%s than it was given", dayDirectory, record.Name)
	}
	return err
}

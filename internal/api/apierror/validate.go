package apierror

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ValidateOptionalID is swap.ValidateID for a field that may be empty.
func ValidateOptionalID(field, value string) *pb.Error {
	if value == "" {
		return nil
	}
	return swap.ValidateID(field, value)
}

// ValidateEnum refuses a number that is no value of its enum.
func ValidateEnum(field string, value protoreflect.Enum) *pb.Error {
	if value.Descriptor().Values().ByNumber(value.Number()) == nil {
		return pb.NewError(InvalidArgument, "%s=%d is not a value of %s",
			field, value.Number(), value.Descriptor().Name())
	}
	return nil
}

// ValidateBatchSize refuses a count above contract.MaxBatchItems.
func ValidateBatchSize(field string, count int) *pb.Error {
	if count > contract.MaxBatchItems {
		return pb.NewError(BatchTooLarge, "%s has %d items, expected at most %d",
			field, count, contract.MaxBatchItems)
	}
	return nil
}

// ParseRequiredDate is swap.ParseDate for a field that must not be empty.
func ParseRequiredDate(field, text string) (uint32, *pb.Error) {
	if text == "" {
		return 0, pb.NewError(InvalidArgument, "%s is empty, expected a date as YYYY-MM-DD", field)
	}
	return swap.ParseDate(field, text)
}

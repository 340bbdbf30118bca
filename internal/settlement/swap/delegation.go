package swap

import (
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const delegationSuffix = ", not one that another token has issued"

// NewDelegationError refuses a token that another token has issued, because one person could hold both.
func NewDelegationError(action string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "only a token that is signed with the cluster's files can %s%s", action, delegationSuffix)
}

// IsDelegationError tells a result of NewDelegationError from a second operator's rejection, which has the same code.
func IsDelegationError(err *pb.Error) bool {
	return err.GetCode() == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED && strings.Contains(err.Message, delegationSuffix)
}

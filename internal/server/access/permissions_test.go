package access

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestEveryListedMethodExistsAndReadsOrWritesAsListed(t *testing.T) {
	t.Parallel()
	methods := pb.File_cervane_v1_api_proto.Services().Get(0).Methods()
	for name, permissions := range participantMethods {
		if methods.ByName(protoreflect.Name(name)) == nil || IsReadOnly(name) != (permissions&permissionRead != 0) {
			t.Errorf("method=%s is unknown, or has permissions=%b with is_read_only=%t", name, permissions, IsReadOnly(name))
		}
	}
	for name := range selfCheckedReads {
		if methods.ByName(protoreflect.Name(name)) == nil || !IsReadOnly(name) {
			t.Errorf("method=%s is unknown or writes, expected a read-only method", name)
		}
	}
}

func TestUnlistedMethodIsForOperatorsAndIfReadOnlyForAuditors(t *testing.T) {
	t.Parallel()
	for scope, expected := range map[auth.Scope][2]bool{
		auth.ScopeParticipant: {false, false}, auth.ScopeAuditor: {true, false}, auth.ScopeOperator: {true, true}, "other": {},
	} {
		client := &Caller{Claims: auth.Claims{Scope: scope}}
		actual := [2]bool{client.AuthorizeMethod("ListFutureItems") == nil, client.AuthorizeMethod("ChangeFutureItem") == nil}
		if actual != expected {
			t.Errorf("scope=%s may read and write: %v, expected %v", scope, actual, expected)
		}
	}
	if !NeedsResponseCheck("ListFutureItems") {
		t.Error("NeedsResponseCheck = false for an unlisted read-only method, expected true")
	}
}

func TestEachPermissionAllowsOnlyItsMethods(t *testing.T) {
	t.Parallel()
	for method, needed := range map[string]auth.Permissions{
		"GetAccount": permissionRead, "GetClusterStatus": permissionRead, "PostObligation": permissionPost,
		"SubmitCycle": permissionPost, "Withdraw": permissionFunds, "PayObligation": permissionFunds, "Deposit": permissionFunds,
		"IssueToken": permissionAdmin, "CloseDay": permissionAdmin, "RenewToken": permissionAny,
	} {
		for permissions := auth.Permissions(1); permissions <= auth.AllPermissions; permissions++ {
			client := &Caller{Claims: auth.Claims{Scope: auth.ScopeOperator, Permissions: permissions}}
			if err := client.AuthorizeMethod(method); (err == nil) != (permissions&needed != 0) {
				t.Errorf("method=%s with permissions=%s has error=%v, but needs %s", method, permissions, err, needed)
			}
		}
	}
}

func TestEveryKindOfWriteIsAuthorizedAsAMethod(t *testing.T) {
	t.Parallel()
	client := &Caller{Claims: auth.Claims{Scope: auth.ScopeAuditor}}
	fields := (&pb.Write{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		write := &pb.Write{}
		write.ProtoReflect().Mutable(fields.Get(index))
		if err := client.AuthorizeWrite(write); err == nil || strings.Contains(err.Message, "unlisted") {
			t.Errorf("kind=%s has error=%v for an auditor, expected the denial of its method", fields.Get(index).Name(), err)
		}
	}
}

func TestUrgentPostNeedsThePermissionsToPostAndToPay(t *testing.T) {
	t.Parallel()
	write := &pb.Write{Kind: &pb.Write_Post{Post: &pb.PostObligationRequest{Urgent: true}}}
	for _, permissions := range []auth.Permissions{permissionPost, permissionFunds, permissionPost | permissionFunds} {
		client := &Caller{Claims: auth.Claims{Scope: auth.ScopeParticipant, Permissions: permissions}}
		if err := client.AuthorizeWrite(write); (err == nil) != (permissions == permissionPost|permissionFunds) {
			t.Errorf("permissions=%v have error=%v, expected none only with post and funds", permissions, err)
		}
	}
}

// Package access describes the authenticated caller of an API call. It decides which methods the caller may use and
// whose data it may select, and defines how a call ends with its token.
package access

import (
	"context"
	"log/slog"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/fairshare"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Session checks the revocation of a caller's token while its call runs.
type Session interface {
	// AdmitWrites returns nil if the call may send its next writes. Otherwise they must have no effect.
	AdmitWrites(ctx context.Context) *pb.Error
	// AdmitChanges is the stricter AdmitWrites of the writes that can move funds, or post or change a debt. It fails while a partition
	// may hide a revocation from the gateway.
	AdmitChanges(ctx context.Context) *pb.Error
	// RecheckRecord returns nil if the call may get the record with cursor that ledger has streamed.
	RecheckRecord(ctx context.Context, ledger uint32, cursor uint64) *pb.Error
	// RecheckResponse returns nil if the call may get data that has already arrived from a shard, a finder or a cache.
	RecheckResponse(ctx context.Context) *pb.Error
	// ReadRemovals returns nil once the member cache reflects every removal that ledger had stored before the call.
	ReadRemovals(ledger uint32) *pb.Error
	// GetRevocationSequence returns wire.BatchHeader.RevocationSequence for a batch of writes to ledger. It must be
	// read before the checks of those writes.
	GetRevocationSequence(ledger uint32) uint64
}

// Caller is the authenticated client of a call.
type Caller struct {
	Claims auth.Claims
	// KeyContext is that of the key that verified claims.
	KeyContext context.Context
	Session    Session
	// RecheckRead is nil unless the call is read-only. It runs after ledger has answered a query of the call, and the
	// answer is withheld if it fails. timeout bounds each request that it sends.
	RecheckRead func(ctx context.Context, ledger uint32, timeout time.Duration) *pb.Error
}

type callerKey struct{}

// WithCaller returns a context that carries client, also as the holder of a share of the replicas' reads.
func WithCaller(ctx context.Context, client *Caller) context.Context {
	return context.WithValue(fairshare.WithCaller(ctx, client.GetShareKey()), callerKey{}, client)
}

// GetCaller returns nil for the server's own work.
func GetCaller(ctx context.Context) *Caller {
	client, _ := ctx.Value(callerKey{}).(*Caller)
	return client
}

// GetShareKey names the holder of a share of reads. Further tokens of one subject add nothing to its share.
func (c *Caller) GetShareKey() string { return string(c.Claims.Scope) + "/" + c.Claims.Subject }

// ResolveFilter checks that the caller may use a field that selects a
// participant. If it is empty, it becomes the participant that calls.
func (c *Caller) ResolveFilter(field string, participant *string) *pb.Error {
	if !c.SeesEverything() {
		if *participant != "" && *participant != c.Claims.Subject {
			return pb.NewError(apierror.PermissionDenied, "%s=%.128q, but the token is for participant %q",
				field, *participant, c.Claims.Subject)
		}
		*participant = c.Claims.Subject
	}
	return apierror.ValidateOptionalID(field, *participant)
}

// ResolveOwner is ResolveFilter for a field that must name a participant.
func (c *Caller) ResolveOwner(field string, participant *string) *pb.Error {
	if err := c.ResolveFilter(field, participant); err != nil || *participant != "" {
		return err
	}
	return swap.ValidateID(field, *participant)
}

// GetActor returns the zero value for a nil caller.
func (c *Caller) GetActor() wire.Actor {
	if c == nil {
		return wire.Actor{}
	}
	role := pb.ActorRole_ACTOR_ROLE_PARTICIPANT
	if c.IsOperator() {
		role = pb.ActorRole_ACTOR_ROLE_OPERATOR
	}
	return wire.NewActor(role, c.Claims.Subject, c.Claims.TokenID)
}

// GetOperatorName returns "" for a participant.
func GetOperatorName(client *Caller) string {
	if !client.IsOperator() {
		return ""
	}
	return client.Claims.Subject
}

// NewActionTemplate returns pb.RegistryCommand.action for the caller in ctx, or nil unless that is an operator.
func NewActionTemplate(ctx context.Context) *pb.OperatorAction {
	if client := GetCaller(ctx); client == nil || !client.IsOperator() {
		return nil
	}
	return &pb.OperatorAction{TimeMs: time.Now().UnixMilli(), Actor: DescribeOperator(ctx)}
}

// DescribeOperator returns the actor of a call that needs an operator's token.
func DescribeOperator(ctx context.Context) *pb.Actor {
	claims := GetCaller(ctx).Claims
	return &pb.Actor{Subject: claims.Subject, TokenId: claims.TokenID, Role: pb.ActorRole_ACTOR_ROLE_OPERATOR}
}

// LogAction records who has changed the cluster's settings or credentials.
func LogAction(ctx context.Context, logger *slog.Logger, message string, attributes ...any) {
	claims := GetCaller(ctx).Claims
	logger.With("caller", claims.Subject, "caller_token_id", claims.TokenID).Info(message, attributes...)
}

// Package groupclient sends typed queries and commands to the ledgers and the coordinator shards, for gateways,
// finders and the operator's tools. It returns the errors of the public API, and limits the concurrent reads of each caller.
package groupclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// QueryTimeout covers a leader election.
	QueryTimeout = 5 * time.Second
	// ProbeTimeout is for reads that can do without a group, such as the cluster status.
	ProbeTimeout = time.Second
	// maxInFlightCommands bounds the unanswered commands of each ledger. The bound
	// is per ledger, so that a dead one does not use up the others' share.
	// It is over a second of the busiest ledger at 540,000 postings/s, so that a ledger's own admission decides first.
	maxInFlightCommands = 200_000
	// afterAllRevocations asks for a ledger's status without its revocations.
	afterAllRevocations = math.MaxUint64
)

// Group is a ledger or a coordinator shard.
type Group struct {
	Number uint32
	// Name is, for example, "ledger=3".
	Name   string
	Client *replica.Client
	Limits ReadLimits
}

func newGroup(kind string, index int, client *replica.Client) Group {
	return Group{
		Number: uint32(index + 1), Name: fmt.Sprintf("%s=%d", kind, index+1), Client: client, Limits: NewReadLimits(),
	}
}

// ConvertError returns the API's form of an error of the group's client.
func (g *Group) ConvertError(err error) *pb.Error {
	rejection, _ := errors.AsType[*pb.Error](err)
	switch {
	case rejection.GetBackupCursor() != 0:
		described := pb.NewError(rejection.Code, "%s: %s", g.Name, rejection.Message)
		described.BackupCursor = rejection.BackupCursor
		return described
	case errors.Is(err, replica.ErrOverloaded):
		return pb.NewError(apierror.Overloaded, "%s is overloaded", g.Name)
	case errors.Is(err, replica.ErrTooLarge):
		return pb.NewError(apierror.BatchTooLarge, "the request for %s exceeds %d bytes", g.Name, replica.MaxPayloadBytes)
	case errors.Is(err, machine.ErrCursorExpired):
		return pb.NewError(apierror.CursorExpired, "%s: %v", g.Name, machine.ErrCursorExpired)
	}
	return pb.NewError(apierror.Unavailable, "%s did not answer", g.Name)
}

// DecodeReply decodes the reply to a command or query, unless err reports that there is none.
func (g *Group) DecodeReply(reply []byte, err error, message interface{ UnmarshalVT([]byte) error }) *pb.Error {
	if err != nil {
		return g.ConvertError(err)
	}
	if err := message.UnmarshalVT(reply); err != nil {
		return pb.NewError(apierror.Internal, "decode %T from %s: %v", message, g.Name, err)
	}
	return nil
}

type queryResult interface {
	UnmarshalVT([]byte) error
	GetError() *pb.Error
}

// FetchResult performs a linearizable read for one of the operator's tools. It has no timeout of its own, and its
// error keeps the cause that the API's errors leave out.
func (g *Group) FetchResult(ctx context.Context, query pb.Marshaler, result queryResult) error {
	reply, err := g.Client.QueryLinearizable(ctx, pb.Encode(query))
	if err != nil {
		return err
	}
	if err := apierror.GetFirst(g.DecodeReply(reply, nil, result), result.GetError()); err != nil {
		return err
	}
	return nil
}

// Close closes the group's client.
func (g *Group) Close() { g.Client.Close() }

// runQuery performs a linearizable read (S11).
func (g *Group) runQuery(ctx context.Context, query pb.Marshaler, result queryResult) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, QueryTimeout)
	defer cancel()
	return g.RunLimitedQuery(ctx, ctx, query, result)
}

// RunLimitedQuery waits for the caller's turn until admissionCtx ends, and for the answer until ctx ends.
func (g *Group) RunLimitedQuery(admissionCtx, ctx context.Context, query pb.Marshaler, result queryResult) *pb.Error {
	release, err := g.Limits.AdmitQuery(admissionCtx, query)
	if err != nil {
		return g.ConvertError(err)
	}
	defer release()
	reply, err := g.Client.Query(ctx, pb.Encode(query), selectConsistency(query))
	if err := g.DecodeReply(reply, err, result); err != nil {
		return err
	}
	return result.GetError()
}

package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/registry"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// registryTimeout bounds the wait of a write whose names are not cached. It covers a leader election.
const registryTimeout = 2 * time.Second

// memberReference is a name in a request that opens an account for it.
type memberReference struct {
	field, name string
	// mayRegister is true if an operator chose the name, in the request or by signing the caller's token.
	mayRegister bool
}

// memberDirectory is the gateway's client of the registry. Only a name that is
// not in the cache costs a request.
type memberDirectory struct {
	host      *group
	ledgers   []*ledgerGroup
	clusterID string
	cache     memberCache

	// isImported is true once the registry is known to hold every ledger's names.
	isImported atomic.Bool
	// isStarted is true after the first attempt to read the registry.
	isStarted atomic.Bool
	// sharedCalls lets concurrent requests share one import or one read of the ledgers.
	sharedCalls singleflight.Group
	// accountPageTokens holds, by ledger - 1, the first page that cacheAccountNames has not read in full.
	accountPageTokens [][]byte
}

func newMemberDirectory(clusterID string, shards []*shardGroup, ledgers []*ledgerGroup) *memberDirectory {
	return &memberDirectory{
		host: &shards[registry.HostShard-1].group, ledgers: ledgers, clusterID: clusterID,
		accountPageTokens: make([][]byte, len(ledgers)),
	}
}

func (d *memberDirectory) checkStarted() error {
	if !d.isStarted.Load() {
		return pb.NewError(codeUnavailable, "the gateway is reading the member registry")
	}
	return nil
}

// registerMember makes name a member unless it is one.
func (d *memberDirectory) registerMember(ctx context.Context, field, name string) *pb.Error {
	reference := memberReference{field: field, name: name, mayRegister: true}
	return d.resolveMembers(ctx, []memberReference{reference})(reference)
}

// resolveMembers looks up, and where permitted registers, the names of
// references. Its result returns nil for a reference that names a member.
func (d *memberDirectory) resolveMembers(
	ctx context.Context, references []memberReference,
) func(memberReference) *pb.Error {
	var newNames, lookupNames []*pb.MemberName
	matches := map[string]string{}
	for _, reference := range references {
		if _, isListed := matches[reference.name]; isListed || d.cache.hasNames(reference.name) {
			continue
		}
		matches[reference.name] = ""
		if reference.mayRegister && swap.ValidateNewID(reference.field, reference.name) == nil {
			newNames = append(newNames, newMemberName(reference.name))
		} else {
			lookupNames = append(lookupNames, newMemberName(reference.name))
		}
	}
	var registryError *pb.Error
	if len(matches) > 0 {
		if registryError = d.matchNames(ctx, newNames, lookupNames, matches); registryError != nil {
			// A name with an account is a member, so known members need no registry, even on a new gateway.
			d.cacheAccountNames(ctx)
		}
	}
	return func(reference memberReference) *pb.Error {
		switch {
		case d.cache.hasNames(reference.name):
			return nil
		case registryError != nil:
			return pb.NewError(registryError.Code, "look up %s=%+q in the member registry: %s",
				reference.field, reference.name, registryError.Message)
		}
		return explainNonMember(reference, matches[reference.name])
	}
}

func newMemberName(name string) *pb.MemberName {
	if key := swap.GetLookalikeKey(name); key != name {
		return &pb.MemberName{Name: name, LookalikeKey: key}
	}
	return &pb.MemberName{Name: name}
}

// requireImport fails unless the registry holds the names of every ledger's accounts.
func (d *memberDirectory) requireImport(ctx context.Context) *pb.Error {
	if !d.isImported.Load() {
		if d.importAccountNames(ctx); !d.isImported.Load() {
			return pb.NewError(codeUnavailable, "the registry needs %s, and each ledger once, to answer", d.host.name)
		}
	}
	return nil
}

// matchNames registers newNames and looks up lookupNames. It stores the registry's answers in matches and in the cache.
func (d *memberDirectory) matchNames(
	ctx context.Context, newNames, lookupNames []*pb.MemberName, matches map[string]string,
) *pb.Error {
	if err := d.requireImport(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	var registered, found *pb.RegistryResult
	var err *pb.Error
	if len(newNames) > 0 {
		kind := &pb.RegistryCommand_RegisterMembers{RegisterMembers: &pb.MemberNames{Names: newNames}}
		registered, err = d.executeCommand(ctx, &pb.RegistryCommand{Kind: kind})
	}
	if len(lookupNames) > 0 && err == nil {
		kind := &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{Names: lookupNames}}
		found, err = d.executeQuery(ctx, &pb.RegistryQuery{Kind: kind})
	}
	if err != nil {
		return err
	}
	names, answers := slices.Concat(newNames, lookupNames), slices.Concat(registered.GetMatches(), found.GetMatches())
	if len(answers) != len(names) {
		return pb.NewError(codeInternal, "%s returned %d matches, expected %d", d.host.name, len(answers), len(names))
	}
	for index, name := range names {
		matches[name.Name] = answers[index]
	}
	d.cache.addNames(answers...)
	return nil
}

// explainNonMember returns the error of reference, given the member that it looks like, or "".
func explainNonMember(reference memberReference, lookalike string) *pb.Error {
	switch {
	case lookalike != "":
		return pb.NewError(codeInvalidArgument, "%s=%+q is a look-alike of the member %+q; use the member's exact name",
			reference.field, reference.name, lookalike)
	case !reference.mayRegister:
		return pb.NewError(codeNotFound, "%s=%+q is not a member of the network", reference.field, reference.name)
	}
	if err := swap.ValidateNewID(reference.field, reference.name); err != nil {
		return err
	}
	return pb.NewError(codeOverloaded, "the network has its maximum of %d members and cannot add %s=%+q",
		registry.MaxMembers, reference.field, reference.name)
}

// runSharedCall starts call unless one with key is running, and waits for it for at most registryTimeout.
func (d *memberDirectory) runSharedCall(ctx context.Context, key string, call func(context.Context)) {
	done := d.sharedCalls.DoChan(key, func() (any, error) {
		// Other requests share the call, and each of its steps has a timeout.
		call(context.WithoutCancel(ctx))
		return nil, nil
	})
	select {
	case <-done:
	case <-time.After(registryTimeout):
	case <-ctx.Done():
	}
}

func (d *memberDirectory) executeCommand(
	ctx context.Context, command *pb.RegistryCommand,
) (*pb.RegistryResult, *pb.Error) {
	// High priority, so that a backlog of cycles does not delay new members.
	reply, err := d.host.client.Execute(ctx, registry.EncodeRequest(command), replica.PriorityHigh)
	return d.decodeResult(reply, err)
}

func (d *memberDirectory) executeQuery(ctx context.Context, query *pb.RegistryQuery) (*pb.RegistryResult, *pb.Error) {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	reply, err := d.host.client.Query(ctx, registry.EncodeRequest(query), replica.Linearizable)
	return d.decodeResult(reply, err)
}

func (d *memberDirectory) decodeResult(reply []byte, replyError error) (*pb.RegistryResult, *pb.Error) {
	result := &pb.RegistryResult{}
	if err := d.host.decodeReply(reply, replyError, result); err != nil {
		return nil, err
	}
	return result, result.Error
}

// AddMember implements ClearingService.
func (g *Gateway) AddMember(ctx context.Context, request *pb.AddMemberRequest) (*pb.AddMemberResponse, error) {
	if err := swap.ValidateParticipant("participant", request.Participant); err != nil {
		return nil, err
	}
	if err := g.members.registerMember(ctx, "participant", request.Participant); err != nil {
		return nil, err
	}
	g.logAction(ctx, "member added", "participant", request.Participant)
	return &pb.AddMemberResponse{}, nil
}

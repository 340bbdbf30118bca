package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/registry"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// registryTimeout bounds the wait of a write whose names are not cached. It covers a leader election.
const registryTimeout = 2 * time.Second

const (
	// maxLookalikeKeyBytes is the size of the longest name. A longer key is replaced by up to two digests.
	maxLookalikeKeyBytes = 128
	// maxMatchedNames keeps a request below 8 MiB if each name has 20 keys of that size.
	maxMatchedNames = 3000
)

// memberReference is a name in a request.
type memberReference struct {
	field, name string
	// mayRegister is true if an operator admitted the name, in the request or by signing the caller's token.
	mayRegister bool
	// isOperatorPost is true for a party of an operator's post. See memberDirectory.postsAddMembers.
	isOperatorPost bool
	// needsAccount is true if the ledger refuses the name unless it has an account, as only a removed member may.
	needsAccount bool
	// isAddition is true in AddMember and AddMembers, which do not rely on the cache, as no ledger checks them.
	isAddition bool
	// listsAddition is true if a new name is listed among the operators' actions even without isAddition.
	listsAddition bool
	// requestKey is pb.MemberName.request_key.
	requestKey string
	// knownRemovalSequence is pb.MemberName.known_removal_sequence.
	knownRemovalSequence *uint64
	// callKey is the result of buildCallKey for AddMember and AddMembers.
	callKey string
}

// memberDirectory is the gateway's client of the registry. Only a name that is
// not in the cache costs a request.
type memberDirectory struct {
	host      *groupclient.Group
	ledgers   []*groupclient.Ledger
	clusterID string
	cache     memberCache
	// postsAddMembers is the setting operator_posts_add_members.
	postsAddMembers bool
	// keySlots has one slot for each caller.
	keySlots *concurrent.KeyedSemaphore

	// isImported is true once the registry is known to hold every ledger's names.
	isImported atomic.Bool
	// isStarted is true after the first attempt to read the registry.
	isStarted atomic.Bool
	// hasAccountNames is true if the cache has names that come from the ledgers.
	hasAccountNames atomic.Bool
	// sharedCalls lets concurrent requests share one import or one read of the ledgers.
	sharedCalls singleflight.Group
	// accountPageTokens holds, by ledger - 1, the first page that cacheAccountNames has not read in full.
	accountPageTokens [][]byte
}

func newMemberDirectory(config Config, shards []*groupclient.Shard, ledgers []*groupclient.Ledger) *memberDirectory {
	return &memberDirectory{
		host: &shards[registry.HostShard-1].Group, ledgers: ledgers, clusterID: config.Cluster.ID,
		postsAddMembers:   config.GetSettings().OperatorPostsAddMembers,
		keySlots:          concurrent.NewKeyedSemaphore(1),
		accountPageTokens: make([][]byte, len(ledgers)),
	}
}

func (d *memberDirectory) checkStarted() error {
	if !d.isStarted.Load() {
		return pb.NewError(apierror.Unavailable, "the gateway is reading the member registry")
	}
	return nil
}

// resolveMember is resolveMembers for one reference.
func (d *memberDirectory) resolveMember(ctx context.Context, reference memberReference) *pb.Error {
	return d.resolveMembers(ctx, []memberReference{reference})(reference)
}

// resolveMembers looks up, and where permitted registers, the names of
// references. Its result returns nil for a reference that names a member.
func (d *memberDirectory) resolveMembers(
	ctx context.Context, references []memberReference,
) func(memberReference) *pb.Error {
	// additions has the first reference that may register each name. The other names are looked up.
	additions, isUncached := map[string]memberReference{}, map[string]bool{}
	var names, uncachedNames []string
	for _, reference := range references {
		if !reference.isAddition && d.cache.hasNames(reference.name) {
			continue
		}
		if !isUncached[reference.name] {
			uncachedNames, isUncached[reference.name] = append(uncachedNames, reference.name), true
		}
		if _, isListed := additions[reference.name]; !isListed &&
			d.mayRegister(reference) && swap.ValidateNewName(reference.field, reference.name) == nil {
			names, additions[reference.name] = append(names, reference.name), reference
		}
	}
	// The look-ups follow the additions, whose order decides between look-alikes.
	for _, name := range uncachedNames {
		if _, isNew := additions[name]; !isNew {
			names = append(names, name)
		}
	}
	var matches map[string]memberMatch
	var registryError *pb.Error
	if len(names) > 0 {
		matches, registryError = d.matchNames(ctx, names, additions)
		if registryError != nil {
			// A name with an account is a member, so known members need no registry, even on a new gateway.
			d.cacheAccountNames(ctx)
			d.cacheNotedMembers(ctx, names)
		} else {
			d.markRemovedPayees(ctx, references, additions, matches)
		}
	}
	return func(reference memberReference) *pb.Error {
		match := matches[reference.name]
		mayBeRemoved := match.isRemoved || registryError != nil && d.cache.hasRemoval(reference.name)
		switch {
		case !isUncached[reference.name] || match.member == reference.name || reference.needsAccount && !mayBeRemoved:
			return nil
		case match.isContended:
			return pb.NewError(apierror.Unavailable,
				"%s=%+q or a look-alike is being removed, or a concurrent deposit to another name has its request_id",
				reference.field, reference.name)
		case registryError == nil:
			reference.mayRegister = reference.mayRegister && !match.isRemoved
			return d.explainNonMember(reference, match)
		case !reference.isAddition && d.cache.hasNames(reference.name):
			return nil
		}
		return pb.NewError(apierror.EnsureRetryable(registryError).Code, "look up %s=%+q in the member registry: %s",
			reference.field, reference.name, registryError.Message)
	}
}

func (d *memberDirectory) mayRegister(reference memberReference) bool {
	return reference.mayRegister || reference.isOperatorPost && d.postsAddMembers
}

// memberMatch is the registry's answer for a name.
type memberMatch struct {
	// member is the name itself if it is a member, else the member that it looks like, else "".
	member    string
	isRemoved bool
	// isContended is true for one of pb.RegistryResult.contended_names.
	isContended bool
	// hasCapacity is true if the registry had fewer than registry.MaxMembers names after the addition.
	hasCapacity bool
	// isSkipped is true if the registry has ignored the addition, because its call had finished.
	isSkipped bool
	// removalSequence is that of the answer, if isRemoved.
	removalSequence uint64
}

func newMemberName(name string) *pb.MemberName {
	keys := swap.GetLookalikeKeys(name)
	for index, key := range keys {
		// Normalization can make a key 11 times as long as its name.
		if len(key) > maxLookalikeKeyBytes {
			keys[index] = fmt.Sprintf("\x00%x", sha256.Sum256([]byte(key)))
			// Gateways of earlier releases compare only the first digest.
			if digest, canMatch := swap.DigestKeepingWildcards(key); canMatch && !slices.Contains(keys, digest) {
				keys = append(keys, digest)
			}
		}
	}
	member := &pb.MemberName{Name: name, ConfusableKeys: keys[1:]}
	if keys[0] != name {
		member.LookalikeKey = keys[0]
	}
	return member
}

// buildMemberNames gives the caller in ctx one processor, because the keys of a name can cost far more than its post.
func (d *memberDirectory) buildMemberNames(ctx context.Context, names []string) ([]*pb.MemberName, *pb.Error) {
	release, err := d.keySlots.AcquireSlot(ctx, access.GetCaller(ctx).GetShareKey())
	if err != nil {
		return nil, d.host.ConvertError(err)
	}
	defer release()
	members := make([]*pb.MemberName, len(names))
	for index, name := range names {
		if err := ctx.Err(); err != nil {
			return nil, d.host.ConvertError(err)
		}
		members[index] = newMemberName(name)
	}
	return members, nil
}

// requireImport fails unless the registry holds the names of every ledger's accounts.
func (d *memberDirectory) requireImport(ctx context.Context) *pb.Error {
	if !d.isImported.Load() {
		d.importAccountNames(ctx)
		if !d.isImported.Load() {
			return pb.NewError(apierror.Unavailable, "the registry needs %s, and each ledger once, to answer", d.host.Name)
		}
	}
	return nil
}

// matchNames registers those of names that are in additions, and looks up the others. It caches the members.
func (d *memberDirectory) matchNames(
	ctx context.Context, names []string, additions map[string]memberReference,
) (map[string]memberMatch, *pb.Error) {
	if err := d.requireImport(ctx); err != nil {
		return nil, err
	}
	matches := make(map[string]memberMatch, len(names))
	var skippedKeys lookalikeKeySet
	for page := range slices.Chunk(names, maxMatchedNames) {
		pageMatches, err := d.matchInOrder(ctx, page, additions, &skippedKeys)
		if err != nil {
			if len(matches) > 0 {
				// The earlier pages may have added members.
				err = pb.NewError(apierror.Unavailable, "%s", err.Message)
			}
			return nil, err
		}
		maps.Copy(matches, pageMatches)
	}
	return matches, nil
}

func (d *memberDirectory) matchPage(
	ctx context.Context, members []*pb.MemberName, additions map[string]memberReference,
) (map[string]memberMatch, *pb.Error) {
	action := access.NewActionTemplate(ctx)
	var newNames, lookupNames []*pb.MemberName
	var callKey string
	names := make([]string, len(members))
	for index, member := range members {
		names[index] = member.Name
		if addition, isNew := additions[member.Name]; isNew {
			member.RequestKey = addition.requestKey
			member.ListsAddition = addition.isAddition || addition.listsAddition
			member.KeepsRemoval, member.KnownRemovalSequence = true, addition.knownRemovalSequence
			newNames = append(newNames, member)
			// Only the command that undoes removals is skipped, so that a repetition reports the same rejections.
			if addition.knownRemovalSequence != nil {
				callKey = addition.callKey
			}
		} else {
			lookupNames = append(lookupNames, member)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	var registered, found *pb.RegistryResult
	var err *pb.Error
	if len(newNames) > 0 {
		kind := &pb.RegistryCommand_RegisterMembers{RegisterMembers: &pb.MemberNames{Names: newNames}}
		registered, err = d.executeCommand(ctx, &pb.RegistryCommand{Kind: kind, Action: action, CallKey: callKey})
	}
	if len(lookupNames) > 0 && err == nil {
		kind := &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{Names: lookupNames}}
		found, err = d.executeQuery(ctx, &pb.RegistryQuery{Kind: kind})
	}
	if err != nil {
		return nil, err
	}
	answers := slices.Concat(registered.GetMatches(), found.GetMatches())
	if registered.GetIsCallFinished() {
		answers = names
	}
	if len(answers) != len(names) {
		return nil, pb.NewError(apierror.Internal, "%s returned %d matches, expected %d",
			d.host.Name, len(answers), len(names))
	}
	matches := make(map[string]memberMatch, len(names))
	for index, name := range slices.Concat(newNames, lookupNames) {
		matches[name.Name] = memberMatch{
			member: answers[index], isSkipped: registered.GetIsCallFinished(),
			hasCapacity: registered != nil && registered.MemberCount < registry.MaxMembers,
		}
	}
	for _, name := range slices.Concat(registered.GetRemovedNames(), found.GetRemovedNames()) {
		matches[name] = memberMatch{
			member: matches[name].member, isRemoved: true, removalSequence: cmp.Or(registered, found).RemovalSequence,
		}
	}
	for _, name := range registered.GetContendedNames() {
		matches[name] = memberMatch{isContended: true}
	}
	d.cache.addNames(registered.GetRemovalSequence(), registered.GetMatches()...)
	d.cache.addNames(found.GetRemovalSequence(), found.GetMatches()...)
	// A deposit opens an account, which shows that a name is a member until the first removal of any name.
	getsAccount := func(name string) bool { return additions[name].requestKey != "" && registered.RemovalSequence == 0 }
	d.noteMembers(ctx, registered.GetRemovalSequence(), slices.DeleteFunc(registered.GetMatches(), getsAccount))
	return matches, nil
}

// explainNonMember returns the error of reference, given the registry's answer.
func (d *memberDirectory) explainNonMember(reference memberReference, match memberMatch) *pb.Error {
	switch {
	case match.member != "":
		return pb.NewError(apierror.InvalidArgument, "%s=%+q is a look-alike of the member %+q; use the member's exact name",
			reference.field, reference.name, match.member)
	case reference.isOperatorPost && !d.postsAddMembers:
		return pb.NewError(apierror.NotFound,
			`%s=%+q is not a member of the network; "participant add", "participant import" or AddMember adds one`,
			reference.field, reference.name)
	case !d.mayRegister(reference):
		return pb.NewError(apierror.NotFound, "%s=%+q is not a member of the network", reference.field, reference.name)
	}
	if err := swap.ValidateNewName(reference.field, reference.name); err != nil {
		return err
	}
	if match.hasCapacity {
		return swap.NewWildcardLimitError(reference.field, reference.name)
	}
	return pb.NewError(apierror.Overloaded, "the network has its maximum of %d members and cannot add %s=%+q",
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
	if ctx.Err() != nil {
		return nil, d.host.ConvertError(ctx.Err())
	}
	// High priority, so that a backlog of cycles does not delay new members.
	reply, err := d.host.Client.Execute(ctx, registry.EncodeRequest(command), replica.PriorityHigh)
	return d.decodeResult(reply, err)
}

func (d *memberDirectory) executeQuery(ctx context.Context, query *pb.RegistryQuery) (*pb.RegistryResult, *pb.Error) {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	reply, err := d.host.Client.Query(ctx, registry.EncodeRequest(query), replica.Linearizable)
	return d.decodeResult(reply, err)
}

func (d *memberDirectory) decodeResult(reply []byte, replyError error) (*pb.RegistryResult, *pb.Error) {
	result := &pb.RegistryResult{}
	if err := d.host.DecodeReply(reply, replyError, result); err != nil {
		return nil, err
	}
	return result, result.Error
}

func newMemberAddition(name string) memberReference {
	return memberReference{field: "participant", name: name, mayRegister: true, isAddition: true}
}

// AddMember implements ClearingService.
func (g *Gateway) AddMember(ctx context.Context, request *pb.AddMemberRequest) (*pb.AddMemberResponse, error) {
	callKey, keyError := buildCallKey("AddMember", request.RequestId, request.Participant)
	if err := apierror.GetFirst(swap.ValidateParticipant("participant", request.Participant), keyError); err != nil {
		return nil, err
	}
	addition := newMemberAddition(request.Participant)
	addition.callKey = callKey
	if err := g.members.resolveMember(ctx, addition); err != nil {
		return nil, err
	}
	subject := registry.CallSubject{CallKey: callKey, Kind: registry.AddMemberKind, Name: request.Participant}
	if err := g.members.finishMemberCall(ctx, subject); err != nil {
		return nil, err
	}
	g.logAction(ctx, "member added", "participant", request.Participant)
	return &pb.AddMemberResponse{}, nil
}

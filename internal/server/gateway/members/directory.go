package members

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RegistryTimeout bounds the wait of a write whose names are not cached. It covers a leader election.
const RegistryTimeout = 2 * time.Second

const (
	// maxLookalikeKeyBytes is the size of the longest name. A longer key is replaced by up to two digests.
	maxLookalikeKeyBytes = 128
	// maxMatchedNames keeps a request below 8 MiB if each name has 20 keys of that size.
	maxMatchedNames = 3000
)

// Reference is a name in a request.
type Reference struct {
	Field, Name string
	// MayRegister is true if an operator admitted the name, in the request or by signing the caller's token.
	MayRegister bool
	// IsOperatorPost is true for a party of an operator's post. See Directory.postsAddMembers.
	IsOperatorPost bool
	// NeedsAccount is true if the ledger refuses the name unless it has an account, as only a removed member may.
	NeedsAccount bool
	// isAddition is true in AddMember and AddMembers, which do not rely on the cache, as no ledger checks them.
	isAddition bool
	// ListsAddition is true if a new name is listed among the operators' actions even without isAddition.
	ListsAddition bool
	// RequestKey is pb.MemberName.request_key.
	RequestKey string
	// knownRemovalSequence is pb.MemberName.known_removal_sequence.
	knownRemovalSequence *uint64
	// callKey is the result of BuildCallKey for AddMember and AddMembers.
	callKey string
}

// Directory is the gateway's client of the registry. Only a name that is
// not in the cache costs a request.
type Directory struct {
	Host        *groupclient.Group
	ledgers     []*groupclient.Ledger
	clusterID   string
	getSettings func() *config.Settings
	Cache       Cache
	groups      *groupclient.Cluster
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

// NewDirectory returns a directory whose cache is empty until RunBackgroundTasks is called.
func NewDirectory(groups *groupclient.Cluster, clusterID string, getSettings func() *config.Settings) *Directory {
	return &Directory{
		Host: &groups.Shards[registry.HostShard-1].Group, ledgers: groups.Ledgers, clusterID: clusterID,
		getSettings: getSettings, postsAddMembers: getSettings().OperatorPostsAddMembers,
		groups:            groups,
		keySlots:          concurrent.NewKeyedSemaphore(1),
		accountPageTokens: make([][]byte, len(groups.Ledgers)),
	}
}

// RunBackgroundTasks keeps the cache and the ledgers' notes current until ctx ends.
func (d *Directory) RunBackgroundTasks(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { d.pollMembers(ctx) })
	tasks.Go(func() { d.renewNotesPeriodically(ctx) })
	tasks.Wait()
}

// CheckStarted returns nil after the first attempt to read the registry.
func (d *Directory) CheckStarted() error {
	if !d.isStarted.Load() {
		return pb.NewError(apierror.Unavailable, "the gateway is reading the member registry")
	}
	return nil
}

// ResolveMember is ResolveMembers for one reference.
func (d *Directory) ResolveMember(ctx context.Context, reference Reference) *pb.Error {
	return d.ResolveMembers(ctx, []Reference{reference})(reference)
}

// ResolveMembers looks up, and where permitted registers, the names of
// references. Its result returns nil for a reference that names a member.
func (d *Directory) ResolveMembers(
	ctx context.Context, references []Reference,
) func(Reference) *pb.Error {
	// additions has the first reference that may register each name. The other names are looked up.
	additions, isUncached := map[string]Reference{}, map[string]bool{}
	var names, uncachedNames []string
	for _, reference := range references {
		if !reference.isAddition && d.Cache.HasNames(reference.Name) {
			continue
		}
		if !isUncached[reference.Name] {
			uncachedNames, isUncached[reference.Name] = append(uncachedNames, reference.Name), true
		}
		if _, isListed := additions[reference.Name]; !isListed &&
			d.MayRegister(reference) && lookalike.ValidateNewName(reference.Field, reference.Name) == nil {
			names, additions[reference.Name] = append(names, reference.Name), reference
		}
	}
	// The look-ups follow the additions, whose order decides between look-alikes.
	for _, name := range uncachedNames {
		if _, isNew := additions[name]; !isNew {
			names = append(names, name)
		}
	}
	var matches map[string]Match
	var registryError *pb.Error
	if len(names) > 0 {
		matches, registryError = d.MatchNames(ctx, names, additions)
		if registryError != nil {
			// A name with an account is a member, so known members need no registry, even on a new gateway.
			d.cacheAccountNames(ctx)
			_ = d.cacheNotedMembers(ctx, names) // Any ledger's note suffices.
		} else {
			d.markRemovedPayees(ctx, references, additions, matches)
		}
	}
	return func(reference Reference) *pb.Error {
		match := matches[reference.Name]
		mayBeRemoved := match.isRemoved || registryError != nil && d.Cache.HasRemoval(reference.Name)
		switch {
		case !isUncached[reference.Name] || match.Member == reference.Name || reference.NeedsAccount && !mayBeRemoved:
			return nil
		case match.isContended:
			return pb.NewError(apierror.Unavailable,
				"%s=%+q or a look-alike is being removed, or a concurrent deposit to another name has its request_id",
				reference.Field, reference.Name)
		case registryError == nil:
			reference.MayRegister = reference.MayRegister && !match.isRemoved
			return d.ExplainNonMember(reference, match)
		case !reference.isAddition && d.Cache.HasNames(reference.Name):
			return nil
		}
		return pb.NewError(apierror.EnsureRetryable(registryError).Code, "look up %s=%+q in the member registry: %s",
			reference.Field, reference.Name, registryError.Message)
	}
}

// MayRegister reports whether the use of reference makes its name a member.
func (d *Directory) MayRegister(reference Reference) bool {
	return reference.MayRegister || reference.IsOperatorPost && d.postsAddMembers
}

// Match is the registry's answer for a name.
type Match struct {
	// Member is the name itself if it is a member, else the member that it looks like, else "".
	Member    string
	isRemoved bool
	// isContended is true for one of pb.RegistryResult.contended_names.
	isContended bool
	// hasCapacity is true if the registry had fewer than registry.MaxMembers names after the addition, and isFull if it
	// had that many. Both are false after a look-up.
	hasCapacity, isFull bool
	// isSkipped is true if the registry has ignored the addition, because its call had finished.
	isSkipped bool
	// removalSequence is that of the answer, if isRemoved.
	removalSequence uint64
}

func newMemberName(name string) *pb.MemberName {
	keys := lookalike.GetKeys(name)
	for index, key := range keys {
		// Normalization can make a key 11 times as long as its name.
		if len(key) > maxLookalikeKeyBytes {
			keys[index] = fmt.Sprintf("\x00%x", sha256.Sum256([]byte(key)))
			// Stored members may have only the first digest.
			if digest, canMatch := lookalike.DigestKeepingWildcards(key); canMatch && !slices.Contains(keys, digest) {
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
func (d *Directory) buildMemberNames(ctx context.Context, names []string) ([]*pb.MemberName, *pb.Error) {
	release, err := d.keySlots.AcquireSlot(ctx, access.GetCaller(ctx).GetShareKey())
	if err != nil {
		return nil, d.Host.ConvertError(err)
	}
	defer release()
	members := make([]*pb.MemberName, len(names))
	for index, name := range names {
		if err := ctx.Err(); err != nil {
			return nil, d.Host.ConvertError(err)
		}
		members[index] = newMemberName(name)
	}
	return members, nil
}

// requireImport fails unless the registry holds the names of every ledger's accounts.
func (d *Directory) requireImport(ctx context.Context) *pb.Error {
	if !d.isImported.Load() {
		d.importAccountNames(ctx)
		if !d.isImported.Load() {
			return pb.NewError(apierror.Unavailable, "the registry needs %s, and each ledger once, to answer", d.Host.Name)
		}
	}
	return nil
}

// MatchNames registers those of names that are in additions, and looks up the others. It caches the members.
func (d *Directory) MatchNames(
	ctx context.Context, names []string, additions map[string]Reference,
) (map[string]Match, *pb.Error) {
	if err := d.requireImport(ctx); err != nil {
		return nil, err
	}
	matches := make(map[string]Match, len(names))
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

func (d *Directory) matchPage(
	ctx context.Context, members []*pb.MemberName, additions map[string]Reference,
) (map[string]Match, *pb.Error) {
	action := access.NewActionTemplate(ctx)
	var newNames, lookupNames []*pb.MemberName
	var callKey string
	names := make([]string, len(members))
	for index, member := range members {
		names[index] = member.Name
		if addition, isNew := additions[member.Name]; isNew {
			member.RequestKey = addition.RequestKey
			member.ListsAddition = addition.isAddition || addition.ListsAddition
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
	ctx, cancel := context.WithTimeout(ctx, RegistryTimeout)
	defer cancel()
	var registered, found *pb.RegistryResult
	var err *pb.Error
	if len(newNames) > 0 {
		if err := d.checkShortage(ctx, newNames); err != nil {
			return nil, err
		}
		kind := &pb.RegistryCommand_RegisterMembers{RegisterMembers: &pb.MemberNames{Names: newNames}}
		registered, err = d.ExecuteCommand(ctx, &pb.RegistryCommand{Kind: kind, Action: action, CallKey: callKey})
	}
	if len(lookupNames) > 0 && err == nil {
		kind := &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{Names: lookupNames}}
		found, err = d.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: kind})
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
			d.Host.Name, len(answers), len(names))
	}
	matches := make(map[string]Match, len(names))
	for index, name := range slices.Concat(newNames, lookupNames) {
		matches[name.Name] = Match{
			Member: answers[index], isSkipped: registered.GetIsCallFinished(),
			hasCapacity: registered != nil && registered.MemberCount < registry.MaxMembers,
			isFull:      registered.GetMemberCount() >= registry.MaxMembers,
		}
	}
	for _, name := range slices.Concat(registered.GetRemovedNames(), found.GetRemovedNames()) {
		matches[name] = Match{
			Member: matches[name].Member, isRemoved: true, removalSequence: cmp.Or(registered, found).RemovalSequence,
		}
	}
	for _, name := range registered.GetContendedNames() {
		matches[name] = Match{isContended: true}
	}
	d.Cache.addNames(registered.GetRemovalSequence(), registered.GetMatches()...)
	d.Cache.addNames(found.GetRemovalSequence(), found.GetMatches()...)
	// A deposit opens an account, which shows that a name is a member until the first removal of any name.
	getsAccount := func(name string) bool { return additions[name].RequestKey != "" && registered.RemovalSequence == 0 }
	d.replicateMembership(ctx, registered.GetRemovalSequence(), slices.DeleteFunc(registered.GetMatches(), getsAccount))
	return matches, nil
}

// checkShortage refuses names during a shortage, unless the registry matches each with a member, and so would add none.
func (d *Directory) checkShortage(ctx context.Context, names []*pb.MemberName) *pb.Error {
	cause := d.groups.GetShortageCause(0).Description
	if cause == "" {
		return nil
	}
	found, err := d.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{Names: names}}})
	if err == nil && slices.Contains(found.Matches, "") {
		err = pb.NewError(apierror.Overloaded, "%s: the network takes no new members during a shortage", cause)
	}
	return err
}

// ExplainNonMember returns the error of reference, given the registry's answer.
func (d *Directory) ExplainNonMember(reference Reference, match Match) *pb.Error {
	switch {
	case match.Member != "":
		return pb.NewError(apierror.InvalidArgument, "%s=%+q is a look-alike of the member %+q; use the member's exact name",
			reference.Field, reference.Name, match.Member)
	case reference.IsOperatorPost && !d.postsAddMembers:
		return pb.NewError(apierror.NotFound,
			`%s=%+q is not a member of the network; "participant add", "participant import" or AddMember adds one`,
			reference.Field, reference.Name)
	case !d.MayRegister(reference):
		return pb.NewError(apierror.NotFound, "%s=%+q is not a member of the network", reference.Field, reference.Name)
	}
	if err := lookalike.ValidateNewName(reference.Field, reference.Name); err != nil {
		return err
	}
	if match.hasCapacity {
		return lookalike.NewWildcardLimitError(reference.Field, reference.Name)
	}
	return newMemberLimitError(reference, match, d.Host.Client.GetVersion())
}

// newMemberLimitError is final from machine.VersionFinalLimits on. A ledger stores a final error as the verdict of a write,
// and one of release 0.4.0 does not know its code.
func newMemberLimitError(reference Reference, match Match, version uint8) *pb.Error {
	code := apierror.Overloaded
	if match.isFull && version >= machine.VersionFinalLimits {
		code = pb.ErrorCode_ERROR_CODE_LIMIT_REACHED
	}
	return pb.NewError(code, "the network has its maximum of %d members and cannot add %s=%+q",
		registry.MaxMembers, reference.Field, reference.Name)
}

// runSharedCall starts call unless one with key is running, and waits for it for at most RegistryTimeout.
func (d *Directory) runSharedCall(ctx context.Context, key string, call func(context.Context)) {
	done := d.sharedCalls.DoChan(key, func() (any, error) {
		// Other requests share the call, and each of its steps has a timeout.
		call(context.WithoutCancel(ctx))
		return nil, nil
	})
	select {
	case <-done:
	case <-time.After(RegistryTimeout):
	case <-ctx.Done():
	}
}

// ExecuteCommand sends command to the registry, and waits for its result until ctx ends.
func (d *Directory) ExecuteCommand(
	ctx context.Context, command *pb.RegistryCommand,
) (*pb.RegistryResult, *pb.Error) {
	if ctx.Err() != nil {
		return nil, d.Host.ConvertError(ctx.Err())
	}
	if d.Host.Client.GetVersion() >= machine.VersionLookalikeRules {
		command.LookalikeRulesVersion = lookalikeRulesVersion
	}
	// High priority, so that a backlog of cycles does not delay new members.
	reply, err := d.Host.Client.Execute(ctx, registry.EncodeRequest(command), replica.PriorityHigh)
	return d.decodeResult(reply, err)
}

// ExecuteQuery performs a linearizable read of the registry within RegistryTimeout.
func (d *Directory) ExecuteQuery(ctx context.Context, query *pb.RegistryQuery) (*pb.RegistryResult, *pb.Error) {
	ctx, cancel := context.WithTimeout(ctx, RegistryTimeout)
	defer cancel()
	reply, err := d.Host.Client.Query(ctx, registry.EncodeRequest(query), replica.Linearizable)
	return d.decodeResult(reply, err)
}

func (d *Directory) decodeResult(reply []byte, replyError error) (*pb.RegistryResult, *pb.Error) {
	result := &pb.RegistryResult{}
	if err := d.Host.DecodeReply(reply, replyError, result); err != nil {
		return nil, err
	}
	return result, result.Error
}

func newAddition(name string) Reference {
	return Reference{Field: "participant", Name: name, MayRegister: true, isAddition: true}
}

// PreviewMembers is ResolveMembers that registers no name.
func (d *Directory) PreviewMembers(ctx context.Context, references []Reference) func(Reference) *pb.Error {
	lookups := make([]Reference, len(references))
	for index, reference := range references {
		lookups[index] = Reference{Field: reference.Field, Name: reference.Name}
	}
	checkMember := d.ResolveMembers(ctx, lookups)
	return func(reference Reference) *pb.Error {
		err := checkMember(Reference{Field: reference.Field, Name: reference.Name})
		// A member's own token does not undo its removal.
		reference.MayRegister = reference.MayRegister && !d.Cache.HasRemoval(reference.Name)
		if err.GetCode() == apierror.NotFound && d.MayRegister(reference) {
			return lookalike.ValidateNewName(reference.Field, reference.Name)
		} else if err.GetCode() == apierror.NotFound {
			return d.ExplainNonMember(reference, Match{})
		}
		return err
	}
}

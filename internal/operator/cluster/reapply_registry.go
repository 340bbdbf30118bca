package cluster

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// appliedMembersFileName lists, in a restored cluster's directory, the lost changes of members that are done. They have
// no request IDs, and a later run must not undo what an operator has changed since.
const appliedMembersFileName = "reapplied-members.json"

// The keys of appliedMembersFileName.
const (
	addMemberKind    = registry.AddMemberKind
	removeMemberKind = registry.RemoveMemberKind
)

func (a *Access) getAppliedMembersPath() string {
	return filepath.Join(a.layout.getDirectory(), appliedMembersFileName)
}

// appliedKeyPrefix starts the call keys that repeat appliedMembersFileName for the other copies of the directory.
const appliedKeyPrefix = "reapply/"

func (a *Access) buildAppliedKey(kind, name string) string {
	return appliedKeyPrefix + a.Config.ID + "/" + kind + "/" + name
}

// loadAppliedMembers returns the changes that appliedMembersFileName or the registry's callKeys record.
func (a *Access) loadAppliedMembers(callKeys []string) (map[string][]string, error) {
	appliedByKind := map[string][]string{}
	if err := loadJSON(a.getAppliedMembersPath(), &appliedByKind); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, kind := range []string{addMemberKind, removeMemberKind} {
		var names []string
		for _, key := range callKeys {
			if name, isOfKind := strings.CutPrefix(key, a.buildAppliedKey(kind, "")); isOfKind {
				names = append(names, name)
			}
		}
		if len(names) > 0 {
			appliedByKind[kind] = append(appliedByKind[kind], subtractNames(names, appliedByKind[kind])...)
		}
	}
	return appliedByKind, nil
}

// memberChange adds or removes names through a gateway, and returns the rejections by name.
type memberChange func(ctx context.Context, api *client.Client, names []string) (map[string]*pb.Error, error)

// reapplyRegistry follows the ledgers' writes, which may have emptied a removed member's accounts.
// Removals come first, because an added name may look like a removed one. path is that of loss.json.
func (a *Access) reapplyRegistry(
	ctx context.Context, loss registryLoss, path string, ledgers []*ledgerReapplication, isDryRun bool,
	result *ReapplyResult,
) error {
	members, err := a.listMembers(ctx)
	if err != nil {
		return err
	}
	appliedByKind, err := a.loadAppliedMembers(members.callKeys)
	if err != nil {
		return err
	}
	a.addRepeatedChanges(appliedByKind, loss.CallKeys, members.callKeys)
	present := members.listNames()
	clientConfig, err := a.NewClientConfig()
	if err != nil {
		return err
	}
	api, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer api.Close()
	// remaining has the members after the removals of a dry run.
	var remaining []string
	steps := []struct {
		kind                    string
		lostNames, pendingNames []string
		apply                   memberChange
		predictRejections       func(names []string) map[string]*pb.Error
	}{
		{
			kind: removeMemberKind, lostNames: loss.RemovedMembers, pendingNames: loss.RemovedMembers,
			apply: func(ctx context.Context, api *client.Client, names []string) (map[string]*pb.Error, error) {
				return a.removeLostMembers(ctx, api, names, present)
			},
			predictRejections: func(names []string) map[string]*pb.Error {
				rejections := predictRemovalErrors(ledgers)
				keptNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return rejections[name] == nil })
				remaining = append(subtractNames(present, names), keptNames...)
				return rejections
			},
		},
		{
			kind: addMemberKind, lostNames: loss.AddedMembers, apply: addMembers,
			pendingNames: subtractNames(loss.AddedMembers, present),
			predictRejections: func(names []string) map[string]*pb.Error {
				return predictAdditionErrors(names, remaining)
			},
		},
	}
	rejectionsByKind := map[string]map[string]*pb.Error{}
	for _, step := range steps {
		step.pendingNames = subtractNames(step.pendingNames, appliedByKind[step.kind])
		var rejections map[string]*pb.Error
		if isDryRun {
			rejections = step.predictRejections(step.pendingNames)
		} else {
			rejections, err = step.apply(ctx, api, step.pendingNames)
			if err != nil {
				return err
			}
			applied := subtractNames(step.lostNames, slices.Collect(maps.Keys(rejections)))
			applied = append(applied, subtractNames(loss.SupersededByKind[step.kind], step.lostNames)...)
			earlier := appliedByKind[step.kind]
			appliedByKind[step.kind] = append(earlier, subtractNames(applied, earlier)...)
			if err := saveJSON(a.getAppliedMembersPath(), appliedByKind); err != nil {
				return err
			}
			var appliedKeys []string
			for _, name := range applied {
				appliedKeys = append(appliedKeys, a.buildAppliedKey(step.kind, name))
			}
			if err := a.finishCalls(ctx, subtractNames(appliedKeys, members.callKeys)); err != nil {
				return err
			}
		}
		rejectionsByKind[step.kind] = rejections
		write := RejectedWrite{File: path, Kind: step.kind}
		for range len(step.lostNames) - len(step.pendingNames) {
			result.addResult(write, true, nil)
		}
		for _, name := range step.pendingNames {
			result.addResult(write, false, rejections[name])
		}
	}
	if isDryRun {
		return nil
	}
	callKeys := omitRejectedCalls(loss.CallKeys, rejectionsByKind)
	for _, key := range subtractNames(loss.CallKeys, slices.Concat(callKeys, members.callKeys)) {
		callKeys = append(callKeys, a.buildAppliedKey(rejectedCallKind, key))
	}
	return a.finishCalls(ctx, subtractNames(callKeys, members.callKeys))
}

// predictRemovalErrors returns the first error, by name, of the simulated ledgers.
func predictRemovalErrors(ledgers []*ledgerReapplication) map[string]*pb.Error {
	rejections := map[string]*pb.Error{}
	for _, simulated := range ledgers {
		for name, rejection := range simulated.removalErrors {
			rejections[name] = cmp.Or(rejections[name], rejection)
		}
	}
	return rejections
}

// predictAdditionErrors returns an error for each of names that looks like one of members, or like an earlier addition.
func predictAdditionErrors(names, members []string) map[string]*pb.Error {
	rejections, membersByKey := map[string]*pb.Error{}, map[string]string{}
	var wildcardIndex lookalike.WildcardIndex
	for index, name := range slices.Concat(members, names) {
		ownKeys := lookalike.GetKeys(name)
		keys := wildcardIndex.ExpandKeys(ownKeys)
		keyIndex := slices.IndexFunc(keys, func(key string) bool { return membersByKey[key] != "" })
		if index >= len(members) && keyIndex >= 0 {
			rejections[name] = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"participant=%q looks like the member %q", name, membersByKey[keys[keyIndex]])
			continue
		}
		if index >= len(members) && wildcardIndex.ExceedsLimit(ownKeys) {
			rejections[name] = lookalike.NewWildcardLimitError("participant", name)
			continue
		}
		for _, key := range ownKeys {
			membersByKey[key] = name
			wildcardIndex.AddKey(key)
		}
	}
	return rejections
}

// removeLostMembers also adds and removes each of names that is not present. Without the record of its removal, the
// next restore would take its accounts for a member's. Two such names may look alike, so each is handled by itself.
func (a *Access) removeLostMembers(
	ctx context.Context, api *client.Client, names, present []string,
) (map[string]*pb.Error, error) {
	absent := subtractNames(names, present)
	rejections, err := removeMembers(ctx, api, subtractNames(names, absent))
	if err != nil {
		return nil, err
	}
	for name := range slices.Chunk(absent, 1) {
		rejected, err := addMembers(ctx, api, name)
		if len(rejected) > 0 {
			// It looks like a member's name, which only an import permits.
			err = a.importMember(ctx, name[0])
		}
		if err == nil {
			rejected, err = removeMembers(ctx, api, name)
		}
		if err != nil {
			return nil, err
		}
		maps.Copy(rejections, rejected)
	}
	return rejections, nil
}

// importMember registers name without its look-alike keys. A later addition of name supplies them.
func (a *Access) importMember(ctx context.Context, name string) error {
	shard := a.NewGroupClient(config.RoleCoordinator, registry.HostShard)
	defer shard.Close()
	kind := &pb.RegistryCommand_ImportMembers{ImportMembers: &pb.MemberNames{Names: []*pb.MemberName{{Name: name}}}}
	return executeRegistryCommand(ctx, shard, &pb.RegistryCommand{Kind: kind})
}

func executeRegistryCommand(ctx context.Context, shard *replica.Client, command *pb.RegistryCommand) error {
	reply, err := shard.Execute(ctx, registry.EncodeRequest(command), replica.PriorityHigh)
	var result pb.RegistryResult
	if err == nil {
		err = result.UnmarshalVT(reply)
	}
	if err == nil && result.Error != nil {
		return result.Error
	}
	return err
}

func removeMembers(ctx context.Context, api *client.Client, names []string) (map[string]*pb.Error, error) {
	rejections := map[string]*pb.Error{}
	for _, name := range names {
		_, err := api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: name})
		if rejection := client.GetError(err); rejection.GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
			rejections[name] = rejection
		} else if err != nil {
			return nil, err
		}
	}
	return rejections, nil
}

func addMembers(ctx context.Context, api *client.Client, names []string) (map[string]*pb.Error, error) {
	rejections := map[string]*pb.Error{}
	for batch := range slices.Chunk(names, reapplyBatchSize) {
		response, err := api.AddMembers(ctx, &pb.AddMembersRequest{Participants: batch})
		if err != nil {
			return nil, err
		}
		for _, rejection := range response.Rejections {
			rejections[batch[rejection.Index]] = rejection.Error
		}
	}
	return rejections, nil
}

package cluster

import (
	"context"
	"slices"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// memberChange adds or removes names through a gateway, and returns the rejections by name.
type memberChange func(ctx context.Context, api *client.Client, names []string) (map[string]*pb.Error, error)

// reapplyRegistry follows the ledgers' writes, which may have emptied a removed member's accounts.
// Removals come first, because an added name may look like a removed one. path is that of loss.json.
func (a *Access) reapplyRegistry(
	ctx context.Context, loss registryLoss, path string, isDryRun bool, result *ReapplyResult,
) error {
	members, err := a.listMembers(ctx)
	if err != nil {
		return err
	}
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
	steps := []struct {
		kind                    string
		lostNames, pendingNames []string
		apply                   memberChange
	}{
		{
			kind: "remove_member", lostNames: loss.RemovedMembers, apply: removeMembers,
			pendingNames: subtractNames(loss.RemovedMembers, subtractNames(loss.RemovedMembers, present)),
		},
		{
			kind: "add_member", lostNames: loss.AddedMembers, apply: addMembers,
			pendingNames: subtractNames(loss.AddedMembers, present),
		},
	}
	for _, step := range steps {
		var rejections map[string]*pb.Error
		if !isDryRun {
			rejections, err = step.apply(ctx, api, step.pendingNames)
			if err != nil {
				return err
			}
		}
		write := RejectedWrite{File: path, Kind: step.kind}
		for range len(step.lostNames) - len(step.pendingNames) {
			result.addResult(write, true, nil)
		}
		for _, name := range step.pendingNames {
			result.addResult(write, false, rejections[name])
		}
	}
	return nil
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

package cluster

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The request IDs of finished member calls are call keys in the registry. Those of revocations are entries among the
// ledgers' revocations, which only a gateway writes, so a restored cluster gets them as call keys too.

const maxConcurrentCallRecords = 64

// rejectedCallKind is the kind, for buildAppliedKey, of a call key that was unused when a run rejected its change.
const rejectedCallKind = "rejected_call"

// readCallKeys returns no key of a registry whose release predates them.
func readCallKeys(executeQuery func(query []byte) ([]byte, error)) (callKeys []string, _ error) {
	for kind := new(pb.RegistryQuery_FinishedCallsAfter); ; kind.FinishedCallsAfter = callKeys[len(callKeys)-1] {
		answer, err := executeQuery(registry.EncodeRequest(&pb.RegistryQuery{Kind: kind}))
		var page pb.RegistryResult
		if err == nil {
			err = page.UnmarshalVT(answer)
		}
		if page.Error != nil && page.Error.Code != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
			return nil, page.Error
		}
		if err != nil || len(page.CallKeys) == 0 {
			return callKeys, err
		}
		callKeys = append(callKeys, page.CallKeys...)
	}
}

// finishCalls records callKeys in the registry.
func (a *Access) finishCalls(ctx context.Context, callKeys []string) error {
	shard := a.NewGroupClient(config.RoleCoordinator, registry.HostShard)
	defer shard.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCallRecords)
	for _, key := range callKeys {
		group.Go(func() error {
			return executeRegistryCommand(ctx, shard, &pb.RegistryCommand{Kind: &pb.RegistryCommand_FinishCall{FinishCall: key}})
		})
	}
	return group.Wait()
}

// omitRejectedCalls returns callKeys without the calls whose change is among rejectionsByKind, which is keyed by kind
// and then by name. Their repetition must apply.
func omitRejectedCalls(callKeys []string, rejectionsByKind map[string]map[string]*pb.Error) []string {
	var omitted []string
	for _, key := range callKeys {
		if subject, isSubject := registry.ParseCallSubject(key); isSubject && rejectionsByKind[subject.Kind][subject.Name] != nil {
			omitted = append(omitted, subject.CallKey)
		}
	}
	return subtractNames(callKeys, omitted)
}

// addRepeatedChanges adds to appliedByKind each change that an earlier run has rejected and its client has repeated
// since. lostKeys are the report's call keys, and storedKeys the registry's.
func (a *Access) addRepeatedChanges(appliedByKind map[string][]string, lostKeys, storedKeys []string) {
	isStored := make(map[string]bool, len(storedKeys))
	for _, key := range storedKeys {
		isStored[key] = true
	}
	for _, key := range lostKeys {
		subject, isSubject := registry.ParseCallSubject(key)
		isRepeated := isSubject && isStored[subject.CallKey] && isStored[a.buildAppliedKey(rejectedCallKind, subject.CallKey)]
		if isRepeated && !slices.Contains(appliedByKind[subject.Kind], subject.Name) {
			appliedByKind[subject.Kind] = append(appliedByKind[subject.Kind], subject.Name)
		}
	}
}

func visitRevocations(ctx context.Context, group *replica.Client, visit func(*pb.RevokedToken)) error {
	for query := (&pb.LedgerStatusQuery{AfterRevocationSequence: new(uint64)}); ; {
		answer, err := group.QueryLinearizable(ctx, pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: query}}))
		var result pb.LedgerQueryResult
		if err == nil {
			err = result.UnmarshalVT(answer)
		}
		if result.Error != nil {
			return result.Error
		}
		page := result.GetStatus().GetRevokedTokens()
		for _, entry := range page {
			visit(entry)
			query.AfterRevocationSequence = &entry.Sequence
		}
		if err != nil || len(page) == 0 || *query.AfterRevocationSequence >= result.Status.RevocationSequence {
			return err
		}
	}
}

package cluster

import (
	"context"
	"io"
	"os"
	"slices"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// registryLoss is the difference between the previous cluster's members and the backup's.
type registryLoss struct {
	AddedMembers []string `json:"added_members"`
}

func (a *Access) measureRegistryLoss(ctx context.Context, backup *Backup, directory string, report *lossReport) error {
	kept, err := backup.listMembers(directory)
	if err != nil {
		return err
	}
	previous, err := a.listMembers(ctx)
	if err != nil {
		report.UnreadRegistry = err.Error()
		slices.Sort(report.openedNames)
		previous = slices.Concat(kept, slices.Compact(report.openedNames))
	}
	report.Registry.AddedMembers = subtractNames(previous, kept)
	report.OtherChangeCount += len(report.Registry.AddedMembers)
	return ctx.Err()
}

// subtractNames returns the names that are not in excluded, in their order.
func subtractNames(names, excluded []string) []string {
	isExcluded := make(map[string]bool, len(excluded))
	for _, name := range excluded {
		isExcluded[name] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isExcluded[name] })
}

func (a *Access) listMembers(ctx context.Context) ([]string, error) {
	shard := a.NewGroupClient(config.RoleCoordinator, registry.HostShard)
	defer shard.Close()
	return readMembers(func(query []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
		defer cancel()
		return shard.QueryLinearizable(ctx, query)
	})
}

// skippedMachine stands for the coordinator in a snapshot of which only the registry is read.
type skippedMachine struct{ machine.StateMachine }

func (skippedMachine) Restore(reader io.Reader) error {
	_, err := io.Copy(io.Discard, reader)
	return err
}

func (b *Backup) listMembers(temporaryDirectory string) (names []string, err error) {
	// Format 1 had no registry.
	if b.Version == 1 {
		return nil, nil
	}
	entry := b.Groups[b.Settings.LedgerCount+registry.HostShard-1]
	file, err := os.Open(entry.getPath(b.directory))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	host := registry.NewHost(skippedMachine{})
	err = withSnapshotCopy(file, entry.Group, temporaryDirectory, host, func(copied snapshotCopy) (err error) {
		names, err = readMembers(func(query []byte) ([]byte, error) {
			return host.Query(machine.Request{Caller: machine.RoleAdmin,
				Payload: query})(copied.store.History.GetReader())
		})
		return err
	})
	return names, err
}

func readMembers(executeQuery func(query []byte) ([]byte, error)) (names []string, err error) {
	for {
		query := &pb.RegistryQuery{Kind: &pb.RegistryQuery_MembersFromIndex{MembersFromIndex: uint32(len(names))}}
		answer, err := executeQuery(registry.EncodeRequest(query))
		if err != nil {
			return nil, err
		}
		var page pb.RegistryResult
		if err := page.UnmarshalVT(answer); err != nil {
			return nil, err
		}
		if page.Error != nil {
			return nil, page.Error
		}
		if names = append(names, page.Members...); len(names) >= int(page.MemberCount) {
			// A removed member keeps its index, with an empty name.
			return subtractNames(names, []string{""}), nil
		}
	}
}

// reapplyRegistry uses a gateway, which computes the keys of look-alike names. path is that of loss.json.
func (a *Access) reapplyRegistry(
	ctx context.Context, loss registryLoss, path string, isDryRun bool, result *ReapplyResult,
) error {
	present, err := a.listMembers(ctx)
	if err != nil {
		return err
	}
	clientConfig, err := a.NewClientConfig()
	if err != nil {
		return err
	}
	api, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer api.Close()
	missing, rejections := subtractNames(loss.AddedMembers, present), map[string]*pb.Error{}
	for names := range slices.Chunk(missing, reapplyBatchSize) {
		if isDryRun {
			break
		}
		response, err := api.AddMembers(ctx, &pb.AddMembersRequest{Participants: names})
		if err != nil {
			return err
		}
		for _, rejection := range response.Rejections {
			rejections[names[rejection.Index]] = rejection.Error
		}
	}
	result.addRegistryResults(RejectedWrite{File: path, Kind: "add_member"}, len(loss.AddedMembers), missing,
		rejections)
	return nil
}

// addRegistryResults counts lostCount changes, of which those for changedNames were still to be made.
func (r *ReapplyResult) addRegistryResults(
	write RejectedWrite, lostCount int, changedNames []string, rejections map[string]*pb.Error,
) {
	for range lostCount - len(changedNames) {
		r.addResult(write, true, nil)
	}
	for _, name := range changedNames {
		r.addResult(write, false, rejections[name])
	}
}

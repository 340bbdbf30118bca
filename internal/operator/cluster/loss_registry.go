package cluster

import (
	"context"
	"io"
	"os"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// registryLoss is the difference between the previous cluster's members and the backup's.
type registryLoss struct {
	AddedMembers   []string `json:"added_members"`
	RemovedMembers []string `json:"removed_members"`
}

func (a *Access) measureRegistryLoss(ctx context.Context, backup *Backup, directory string, report *lossReport) error {
	kept, err := backup.listMembers(directory)
	if err != nil {
		return err
	}
	// A restored cluster takes the name of any account for a member, also that of one that was added and removed.
	slices.Sort(report.openedNames)
	known := slices.Concat(kept, subtractNames(slices.Compact(report.openedNames), kept))
	previous, err := a.listMembers(ctx)
	if err != nil {
		report.UnreadRegistry, previous = err.Error(), known
	}
	report.Registry = registryLoss{
		AddedMembers: subtractNames(previous, kept), RemovedMembers: subtractNames(known, previous),
	}
	report.OtherChangeCount += len(report.Registry.AddedMembers) + len(report.Registry.RemovedMembers)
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
		names = append(names, page.Members...)
		if len(names) >= int(page.MemberCount) {
			// A removed member keeps its index, with an empty name.
			return subtractNames(names, []string{""}), nil
		}
	}
}

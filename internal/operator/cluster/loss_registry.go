package cluster

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// registryLoss is the difference between the previous cluster's members and the backup's.
type registryLoss struct {
	AddedMembers   []string `json:"added_members"`
	RemovedMembers []string `json:"removed_members"`
	// SupersededByKind has the changes of earlier reports that the previous cluster, a restored one, had applied.
	SupersededByKind map[string][]string `json:"superseded_by_kind,omitempty"`
	// CallKeys identifies the member calls that have finished since the backup, and the finished revocations.
	CallKeys []string `json:"call_keys,omitempty"`
}

// supersedeChanges makes the report decide on the names in appliedByKind, whether an earlier report runs before or
// after it. It adds the reversal of each such change that members, the previous cluster's, no longer reflect.
func (l *registryLoss) supersedeChanges(appliedByKind map[string][]string, members []string) {
	added, removed := appliedByKind[addMemberKind], appliedByKind[removeMemberKind]
	returned := subtractNames(removed, subtractNames(removed, members))
	l.AddedMembers = append(l.AddedMembers, subtractNames(returned, l.AddedMembers)...)
	l.RemovedMembers = append(l.RemovedMembers, subtractNames(subtractNames(added, members), l.RemovedMembers)...)
	l.SupersededByKind = appliedByKind
}

// memberList is the content of a registry.
type memberList struct {
	// names is in registration order. A removed member keeps its index, with an empty name.
	names           []string
	removalSequence uint64
	callKeys        []string
}

func (m memberList) listNames() []string { return subtractNames(m.names, []string{""}) }

// checkDescent fails unless additions and removals can have turned earlier into m.
func (m memberList) checkDescent(earlier memberList) error {
	isDescendant, minSequence := len(m.names) >= len(earlier.names), earlier.removalSequence
	for index := 0; isDescendant && index < len(earlier.names); index++ {
		switch name, earlierName := m.names[index], earlier.names[index]; {
		case name == earlierName || earlierName == "":
		case name == "":
			minSequence++
		default:
			isDescendant = false
		}
	}
	if isDescendant && m.removalSequence >= minSequence {
		return nil
	}
	return fmt.Errorf("the registry, with member_count=%d and removal_sequence=%d, does not continue the backup's, "+
		"with %d and %d: it has lost its data", len(m.names), m.removalSequence, len(earlier.names),
		earlier.removalSequence)
}

func (a *Access) measureRegistryLoss(ctx context.Context, backup *Backup, directory string, report *lossReport) error {
	stored, err := backup.listMembers(directory)
	if err != nil {
		return err
	}
	kept := stored.listNames()
	// A restored cluster takes the name of any account for a member, also that of one that was added and removed.
	slices.Sort(report.openedNames)
	opened := subtractNames(slices.Compact(report.openedNames), kept)
	entries, err := a.readRevocationEntries(ctx, report, stored.removalSequence)
	if err != nil {
		return err
	}
	surviving, err := a.listMembers(ctx)
	if err == nil {
		err = surviving.checkDescent(stored)
	} else {
		// An accepted loss reuses sequences, so only the registry can show that no addition has followed a removal.
		clear(entries.removalSequences)
	}
	previous := surviving.listNames()
	for _, name := range previous {
		delete(entries.removalSequences, name)
	}
	if err != nil {
		previous = slices.Clone(kept)
	} else {
		err = a.checkRegistryLoss(ctx, backup)
	}
	if err != nil {
		if err := a.deleteUndoneRemovals(ctx, report, entries); err != nil {
			return err
		}
		// The registry may have lost the addition of a name with an account.
		previous = append(previous, subtractNames(opened, slices.Concat(previous, entries.listRemovedNames()))...)
	}
	// The key of an addition stops its repetition only for a name that the registry has as removed.
	known := slices.Concat(kept, opened)
	known = append(known, subtractNames(entries.listRemovedNames(), known)...)
	report.Registry = registryLoss{
		AddedMembers: subtractNames(previous, kept), RemovedMembers: subtractNames(known, previous),
		CallKeys: slices.DeleteFunc(subtractNames(surviving.callKeys, stored.callKeys), func(key string) bool {
			return strings.HasPrefix(key, appliedKeyPrefix)
		}),
	}
	if err != nil {
		report.UnreadRegistry = err.Error()
	} else if backup.ClusterID != a.Config.ID {
		applied, err := a.loadAppliedMembers(surviving.callKeys)
		if err != nil {
			return err
		}
		report.Registry.supersedeChanges(applied, previous)
	}
	report.OtherChangeCount += len(report.Registry.AddedMembers) + len(report.Registry.RemovedMembers)
	report.Registry.CallKeys = append(report.Registry.CallKeys, slices.Sorted(maps.Keys(entries.callKeys))...)
	return ctx.Err()
}

// checkRegistryLoss is checkAcceptedLoss for the registry's shard.
func (a *Access) checkRegistryLoss(ctx context.Context, backup *Backup) error {
	position, err := backup.readGroupPosition(config.NodeID{Role: config.RoleCoordinator, Group: registry.HostShard})
	if err != nil {
		return err
	}
	shard := a.NewGroupClient(config.RoleCoordinator, registry.HostShard)
	defer shard.Close()
	return position.checkAcceptedLoss(ctx, shard)
}

// subtractNames returns the names that are not in excluded, in their order.
func subtractNames(names, excluded []string) []string {
	isExcluded := make(map[string]bool, len(excluded))
	for _, name := range excluded {
		isExcluded[name] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isExcluded[name] })
}

func (a *Access) listMembers(ctx context.Context) (members memberList, err error) {
	read := func(ctx context.Context, shard *replica.Client) (err error) {
		members, err = readMembers(func(query []byte) ([]byte, error) { return shard.QueryLinearizable(ctx, query) })
		return err
	}
	err = a.readWhileAnswering(ctx, config.RoleCoordinator, registry.HostShard, read)
	return members, err
}

// skippedMachine stands for the coordinator in a snapshot of which only the registry is read.
type skippedMachine struct{ machine.StateMachine }

func (skippedMachine) Restore(reader io.Reader) error {
	_, err := io.Copy(io.Discard, reader)
	return err
}

func (b *Backup) listMembers(temporaryDirectory string) (members memberList, err error) {
	// Format 1 had no registry.
	if b.Version == 1 {
		return members, nil
	}
	entry := b.Groups[b.Settings.LedgerCount+registry.HostShard-1]
	file, err := os.Open(entry.getPath(b.directory))
	if err != nil {
		return members, err
	}
	defer file.Close()
	host := registry.NewHost(skippedMachine{})
	err = withSnapshotCopy(file, entry.Group, temporaryDirectory, host, func(copied snapshotCopy) (err error) {
		members, err = readMembers(func(query []byte) ([]byte, error) {
			return host.Query(machine.Request{Caller: machine.RoleAdmin,
				Payload: query})(copied.store.History.GetReader())
		})
		return err
	})
	return members, err
}

func readMembers(executeQuery func(query []byte) ([]byte, error)) (members memberList, err error) {
	for {
		kind := &pb.RegistryQuery_MembersFromIndex{MembersFromIndex: uint32(len(members.names))}
		answer, err := executeQuery(registry.EncodeRequest(&pb.RegistryQuery{Kind: kind}))
		if err != nil {
			return members, err
		}
		var page pb.RegistryResult
		if err := page.UnmarshalVT(answer); err != nil {
			return members, err
		}
		if page.Error != nil {
			return members, page.Error
		}
		members = memberList{names: append(members.names, page.Members...), removalSequence: page.RemovalSequence}
		if len(members.names) >= int(page.MemberCount) {
			members.callKeys, err = readCallKeys(executeQuery)
			return members, err
		}
	}
}

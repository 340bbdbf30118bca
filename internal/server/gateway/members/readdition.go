package members

import (
	"context"
	"maps"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A command can reach the registry long after its call has ended. One that adds a removed name therefore says which
// removals its gateway knew of, and undoes no later one.

// addRemovedNames registers those of members that matches has as removed, and updates matches. A member's own token,
// which lasts until the end of its removal, adds none.
func (d *Directory) addRemovedNames(
	ctx context.Context, members []*pb.MemberName, additions map[string]Reference, matches map[string]Match,
) *pb.Error {
	var removedNames []*pb.MemberName
	returns := map[string]Reference{}
	for _, member := range members {
		name := member.Name
		if addition, isNew := additions[name]; isNew && matches[name].isRemoved {
			addition.knownRemovalSequence = new(matches[name].removalSequence)
			removedNames, returns[name] = append(removedNames, member), addition
		}
	}
	if len(removedNames) == 0 || access.NewActionTemplate(ctx) == nil {
		return nil
	}
	added, err := d.matchPage(ctx, removedNames, returns)
	if err != nil {
		// The first command may have added other names.
		return pb.NewError(apierror.Unavailable, "%s", err.Message)
	}
	maps.Copy(matches, added)
	return nil
}

// undoRemoval fails if another call has repeated the removal with removalSequence, and may have confirmed it,
// or if a look-alike has been added since the removal ceased to be pending.
func (d *Directory) undoRemoval(ctx context.Context, name string, removalSequence uint64) *pb.Error {
	addition := newAddition(name)
	addition.knownRemovalSequence = &removalSequence
	matches, err := d.matchPage(ctx, []*pb.MemberName{newMemberName(name)}, map[string]Reference{name: addition})
	switch match := matches[name]; {
	case err != nil || match.Member == name:
		return err
	case match.Member != "":
		return pb.NewError(apierror.Unavailable,
			"participant=%+q is in use, but stays removed while its look-alike %+q is a member", name, match.Member)
	}
	return pb.NewError(apierror.Unavailable, "another call is removing participant=%+q", name)
}

// confirmRemoval lets the look-alikes of name be added, and its tokens be issued. After a failure, the registry permits
// that at a timeout.
func (d *Directory) confirmRemoval(ctx context.Context, name string, removalSequence uint64) {
	ctx, cancel := context.WithTimeout(ctx, RegistryTimeout)
	defer cancel()
	kind := &pb.RegistryCommand_ConfirmRemoval{ConfirmRemoval: name}
	_, _ = d.ExecuteCommand(ctx, &pb.RegistryCommand{Kind: kind, KnownRemovalSequence: &removalSequence})
}

package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func listLookalikeKeys(member *pb.MemberName) []string {
	return append([]string{cmp.Or(member.LookalikeKey, member.Name)}, member.ConfusableKeys...)
}

// lookalikeKeySet holds the look-alike keys of several names.
type lookalikeKeySet struct {
	keys          compact.StringSet
	wildcardIndex swap.WildcardIndex
}

func (s *lookalikeKeySet) addKeys(member *pb.MemberName) {
	for _, key := range listLookalikeKeys(member) {
		if _, isAdded := s.keys.AddString(key); isAdded {
			s.wildcardIndex.AddKey(key)
		}
	}
}

func (s *lookalikeKeySet) hasAnyKey(member *pb.MemberName) bool {
	return slices.ContainsFunc(s.wildcardIndex.ExpandKeys(listLookalikeKeys(member)),
		func(key string) bool { return s.keys.FindString(key) != compact.None })
}

// splitPage divides members into segments in which no name follows a look-alike that is a removed name among additions.
// addRemovedNames adds such a name after the rest of its segment, which then cannot change any result.
func (d *memberDirectory) splitPage(
	ctx context.Context, members []*pb.MemberName, additions map[string]memberReference,
) (segments [][]*pb.MemberName, _ *pb.Error) {
	var candidates []*pb.MemberName
	laterKeys := lookalikeKeySet{}
	for _, member := range slices.Backward(members) {
		if _, isNew := additions[member.Name]; isNew && laterKeys.hasAnyKey(member) {
			candidates = append(candidates, member)
		}
		laterKeys.addKeys(member)
	}
	if len(candidates) == 0 {
		return [][]*pb.MemberName{members}, nil
	}
	matches, err := d.matchPage(ctx, candidates, nil)
	if err != nil {
		return nil, err
	}
	startIndex, removedKeys := 0, lookalikeKeySet{}
	for index, member := range members {
		if removedKeys.hasAnyKey(member) {
			segments, startIndex = append(segments, members[startIndex:index]), index
			removedKeys = lookalikeKeySet{}
		}
		if matches[member.Name].isRemoved {
			removedKeys.addKeys(member)
		}
	}
	return append(segments, members[startIndex:]), nil
}

// markRemovedPayees sets isRemoved in matches for the names with needsAccount whose addition the registry has refused,
// because that refusal omits it. If the look-up fails, each counts as removed: none of them is a member.
func (d *memberDirectory) markRemovedPayees(
	ctx context.Context, references []memberReference, additions map[string]memberReference,
	matches map[string]memberMatch,
) {
	var names []string
	for _, reference := range references {
		_, isNew := additions[reference.name]
		if match := matches[reference.name]; isNew && reference.needsAccount && match.member != reference.name && !match.isRemoved {
			names = append(names, reference.name)
		}
	}
	if len(names) == 0 {
		return
	}
	slices.Sort(names)
	names = slices.Compact(names)
	found, err := d.matchNames(ctx, names, nil)
	for _, name := range names {
		match := matches[name]
		match.isRemoved = err != nil || found[name].isRemoved
		matches[name] = match
	}
}

package members

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func listLookalikeKeys(member *pb.MemberName) []string {
	return append([]string{cmp.Or(member.LookalikeKey, member.Name)}, member.ConfusableKeys...)
}

// lookalikeKeySet holds the look-alike keys of several names.
type lookalikeKeySet struct {
	namesByKey    map[string]string
	wildcardIndex lookalike.WildcardIndex
}

func (s *lookalikeKeySet) addKeys(member *pb.MemberName) {
	if s.namesByKey == nil {
		s.namesByKey = map[string]string{}
	}
	for _, key := range listLookalikeKeys(member) {
		if s.namesByKey[key] == "" {
			s.namesByKey[key] = member.Name
			s.wildcardIndex.AddKey(key)
		}
	}
}

// findLookalike returns an added name that shares a key with member, or "".
func (s *lookalikeKeySet) findLookalike(member *pb.MemberName) string {
	for _, key := range s.wildcardIndex.ExpandKeys(listLookalikeKeys(member)) {
		if name := s.namesByKey[key]; name != "" {
			return name
		}
	}
	return ""
}

// findOrderedReturns returns those additions of removed names that may precede a look-alike in members, each with its
// knownRemovalSequence. addRemovedNames would add them after that look-alike.
func (d *Directory) findOrderedReturns(
	ctx context.Context, members []*pb.MemberName, additions map[string]Reference,
) (map[string]Reference, *pb.Error) {
	var candidates []*pb.MemberName
	var laterKeys lookalikeKeySet
	for _, member := range slices.Backward(members) {
		if _, isNew := additions[member.Name]; isNew &&
			(laterKeys.findLookalike(member) != "" || laterKeys.wildcardIndex.ExceedsLimit(listLookalikeKeys(member))) {
			candidates = append(candidates, member)
		}
		laterKeys.addKeys(member)
	}
	returns := map[string]Reference{}
	if len(candidates) == 0 || access.NewActionTemplate(ctx) == nil {
		return returns, nil
	}
	matches, err := d.matchPage(ctx, candidates, nil)
	for name, match := range matches {
		if addition := additions[name]; match.isRemoved {
			addition.knownRemovalSequence = new(match.removalSequence)
			returns[name] = addition
		}
	}
	return returns, err
}

// matchInOrder answers one page of names with at most three commands. Among look-alikes it adds the first, also if
// that is a removed name. skippedKeys collects the removed names that a repeated call does not add again. Their later
// look-alikes are rejected as they were in the first call.
func (d *Directory) matchInOrder(
	ctx context.Context, names []string, additions map[string]Reference, skippedKeys *lookalikeKeySet,
) (map[string]Match, *pb.Error) {
	members, err := d.buildMemberNames(ctx, names)
	if err != nil {
		return nil, err
	}
	returns, err := d.findOrderedReturns(ctx, members, additions)
	if err != nil {
		return nil, err
	}
	if len(returns) > 0 {
		merged := maps.Clone(additions)
		maps.Copy(merged, returns)
		matches, err := d.matchPage(ctx, members, merged)
		if err != nil {
			return nil, err
		}
		if !matches[names[0]].isSkipped {
			return matches, d.addRemovedNames(ctx, members, additions, matches)
		}
	}
	additions = maps.Clone(additions)
	skippedLookalikes := map[string]string{}
	for _, member := range members {
		if lookalike := skippedKeys.findLookalike(member); lookalike != "" {
			skippedLookalikes[member.Name] = lookalike
			delete(additions, member.Name)
		} else if _, isSkipped := returns[member.Name]; isSkipped {
			skippedKeys.addKeys(member)
		}
	}
	matches, err := d.matchPage(ctx, members, additions)
	if err == nil {
		err = d.addRemovedNames(ctx, members, additions, matches)
	}
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		match := matches[member.Name]
		if match.isSkipped {
			skippedKeys.addKeys(member)
		}
		match.Member = cmp.Or(match.Member, skippedLookalikes[member.Name])
		matches[member.Name] = match
	}
	return matches, nil
}

// markRemovedPayees sets isRemoved in matches for the names with NeedsAccount whose addition the registry has refused,
// because that refusal omits it. If the look-up fails, each counts as removed: none of them is a member.
func (d *Directory) markRemovedPayees(
	ctx context.Context, references []Reference, additions map[string]Reference,
	matches map[string]Match,
) {
	var names []string
	for _, reference := range references {
		_, isNew := additions[reference.Name]
		match := matches[reference.Name]
		if isNew && reference.NeedsAccount && match.Member != reference.Name && !match.isRemoved {
			names = append(names, reference.Name)
		}
	}
	if len(names) == 0 {
		return
	}
	slices.Sort(names)
	names = slices.Compact(names)
	found, err := d.MatchNames(ctx, names, nil)
	for _, name := range names {
		match := matches[name]
		match.isRemoved = err != nil || found[name].isRemoved
		matches[name] = match
	}
}

package registry

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// memberTable holds every name that has been a member. A removed one keeps its number.
type memberTable struct {
	names, lookalikeKeys compact.StringSet
	// wildcardIndex is derived from lookalikeKeys, so it also covers the keys that an earlier version has stored.
	wildcardIndex lookalike.WildcardIndex
	// keyNumbers holds the first key of each member, and furtherKeyNumbers the others, by member number.
	keyNumbers        []int32
	furtherKeyNumbers map[int32][]int32
	// firstMembers holds, by key number, the least number of a member that has the key and is not removed, or None.
	firstMembers    []int32
	removed         map[int32]bool
	removalSequence uint64
}

func listKeys(member *pb.MemberName) []string {
	return append([]string{cmp.Or(member.LookalikeKey, member.Name)}, member.ConfusableKeys...)
}

// listMatchingKeys returns the keys of member, and the stored keys that match one of them in version.
func (t *memberTable) listMatchingKeys(member *pb.MemberName, version uint8) []string {
	if version < machine.VersionWildcardLookalikes {
		return listKeys(member)
	}
	return t.wildcardIndex.ExpandKeys(listKeys(member))
}

// getName returns "" for a removed member.
func (t *memberTable) getName(number int32) string {
	if t.removed[number] {
		return ""
	}
	return t.names.GetString(number)
}

// findMember returns the name itself if it is a member, else a member that shares a key with it, else "".
func (t *memberTable) findMember(member *pb.MemberName, version uint8) string {
	if number := t.names.FindString(member.Name); number != compact.None && !t.removed[number] {
		return member.Name
	}
	for _, key := range t.listMatchingKeys(member, version) {
		keyNumber := t.lookalikeKeys.FindString(key)
		if keyNumber != compact.None && t.firstMembers[keyNumber] != compact.None {
			return t.names.GetString(t.firstMembers[keyNumber])
		}
	}
	return ""
}

// registerMember adds member unless it has a match or the table is full, and returns the result of findMember.
func (t *memberTable) registerMember(member *pb.MemberName, version uint8) string {
	if match := t.findMember(member, version); match != "" || t.names.GetCount() >= MaxMembers {
		return match
	}
	return t.addMember(member)
}

// addMember adds member, also if it was removed or has a look-alike, and returns its name.
func (t *memberTable) addMember(member *pb.MemberName) string {
	delete(t.removed, t.names.FindString(member.Name))
	t.importMember(member)
	return member.Name
}

// importMember adds member, or its further keys if the name is known.
func (t *memberTable) importMember(member *pb.MemberName) {
	if t.removed == nil {
		t.removed, t.furtherKeyNumbers = map[int32]bool{}, map[int32][]int32{}
	}
	number, isAdded := t.names.AddString(member.Name)
	if member.IsRemoved {
		t.removed[number] = true
	}
	if isAdded {
		t.keyNumbers = append(t.keyNumbers, t.addKey(cmp.Or(member.LookalikeKey, member.Name)))
	}
	for _, key := range listKeys(member) {
		keyNumber := t.addKey(key)
		if keyNumber != t.keyNumbers[number] && !slices.Contains(t.furtherKeyNumbers[number], keyNumber) {
			t.furtherKeyNumbers[number] = append(t.furtherKeyNumbers[number], keyNumber)
		}
	}
	t.indexMember(number)
}

func (t *memberTable) addKey(key string) int32 {
	keyNumber, isAdded := t.lookalikeKeys.AddString(key)
	if isAdded {
		t.firstMembers = append(t.firstMembers, compact.None)
		t.wildcardIndex.AddKey(key)
	}
	return keyNumber
}

func (t *memberTable) listKeyNumbers(number int32) []int32 {
	return append([]int32{t.keyNumbers[number]}, t.furtherKeyNumbers[number]...)
}

// indexMember enters the member with number in firstMembers, unless it is removed.
func (t *memberTable) indexMember(number int32) {
	if t.removed[number] {
		return
	}
	for _, keyNumber := range t.listKeyNumbers(number) {
		if first := &t.firstMembers[keyNumber]; *first == compact.None || number < *first {
			*first = number
		}
	}
}

// removeMember returns name as match, or "" if it has never been a member.
func (t *memberTable) removeMember(name string) (match string, wasMember bool) {
	number := t.names.FindString(name)
	if number == compact.None {
		return "", false
	}
	if t.removed[number] {
		return name, false
	}
	t.removed[number] = true
	// Imported look-alikes share keys, so another member may take over each of them.
	freedKeyNumbers := t.listKeyNumbers(number)
	for _, keyNumber := range freedKeyNumbers {
		t.firstMembers[keyNumber] = compact.None
	}
	for other, keyNumber := range t.keyNumbers {
		if slices.Contains(freedKeyNumbers, keyNumber) {
			t.indexMember(int32(other))
		}
	}
	for other := range t.furtherKeyNumbers {
		t.indexMember(other)
	}
	return name, true
}

// captureMembers copies no name, because the lists are append-only. Its result
// reuses one message, and may run concurrently with later commands.
func (t *memberTable) captureMembers() iter.Seq[*pb.MemberName] {
	names, keys, keyNumbers := t.names.StringList, t.lookalikeKeys.StringList, t.keyNumbers
	furtherKeyNumbers, removed := maps.Clone(t.furtherKeyNumbers), maps.Clone(t.removed)
	return func(yield func(*pb.MemberName) bool) {
		member := &pb.MemberName{}
		for index, keyNumber := range keyNumbers {
			number := int32(index)
			*member = pb.MemberName{Name: names.GetView(number), IsRemoved: removed[number]}
			if key := keys.GetView(keyNumber); key != member.Name {
				member.LookalikeKey = key
			}
			for _, furtherKeyNumber := range furtherKeyNumbers[number] {
				member.ConfusableKeys = append(member.ConfusableKeys, keys.GetView(furtherKeyNumber))
			}
			if !yield(member) {
				return
			}
		}
	}
}

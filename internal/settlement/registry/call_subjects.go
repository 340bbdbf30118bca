package registry

import "strings"

// The values of CallSubject.Kind. They are stored.
const (
	AddMemberKind    = "add_member"
	RemoveMemberKind = "remove_member"
)

const callSubjectPrefix = "subject/"

// CallSubject names the member whom the call with CallKey, a hash, adds again or removes. The registry stores it as
// a further call key.
type CallSubject struct{ CallKey, Kind, Name string }

// EncodeKey returns the argument of finish_call for s.
func (s CallSubject) EncodeKey() string {
	return callSubjectPrefix + s.CallKey + "/" + s.Kind + "/" + s.Name
}

// ParseCallSubject is the inverse of EncodeKey.
func ParseCallSubject(key string) (_ CallSubject, isSubject bool) {
	text, hasPrefix := strings.CutPrefix(key, callSubjectPrefix)
	fields := strings.SplitN(text, "/", 3)
	if !hasPrefix || len(fields) != 3 {
		return CallSubject{}, false
	}
	return CallSubject{CallKey: fields[0], Kind: fields[1], Name: fields[2]}, true
}

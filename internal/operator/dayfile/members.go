package dayfile

var memberSchema = schema{columns: []string{"participant"}, requiredColumns: []string{"participant"}}

// Member is one row of a file of members.
type Member struct {
	Row         int
	Participant string
}

// LoadMembers reads and checks the file of members at path.
func (r *Reader) LoadMembers(path string) ([]Member, error) {
	return collectRows(scanRows(r, path, memberSchema, func(r *row) Member {
		return Member{Row: r.number, Participant: r.getParticipant("participant")}
	}))
}

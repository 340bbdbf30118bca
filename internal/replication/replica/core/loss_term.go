package core

// maxElectionCount exceeds the elections between a backup and its loss report. It is a day with one in every second.
const maxElectionCount = 100_000

// HasAcceptedLossSince reports whether a group that has term now has accepted a loss of data since it had earlierTerm,
// at the wall time earlierTimeMS. A clock that was behind that time leaves only the size of the term's increase.
func HasAcceptedLossSince(term, earlierTerm uint64, earlierTimeMS int64) bool {
	return term > earlierTerm && (getLossAcceptedBeforeMS(term) > earlierTimeMS || term-earlierTerm > maxElectionCount)
}

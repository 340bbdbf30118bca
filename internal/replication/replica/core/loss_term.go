package core

// HasAcceptedLossSince reports whether a group that has term now has accepted a loss of data since it had earlierTerm,
// at the wall time earlierTimeMS.
func HasAcceptedLossSince(term, earlierTerm uint64, earlierTimeMS int64) bool {
	return term > earlierTerm && getLossAcceptedBeforeMS(term) > earlierTimeMS
}

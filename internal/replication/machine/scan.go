package machine

// ScanAdmitter is implemented by a HistoryReader that bounds the concurrency and
// the duration of the queries that scan.
type ScanAdmitter interface {
	// AdmitScan blocks until the query may scan, the first time that it is called.
	// It fails once the query has been cancelled.
	AdmitScan() error
}

// AdmitScan puts a Continuation's scan of captured memory under the bounds that
// history applies to its own scans. A long scan calls it periodically.
func AdmitScan(history HistoryReader) error {
	if admitter, hasBounds := history.(ScanAdmitter); hasBounds {
		return admitter.AdmitScan()
	}
	return nil
}

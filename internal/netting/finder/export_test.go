package finder

// UseEveryWorker makes even the smallest batch of searches run concurrently.
func (f *Finder) UseEveryWorker() {
	f.minWorkerScanCount = 1
}

// ForceSweeps gives every deferred search to a sweep, in which a participant with hubDegree neighbors is a hub.
func (f *Finder) ForceSweeps(hubDegree int32) {
	f.sweeps.isForced, f.sweeps.hubDegree = true, hubDegree
}

// AreSweepsEnabled reports whether the searches at hubs are left to sweeps.
func (f *Finder) AreSweepsEnabled() bool { return f.sweeps.isEnabled }

// GetPairCount returns the number of pairs in the graph.
func (f *Finder) GetPairCount() int { return f.graph.GetPairCount() }

// GetReservedObligationCount returns the number of ineligible obligations that wait for the end of a leg.
func (f *Finder) GetReservedObligationCount() int { return len(f.ineligible.reserved) }

package finder

// UseEveryWorker makes even the smallest batch of searches run concurrently.
func (f *Finder) UseEveryWorker() {
	f.minWorkerScanCount = 1
}

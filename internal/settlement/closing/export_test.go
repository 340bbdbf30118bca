package closing

// Every test sorts through a file with many runs.
func init() { maxSortRunBytes = 512 }

package finder

import "github.com/cervane/cervane/internal/base/heap"

// TuneCollector configures the garbage collector of a process whose heap is mostly a Finder.
func TuneCollector() { heap.LimitGrowth() }

package node

import (
	"os"
	"runtime"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/server/config"
)

// tuneRuntime leaves precedence to the GOMAXPROCS variable.
func tuneRuntime(file *config.NodeFile) {
	if file.MaxProcs > 0 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(file.MaxProcs, runtime.GOMAXPROCS(0)))
	}
	heap.Configure()
}

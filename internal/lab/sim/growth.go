package sim

import (
	"time"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/driver"
)

// drawAddedShards adds up to two shards, which run from the start. Each earlier shard learns of an added
// shard at a separately drawn time.
func (w *world) drawAddedShards() {
	for range drawElement(w, []int{0, 0, 0, 1, 1, 2}) {
		var err error
		w.settings, err = w.settings.WithAddedNodes(config.RoleCoordinator, nil)
		w.requireNoError(err)
		w.statistics["shards added"]++
		for shard := 1; shard < w.settings.ShardCount; shard++ {
			w.shardAdditionTimes[shard] = append(w.shardAdditionTimes[shard], w.drawDuration(time.Second, loadDuration))
		}
	}
	w.coordinatorConfig = w.settings.BuildCoordinatorConfig()
}

// getCoordinatorConfig leaves out the added shards of which shard has yet to learn.
func (w *world) getCoordinatorConfig(shard int) driver.Config {
	result := w.coordinatorConfig
	for _, addedAt := range w.shardAdditionTimes[shard] {
		if w.now < addedAt {
			result.ShardCount--
			result.AddedShardCount--
		}
	}
	return result
}

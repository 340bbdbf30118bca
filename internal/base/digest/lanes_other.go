//go:build !amd64

package digest

const hasLanes = false

func hashLanes(*laneBlocks) {}

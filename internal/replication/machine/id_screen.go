package machine

// IDScreener is implemented by a HistoryReader that can rule out many IDs faster than by GetID.
type IDScreener interface {
	// ScreenIDs sets mayBeUsed[i], and clears it only if GetID would find no record for keys[i].
	ScreenIDs(keys []IDKey, mayBeUsed []bool)
}

// ScreenIDs is IDScreener.ScreenIDs for any history.
func ScreenIDs(history HistoryReader, keys []IDKey, mayBeUsed []bool) {
	if screener, canScreen := history.(IDScreener); canScreen {
		screener.ScreenIDs(keys, mayBeUsed)
		return
	}
	for index := range keys {
		mayBeUsed[index] = true
	}
}

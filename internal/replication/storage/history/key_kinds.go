package history

// kindSet has a bit for each first byte of the keys in a table, a memtable or a whole history. State machines
// start a key with its kind, and often look for a kind that is rarely written, such as a refusal marker.
type kindSet [256 / 64]uint64

// getKind gives the empty key the kind 0.
func getKind(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}

func (s *kindSet) addKey(key []byte) { s[getKind(key)/64] |= 1 << (getKind(key) % 64) }

func (s *kindSet) mayContain(key []byte) bool { return s[getKind(key)/64]>>(getKind(key)%64)&1 != 0 }

func (s *kindSet) addSet(other *kindSet) {
	for index := range s {
		s[index] |= other[index]
	}
}

// readKinds sets t.kinds, from one block for each kind.
func (t *table) readKinds() error {
	var reader blockReader
	for start := []byte{}; ; {
		next, isValid, err := t.newIterator(start, &reader).readNext()
		if !isValid {
			return err
		}
		t.kinds.addKey(next.key)
		start = []byte{getKind(next.key) + 1}
		if start[0] == 0 {
			return nil
		}
	}
}

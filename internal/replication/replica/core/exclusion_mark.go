package core

import "encoding/binary"

// ExclusionMark states that a member's log has had one Exclusion from a position on. The driver keeps it outside the
// disk, and replaces it before it carries out the next Output. A restarted member whose log matches the mark has
// therefore not been rolled back into an exclusion that has ended. The zero value states nothing.
type ExclusionMark struct {
	exclusion Exclusion
	since     logPosition
}

// markedExclusion is a member's mark, and the element of its exclusionLog for which the mark stands.
type markedExclusion struct {
	mark   ExclusionMark
	source loggedExclusion
}

const encodedMarkBytes = 2 + 2*8

// Encode returns the input of DecodeExclusionMark.
func (m ExclusionMark) Encode() []byte {
	data := []byte{byte(m.exclusion.blocked), byte(m.exclusion.excluded)}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, m.since.term), m.since.index)
}

// DecodeExclusionMark returns the zero value for incomplete data.
func DecodeExclusionMark(data []byte) ExclusionMark {
	if len(data) != encodedMarkBytes {
		return ExclusionMark{}
	}
	return ExclusionMark{
		exclusion: Exclusion{blocked: memberSet(data[0]), excluded: memberSet(data[1])},
		since: logPosition{
			term: binary.LittleEndian.Uint64(data[2:]), index: binary.LittleEndian.Uint64(data[10:]),
		},
	}
}

func (c *Core) restoreExclusionMark() {
	stored, current := c.config.ExclusionMark, c.exclusions.getLast()
	if stored.exclusion == current.Exclusion && c.last.coversLog(stored.since) {
		c.mark = markedExclusion{mark: stored, source: current}
	}
}

// GetExclusionMark returns the zero value unless the member's log excludes a peer, and is known to be right about that.
func (c *Core) GetExclusionMark() ExclusionMark {
	current := c.exclusions.getLast()
	if c.mark.source != current {
		c.mark = markedExclusion{}
	}
	if c.mark.mark == (ExclusionMark{}) && current.excluded != 0 && c.fence.isLifted {
		c.mark = markedExclusion{mark: ExclusionMark{exclusion: current.Exclusion, since: c.last}, source: current}
	}
	return c.mark.mark
}

package registry

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"
	"slices"
)

// maxPartBytes is the largest length in the header of a part of the registry's section. Another part follows it.
const maxPartBytes = math.MaxUint32

// writeSection writes parts of partBytes, and then a shorter one.
func writeSection(writer io.Writer, section []byte, partBytes int) error {
	for size := partBytes; size == partBytes; section = section[size:] {
		size = min(len(section), partBytes)
		if _, err := writer.Write(binary.BigEndian.AppendUint32([]byte{marker}, uint32(size))); err != nil {
			return err
		}
		if _, err := writer.Write(section[:size]); err != nil {
			return err
		}
	}
	return nil
}

// readSection reads the output of writeSection.
func readSection(reader *bufio.Reader, partBytes int) (section []byte, err error) {
	for size := partBytes; size == partBytes; {
		var header [sectionHeaderSize]byte
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return nil, err
		}
		size = int(binary.BigEndian.Uint32(header[1:]))
		section = slices.Grow(section, size)[:len(section)+size]
		if _, err := io.ReadFull(reader, section[len(section)-size:]); err != nil {
			return nil, err
		}
	}
	return section, nil
}

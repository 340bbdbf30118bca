package disk

import (
	"io"
)

// Export writes the first size bytes of the file to writer. It verifies each
// frame, so that local corruption does not spread to a peer or a backup.
func (f *File) Export(writer io.Writer, size int64) error {
	return f.WrapError(CopyFrames(writer, f.NewReader(size), size))
}

// CopyFrames verifies the frames in the next size bytes of reader, and writes them to writer.
func CopyFrames(writer io.Writer, reader io.Reader, size int64) error {
	return copyFrames(reader, size, func(frame []byte) error {
		_, err := writer.Write(frame)
		return err
	})
}

// Import creates a file from the size bytes that Export wrote. The caller holds
// its only reference.
func (s *FileSet) Import(reader io.Reader, size int64) (*File, error) {
	file, err := s.createEmpty(importedStageName)
	if err != nil {
		return nil, err
	}
	if err := copyFrames(reader, size, file.AppendWithWriteback); err != nil {
		file.Release()
		return nil, err
	}
	return file, nil
}

// copyFrames passes the frames in the next size bytes of reader to write.
func copyFrames(reader io.Reader, size int64, write func(frame []byte) error) (err error) {
	limited := &io.LimitedReader{R: reader, N: size}
	var frame []byte
	for limited.N > 0 {
		frame, err = ReadFrame(limited, frame)
		if err != nil {
			return err
		}
		if err := write(frame); err != nil {
			return err
		}
	}
	return nil
}

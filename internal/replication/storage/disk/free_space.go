package disk

// GetFreeBytes returns the space that the set's file system has left for this user.
func (s *FileSet) GetFreeBytes() (uint64, error) {
	usage, err := s.directory.FS.GetDiskUsage(s.directory.Path)
	return usage.AvailBytes, err
}

package extsort

import "os"

// CreateFile returns a File in directory that has no name, so that a crash leaves nothing behind.
func CreateFile(directory string) (File, error) {
	file, err := os.CreateTemp(directory, "sort-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

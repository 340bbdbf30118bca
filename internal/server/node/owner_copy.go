package node

import (
	"os"
	"strings"

	"github.com/cervane/cervane/internal/base/atomicfile"
)

// ownerCopySuffix names a file with two more copies of the owner file's text, one of which survives a wrong byte. The
// owner file itself has no checksum, because earlier releases compare its whole content.
const ownerCopySuffix = ".copy"

// writeOwnerCopy does nothing if the copy beside the owner file at path is right.
func writeOwnerCopy(path, owner string) error {
	expected := strings.Repeat(owner+"\n", 2)
	if actual, err := os.ReadFile(path + ownerCopySuffix); err == nil && string(actual) == expected {
		return nil
	}
	return atomicfile.Write(path+ownerCopySuffix, []byte(expected))
}

// isOwnerDamaged reports whether the owner file at path, with the content actual, was written as expected. The copy
// alone does not show that, because the directory of another cluster may have been copied over this one.
func isOwnerDamaged(path, actual, expected string) bool {
	copies, _ := os.ReadFile(path + ownerCopySuffix)
	if !strings.Contains(string(copies), expected+"\n") {
		return false
	}
	differenceCount := max(len(actual), len(expected))
	for index := range min(len(actual), len(expected)) {
		if actual[index] == expected[index] {
			differenceCount--
		}
	}
	return differenceCount == 1 || !strings.HasPrefix(actual, "version=")
}

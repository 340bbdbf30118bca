package node

import (
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/atomicfile"
)

// ownerCopySuffix names a file with two more copies of the owner file's text, one of which survives a wrong byte. The
// owner file itself has no checksum, because earlier releases compare its whole content.
const ownerCopySuffix = ".copy"

var (
	versionPattern = regexp.MustCompile(`^version=\d+ `)
	// clusterPattern also matches an ID that is cut short.
	clusterPattern = regexp.MustCompile(`cluster_id=[\w-]+ ?`)
	ownerPattern   = regexp.MustCompile(`^version=\d+ cluster_id=[\w-]+ group=[a-z]+-\d+ ledger_count=\d+ ` +
		`shard_count=\d+ replica_count=\d+( currency=\w+ decimals=\d+)?$`)
)

// writeOwnerCopy does nothing if the copy beside the owner file at path is right.
func writeOwnerCopy(path, owner string) error {
	expected := strings.Repeat(owner+"\n", 2)
	if actual, err := os.ReadFile(path + ownerCopySuffix); err == nil && string(actual) == expected {
		return nil
	}
	return atomicfile.Write(path+ownerCopySuffix, []byte(expected))
}

// isOwnerDamaged reports whether the owner file at path, with the content actual, may be written again as expected. The
// copy alone does not show that, because the directory of another cluster may have been copied over this one. Files
// that name no other owner are treated like absent ones.
func isOwnerDamaged(path, actual, expected string) bool {
	content, _ := os.ReadFile(path + ownerCopySuffix)
	copies := string(content)
	hasRightCopy := strings.Contains(copies, expected+"\n")
	switch version := versionPattern.FindString(actual); {
	case hasRightCopy && countDifferences(actual, expected) == 1:
		return true
	case version != "" && version != ownerVersion && version != "version=1 " || isOwnerText(actual):
		return false
	case hasRightCopy:
		return true
	default:
		isOtherCluster := func(field string) bool { return !strings.Contains(expected, field) }
		return !slices.ContainsFunc(strings.Split(copies, "\n"), isOwnerText) &&
			!slices.ContainsFunc(clusterPattern.FindAllString(actual+"\n"+copies, -1), isOtherCluster)
	}
}

// isOwnerText reports whether text is the complete content of some owner file.
func isOwnerText(text string) bool {
	return ownerPattern.MatchString(text) &&
		strings.Contains(text, " group=ledger-") == strings.Contains(text, " currency=")
}

func countDifferences(left, right string) int {
	differenceCount := max(len(left), len(right))
	for index := range min(len(left), len(right)) {
		if left[index] == right[index] {
			differenceCount--
		}
	}
	return differenceCount
}

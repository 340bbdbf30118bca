package supervisor

import (
	"os"
	"regexp"
	"strings"
)

const logExcerptBytes = 4096

var runtimeFailurePattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// FindRuntimeFailure returns the start of the first panic, fatal error or race
// report in a node's output.
func FindRuntimeFailure(output string) (report string, found bool) {
	match := runtimeFailurePattern.FindStringIndex(output)
	if match == nil {
		return "", false
	}
	return output[match[0]:min(match[0]+logExcerptBytes, len(output))], true
}

// readLogExcerpt returns what best explains an exit, among the output after
// offset: a runtime failure, or else the last lines.
func readLogExcerpt(path string, offset int64) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	output := string(content[min(offset, int64(len(content))):])
	if report, found := FindRuntimeFailure(output); found {
		return report
	}
	return strings.TrimSpace(output[max(len(output)-logExcerptBytes, 0):])
}

// getFileSize returns 0 for a file that does not exist yet.
func getFileSize(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

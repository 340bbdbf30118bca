package compact

import "slices"

// ExtendList adds an element with arbitrary content to list.
func ExtendList[T any](list *[]T) *T {
	length := len(*list)
	if length == cap(*list) {
		*list = append(*list, make([]T, 1)...)
	}
	*list = (*list)[:length+1]
	return &(*list)[length]
}

// ExtendListBy adds count elements with arbitrary content to list, and returns them.
func ExtendListBy[T any](list *[]T, count int) []T {
	length := len(*list)
	*list = slices.Grow(*list, count)[:length+count]
	return (*list)[length:]
}

// CopyString returns a copy of value, which it appends to buffer.
func CopyString(buffer *[]byte, value string) string {
	*buffer = append(*buffer, value...)
	return AliasString((*buffer)[len(*buffer)-len(value):])
}

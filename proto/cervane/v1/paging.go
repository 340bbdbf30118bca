package cervanev1

import "cmp"

const (
	defaultPageSize = 100
	maxPageSize     = 10_000

	// MaxPageBytes is the size at which a page takes no further item. With that
	// last item it stays below gRPC clients' default limit of 4 MiB.
	MaxPageBytes = 3 << 20
	// MaxStreamItemBytes bounds the items of one stream message. The rest of the
	// 4 MiB is for its other fields.
	MaxStreamItemBytes = 4<<20 - 1<<10
	// itemOverheadBytes covers the tag and the length before an item.
	itemOverheadBytes = 4
)

// Sizer is a message that reports its encoded size.
type Sizer interface{ SizeVT() int }

// GetPageSize returns the number of items that a list with the given limit field returns at most.
func GetPageSize(limit uint32) int {
	return int(min(cmp.Or(limit, defaultPageSize), maxPageSize))
}

// GetItemBytes returns the encoded size of items as a repeated field, rounded up.
func GetItemBytes[Item Sizer](items ...Item) (size int) {
	for _, item := range items {
		size += item.SizeVT() + itemOverheadBytes
	}
	return size
}

// CountFittingItems returns the length of the longest prefix of items within maxBytes.
func CountFittingItems[Item Sizer](items []Item, maxBytes int) int {
	for index, item := range items {
		maxBytes -= GetItemBytes(item)
		if maxBytes < 0 {
			return index
		}
	}
	return len(items)
}

// PageBudget bounds one page by its number of items and by their size.
type PageBudget struct{ itemCount, byteCount int }

// NewPageBudget returns the budget of a list with the given limit field.
func NewPageBudget(limit uint32) PageBudget {
	return PageBudget{itemCount: GetPageSize(limit), byteCount: MaxPageBytes}
}

// IsSpent reports whether the page takes no further item.
func (b *PageBudget) IsSpent() bool { return b.itemCount <= 0 || b.byteCount <= 0 }

// ChargeItem accounts for an item that was added to the page.
func (b *PageBudget) ChargeItem(item Sizer) {
	b.itemCount--
	b.byteCount -= GetItemBytes(item)
}

package streams

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/cervane/cervane/internal/settlement/journal"
)

const (
	// maxWindowBytes holds half a minute of one of 14 ledgers at 20,000 posts a second, with their settlement.
	maxWindowBytes = 16 << 20
	// windowBucketCount is the number of chains of links. Participants that share one scan each other's records when they
	// resume, so it exceeds their usual number.
	windowBucketCount = 1 << 17
	// windowRecordBytes and windowLinkBytes are the sizes of the two structures.
	windowRecordBytes, windowLinkBytes = 32, 16
)

var windowSeed = maphash.MakeSeed()

// journalRecord is one batch of a ledger's journal. Its data is never modified.
type journalRecord struct {
	cursor uint64
	data   []byte
}

// recordWindow holds the latest records of a ledger, indexed by participant. It is not safe for concurrent use.
type recordWindow struct {
	// records has every record after startCursor.
	startCursor uint64
	records     []journalRecord
	// links are numbered from 1, in the order of their cursors. The first evictedLinkCount are gone.
	links            []windowLink
	evictedLinkCount uint64
	// newestLinks has the number of each bucket's last link, or 0.
	newestLinks [windowBucketCount]uint64
	byteCount   int
	// hasEvicted is true once a record has been removed for maxWindowBytes.
	hasEvicted bool
}

// windowLink states that the record at cursor concerns a participant of one bucket.
type windowLink struct{ cursor, previousLink uint64 }

func getBucket(participant string) uint64 {
	return maphash.String(windowSeed, participant) % windowBucketCount
}

// getLink returns the zero value for a link that is gone.
func (w *recordWindow) getLink(number uint64) windowLink {
	if number <= w.evictedLinkCount {
		return windowLink{}
	}
	return w.links[number-w.evictedLinkCount-1]
}

// addRecord takes the record that follows the last one. names must cover it.
func (w *recordWindow) addRecord(record journalRecord, names *journal.NameTable) {
	var reader journal.Reader
	for reader.Reset(record.data); reader.ReadRecord(); {
		for _, account := range [...]uint32{reader.Payer, reader.Payee} {
			newestLink := &w.newestLinks[getBucket(names.GetName(account))]
			if w.getLink(*newestLink).cursor != record.cursor {
				w.links = append(w.links, windowLink{cursor: record.cursor, previousLink: *newestLink})
				*newestLink = w.evictedLinkCount + uint64(len(w.links))
			}
		}
	}
	w.records = append(w.records, record)
	w.byteCount += windowRecordBytes + len(record.data)
	for w.byteCount+windowLinkBytes*len(w.links) > maxWindowBytes {
		w.evictOldestRecord()
	}
}

func (w *recordWindow) evictOldestRecord() {
	oldest := w.records[0]
	w.records[0], w.records = journalRecord{}, w.records[1:]
	w.startCursor, w.hasEvicted = oldest.cursor, true
	w.byteCount -= windowRecordBytes + len(oldest.data)
	for len(w.links) > 0 && w.links[0].cursor == oldest.cursor {
		w.links, w.evictedLinkCount = w.links[1:], w.evictedLinkCount+1
	}
}

// findRecords returns, in order, each record after afterCursor that concerns participant, and perhaps some others.
func (w *recordWindow) findRecords(participant string, afterCursor uint64) (found []journalRecord) {
	link := w.getLink(w.newestLinks[getBucket(participant)])
	for ; link.cursor > afterCursor; link = w.getLink(link.previousLink) {
		index, _ := slices.BinarySearchFunc(w.records, link.cursor,
			func(record journalRecord, cursor uint64) int { return cmp.Compare(record.cursor, cursor) })
		found = append(found, w.records[index])
	}
	slices.Reverse(found)
	return found
}

package streams

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/settlement/journal"
)

const (
	// A window may have minWindowBytes, or windowBytesPerParticipant for each participant that follows its ledger. A stream
	// that resumes from before the window costs its ledger a millisecond for each event, so the window must outlast the
	// arrival of a failed gateway's members. 10,000 of 40,000 members keep about 15 s of an overload, on each of 14 ledgers.
	minWindowBytes, windowBytesPerParticipant = 16 << 20, 4 << 10
	// windowRecordBytes and windowLinkBytes are the sizes of the two structures.
	windowRecordBytes, windowLinkBytes = 64, 28
)

// journalRecord is one batch of a ledger's journal. Its data is never modified.
type journalRecord struct {
	cursor uint64
	data   []byte
}

// eventRange locates the events of one account in a record.
type eventRange struct {
	// start precedes the first one.
	start      journal.ReaderPosition
	eventCount uint32
}

// accountRecord is a record that has events of account.
type accountRecord struct {
	journalRecord
	eventRange
	account uint32
}

// recordWindow holds the latest records of a ledger, indexed by account. It is not safe for concurrent use.
type recordWindow struct {
	// accounts has the start of each account's chain of links.
	accounts *accountTable
	// records has every record after startCursor.
	startCursor uint64
	records     []windowRecord
	// Links are numbered from 1, in the order of their records. The first evictedLinkCount of linkCount are gone.
	linkCount, evictedLinkCount uint64
	// newLinks is the buffer of addRecord.
	newLinks  []windowLink
	byteCount int
	// hasEvicted is true once evictRecords has removed a record.
	hasEvicted bool
}

type windowRecord struct {
	journalRecord
	// links has one element for each account with events in the record. The last one has the number lastLink.
	links    []windowLink
	lastLink uint64
}

type windowLink struct {
	eventRange
	// distance is the difference to the number of the account's previous link, or 0 if that is gone.
	distance uint32
}

func (r *windowRecord) getSize() int {
	return windowRecordBytes + len(r.data) + windowLinkBytes*len(r.links)
}

// addRecord takes the record that follows the last one. The names of accounts must cover it.
func (w *recordWindow) addRecord(record journalRecord) {
	links := w.newLinks[:0]
	var reader journal.Reader
	reader.Reset(record.data)
	for start := reader.GetPosition(); reader.ReadRecord(); start = reader.GetPosition() {
		for _, account := range listEventParties(&reader) {
			entry := w.accounts.getEntry(account)
			if entry == nil {
				continue
			}
			if entry.newestLink <= w.linkCount {
				link, number := windowLink{eventRange: eventRange{start: start}}, w.linkCount+uint64(len(links))+1
				if entry.newestLink > w.evictedLinkCount {
					link.distance = uint32(number - entry.newestLink)
				}
				links, entry.newestLink = append(links, link), number
			}
			links[entry.newestLink-w.linkCount-1].eventCount++
		}
	}
	w.newLinks, w.linkCount = links, w.linkCount+uint64(len(links))
	added := windowRecord{journalRecord: record, links: slices.Clone(links), lastLink: w.linkCount}
	w.records, w.byteCount = append(w.records, added), w.byteCount+added.getSize()
}

// prependRecords takes every record after startCursor and up to the window's start. It indexes the window again.
func (w *recordWindow) prependRecords(startCursor uint64, earlier []journalRecord) {
	later := w.records
	w.startCursor, w.records, w.evictedLinkCount, w.byteCount = startCursor, nil, w.linkCount, 0
	for _, record := range earlier {
		w.addRecord(record)
	}
	for _, record := range later {
		w.addRecord(record.journalRecord)
	}
}

// getWindowLimit returns the size of the window of a subscription that participantCount participants follow.
func getWindowLimit(participantCount int) int {
	return max(minWindowBytes, participantCount*windowBytesPerParticipant)
}

// evictRecords removes the oldest records until the window has at most maxBytes.
func (w *recordWindow) evictRecords(maxBytes int) {
	for w.byteCount > maxBytes {
		oldest := w.records[0]
		w.records[0], w.records = windowRecord{}, w.records[1:]
		w.startCursor, w.evictedLinkCount, w.hasEvicted = oldest.cursor, oldest.lastLink, true
		w.byteCount -= oldest.getSize()
	}
}

// findRecords returns, in order, each record after afterCursor that has events of account, which may be journal.NoAccount.
func (w *recordWindow) findRecords(account uint32, afterCursor uint64) (found []accountRecord) {
	entry := w.accounts.getEntry(account)
	if entry == nil {
		return nil
	}
	for number := entry.newestLink; number > w.evictedLinkCount; {
		index, _ := slices.BinarySearchFunc(w.records, number,
			func(record windowRecord, number uint64) int { return cmp.Compare(record.lastLink, number) })
		record := &w.records[index]
		if record.cursor <= afterCursor {
			break
		}
		link := record.links[len(record.links)-1-int(record.lastLink-number)]
		found = append(found, accountRecord{journalRecord: record.journalRecord, eventRange: link.eventRange, account: account})
		if link.distance == 0 {
			break
		}
		number -= uint64(link.distance)
	}
	slices.Reverse(found)
	return found
}

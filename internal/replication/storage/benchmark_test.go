//go:build unix

package storage_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
)

// One entry is 10 ms of a ledger replica at 80,000 obligations/s. The benchmarks
// of keys are meant for -benchtime=18000x, which is three minutes.
const (
	putsPerEntry       = 120
	missesPerEntry     = 60
	recordBytes        = 25_000
	entriesPerSnapshot = 3000
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// reportCPU runs work and reports the CPU time of the whole process for each operation.
func reportCPU(b *testing.B, unit string, operationCount int, work func()) {
	start := getCPUTime(b)
	work()
	b.ReportMetric(float64(getCPUTime(b)-start)/float64(operationCount), unit)
}

// appendKey appends the key of an obligation: a pseudo-random debtor and an ID.
func appendKey(buffer []byte, number int) []byte {
	buffer = strconv.AppendInt(append(buffer, "o/participant-"...), int64(number)*2654435761%400_009, 10)
	return strconv.AppendInt(append(buffer, "/obligation-"...), int64(number), 10)
}

// createCorpus returns bytes of which a third are random, like hashes and amounts among names.
func createCorpus() (corpus []byte) {
	random := rand.New(rand.NewPCG(1, 1))
	for len(corpus) < 1<<20+recordBytes {
		corpus = binary.LittleEndian.AppendUint64(append(corpus, "\x0a\x0cparticipant-\x12\x08"...), random.Uint64())
	}
	return corpus
}

// keyStore is what the compared layouts have in common.
type keyStore interface {
	getValue(key []byte) []byte
	writeEntry(index uint64, write func(put func(key, value []byte)))
	// makeDurable stands for the history's part of a snapshot.
	makeDurable()
}

type tableStore struct {
	b *testing.B
	*storage.Store
	index uint64
}

func (s *tableStore) getValue(key []byte) []byte { return s.History.Get(key) }

func (s *tableStore) writeEntry(index uint64, write func(put func(key, value []byte))) {
	s.index = index
	s.History.BeginEntry(index, int64(index)*10, 0)
	write(s.History.Put)
	requireNoError(s.b, s.History.EndEntry())
}

func (s *tableStore) makeDurable() {
	requireNoError(s.b, s.BeginSnapshot(&raftpb.SnapshotMetadata{Index: new(s.index)}).Commit(func(io.Writer) error {
		return nil
	}))
}

func openTableStore(b *testing.B) keyStore {
	// Synchronous work leaves no merge unfinished when the measurement ends.
	store, err := storage.Open(storage.Options{Directory: b.TempDir(), Synchronous: true})
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, store.Close()) })
	return &tableStore{b: b, Store: store}
}

// pebbleStore is the rejected alternative. It implements no retention, which
// would add to its cost.
type pebbleStore struct {
	b        *testing.B
	database *pebble.DB
}

// getValue uses an iterator because DB.Get skips the filters of the last level,
// which makes a miss read a data block.
func (s pebbleStore) getValue(key []byte) (value []byte) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err == nil && iterator.SeekPrefixGE(key) {
		value = append(value, iterator.Value()...)
	}
	err = errors.Join(err, iterator.Close())
	if err != nil {
		s.b.Fatal(err)
	}
	return value
}

func (s pebbleStore) writeEntry(_ uint64, write func(put func(key, value []byte))) {
	batch := s.database.NewBatch()
	write(func(key, value []byte) { _ = batch.Set(key, value, nil) })
	requireNoError(s.b, errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
}

// makeDurable also waits for compactions, so that their cost is charged to the writes.
func (s pebbleStore) makeDurable() {
	requireNoError(s.b, s.database.Flush())
	for s.database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

type errorOnlyLogger struct{ pebble.Logger }

func (errorOnlyLogger) Infof(string, ...any) {}

func openPebbleStore(b *testing.B, hasLog bool) pebbleStore {
	options := &pebble.Options{
		Logger: errorOnlyLogger{pebble.DefaultLogger}, DisableWAL: !hasLog, FormatMajorVersion: pebble.FormatNewest,
		MemTableSize: 16 << 20, CacheSize: 96 << 20, LBaseMaxBytes: 256 << 20, L0CompactionThreshold: 8,
		L0StopWritesThreshold: 32,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(b.TempDir(), options)
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, database.Close()) })
	return pebbleStore{b: b, database: database}
}

func BenchmarkKeys(b *testing.B) {
	b.Run("tables", func(b *testing.B) { measureKeys(b, openTableStore(b)) })
	b.Run("pebble", func(b *testing.B) { measureKeys(b, openPebbleStore(b, false)) })
}

func measureKeys(b *testing.B, store keyStore) {
	corpus, keyCount := createCorpus(), b.N*putsPerEntry
	var key []byte
	reportCPU(b, "cpu-ns/put", keyCount, func() {
		for index := range b.N {
			store.writeEntry(uint64(index+1), func(put func(key, value []byte)) {
				for number := index * putsPerEntry; number < (index+1)*putsPerEntry; number++ {
					key = appendKey(key[:0], number)
					put(key, corpus[number*251%(1<<20):][:60+number%191])
				}
			})
			if (index+1)%entriesPerSnapshot == 0 {
				store.makeDurable()
			}
		}
	})
	readKeys := func(readCount, firstNumber int, expectsValue bool) {
		for step := range readCount {
			key = appendKey(key[:0], firstNumber+step*7919%keyCount)
			if (store.getValue(key) != nil) != expectsValue {
				b.Fatalf("Get(%s) has a value: %t, expected %t", key, !expectsValue, expectsValue)
			}
		}
	}
	reportCPU(b, "cpu-ns/miss", b.N*missesPerEntry, func() { readKeys(b.N*missesPerEntry, keyCount, false) })
	reportCPU(b, "cpu-ns/hit", b.N, func() { readKeys(b.N, 0, true) })
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	b.ReportMetric(float64(statistics.HeapAlloc)/(1<<20), "heap-MiB")
}

func BenchmarkRecords(b *testing.B) {
	corpus := createCorpus()
	writeRecords := func(
		b *testing.B, store keyStore, add func(index uint64, record []byte, put func(key, value []byte)),
	) {
		reportCPU(b, "cpu-ns/KB", b.N*recordBytes/1000, func() {
			for index := range uint64(b.N) {
				record := corpus[index*recordBytes%(1<<20):][:recordBytes:recordBytes]
				store.writeEntry(index+1, func(put func(key, value []byte)) { add(index+1, record, put) })
			}
			store.makeDurable()
		})
	}
	b.Run("segments", func(b *testing.B) {
		store := openTableStore(b).(*tableStore)
		writeRecords(b, store, func(_ uint64, record []byte, _ func(key, value []byte)) {
			store.History.Append(machine.StreamEvents, record)
		})
	})
	b.Run("pebble", func(b *testing.B) {
		writeRecords(b, openPebbleStore(b, false), func(index uint64, record []byte, put func(key, value []byte)) {
			put(binary.BigEndian.AppendUint64(nil, index), record)
		})
	})
}

// BenchmarkLog runs 45 logs on one device. An operation is one synced entry in each.
func BenchmarkLog(b *testing.B) {
	for _, entryBytes := range []int{1 << 10, 16 << 10} {
		data := createCorpus()[:entryBytes]
		for name, open := range map[string]func(b *testing.B) (save func(index uint64) error){
			"segments": func(b *testing.B) func(uint64) error {
				log := openTableStore(b).(*tableStore).Log
				return func(index uint64) error { return log.Save(nil, []*raftpb.Entry{{Index: &index, Data: data}}) }
			},
			"append": func(b *testing.B) func(uint64) error {
				file, err := vfs.Default.Create(b.TempDir()+"/log", vfs.WriteCategoryUnspecified)
				requireNoError(b, err)
				b.Cleanup(func() { requireNoError(b, file.Close()) })
				return func(uint64) error {
					_, err := file.Write(data)
					return errors.Join(err, file.SyncData())
				}
			},
			"pebble": func(b *testing.B) func(uint64) error {
				database := openPebbleStore(b, true).database
				return func(index uint64) error {
					return database.Set(binary.BigEndian.AppendUint64(nil, index), data, pebble.Sync)
				}
			},
		} {
			b.Run(fmt.Sprintf("%s/%d", name, entryBytes), func(b *testing.B) { measureLogs(b, open) })
		}
	}
}

func measureLogs(b *testing.B, open func(b *testing.B) (save func(index uint64) error)) {
	const logCount = 45
	var saves []func(uint64) error
	for range logCount {
		saves = append(saves, open(b))
	}
	b.ResetTimer()
	reportCPU(b, "cpu-ns/save", b.N*logCount, func() {
		var writers sync.WaitGroup
		for _, save := range saves {
			writers.Go(func() {
				for index := range uint64(b.N) {
					if err := save(index + 1); err != nil {
						b.Error(err)
						return
					}
				}
			})
		}
		writers.Wait()
	})
	b.StopTimer()
}

// BenchmarkRestart fills a history with background work enabled, and reports the
// longest BeginSnapshot and the time to open the result.
func BenchmarkRestart(b *testing.B) {
	options, corpus := storage.Options{Directory: b.TempDir()}, createCorpus()
	store, err := storage.Open(options)
	requireNoError(b, err)
	var key []byte
	var maxBeginTime time.Duration
	for index := range b.N {
		store.History.BeginEntry(uint64(index+1), int64(index)*10, 0)
		for number := index * putsPerEntry; number < (index+1)*putsPerEntry; number++ {
			key = appendKey(key[:0], number)
			store.History.Put(key, corpus[number*251%(1<<20):][:60+number%191])
		}
		store.History.Append(machine.StreamEvents, corpus[index*recordBytes%(1<<20):][:recordBytes:recordBytes])
		requireNoError(b, store.History.EndEntry())
		if (index+1)%entriesPerSnapshot == 0 {
			start := time.Now()
			pending := store.BeginSnapshot(&raftpb.SnapshotMetadata{Index: new(uint64(index + 1))})
			maxBeginTime = max(maxBeginTime, time.Since(start))
			requireNoError(b, pending.Commit(func(io.Writer) error { return nil }))
		}
	}
	requireNoError(b, store.Close())
	start := time.Now()
	store, err = storage.Open(options)
	requireNoError(b, err)
	b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
	b.ReportMetric(maxBeginTime.Seconds()*1000, "max-begin-snapshot-ms")
	b.ReportMetric(float64(measureFileBytes(b, vfs.Default, options.Directory))/(1<<20), "disk-MiB")
	requireNoError(b, store.Close())
}

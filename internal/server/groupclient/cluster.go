package groupclient

import (
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/shortage"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Config lists the groups of a cluster.
type Config struct {
	// ClusterID changes with a restore.
	ClusterID string
	// Ledgers and Shards are the groups that are in service now, indexed by number - 1.
	Ledgers, Shards []*replica.Client
	// GetSettings returns the cluster's stored settings, which may change.
	GetSettings func() *config.Settings
	// GetFileSettings returns the settings of the latest cluster file, which lists a group before it is in service.
	GetFileSettings func() config.Settings
	// ReadLedgerCount returns the stored ledger_count, and GetLedgerClient the client of any of those ledgers.
	ReadLedgerCount func() int
	GetLedgerClient func(ledger uint32) *replica.Client
	// GetShortageCause is shortage.Watcher.GetCause, or nil.
	GetShortageCause func(ledger uint32) shortage.Cause
}

// Cluster holds the clients of all groups.
type Cluster struct {
	// Ledgers and shards are the groups of Config, indexed by number - 1. Only those accept writes.
	Ledgers []*Ledger
	Shards  []*Shard

	config Config
	// knownLedgers holds Ledgers, followed by those that ListLedgers has found since.
	knownLedgerMutex sync.Mutex
	knownLedgers     []*Ledger
}

// NewCluster sends no request.
func NewCluster(config Config) *Cluster {
	c := &Cluster{config: config}
	for _, client := range config.Ledgers {
		c.addLedgerLocked(client)
	}
	c.Ledgers = slices.Clone(c.knownLedgers)
	for index, client := range config.Shards {
		c.Shards = append(c.Shards, NewShard(index, client))
	}
	return c
}

func (c *Cluster) addLedgerLocked(client *replica.Client) {
	index := len(c.knownLedgers)
	currency := c.config.GetSettings().GetLedger(uint32(index + 1)).Currency
	c.knownLedgers = append(c.knownLedgers, NewLedger(index, client, currency))
}

// ListLedgers returns every ledger of the cluster, indexed by number - 1. That includes those added since this gateway
// started, on which a gateway that has restarted already accepts writes.
func (c *Cluster) ListLedgers() []*Ledger {
	ledgerCount := c.config.ReadLedgerCount()
	c.knownLedgerMutex.Lock()
	defer c.knownLedgerMutex.Unlock()
	for index := len(c.knownLedgers); index < ledgerCount; index++ {
		c.addLedgerLocked(c.config.GetLedgerClient(uint32(index + 1)))
	}
	return slices.Clip(c.knownLedgers)
}

// GetShortageCause says why ledger, or for 0 the member registry, may not grow, or returns the zero value.
func (c *Cluster) GetShortageCause(ledger uint32) shortage.Cause {
	if c.config.GetShortageCause == nil {
		return shortage.Cause{}
	}
	return c.config.GetShortageCause(ledger)
}

func (c *Cluster) GetLedger(number uint32) (*Ledger, *pb.Error) {
	ledgers := c.Ledgers
	if int64(number) > int64(len(ledgers)) {
		ledgers = c.ListLedgers()
	}
	if err := swap.ValidateLedger(number, len(ledgers)); err != nil {
		return nil, err
	}
	return ledgers[number-1], nil
}

// SelectLedger returns the ledger with number, or every ledger for 0.
func (c *Cluster) SelectLedger(number uint32) ([]*Ledger, *pb.Error) {
	if number == 0 {
		return c.ListLedgers(), nil
	}
	return c.SelectLedgers([]uint32{number})
}

// SelectLedgers returns the ledgers with numbers, each once and in ascending
// order, or every ledger if numbers is empty.
func (c *Cluster) SelectLedgers(numbers []uint32) ([]*Ledger, *pb.Error) {
	ledgers := c.ListLedgers()
	if len(numbers) == 0 {
		return ledgers, nil
	}
	selected := make([]*Ledger, len(ledgers))
	for _, number := range numbers {
		if err := swap.ValidateLedger(number, len(ledgers)); err != nil {
			return nil, err
		}
		selected[number-1] = ledgers[number-1]
	}
	return slices.DeleteFunc(selected, func(ledger *Ledger) bool { return ledger == nil }), nil
}

// CheckWritable refuses a ledger that is not in c.ledgers. The error is retryable for one that is being added.
func (c *Cluster) CheckWritable(number uint32) *pb.Error {
	err := swap.ValidateLedger(number, len(c.Ledgers))
	if err != nil && swap.ValidateLedger(number, c.config.GetFileSettings().LedgerCount) == nil {
		return pb.NewError(apierror.Unavailable,
			"ledger=%d is being added, and this gateway accepts writes for it after its restart", number)
	}
	return err
}

// CheckCurrency refuses a stated currency that is not that of the ledger with number.
func (c *Cluster) CheckCurrency(number uint32, currency string) *pb.Error {
	ledger, err := c.GetLedger(number)
	if err != nil {
		return err
	}
	return swap.ValidateCurrency(currency, number, ledger.Currency)
}

func (c *Cluster) DescribeLedger(ledger *Ledger) *pb.LedgerDescription {
	settings := c.config.GetSettings().GetLedger(ledger.Number)
	return &pb.LedgerDescription{
		Ledger:        ledger.Number,
		Currency:      settings.Currency,
		DecimalPlaces: uint32(settings.Decimals),
		CommitDelayMs: settings.CommitDelay.Milliseconds(),
	}
}

// RequireLogArchive returns an error if the cluster has none.
func (c *Cluster) RequireLogArchive() *pb.Error {
	if c.config.GetSettings().ArchiveCount == 0 {
		return pb.NewError(apierror.InvalidArgument, "archive_count=0, but a vault pays only what a log archive has stored")
	}
	return nil
}

//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// The free space in each page keeps updates heap-only. An obligation has at most
// one escrow, so locking needs no update of the obligation.
const createTables = `
CREATE TABLE accounts (
	id int PRIMARY KEY,
	balance bigint NOT NULL CHECK (balance >= 0)
) WITH (fillfactor = 50, autovacuum_enabled = false);
CREATE TABLE obligations (
	id int PRIMARY KEY, debtor int NOT NULL, creditor int NOT NULL,
	amount bigint NOT NULL,
	settled bigint NOT NULL DEFAULT 0 CHECK (settled <= amount)
) WITH (fillfactor = 50, autovacuum_enabled = false);
CREATE TABLE escrows (
	obligation int PRIMARY KEY, payer int NOT NULL, payee int NOT NULL,
	amount bigint NOT NULL, expires_at timestamptz NOT NULL, hashlock bytea NOT NULL
) WITH (autovacuum_vacuum_threshold = 20000, autovacuum_analyze_threshold = 2000000000, vacuum_truncate = false)`

func formatDatabaseName(ledgerIndex int) string {
	return fmt.Sprintf("ledger_%d", ledgerIndex+1)
}

// visitLedgers runs visit concurrently, with a connection to each ledger's database.
func visitLedgers(
	ctx context.Context, database *server, data *dataset, visit func(connection *pgx.Conn, ledgerIndex int) error,
) error {
	var group errgroup.Group
	for ledgerIndex := range data.openingBalances {
		group.Go(func() error {
			connection, err := database.connect(ctx, formatDatabaseName(ledgerIndex))
			if err != nil {
				return err
			}
			defer connection.Close(ctx)
			if err := visit(connection, ledgerIndex); err != nil {
				return fmt.Errorf("%s: %w", formatDatabaseName(ledgerIndex), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func loadLedgers(ctx context.Context, database *server, data *dataset) error {
	connection, err := database.connect(ctx, "postgres")
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	for ledgerIndex := range data.openingBalances {
		if _, err := connection.Exec(ctx, "CREATE DATABASE "+formatDatabaseName(ledgerIndex)); err != nil {
			return err
		}
	}
	err = visitLedgers(ctx, database, data, func(connection *pgx.Conn, ledgerIndex int) error {
		return loadLedger(ctx, connection, data, ledgerIndex)
	})
	if err == nil {
		_, err = connection.Exec(ctx, "CHECKPOINT")
	}
	return err
}

func loadLedger(ctx context.Context, connection *pgx.Conn, data *dataset, ledgerIndex int) error {
	if _, err := connection.Exec(ctx, createTables); err != nil {
		return err
	}
	var accounts, obligations [][]any
	balances := data.openingBalances[ledgerIndex]
	for _, account := range slices.Sorted(maps.Keys(balances)) {
		accounts = append(accounts, []any{account, balances[account]})
	}
	data.visitLegs(ledgerIndex, func(owner *chain, owed leg) {
		obligations = append(obligations,
			[]any{owed.obligation, owed.payer, owed.payee, owner.amount * data.instalmentCount})
	})
	if _, err := connection.CopyFrom(ctx, pgx.Identifier{"accounts"}, []string{"id", "balance"},
		pgx.CopyFromRows(accounts)); err != nil {
		return err
	}
	columns := []string{"id", "debtor", "creditor", "amount"}
	if _, err := connection.CopyFrom(ctx, pgx.Identifier{"obligations"}, columns,
		pgx.CopyFromRows(obligations)); err != nil {
		return err
	}
	_, err := connection.Exec(ctx, "VACUUM ANALYZE accounts, obligations")
	return err
}

// verifyLedgers compares every row with what the settled cycles imply. Each
// expected payment leaves one account and enters another, so equal balances and
// no escrows also prove conservation.
func verifyLedgers(ctx context.Context, database *server, data *dataset) error {
	return visitLedgers(ctx, database, data, func(connection *pgx.Conn, ledgerIndex int) error {
		balances, settled := maps.Clone(data.openingBalances[ledgerIndex]), make(map[int32]int64)
		data.visitLegs(ledgerIndex, func(owner *chain, paid leg) {
			total := owner.amount * owner.settledCount
			balances[paid.payer] -= total
			balances[paid.payee] += total
			settled[paid.obligation] = total
		})
		for query, expected := range map[string]map[int32]int64{
			"SELECT id, balance FROM accounts":       balances,
			"SELECT id, settled FROM obligations":    settled,
			"SELECT obligation, amount FROM escrows": nil,
		} {
			if err := compareRows(ctx, connection, query, expected); err != nil {
				return fmt.Errorf("%s: %w", query, err)
			}
		}
		return nil
	})
}

func compareRows(ctx context.Context, connection *pgx.Conn, query string, expected map[int32]int64) error {
	var key int32
	var actual int64
	rows, _ := connection.Query(ctx, query) // ForEachRow returns the error.
	tag, err := pgx.ForEachRow(rows, []any{&key, &actual}, func() error {
		if actual != expected[key] {
			return fmt.Errorf("key=%d has value=%d, expected %d", key, actual, expected[key])
		}
		return nil
	})
	if err == nil && tag.RowsAffected() != int64(len(expected)) {
		return fmt.Errorf("row_count=%d, expected %d", tag.RowsAffected(), len(expected))
	}
	return err
}

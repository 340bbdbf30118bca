//go:build linux

package main

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// lockLegs escrows each leg whose obligation has the amount left and whose payer
// can cover it after its earlier legs in the batch. It returns the positions,
// from 1, of the legs that it refused.
const lockLegs = `
WITH requested AS (
	SELECT * FROM unnest($1::int[], $2::bigint[], $3::bytea[])
		WITH ORDINALITY AS r(obligation, amount, hashlock, position)
), owed AS (
	SELECT r.*, o.debtor, o.creditor,
		sum(r.amount) OVER (PARTITION BY o.debtor ORDER BY r.position ROWS UNBOUNDED PRECEDING) AS running_total
	FROM requested r JOIN obligations o ON o.id = r.obligation
	WHERE o.amount - o.settled >= r.amount
), locked AS (
	INSERT INTO escrows
	SELECT w.obligation, w.debtor, w.creditor, w.amount, now() + interval '30 seconds', w.hashlock
	FROM owed w JOIN accounts a ON a.id = w.debtor
	WHERE w.running_total <= a.balance
	RETURNING obligation, payer, amount
), debited AS (
	UPDATE accounts a SET balance = a.balance - d.total
	FROM (SELECT payer, sum(amount)::bigint AS total FROM locked GROUP BY payer) d WHERE a.id = d.payer
)
SELECT position FROM requested WHERE obligation NOT IN (SELECT obligation FROM locked)`

// claimLegs pays each escrow that its secret opens and settles the obligation.
const claimLegs = `
WITH claimed AS (
	DELETE FROM escrows e USING unnest($1::int[], $2::bytea[]) AS r(obligation, secret)
	WHERE e.obligation = r.obligation AND e.hashlock = sha256(r.secret) AND now() < e.expires_at
	RETURNING e.obligation, e.payee, e.amount
), credited AS (
	UPDATE accounts a SET balance = a.balance + c.total
	FROM (SELECT payee, sum(amount)::bigint AS total FROM claimed GROUP BY payee) c WHERE a.id = c.payee
)
UPDATE obligations o SET settled = o.settled + c.amount FROM claimed c WHERE o.id = c.obligation`

const refundLegs = `
WITH refunded AS (
	DELETE FROM escrows e USING unnest($1::int[]) AS r(obligation) WHERE e.obligation = r.obligation
	RETURNING e.payer, e.amount
)
UPDATE accounts a SET balance = a.balance + r.total
FROM (SELECT payer, sum(amount)::bigint AS total FROM refunded GROUP BY payer) r WHERE a.id = r.payer`

// request is one leg of a cycle in flight.
type request struct {
	cycle    *cycle
	legIndex int
}

// batch is one transaction, and therefore one round trip and one commit.
type batch struct {
	locks, claims, refunds []request
	// refusedPositions holds the result of lockLegs.
	refusedPositions []int64
}

func (b *batch) isEmpty() bool {
	return len(b.locks)+len(b.claims)+len(b.refunds) == 0
}

func buildColumn[T any](requests []request, getValue func(request) T) []T {
	column := make([]T, len(requests))
	for index, source := range requests {
		column[index] = getValue(source)
	}
	return column
}

func (r request) getObligation() int32 { return r.cycle.chain.legs[r.legIndex].obligation }
func (r request) getAmount() int64     { return r.cycle.chain.amount }
func (r request) getHashlock() []byte  { return r.cycle.hashlock[:] }
func (r request) getSecret() []byte    { return r.cycle.secret[:] }

// execute releases escrows first, so that their funds serve the batch's locks.
func (b *batch) execute(ctx context.Context, connection *pgx.Conn) error {
	var statements pgx.Batch
	if len(b.claims) > 0 {
		claim := statements.Queue(claimLegs, buildColumn(b.claims, request.getObligation),
			buildColumn(b.claims, request.getSecret))
		claim.Fn = func(results pgx.BatchResults) error {
			tag, err := results.Exec()
			if err == nil && tag.RowsAffected() != int64(len(b.claims)) {
				return fmt.Errorf("claimed %d legs, expected %d", tag.RowsAffected(), len(b.claims))
			}
			return err
		}
	}
	if len(b.refunds) > 0 {
		statements.Queue(refundLegs, buildColumn(b.refunds, request.getObligation))
	}
	if len(b.locks) > 0 {
		lock := statements.Queue(lockLegs,
			buildColumn(b.locks, request.getObligation), buildColumn(b.locks, request.getAmount),
			buildColumn(b.locks, request.getHashlock))
		lock.Query(func(rows pgx.Rows) (err error) {
			b.refusedPositions, err = pgx.CollectRows(rows, pgx.RowTo[int64])
			return err
		})
	}
	return connection.SendBatch(ctx, &statements).Close()
}

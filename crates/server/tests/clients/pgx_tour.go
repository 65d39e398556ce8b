// What applications ask of pgx, beyond the example.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func expect[T comparable](got, wanted T) {
	if got != wanted {
		log.Panicf("got %v, wanted %v", got, wanted)
	}
}

type trip struct {
	ID   int64
	Fare float64
	Note *string
	At   time.Time
}

func main() {
	ctx, noon := context.Background(), time.Date(2030, 1, 2, 12, 0, 0, 0, time.UTC)
	db := must(pgx.Connect(ctx, "postgres://shardline@"+os.Args[1]+"/shardline"))
	check(db.Ping(ctx))
	must(db.Exec(ctx, "CREATE TABLE trips (id bigint PRIMARY KEY, fare numeric(8, 2), note text, at timestamptz)"))

	// This is COPY in the binary format.
	rows := pgx.CopyFromSlice(30000, func(n int) ([]any, error) { return []any{n, 2.5, nil, noon}, nil })
	expect(must(db.CopyFrom(ctx, pgx.Identifier{"trips"}, []string{"id", "fare", "note", "at"}, rows)), 30000)

	for _, mode := range []pgx.QueryExecMode{
		pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec,
		pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol,
	} {
		found := must(db.Query(ctx, "SELECT * FROM trips WHERE id = ANY($1) AND at = $2", mode, []int64{7, -7}, noon))
		row := must(pgx.CollectExactlyOneRow(found, pgx.RowToStructByName[trip]))
		row.At = row.At.UTC()
		expect(row, trip{7, 2.5, nil, noon})
	}

	// A batch is one transaction.
	batch := &pgx.Batch{}
	batch.Queue("DELETE FROM trips WHERE id = $1", 1)
	batch.Queue("INSERT INTO trips (id) VALUES ($1)", 2)
	var refusal *pgconn.PgError
	expect(errors.As(db.SendBatch(ctx, batch).Close(), &refusal) && refusal.Code == "23505", true)

	check(pgx.BeginTxFunc(ctx, db, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) error {
		expect(must(tx.Exec(ctx, "UPDATE trips SET fare = fare + $1 WHERE id < $2", 1, 3)).RowsAffected(), 3)
		return nil
	}))
	must(db.Exec(ctx, "DROP TABLE trips"))
}

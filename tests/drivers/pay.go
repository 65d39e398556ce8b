// Pays through pgx's pool. `run` says what a payer prints.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const pay = "SELECT pay($1)"

var numbers atomic.Int64

func keepPaying(way string, call func(payment string) error) {
	for {
		payment, began := fmt.Sprintf("pgx-%s:%d", way, numbers.Add(1)), time.Now()
		outcome, rest := "ok", 5*time.Millisecond
		if err := call(payment); err != nil {
			outcome, rest = "broken", 50*time.Millisecond
			var refusal *pgconn.PgError
			if errors.As(err, &refusal) {
				outcome = refusal.Code
			}
		}
		fmt.Println(payment, outcome, time.Since(began).Milliseconds())
		time.Sleep(rest)
	}
}

func main() {
	ctx := context.Background()
	pool, err := pgxpool.New(ctx, "postgres://payer:secret@"+os.Args[1]+"/shardline")
	if err != nil {
		panic(err)
	}
	go keepPaying("single", func(payment string) error {
		_, err := pool.Exec(ctx, pay, payment)
		return err
	})
	go keepPaying("block", func(payment string) error {
		return pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, pay, payment)
			return err
		})
	})
	go keepPaying("batch", func(payment string) error {
		batch := &pgx.Batch{}
		batch.Queue(pay, payment)
		batch.Queue("SELECT 1")
		return pool.SendBatch(ctx, batch).Close()
	})
	io.Copy(io.Discard, os.Stdin)
}

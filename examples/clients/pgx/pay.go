// One payment with pgx. Usage: go run . HOST:PORT,HOST:PORT REQUEST_ID
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

func send(ctx context.Context, hosts, requestID string) (outcome string, err error) {
	db, err := pgx.Connect(ctx, "postgres://shardline@"+hosts+"/shardline")
	if err != nil {
		return "", err
	}
	defer db.Close(ctx)
	err = db.QueryRow(ctx, "SELECT pay_once($1, $2, $3, $4)", requestID, 1, 2, "2.50").Scan(&outcome)
	return outcome, err
}

func pay(ctx context.Context, hosts, requestID string) (string, error) {
	for attempt := time.Duration(0); attempt < 20; attempt++ {
		outcome, err := send(ctx, hosts, requestID)
		// 40001, 57P01, 57P03: not paid. 08007, or a lost connection: perhaps paid, so keep the same id.
		passing := map[string]bool{"40001": true, "57P01": true, "57P03": true, "08007": true}
		var refusal *pgconn.PgError
		if err == nil || errors.As(err, &refusal) && !passing[refusal.Code] {
			return outcome, err
		}
		time.Sleep(attempt * 50 * time.Millisecond)
	}
	return "", fmt.Errorf("the outcome of %s is not known yet", requestID)
}

func main() {
	outcome, err := pay(context.Background(), os.Args[1], os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(outcome)
}

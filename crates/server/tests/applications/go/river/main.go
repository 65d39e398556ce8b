// River: the workers of several clients run each job once, and a unique job is inserted once.
package main

import (
	"context"
	"log"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
	"github.com/riverqueue/river/rivertype"
)

const jobs = 200

type Count struct{ N int }

func (Count) Kind() string { return "count" }

// River logs the errors of its background work, and goes on.
type exitOnLog struct{}

func (exitOnLog) Write(line []byte) (int, error) {
	log.Panic(string(line))
	return 0, nil
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	driver := riverpgxv5.New(must(pgxpool.New(ctx, "")))
	migrator := must(rivermigrate.New(driver, nil))
	must(migrator.Migrate(ctx, rivermigrate.DirectionUp, nil))

	var runs [jobs]atomic.Int32
	workers := river.NewWorkers()
	river.AddWorker(workers, river.WorkFunc(func(_ context.Context, job *river.Job[Count]) error {
		runs[job.Args.N].Add(1)
		return nil
	}))
	config := &river.Config{
		Logger:  slog.New(slog.NewTextHandler(exitOnLog{}, &slog.HandlerOptions{Level: slog.LevelError})),
		Queues:  map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 4}},
		Workers: workers,
	}
	clients := [...]*river.Client[pgx.Tx]{nil, nil, nil}
	for n := range clients {
		clients[n] = must(river.NewClient(driver, config))
		must(0, clients[n].Start(ctx))
	}
	unique := &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: true}}
	for n := range 2 * jobs {
		must(clients[n%3].Insert(ctx, Count{n / 2}, unique))
	}
	completed := river.NewJobListParams().States(rivertype.JobStateCompleted).First(2 * jobs)
	for len(must(clients[0].JobList(ctx, completed)).Jobs) < jobs {
		time.Sleep(100 * time.Millisecond)
	}
	for n := range runs {
		if runs[n].Load() != 1 {
			log.Panicln("job", n, "ran", runs[n].Load(), "times")
		}
	}
	later := must(clients[0].Insert(ctx, Count{0}, &river.InsertOpts{Queue: "later"})).Job.ID
	must(clients[0].JobCancel(ctx, later))
	must(clients[0].JobRetry(ctx, later))
	must(clients[0].JobDelete(ctx, later))
	must(0, clients[0].QueuePause(ctx, river.QueueDefault, nil))
	for _, client := range clients {
		must(0, client.Stop(ctx))
	}
	must(migrator.Migrate(ctx, rivermigrate.DirectionDown, &rivermigrate.MigrateOpts{TargetVersion: -1}))
}

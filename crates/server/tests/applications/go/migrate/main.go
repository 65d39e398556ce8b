// golang-migrate, through both of its drivers: of several that start at once, one migrates.
package main

import (
	"errors"
	"log"
	"os"

	"github.com/golang-migrate/migrate/v4"
	_ "github.com/golang-migrate/migrate/v4/database/pgx/v5"
	_ "github.com/golang-migrate/migrate/v4/database/postgres"
	_ "github.com/golang-migrate/migrate/v4/source/file"
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func main() {
	for _, driver := range []string{"postgres", "pgx5"} {
		open := func() *migrate.Migrate {
			m, err := migrate.New("file://migrate/sql", driver+":///"+os.Getenv("PGDATABASE")+"?sslmode=disable")
			check(err)
			return m
		}
		results := make(chan error)
		for range 3 {
			go func() { results <- open().Migrate(1) }()
		}
		applied := 0
		for range 3 {
			if err := <-results; !errors.Is(err, migrate.ErrNoChange) {
				check(err)
				applied++
			}
		}
		m := open()
		check(m.Up())
		if version, dirty, _ := m.Version(); applied != 1 || version != 2 || dirty {
			log.Panicln(applied, version, dirty)
		}
		check(m.Down())
		check(m.Up())
		check(m.Drop())
	}
}

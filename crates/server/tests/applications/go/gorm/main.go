// GORM: migrates its models twice, and stores and loads related rows.
package main

import (
	"log"

	"gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/clause"
)

type Author struct {
	gorm.Model
	Name  string `gorm:"size:40;uniqueIndex;default:Anonymous;comment:As printed"`
	Rank  int    `gorm:"check:rank >= 0"`
	Books []Book `gorm:"many2many:wrote"`
}

type Book struct {
	ID    uint
	Title string `gorm:"unique"`
	Price float64
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func main() {
	db, err := gorm.Open(postgres.Open(""))
	check(err)
	check(db.AutoMigrate(&Author{}, &Book{}))
	check(db.Create(&Author{Name: "Ann", Books: []Book{{Title: "A", Price: 1.5}, {Title: "B"}}}).Error)
	check(db.AutoMigrate(&Author{}, &Book{}))
	upsert := clause.OnConflict{Columns: []clause.Column{{Name: "name"}}, UpdateAll: true}
	check(db.Clauses(upsert).Create(&Author{Name: "Ann", Rank: 2}).Error)
	var ann Author
	check(db.Preload("Books").First(&ann, "name = ?", "Ann").Error)
	indexes, err := db.Migrator().GetIndexes(&Author{})
	check(err)
	if ann.Rank != 2 || len(ann.Books) != 2 || len(indexes) != 2 {
		log.Panicln(ann, indexes)
	}
	check(db.Migrator().DropTable(&Author{}, &Book{}))
}

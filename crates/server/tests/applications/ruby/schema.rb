ActiveRecord::Schema.define(version: 2) do

  # These are extensions that must be enabled in order to support this database
  enable_extension "pgcrypto"
  enable_extension "plpgsql"

  create_table "authors", comment: "Whoever writes", force: :cascade do |t|
    t.string "name", limit: 40, null: false
    t.jsonb "facts", default: {}
    t.inet "address"
    t.interval "wait"
    t.integer "rank", default: 3
    t.integer "books_count", default: 0
    t.datetime "created_at", precision: 6, null: false
    t.datetime "updated_at", precision: 6, null: false
    t.index ["facts"], name: "index_authors_on_facts", using: :gin
    t.index ["name"], name: "index_authors_on_name", unique: true
    t.index ["rank"], name: "index_authors_on_rank"
    t.check_constraint "rank >= 0", name: "ranked"
  end

  create_table "books", id: :uuid, default: -> { "gen_random_uuid()" }, force: :cascade do |t|
    t.bigint "author_id"
    t.string "title", default: "Untitled"
    t.decimal "price", precision: 8, scale: 2, default: "1.5"
    t.boolean "sold", default: false
    t.date "due", default: "2030-01-01"
    t.text "tags", default: [], array: true
    t.index ["author_id"], name: "index_books_on_author_id"
    t.index ["price", "title"], name: "index_books_on_price_and_title", order: { price: :desc }, where: "(price > (5)::numeric)"
  end

  add_foreign_key "books", "authors"
end

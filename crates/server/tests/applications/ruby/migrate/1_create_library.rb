class CreateLibrary < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pgcrypto"
    create_table :authors, comment: "Whoever writes" do |t|
      t.string :name, limit: 40, null: false, index: { unique: true }
      t.jsonb :facts, default: {}, index: { using: :gin }
      t.inet :address
      t.interval :wait
      t.integer :level, default: -1
      t.integer :books_count, default: 0
      t.timestamps
    end
    create_table :books, id: :uuid do |t|
      t.references :author, foreign_key: true
      t.string :title, default: "Untitled"
      t.decimal :price, precision: 8, scale: 2, default: 1.5
      t.boolean :sold, default: false
      t.date :due, default: "2030-01-01"
      t.text :tags, array: true, default: []
      t.index %i[price title], order: { price: :desc }, where: "(price > (5)::numeric)"
    end
  end
end

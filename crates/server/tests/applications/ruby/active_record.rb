# Rails's ActiveRecord: migrations, the schema dump and its load, models, locks and fixtures.
require "active_record"
require "active_record/fixtures"
require "minitest/autorun"
require "tmpdir"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"])
ActiveRecord::Migration.verbose = false

class Author < ActiveRecord::Base
  has_many :books, dependent: :destroy
end

class Book < ActiveRecord::Base
  belongs_to :author, counter_cache: true, touch: true
end

class ActiveRecordTest < Minitest::Test
  MIGRATIONS = ActiveRecord::MigrationContext.new(File.join(__dir__, "migrate"), ActiveRecord::SchemaMigration)

  def setup
    MIGRATIONS.migrate
    ActiveRecord::Base.clear_cache!
  end

  def teardown = MIGRATIONS.migrate(0)

  def dump = ActiveRecord::SchemaDumper.dump(Author.connection, StringIO.new).string

  def test_the_schema_is_dumped_as_from_postgresql_and_loads
    assert_equal File.read(File.join(__dir__, "schema.rb")), dump[/^ActiveRecord::Schema.*/m]
    load File.join(__dir__, "schema.rb")
    assert_equal File.read(File.join(__dir__, "schema.rb")), dump[/^ActiveRecord::Schema.*/m]
  end

  def test_models
    ann = Author.create!(name: "Ann", facts: { born: 1970 }, address: "10.0.0.1", wait: 2.days)
    ann.books.create!([{ price: 1, tags: ["a"] }, { price: 7 }])
    assert_equal ann, Author.create_or_find_by!(name: "Ann")
    assert_equal [2, 2.days, 3], ann.reload.values_at(:books_count, :wait, :rank)
    assert_equal({ "Ann" => 8 }, Book.joins(:author).group(:name).sum(:price))
    assert_equal [ann], Author.eager_load(:books).where("facts @> ?", { born: 1970 }.to_json).order(:name).limit(1)
    assert_equal ["Untitled"], Book.where("'a' = ANY (tags)").pluck(:title)
    Author.upsert_all([{ name: "Ann", rank: 5, created_at: Time.now, updated_at: Time.now }], unique_by: :name)
    assert_equal 5, Author.find_each.first.rank
    assert_raises(ActiveRecord::InvalidForeignKey) { ann.delete }
    ann.reload.destroy
    assert_equal 0, Book.count
  end

  def test_a_row_lock_is_waited_for
    id = Author.create!(name: "Ann", rank: 0).id
    add = -> { Author.find(id).then { |ann| ann.with_lock { ann.update!(rank: ann.rank + 1) } } }
    4.times.map { Thread.new { Author.connection_pool.with_connection { 20.times { add.call } } } }.each(&:join)
    assert_equal 80, Author.find(id).rank
  end

  def test_fixtures
    Dir.mktmpdir do |dir|
      File.write("#{dir}/authors.yml", "ann: { name: Ann }")
      File.write("#{dir}/books.yml", "first: { author: ann }")
      ActiveRecord::FixtureSet.create_fixtures(dir, %w[authors books])
    end
    assert_equal "Ann", Book.first.author.name
    assert_operator Author.create!(name: "Bob").id, :>, Book.first.author_id
    Author.connection.truncate_tables("authors", "books")
  end
end

// TypeORM: synchronizes a schema, finds nothing more to change, and saves and loads related rows.
import assert from "node:assert/strict";
import { DataSource, EntitySchema, ILike } from "typeorm";

const Author = new EntitySchema({
  name: "author",
  columns: {
    id: { type: "uuid", primary: true, generated: "uuid" },
    name: { type: "varchar", length: 40, unique: true, default: "Anonymous" },
    mood: { type: "enum", enum: ["calm", "wild"], default: "calm" },
    facts: { type: "jsonb", default: {} },
    rank: { type: "int", default: -1 },
    joined: { type: "timestamptz", createDate: true },
    version: { type: "int", version: true },
  },
  relations: { books: { type: "one-to-many", target: "book", inverseSide: "author", cascade: true } },
});
const Book = new EntitySchema({
  name: "book",
  columns: { id: { type: "int", primary: true, generated: true }, price: { type: "numeric", precision: 8, scale: 2 } },
  relations: { author: { type: "many-to-one", target: "author", onDelete: "CASCADE" } },
  indices: [{ columns: ["price"], where: "price > 5" }],
  checks: [{ expression: "price > 0" }],
});

const source = await new DataSource({ type: "postgres", entities: [Author, Book], synchronize: true }).initialize();
assert.deepEqual((await source.driver.createSchemaBuilder().log()).upQueries, []);
await source.manager.save(Author, { name: "Ann", books: [{ price: 1 }, { price: 7 }] });
await source.manager.upsert(Author, { name: "Ann", mood: "wild" }, ["name"]);
const [[ann], count] = await source.manager.findAndCount(Author, {
  where: { name: ILike("a%") },
  relations: { books: true },
  take: 1,
});
assert.deepEqual([count, ann.mood, ann.books.length], [1, "wild", 2]);
await source.synchronize(true);
assert.equal(await source.manager.count(Book), 0);
await source.destroy();

// Knex: migrates up and down under its lock.
import assert from "node:assert/strict";
import knex from "knex";

const steps = {
  create: {
    up: (db) =>
      db.schema.createTable("books", (table) => {
        table.increments();
        table.string("title").notNullable().defaultTo("Untitled").unique();
        table.enu("state", ["draft", "out"]);
        table.jsonb("facts");
        table.timestamps(true, true);
      }),
    down: (db) => db.schema.dropTable("books"),
  },
  widen: {
    up: (db) => db.schema.alterTable("books", (table) => table.text("title").alter()),
    down: (db) => db.schema.alterTable("books", (table) => table.string("title").alter()),
  },
};
const migrationSource = {
  getMigrations: async () => Object.keys(steps),
  getMigrationName: (name) => name,
  getMigration: async (name) => steps[name],
};
const db = knex({ client: "pg", connection: {}, migrations: { migrationSource } });
await db.migrate.latest();
assert.equal((await db("books").columnInfo()).title.type, "text");
await db("books").insert({ title: "A", state: "draft" });
await db("books").insert({ title: "A", facts: { pages: 9 } }).onConflict("title").merge();
assert.equal((await db("books").whereJsonSupersetOf("facts", { pages: 9 })).length, 1);
assert.equal((await db("books").whereJsonPath("facts", "$.pages", ">", 5)).length, 1);
await db.migrate.rollback();
assert.equal(await db.schema.hasTable("books"), false);
await db.destroy();

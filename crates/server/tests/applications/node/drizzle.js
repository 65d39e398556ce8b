// Drizzle: its kit writes and applies migrations and then finds nothing to push; its queries nest by JSON.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { migrate } from "drizzle-orm/node-postgres/migrator";
import * as schema from "./drizzle_schema.js";

const { authors, books } = schema;
const url = `postgres:///${process.env.PGDATABASE}`;
const out = mkdtempSync("migrations-");
const kit = (...words) =>
  execFileSync(process.execPath, ["node_modules/drizzle-kit/bin.cjs", ...words, "--dialect=postgresql"]).toString();

const db = drizzle(url, { schema });
kit("generate", "--schema=drizzle_schema.js", `--out=${out}`);
await migrate(db, { migrationsFolder: out });
await migrate(db, { migrationsFolder: out });
assert.match(kit("push", "--schema=drizzle_schema.js", `--url=${url}`, "--verbose"), /No changes detected/);
assert.match(kit("pull", `--url=${url}`, `--out=${out}/pulled`), /schema file is ready/);
rmSync(out, { recursive: true });

const [ann] = await db.insert(authors).values([{ name: "Ann", facts: { born: 1970 } }, { name: "Bob" }]).returning();
await db.transaction(async (tx) => {
  await tx.insert(books).values(["A", "B"].map((title) => ({ title, author: ann.id, price: "9.5", tags: [title] })));
  await assert.rejects(tx.transaction((inner) => inner.insert(books).values({ price: "-1" })));
});
await db.insert(authors).values({ name: "Ann" }).onConflictDoUpdate({ target: authors.name, set: { mood: "wild" } });
const found = await db.query.authors.findMany({
  columns: { mood: true },
  orderBy: authors.name,
  with: { books: { columns: { tags: true }, orderBy: books.title, limit: 1, with: { by: { columns: { facts: true } } } } },
});
assert.deepEqual(found, [
  { mood: "wild", books: [{ tags: ["A"], by: { facts: { born: 1970 } } }] },
  { mood: "calm", books: [] },
]);
await db.delete(authors).where(eq(sql`${authors.facts}->>'born'`, "1970"));
assert.equal(await db.$count(books), 0);
await db.$client.end();

import { relations, sql } from "drizzle-orm";
import * as pg from "drizzle-orm/pg-core";

export const mood = pg.pgEnum("mood", ["calm", "wild"]);
export const authors = pg.pgTable("authors", {
  id: pg.integer().primaryKey().generatedAlwaysAsIdentity(),
  name: pg.varchar({ length: 40 }).notNull().unique(),
  mood: mood().default("calm"),
  facts: pg.jsonb().default({}),
  joined: pg.timestamp({ withTimezone: true }).defaultNow(),
});
export const books = pg.pgTable(
  "books",
  {
    id: pg.uuid().primaryKey().defaultRandom(),
    number: pg.serial(),
    author: pg.integer().references(() => authors.id, { onDelete: "cascade" }),
    title: pg.text().notNull().default("Untitled"),
    price: pg.numeric({ precision: 8, scale: 2 }),
    sold: pg.boolean().default(false),
    tags: pg.text().array(),
  },
  (it) => [pg.index().on(it.author, it.title.desc()), pg.check("costs", sql`${it.price} > 0`)],
);
export const ofAuthors = relations(authors, ({ many }) => ({ books: many(books) }));
export const ofBooks = relations(books, ({ one }) => ({
  by: one(authors, { fields: [books.author], references: [authors.id] }),
}));

// Sequelize: creates and alters its tables, and uses the temporary function behind findOrCreate.
import assert from "node:assert/strict";
import { DataTypes, Op, Sequelize } from "sequelize";

const { PGHOST: host, PGPORT: port, PGDATABASE } = process.env;
const db = new Sequelize({ dialect: "postgres", host, port, database: PGDATABASE, logging: false });
const Author = db.define("author", {
  name: { type: DataTypes.STRING, unique: true },
  mood: { type: DataTypes.ENUM("calm", "wild"), defaultValue: "calm" },
  facts: DataTypes.JSONB,
});
const Book = db.define("book", { price: DataTypes.DECIMAL(8, 2) }, { paranoid: true, indexes: [{ fields: ["price"] }] });
Author.hasMany(Book);
await db.sync();
await db.sync({ alter: true });
assert.equal((await db.getQueryInterface().describeTable("authors")).mood.defaultValue, "calm");

await Author.create({ name: "Ann", facts: { born: 1970 }, books: [{ price: 1 }, { price: 7 }] }, { include: Book });
assert.equal((await Author.findOrCreate({ where: { name: "Bob" } }))[1], true);
await Author.upsert({ name: "Ann", mood: "wild" });
await Book.destroy({ where: { price: 1 } });
const [ann] = await Author.findAll({ where: { "facts.born": { [Op.lt]: 2000 } }, include: Book, limit: 1 });
assert.deepEqual([ann.mood, ann.books.length], ["wild", 1]);
await db.sync({ force: true });
await db.close();

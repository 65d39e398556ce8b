// What applications ask of node-postgres, beyond the example.
const assert = require("node:assert/strict");
const { Pool } = require("pg");

async function main() {
  const host = process.argv[2].split(",")[0];
  const pool = new Pool({ connectionString: `postgres://shardline@${host}/shardline` });
  await pool.query(`CREATE TABLE trips
    (id int PRIMARY KEY, fare numeric(8, 2), paid boolean, at timestamptz, token bytea)`);

  const trip = { fare: "2.50", paid: true, at: new Date(1893585600123), token: Buffer.from([0, 255]) };
  const insert = { name: "insert", text: "INSERT INTO trips VALUES ($1, $2, $3, $4, $5)" };
  const add = (id) => pool.query(insert, [id, ...Object.values(trip)]);
  await Promise.all(Array.from({ length: 100 }, (_, id) => add(id)));
  await assert.rejects(add(1), { code: "23505", table: "trips", constraint: "trips_pkey" });

  const found = await pool.query("SELECT * FROM trips WHERE id = ANY($1)", [[7, -7]]);
  assert.deepEqual(found.rows, [{ id: 7, ...trip }]);

  const db = await pool.connect();
  await db.query("BEGIN");
  assert.equal((await db.query("DELETE FROM trips WHERE id < $1", [10])).rowCount, 10);
  await db.query("ROLLBACK");
  // This fetches 30 rows at a time.
  assert.equal((await db.query({ text: "SELECT id FROM trips", rows: 30 })).rows.length, 100);
  db.release();

  await pool.query("DROP TABLE trips");
  await pool.end();
}

main();

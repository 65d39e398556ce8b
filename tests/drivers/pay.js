// Pays through node-postgres's pool, of which each host needs one. `run` says what a payer prints.
const { DatabaseError, Pool } = require("pg");
const { setTimeout: sleep } = require("timers/promises");

const pools = process.argv[2].split(",").map((host) => {
  const pool = new Pool({ connectionString: `postgres://payer:secret@${host}/shardline` });
  // Without listeners, a session that is closed between two queries ends the program.
  pool.on("error", () => {});
  pool.on("connect", (session) => session.on("error", () => {}));
  return pool;
});

const ways = {
  single: (pool, payment) => pool.query("SELECT pay($1)", [payment]),
  message: (pool, payment) => pool.query(`BEGIN; SELECT pay('${payment}'); COMMIT`),
  async block(pool, payment) {
    const session = await pool.connect();
    try {
      await session.query("BEGIN");
      await session.query("SELECT pay($1)", [payment]);
      await session.query("COMMIT");
      session.release();
    } catch (error) {
      session.release(error);
      throw error;
    }
  },
};

let number = 0;
async function keepPaying(way, pool) {
  for (;;) {
    const payment = `node-${way}:${number++}`;
    const began = performance.now();
    const outcome = await ways[way](pool, payment).then(
      () => "ok",
      (error) => (error instanceof DatabaseError ? error.code : "broken"),
    );
    console.log(payment, outcome, Math.round(performance.now() - began));
    await sleep(outcome === "ok" ? 10 : 50);
  }
}

for (const pool of pools) for (const way of Object.keys(ways)) keepPaying(way, pool);
process.stdin.on("end", () => process.exit()).resume();

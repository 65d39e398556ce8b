// One payment with node-postgres. Usage: node pay.js HOST:PORT,HOST:PORT REQUEST_ID
const { setTimeout: sleep } = require("node:timers/promises");
const { Client, DatabaseError } = require("pg");

async function pay(hosts, requestId) {
  for (let attempt = 0; attempt < 20; attempt++) {
    // This client takes one host, so each attempt tries the next.
    const db = new Client(`postgres://shardline@${hosts[attempt % hosts.length]}/shardline`);
    db.on("error", () => {}); // The query that is running fails too.
    try {
      await db.connect();
      const { rows } = await db.query("SELECT pay_once($1, $2, $3, $4)", [requestId, 1, 2, "2.50"]);
      return rows[0].pay_once;
    } catch (error) {
      // 40001, 57P01, 57P03: not paid. 08007, or a lost connection: perhaps paid, so keep the same id.
      const passing = ["40001", "57P01", "57P03", "08007"];
      if (error instanceof DatabaseError && !passing.includes(error.code)) throw error;
      await sleep(50 * attempt);
    } finally {
      await db.end();
    }
  }
  throw new Error(`the outcome of ${requestId} is not known yet`);
}

pay(process.argv[2].split(","), process.argv[3]).then(console.log);

// Pays with a cached statement while columns are added. The driver must hide each change.
const assert = require("node:assert/strict");
const postgres = require("postgres");

async function main() {
  const connect = () => postgres(`postgres://shardline@${process.argv[2]}/shardline`, { max: 1 });
  const [db, admin] = [connect(), connect()];
  for (let added = 0; added < 3; added++) {
    for (let n = 0; n < 10; n++) {
      const [row] = await db`UPDATE wallets SET paid = paid + 1 WHERE id = ${1} RETURNING *`;
      assert.equal(Object.keys(row).length, 2 + added);
    }
    await admin.unsafe(`ALTER TABLE wallets ADD note${added} text`);
  }
  await Promise.all([db.end(), admin.end()]);
}

main();

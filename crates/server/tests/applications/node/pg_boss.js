// pg-boss: several instances install its schema at once, and their workers run each job once.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { PgBoss } from "pg-boss";

const JOBS = 200;
const bosses = [0, 1, 2].map(() => new PgBoss({ database: process.env.PGDATABASE }));
for (const boss of bosses) boss.on("error", (error) => assert.fail(error.stack ?? error.message));
await Promise.all(bosses.map((boss) => boss.start()));
const [boss] = bosses;

await boss.createQueue("dead");
await boss.createQueue("shared", { retryLimit: 1, deadLetter: "dead" });
await boss.createQueue("apart", { retryLimit: 1, deadLetter: "dead", partition: true });
await boss.createQueue("short", { policy: "short" });

const runs = new Map();
async function work([{ data: { n }, retryCount }]) {
  runs.set(n, (runs.get(n) ?? 0) + 1);
  if (n % 50 === 0 || (n % 10 === 0 && retryCount === 0)) throw new Error("this try fails");
}
const queueOf = (n) => (n % 3 ? "shared" : "apart");
const options = { pollingIntervalSeconds: 0.5, localConcurrency: 4, includeMetadata: true };
for (const it of bosses) for (const queue of ["shared", "apart"]) await it.work(queue, options, work);
const numbers = [...Array(JOBS).keys()];
const ids = await Promise.all(numbers.map((n) => bosses[n % 3].send(queueOf(n), { n }, { priority: n % 4 })));

for (const n of numbers) {
  const end = n % 50 === 0 ? "failed" : "completed";
  while ((await boss.getJobById(queueOf(n), ids[n])).state !== end) await sleep(100);
}
assert.deepEqual(numbers.map((n) => runs.get(n)), numbers.map((n) => (n % 10 === 0 ? 2 : 1)));
const dead = await boss.fetch("dead", { batchSize: JOBS });
assert.deepEqual(dead.map((job) => job.data.n).sort((a, b) => a - b), [0, 50, 100, 150]);

const sent = await Promise.all(bosses.map((it) => it.send("short", {})));
assert.equal(sent.filter(Boolean).length, 1);
const throttled = await Promise.all(bosses.map((it) => it.sendThrottled("dead", {}, {}, 1e6)));
assert.equal(throttled.filter(Boolean).length, 1);
await boss.cancel("short", sent.find(Boolean));
await boss.resume("short", sent.find(Boolean));
await boss.insert("short", [{ data: { n: 1 }, singletonKey: "a" }, { data: { n: 2 }, singletonKey: "b" }]);
await boss.subscribe("news", "dead");
await boss.publish("news", {});
await boss.schedule("short", "0 3 * * *", {}, { tz: "Europe/Paris" });
assert.equal((await boss.getSchedules()).length, 1);
await boss.supervise();
await boss.getQueueStats("short");
for (const it of bosses) await it.offWork("apart");
await boss.deleteQueue("apart");
await Promise.all(bosses.map((it) => it.stop()));

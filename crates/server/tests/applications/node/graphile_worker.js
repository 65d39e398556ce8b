// Graphile Worker: concurrent workers run each job once, and those of a named queue one at a time.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { makeWorkerUtils, run } from "graphile-worker";

const JOBS = 200;
const connectionString = `postgres:///${process.env.PGDATABASE}`;
const utils = await makeWorkerUtils({ connectionString });
await utils.migrate();

const runs = Array(JOBS).fill(0);
let inQueue = 0;
async function work({ n }, { job }) {
  runs[n] += 1;
  if (n % 7 === 0) {
    assert.equal(++inQueue, 1);
    await sleep(2);
    inQueue -= 1;
  }
  if (n === 1 && job.attempts === 1) throw new Error("the first try fails");
}
const runners = await Promise.all([0, 1, 2].map(() => run({ connectionString, concurrency: 3, taskList: { work } })));
await Promise.all(runs.map((_, n) => utils.addJob("work", { n }, n % 7 ? {} : { queueName: "serial" })));

const query = (sql) => utils.withPgClient((client) => client.query(sql));
while ((await query("SELECT FROM graphile_worker.jobs")).rowCount > 0) await sleep(100);
assert.deepEqual(runs, runs.map((_, n) => (n === 1 ? 2 : 1)));

for (const n of [1, 2]) await query(`SELECT graphile_worker.add_job('later', '[${n}]', job_key := 'k')`);
const job = await utils.addJob("later", [3], { jobKey: "k" });
assert.deepEqual(job.payload, [1, 2, 3]);
await utils.rescheduleJobs([job.id], { priority: 5 });
assert.equal((await utils.completeJobs([job.id])).length, 1);
await Promise.all(runners.map((runner) => runner.stop()));
await utils.cleanup({ tasks: ["GC_JOB_QUEUES", "GC_TASK_IDENTIFIERS"] });
await utils.release();

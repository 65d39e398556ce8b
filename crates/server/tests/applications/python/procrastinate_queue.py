"""Procrastinate: concurrent workers run each job once, and never two with the same lock together."""

import asyncio
from collections import Counter

import procrastinate

JOBS = 120
app = procrastinate.App(connector=procrastinate.PsycopgConnector())
runs, running = Counter(), set()


@app.task(name="work", retry=1, pass_context=True)
async def work(context, n):
    lock = context.job.lock or n
    assert lock not in running
    running.add(lock)
    await asyncio.sleep(0.002)
    running.remove(lock)
    runs[n] += 1
    if n % 10 == 0 and context.job.attempts == 0:
        raise RuntimeError("the first try fails")


async def main():
    async with app.open_async():
        await app.schema_manager.apply_schema_async()
        # Nothing announces that a lock is free, so a job that waits for one waits for the next poll.
        options = {"concurrency": 2, "fetch_job_polling_interval": 0.1, "install_signal_handlers": False}
        workers = [asyncio.create_task(app.run_worker_async(**options)) for _ in range(3)]
        for n in range(JOBS):
            await work.configure(lock="one" if n % 7 == 0 else None).defer_async(n=n)
        while len(list(await app.job_manager.list_jobs_async(status="succeeded"))) < JOBS:
            assert not any(worker.done() for worker in workers), workers
            await asyncio.sleep(0.2)
        for worker in workers:
            worker.cancel()
        await asyncio.wait(workers)
        assert runs == {n: 2 if n % 10 == 0 else 1 for n in range(JOBS)}, runs
        assert [it["succeeded"] for it in await app.job_manager.list_queues_async()] == [JOBS]
        await app.job_manager.delete_old_jobs(nb_hours=0)
        assert not list(await app.job_manager.list_jobs_async())


asyncio.run(main())

// bench-bullmq.js PORT QUEUE add|work JOBS: adds that many jobs through BullMQ, or does them, for bench-families.py.
// It says when it is ready, starts on a line of input, and exits when it is done.

const { once } = require("node:events");
const { Queue, Worker } = require("bullmq");

const [port, name, mode, jobs] = process.argv.slice(2);
const connection = { host: "127.0.0.1", port: +port, enableAutoPipelining: true };
const [BATCH, BATCHES_AT_ONCE, JOBS_AT_ONCE] = [100, 4, 100];
const job = { name: "mail", data: { to: "ann@example.org", tags: ["a", "b"] }, opts: { removeOnComplete: true } };

async function main() {
  const queue = new Queue(name, { connection });
  await queue.waitUntilReady();
  console.log("ready");
  await once(process.stdin, "data");
  let left = +jobs;
  if (mode == "add") {
    const add = async () => {
      while ((left -= BATCH) >= 0) await queue.addBulk(Array(BATCH).fill(job));
    };
    await Promise.all(Array.from({ length: BATCHES_AT_ONCE }, add));
  } else {
    const worker = new Worker(name, async () => 1, { connection, concurrency: JOBS_AT_ONCE });
    await new Promise((done, fail) => worker.on("completed", () => --left || done()).on("error", fail));
  }
  process.exit((await queue.count()) == (mode == "add" ? +jobs : 0) ? 0 : 1);
}

main();

// BullMQ's jobs, priorities, delays, retries, flows and events.

const assert = require("node:assert");
const { FlowProducer, Queue, QueueEvents, Worker } = require("bullmq");

const { hostname, port } = new URL(process.env.REDIS_URL);
const options = { connection: { host: hostname, port: +port } };
const numbers = [...Array(200).keys()];

async function work(job) {
  if (job.name == "sum") return Object.values(await job.getChildrenValues()).reduce((a, b) => a + b);
  if (job.name == "unlucky" && job.attemptsMade < 2) throw new Error("not this time");
  await job.updateProgress(50);
  return job.data.n ** 2;
}

async function main() {
  const [queue, events] = [new Queue("sums", options), new QueueEvents("sums", { ...options, lastEventId: "0" })];
  const [flows, worker] = [new FlowProducer(options), new Worker("sums", work, { ...options, concurrency: 8 })];
  const parts = [worker, flows, events, queue];
  parts.forEach((part) => part.on("error", assert.ifError));
  const result = async (job) => (await job).waitUntilFinished(events, 50_000);

  const jobs = numbers.map((n) => ({ name: "square", data: { n }, opts: { priority: n % 3, delay: n % 5 ? 0 : 100 } }));
  assert.deepEqual(await Promise.all((await queue.addBulk(jobs)).map(result)), numbers.map((n) => n ** 2));
  assert.equal(await result(queue.add("unlucky", { n: 7 }, { attempts: 3, backoff: 20 })), 49);
  await assert.rejects(result(queue.add("unlucky", { n: 7 })), /not this time/);
  const children = [3, 4].map((n) => ({ name: "square", queueName: "sums", data: { n } }));
  assert.equal(await result((await flows.add({ name: "sum", queueName: "sums", children })).job), 25);
  assert.deepEqual(await queue.getJobCounts("completed", "failed"), { completed: numbers.length + 4, failed: 1 });
  assert.equal((await queue.getWorkers()).length, 1);

  await queue.obliterate();
  assert.equal(await queue.getCompletedCount(), 0);
  for (const part of parts) await part.close();
}

main();

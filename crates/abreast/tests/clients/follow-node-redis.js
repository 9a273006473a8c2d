// follow-node-redis.js HOST:PORT…: adds 1, 2, … to a set through node-redis, printing each once saved.

const { setTimeout: sleep } = require("node:timers/promises");
const { createSentinel } = require("redis");

const nodes = process.argv.slice(2).map((node) => node.split(":"));
const sentinelRootNodes = nodes.map(([host, port]) => ({ host, port: +port }));
const primary = createSentinel({ name: "abreast", sentinelRootNodes });
primary.on("error", (error) => console.error(String(error)));

async function main() {
  await primary.connect();
  for (let number = 1; ; ) {
    try {
      await primary.sAdd("numbers", String(number));
      console.log(String(number++));
    } catch (error) {
      console.error(error.message);
      await sleep(50);
    }
  }
}

main();

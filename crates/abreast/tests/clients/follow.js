// follow.js PACKAGE OPTIONS HOST:PORT…: adds 1, 2, … to a set through ioredis, printing each once saved.
// OPTIONS is JSON for its Sentinel mode, or `cluster`.

const assert = require("node:assert");
const { setTimeout: sleep } = require("node:timers/promises");

const [library, options, ...nodes] = process.argv.slice(2);
const Redis = require(library);
const sentinels = nodes.map((node) => node.split(":")).map(([host, port]) => ({ host, port: +port }));
const primary =
  options == "cluster" ? new Redis.Cluster(sentinels) : new Redis({ name: "abreast", sentinels, ...JSON.parse(options) });
primary.on("error", (error) => console.error(error.message));

async function main() {
  for (let number = 1; ; ) {
    try {
      const replies = await primary.multi().sadd("numbers", number).scard("numbers").exec();
      assert.deepStrictEqual(replies[1], [null, number]);
      console.log(String(number++));
    } catch (error) {
      if (error instanceof assert.AssertionError) throw error;
      console.error(error.message);
      await sleep(50);
    }
  }
}

main();

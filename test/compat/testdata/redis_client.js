// node-redis with its own pool, in the protocol version that the third argument names.
const assert = require('node:assert/strict');
const { createClientPool } = require('redis');

async function main() {
  const workerCount = Number(process.argv[3]);
  const version = Number(process.argv[4]);
  const prefix = `node${version}:`;
  const pool = createClientPool(
    { url: process.argv[2], RESP: version, database: 3, socket: { reconnectStrategy: false } },
    { minimum: workerCount + 1, maximum: workerCount + 1, acquireTimeout: 0 },
  );
  await pool.connect();
  const script = await pool.scriptLoad(`return redis.call('INCR', KEYS[1]) -- ${version}`);
  const counts = Array(workerCount).fill(0);
  // A handoff ends the wait with a timeout reply, so the consumer asks again.
  const consume = async () => (await pool.blPop(`${prefix}jobs`, 0))?.element ?? consume();
  let job = consume();

  await require('./workers').runWorkers({
    getConnectionCount: () => pool.totalClients - 1,
    async runStep(index) {
      const key = prefix + index;
      const replies = [
        ...await pool.execute((client) => Promise.all([client.incr(key), client.evalSha(script, { keys: [key] })])),
        ...await pool.multi().incr(key).evalSha(script, { keys: [key] }).exec(),
      ];
      assert.deepEqual(replies, [1, 2, 3, 4].map(() => ++counts[index]));
    },
    async runCheck() {
      const value = 'v'.repeat(8 << 20);
      await pool.rPush(`${prefix}jobs`, value);
      assert.ok(await job === value);
      job = consume();
      assert.match(await pool.sendCommand(['CLIENT', 'INFO']), new RegExp(` db=3 .* resp=${version}`));
    },
  });
}

main();

// node-postgres with its own pool.
const assert = require('node:assert/strict');
const { randomBytes } = require('node:crypto');
const { pipeline } = require('node:stream/promises');
const pg = require('pg');
const copyStreams = require('pg-copy-streams');

const configured = new Set();
const pool = new pg.Pool({ connectionString: process.argv[2], max: Number(process.argv[3]), enableChannelBinding: true });

async function withClient(use) {
  const client = await pool.connect();
  if (!configured.has(client)) {
    configured.add(client);
    await client.query('SET app.tenant = acme');
  }
  await use(client);
  client.release();
}

require('./workers').runWorkers({
  getConnectionCount: () => configured.size,
  runStep: () => withClient(async (client) => {
    await client.query('BEGIN');
    await client.query({ name: 'insert', text: 'INSERT INTO steps (id) VALUES ($1)', values: [1] });
    await client.query('COMMIT');
    await client.query('INSERT INTO steps (id) VALUES (2); INSERT INTO steps (id) VALUES (3)');
    await pipeline(['4\n'], client.query(copyStreams.from('COPY steps (id) FROM STDIN')));
  }),
  runCheck: () => withClient(async (client) => {
    const value = randomBytes(8 << 20);
    assert.ok(value.equals((await client.query('SELECT $1::bytea AS value', [value])).rows[0].value));
    setTimeout(() => {
      const canceller = new pg.Connection();
      canceller.connect(client.port, client.host);
      canceller.on('connect', () => canceller.cancel(client.processID, client.secretKey));
    }, 500);
    await assert.rejects(client.query('SELECT pg_sleep(60)'), { code: '57014' });
  }),
});

// The command loop of the Node.js clients, which drivers_test.go defines.
const readline = require('node:readline');

// runStep receives the worker's index. getConnectionCount returns the number ever opened.
exports.runWorkers = async function ({ runStep, runCheck, getConnectionCount }) {
  let stepCount = 0;
  let isStopping = false;
  const workers = Array.from({ length: Number(process.argv[3]) }, async (_, index) => {
    for (; !isStopping; stepCount++) await runStep(index);
  });
  for await (const command of readline.createInterface({ input: process.stdin })) {
    if (command === 'stop') {
      isStopping = true;
      await Promise.all(workers);
    }
    console.log(command === 'check' ? await runCheck().then(() => 'ok') : `${stepCount} ${getConnectionCount()}`);
  }
};

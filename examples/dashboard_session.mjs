// Runs a two-step query on each replica in turn, and never sees time go backwards.
//
// usage: node dashboard_session.mjs TOKEN DIRECTORY_PAGE HOST:PORT [HOST:PORT ...]
//
// The directory page starts with two i64 values: the pages of two accounts.

import Redis from "ioredis";

/** Holds the highest LSN that one user has seen. A web application keeps it in a cookie. */
class Session {
  constructor(token) {
    this.token = token;
  }

  async readBalances(client, directory) {
    // MIN waits only if this replica is behind the token, and it fixes the query's LSN.
    // FORMAT returns text, which `call` decodes as UTF-8. Raw bytes need `callBuffer`.
    const [lsn, ...entries] = await client.call(
      "PAGE.READ", "MIN", this.token, "FORMAT", "I64", directory, 0, 8, directory, 8, 8,
    );
    this.token = Math.max(this.token, lsn);
    // Later steps use AT, so a payment is in both balances or in neither.
    const slices = entries.flatMap(([_pageLsn, page]) => [page, 0, 8]);
    const [, ...accounts] = await client.call("PAGE.READ", "AT", lsn, "FORMAT", "I64", ...slices);
    return accounts.map(([_pageLsn, balance]) => BigInt(balance));
  }
}

const [token, directory, ...addresses] = process.argv.slice(2);
const session = new Session(Number(token));
for (const address of addresses) {
  const replica = new Redis(`redis://${address}`, { commandTimeout: 5000 });
  try {
    const balances = await session.readBalances(replica, directory);
    console.log(`{"token": ${session.token}, "balances": [${balances.join(", ")}]}`);
  } finally {
    replica.disconnect();
  }
}

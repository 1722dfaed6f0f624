// Moves money between two accounts at most once, whatever fails.
//
// usage: node safe_payment.mjs --new-id
//        node safe_payment.mjs HOST:PORT PAYMENT_ID PAYER_PAGE PAYEE_PAGE AMOUNT [TOKEN]
//
// An account's balance is the i64 at offset 0 of its page. HOST:PORT may be any compute.
// TOKEN is the highest LSN that the session has seen, and 0 for a new session.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

const RETRY_MS = 30_000;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1000;

/** The payment did not commit, and its id never will. */
class InsufficientFunds extends Error {}

/** The id is too old to check. Only the accounts' records can tell whether it committed. */
class PaymentExpired extends Error {}

/** A restore has lost commits that the session saw. The payment did not commit. */
class SessionLost extends Error {}

/** Returns a UUIDv7, which carries its own age. */
function createPaymentId() {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/**
 * Returns the session's new token, with which later reads see the payment. `amount` is a BigInt.
 *
 * Store paymentId and token before the call. After a "not settled" error the outcome is open, and
 * only another call with the same two settles it.
 */
async function transferFunds(address, paymentId, payer, payee, amount, token) {
  if (amount <= 0n) throw new RangeError(`amount=${amount} is not positive`);
  const deadline = Date.now() + RETRY_MS;
  let target = address;
  let backoffMs = MIN_BACKOFF_MS;
  while (Date.now() < deadline) {
    // At a fixed interval, the retries of many clients alone can keep a primary overloaded.
    let delayMs = (backoffMs * (1 + Math.random())) / 2;
    backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
    // With one retry of its own, the client returns in time to look for a new primary.
    const client = new Redis(`redis://${target}`, { maxRetriesPerRequest: 1, commandTimeout: 5000 });
    client.on("error", () => {}); // The pending command fails too, and is handled below.
    // A redirect serves one attempt: a primary that is cut off never names its successor.
    target = address;
    try {
      // Without SESSION, the new token would hide that a restore has lost the old one.
      const lsn = await client.call(
        "TXN.COMMIT", paymentId, "SESSION", token,
        "CHECKMIN", payer, 0, amount,
        "ADD", payer, 0, -amount,
        "ADD", payee, 0, amount,
      );
      return Math.max(token, lsn);
    } catch (error) {
      const primary = /^READONLY primary=(\S+)/.exec(error.message)?.[1];
      if (primary) target = primary === "none" ? address : primary;
      else if (error.message.startsWith("CONFLICT operation=0 ")) throw new InsufficientFunds();
      else if (error.message.startsWith("EXPIRED ")) throw new PaymentExpired();
      else if (error.message.startsWith("TOOOLD ")) throw new SessionLost();
      else if (error.name === "ReplyError" && !/^(UNKNOWN|TIMEOUT|OVERLOADED|LOADING) /.test(error.message)) throw error;
      const retryAfterMs = /^OVERLOADED retry_after_ms=(\d+)/.exec(error.message)?.[1] ?? 0;
      delayMs = Math.max(delayMs, Number(retryAfterMs));
    } finally {
      client.disconnect();
    }
    await sleep(delayMs);
  }
  throw new Error(`paymentId=${paymentId} is not settled`);
}

const [address, paymentId, payer, payee, amount, token = 0] = process.argv.slice(2);
try {
  if (address === "--new-id") console.log(createPaymentId());
  else console.log(await transferFunds(address, paymentId, payer, payee, BigInt(amount), Number(token)));
} catch (error) {
  if (error instanceof InsufficientFunds) console.error("insufficient funds");
  else if (error instanceof PaymentExpired) console.error("expired: the outcome is unknown");
  else if (error instanceof SessionLost) console.error("session lost: a restore has dropped commits that it saw");
  else throw error;
  process.exitCode = 1;
}

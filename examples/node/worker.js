// A worker that makes an invoice for each order. Run any number: they share the streams under orders/.
import { Tideline } from "@harborline/tideline";

const tideline = new Tideline(); // Reads TIDELINE_ADDR, and for a secure cluster TIDELINE_CA and TIDELINE_TOKEN.
const stopping = new AbortController();
process.once("SIGINT", () => stopping.abort()).once("SIGTERM", () => stopping.abort());

// An order may come again after a crash, so work must be safe to repeat. If this throws, the order is retried.
async function makeInvoice(order) {
  if (order.type !== "APPENDED") return; // Its stream was deleted.
  await tideline.put(`invoices/${order.stream}/${order.offset}`, order.data);
  console.log(`invoiced ${order.stream}: ${order.data}`);
}

const lease = await tideline.register("invoicers", crypto.randomUUID());
await tideline.consume("invoicer", "orders/", makeInvoice, { signal: stopping.signal });
await lease.deregister();
await tideline.close();
